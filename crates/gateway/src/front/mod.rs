//! The way in: client connections.

mod budget;
mod charge;
pub mod client;
mod connection;
pub mod doubt;
mod exports;
mod lone_client;

pub use budget::Budget;
pub use connection::serve_clients;
pub use exports::Accounts;
pub use lone_client::LoneClient;

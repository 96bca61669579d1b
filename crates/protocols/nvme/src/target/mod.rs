//! The end that serves a namespace.
//!
//! [`greet`] takes a connection as far as its Connect command. An admin queue's commands then go to an [`Admin`]. Those of
//! an I/O queue are [decoded](Io::decode), and the caller carries them out. All answers go through [`Replies`].

mod admin;
mod greeting;
mod io;
mod pages;
mod replies;
mod transfers;

pub use admin::{Admin, MAX_ADMIN_DATA_BYTES};
pub use greeting::{Connect, Greeted, greet};
pub use io::{Action, Io};
pub use pages::{PathState, Subsystem};
pub use replies::{Dialect, Replies};
pub use transfers::Transfers;

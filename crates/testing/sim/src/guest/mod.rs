//! The VMs: NBD clients and NVMe hosts that check every answer.

mod client;
mod connection;
mod lag;
mod multipath;
mod operator;
mod orchestrator;
pub mod registers;
mod scenario;
mod volume;
mod workload;

pub use connection::{Change, Connection, Outcome};
pub use lag::Lag;
pub use multipath::MultipathClient;
pub use orchestrator::{Orchestrator, Uri};
pub use registers::noise;
pub use scenario::{Guest, requests};
pub use volume::{Tally, Volume};
pub use workload::{Workload, WorkloadProfile};

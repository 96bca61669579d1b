//! The VMs: NBD clients that check every answer.

mod connection;
mod multipath;
mod orchestrator;
pub mod registers;
mod scenario;
mod timeline;
mod volume;
mod workload;

pub use connection::{Change, Connection, Outcome};
pub use multipath::MultipathClient;
pub use orchestrator::{Orchestrator, Uri};
pub use scenario::{Guest, requests};
pub use timeline::Timeline;
pub use volume::{Tally, Volume};
pub use workload::{Workload, WorkloadProfile};

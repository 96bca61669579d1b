//! What the messages of several services are made of. Nothing here names a service.

mod answer;
pub mod codes;
mod counters;
pub mod credit;
pub mod disk;
mod extent;
pub mod latency;
mod lease;
pub mod lost_slots;
mod migration;
pub mod nvme_hosts;
mod process;
pub mod slow;
pub mod usage;
pub mod uses;
mod volume;
pub mod writers;

pub use answer::{Answer, NotActive, Outcome};
pub use counters::Counters;
pub use extent::{Cold, Contents, Extent, ExtentState, Origin, Repeats, Worker};
pub use lease::{LEASE, LEASE_MARGIN, SHORT_LEASE};
pub use process::{ByCause, NodeLoad, NodeState, Portal, ProcessRole};
pub use volume::{Hydration, Keeping, VolumeInfo};

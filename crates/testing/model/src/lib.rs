//! Every interleaving of one open extent's owner, its successors and the faults of its nodes.
//!
//! It may touch the pure rules of any crate, but no host.
//!
//! The successor's decision is the production [`decide`](weir_core::log_end::decide), whose wait for a silent copy may
//! end at any moment. The rest follows
//! the contracts of `Append`, `Fence`, `CatchUp` and `Seal` in `weir-wire`, with these simplifications:
//!
//! - One owner writes each slot once, so a copy is described by its length.
//! - There are no leases. A deposed owner goes on appending and acknowledging for as long as nodes let it.
//! - A node that has been written off may still be alive, and take the old owner's appends.
//! - A copy loses slots either knowingly or unnoticed, and not both.
//! - Copies are interchangeable, so states that differ only in their order are one.
//!
//! That is [`Takeover`]. [`Cut`] has what follows when a copy stays out of reach, for a log of several extents.
//! [`versions`] has snapshots and clones, and the rules by which their extents are deleted.
//! [`runs`] has the lookup, the flush and the merge of sorted runs among them.
//! [`recorders`] has the copy of the metadata that nodes keep.
//! [`running_ahead`] has what a leader may show before that copy has it.
//! [`leases`] has the leases that those nodes hold, and [`grace`] those that a new leader has them hold from later on.
//! [`credit`] has the extents that a gateway opens without a controller, and [`credit_revision`] how their room is changed.
//! [`credit_sequel`] has how one that has been used is replaced.
//! [`writers`] has which of a volume's connections may write.
//! [`fences`] has how a client's right to write is ended, and [`nvme_hosts`] which NVMe host an attachment belongs to.
//! [`uses`] has when a volume counts as unused.
//! [`grants`] has a grant that comes in pages.
//! [`turns`] has a request through the API that its caller has given up.
//! [`vault`] has backups that are written and deleted in one bucket at once.
//! [`mirrors`] has which of two sites may write.
//! [`commits`] has how a node knows, after a power cut, whether its copy has lost anything.

pub mod commits;
mod copy;
pub mod credit;
pub mod credit_revision;
pub mod credit_sequel;
mod cut;
pub mod fences;
pub mod grace;
pub mod grants;
pub mod hydration;
pub mod leases;
pub mod mirrors;
pub mod moves;
pub mod nvme_hosts;
pub mod recorders;
pub mod running_ahead;
pub mod runs;
mod takeover;
pub mod turns;
pub mod uses;
pub mod vault;
pub mod versions;
pub mod writers;

pub use cut::{Cut, KEEPS_BLOCKS, KEEPS_CHECKPOINT, Spares};
pub use takeover::promise::{KEEPS_ACKNOWLEDGED, NOTHING_ACKNOWLEDGED_LATER, SEALED_SLOTS_SURVIVE};
pub use takeover::{Bug, Takeover};

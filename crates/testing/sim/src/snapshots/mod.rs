//! Snapshots, clones and rollbacks, as operators ask for them and as clients read them.

mod admin;
mod end;
mod load;
mod scenario;
mod snapshot;

pub use load::{SnapshotLoad, SnapshotTally};
pub use snapshot::Snapshot;

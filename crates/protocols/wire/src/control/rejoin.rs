//! How a node learns which disks are its own, and how an operator lets it join with others.
//!
//! None of this waits for version 10 to be switched on. A controller of the last release hangs up on these calls.

use serde::{Deserialize, Serialize};
use weir_core::DiskId;
use weir_core::compat::Gate;

use crate::types::disk::Tier;

/// A node asks this in the place of sending heartbeats, for as long as it has no disks that it may use.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WhichDisks {
    pub gate: Gate<10>,
    pub name: String,
    pub address: String,
    /// The identity that the disks which it has found have, or would get if they were formatted.
    pub found: DiskId,
}

/// A node of release 0.4.0 says this if it finds only blank disks. It counts for nothing, since a late mount looks the same.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportBlank {
    pub gate: Gate<11>,
    pub name: String,
}

/// The reply to [`WhichDisks`]. There is none for a name that is new or has been forgotten, which may join with any disks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordedDisks {
    /// The identity in all their labels.
    pub identity: DiskId,
    /// Where each was last found. This is empty until version 10 is switched on.
    pub paths: Vec<(String, Tier)>,
    /// As in [`Disks::list_changes`](crate::types::disk::Disks::list_changes), if a list is on record.
    pub list_changes: Option<u64>,
    /// This is set once an operator has let the node rejoin with the disks that it has found.
    pub leave: Option<Leave>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leave {
    /// This is as in the call `RejoinNode`.
    pub overwrite: bool,
}

/// A node says why it cannot use the leave that it has for the disks that it has `found`. Release 0.3.0 hangs up on this.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CannotRejoin {
    pub gate: Gate<10>,
    pub name: String,
    pub found: DiskId,
    pub leave: Leave,
    pub why: String,
}

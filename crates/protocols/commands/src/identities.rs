//! What volumes and snapshots are known by, wherever they live and whatever they are called.

use std::fmt;

use serde::{Deserialize, Serialize};
use weir_core::VolumeId;
use weir_core::compat::Added;

/// Names are used again, and every cluster counts its [`VolumeId`]s from zero. This is random, so it means one content anywhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SnapshotIdentity(pub [u8; 16]);

impl fmt::Display for SnapshotIdentity {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

/// A volume has this from its creation on, whatever it is called, and however often it is rolled back or moved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct VolumeIdentity(VolumeId);

impl VolumeIdentity {
    /// It is the lasting identifier that the volume had in its first cell.
    pub fn new(lasting_id: VolumeId, former_ids: &Added<11, Vec<VolumeId>>) -> Self {
        Self(former_ids.get().and_then(|all| all.last().copied()).unwrap_or(lasting_id))
    }
}

/// The snapshot that a clone has been made of, and that one's volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CloneSource {
    pub volume: VolumeIdentity,
    pub snapshot: SnapshotIdentity,
}

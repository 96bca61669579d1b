//! The calls that rename a volume, and that bring back one that has been deleted.
//!
//! Both give a volume a name, so in a cluster of several cells they are asked of the directory.

use std::slice;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_core::VolumeId;
use weir_core::compat::{Added, Gate};
use weir_wire::types::VolumeInfo;
use weir_wire::types::uses::HeldNames;
use weir_wire::{AdminError, refusal};

use crate::checks::check_names;
use crate::seen::Seen;
use crate::volumes::DeleteVolumes;

/// Renames a volume and its snapshots. Its connections go on, and the URIs of its attachments stay valid.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenameVolume {
    /// This is drawn at random, so that a repeat of the call is not mistaken for a clash of names.
    pub request: u64,
    pub from: String,
    pub to: String,
    pub seen: Seen,
    /// Without force, the step that renames refuses a volume that a client, a mirror or a backup schedule knows by its name.
    /// A caller that says neither forces it, or has [asked beforehand](CheckNameIsUnused).
    pub force: Added<12, bool>,
}

impl RenameVolume {
    pub fn may_be_refused_for_use(&self) -> bool {
        self.force.get() == Some(&false)
    }

    pub fn check(&self) -> Result<(), AdminError> {
        check_names(slice::from_ref(&self.to))
    }
}

/// Lists the deleted volumes that a cell still keeps, with those that go soonest first.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListDeleted;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeletedVolume {
    /// The name in this is the one that the volume had, which may be another volume's by now.
    pub info: VolumeInfo,
    pub stored_bytes: u64,
    pub raw_bytes: u64,
    /// The volume is kept for at least this long from now.
    pub kept_for: Duration,
    /// The identifier that it had at first, if it has been rolled back since.
    pub first_id: Added<10, VolumeId>,
    /// The lasting identifiers that it had before its moves.
    pub former_ids: Added<11, Vec<VolumeId>>,
}

impl DeletedVolume {
    /// Until version 10 is switched on, this is the identifier that it had when it was deleted.
    pub fn lasting_id(&self) -> VolumeId {
        self.first_id.get().copied().unwrap_or(self.info.id)
    }
}

/// Brings a deleted volume back, under a name that is free.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UndeleteVolume {
    /// This is drawn at random, so that a repeat of the call is not mistaken for a clash of names.
    pub request: u64,
    pub volume: VolumeId,
    pub name: String,
}

impl UndeleteVolume {
    pub fn check(&self) -> Result<(), AdminError> {
        check_names(slice::from_ref(&self.name))
    }

    pub fn too_late(&self) -> AdminError {
        refusal!(NoSuchDeletedVolume, "volume {} is not among the deleted volumes that are kept", self.volume)
    }
}

/// Frees the space of deleted volumes now. Those that are gone are skipped, and it is refused if one has come back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PurgeVolumes {
    #[serde(deserialize_with = "crate::bounded::list")]
    pub volumes: Vec<VolumeId>,
}

/// Asks the directory to record a deletion together with the purge of its volumes, which may be in several cells.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteAndPurge {
    pub gate: Gate<10>,
    pub deletion: DeleteVolumes,
}

/// Reports the deleted volumes that are kept and had one of these names, unless they are [outlived](NoteOutlived).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindLastBearers {
    pub gate: Gate<10>,
    #[serde(deserialize_with = "crate::bounded::list")]
    pub names: Vec<String>,
}

/// Records that another volume has had each one's name since it was deleted. It can be brought back as before.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NoteOutlived {
    pub gate: Gate<10>,
    #[serde(deserialize_with = "crate::bounded::list")]
    pub volumes: Vec<VolumeId>,
}

/// Reports the number of the call that gave the volume its name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetNamingRequest {
    pub gate: Gate<10>,
    pub volume: VolumeId,
}

/// Fails if the directory has recorded the volume's deletion, of which its cell may not have heard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckIsStaying {
    pub gate: Gate<10>,
    pub name: String,
}

/// Succeeds once the directory has seen these volumes in their cells. Until then it would make a deleted one again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitArrival {
    pub gate: Gate<10>,
    pub names: Vec<String>,
}

/// Fails if a client knows the volume or one of its snapshots by name alone, and so would lose it in a rename.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CheckNameIsUnused {
    pub gate: Gate<11>,
    pub volume: VolumeId,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListHeldNames {
    pub gate: Gate<11>,
}

/// Lets these names be given out again. Those that the cell does not hold are skipped.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReleaseNames {
    pub gate: Gate<11>,
    /// A name that has since been held for another volume stays held.
    pub names: HeldNames,
}

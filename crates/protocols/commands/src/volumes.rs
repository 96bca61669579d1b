//! The calls that create, change and delete a volume, and the report on one.

use serde::{Deserialize, Serialize};
use weir_core::compat::{Added, Gate};
use weir_core::{CellId, FlashClass, Policy, StoreId, VolumeId};
use weir_wire::AdminError;
use weir_wire::types::VolumeInfo;
use weir_wire::types::usage::{Caps, Usage};
use weir_wire::types::writers::{Attachment, AttachmentId, Attachments, export_name_of};

use crate::checks::{check_names, check_size, check_tenant};
use crate::identities::{CloneSource, VolumeIdentity};
use crate::seen::Seen;

/// Creates all of the named volumes, or none of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateVolumes {
    /// This is drawn at random, so that a repeat of the call is not mistaken for a clash of names.
    pub request: u64,
    #[serde(deserialize_with = "crate::bounded::list")]
    pub names: Vec<String>,
    pub size_bytes: u64,
    pub policy: Policy,
    pub shared: bool,
    pub tenant: Option<String>,
    /// By default, each volume goes to the cell with the most room.
    pub cell: Option<CellId>,
    pub stays_uncompressed: Added<11, ()>,
    pub flash: Added<11, FlashClass>,
    /// The cell refuses the call unless that job awaits the volume, which would otherwise be open and empty.
    pub filled_by: Added<12, Filler>,
}

/// The kind of job that gives a new volume its contents. The number of the creation's request says which one it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Filler {
    /// A restore or an import.
    Shipment,
    Mirror,
}

impl CreateVolumes {
    /// Checks the rules that do not depend on the state of the cluster.
    pub fn check(&self) -> Result<(), AdminError> {
        check_names(&self.names)?;
        check_tenant(self.tenant.as_deref())?;
        check_size(self.size_bytes)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VolumeReport {
    pub info: VolumeInfo,
    /// The name of the gateway that owns the volume.
    pub owner: Option<String>,
    pub attachments: Attachments,
    /// The size of the blocks that the volume held at its last checkpoint.
    pub stored_bytes: u64,
    /// This and the next three fields count only the extents that the volume keeps. Its snapshots keep the others.
    pub raw_bytes: u64,
    pub garbage_bytes: u64,
    pub extents: u64,
    pub striped_extents: u64,
    /// The bytes that the volume shares with snapshots, as of the last checkpoint. Flattening brings this down to
    /// zero.
    pub inherited_bytes: u64,
    /// The name of the snapshot that it was cloned from, until it is flattened. That snapshot may have been deleted.
    pub origin: Option<String>,
    pub snapshots: u64,
    /// The raw bytes of the extents that its snapshots keep.
    pub snapshot_raw_bytes: u64,
    /// The data that it can refer to, and that does not have its present policy yet.
    pub converting_bytes: u64,
    /// Recent traffic, or `None` while the volume is idle.
    pub usage: Option<Usage>,
    /// The identifier that it had at first, if it has been rolled back since.
    pub first_id: Added<9, VolumeId>,
    /// About how many runs of consecutive slots its blocks lay in at its last checkpoint.
    pub runs: Added<10, u64>,
    /// Every gateway serves it under its lasting identifier, and its name is held if it is freed under a client.
    pub anchored_in: Added<11, StoreId>,
    /// In a cell that encrypts, the size of the extents that it or its snapshots can refer to, and that are not encrypted.
    pub clear_bytes: Added<11, u64>,
    /// What compression makes of the live data that it and its snapshots keep.
    pub compression: Added<11, Compression>,
    pub closed_for: Added<11, ClosedFor>,
    /// Its lasting identifiers in the last cells that it has left.
    pub former_ids: Added<11, Vec<VolumeId>>,
    /// Whether some of the data that it can refer to lacks its full redundancy.
    pub is_degraded: Added<11, bool>,
    pub flash: Added<11, OnFlash>,
    pub cloned_from: Added<12, CloneSource>,
}

/// Why a volume takes no client but a mover.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClosedFor {
    Restore,
    Mirror,
    /// It is moving to another cell.
    Leaving,
    Arriving,
    /// Its snapshot is the copy of one in another cell, from which volumes that have moved here were cloned.
    Template,
}

impl ClosedFor {
    pub fn name(self) -> &'static str {
        match self {
            Self::Restore => "restore",
            Self::Mirror => "mirror",
            Self::Leaving => "leaving",
            Self::Arriving => "arriving",
            Self::Template => "template",
        }
    }
}

impl VolumeReport {
    pub fn identity(&self) -> VolumeIdentity {
        VolumeIdentity::new(self.lasting_id(), &self.former_ids)
    }

    /// Returns the name under which a client opens it without an attachment.
    pub fn export_name(&self) -> String {
        self.anchored_in.get().map_or(self.info.name.clone(), |&store| {
            export_name_of(&self.info.name, self.lasting_id(), store)
        })
    }

    /// Returns an identifier that no rollback changes, once version 9 has been switched on.
    pub fn lasting_id(&self) -> VolumeId {
        self.first_id.get().copied().unwrap_or(self.info.id)
    }
}

/// Changes who may write to a volume. The caller repeats the call until the reply is [`Fence::Complete`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeAttachments {
    pub volume: VolumeId,
    /// The revision of the [`Attachments`] that the caller has seen. The call is refused if they have changed since.
    pub revision: u64,
    pub change: AttachmentChange,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a change is rare, and is not kept")]
pub enum AttachmentChange {
    Attach(Attachment, AttachMode),
    /// Ends every attachment.
    Detach,
    /// Ends the only migration. Commands of version 9 send this, and later ones name the attachment.
    AbortMigration,
    /// Ends one attachment of a shared volume, or the target of one migration.
    DetachOne(Gate<9>, AttachmentId),
    /// Makes the target of a migration the holder, and ends all that are older, as its first write would.
    CompleteMigration(Gate<10>, AttachmentId),
}

impl AttachmentChange {
    /// Returns those that end if the `change` is made.
    pub fn ends<'a>(&self, among: &'a Attachments) -> Vec<&'a Attachment> {
        match *self {
            Self::Detach | Self::Attach(_, AttachMode::Force) => among.all().collect(),
            Self::AbortMigration => among.successors.iter().collect(),
            Self::DetachOne(_, id) => among.all().filter(|it| it.id == id).collect(),
            Self::CompleteMigration(_, id) if among.has(id) => {
                among.all().take_while(|it| it.id != id).collect()
            }
            Self::Attach(..) | Self::CompleteMigration(..) => Vec::new(),
        }
    }
}

/// What becomes of the attachments that the volume has already.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AttachMode {
    /// The volume must have no other attachment, unless it is shared.
    Exclusive,
    /// The other attachments end at the first write of the new one.
    Migrate,
    /// The other attachments end now.
    Force,
}

/// Sets a volume's size. The call is refused if the volume is larger already.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GrowVolume {
    pub name: String,
    pub size_bytes: u64,
    pub seen: Seen,
}

/// Replaces a volume's [reservation](VolumeInfo::reserved_bytes). With zero it has none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReserveSpace {
    pub gate: Gate<10>,
    pub name: String,
    pub bytes: u64,
    pub seen: Seen,
}

/// Replaces all of a volume's rate limits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CapVolume {
    pub name: String,
    pub caps: Caps,
    pub seen: Seen,
}

/// Gives a volume and its snapshots other copies or another stripe. Its report shows how much is left to convert.
///
/// Once this has succeeded, nothing more is written under the old policy. Otherwise it may have to be repeated.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangePolicy {
    pub name: String,
    pub policy: Policy,
    pub seen: Seen,
}

/// Turns compression on or off for a volume and its snapshots. What has been flushed already stays as it is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetCompression {
    pub gate: Gate<11>,
    pub name: String,
    pub is_on: bool,
}

/// Gives a volume another class of flash. Its report shows how much is left to move.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetFlashClass {
    pub gate: Gate<11>,
    pub name: String,
    pub class: FlashClass,
}

/// What a volume has of its cell's flash.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OnFlash {
    /// What the nodes' caches have of the extents that it and its snapshots keep.
    pub cached_bytes: u64,
    /// About how much has yet to be brought to flash, or taken off it, for its class.
    pub left_bytes: u64,
}

/// The size of some live data, before redundancy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Compression {
    /// What it would take if nothing were compressed.
    pub plain_bytes: u64,
    pub saved_bytes: u64,
}

impl Compression {
    pub fn plus(self, other: Self) -> Self {
        Self {
            plain_bytes: self.plain_bytes + other.plain_bytes,
            saved_bytes: self.saved_bytes + other.saved_bytes,
        }
    }
}

/// Deletes all of the named volumes, or none of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteVolumes {
    #[serde(deserialize_with = "crate::bounded::list")]
    pub names: Vec<String>,
    /// Unless this is set, the call is refused if one of the volumes is attached or has a client.
    pub force: bool,
    pub seen: Seen,
}

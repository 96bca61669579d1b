//! Calls that check and change in one step of the server, so that nothing can come between the two.

use serde::{Deserialize, Serialize};
use weir_core::VolumeId;
use weir_core::compat::{Added, Gate};
use weir_wire::types::VolumeInfo;
use weir_wire::types::writers::{AttachmentId, Attachments};
use weir_wire::{AdminError, refusal};

use crate::names::RenameVolume;
use crate::snapshots::{CreateSnapshots, RollBack, RollbackTarget};
use crate::tenants::SetTenant;
use crate::volumes::{
    CapVolume, ChangeAttachments, ChangePolicy, DeleteVolumes, GrowVolume, ReserveSpace, SetCompression,
    SetFlashClass,
};

/// The revisions of a volume that a caller has seen. One that is left out is not compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revisions {
    pub attachments: Option<u64>,
    pub settings: Option<u64>,
}

impl Revisions {
    pub fn check(self, info: &VolumeInfo, attachments: &Attachments) -> Result<(), AdminError> {
        let name = &info.name;
        if self.attachments.is_some_and(|seen| seen != attachments.revision) {
            return Err(refusal!(AttachmentsChanged, "the attachments of '{name}' have changed meanwhile")
                .volume(name));
        }
        if self.settings.is_some_and(|seen| seen != info.revision) {
            return Err(
                refusal!(VolumeChanged, "the settings of '{name}' have changed meanwhile").volume(name)
            );
        }
        Ok(())
    }
}

/// Makes a change only if the volume is still as the caller has seen it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IfUnchanged {
    pub gate: Gate<10>,
    pub volume: VolumeId,
    pub revisions: Revisions,
    pub change: VolumeChange,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum VolumeChange {
    Caps(CapVolume),
    Policy(ChangePolicy),
    Reservation(ReserveSpace),
    /// This and the next are for the directory, if there is one.
    Tenant(SetTenant),
    Name(RenameVolume),
    /// This and the next have no calls of their own.
    Compression(SetCompression),
    Flash(SetFlashClass),
}

/// Works like [`IfUnchanged`], for a change that a tenant's admin may make too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RollBackIfUnchanged {
    pub gate: Gate<10>,
    pub revisions: Revisions,
    pub rollback: RollBack,
    /// A volume that is larger than its snapshot stays so, and reads as zeros beyond the snapshot's end.
    pub keeps_size: Added<12, ()>,
}

/// Changes nothing, and is refused as that [`RollBack`] would be now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckRollBack {
    pub gate: Gate<12>,
    pub target: RollbackTarget,
    /// The key of an attachment that the caller will end first. Neither it nor its clients count.
    pub leaving: Option<String>,
}

impl CheckRollBack {
    pub fn rollback(&self) -> RollBack {
        RollBack { request: 0, targets: vec![self.target] }
    }
}

/// Works like [`RollBackIfUnchanged`]. A repeat, which finds that size, passes any revision of the settings.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GrowIfUnchanged {
    pub gate: Gate<10>,
    pub revisions: Revisions,
    pub call: GrowVolume,
}

/// The volume must have the revisions when the snapshot is begun, and still that of its attachments when it is listed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotIfUnchanged {
    pub gate: Gate<10>,
    pub revisions: Revisions,
    pub call: CreateSnapshots,
}

/// Deletes volumes of one cell together with their snapshots or their data. It does all of that, or nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemoveVolumes {
    pub gate: Gate<10>,
    pub deletion: DeleteVolumes,
    pub with_snapshots: bool,
    pub purge: bool,
    /// Each of the volumes must have these.
    pub revisions: Revisions,
}

/// Works like [`RemoveVolumes`] in a cell that has a directory, for a caller that has found the volumes through that. The
/// directory frees the names when it next lists the cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemoveFromCell {
    pub gate: Gate<10>,
    pub removal: RemoveVolumes,
}

impl From<DeleteVolumes> for RemoveVolumes {
    fn from(deletion: DeleteVolumes) -> Self {
        Self {
            gate: Gate::early(),
            deletion,
            with_snapshots: false,
            purge: false,
            revisions: Revisions::default(),
        }
    }
}

/// Works like [`ChangeAttachments`], but is refused if an attachment that would end has a client, or may have one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DetachIfUnused {
    pub gate: Gate<10>,
    pub call: ChangeAttachments,
}

/// Works like [`ChangeAttachments`], and shows that a new token is [derived](AttachmentId::derived) and not chosen. No cell knows
/// another's tokens, so a tenant's admin could otherwise give its volume the token of somebody else's NVMe host.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AttachWithSeed {
    pub gate: Gate<10>,
    pub call: ChangeAttachments,
    pub seed: u64,
}

/// Makes an attachment the volume's only one. It is refused if that has ended, and is repeated like [`ChangeAttachments`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DetachOthers {
    pub gate: Gate<10>,
    pub volume: VolumeId,
    pub revision: u64,
    pub kept: AttachmentId,
}

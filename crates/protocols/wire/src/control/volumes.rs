//! How a gateway finds a volume, and comes to own it.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_core::compat::{Added, Gate};
use weir_core::{
    Epoch, ExtentNumber, FencingToken, Lineage, MetadataVersion, Restoration, SessionId, StoreId, VolumeId,
};

use super::Refusal;
use weir_format::protection::VolumeKey;

use crate::types::nvme_hosts::Sighting;
use crate::types::writers::{AttachmentId, Attachments, ConnectionId, WriteRefusal};
use crate::types::{Extent, VolumeInfo};

/// Finds a volume by name. A gateway makes this call for each client connection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lookup {
    pub name: String,
    /// If a tenant asks, only its own volumes are found.
    pub tenant: Option<String>,
    /// The session under which the client will be served.
    pub session: Added<9, SessionId>,
    /// The gateway will [report](super::ReportUses) the client before it lets it in. Otherwise the lookup stands for its use.
    pub will_report: Added<11, ()>,
}

impl Lookup {
    /// Returns an operator's lookup, which finds any volume.
    pub fn of(name: &str) -> Self {
        Self { name: name.into(), tenant: None, session: Added::default(), will_report: Added::default() }
    }

    pub fn finds(&self, volume: &VolumeInfo) -> bool {
        self.name == volume.name && (self.tenant.is_none() || self.tenant == volume.tenant)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LookedUp {
    pub info: VolumeInfo,
    /// This token is higher than any that any controller has given before.
    pub fencing_token: FencingToken,
    /// These tell the client early what it may do. What counts is the answer to its [`Claim`].
    pub attachments: Attachments,
    pub standing: Added<9, Standing>,
    /// Whether a directory has compared the cell's names with those of all others. If not, the gateway must.
    pub is_name_checked: Added<9, bool>,
    /// The token's term has saved nothing, so a store that lacks this version may give the same tokens again.
    pub unsaved_version: Added<10, MetadataVersion>,
    pub anchor: Added<11, (VolumeId, StoreId)>,
    /// It is closed, so only a mover's attachment may open it.
    pub is_closed: Added<11, ()>,
}

/// Whether a volume's owner must [hear of](crate::forward::Operation::Open) a new connection that may write, before its
/// handshake ends.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Standing {
    /// It must, because another connection may be writing under this epoch.
    MayBeWrittenIn(Epoch),
    /// It need not. Nobody writes without a later claim, and nobody writes to a shared volume before this epoch.
    NoWriterBefore(Epoch),
}

/// Lists the names of all volumes, in order. A directory lists a name once for each cell that has it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListNames;

/// Lists the names of one tenant's volumes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListNamesOf {
    pub tenant: String,
}

/// Asks for the name of the volume that has this attachment, which may have been renamed since it was attached.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FindAttachment {
    pub attachment: AttachmentId,
}

/// Asks which of these attachments have ended. Those of a volume that is gone have.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindEndedAttachments {
    pub gate: Gate<10>,
    pub among: Vec<(VolumeId, AttachmentId)>,
}

/// Asks whether the NVMe host of a Connect is its attachment's, and records what is new about it. The reply has been saved.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BindHost {
    pub gate: Gate<11>,
    pub volume: VolumeId,
    pub attachment: AttachmentId,
    pub seen: Sighting,
}

/// Release 0.3.1 has this in place of [`BindHost`]. The host may write unless the reply names another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdmitHost {
    pub gate: Gate<10>,
    pub volume: VolumeId,
    pub attachment: AttachmentId,
    /// Its name as a client.
    pub name: String,
    pub fencing_token: FencingToken,
}

/// Each has the rival's description.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RivalHost {
    /// It has written since the caller's fencing token was issued.
    Writing(String),
    /// It seems to be connected, but may have crashed just now.
    Idle(String),
    /// It has no connection that can be seen, and may yet turn up.
    Awaited(String),
}

/// Only a gateway of release 0.3.1 says this, and it changes nothing.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReportPlainClient {
    pub gate: Gate<10>,
    pub session: SessionId,
    pub volume: VolumeId,
}

/// Says that an NVMe host has shut a path down. The reply is false if it is not known yet whether it has another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportShutdown {
    pub gate: Gate<10>,
    pub volume: VolumeId,
    pub attachment: AttachmentId,
    /// Its name as a client.
    pub name: String,
}

/// Says that a connection of an attachment has ended. An NVMe host's is reported as silent when it begins, since its gateway
/// may not live to see its end. [`ReportShutdown`] takes that back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportGuestGone {
    pub gate: Gate<10>,
    pub volume: VolumeId,
    pub attachment: AttachmentId,
    /// The client's name.
    pub name: String,
    pub fencing_token: FencingToken,
    /// The client has not hung up, and so may only be cut off.
    pub fell_silent: bool,
}

/// Lists a volume's snapshots as `VOLUME@NAME`, from oldest to newest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListSnapshotNames {
    pub volume: String,
}

/// Asks for a volume, or who has it. A volume whose owner's lease has run out goes to the caller, and that
/// ends the owner's session.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Claim {
    pub session: SessionId,
    pub volume: VolumeId,
    /// The epoch under which the caller believes that it owns the volume already.
    pub held: Option<Epoch>,
    /// The connection that wants to become the writer of a volume that is not shared. A live owner elsewhere is
    /// then told to hand over. It is left alone for a reader, and for an attachment of a shared volume, whose connection
    /// is the attachment's writer in the epoch that the answer names.
    pub writer: Option<ConnectionId>,
    /// The newest metadata version that the caller has seen, so that a store which has been rolled back cannot hand
    /// out an old checkpoint.
    pub seen: Option<MetadataVersion>,
    /// Identifies the caller's memory of who has written what to a shared volume. See [`Grant::tenure_began`].
    pub claimant: Added<9, u64>,
}

/// Makes a resting connection the writer as a [`Claim`] would, but only under that epoch, and only if it shuts out no other
/// connection. The reply says whether that was done.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClaimAhead {
    pub gate: Gate<10>,
    pub session: SessionId,
    pub volume: VolumeId,
    pub epoch: Epoch,
    pub writer: ConnectionId,
    pub has_written: bool,
    pub host_nqn: Option<String>,
    pub seen: Option<MetadataVersion>,
}

/// The reply to [`Claim`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a claim is rare, and its reply is not kept")]
pub enum Claimed {
    /// The caller now owns the volume, under a new epoch. Extents that the cleaner had not sealed are gone.
    Granted(Grant),
    /// The epoch that the caller holds is still good.
    Kept,
    Elsewhere {
        address: String,
        epoch: Epoch,
    },
    /// The controller is waiting for a hand-over, or for a lease to run out. The caller should ask again.
    Wait,
    /// The connection may not write, and must be closed.
    Refused(WriteRefusal),
    NoSuchVolume,
    /// Too few nodes are left to save that the connection is the writer, or to take its write, which gets ENOSPC.
    Nowhere(Gate<10>),
}

/// All that a new owner needs in order to recover a volume and serve it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Grant {
    pub info: VolumeInfo,
    pub epoch: Epoch,
    /// The checkpoint that was committed last. It is empty for a new volume.
    pub checkpoint: Vec<u8>,
    /// The table of which volume created each extent, and which will create those that the owner opens.
    pub lineage: Lineage,
    /// All the extents that exist in the lineage, whichever version keeps them, once the grant is [complete](Self::complete).
    pub extents: Vec<Extent>,
    /// This number is higher than that of any extent that the volume has ever had, and at least 1.
    pub next_extent: ExtentNumber,
    /// A store that has reached this metadata version has recorded the epoch.
    pub metadata_version: MetadataVersion,
    /// If too few recorders have saved the grant, it is only this version that has it. The gateway then serves the volume once a
    /// renewal has been answered that [relies on](Renew::relies_on) that.
    pub unsaved_version: Added<10, Option<MetadataVersion>>,
    /// Only version 9 uses this.
    pub restoration: Added<9, Restoration>,
    /// Every epoch from this one on has been granted to the claim's session and `claimant`. A claim that is repeated is
    /// granted each time, so the caller may not have heard of them all.
    pub tenure_began: Added<9, Epoch>,
    /// Nobody has used the volume for at least this long, so it has saved that much for a burst.
    pub rested: Added<10, Duration>,
    /// The first extent that has been left out, since listing them all would hold up the controller.
    pub continues_at: Added<10, (Gate<10>, ExtentNumber)>,
    /// The version's factor on the garbage allowance, until an [opening](super::Opened) brings a newer one.
    pub garbage_weight: Added<11, f32>,
    /// This too holds until the next opening, which says what it means.
    pub is_swollen: Added<11, ()>,
    /// The extents that the owner opens on credit are encrypted with this.
    pub key: Added<11, VolumeKey>,
}

impl Grant {
    /// Fetches the extents that have been left out. Only the owner adds an extent to the lineage or deletes one that it needs, so
    /// pages from different moments fit together. A layout may be out of date, as it may be at any time.
    pub async fn complete(
        &mut self,
        fetch: impl AsyncFn(ContinueGrant) -> Result<GrantPage, Refusal>,
    ) -> Result<(), Refusal> {
        let granted_in = self.unsaved_version.get().copied().flatten().unwrap_or(self.metadata_version);
        while let Some(&(gate, from)) = self.continues_at.get() {
            let call = ContinueGrant { gate, volume: self.info.id, epoch: self.epoch, granted_in, from };
            let page = fetch(call).await?;
            self.extents.extend(page.extents);
            self.continues_at = page.continues_at;
        }
        Ok(())
    }
}

/// Asks for more of a grant's extents. It is refused once the epoch is over.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ContinueGrant {
    pub gate: Gate<10>,
    pub volume: VolumeId,
    pub epoch: Epoch,
    /// A store that has gone back to before this may have granted the same epoch again.
    pub granted_in: MetadataVersion,
    pub from: ExtentNumber,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GrantPage {
    pub extents: Vec<Extent>,
    pub continues_at: Added<10, (Gate<10>, ExtentNumber)>,
}

/// Says that the caller has stopped serving the volume. It may leave open extents.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Release {
    pub volume: VolumeId,
    pub epoch: Epoch,
}

/// Has the owner under this epoch told to hand over, because the caller cannot reach it on behalf of a new connection.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AskForHandOver {
    pub gate: Gate<9>,
    pub volume: VolumeId,
    pub epoch: Epoch,
}

//! What a controller answers for operators. Long jobs are started by a call and watched through status.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_core::size::{Size, TIB};
use weir_core::slot::BLOCK_BYTES;
use weir_core::{CellId, ExtentId, Identity, Policy, Role, VolumeId, is_plain_name};

use crate::control::{Answer, VolumeInfo};
use crate::disk::DiskCommand;
use crate::names::{DeletedVolume, ListDeleted, PurgeVolumes, RenameVolume, UndeleteVolume};
use crate::snapshots::{
    CloneSnapshot, CreateSnapshots, Creation, DeleteSnapshots, FindSnapshots, FlattenVolume, ListSnapshots,
    RollBack, SnapshotReport,
};
use crate::status::Status;
use crate::tenants::{Allocations, ListAllocations, ListQuotas, Quotas, SetQuota, SetTenant};
use crate::upgrade::{GetSoftware, ProcessReport, SwitchOn};
use crate::usage::{Caps, Usage};
use crate::writers::{Attachment, Attachments, ClientList, Whom};

const MAX_VOLUME_BYTES: u64 = 64 * TIB;
pub(crate) const MAX_NAME_BYTES: usize = 128;
pub(crate) const MAX_NAMES_PER_CALL: usize = 100_000;

crate::service! {
    AdminCall at Controller {
        400: GetStatus by Controller | Operator => Answer<Status>,
        401: ListExtents by Operator => Answer<Vec<ExtentReport>>,
        402: GetSoftware by Operator => ProcessReport,
        403: SwitchOn by Operator => Outcome<()>,
        405: ListCells by Gateway | Operator => Answer<Vec<Vec<String>>>,
        410: CreateVolumes by Operator => Outcome<()>,
        411: ListVolumes by Controller | Operator => Answer<Vec<VolumeReport>>,
        412: DeleteVolumes by Operator => Outcome<()>,
        413: DescribeVolume by Controller | Operator => Answer<Option<VolumeReport>>,
        414: ListClients by Operator => Answer<ClientList>,
        415: GrowVolume by Controller | Operator => Outcome<()>,
        416: CapVolume by Operator => Outcome<()>,
        480: ChangePolicy by Operator => Outcome<()>,
        417: ChangeAttachments by Operator => Outcome<Fence>,
        418: FindGateway by Operator => Answer<Option<String>>,
        420: ThrottleNode by Operator => Outcome<()>,
        421: DrainNode by Operator => Outcome<()>,
        422: ForgetNode by Operator => Outcome<()>,
        425: MaintainNode by Operator => Outcome<()>,
        426: ResumeNode by Operator => Outcome<()>,
        427: CommandDisk by Operator => Outcome<()>,
        430: StartScrub by Operator => Answer<u64>,
        440: CreateSnapshots by Operator => Outcome<Creation>,
        441: ListSnapshots by Operator => Outcome<Vec<SnapshotReport>>,
        442: FindSnapshots by Operator => Outcome<Vec<SnapshotReport>>,
        443: DeleteSnapshots by Operator => Outcome<()>,
        444: RollBack by Operator => Outcome<()>,
        445: CloneSnapshot by Operator => Outcome<()>,
        446: FlattenVolume by Operator => Outcome<()>,
        450: RenameVolume by Operator => Outcome<()>,
        451: ListDeleted by Controller | Operator => Answer<Vec<DeletedVolume>>,
        452: UndeleteVolume by Operator => Outcome<()>,
        453: PurgeVolumes by Operator => Outcome<()>,
        455: SetTenant by Controller | Operator => Outcome<()>,
        456: SetQuota by Operator => Outcome<()>,
        457: ListQuotas by Operator => Answer<Quotas>,
        458: ListAllocations by Controller | Operator => Answer<Allocations>,
        470: EvictClients by Operator => Answer<ClientList>,
    }
}

/// The error is one clear line for a person.
pub type Outcome<T> = Answer<Result<T, String>>;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetStatus;

/// A directory lists each cell's controllers, in the order of the cells' numbers. A controller lists nothing.
/// Either answers even while it stands by.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListCells;

/// In order of identifier. An empty page is the end.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListExtents {
    pub after: Option<ExtentId>,
}

impl ListExtents {
    /// A page with fewer was the last when it was read.
    pub const PER_PAGE: usize = 4096;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExtentReport {
    pub id: ExtentId,
    pub piece_bytes: u64,
    pub nodes: Vec<String>,
}

/// Creates all of them or none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateVolumes {
    /// Drawn at random, so that a repeat is not mistaken for a clash of names.
    pub request: u64,
    pub names: Vec<String>,
    pub size_bytes: u64,
    pub policy: Policy,
    pub shared: bool,
    pub tenant: Option<String>,
    /// By default, each goes to the cell with the most room.
    pub cell: Option<CellId>,
}

impl CreateVolumes {
    /// Whether it makes sense in any cluster.
    pub fn check(&self) -> Result<(), String> {
        check_names(&self.names)?;
        check_tenant(self.tenant.as_deref())?;
        check_size(self.size_bytes)
    }
}

pub fn check_size(size_bytes: u64) -> Result<(), String> {
    if (1..=MAX_VOLUME_BYTES).contains(&size_bytes) && size_bytes.is_multiple_of(BLOCK_BYTES as u64) {
        return Ok(());
    }
    let largest = Size(MAX_VOLUME_BYTES);
    Err(format!("a volume's size is a multiple of 4 KiB up to {largest}, not {size_bytes} bytes"))
}

pub(crate) fn check_tenant(tenant: Option<&str>) -> Result<(), String> {
    let identity = tenant.map(|tenant| Identity::new(Role::Tenant, tenant));
    identity.transpose().map(drop).map_err(|error| error.to_string())
}

pub(crate) fn check_names(names: &[String]) -> Result<(), String> {
    if !(1..=MAX_NAMES_PER_CALL).contains(&names.len()) {
        return Err(format!("one call creates 1 to {MAX_NAMES_PER_CALL} volumes"));
    }
    let mut seen = BTreeSet::new();
    for name in names {
        if !is_plain_name(name, MAX_NAME_BYTES) {
            return Err(format!(
                "{name:?} is not a volume name: use up to {MAX_NAME_BYTES} letters, digits, '-', '_' and '.', \
                 starting with a letter or digit"
            ));
        }
        if !seen.insert(name) {
            return Err(format!("volume '{name}' is named twice"));
        }
    }
    Ok(())
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListVolumes;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VolumeReport {
    pub info: VolumeInfo,
    /// The gateway's name.
    pub owner: Option<String>,
    pub attachments: Attachments,
    /// As of the last checkpoint.
    pub stored_bytes: u64,
    /// Of the extents that it keeps, as are the next three. Its snapshots keep the others.
    pub raw_bytes: u64,
    pub garbage_bytes: u64,
    pub extents: u64,
    pub striped_extents: u64,
    /// What it shares with snapshots, as of the last checkpoint. Flattening brings this down to zero.
    pub inherited_bytes: u64,
    /// The name of the snapshot that it was cloned from, until it is flattened. That snapshot may have been deleted.
    pub origin: Option<String>,
    pub snapshots: u64,
    /// The raw bytes of the extents that its snapshots keep.
    pub snapshot_raw_bytes: u64,
    /// The data that it can refer to, and that does not have its present policy yet.
    pub converting_bytes: u64,
    /// None while it is idle.
    pub usage: Option<Usage>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DescribeVolume {
    pub name: String,
}

/// Has the gateways asked who has these volumes open just now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListClients {
    pub volumes: Vec<VolumeId>,
}

/// Has the gateways disconnect some clients of these volumes. The answer lists the clients that they have afterwards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EvictClients {
    pub volumes: Vec<VolumeId>,
    pub whom: Whom,
}

/// The answer is the address at which that gateway takes clients, if it has a session in the cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindGateway {
    pub name: String,
}

/// The caller repeats this until the fence is complete.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeAttachments {
    pub volume: VolumeId,
    /// The revision of the [`Attachments`] that the caller has seen. The call is refused if they have changed since.
    pub revision: u64,
    pub change: AttachmentChange,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AttachmentChange {
    Attach(Attachment, AttachMode),
    /// Ends every attachment.
    Detach,
    /// Ends the attachments that were made for migrations and have not written.
    AbortMigration,
}

/// What becomes of the attachments that the volume has already.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AttachMode {
    /// There must be none.
    Exclusive,
    /// They end at the first write of the new one.
    Migrate,
    /// They end now.
    Force,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fence {
    /// No write that an ended attachment sends from now on is carried out.
    Complete,
    /// The change is recorded, but a gateway may not have heard of it yet.
    Pending,
}

/// Refused if the volume is larger already.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GrowVolume {
    pub name: String,
    pub size_bytes: u64,
}

/// Replaces both caps.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CapVolume {
    pub name: String,
    pub caps: Caps,
}

/// Gives a volume and its snapshots other copies or another stripe. Its report shows how much is left to convert.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangePolicy {
    pub name: String,
    pub policy: Policy,
}

/// Deletes all of them or none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteVolumes {
    pub names: Vec<String>,
    /// Without it, the call is refused if one of the volumes is attached or has a client.
    pub force: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ThrottleNode {
    pub name: String,
    pub added_latency: Duration,
}

/// Passed on to the node. A drain is refused at once if the cell could not do without the disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommandDisk {
    pub node: String,
    pub command: DiskCommand,
}

/// Refused at once if the other nodes could not hold everything with headroom.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DrainNode {
    pub name: String,
}

/// For this long the node takes no new data, and is not lost however long it is away.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MaintainNode {
    pub name: String,
    pub period: Duration,
}

/// Ends its maintenance and its drain.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResumeNode {
    pub name: String,
}

/// Gives a node up for good, with everything on it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForgetNode {
    pub name: String,
}

/// Starts a full pass at full speed. The reply is its number, as status will show it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StartScrub;

//! The calls that operators make to a controller. A long job is started by a call, and is then watched through
//! status.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_core::compat::{Added, ClusterVersion, Gate};
use weir_core::{CellId, ExtentId, Term, VolumeId};
use weir_wire::AdminError;
use weir_wire::types::disk::DiskCommand;
use weir_wire::types::uses::HeldNames;
use weir_wire::types::writers::{ClientList, Whom};
use weir_wire::types::{Answer, Outcome, Portal};

use crate::copies::{AddRemote, AskToRead, ListRemotes, Reading, RemoteReport, RemoveRemote};
use crate::guarded::{
    AttachWithSeed, CheckRollBack, DetachIfUnused, DetachOthers, GrowIfUnchanged, IfUnchanged,
    RemoveFromCell, RemoveVolumes, RollBackIfUnchanged, SnapshotIfUnchanged,
};
use crate::holds::ChangeHold;
use crate::mirrors::{
    ChangeMirror, CreateMirror, DescribeForMirror, Description, InquireAtRemote, Letter, ListMirrors,
    MirrorReport, Reply, TryRemote,
};
use crate::moves::{CancelMove, DrainCell, FindDeparture, ListMoves, MoveId, Moves, StartMove};
use crate::names::{
    CheckNameIsUnused, DeletedVolume, FindLastBearers, GetNamingRequest, ListDeleted, ListHeldNames,
    NoteOutlived, PurgeVolumes, ReleaseNames, RenameVolume, UndeleteVolume,
};
use crate::pages::{ListSnapshotPage, ListVolumePage};
use crate::places::{GetPlaces, OfferPlaces, Places};
use crate::recovery::{AcceptLoss, BeginCell, GoOn, RecoverMetadata, Recovery, RejoinNode, SignReturned};
use crate::schedules::{ListSchedules, ScheduleReport, SetSchedule};
use crate::seen::{Bearer, FindBearers};
use crate::shipments::hydration::{
    FindOwner, Foreign, GiveSourceAgain, InspectForeign, Owner, PinBackup, StartImport,
};
use crate::shipments::{
    AddTarget, BackupScheduleReport, CancelShipment, ClaimShipments, CountsOnBackup, Finding, Inquire,
    ListBackupSchedules, ListShipments, ListTargets, Orders, RemoveTarget, SetBackupSchedule, ShipmentReport,
    StartBackups, StartShipment, TargetReport, TryTarget,
};
use crate::snapshots::{
    CloneSnapshot, CreateSnapshots, Creation, DeleteSnapshots, FindSnapshots, FlattenVolume, ListSnapshots,
    RollBack, SnapshotReport,
};
use crate::status::Status;
use crate::tenants::{
    AdjustQuota, Allocations, ListAllocations, ListQuotas, Quotas, SetQuota, SetTenant, TenantQuota,
};
use crate::turns::{AskAboutTurn, TurnVerdict};
use crate::upgrade::{Companions, GetSoftware, ListCompanions, ProcessReport, SwitchOn};
use crate::volumes::{
    CapVolume, ChangeAttachments, ChangePolicy, CreateVolumes, DeleteVolumes, GrowVolume, ReserveSpace,
    VolumeReport,
};

weir_rpc::service! {
    AdminCall at Controller {
        400: GetStatus by Controller | Operator | Platform | Backup | Reader | Api | Mover => Answer<Status>,
        401: ListExtents by Operator => Answer<Vec<ExtentReport>>,
        402: GetSoftware by Operator | Platform | Backup | Reader => ProcessReport,
        5210: ListCompanions by Operator | Platform | Backup | Reader => Companions,
        403: SwitchOn by Operator => Outcome<()>,
        405: ListCells by Gateway | Operator | Platform | TenantAdmin | Backup | Reader | Api | Mover | Mirror => Answer<Vec<Vec<String>>>,
        1020: ListVolumePage by Operator | Platform | TenantAdmin | Backup | Reader => Answer<Vec<VolumeReport>>,
        1021: ListSnapshotPage by Operator | Platform | TenantAdmin | Backup | Reader => Answer<Vec<SnapshotReport>>,
        1022: GetProvisioned by Operator | Platform | Backup | Reader => Answer<Provisioned>,
        1023: AnnounceVolume by Operator | Platform | TenantAdmin => Outcome<Vec<String>>,
        410: CreateVolumes by Operator | Platform | TenantAdmin => Outcome<()>,
        411: ListVolumes by Controller | Operator | Platform | TenantAdmin | Backup | Reader => Answer<Vec<VolumeReport>>,
        412: DeleteVolumes by Operator | Platform | TenantAdmin => Outcome<()>,
        413: DescribeVolume by Controller | Operator | Platform | TenantAdmin | Backup | Reader => Answer<Option<VolumeReport>>,
        414: ListClients by Operator | Platform | TenantAdmin | Backup | Reader => Answer<ClientList>,
        415: GrowVolume by Controller | Operator | Platform | TenantAdmin => Outcome<()>,
        1042: ReserveSpace by Operator | Platform => Outcome<()>,
        416: CapVolume by Operator | Platform => Outcome<()>,
        480: ChangePolicy by Operator | Platform => Outcome<()>,
        417: ChangeAttachments by Operator | Platform | TenantAdmin => Outcome<Fence>,
        418: FindGateway by Operator | Platform | TenantAdmin => Answer<Option<String>>,
        1000: FindPortal by Operator | Platform | TenantAdmin => Answer<Option<Portal>>,
        1390: ListGateways by Operator | Platform | Backup | Reader => Answer<Vec<String>>,
        1791: ListUnready by Operator | Platform | Backup | Reader => Answer<Unready>,
        420: ThrottleNode by Operator => Outcome<()>,
        421: DrainNode by Operator => Outcome<()>,
        422: ForgetNode by Operator => Outcome<()>,
        425: MaintainNode by Operator => Outcome<()>,
        426: ResumeNode by Operator => Outcome<()>,
        427: CommandDisk by Operator => Outcome<()>,
        1940: CommandDiskIfHarmless by Operator => Outcome<()>,
        741: RejoinNode by Operator => Outcome<Vec<AdminError>>,
        430: StartScrub by Operator => Answer<u64>,
        440: CreateSnapshots by Operator | Platform | TenantAdmin | Backup => Outcome<Creation>,
        441: ListSnapshots by Operator | Platform | TenantAdmin | Backup | Reader => Outcome<Vec<SnapshotReport>>,
        442: FindSnapshots by Controller | Operator | Platform | TenantAdmin | Backup | Reader => Outcome<Vec<SnapshotReport>>,
        443: DeleteSnapshots by Operator | Platform | TenantAdmin | Backup => Outcome<()>,
        2400: ChangeHold by Operator | Platform | TenantAdmin => Outcome<()>,
        2401: SetSchedule by Operator | Platform | TenantAdmin => Outcome<()>,
        2402: ListSchedules by Operator | Platform | TenantAdmin | Backup | Reader => Answer<Vec<ScheduleReport>>,
        2410: AddTarget by Operator => Outcome<()>,
        2411: RemoveTarget by Operator => Outcome<()>,
        2412: ListTargets by Operator | Platform | Backup | Reader => Answer<Vec<TargetReport>>,
        2413: StartShipment by Operator | Platform => Outcome<ShipmentReport>,
        4200: StartBackups by Operator | Platform => Outcome<Option<Vec<ShipmentReport>>>,
        4201: CountsOnBackup by Operator | Platform | Backup | Reader => Answer<bool>,
        2414: CancelShipment by Operator | Platform => Outcome<()>,
        2415: ListShipments by Operator | Platform | Backup | Reader => Answer<Vec<ShipmentReport>>,
        2416: SetBackupSchedule by Operator | Platform => Outcome<()>,
        2417: ListBackupSchedules by Operator | Platform | Backup | Reader => Answer<Vec<BackupScheduleReport>>,
        2418: Inquire by Operator | Platform | Backup | Reader => Outcome<Option<Finding>>,
        2419: TryTarget by Operator => Outcome<Option<Finding>>,
        2420: ClaimShipments by Mover as name => Outcome<Orders>,
        2430: AddRemote by Operator => Outcome<()>,
        2431: RemoveRemote by Operator => Outcome<()>,
        2432: ListRemotes by Operator | Platform | Backup | Reader => Answer<Vec<RemoteReport>>,
        2433: TryRemote by Operator => Outcome<Option<Description>>,
        2434: InquireAtRemote by Operator | Platform => Outcome<Option<Description>>,
        2435: CreateMirror by Operator | Platform => Outcome<()>,
        2436: ChangeMirror by Operator | Platform => Outcome<bool>,
        2437: ListMirrors by Operator | Platform | Backup | Reader => Answer<Vec<MirrorReport>>,
        2440: AskToRead by Mover | Mirror => Answer<Reading>,
        2441: DescribeForMirror by Mirror => Outcome<Description>,
        2442: Letter by Mirror => Outcome<Reply>,
        2450: StartMove by Controller | Operator | Platform => Outcome<MoveId>,
        2451: CancelMove by Operator | Platform => Outcome<()>,
        2452: DrainCell by Operator => Outcome<()>,
        2453: ListMoves by Controller | Operator | Platform | Backup | Reader => Answer<Moves>,
        2456: FindDeparture by Operator | Platform | TenantAdmin | Backup => Answer<Option<VolumeId>>,
        2460: InspectForeign by Operator => Outcome<Option<Foreign>>,
        2461: StartImport by Operator => Outcome<ShipmentReport>,
        4700: GiveSourceAgain by Operator => Outcome<Option<ShipmentReport>>,
        4710: GetPlaces by Mover => Outcome<Places>,
        4711: OfferPlaces by Mover => Outcome<()>,
        2462: FindOwner by Mover => Answer<Option<Owner>>,
        2465: PinBackup by Operator | Platform => Outcome<Option<()>>,
        444: RollBack by Operator | Platform | TenantAdmin => Outcome<()>,
        445: CloneSnapshot by Operator | Platform | TenantAdmin => Outcome<()>,
        446: FlattenVolume by Operator | Platform => Outcome<()>,
        450: RenameVolume by Operator | Platform => Outcome<()>,
        451: ListDeleted by Controller | Operator | Platform | TenantAdmin | Backup | Reader => Answer<Vec<DeletedVolume>>,
        452: UndeleteVolume by Operator | Platform => Outcome<()>,
        1300: RemoveVolumes by Operator | Platform | TenantAdmin => Outcome<()>,
        1430: RemoveFromCell by Operator | Platform | TenantAdmin => Outcome<()>,
        1301: IfUnchanged by Operator | Platform => Outcome<()>,
        1302: RollBackIfUnchanged by Operator | Platform | TenantAdmin => Outcome<()>,
        4800: CheckRollBack by Operator | Platform | TenantAdmin => Outcome<()>,
        1941: GrowIfUnchanged by Operator | Platform | TenantAdmin => Outcome<()>,
        1943: SnapshotIfUnchanged by Operator | Platform | TenantAdmin | Backup => Outcome<Creation>,
        1303: DetachIfUnused by Operator | Platform | TenantAdmin => Outcome<Fence>,
        1501: AttachWithSeed by Operator | Platform | TenantAdmin => Outcome<Fence>,
        1304: DetachOthers by Operator | Platform | TenantAdmin => Outcome<Fence>,
        1305: AdjustQuota by Operator | Platform => Outcome<TenantQuota>,
        1306: GetClusterVersion by Operator | Platform | TenantAdmin => Answer<ClusterVersion>,
        1350: GetSavedStatus by Operator => Answer<SavedStatus>,
        1722: FindLastBearers by Operator | Platform => Answer<Vec<DeletedVolume>>,
        1723: NoteOutlived by Operator | Platform => Outcome<()>,
        1724: GetNamingRequest by Operator | Platform | TenantAdmin => Answer<Option<u64>>,
        2202: CheckNameIsUnused by Operator | Platform => Outcome<()>,
        2203: ListHeldNames by Operator | Platform => Answer<HeldNames>,
        2204: ReleaseNames by Operator | Platform => Outcome<()>,
        453: PurgeVolumes by Operator | Platform => Outcome<()>,
        455: SetTenant by Controller | Operator | Platform => Outcome<()>,
        456: SetQuota by Operator | Platform => Outcome<()>,
        457: ListQuotas by Operator | Platform | TenantAdmin | Backup | Reader => Answer<Quotas>,
        458: ListAllocations by Controller | Operator | Platform | TenantAdmin | Backup | Reader => Answer<Allocations>,
        470: EvictClients by Operator | Platform => Answer<ClientList>,
        770: RecoverMetadata by Operator => Answer<Recovery>,
        1360: GoOn by Operator => Answer<Recovery>,
        1361: BeginCell by Operator => Outcome<()>,
        460: DismissObjection by Operator => Outcome<bool>,
        1640: AskAboutTurn by Operator | Platform | TenantAdmin | Backup | Reader => Answer<TurnVerdict>,
        475: FindBearers by Operator | Platform | TenantAdmin => Outcome<Vec<Bearer>>,
        471: AcceptLoss by Operator => Outcome<()>,
        2300: SignReturned by Operator => Outcome<()>,
        664: FinishRestore by Operator => Outcome<()>,
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetStatus;

/// Unlike [`GetStatus`], this is answered only by a validated store, and once all that it shows has been saved.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetSavedStatus {
    pub gate: Gate<10>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedStatus {
    pub status: Status,
    /// Gateways may have put pieces on these nodes that status does not count yet, or they have yet to be replaced as recorders.
    pub nodes_on_credit: Vec<String>,
}

/// This is for a caller that may not see status.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetClusterVersion {
    pub gate: Gate<10>,
}

/// A directory lists each cell's controllers, in the order of the cells' numbers. A controller lists nothing.
/// Either answers even while it stands by.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListCells;

/// Lists one page of extents, in order of identifier. An empty page marks the end.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListExtents {
    pub after: Option<ExtentId>,
}

impl ListExtents {
    /// A page with fewer extents than this was the last one when it was read.
    pub const PER_PAGE: usize = 4096;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExtentReport {
    pub id: ExtentId,
    pub piece_bytes: u64,
    pub nodes: Vec<String>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListVolumes;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DescribeVolume {
    pub name: String,
}

/// Makes the controller ask the gateways which clients have these volumes open just now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListClients {
    #[serde(deserialize_with = "crate::bounded::list")]
    pub volumes: Vec<VolumeId>,
}

/// Makes the gateways disconnect some clients of these volumes. The answer lists the clients that they have
/// afterwards, and those that have gone while a write of theirs may still land.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EvictClients {
    #[serde(deserialize_with = "crate::bounded::list")]
    pub volumes: Vec<VolumeId>,
    pub whom: Whom,
}

/// Asks for the address at which a gateway takes clients. There is `None` unless it has a session in the cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindGateway {
    pub name: String,
}

/// Asks for the names of the gateways that are running. Unlike status, a new leader answers only once it can know.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListGateways {
    pub gate: Gate<10>,
}

/// Asks whose writes would wait if the controllers were lost now.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListUnready {
    pub gate: Gate<10>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unready {
    /// They own volumes, and have no credit that they could use.
    pub gateways_without_credit: Vec<String>,
    /// The first write of each one's target needs a controller.
    pub migrating_volumes: Vec<String>,
    /// Connections that may write are open to each, and none has been made its writer yet.
    pub volumes_without_writer: Added<12, Vec<String>>,
}

/// Asks where a gateway serves NVMe/TCP. There is `None` unless it has a session in the cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindPortal {
    pub gate: Gate<10>,
    pub gateway: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fence {
    /// No write that an ended attachment sends from now on is carried out.
    Complete,
    /// The change is recorded, but a gateway may not have heard of it yet.
    Pending,
}

/// Tells the gateways that serve a volume of its present size and settings. The reply names those that have a lease and
/// have not confirmed it, and the caller repeats the call until there is none.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AnnounceVolume {
    pub gate: Gate<10>,
    pub volume: VolumeId,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetProvisioned {
    pub gate: Gate<10>,
}

/// What a cell's volumes add up to. Snapshots and deleted volumes do not count.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Provisioned {
    pub volumes: u64,
    pub size_bytes: u64,
    /// The blocks that they held at their last checkpoints, less those that they share with snapshots.
    pub stored_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ThrottleNode {
    pub name: String,
    pub added_latency: Duration,
}

/// The controller passes this command on to the node. A drain is refused at once if the cell could not do without
/// the disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommandDisk {
    pub node: String,
    pub command: DiskCommand,
    /// Without this, a disk is not given up while some data cannot be read without it.
    pub even_with_last_copies: Added<10, ()>,
}

/// This is [`CommandDisk`] for a caller that relies on the check for last copies. A leader of release 0.2.0 would skip that check,
/// and does not know this call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommandDiskIfHarmless {
    pub gate: Gate<10>,
    pub call: CommandDisk,
}

/// Starts to move all data off a node. The call is refused at once if the other nodes could not hold everything with
/// headroom.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DrainNode {
    pub name: String,
}

/// Puts a node in maintenance. For `period` it takes no new data, and is not lost however long it is away.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MaintainNode {
    pub name: String,
    pub period: Duration,
}

/// Ends a node's maintenance and its drain. It says nothing about the node's disks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResumeNode {
    pub name: String,
}

/// Gives a node up for good, with everything on it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForgetNode {
    pub name: String,
    /// Without this, a node is not forgotten while some data cannot be read without it.
    pub even_with_last_copies: Added<9, bool>,
}

/// Stops believing a process that says it has seen a later state of the store. The reply is false if no process of that
/// name has said so in this cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DismissObjection {
    pub gate: Gate<9>,
    pub name: String,
}

/// Says that no other backup will be restored in place of the last, so that the pieces of which the store has no record
/// are deleted.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FinishRestore {
    pub gate: Gate<9>,
    pub cell: CellId,
    /// The term that status showed. Any other refuses the call, so that a late repeat does not finish another restore.
    pub term: Term,
    /// Says that no node will turn up which the store does not know, so that stripes with too few pieces can go too.
    pub no_more_nodes: bool,
}

/// Starts a full scrub at full speed. The reply is the number of the pass, as status will show it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StartScrub;

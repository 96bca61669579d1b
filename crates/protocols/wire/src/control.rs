//! The calls that gateways and nodes make to a controller.
//!
//! Callers repeat a call until it is answered, so every call is safe to repeat, and an old repeat may arrive late.
//! No call is held for as long as a second. All that a reply reveals is durable.

use std::num::NonZeroU64;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_core::compat::{Added, ClusterVersion, Gate, Software};
use weir_core::{
    CellId, DiskId, Epoch, Expiry, ExtentId, ExtentNumber, FencingToken, Incarnation, Labels, Layout,
    Lineage, MetadataVersion, NodeId, PieceId, Policy, Restoration, Roster, SessionId, StripedPolicies, Term,
    VolumeId,
};

use crate::Warning;
use crate::disk::Disks;
pub use crate::extent_key::{ExtentKey, SigningMethod};
use crate::latency::Latencies;
use crate::loss::ReportLoss;
use crate::lost_slots::{Losses, Survey, Surveyed};
use crate::rejoin::{RecordedDisks, WhichDisks};
use crate::signing::{Sign, Signed};
use crate::spares::{GetReadiness, Readiness, ReportSpares};
use crate::status::{Counters, NodeLoad, NodeState};
use crate::usage::{Caps, Tallies, Usage};
use crate::versions::{
    CommitCut, CutCommitted, CutOrder, FinishFlatten, Holding, Keeping, Meet, Met, Review, Squeeze, Squeezed,
};
use crate::writers::{AttachmentId, Attachments, ConnectionId, OpenClient, ShutOuts, Whom, WriteRefusal};

crate::service! {
    ControlCall at Controller {
        300: Heartbeat by Node as profile.name => Answer<Result<HeartbeatReply, Refusal>>,
        301: Ping by Controller => Answer<()>,
        302: Hello by Node as name => (),
        303: ReportExpiries by Node | Gateway | Controller | Api as name => Answer<()>,
        1040: GetReadiness by Node | Gateway | Controller | Operator | Platform | TenantAdmin | Backup | Reader | Api => Readiness,
        1041: ReportSpares by Node | Gateway | Controller as name => Answer<()>,
        740: WhichDisks by Node as name => Answer<Option<RecordedDisks>>,
        310: Join by Gateway as name => Answer<Result<SessionId, Refusal>>,
        311: Renew by Gateway => Answer<Result<Renewal, Refusal>>,
        312: Lookup by Gateway => Answer<Option<LookedUp>>,
        313: ListNames by Gateway | Operator => Answer<Vec<String>>,
        314: WantsGateway by Gateway => Answer<bool>,
        315: ListSnapshotNames by Gateway => Answer<Vec<String>>,
        316: FindAttachment by Gateway => Answer<Option<String>>,
        1024: FindEndedAttachments by Gateway => Answer<Vec<AttachmentId>>,
        318: ReportClients by Gateway => Answer<()>,
        319: ListNamesOf by Gateway => Answer<Vec<String>>,
        320: Claim by Gateway => Answer<Result<Claimed, Refusal>>,
        321: Release by Gateway => Answer<()>,
        330: Open by Gateway => Answer<Result<Opened, Refusal>>,
        331: Seal by Gateway => Answer<Result<(), Refusal>>,
        332: Commit by Gateway => Answer<Result<(), Refusal>>,
        333: Describe by Gateway => Answer<Option<Extent>>,
        340: Meet by Gateway => Answer<Result<Met, Refusal>>,
        341: CommitCut by Gateway => Answer<Result<CutCommitted, Refusal>>,
        342: Review by Gateway => Answer<Result<(), Refusal>>,
        343: FinishFlatten by Gateway => Answer<Result<VolumeInfo, Refusal>>,
        350: Squeeze by Gateway => Answer<Result<Squeezed, Refusal>>,
        355: Examined by Gateway => Answer<()>,
        700: Signed by Gateway => Answer<()>,
        371: ReportLoss by Gateway => Answer<Result<ExtentNumber, Refusal>>,
        381: AskForHandOver by Gateway => Answer<()>,
        385: Leave by Gateway => Answer<()>,
        720: Surveyed by Gateway => Answer<Result<(), Refusal>>,
    }
}

/// The reply of a controller, which is an error unless that controller is the active one.
pub type Answer<T> = Result<T, NotActive>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("this controller is not the active one")]
pub struct NotActive;

/// Why the active controller has refused a call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the controller's store is empty, foreign or older than one that the caller has seen")]
    StaleStore,
    #[error("the session has ended")]
    SessionEnded,
    /// The epoch is not the volume's, or the volume has been deleted.
    #[error("the caller does not own the volume")]
    NotOwner,
    #[error("{0}")]
    Invalid(String),
    #[error("its disks are not the ones that are on record for it")]
    OtherDisks(Gate<10>),
    /// The disks count as blank ones, which the node formats again once it has leave to rejoin.
    #[error("its disks have joined another metadata store, and hold no data")]
    FalseStart(Gate<10>),
}

impl Refusal {
    /// Refuses the claim of a volume that may have lost writes. A cell of version 9 says this too, so it is no variant.
    pub fn in_doubt() -> Self {
        Self::Invalid("it may have been written after the backup that was restored".into())
    }
}

/// The length of a lease, which a gateway counts from when it sent the renewal. It outlasts a controller failover.
pub const LEASE: Duration = Duration::from_secs(6);
/// A lease need not outlast a failover if [recorders](crate::recorder::Holder) would extend it. It is then this long,
/// unless the gateway's renewals have been late.
pub const SHORT_LEASE: Duration = Duration::from_secs(2);
/// What a controller adds to [`LEASE`], for clocks that run at different speeds.
pub const LEASE_MARGIN: Duration = Duration::from_millis(400);
/// How often nodes send heartbeats, and the longest that a controller holds a renewal that has no notification to
/// deliver.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(400);

/// The settings that are the same throughout a cell.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    pub cluster_version: ClusterVersion,
    pub encode_after: Duration,
    pub heat_half_life: Duration,
    pub max_extent_slots: u32,
    /// How long a node is away before it is lost.
    pub rebuild_after: Added<9, Duration>,
}

/// A standby controller sends this to the others. It is answered at once, and with `Ok` only by the active one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ping;

/// Lists the certificates that a process depends on and that are due for renewal. It replaces that process's last
/// report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportExpiries {
    pub name: String,
    pub due: Vec<Expiry>,
}

impl ReportExpiries {
    /// A report lists at most this many certificates, and chooses those that expire first.
    pub const MAX_DUE: usize = 16;
}

// Nodes

/// A node sends this to every controller, active or not, once in each [`HEARTBEAT_INTERVAL`], and never through a
/// relay. From it the controllers learn which of them the nodes can reach.
///
/// One with a payload does not count. It only tries whether the path carries large packets, and its reply has
/// [`Hello::PADDING`] too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    pub name: String,
}

impl Hello {
    /// This is more than one packet holds, even with jumbo frames.
    pub const PADDING: &[u8] = &[0; 10 << 10];
}

/// A node sends this to the active controller once in each [`HEARTBEAT_INTERVAL`]. The first one registers the node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub profile: NodeProfile,
    pub disk: DiskId,
    pub incarnation: Incarnation,
    /// The newest metadata version that the node has recorded, or `None` on a fresh disk.
    pub seen: Option<MetadataVersion>,
    /// The metadata versions that have come with calls, and that no controller has confirmed yet.
    pub relayed: Vec<MetadataVersion>,
    /// The version in the last reply, if that was provisional. It shows that this heartbeat was sent after that reply.
    pub echo: Added<9, MetadataVersion>,
    /// How long ago a controller first answered this incarnation.
    pub answered_for: Duration,
    /// The totals since this incarnation started.
    pub counters: Counters,
    pub load: NodeLoad,
    /// The pieces that are known to be damaged, as many as fit. Each is listed until it is deleted.
    pub damaged: Vec<PieceId>,
    /// This says why the node can store nothing, if so: a sync has failed, or the real disk is full.
    pub trouble: Option<String>,
    pub disks: Disks,
}

/// What a node says about itself: its name, where it is, and how large it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeProfile {
    pub software: Software,
    pub name: String,
    pub address: String,
    pub labels: Labels,
    /// The capacity of the slow tier.
    pub capacity_bytes: u64,
    /// The part of the capacity that pieces may fill.
    pub usable_bytes: u64,
    pub flash_bytes: u64,
    pub spindles: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HeartbeatReply {
    pub metadata_version: MetadataVersion,
    pub settings: Settings,
    /// This incarnation's inventory has been compared with the store, so it may now say what it lacks.
    pub reconciled: bool,
    /// The store has not been validated, and may be the wrong one. The node keeps nothing of this reply, but sends its
    /// version back as the next heartbeat's [`echo`](Heartbeat::echo).
    pub is_provisional: Added<9, ()>,
    /// Only version 9 uses this.
    pub restoration: Added<9, Restoration>,
    /// Only version 9 sets or reads this.
    pub confirms_blank_files: Added<9, ()>,
}

// Sessions

/// Starts a gateway's session in a cell. The session has no lease until it is [renewed](Renew).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Join {
    pub software: Software,
    pub name: String,
    /// The address to which other gateways forward requests.
    pub address: String,
    /// The address at which clients connect.
    pub client_address: String,
    pub seen: Option<MetadataVersion>,
    pub succession: Succession,
}

/// Identifies one run of a gateway's process. It is drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunId(pub u64);

/// Lets a gateway that has been started again take its volumes back without waiting out its old lease.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    /// The present run. A gateway that holds no lock file has none, since no successor could prove that it had died.
    pub run: Option<RunId>,
    /// Earlier runs of this gateway of which no thread is left.
    pub dead_runs: Vec<RunId>,
}

impl Succession {
    /// A gateway names no more than this many dead runs. Several in a row may die before they have joined.
    pub const MAX_DEAD_RUNS: usize = 32;
}

/// Says that a gateway has stopped serving under a session for good, so that nobody need wait for its lease.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Leave {
    pub gate: Gate<9>,
    pub session: SessionId,
}

/// Asks whether the cell has too few gateways to adopt its ownerless volumes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WantsGateway {
    /// The session of a caller that would like to leave.
    pub besides: Option<SessionId>,
}

/// Renews the lease. The controller holds the call until it has a notification to deliver, or for one
/// [`HEARTBEAT_INTERVAL`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Renew {
    pub session: SessionId,
    pub seen: Option<MetadataVersion>,
    /// The cursor of the last renewal. It confirms that renewal's notifications, which are otherwise sent again.
    pub cursor: Option<Cursor>,
    /// The totals since this session began.
    pub counters: Counters,
    /// The latencies of all requests since this session began.
    pub latencies: Box<Latencies>,
    /// The amount of garbage in each volume for which it has changed.
    pub garbage: Vec<(VolumeId, Garbage)>,
    /// Extents that have so few live slots left that they will be cleaned rather than encoded.
    pub dying: Vec<ExtentId>,
    /// What the gateway is waiting for rather than risk a wrong answer.
    pub waits: Vec<Warning>,
    /// This puts the renewal in a format in which `waits` have their codes.
    pub has_codes: Added<10, ()>,
    /// The volumes that have been used since the last such report. It is sent about once a second.
    pub activity: Vec<Activity>,
    pub tallies: Added<10, Tallies>,
    pub shut_outs: Vec<ShutOuts>,
    /// The volumes that have clients at the gateway, whoever owns them.
    pub in_use: Added<9, Vec<VolumeId>>,
    /// The nodes that the gateway calls in vain. The leader checks that before it acts on it.
    pub unreached_nodes: Added<9, Vec<NodeId>>,
    /// The nodes that keep answering this gateway later than others do. It has found that itself.
    pub late_nodes: Added<10, Vec<NodeId>>,
    /// For extents with a piece on a node that has gone away, the recent reads of that piece. Each read is reported once.
    pub hot_extents: Added<10, Vec<(ExtentId, u32)>>,
    /// Its renewals have been prompt, so a [`SHORT_LEASE`] would do.
    pub takes_short_lease: Added<10, bool>,
    /// The [dead runs](Succession::dead_runs) again, in the first renewal that each leader gets.
    pub dead_runs: Added<10, Vec<RunId>>,
    /// The versions of the session's grants that may not be saved. To a store that lacks one, the session has ended.
    pub relies_on: Added<10, Vec<MetadataVersion>>,
    /// Where it serves NVMe/TCP, if it does. A [`Join`] cannot say, since it is sent before the cell's version is known.
    pub portal: Added<10, Option<String>>,
}

impl Renew {
    /// Returns a renewal that reports nothing.
    pub fn empty(session: SessionId, cursor: Option<Cursor>) -> Self {
        Self {
            session,
            seen: None,
            cursor,
            counters: Counters::default(),
            latencies: Box::default(),
            garbage: Vec::new(),
            dying: Vec::new(),
            waits: Vec::new(),
            has_codes: Added::default(),
            activity: Vec::new(),
            tallies: Added::default(),
            shut_outs: Vec::new(),
            in_use: Added::default(),
            unreached_nodes: Added::default(),
            late_nodes: Added::default(),
            hot_extents: Added::default(),
            takes_short_lease: Added::default(),
            dead_runs: Added::default(),
            relies_on: Added::default(),
            portal: Added::default(),
        }
    }
}

/// One volume's recent traffic, as its owner reports it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Activity {
    pub volume: VolumeId,
    /// The revision of the newest [`VolumeInfo`] that the gateway has.
    pub revision: u64,
    pub usage: Usage,
}

/// How much a gateway has heard from the controller, so that a renewal need bring only what is newer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub term: Term,
    pub notifications: u64,
    pub nodes: u64,
}

/// The raw bytes in a volume's sealed extents that cleaning would give back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Garbage(pub u64);

/// The reply to [`Renew`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Renewal {
    pub cell: CellId,
    pub lease: LeaseGrant,
    pub metadata_version: MetadataVersion,
    pub cursor: Cursor,
    pub settings: Settings,
    pub space: Space,
    /// Every node, if any has changed since the caller's cursor.
    pub nodes: Option<Vec<NodeView>>,
    /// The nodes that extend the lease if a renewal is overdue.
    pub recorders: Added<10, Option<Roster<String>>>,
    pub notifications: Vec<Notification>,
}

/// The lease that a renewal grants. These are ordered from worse to better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LeaseGrant {
    /// How long the lease lasts, from when the renewal was sent. It is [`LEASE`] or [`SHORT_LEASE`], except just
    /// after a silence or a failover.
    pub lasts: Duration,
    /// Whether the grant also holds if the lease has run out, so that the gateway may have been replaced. The two
    /// entries are for volumes with 2 and with 3 copies.
    pub revives: [bool; 2],
}

/// What a gateway is told about a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeView {
    pub id: NodeId,
    pub name: String,
    pub address: String,
    pub labels: Labels,
    pub state: NodeState,
    pub incarnation: Incarnation,
    /// The operator has given the node up, with everything on it.
    pub forgotten: bool,
    /// The node is being emptied, or is about to be stopped. Gateways must seal the open extents that it has a piece
    /// of.
    pub is_cordoned: bool,
    /// The node may be stopped at any moment, so its hot blocks should be on other nodes' flash too.
    pub in_maintenance: bool,
    /// Some gateway finds the node late, and the others should see for themselves.
    pub is_reported_late: Added<10, bool>,
}

/// How much room the cell has.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Space {
    /// The two entries are for volumes with 2 and with 3 copies.
    pub write_admission: [WriteAdmission; 2],
    /// The raw garbage that the cell keeps for each raw byte that is live. More makes cleaning cheaper. A volume in
    /// use multiplies it by the weight that came with its last extent.
    pub garbage_allowance: f32,
    /// Extents of up to this many slots are worth merging into larger ones.
    pub small_extent_slots: u32,
    /// Writers are waiting for space, or soon will be, so gateways should free whatever they can at once.
    pub under_pressure: bool,
    /// Overwrites need the room that is left, so a trim that frees nothing, because snapshots hold its blocks, must
    /// wait. If that lasts, it must ask for room as new blocks do.
    pub refuses_shared_trims: Added<9, bool>,
    /// Not all lost pieces can be rebuilt, so cleaning an extent that lacks some may take more room than it frees.
    pub is_overfilled: Added<9, bool>,
    /// The stripes of these policies are not written, so cleaning one turns what is live in it into copies.
    pub useless_stripes: Added<9, StripedPolicies>,
    /// This rises from 0, where room begins to be tight, to 1, where all writes wait for the cleaners. From a half on,
    /// the room is nearly gone.
    pub crowding: Added<10, f32>,
}

impl Space {
    pub fn crowding(&self) -> f32 {
        self.crowding.get().copied().unwrap_or(0.0)
    }

    /// Returns what gateways must hear of as soon as it changes.
    pub fn urgent_part(&self) -> ([WriteAdmission; 2], bool, bool) {
        (self.write_admission, self.under_pressure, self.refuses_shared_trims.get() == Some(&true))
    }
}

/// What a gateway may write without asking. It may be out of date, so only the answer to an [`Open`] refuses a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteAdmission {
    Everything,
    /// New blocks go only into an extent that was opened for them.
    Overwrites,
    /// Headroom is short, and cleaning or encoding will soon restore it. Writes wait, even for open extents.
    Paused,
    /// Headroom cannot be met, and no write is taken.
    Nothing,
}

/// A hint that comes with a renewal. No notification is needed for a right answer, and a failover may lose any of
/// them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Notification {
    /// An extent that is kept by a head which the session owns has been repaired or encoded.
    Moved(VolumeId, Extent),
    /// An extent that a snapshot keeps has been repaired or encoded. It comes with its creator's identifier, once
    /// for all of the session's volumes.
    SharedMoved(VolumeId, Extent),
    Cut(CutOrder),
    /// The version has inherited extents, or is to be flattened. The gateway should [`Claim`] it, unless it owns it,
    /// and act on the info. This is repeated until a [`Holding`] that was measured by this info has been reported,
    /// and flattening is over.
    Review(VolumeInfo),
    /// Another gateway wants the volume. The owner should stop serving it, and [`Release`] this epoch.
    HandOver(VolumeId, Epoch),
    /// The volume has open extents or garbage, and perhaps nobody serves it. The gateway should [`Claim`] it, unless
    /// it owns it already.
    Adopt(VolumeInfo),
    Deleted(VolumeId),
    /// An open extent has a piece that is damaged or out of reach, and cannot be repaired until it is sealed.
    Close(ExtentId),
    /// A volume that the session owns has a new size or new caps.
    Altered(VolumeInfo),
    /// An operator is waiting to hear who has these volumes open, or is opening one by its name. The gateway answers
    /// with [`ReportClients`].
    ///
    /// If a [`Whom`] is given, the gateway first disconnects those clients. So it does with all clients of a volume
    /// that is described as deleted.
    ListClients(PollId, Vec<VolumeInfo>, Option<Whom>),
    /// The pieces of a sealed extent may disagree. It comes with its creator's identifier. The gateway reads them
    /// all, and answers with [`Examined`].
    Examine(Gate<9>, VolumeId, Extent),
    /// Other nodes cannot call this one. The gateway tries, and names it in [`Renew::unreached_nodes`] for as long as it fails.
    TryNode(Gate<9>, NodeId),
    Survey(Survey),
    Sign(Box<Sign>),
}

/// After this long a gateway reports what it has found so far.
pub const EXAMINED_WITHIN: Duration = Duration::from_secs(300);

/// A gateway's answer to [`Notification::Examine`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Examined {
    pub gate: Gate<9>,
    pub session: SessionId,
    pub extent: ExtentId,
    /// The version of the layout that was read.
    pub version: u32,
    pub findings: Findings,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Findings {
    /// These have served other bytes than the signatures call for, or without those, than most pieces agree on. If
    /// too few agree, all are named.
    pub false_pieces: Vec<PieceId>,
    /// Whether all of the other pieces have been read, and are true.
    pub is_complete: bool,
}

/// It is issued as a fencing token is, so every connection that was looked up before the poll began has a lower one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PollId(pub u64);

/// A gateway's answer to [`Notification::ListClients`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportClients {
    pub session: SessionId,
    pub poll: PollId,
    pub clients: Vec<OpenClient>,
}

// Volumes

/// What the controller records about a volume or a snapshot, apart from its owner, its extents and its checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeInfo {
    pub id: VolumeId,
    pub name: String,
    pub size_bytes: u64,
    pub policy: Policy,
    pub shared: bool,
    pub caps: Caps,
    /// A copy of its tenant's default caps, which the controller keeps up to date.
    pub default_caps: Added<10, Caps>,
    /// Room is kept for it to hold this much besides what snapshots keep. A snapshot's means nothing.
    pub reserved_bytes: Added<10, u64>,
    /// This rises with each change of any other field.
    pub revision: u64,
    /// Over TLS, only this tenant and operators can see and open it.
    pub tenant: Option<String>,
    /// A snapshot is named `VOLUME@NAME`, and is never written.
    pub is_snapshot: bool,
    pub keeping: Keeping,
    /// Its owner is to copy all that it does not keep, and then to call [`FinishFlatten`].
    pub is_flattening: bool,
    /// It has been deleted, and is only kept in case it is wanted back, or for its clones. Its owner must serve no client.
    pub is_deleted: bool,
}

impl VolumeInfo {
    pub fn caps_in_force(&self) -> Caps {
        self.caps.or(self.default_caps.get().copied().unwrap_or_default())
    }

    /// Returns `volume 'NAME'` or `snapshot 'NAME'`, for messages.
    pub fn title(&self) -> String {
        format!("{} '{}'", if self.is_snapshot { "snapshot" } else { "volume" }, self.name)
    }
}

/// Finds a volume by name. A gateway makes this call for each client connection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lookup {
    pub name: String,
    /// If a tenant asks, only its own volumes are found.
    pub tenant: Option<String>,
    /// The session under which the client will be served. The volume is in use there from now on.
    pub session: Added<9, SessionId>,
}

impl Lookup {
    /// Returns an operator's lookup, which finds any volume.
    pub fn of(name: &str) -> Self {
        Self { name: name.into(), tenant: None, session: Added::default() }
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
    /// All the extents that exist in the lineage, whichever version keeps them.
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

// Extents

/// The controller's record of one extent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub number: ExtentNumber,
    pub origin: Origin,
    pub state: ExtentState,
    /// This rises with each change of layout.
    pub version: u32,
    pub layout: Layout,
    /// The length that it was sealed at, if it has been squeezed since. Its pieces then begin with a
    /// [`SlotBitmap`](weir_core::SlotBitmap), and the length in its state is what they hold now, with that bitmap.
    pub squeezed_from: Option<u32>,
    /// Gateways sign its slots with this. One that was opened without credentials, or before version 9, has none
    /// until it has been [rewritten](Sign).
    pub key: Added<9, ExtentKey>,
    /// A node writes the bitmap of a squeezed extent, so its [signature](ExtentKey::sign_bitmap) is kept here.
    pub bitmap_signature: Added<9, NonZeroU64>,
    pub losses: Added<10, Box<Losses>>,
    /// When it was sealed, in seconds of the cell's own clock.
    pub sealed_at: Added<10, u32>,
}

/// Which part of a gateway wrote an extent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// The extent is appended to, and is replayed after a crash.
    Log,
    /// The extent is written in one go, and is never replayed.
    Cleaner,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExtentState {
    Open {
        capacity_slots: u32,
        /// The incarnation of each node of the layout, when the extent was placed.
        incarnations: Vec<Incarnation>,
    },
    Sealed {
        slots: u32,
    },
}

/// Places a new extent. A repeat returns the same one. Any other number that is not above all earlier ones
/// gets [`Opened::Wait`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Open {
    pub volume: VolumeId,
    pub epoch: Epoch,
    pub number: ExtentNumber,
    pub purpose: Purpose,
    /// The size that the caller would like. The extent may be smaller when room is short.
    pub slots: u32,
    /// How many of those slots are waiting to be written already, and so would not lie idle. A cleaner frees nothing
    /// until it has written so many.
    pub waiting_slots: u32,
    /// Nodes that have failed or stalled for the caller. They are used only if there is no other way.
    pub avoid: Vec<NodeId>,
    /// Nodes that work, but are behind with their appends. They are left out only if that costs the cell no room.
    pub lagging: Vec<NodeId>,
    /// The nodes of the log's last extent. They are left out on the same terms, so that the log can leave any of them.
    pub apart_from: Added<10, Vec<NodeId>>,
    /// The most that the volume's next checkpoint can take, once it has filled the extent with trims or with blocks that
    /// it has moved. It is left out while room is ample.
    pub checkpoint_slots: Added<10, u32>,
    pub garbage: Garbage,
}

/// Why an extent is wanted. That decides which of the cell's space it may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// The log has client writes to take.
    Writes,
    /// The log has a checkpoint or unacknowledged records to take. The extent gets the best [`Grade`] that there is
    /// room for, and at worst a small extent out of the last reserve.
    Gc,
    /// The extent is for the cleaner's output, and comes out of the reserves. If `cold`, it is a stripe where the
    /// policy and the cell allow.
    Cleaning { cold: bool },
    /// The log has client writes that the write admission rules out. It gets room for new blocks, or none.
    Growth,
    /// The log has trims to take. This is like [`Purpose::Gc`], but trims can be many, and must leave room for that
    /// purpose.
    Trims,
    /// The extent is for the cleaner's copies of cold blocks that a snapshot goes on holding. That is growth, and
    /// gets none of the reserves.
    CopyingOut,
}

/// The kinds of record that a log extent may take. Each grade includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Grade {
    Gc,
    Trims,
    Overwrites,
    NewBlocks,
}

/// The reply to [`Open`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "the large one is the usual one, and none is kept")]
pub enum Opened {
    Extent {
        extent: Extent,
        grade: Grade,
        space: Space,
        /// The volume's factor on [`Space::garbage_allowance`]. It is above 1 if the volume writes more than others.
        garbage_weight: f32,
        /// A store that has reached this metadata version has recorded the extent.
        metadata_version: MetadataVersion,
    },
    /// There is no room just now.
    Wait { space: Space },
    /// This answers only [`Purpose::Growth`]. The writes that `space` rules out, and that were waiting already, get
    /// ENOSPC.
    Full { space: Space },
    /// No extent for this purpose could be placed for so long that the clients which wait for one get ENOSPC.
    Nowhere { gate: Gate<9>, space: Space },
    /// An earlier try has opened the extent, but too few recorders are left to save that. The owner must [`Seal`] it at zero,
    /// since only it knows that it has heard no other answer. Otherwise this is like [`Opened::Wait`].
    Withheld { gate: Gate<10>, space: Space },
}

/// Fixes the lengths of open extents. One sealed at zero is deleted. Extents that are not open are skipped.
///
/// The controller then seals the pieces on their nodes, and repairs any that turn out to be short.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Seal {
    pub volume: VolumeId,
    pub epoch: Epoch,
    pub lengths: Vec<(ExtentNumber, u32)>,
    pub garbage: Garbage,
}

/// Records a checkpoint, and deletes the sealed extents that it no longer needs, in one step.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commit {
    pub volume: VolumeId,
    pub epoch: Epoch,
    /// This rises within an epoch. A commit that is not above the last one is answered and ignored.
    pub serial: u64,
    /// The root of the checkpoint. It is small, and the controller does not look inside it.
    pub checkpoint: Vec<u8>,
    pub delete: Vec<ExtentNumber>,
    /// The garbage that is left after the deletions.
    pub garbage: Garbage,
    /// The size of the blocks that the volume holds, which is shown to operators.
    pub stored_bytes: u64,
    pub holding: Holding,
}

/// Asks for the present record of an extent. There is none if the extent has been deleted.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Describe {
    pub extent: ExtentId,
}

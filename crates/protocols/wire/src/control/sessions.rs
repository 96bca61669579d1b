//! A gateway's session: how it begins and ends, and what its renewals carry.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_core::compat::{Added, Gate, Software};
use weir_core::{
    CellId, Epoch, ExtentId, ExtentNumber, Incarnation, Labels, MetadataVersion, NodeId, PieceId, Roster,
    SessionId, StripedPolicies, Term, VolumeId,
};
use weir_format::runs::Rectangle;

use super::Settings;
use crate::Warning;
use crate::control::refit::Refit;
use crate::control::versions::CutOrder;
use crate::types::credit::CreditNews;
use crate::types::latency::Latencies;
use crate::types::lost_slots::Survey;
use crate::types::usage::{Tallies, Usage};
use crate::types::writers::{OpenClient, ShutOuts, Whom};
use crate::types::{Counters, Extent, NodeState, VolumeInfo};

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
/// [`HEARTBEAT_INTERVAL`](super::HEARTBEAT_INTERVAL).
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
    /// Its renewals have been prompt, so a [`SHORT_LEASE`](crate::types::SHORT_LEASE) would do.
    pub takes_short_lease: Added<10, bool>,
    /// The [dead runs](Succession::dead_runs) again, in the first renewal that each leader gets.
    pub dead_runs: Added<10, Vec<RunId>>,
    /// The versions of the session's grants that may not be saved. To a store that lacks one, the session has ended.
    pub relies_on: Added<10, Vec<MetadataVersion>>,
    /// Where it serves NVMe/TCP, if it does. A [`Join`] cannot say, since it is sent before the cell's version is known.
    pub portal: Added<10, crate::types::Portal>,
    /// The newest credit that the session has been given.
    pub credit: Added<10, Option<PieceId>>,
    /// This comes with the `activity`, for the volumes that are always or never on flash.
    pub flash: Added<11, Vec<FlashProgress>>,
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
            credit: Added::default(),
            flash: Added::default(),
        }
    }
}

/// How far a volume is from what its [class](weir_core::FlashClass) asks for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FlashProgress {
    pub volume: VolumeId,
    /// The revision that has the class.
    pub revision: u64,
    /// At most about this much has yet to be brought to flash, or taken off it.
    pub left_bytes: u64,
}

/// One volume's recent traffic, as its owner reports it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Activity {
    pub volume: VolumeId,
    /// The revision of the newest [`VolumeInfo`](crate::types::VolumeInfo) that the gateway has.
    pub revision: u64,
    pub usage: Usage,
}

/// How much a gateway has heard from the controller, so that a renewal need bring only what is newer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// This differs from term to term. It need not be the term's number, and has no order.
    pub term: Term,
    pub notifications: u64,
    pub nodes: u64,
}

impl Cursor {
    /// One renewal brings no more notifications than this.
    pub const MAX_STEP: usize = 2048;

    /// Whether the answer that has led here may have left notifications for the next.
    pub fn may_be_cut_short_after(self, last: Option<Self>) -> bool {
        let first = last.filter(|last| last.term == self.term).map_or(0, |last| last.notifications);
        self.notifications.abs_diff(first) >= Self::MAX_STEP as u64
    }
}

/// The raw bytes in a volume's sealed extents that cleaning is sure to give back, and what is known besides.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Garbage(pub u64, pub Added<12, GarbageDetails>);

/// What an owner knows of its garbage besides the certain part.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GarbageDetails {
    /// There may be so many more raw bytes of garbage. An owner finds out if the cell is short of room.
    pub doubtful_bytes: u64,
    /// How many more bytes they would take in one copy, if they were not compressed.
    pub saved_bytes: u64,
    /// Where stripes are useless, they can grow by so many raw bytes less than if all their blocks were live.
    pub unstriped_bytes: u64,
    /// A head has so many more raw bytes of garbage, which are too few to be worth freeing.
    pub slight_bytes: u64,
}

impl Garbage {
    pub fn exactly(bytes: u64) -> Self {
        Self(bytes, Added::default())
    }

    pub fn doubtful_bytes(self) -> u64 {
        self.1.get().map_or(0, |it| it.doubtful_bytes)
    }

    pub fn most_bytes(self) -> u64 {
        self.0.saturating_add(self.doubtful_bytes())
    }

    pub fn plus(self, other: Self) -> Self {
        let (Self(bytes, first), Self(more, second)) =
            if self.1.get().is_some() { (self, other) } else { (other, self) };
        let second = second.get().copied().unwrap_or_default();
        let sum = |first: GarbageDetails| GarbageDetails {
            doubtful_bytes: first.doubtful_bytes.saturating_add(second.doubtful_bytes),
            saved_bytes: first.saved_bytes.saturating_add(second.saved_bytes),
            unstriped_bytes: first.unstriped_bytes.saturating_add(second.unstriped_bytes),
            slight_bytes: first.slight_bytes.max(second.slight_bytes),
        };
        Self(bytes.saturating_add(more), first.map(sum))
    }

    /// Returns as much of it as extents of so many raw bytes can hold.
    pub fn within(self, raw_bytes: u64) -> Self {
        let bytes = self.0.min(raw_bytes);
        Self(
            bytes,
            self.1
                .map(|it| GarbageDetails { doubtful_bytes: it.doubtful_bytes.min(raw_bytes - bytes), ..it }),
        )
    }
}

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
    pub credit: Added<10, CreditNews>,
    pub notifications: Vec<Notification>,
    /// How many gateways the cell has. The more there are, the less often each visits the other cells.
    pub gateways: Added<12, u32>,
}

/// The lease that a renewal grants. These are ordered from worse to better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LeaseGrant {
    /// How long the lease lasts, from when the renewal was sent. It is [`LEASE`](crate::types::LEASE) or [`SHORT_LEASE`](crate::types::SHORT_LEASE), except just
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
    /// This tells how much load the other nodes must take if it is gone around.
    pub spindles: Added<10, u32>,
    /// An operator has said that logs go on without the node's pieces below this one, for as long as those are silent.
    pub excused_below: Added<11, PieceId>,
    /// The node caches nothing, so others keep its part of the volumes that are always on flash.
    pub lacks_flash: Added<12, ()>,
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
    /// This is set while the nodes' tables are filling. A volume at rest then keeps at most two extents with fewer live slots.
    pub short_extent_slots: Added<11, u32>,
    /// The stored bytes that one merge may write before any of its sources is freed.
    pub merge_room_bytes: Added<11, u64>,
    /// A fault has taken the room that was kept for flattening, and what is left is needed for other promises.
    pub lacks_room_to_flatten: Added<11, ()>,
    /// Until a restore of the metadata is finished, the pieces below this stay. So moving what is in them frees nothing.
    pub kept_below: Added<12, weir_core::PieceId>,
}

/// So many entries of the nodes' tables are kept for each copy of a volume that holds something: for its next write, for
/// merging that with its [short extents](Space::short_extent_slots), and for the checkpoint that frees as many again.
pub const ENTRIES_TO_OVERWRITE: u64 = 3;

impl Space {
    /// However much room there is, a snapshot keeps no more garbage than this for each live byte. A merge then moves at most
    /// five slots to free one.
    pub const MOST_ALLOWANCE_OF_SNAPSHOTS: f32 = 0.2;

    pub fn crowding(&self) -> f32 {
        self.crowding.get().copied().unwrap_or(0.0)
    }

    /// Returns what gateways must hear of as soon as it changes.
    pub fn urgent_part(&self) -> ([WriteAdmission; 2], bool, bool) {
        (self.write_admission, self.under_pressure, self.refuses_shared_trims.get() == Some(&true))
    }
}

/// What a gateway may write without asking. It may be out of date, so only the answer to an [`Open`](super::Open) refuses a write.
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
    /// The version has inherited extents, or is to be flattened. The gateway should [`Claim`](super::Claim) it, unless it owns it,
    /// and act on the info. This is repeated until a [`Holding`] that was measured by this info has been reported,
    /// and flattening is over.
    Review(VolumeInfo),
    /// Another gateway wants the volume. The owner should stop serving it, and [`Release`](super::Release) this epoch.
    HandOver(VolumeId, Epoch),
    /// The volume has open extents or garbage, and perhaps nobody serves it. The gateway should [`Claim`](super::Claim) it, unless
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
    Refit(Box<Refit>),
    /// A [replacement](super::runs::Replace) has been committed among the extents that a snapshot keeps. It comes once for all of the
    /// session's volumes, and concerns those for which the rectangle [has this creator](Rectangle::creator_in).
    Replaced {
        gate: Gate<11>,
        creator: VolumeId,
        rectangle: Rectangle,
        output: Option<Extent>,
    },
    /// The version's extents in `from..below` are due to be flushed, and so are those below `old_below`, which an earlier
    /// release has stored. Only its owner is told, and again for as long as any is left.
    Flush {
        gate: Gate<11>,
        volume: VolumeId,
        from: ExtentNumber,
        below: ExtentNumber,
        /// Journals or the cell need the room of those below this. The others have only rested.
        pressed_below: ExtentNumber,
        old_below: ExtentNumber,
        /// This cold extent is not encrypted, and is due to be merged into one that is.
        clear: Option<ExtentNumber>,
    },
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

/// No piece of an extent has a slot with its signature. A gateway says so again whenever a read fails for that reason.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReportUnsigned {
    pub gate: Gate<11>,
    pub extent: ExtentId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Findings {
    /// These have served other bytes than the signatures call for, or without those, than most pieces agree on. If
    /// too few agree, all are named.
    pub false_pieces: Vec<PieceId>,
    /// Whether all of the other pieces have been read, and are true.
    pub is_complete: bool,
    /// The slots of a signed extent on which all pieces agree, and which lack signatures, if nothing else keeps it from being complete.
    pub unsigned: Added<11, crate::types::lost_slots::LostSlots>,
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

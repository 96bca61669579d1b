//! The calls that a node answers. A node knows pieces, which are arrays of slots, and nothing of volumes.
//!
//! A slot that a node returns is the slot that it was given, or there is an error. Payloads are whole slots.

pub mod log_end;

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_core::compat::{Added, Gate};
use weir_core::slot::Tag;
use weir_core::{
    DiskId, Heat, Incarnation, MetadataVersion, PieceId, Promotion, Restoration, Scheme, SlotBitmap, Stripe,
    VolumeId,
};

use crate::types::credit::ReadNotes;
use crate::types::disk::DiskCommand;
use crate::types::lost_slots::LostSlots;

weir_rpc::service! {
    NodeCall at Node {
        100: Append by Gateway => Result<Appended, NodeError>,
        101: Put by Gateway | Node => Result<(), NodeError>,
        102: Read by Gateway | Node => Result<Served, NodeError>,
        103: Fence by Gateway | Controller => Result<Fenced, NodeError>,
        104: CatchUp by Gateway => Result<(), NodeError>,
        105: Probe by Gateway => Result<(), NodeError>,
        106: Gather by Gateway => Result<Served, NodeError>,
        107: ReadTags by Gateway => Result<Vec<Tag>, NodeError>,
        1101: ReadNotes by Gateway | Controller => Result<Vec<Vec<u8>>, NodeError>,
        110: Rewarm by Gateway => Result<(), JobError>,
        111: Invalidate by Gateway => Vec<Heat>,
        112: TakeHeat by Node => Vec<(u32, Heat)>,
        113: ListHeat by Gateway => Vec<(u32, Heat)>,
        114: Prefetch by Gateway => (),
        115: Demote by Gateway => (),
        116: Keep by Gateway => Result<Vec<(PieceId, Range<u32>)>, NodeError>,
        117: NoteAcknowledged by Gateway => (),
        4850: Sweep by Gateway => (),
        120: Inventory by Controller => Result<PieceList, NodeError>,
        121: SealAndDelete by Controller => Result<Vec<PieceId>, NodeError>,
        122: Build by Controller => Result<(), JobError>,
        123: Scrub by Controller => Result<Scrubbed, NodeError>,
        124: CheckParity by Controller => Result<Vec<PieceId>, JobError>,
        125: InjectLatency by Controller => (),
        126: RecordMetadataVersion by Controller => Result<(), NodeError>,
        130: DiskCommand by Controller => Result<(), String>,
        630: DryRun by Controller => Result<Vec<Digest>, JobError>,
        631: DigestPiece by Controller => Result<Digest, NodeError>,
        650: Ping by Controller => (),
        665: ListProvenances by Controller => Vec<(PieceId, Provenance)>,
        672: Announce by Controller => (),
    }
}

/// Asks nothing of a node but an answer. Its heartbeats do not show that it can be called.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ping {
    pub gate: Gate<9>,
}

/// No call reads or writes more slots than this.
pub const MAX_CALL_SLOTS: u32 = 1024;

/// Why a node has not carried out a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum NodeError {
    #[error("the piece is not here")]
    Absent,
    #[error("the node cannot tell yet: it has not been reconciled with the controller, or a disk is missing")]
    Unknown,
    #[error("the piece has only {slots} slots")]
    Short { slots: u32 },
    #[error("slot {at} of the piece is damaged")]
    Damaged { at: u32 },
    #[error("the piece takes no more appends")]
    Closed,
    #[error("the node is out of space")]
    Full,
    #[error("the node's queue is full")]
    Busy,
    #[error("the node's disk has failed")]
    DiskFailed,
    #[error("the controller's store is foreign, or older than one that this node has seen")]
    StaleStore,
    #[error("the call is malformed")]
    Invalid,
    #[error("the controller has not announced that this node is to write the piece")]
    Unannounced(Gate<9>),
}

/// The priority of a request at a disk, from most to least urgent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Class {
    Client,
    Destage,
    /// Rebuilding data that has no redundancy left.
    UrgentRepair,
    Repair,
    /// Bringing hot blocks back to flash before anyone has asked for them.
    Warming,
    /// Cleaning, encoding, and moving pieces that are still good.
    Background,
    Scrub,
}

impl Class {
    pub fn is_repair(self) -> bool {
        matches!(self, Class::UrgentRepair | Class::Repair)
    }
}

/// Says on whose behalf a call is made. A node shares its journal and its devices equally among the flows that wait
/// for them. Gateways make each volume a flow, and what is not done for a client belongs to the default flow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Flow {
    pub id: u32,
    /// The volume makes few requests. Its guest is probably waiting for this one, and it adds little to anybody's
    /// wait, so it goes ahead of the busy flows at a device.
    pub is_quiet: bool,
    /// The volume has had no answer at all for a while. The read goes ahead of all others, and takes along the one
    /// that is already waiting for the same slot.
    pub is_stalled: Added<10, ()>,
}

impl From<VolumeId> for Flow {
    fn from(volume: VolumeId) -> Self {
        Self { id: (volume.serial % u64::from(u32::MAX)) as u32 + 1, ..Self::default() }
    }
}

/// Adds slots to an open copy, through the journal. The reply means that they, and all before them in the
/// piece, are durable. The append `at` 0 creates the piece. One that does not continue the piece, or is for
/// another incarnation or a fenced, sealed or deleted piece, gets [`NodeError::Closed`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    pub piece: PieceId,
    pub flow: Flow,
    /// The node's incarnation when the extent was opened.
    pub incarnation: Incarnation,
    pub capacity_slots: u32,
    pub at: u32,
    /// How many slots of the extent are known to be durable on every copy.
    pub acknowledged_slots: u32,
    /// The append `at` 0 carries the metadata version from [`Opened`](crate::control::Opened). It becomes durable
    /// with the slots.
    pub opened: Option<MetadataVersion>,
    /// The heat of each slot, or nothing. Only the copy that will be read gets any, and may keep the slots on flash.
    pub heat: Vec<Heat>,
}

/// The reply to [`Append`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Appended {
    pub room: JournalRoom,
    /// How long the node had the call.
    pub took: Duration,
    /// The part of that time in which it waited on purpose, for other appends to share the commit.
    pub gathered: Added<10, Duration>,
}

/// A warning that comes before appends have to wait, so that a fast writer can move on in good time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JournalRoom {
    Ample,
    Crowded,
}

/// Writes part of a piece that is made in one go, straight to the slow tier. Parts come in order, and the
/// one `at` 0 creates the piece. The reply to the `last` means that the piece is durable and sealed at that
/// length. An unfinished piece does not survive a restart.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Put {
    pub piece: PieceId,
    pub capacity_slots: u32,
    pub at: u32,
    pub last: bool,
    pub class: Class,
    /// The heat of each slot, or nothing, as in [`Append`].
    pub heat: Vec<Heat>,
    /// It is a cleaner's in a crowded cell, where writes would wait if cleaning fell behind.
    pub is_urgent: Added<10, ()>,
}

/// Lets the node named `worker` [`Put`] one piece of this length. With credentials, a node takes no other from another
/// node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Announce {
    pub gate: Gate<9>,
    pub piece: PieceId,
    pub slots: u32,
    pub worker: String,
}

/// Reads slots of a piece. The node looks in its flash first, even for a piece that it does not hold: see
/// [`Rewarm`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Read {
    pub piece: PieceId,
    pub at: u32,
    pub count: u32,
    pub class: Class,
    pub flow: Flow,
    /// What the node may promote to flash. Without this, the read promotes nothing.
    pub promotion: Option<Promotion>,
}

/// How a read was served, so that a slow request can say where its time went.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Served {
    pub used_spindle: bool,
    /// How long the node had the call.
    pub took: Duration,
}

/// The slots are read and checked as for a [`Read`], but only their tags are sent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadTags(pub Read);

/// Makes several reads of one class in one call. The payload is their slots in order, and if one fails all do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Gather {
    pub reads: Vec<Read>,
}

/// Stops appends to a copy for good, even if it does not exist yet, and waits for those under way.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Fence {
    pub piece: PieceId,
    /// The node's incarnation when the extent was opened.
    pub incarnation: Incarnation,
    /// Only version 9 uses this.
    pub restoration: Added<9, Restoration>,
}

/// The reply to [`Fence`]. From these replies a new owner decides where the log ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fenced {
    /// The durable length of the piece, or zero if it is not here.
    pub slots: u32,
    /// The highest acknowledged length that an append has named since the node started.
    pub acknowledged_slots: u32,
    /// The node has been up since the extent was opened and has lost nothing, so it remembers every append that it
    /// acknowledged. Any other copy may be short without knowing it.
    pub is_authoritative: bool,
    /// The node has the disks that it had when the extent was opened, and knows of no loss or damage that could touch
    /// the piece. The copy is then short only if a disk has been rolled back unnoticed. Any other copy's length proves
    /// nothing.
    pub intact: bool,
    /// Only version 9 uses this.
    pub recalls_deletion: Added<9, bool>,
    /// For how long this incarnation has kept getting fences for the piece. It is absent from the first answer.
    pub asked_for: Added<9, Duration>,
    /// Only version 9 uses this.
    pub is_sealed: Added<9, bool>,
}

/// Says how many slots of an open piece have been acknowledged, as the next [`Append`] would if the log were not resting.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NoteAcknowledged {
    pub gate: Gate<12>,
    pub piece: PieceId,
    pub slots: u32,
}

/// Extends a fenced copy, or creates a missing one, with slots from a longer copy. Slots that it has already
/// are skipped. The reply means that they are durable.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CatchUp {
    pub piece: PieceId,
    pub capacity_slots: u32,
    pub at: u32,
}

/// Waits as a small append or a read of flash would, and stores nothing. A node whose journal is full is slow
/// at the one and not at the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Probe {
    Append,
    Read,
}

/// Makes a node keep on its flash what was hot on another node, which is out of reach or is about to be. The payload
/// of the reply is the slots of `read`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rewarm {
    /// This names the piece and the class of the whole call. Its count is zero unless a client is waiting for slots.
    pub read: Read,
    /// Together with `read`, these may span no more than [`Rewarm::MAX_SLOTS`].
    pub hot: Vec<HotRun>,
    /// The extent from which to copy or decode the slots.
    pub source: Source,
}

impl Rewarm {
    pub const MAX_SLOTS: u32 = MAX_CALL_SLOTS / 2;
}

/// Consecutive slots of a piece that have the same heat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HotRun {
    pub slots: Range<u32>,
    pub heat: Heat,
}

/// These pieces are being read from other nodes again, so their slots should be the first to leave this node's flash.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Demote {
    pub pieces: Vec<PieceId>,
}

/// Has these slots [kept](Heat::KEPT) on flash. The reply lists those that were not there. The node has fetched them by then,
/// if it holds their pieces and has the room.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Keep {
    pub gate: Gate<11>,
    /// That of the reads from spindles.
    pub class: Class,
    pub flow: Flow,
    /// They have no more than [`Keep::MAX_SLOTS`] together.
    pub ranges: Vec<(PieceId, Range<u32>)>,
    pub keeper: Added<12, Keeper>,
}

impl Keep {
    pub const MAX_SLOTS: u32 = MAX_CALL_SLOTS;
}

/// Tells apart the volumes that keep slots of one piece. It is a checksum of the name, which outlasts a rollback.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keeper(pub u32);

/// Finds the kept slots of these pieces that their volume no longer has. Its owner asks for all others between the two steps.
///
/// The node passes over a piece of which another volume keeps slots.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sweep {
    pub gate: Gate<12>,
    pub keeper: Keeper,
    pub step: SweepStep,
    pub pieces: Vec<PieceId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SweepStep {
    /// The slots stay kept for now.
    Doubt,
    /// Those that have not been asked for since are the first to be evicted.
    Release,
}

/// A reader is likely to want these slots next. The node may bring them to flash.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Prefetch {
    pub piece: PieceId,
    pub first: u32,
    /// Bit `i` stands for the slot `i + 1` after the first.
    pub after: u128,
}

/// These slots are dead, and give up their room on flash. The reply has the heat of each range's hottest slot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Invalidate {
    pub ranges: Vec<(PieceId, Range<u32>)>,
}

/// Lists the slots of a piece that are on this node's flash, in order.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListHeat {
    pub piece: PieceId,
}

/// Lists the same slots as [`ListHeat`], so that the piece which replaces this one can be given their heat. They
/// then become the first to be evicted.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TakeHeat {
    pub piece: PieceId,
}

/// Makes the node record a metadata version, so that it will refuse any store that has not come this far. The
/// node answers once it has saved the version.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RecordMetadataVersion {
    pub metadata_version: MetadataVersion,
}

/// Asks a node for a list of all its pieces, which the controller compares with its own records.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inventory {
    pub metadata_version: MetadataVersion,
    /// The node's incarnations that open extents name.
    pub open_incarnations: Added<10, Vec<Incarnation>>,
}

/// The reply to [`Inventory`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PieceList {
    pub disk: DiskId,
    pub incarnation: Incarnation,
    pub pieces: Vec<Holding>,
    /// An open piece that was placed in one of these incarnations, and is not damaged, has all that it was given.
    pub intact_incarnations: Added<10, Vec<Incarnation>>,
}

/// One piece in a node's inventory.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Holding {
    pub piece: PieceId,
    /// The durable length of the piece.
    pub slots: u32,
    /// The space that the piece takes up, which is more than its length until it is sealed.
    pub reserved_slots: u32,
    pub damaged: bool,
}

/// Seals copies at their final lengths, giving back the rest, and deletes pieces. The reply lists the pieces
/// to seal that are absent, short or damaged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SealAndDelete {
    pub metadata_version: MetadataVersion,
    pub seal: Vec<(PieceId, u32)>,
    pub delete: Vec<PieceId>,
    /// Only version 9 uses this.
    pub restoration: Added<9, Restoration>,
    /// Only version 9 uses this.
    pub provenances: Added<9, Vec<(PieceId, Provenance)>>,
}

/// What a piece of a stripe was made from. Only version 9 uses this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance {
    /// The oldest of the pieces that the stripe replaced. An extent's number would not do, since two restores of one
    /// backup give out the same numbers.
    pub source: PieceId,
    /// The length of the extent.
    pub slots: u32,
    pub stripe: Stripe,
    /// The piece's place in the stripe.
    pub index: u8,
}

/// A restored controller of version 9 takes no inventory without an answer to this. The answer is always empty.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListProvenances {
    pub gate: Gate<9>,
    pub pieces: Vec<PieceId>,
}

/// A sealed extent, for a job to read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Source {
    pub scheme: Scheme,
    pub slots: u32,
    /// The pieces, in layout order. A piece has no address if its node is not worth asking.
    pub pieces: Vec<(PieceId, Option<String>)>,
    /// The name of each piece's node.
    pub nodes: Added<9, Vec<String>>,
    /// The addresses of nodes through which the job may reach sources and targets, if a direct link is dead.
    pub relays: Vec<String>,
}

/// Makes pieces of `scheme` from an extent: a squeeze if there is a selection, a repair if the scheme is the same,
/// and otherwise an encoding.
/// The reply means that they are durable and have been checked. The job ends if its caller goes away.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Build {
    pub source: Source,
    pub selection: Option<Selection>,
    pub scheme: Scheme,
    pub targets: Vec<Target>,
    pub class: Class,
    pub cross_check: Added<9, CrossCheck>,
    pub salvage: Added<10, Box<Salvage>>,
}

/// When a job reads one piece more than it needs, which must then agree with the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CrossCheck {
    IfPrompt,
    /// The job fails rather than go without one, unless the nodes say themselves that they lack the slot.
    Awaited,
}

/// Works out the pieces of another node's job, and writes nothing. The reply has the digest of each target's piece.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DryRun {
    pub gate: Gate<9>,
    pub build: Build,
    /// Every piece of the source that has an address is read, and they must agree with each other.
    pub compares_sources: bool,
}

/// Reads a piece back from its disk. It is an error unless the piece is finished, durable and of this length.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DigestPiece {
    pub gate: Gate<9>,
    pub piece: PieceId,
    pub slots: u32,
    pub class: Class,
}

/// The SHA-256 of all the slots of a piece. Unlike a slot's checksum, nobody can make other bytes fit it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(pub [u8; 32]);

/// The slots that a squeeze keeps. The new pieces hold this bitmap, and then those slots.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Selection {
    pub live: SlotBitmap,
    /// The source has been squeezed before, and so begins with a bitmap of its own.
    pub is_source_squeezed: bool,
}

/// A piece for a job to write, and the node to write it to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Target {
    /// The piece's place in the new layout.
    pub index: u8,
    pub piece: PieceId,
    pub address: String,
    pub node: Added<9, String>,
}

/// Why a job has failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum JobError {
    #[error("too few pieces could supply slot {at}")]
    Unreadable { at: u32 },
    #[error("the node of piece {piece} cannot be reached, directly or through another node")]
    Unreachable { piece: PieceId },
    #[error("piece {piece} could not be written: {why}")]
    Unwritable { piece: PieceId, why: String },
    #[error("the pieces do not agree with each other")]
    Inconsistent,
    #[error(transparent)]
    Node(#[from] NodeError),
    #[error("other slots are lost than the controller knew of")]
    Lost(Gate<10>, LostSlots),
}

/// Verifies pieces in order of identifier, starting after `after`, until about `budget_bytes` have been read.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Scrub {
    pub after: Option<PieceId>,
    pub budget_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scrubbed {
    /// The piece after which the next call should start, or `None` at the end of the pass.
    pub resume_after: Option<PieceId>,
    pub read_bytes: u64,
    pub damaged: Vec<PieceId>,
}

/// Checks a stripe's parity against its data. The reply lists the parity pieces that are wrong.
/// From version 10 on it also compares copies, and fails with [`JobError::Inconsistent`] if they differ.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckParity {
    pub source: Source,
}

/// Adds latency to every access to the stand-in disks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct InjectLatency {
    pub added_latency: Duration,
}

/// Makes a [`Build`](crate::node::Build) go on past slots that are damaged wherever they could be read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Salvage {
    pub gate: Gate<10>,
    /// The job succeeds only if it has marked exactly these. Otherwise it says which it would have marked, so the
    /// controller knows them beforehand, and a job's check covers them.
    pub lost: LostSlots,
    pub present: Remnant,
    /// A slot that the job's source lacks is looked for in these.
    pub formers: Vec<(Source, Remnant)>,
    /// So are these, which have come back without signatures. They stay as they are if none has them.
    pub doubted: Added<11, LostSlots>,
}

/// What a salvage must know about a source.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Remnant {
    pub squeezed_from: Option<u32>,
    /// A slot is given up without an answer about these pieces, but not without one about any other.
    pub absent: Vec<PieceId>,
}

//! The cell's space: what is used on each node, which writes are admitted, and where new pieces go.
//!
//! - `level` says how full the cell is, `admission` which writes it takes, and `reserve` how far each kind of work may draw
//!   on what is left.
//! - `promises` adds up the room that volumes have been promised, and `reservations` lets them have theirs.
//! - `sums` keeps the sums over all volumes.
//! - `indexes` keeps room for the indexes of cold extents, and `overhead` for what each volume takes besides its blocks.
//! - `offers` works out the free space that is reported, and `sharing` whether there is room for a snapshot.
//! - `placement` chooses the size and the nodes of a new extent, and `piece_ids` names its pieces.
//! - `pending_frees` counts the space that nodes have yet to give back.
//! - `refusals` ends the wait of clients for whom no extent can be placed.
//! - `shared_trims` keeps room for trims of the blocks that snapshots hold.
//! - `swelling` refuses the volumes whose overwrites compress worse, before they take the room of the others.
//! - `narrowing` keeps room for the extents that have too many pieces for the failure domains that are left.
//! - `withdrawals` says whether the cell can do without a node or a disk, and `drain_trial` makes the dry run for that.
//! - `conversions` says whether a new policy has room.
//! - `credit` finds the room from which gateways open extents by themselves.
//! - `merge_turns` decides which merges go first where room is short.
//! - `garbage` decides how much garbage volumes may keep.

mod admission;
mod conversions;
mod credit;
mod drain_trial;
mod garbage;
mod indexes;
mod level;
mod merge_turns;
mod moves;
mod narrowing;
mod offers;
mod overhead;
mod pending_frees;
mod piece_ids;
mod placement;
mod promises;
mod refusals;
mod reservations;
mod reserve;
mod rewrites;
mod settings;
mod shared_trims;
mod sharing;
mod sums;
mod swelling;
mod turns;
mod vain_searches;
mod withdrawals;

use std::collections::BTreeMap;

pub use admission::{Backlog, Growth};
pub use conversions::Conversion;
pub use credit::{Cover, LEAST_CREDIT_BYTES};
use drain_trial::LongTrial;
pub use drain_trial::{BeforeDrain, DrainOutcome};
use garbage::GarbagePlan;
pub use indexes::planned_less_indexes;
use level::Level;
pub use merge_turns::{MergeLoad, Turn};
pub use moves::{Move, planned_node};
use pending_frees::PendingFrees;
pub use piece_ids::PieceIds;
pub use refusals::Lack;
use refusals::Waits;
pub use reserve::Limits;
pub use rewrites::{NotStarted, gain_bytes, min_striped_slots};
pub use sums::Sum;
use weir_core::compat::ClusterVersion;
use weir_core::spindle::entries_on_equal_spindles;
use weir_core::{NodeId, Piece, PieceId, Policy, Scheme, VolumeId};
use weir_host::Instant;
use weir_placement::{Movable, NoGain, NodeSpec, Nodes, PieceMove, ProtectedScheme, SpaceMap, Tables};
use weir_wire::control::{Settings, Space, WriteAdmission};
use weir_wire::types::Extent;

use crate::context::Context;
use crate::extents::{is_output, piece_bytes, raw_bytes, slots};
use crate::membership::Membership;

/// The account of the cell's space. Only these methods change the space map, and each notes by how much, so that the
/// levels are read again in time.
pub struct SpaceAccounts {
    map: SpaceMap,
    piece_ids: PieceIds,
    /// New pieces are kept off these nodes, where that costs no room.
    late_nodes: Vec<NodeId>,
    vain_searches: vain_searches::VainSearches,
    /// No piece below this is deleted or sealed, until the restore is finished.
    kept_below: PieceId,
    /// A piece below this that the store has not issued is from changes that were never saved.
    unsaved_below: Option<PieceId>,
    /// What gateways are told about space.
    summary: Space,
    settings: Settings,
    /// The number of failure domains that have members.
    domains: usize,
    /// By how much the headroom falls short.
    deficit_bytes: u64,
    /// What each node has yet to seal or delete, in the order of the nodes' identifiers.
    pending_frees: Vec<PendingFrees>,
    /// The raw bytes that will be free as soon as nodes have confirmed all that.
    pending_free_bytes: u64,
    /// The part of those that the levels count as free already.
    written_off_bytes: u64,
    /// The raw bytes of the new pieces of the extents that are being rewritten, and of open outputs.
    building_bytes: u64,
    /// The raw bytes of open extents that trims of shared blocks may be about to take for good.
    begun_trim_bytes: u64,
    /// See [`Sum::ShrinkingLogBytes`].
    shrinking_log_bytes: u64,
    /// The pending frees that would raise no level, as of the last decision on admission.
    unhelpful_free_bytes: u64,
    /// The free bytes that the rebalancing which is under way will add.
    rebalancing_gain_bytes: u64,
    /// The policies in use whose stripes would gain nothing on the present members.
    useless_stripes: BTreeMap<Policy, NoGain>,
    /// There is one level for each number of copies.
    levels: [Level; 2],
    waits: [Waits; 2],
    /// When repair last waited for the nodes of a mass failure.
    mass_failure_at: Option<Instant>,
    /// When this term began, as long as some node has not been heard in it.
    unheard_since: Option<Instant>,
    waiters: BTreeMap<VolumeId, turns::Waiter>,
    pub merge_turns: merge_turns::MergeTurns,
    swellings: swelling::Swellings,
    reserve_grant: Option<VolumeId>,
    /// When any volume last drew on the last reserve.
    reserve_drawn_at: Instant,
    /// The raw bytes that have entered or left the space map since the levels were read from it.
    changed_bytes: u64,
    parts: sums::Parts,
    is_tight: bool,
    /// Whether an output has become copies for want of a place, and stripes have had less room than copies since.
    are_stripes_scarce: bool,
    /// Whether the recorders have no room for the records of more data.
    pub is_metadata_full: bool,
    /// Until when some writer is taken to be waiting for space.
    waiting_until: Instant,
    garbage: GarbagePlan,
    cover_check: credit::CoverCheck,
    long_trial: Option<LongTrial>,
}

impl SpaceAccounts {
    /// Begins a term, with a `map` that has every extent.
    pub fn new(map: SpaceMap, piece_ids: PieceIds, kept_below: PieceId) -> Self {
        Self {
            map,
            piece_ids,
            kept_below,
            unsaved_below: None,
            vain_searches: Default::default(),
            pending_frees: Vec::new(),
            building_bytes: 0,
            long_trial: None,
            late_nodes: Vec::new(),
            begun_trim_bytes: 0,
            shrinking_log_bytes: 0,
            unhelpful_free_bytes: 0,
            rebalancing_gain_bytes: 0,
            useless_stripes: BTreeMap::new(),
            summary: Space {
                write_admission: [WriteAdmission::Paused; 2],
                garbage_allowance: 0.0,
                small_extent_slots: 0,
                under_pressure: false,
                refuses_shared_trims: Default::default(),
                kept_below: Default::default(),
                is_overfilled: Default::default(),
                short_extent_slots: Default::default(),
                merge_room_bytes: Default::default(),
                lacks_room_to_flatten: Default::default(),
                useless_stripes: Default::default(),
                crowding: Default::default(),
            },
            settings: settings::blank_settings(1),
            domains: 0,
            deficit_bytes: 0,
            pending_free_bytes: 0,
            written_off_bytes: 0,
            waits: Default::default(),
            mass_failure_at: None,
            unheard_since: None,
            waiters: BTreeMap::new(),
            levels: [Level::default(); 2],
            merge_turns: Default::default(),
            swellings: Default::default(),
            reserve_grant: None,
            reserve_drawn_at: Instant::default(),
            changed_bytes: 0,
            parts: Default::default(),
            is_tight: false,
            are_stripes_scarce: false,
            is_metadata_full: false,
            waiting_until: Instant::default(),
            garbage: GarbagePlan::default(),
            cover_check: Default::default(),
        }
    }

    pub fn level(&self, copies: u8) -> &Level {
        &self.levels[Self::index_of(copies)]
    }

    fn index_of(copies: u8) -> usize {
        usize::from(copies - Policy::COPIES[0])
    }

    /// Whether room is tight for any policy that a volume has.
    pub fn is_tight(&self) -> bool {
        self.is_tight
    }

    /// There has been a fault, or a change of members. It is forgotten as soon as the last reserve is seen whole.
    pub fn note_fault(&mut self, now: Instant) {
        self.levels.iter_mut().for_each(|level| level.note_fault(now));
    }

    fn note_change(&mut self, bytes: u64) {
        self.changed_bytes = self.changed_bytes.saturating_add(bytes);
    }

    pub fn map(&self) -> &SpaceMap {
        &self.map
    }

    pub fn summary(&self) -> Space {
        self.summary
    }

    pub fn settings(&self) -> Settings {
        self.settings
    }

    pub fn domains(&self) -> usize {
        self.domains
    }

    pub fn deficit_bytes(&self) -> u64 {
        self.deficit_bytes
    }

    pub fn useless_stripes(&self) -> &BTreeMap<Policy, NoGain> {
        &self.useless_stripes
    }

    pub fn set_cluster_version(&mut self, version: ClusterVersion) {
        self.settings.cluster_version = version;
    }

    pub fn set_node(&mut self, id: NodeId, spec: NodeSpec) {
        let entries = entries_on_equal_spindles(spec.capacity_bytes, spec.spindles);
        let reported_free = self.map.tables(id).and_then(|tables| tables.reported_free);
        self.map.set_node(id, spec);
        self.map.set_tables(id, Tables { entries, reported_free });
        let count = self.pending_frees.len().max(id.0 as usize + 1);
        self.pending_frees.resize_with(count, PendingFrees::default);
    }

    /// Notes how many more pieces a node says that it can list.
    pub fn note_free_entries(&mut self, id: NodeId, reported_free: Option<u64>) {
        if self
            .map
            .tables(id)
            .is_some_and(|tables| self.map.set_tables(id, Tables { reported_free, ..tables }))
        {
            self.note_change(1);
        }
    }

    /// An output will give back about as much as it takes.
    pub fn note_output(&mut self, extent: &Extent) {
        self.building_bytes += output_bytes(extent);
    }

    pub fn add_extent(&mut self, extent: &Extent) {
        self.note_output(extent);
        self.map.add(extent.layout.nodes(), piece_bytes(extent));
        self.note_change(raw_bytes(extent.layout.scheme(), slots(extent)));
    }

    pub fn remove_extent(&mut self, extent: &Extent) {
        self.building_bytes -= output_bytes(extent);
        self.map.remove(extent.layout.nodes(), piece_bytes(extent));
        self.note_change(raw_bytes(extent.layout.scheme(), slots(extent)));
    }

    /// Counts an extent at the targets of its `new` moves, instead of those of its `old` ones. A piece that is to
    /// leave its node goes on taking room there.
    pub fn replan_extent(&mut self, extent: &Extent, old: &[Move], new: &[Move]) {
        let bytes = piece_bytes(extent);
        let planned_nodes =
            |moves| extent.layout.pieces().iter().map(|&piece| planned_node(piece, moves)).collect::<Nodes>();
        self.map.remove(planned_nodes(old), bytes);
        self.map.add(planned_nodes(new), bytes);
        self.note_change(bytes * (old.len() + new.len()) as u64);
        let leaves = |planned: &&Move| planned.to != planned.piece.node;
        old.iter().filter(leaves).for_each(|dropped| self.map.remove_transient(dropped.piece.node, bytes));
        new.iter().filter(leaves).for_each(|planned| self.map.add_transient(planned.piece.node, bytes));
    }

    /// This tries moves out on the space map, and leaves it as it was.
    pub fn plan_rebalancing(
        &mut self,
        scheme: Scheme,
        protected: &[ProtectedScheme],
        movable: &[Movable],
        most: usize,
    ) -> Vec<PieceMove> {
        self.map.plan_rebalancing(scheme, protected, movable, most)
    }

    pub fn expect_from_rebalancing(&mut self, gain_bytes: u64) {
        self.rebalancing_gain_bytes = gain_bytes;
    }

    /// This too leaves the space map as it was.
    pub fn plan_evening(
        &mut self,
        least_bytes: u64,
        protected: &[ProtectedScheme],
        movable: &[Movable],
        most: usize,
    ) -> Vec<PieceMove> {
        self.map.plan_evening(least_bytes, protected, movable, most)
    }

    pub fn issue_piece(&mut self, node: NodeId) -> Piece {
        Piece { id: self.piece_ids.issue(), node }
    }

    pub fn issue_pieces_below(&mut self, end: PieceId) {
        self.piece_ids.issue_below(end);
    }

    /// Returns an identifier above those of all pieces so far.
    pub fn next_piece_id(&self) -> PieceId {
        self.piece_ids.next()
    }

    /// Call this when a restore has been finished. The next inventories find what has been kept.
    pub fn give_up_pieces(&mut self, cx: &mut Context, below: PieceId) {
        self.piece_ids.skip_to(cx, below);
        self.kept_below = PieceId(0);
    }

    /// Records how far pieces have been issued. That must be committed together with whatever uses them.
    pub fn save_piece_ids(&mut self, cx: &mut Context) {
        self.piece_ids.save(cx);
    }

    #[cfg(test)]
    pub fn pending_free_bytes(&self) -> u64 {
        self.pending_free_bytes
    }

    /// Whether the node is counted for more pieces than its remaining disks can hold.
    pub fn is_overfull(&self, nodes: &Membership, id: NodeId) -> bool {
        self.map.used_bytes(id) > nodes[id].record.profile.usable_bytes
    }
}

fn output_bytes(extent: &Extent) -> u64 {
    if is_output(extent) { raw_bytes(extent.layout.scheme(), slots(extent)) } else { 0 }
}

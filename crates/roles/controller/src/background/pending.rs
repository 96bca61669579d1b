//! The extents that lack a good piece or must give one up.
//!
//! A layout goes on naming a lost piece until its replacement is durable, so a node that returns is as good as
//! a repair. The space map, though, counts the extent at its planned homes from the moment of the loss. New writes
//! then cannot take the room that repair needs, and headroom is measured against the nodes that are left.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use weir_core::{ExtentId, NodeId, Piece, slot};
use weir_host::Instant;
use weir_placement::Nodes;
use weir_wire::control::{Extent, ExtentState};

use super::obstacle::Deadline;
use super::pace::Pace;
use super::progress::Progress;
use crate::extents::{is_open, piece_bytes, slots};
use crate::state::ControllerState;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Move {
    pub piece: Piece,
    /// This is the piece's own node if only the piece is bad.
    pub to: NodeId,
}

pub type Moves = SmallVec<[Move; 2]>;

#[derive(Default)]
pub struct PendingRepair {
    /// This is zero while all pieces are good, as in a drain.
    pub degraded_bytes: u64,
    /// How many more good pieces it could lose. Negative if it may be unreadable already.
    pub redundancy: i8,
    pub moves: Moves,
    pub failures: u32,
    pub not_before: Instant,
    /// The targets on which it has failed too often. A plan uses them only if there are no others.
    pub avoided: Nodes,
    /// Whether its one move is only for rebalancing, and so is given up at the first trouble.
    pub(super) is_optional: bool,
}

/// The failures of one extent's repair.
pub(super) struct Failure {
    /// When the first of them was.
    pub since: Instant,
    /// Of the latest one. It completes the sentence "The repair keeps failing".
    pub description: String,
}

/// The lowest rank is repaired first. A whole extent of two copies has no more redundancy than a degraded one of
/// three, but only the second has been promised a time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    pub is_whole: bool,
    pub redundancy: i8,
}

impl PendingRepair {
    pub(super) fn rank(&self) -> Rank {
        Rank { is_whole: self.degraded_bytes == 0, redundancy: self.redundancy }
    }
}

#[derive(Default)]
pub struct Repairs {
    pub pending: FxHashMap<ExtentId, PendingRepair>,
    pub degraded_bytes: u64,
    pub repaired_bytes: u64,
    /// The extents that must wait for their owner's seal, and since when.
    pub open: BTreeMap<ExtentId, Instant>,
    pub(super) failing: BTreeMap<ExtentId, Failure>,
    pub(super) deadline: Deadline,
    /// The extents with fewer good pieces than it takes to read them.
    pub critical: BTreeSet<ExtentId>,
    /// The extents for which the last plan found too few targets.
    pub unplaceable: BTreeSet<ExtentId>,
    pub(super) unplanned: BTreeSet<ExtentId>,
    /// Each target's queue, with the most endangered first. Entries may be out of date, and are checked when they come up.
    pub(super) ready: BTreeMap<NodeId, BTreeSet<(Rank, ExtentId)>>,
    pub(super) backing_off: BTreeSet<(Instant, ExtentId)>,
    /// Until when only extents with no redundancy left are repaired.
    pub held_off_until: Option<Instant>,
    pub(super) next_review: Instant,
    pub(super) next_reminder: Instant,
    pub(super) pace: Pace,
    pub(super) progress: Progress,
    pub(super) next_plan: Instant,
    pub(super) is_rebalancing_in_emergency: bool,
}

impl ControllerState {
    pub fn is_good(&self, piece: Piece) -> bool {
        let node = &self.nodes[piece.node];
        node.is_up() && !node.faults.contains_key(&piece.id)
    }

    /// No inventory can judge an open piece, so one whose node has restarted is not counted on.
    fn good_pieces(&self, extent: &Extent) -> usize {
        let has_restarted = |index: usize, node: NodeId| match &extent.state {
            ExtentState::Open { incarnations, .. } => {
                incarnations.get(index) != Some(&self.nodes[node].record.incarnation)
            }
            ExtentState::Sealed { .. } => false,
        };
        let pieces = extent.layout.pieces().iter().enumerate();
        pieces.filter(|&(index, &piece)| self.is_good(piece) && !has_restarted(index, piece.node)).count()
    }

    pub fn is_sound(&self, extent: &Extent) -> bool {
        let pieces = extent.layout.pieces();
        self.good_pieces(extent) == pieces.len() && !pieces.iter().any(|&piece| self.must_move(extent, piece))
    }

    pub(super) fn must_move(&self, extent: &Extent, piece: Piece) -> bool {
        let node = &self.nodes[piece.node];
        self.must_leave_its_node(extent, piece)
            || node.faults.contains_key(&piece.id)
            || node.disks.evacuating.contains(&piece.id)
    }

    /// A node in maintenance is waited for only by extents that still have redundancy.
    pub(super) fn must_leave_its_node(&self, extent: &Extent, piece: Piece) -> bool {
        let node = &self.nodes[piece.node];
        node.is_leaving()
            || (node.is_overdue && self.good_pieces(extent) <= extent.layout.scheme().data_pieces())
    }

    /// The extent must be sealed and sound. The move is a repair like any other, of a piece that is still good.
    pub(super) fn move_good_piece(&mut self, id: ExtentId, planned: Move) {
        self.repairs.pending.entry(id).or_default().is_optional = true;
        self.set_moves(id, Moves::from_slice(&[planned]));
        self.update_health(id);
    }

    /// The moves to a node that has lost some of its room are planned again.
    pub fn forget_plans_for(&mut self, node: NodeId) {
        for id in self.nodes[node].incoming.clone() {
            self.set_moves(id, Moves::new());
            self.update_health(id);
        }
    }

    /// After a change among their nodes, earlier failures say nothing about the next attempt.
    pub fn update_health_and_retry(&mut self, extents: Vec<ExtentId>) {
        let rank_of = |cell: &Self, id| cell.repairs.pending.get(&id).map(PendingRepair::rank);
        for id in extents {
            let before = rank_of(self, id);
            if let Some(repair) = self.repairs.pending.get_mut(&id) {
                (repair.failures, repair.not_before) = (0, self.now);
                repair.avoided.clear();
                self.repairs.failing.remove(&id);
            }
            self.update_health(id);
            // A bound holds only if nothing else fails.
            if rank_of(self, id).is_some_and(|now| !now.is_whole && before.is_none_or(|before| now < before))
            {
                self.repairs.deadline = Deadline::NoneStated;
            }
        }
    }

    /// Adds, updates or removes an extent's pending repair, according to the state of its pieces.
    pub fn update_health(&mut self, id: ExtentId) {
        let extent = &self.extents.all[&id];
        let (scheme, pieces) = (extent.layout.scheme(), extent.layout.pieces());
        let good = self.good_pieces(extent);
        let moving = pieces.iter().filter(|&&piece| self.must_move(extent, piece)).count();
        let is_sound = good == pieces.len() && moving == 0;
        if let Some(repair) = self.repairs.pending.get_mut(&id).filter(|repair| repair.is_optional) {
            let can_take = |planned: &Move| self.nodes[planned.to].takes_pieces();
            repair.is_optional = is_sound && repair.moves.first().is_some_and(can_take);
            if repair.is_optional {
                repair.redundancy = (good - scheme.data_pieces()) as i8;
                return self.queue_repair(id);
            }
        }
        if is_sound {
            if self.remove_pending_repair(id) {
                self.resume_encoding(id);
            }
            return;
        }
        let is_outdated = |planned: &Move| {
            let target = &self.nodes[planned.to];
            // A node in maintenance is not waited for, except to mend a piece of its own that may stay there.
            let is_in_place =
                planned.to == planned.piece.node && !self.must_leave_its_node(extent, planned.piece);
            let is_in_maintenance = target.record.maintenance.is_some() && !is_in_place;
            !self.must_move(extent, planned.piece) || target.is_leaving() || is_in_maintenance
        };
        let plan_is_outdated =
            self.repairs.pending.get(&id).is_some_and(|repair| repair.moves.iter().any(is_outdated));
        let has_become_repair = self.jobs.is_moving(id)
            && self.repairs.pending[&id].moves.iter().any(|planned| !self.is_good(planned.piece));

        let repairs = &mut self.repairs;
        let degraded_bytes = if good < pieces.len() { slot::bytes_of(slots(extent)) } else { 0 };
        if repairs.pending.is_empty() {
            repairs.repaired_bytes = 0;
        }
        let repair = repairs.pending.entry(id).or_default();
        repairs.degraded_bytes = repairs.degraded_bytes - repair.degraded_bytes + degraded_bytes;
        let was_whole = repair.degraded_bytes == 0;
        if was_whole && degraded_bytes > 0 {
            (repair.failures, repair.not_before) = (0, self.now);
            repairs.failing.remove(&id);
        }
        repair.degraded_bytes = degraded_bytes;
        repair.redundancy = good as i8 - scheme.data_pieces() as i8;
        if repair.redundancy < 0 && !is_open(extent) {
            repairs.critical.insert(id);
        } else {
            repairs.critical.remove(&id);
        }
        if is_open(extent) {
            // The wait counts from when the extent became degraded, which a drain does not make it.
            let since = repairs.open.entry(id).or_insert(self.now);
            if was_whole {
                *since = self.now;
            }
            return;
        }
        // The whole plan is dropped, since another move may be into the domain of a piece that now stays.
        if plan_is_outdated {
            self.set_moves(id, Moves::new());
        } else if has_become_repair {
            self.abandon_job_on(id);
        }
        if self.repairs.pending[&id].moves.len() < moving {
            self.repairs.unplanned.insert(id);
        } else {
            self.repairs.unplaceable.remove(&id);
        }
        self.queue_repair(id);
    }

    /// Returns whether there was one.
    pub fn remove_pending_repair(&mut self, id: ExtentId) -> bool {
        if !self.repairs.pending.contains_key(&id) {
            return false;
        }
        self.set_moves(id, Moves::new());
        let repairs = &mut self.repairs;
        repairs.degraded_bytes -= repairs.pending.remove(&id).map_or(0, |repair| repair.degraded_bytes);
        for set in [&mut repairs.critical, &mut repairs.unplaceable, &mut repairs.unplanned] {
            set.remove(&id);
        }
        repairs.open.remove(&id);
        repairs.failing.remove(&id);
        true
    }

    /// Moves the extent in the space map. A job on it is abandoned: it was for another plan, or an encoding, and
    /// repair comes first.
    pub(super) fn set_moves(&mut self, id: ExtentId, moves: Moves) {
        let repair = self.repairs.pending.get_mut(&id).expect("only a pending repair has moves");
        if repair.moves == moves {
            return;
        }
        let old = std::mem::replace(&mut repair.moves, moves.clone());
        let extent = &self.extents.all[&id];
        let bytes = piece_bytes(extent);
        self.space_map.remove(placement(extent, &old), bytes);
        self.space_map.add(placement(extent, &moves), bytes);
        self.room.note_change(bytes * (old.len() + moves.len()) as u64);
        for dropped in old {
            self.nodes[dropped.to].incoming.remove(&id);
            if dropped.to != dropped.piece.node {
                self.space_map.remove_loose(dropped.piece.node, bytes);
            }
        }
        for planned in moves {
            self.nodes[planned.to].incoming.insert(id);
            if planned.to != planned.piece.node {
                self.space_map.add_loose(planned.piece.node, bytes);
            }
        }
        self.abandon_job_on(id);
    }
}

pub(super) fn planned_node(piece: Piece, moves: &[Move]) -> NodeId {
    moves.iter().find(|planned| planned.piece == piece).map_or(piece.node, |planned| planned.to)
}

fn placement(extent: &Extent, moves: &[Move]) -> Nodes {
    extent.layout.pieces().iter().map(|&piece| planned_node(piece, moves)).collect()
}

//! Where the new pieces of the extents that await repair will go.

use std::cell::LazyCell;
use std::mem::take;
use std::time::Duration;

use weir_core::size::GIB;
use weir_core::{ExtentId, NodeId, Piece};
use weir_placement::{Damage, Nodes};

use super::pending::{Move, Moves, planned_node};
use crate::extents::piece_bytes;
use crate::state::ControllerState;

/// Planning all of a 48 TB node in one step would keep the controller silent for so long that it would be replaced.
const MAX_PLANNED_AT_ONCE: usize = 32_768;
const BETWEEN_PLANS: Duration = Duration::from_millis(500);
/// One spindle writes this much in about half a minute while clients keep it busy.
const MAX_REBUILT_IN_PLACE_BYTES: u64 = GIB;

impl ControllerState {
    /// Finds targets for all pieces that lack one, together: one at a time could leave some without on a full cluster.
    pub fn plan_repairs(&mut self) {
        if self.repairs.unplanned.is_empty() || self.now < self.repairs.next_plan {
            return;
        }
        let mut ids: Vec<ExtentId> = take(&mut self.repairs.unplanned).into_iter().collect();
        ids.sort_by_cached_key(|id| self.repairs.pending[id].rank());
        if ids.len() > MAX_PLANNED_AT_ONCE {
            self.repairs.unplanned.extend(ids.drain(MAX_PLANNED_AT_ONCE..));
            self.repairs.next_plan = self.now + BETWEEN_PLANS;
        }
        let without_other_targets = self.plan(ids);
        self.plan(without_other_targets);
    }

    /// Returns the extents that found too few targets while they avoided some, and that avoid none now.
    fn plan(&mut self, ids: Vec<ExtentId>) -> Vec<ExtentId> {
        let mut without_other_targets = Vec::new();
        if ids.is_empty() {
            return ids;
        }
        // Rebuilding an emptied node elsewhere takes as much room as its loss would. That must not stop writes.
        let may_spread = LazyCell::new(|| self.space_map.keeps_headroom_after_largest_loss());
        let needs: Vec<(Moves, Vec<Piece>)> =
            ids.iter().map(|&id| self.plan_in_place(id, || *may_spread)).collect();
        let damage = ids.iter().zip(&needs).map(|(id, (moves, unplaced))| {
            let extent = &self.extents.all[id];
            let staying = extent.layout.pieces().iter().filter(|piece| !unplaced.contains(piece));
            let mut siblings: Nodes = staying.map(|&piece| planned_node(piece, moves)).collect();
            siblings.extend(self.repairs.pending[id].avoided.iter().copied());
            Damage { piece_bytes: piece_bytes(extent), siblings, missing: unplaced.len() }
        });
        let plan = self.space_map.plan_repair(&damage.collect::<Vec<_>>());

        for ((id, (mut moves, mut unplaced)), mut targets) in ids.into_iter().zip(needs).zip(plan.targets) {
            // A target in the domain of a lost piece replaces that very piece, which may yet come back.
            let local_to = |unplaced: &[Piece], to: NodeId| {
                unplaced.iter().position(|piece| self.nodes[piece.node].domain == self.nodes[to].domain)
            };
            targets.sort_by_key(|&to| local_to(&unplaced, to).is_none());
            unplaced.sort_by_key(|&piece| self.is_good(piece));
            for to in targets {
                moves.push(Move { piece: unplaced.remove(local_to(&unplaced, to).unwrap_or(0)), to });
            }
            self.fall_back_on_own_nodes(id, &mut moves, &mut unplaced);
            self.give_targets_to_lost_pieces(&mut moves, &mut unplaced);
            let repair = self.repairs.pending.get_mut(&id).expect("only a pending repair is planned");
            if unplaced.is_empty() {
                self.repairs.unplaceable.remove(&id);
            } else if take(&mut repair.avoided).is_empty() {
                self.repairs.unplaceable.insert(id);
            } else {
                without_other_targets.push(id);
                continue;
            }
            self.set_moves(id, moves);
            self.queue_repair(id);
        }
        without_other_targets
    }

    /// A piece for which no other node was found is rebuilt on its own after all, if that node has room for it.
    fn fall_back_on_own_nodes(&self, id: ExtentId, moves: &mut Moves, unplaced: &mut Vec<Piece>) {
        let (extent, repair) = (&self.extents.all[&id], &self.repairs.pending[&id]);
        let domain = |node: NodeId| &self.nodes[node].domain;
        unplaced.retain(|&piece| {
            let must_leave = self.must_leave_its_node(extent, piece)
                || repair.avoided.contains(&piece.node)
                || self.is_overfull(piece.node)
                || moves.iter().any(|planned| domain(planned.to) == domain(piece.node));
            moves.extend((!must_leave).then_some(Move { piece, to: piece.node }));
            must_leave
        });
    }

    /// Where homes are too few, a good piece stays where it is, though it had found one first.
    fn give_targets_to_lost_pieces(&self, moves: &mut [Move], unplaced: &mut [Piece]) {
        let domain = |node: NodeId| &self.nodes[node].domain;
        let targets: Vec<NodeId> = moves.iter().map(|planned| planned.to).collect();
        let can_stay =
            |piece: Piece| self.is_good(piece) && targets.iter().all(|&to| domain(to) != domain(piece.node));
        let lost = unplaced.iter_mut().filter(|piece| !self.is_good(**piece));
        for (lost, planned) in lost.zip(moves.iter_mut().filter(|planned| can_stay(planned.piece))) {
            std::mem::swap(lost, &mut planned.piece);
        }
    }

    /// Whether a node lacks so many pieces of this size, as after it was wiped, that the whole cell should write them.
    fn has_lost_much(&self, id: NodeId, piece_bytes: u64) -> bool {
        let node = &self.nodes[id];
        node.faults.len() as u64 * piece_bytes > MAX_REBUILT_IN_PLACE_BYTES * node.spindles() as u64
    }

    /// A bad piece on a member is rebuilt where it is, which no admission can object to. Returns the moves so
    /// far, and the pieces that still need a home.
    fn plan_in_place(&self, id: ExtentId, may_spread: impl Fn() -> bool) -> (Moves, Vec<Piece>) {
        let (extent, repair) = (&self.extents.all[&id], &self.repairs.pending[&id]);
        let (mut moves, mut unplaced) = (repair.moves.clone(), Vec::new());
        for &piece in extent.layout.pieces() {
            if !self.must_move(extent, piece) || moves.iter().any(|planned| planned.piece == piece) {
                continue;
            }
            if self.must_leave_its_node(extent, piece)
                || repair.avoided.contains(&piece.node)
                || self.prefers_another_node(piece)
                || (self.has_lost_much(piece.node, piece_bytes(extent)) && may_spread())
            {
                unplaced.push(piece);
            } else {
                moves.push(Move { piece, to: piece.node });
            }
        }
        (moves, unplaced)
    }
}

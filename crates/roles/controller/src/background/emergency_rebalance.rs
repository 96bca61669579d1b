//! Moving good pieces off full nodes, when the cell is stuck although other nodes have room.
//!
//! A repair fills the survivors as far as it must. If the lost nodes then return empty, there may be too few
//! domains with room for even a checkpoint, and without checkpoints no trim or cleaning frees anything.
//!
//! A move is a repair of a piece that is still good. Each evens out the free space, so they come to an end.

use std::cmp::Reverse;

use weir_core::{ExtentId, NodeId, Piece, Scheme};
use weir_placement::{Nodes, SpaceMap};

use super::pending::Move;
use crate::extents::{is_open, piece_bytes};
use crate::state::ControllerState;

/// A piece moves only to a node that has this many times its size more room.
const LEAST_GAP_PIECES: u64 = 4;
/// Each trial searches the space map.
const MAX_TRIALS_PER_TICK: usize = 16;
const MAX_PIECES_PER_NODE: usize = 32;

impl ControllerState {
    /// Starts once the cell is stuck, and goes on while room is tight and moves are to be had.
    pub fn rebalance_if_stuck(&mut self) {
        if !self.repairs.pending.is_empty() || !self.may_change_disks() {
            return;
        }
        let is_due = self.is_stuck() || (self.repairs.is_rebalancing_in_emergency && self.room.is_tight());
        let trials = if is_due { self.moves_to_try() } else { Vec::new() };
        let found = trials.into_iter().find(|&(id, planned)| self.does_no_harm(id, planned));
        self.repairs.is_rebalancing_in_emergency = found.is_some();
        if let Some((id, planned)) = found {
            tracing::debug!(extent = %id, ?planned, "moving a piece to where there is room");
            self.move_good_piece(id, planned);
        }
    }

    /// From the fullest nodes to the freest.
    fn moves_to_try(&self) -> Vec<(ExtentId, Move)> {
        let free_bytes = |id: NodeId| {
            self.nodes[id].record.profile.usable_bytes.saturating_sub(self.space_map.used_bytes(id))
        };
        let members = self.nodes.iter().filter(|(_, node)| node.takes_pieces());
        let mut fullest_first: Vec<NodeId> = members.map(|(id, _)| id).collect();
        fullest_first.sort_by_key(|&id| free_bytes(id));

        let move_of = |piece: Piece, id: ExtentId| {
            let extent =
                Some(&self.extents.all[&id]).filter(|extent| !is_open(extent) && !self.jobs.is_busy(id))?;
            let is_apart = |&to: &NodeId| {
                let mut siblings = extent.layout.nodes().filter(|&node| node != piece.node);
                siblings.all(|sibling| self.nodes[sibling].domain != self.nodes[to].domain)
            };
            let to = fullest_first.iter().rev().copied().find(is_apart)?;
            let gap_bytes = free_bytes(to).saturating_sub(free_bytes(piece.node));
            (gap_bytes >= LEAST_GAP_PIECES * piece_bytes(extent)).then_some((id, Move { piece, to }))
        };
        let moves_off = |&node: &NodeId| {
            let pieces = self.nodes[node].pieces.iter().take(MAX_PIECES_PER_NODE);
            pieces.filter_map(move |(&id, &extent)| move_of(Piece { id, node }, extent))
        };
        fullest_first.iter().flat_map(moves_off).take(MAX_TRIALS_PER_TICK).collect()
    }

    /// Where several nodes are equally full, no one move gains anything, so it is enough that none loses.
    fn does_no_harm(&mut self, id: ExtentId, planned: Move) -> bool {
        let extent = &self.extents.all[&id];
        let (before, bytes): (Nodes, _) = (extent.layout.nodes().collect(), piece_bytes(extent));
        let after = before.iter().map(|&node| if node == planned.piece.node { planned.to } else { node });
        let widest = Scheme::Copies(self.volumes.copies_in_use().max().unwrap_or_default());
        let space = |space_map: &SpaceMap| (Reverse(space_map.deficit_bytes()), space_map.free_bytes(widest));

        let space_before = space(&self.space_map);
        self.space_map.remove(before.iter().copied(), bytes);
        self.space_map.add(after.clone(), bytes);
        let space_after = space(&self.space_map);
        // Until the old piece is deleted, it takes room twice.
        self.space_map.add_loose(planned.piece.node, bytes);
        let keeps_headroom = self.space_map.deficit_bytes() == 0;
        self.space_map.remove_loose(planned.piece.node, bytes);
        self.space_map.remove(after, bytes);
        self.space_map.add(before.iter().copied(), bytes);
        space_after >= space_before && (keeps_headroom || self.may_enter_headroom())
    }
}

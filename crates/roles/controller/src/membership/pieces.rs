//! What the state of its node means for a piece: whether it counts, can be read, or must be moved.

use weir_core::{NodeId, Piece};
use weir_host::Instant;
use weir_wire::control::{Extent, ExtentState};

use super::{Membership, Node, PieceFault};

impl Membership {
    /// Returns the nodes that a rebuild can count on.
    pub fn survivors(&self, now: Instant) -> impl Iterator<Item = (NodeId, &Node)> {
        self.iter().filter(move |(_, node)| node.is_up() || node.answers(now))
    }

    pub fn may_be_readable(&self, now: Instant, piece: Piece) -> bool {
        let node = &self[piece.node];
        (node.is_up() || node.answers(now)) && node.faults.get(&piece.id) != Some(&PieceFault::Wrong)
    }

    pub fn is_good(&self, piece: Piece) -> bool {
        let node = &self[piece.node];
        node.is_up() && !node.faults.contains_key(&piece.id)
    }

    /// Counts the extent's good pieces. No inventory can check an open piece, so one whose node has restarted is not
    /// counted.
    pub fn good_pieces(&self, extent: &Extent) -> usize {
        let has_restarted = |index: usize, node: NodeId| match &extent.state {
            ExtentState::Open { incarnations, .. } => {
                incarnations.get(index) != Some(&self[node].record.incarnation)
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

    pub fn must_move(&self, extent: &Extent, piece: Piece) -> bool {
        let node = &self[piece.node];
        self.must_leave_its_node(extent, piece)
            || node.faults.contains_key(&piece.id)
            || node.disks.evacuating.contains(&piece.id)
    }

    /// A node in maintenance is waited for only by extents that still have redundancy.
    pub fn must_leave_its_node(&self, extent: &Extent, piece: Piece) -> bool {
        let node = &self[piece.node];
        node.is_leaving()
            || (node.is_overdue && self.good_pieces(extent) <= extent.layout.scheme().data_pieces())
    }
}

//! What the state of its node means for a piece: whether it counts, can be read, or must be moved.

use weir_core::{ExtentId, Layout, NodeId, Piece};
use weir_host::Instant;
use weir_wire::types::{Extent, ExtentState, NodeState};

use super::{Membership, Node, PieceFault};

impl Membership {
    /// Returns the nodes that a rebuild can count on.
    pub fn survivors(&self, now: Instant) -> impl Iterator<Item = (NodeId, &Node)> {
        self.iter().filter(move |(_, node)| node.is_up() || node.answers(now))
    }

    /// Returns the suspects that do not answer, and so will be lost unless they return.
    pub fn silent(&self, now: Instant) -> Vec<NodeId> {
        let silent = self.iter().filter(|(_, node)| node.state == NodeState::Suspect && !node.answers(now));
        silent.map(|(id, _)| id).collect()
    }

    /// Returns extents among which are all of the node's that have a further piece which is bad, or is on a node that
    /// `is_doubtful`. Only those can need the node. This goes by the shorter list, so a healthy cell visits no extent.
    pub fn extents_at_risk(&self, id: NodeId, is_doubtful: impl Fn(&Node) -> bool) -> Vec<ExtentId> {
        let others = || self.iter().filter(|&(other, _)| other != id).map(|(_, node)| node);
        let count_on = |node: &Node| if is_doubtful(node) { node.pieces.len() } else { node.faults.len() };
        if others().map(count_on).sum::<usize>() >= self[id].pieces.len() {
            return self[id].pieces.values().copied().collect();
        }
        let mut ids = Vec::new();
        for node in others() {
            match is_doubtful(node) {
                true => ids.extend(node.pieces.values()),
                false => ids.extend(node.faults.keys().filter_map(|piece| node.pieces.get(piece))),
            }
        }
        ids.sort_unstable();
        ids.dedup();
        ids
    }

    pub fn may_be_readable(&self, now: Instant, piece: Piece) -> bool {
        let node = &self[piece.node];
        (node.is_up() || node.answers(now)) && node.faults.get(&piece.id) != Some(&PieceFault::Wrong)
    }

    /// Whether so many pieces are missing or on lost nodes that none of them can be rebuilt.
    pub fn has_too_few_left(&self, layout: &Layout) -> bool {
        let is_left = |piece: &&Piece| {
            let node = &self[piece.node];
            node.state != NodeState::Lost && node.faults.get(&piece.id) != Some(&PieceFault::Missing)
        };
        layout.pieces().iter().filter(is_left).count() < layout.scheme().data_pieces()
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

    /// Whether the piece shares its failure domain with one that has a better claim to stay. It can be read, but adds
    /// nothing to what the extent survives.
    pub fn is_crowded_out(&self, extent: &Extent, piece: Piece) -> bool {
        let domain = self[piece.node].domain_number;
        let rank = |piece: Piece| (self[piece.node].is_leaving(), !self.is_good(piece), piece.id);
        let mut others = extent.layout.pieces().iter().filter(|&&other| other != piece);
        others.any(|&other| self[other.node].domain_number == domain && rank(other) < rank(piece))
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
            || self.is_crowded_out(extent, piece)
            || (node.is_overdue && self.good_pieces(extent) <= extent.layout.scheme().data_pieces())
    }
}

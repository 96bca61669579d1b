//! Keeps new data off nodes whose blank disks may only stand in for their own.
//!
//! A node whose file systems are not mounted yet starts on blank files, which the mounts will hide. One such node is
//! like one that fails. But if so many come back blank that data is lost with their former disks, a mistake is the
//! likelier cause, and all copies of a new write could be hidden at once. Those nodes are then **in doubt**.

use rustc_hash::FxHashSet;
use weir_core::compat::{Added, ClusterVersion};
use weir_core::{NodeId, Piece, PieceId};
use weir_wire::control::Extent;
use weir_wire::node::Holding;

use super::{Membership, Node};
use crate::context::Context;
use crate::extents::Extents;
use crate::records::NodeRecord;

/// What a node lacks since it last came back on other disks.
#[derive(Default)]
pub struct DiskSwap {
    /// This is as in the node's record, which lacks it until version 9 is switched on.
    up_to: Option<PieceId>,
    /// The pieces up to that one which the last inventory showed.
    held: FxHashSet<PieceId>,
    pub is_in_doubt: bool,
}

impl DiskSwap {
    pub(super) fn of(record: &NodeRecord) -> Self {
        Self { up_to: record.swapped_up_to.get().copied().flatten(), ..Self::default() }
    }

    fn lacks(&self, piece: PieceId) -> bool {
        Some(piece) <= self.up_to && !self.held.contains(&piece)
    }
}

impl Node {
    /// Disks that it has had before are no better, since they may be the blank files of an earlier start. A node that
    /// was forgotten is expected to be empty.
    pub(super) fn note_swap(&mut self, version: ClusterVersion) {
        self.swap.up_to = self.pieces.keys().max().copied().filter(|_| !self.record.forgotten);
        self.swap.held = FxHashSet::default();
        self.record.swapped_up_to = Added::if_switched_on(version, self.swap.up_to);
    }

    pub(super) fn forget_swap(&mut self) {
        (self.swap.up_to, self.swap.held, self.record.swapped_up_to) = Default::default();
    }
}

impl Membership {
    /// Notes which of its old pieces a node has. If that is all of them, they are its own disks.
    pub fn check_swap(&mut self, cx: &mut Context, id: NodeId, held: &[Holding]) {
        let node = self.node_mut(id);
        let Some(newest) = node.swap.up_to else { return };
        node.swap.held = held.iter().map(|held| held.piece).filter(|&piece| piece <= newest).collect();
        if !node.swap.held.is_empty() && !node.pieces.keys().any(|&piece| node.swap.lacks(piece)) {
            node.forget_swap();
            self.save_node(cx, id);
        }
    }

    /// Decides whether a node is in doubt, and returns whether that has changed.
    pub fn review_doubt(&mut self, extents: &Extents, id: NodeId) -> bool {
        let is_lost = |extent: &Extent| {
            let is_left = |piece: &&Piece| !self[piece.node].swap.lacks(piece.id);
            extent.layout.pieces().iter().filter(is_left).count() < extent.layout.scheme().data_pieces()
        };
        let Node { swap, pieces, .. } = &self[id];
        let is_in_doubt = swap.up_to.is_some()
            && pieces.iter().any(|(&piece, extent)| swap.lacks(piece) && is_lost(&extents[extent]));
        std::mem::replace(&mut self.node_mut(id).swap.is_in_doubt, is_in_doubt) != is_in_doubt
    }
}

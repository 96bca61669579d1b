//! The pieces of [former layouts](super::salvage) whose disks an operator has given up with `weir node rejoin --lose-data`.
//!
//! Such a disk can be taken back, so its pieces are still hoped for. But no drain waits for them.
//!
//! The word on a single disk gives up no piece here, since that may lie on any other that its node has ever had.

use weir_core::{NodeId, Piece};
use weir_wire::types::lost_slots::Former;

use super::salvage::{Salvages, absent_pieces};
use crate::membership::Membership;

impl Salvages {
    pub fn give_up_disks_of(&mut self, node: NodeId) {
        self.newly_given_up.insert(node);
    }

    /// Every former layout has been [looked at](Self::follow_giving_up).
    pub fn note_giving_up_recorded(&mut self, nodes: &Membership) {
        self.newly_given_up.retain(|&node| !nodes[node].has_listed_every_disk());
    }

    /// Marks what has just been given up, and takes those pieces out of a drain's way.
    pub fn follow_giving_up(&self, nodes: &Membership, former: &Former) -> Former {
        let mut kept = former.clone();
        for piece in former.layout.pieces().iter().filter(|it| self.newly_given_up.contains(&it.node)) {
            if former.absent.contains(&piece.id) || self.is_on_no_disk(nodes, *piece) {
                kept.give_up(piece.id);
            }
        }
        let gone = Vec::from_iter(absent_pieces(&kept).filter(|&piece| self.is_gone(nodes, &kept, piece)));
        for piece in gone.iter().filter(|piece| nodes[piece.node].record.draining) {
            kept.absent.retain(|&id| id != piece.id);
            kept.dropped.push(piece.id);
        }
        kept
    }

    /// Whether a drain waits for the layout, although no absent piece will come.
    pub(super) fn is_waited_for_in_vain(&self, nodes: &Membership, former: &Former) -> bool {
        absent_pieces(former).all(|piece| self.is_gone(nodes, former, piece))
            && self.cannot_be_moved(nodes, former)
    }

    fn is_gone(&self, nodes: &Membership, former: &Former, piece: Piece) -> bool {
        nodes[piece.node].record.forgotten || former.is_given_up(piece.id) && self.is_on_no_disk(nodes, piece)
    }

    pub(super) fn is_on_no_disk(&self, nodes: &Membership, piece: Piece) -> bool {
        nodes[piece.node].has_listed_every_disk()
            && self.former_pieces.get(&piece.id).is_some_and(|it| it.is_held == Some(false))
    }
}

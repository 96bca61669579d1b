//! The pieces of [former layouts](super::salvage) whose disks an operator has given up with `weir node rejoin --lose-data`.
//!
//! Such a disk can be taken back, so its pieces are still hoped for. But no drain waits for them.
//!
//! The word on a single disk gives up no piece here, since that may lie on any other that its node has ever had.

use weir_core::{NodeId, Piece};
use weir_wire::lost_slots::Former;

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

    /// Marks what has just been given up, and lets go of what a drain would wait for in vain.
    pub fn follow_giving_up(&self, nodes: &Membership, former: &Former) -> Option<Former> {
        let is_on_no_disk = |piece: &Piece| {
            nodes[piece.node].has_listed_every_disk()
                && self.former_pieces.get(&piece.id).is_some_and(|it| it.is_held == Some(false))
        };
        let mut kept = former.clone();
        for piece in former.layout.pieces().iter().filter(|it| self.newly_given_up.contains(&it.node)) {
            if former.absent.contains(&piece.id) || is_on_no_disk(piece) {
                kept.give_up(piece.id);
            }
        }
        let is_gone = |piece: &Piece| {
            nodes[piece.node].record.forgotten || kept.is_given_up(piece.id) && is_on_no_disk(piece)
        };
        let (gone, awaited): (Vec<_>, Vec<_>) = absent_pieces(&kept).partition(is_gone);
        if awaited.is_empty() && self.cannot_be_moved(nodes, &kept) {
            return None;
        }
        for piece in gone.iter().filter(|piece| nodes[piece.node].record.draining) {
            kept.absent.retain(|&id| id != piece.id);
            kept.dropped.push(piece.id);
        }
        Some(kept)
    }
}

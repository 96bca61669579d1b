//! Pieces from before a restore that the store has no use for. A later backup may name them, so only an operator gives
//! them up.
//!
//! That word covers a range of identifiers, and the store issues none in it afterwards. So it holds for a node that
//! returns at any time, but not for what this store goes on to write and might forget in turn.

use weir_core::{ExtentId, NodeId, PieceId};
use weir_wire::admin::FinishRestore;
use weir_wire::control::Extent;
use weir_wire::disk::{stuck_drain, stuck_node_drain};
use weir_wire::{AdminError, Warning, refusal, warning};

use super::ControllerState;
use crate::extents::is_open;
use crate::membership::PieceFault;
use crate::records::{MAX_NUMBER, SKIPPED_PIECES};

/// Nodes that are away may have newer pieces than any that has been seen. This covers at least 256 terms of them.
const MARGIN: u64 = 1 << 48;
/// A node must not be able to use up the identifiers by listing a high one.
const MAX_SKIPPED: u64 = 16 * SKIPPED_PIECES;

impl ControllerState {
    pub fn finish_restore(
        &mut self,
        FinishRestore { gate: _, cell, term, no_more_nodes }: FinishRestore,
    ) -> Result<(), AdminError> {
        self.cell.check_store(self.cx.now)?;
        if cell != self.cell.id() {
            return Err(refusal!(
                WrongCell,
                "this is cell {0}, and not cell {cell}: give --cell {0}",
                self.cell.id()
            )
            .cell(self.cell.id()));
        }
        if term != self.cx.term {
            return Err(refusal!(
                Busy,
                "another controller has taken over: see `weir status`, and repeat this command"
            ));
        }
        if no_more_nodes && self.cell.has_been_restored() {
            self.expect_no_more_nodes();
        }
        let next = self.space.next_piece_id();
        let seen =
            self.space.newest_foreign_pieces().filter(|&piece| self.space.is_foreign(&self.cell, piece));
        let newest = match seen.filter(|piece| piece.0 <= next.0.saturating_add(MAX_SKIPPED)).max() {
            Some(newest) => newest.max(next),
            None if !self.cell.has_been_restored() => {
                return Err(refusal!(NotRestored, "this cell has never been restored"));
            }
            None if self.cell.given_up_below() > PieceId(0) => return Ok(()),
            None => next,
        };
        let below = newest.0.checked_add(MARGIN).filter(|&below| below <= MAX_NUMBER - MARGIN);
        let below =
            PieceId(below.ok_or(refusal!(LimitReached, "the cell has run out of piece identifiers"))?);
        tracing::warn!("the pieces of which the store has no record have been given up");
        self.cell.give_up_pieces(&mut self.cx, below);
        self.space.give_up_pieces(&mut self.cx, below);
        self.nodes.retake_inventories();
        self.dispatch();
        Ok(())
    }

    /// Call this when an open extent ends. Pieces that are kept get no seal, which would have shown any that are short
    /// or were never written.
    pub(super) fn recount_kept_pieces(&mut self, open: &Extent) {
        for piece in open.layout.pieces().iter().filter(|piece| self.space.must_keep(piece.id)) {
            self.nodes.retake_inventory(piece.node);
        }
    }

    pub(super) fn unfinished_restore_warning(&self) -> Option<Warning> {
        self.space.keeps_pieces_for_restore().then(|| {
            warning!(RestoreUnfinished, "The restore has not been finished, so every piece from before it is kept. Until then, overwriting, \
             trimming, deleting or moving that data gives no room back, and a full cell refuses writes.")
        })
    }

    fn how_to_finish(&self, flags: &str) -> String {
        let cell =
            if self.cx.config.has_directory { format!(" --cell {}", self.cell.id()) } else { String::new() };
        format!("run `weir metadata finish-restore{cell}{flags}`")
    }

    /// Returns what to do about pieces of which the store has no record.
    pub(super) fn advice_on_foreign_pieces(&self) -> String {
        format!(
            "A later backup may need it. If none will be restored, {} to delete it",
            self.how_to_finish("")
        )
    }

    /// Returns what to do about pieces of stripes that have been found and not taken.
    pub(super) fn advice_on_found_pieces(&self) -> String {
        format!(
            "It may be all that is left of extents of the backup. Start any nodes that were added after the backup, \
             which status does not list until then. Accept any loss that status names, and bring back or give up the \
             nodes and disks that are away. To delete what is still of no use after that, {}",
            self.how_to_finish(" --no-more-nodes")
        )
    }

    /// Returns a warning if the node's draining disks have nothing left but pieces that no layout names and that stay.
    pub fn stuck_drain_on(&self, id: NodeId) -> Option<Warning> {
        let (node, left) = (&self.nodes[id], &self.nodes[id].disks.evacuating);
        if left.is_empty() || left.iter().any(|piece| node.pieces.contains_key(piece)) {
            return None;
        }
        let waiting = self.waiting_pieces_on(id);
        let advice = match left.iter().any(|piece| waiting.contains(piece)) {
            true => self.advice_on_found_pieces(),
            false => self.advice_on_foreign_pieces(),
        };
        let stays = |piece: &PieceId| waiting.contains(piece) || self.space.is_foreign(&self.cell, *piece);
        let start = stuck_drain(node.name());
        left.iter().all(stays).then(|| {
            warning!(DiskDrainStuck, "{start}, since this metadata store has no record of it. {advice}")
                .node(node.name())
        })
    }

    /// Such a node must not look empty, since it would then be taken away.
    pub(super) fn stuck_node_drain_warning(&self, id: NodeId) -> Option<Warning> {
        let node = &self.nodes[id];
        let stays = |(piece, extent): (&PieceId, &ExtentId)| match is_open(&self.extents[extent]) {
            true => self.volumes.awaits_acceptance(self.cx.now, extent.volume),
            false => {
                node.faults.get(piece) == Some(&PieceFault::Missing)
                    && self.repairs.critical().contains(extent)
            }
        };
        let may_be_stuck =
            node.record.draining && self.cell.has_been_restored() && !self.is_finding_stripes();
        if !may_be_stuck || !node.pieces.iter().all(stays) {
            return None;
        }
        let start = stuck_node_drain(node.name());
        if !self.waiting_pieces_on(id).is_empty() {
            let advice = self.advice_on_found_pieces();
            return Some(
                warning!(NodeDrainStuck, "{start}, which is of stripes from after the backup. {advice}.")
                    .node(node.name()),
            );
        }
        (!node.pieces.is_empty()).then(|| {
            warning!(NodeDrainStuck, "{start}. The node is listed for pieces that cannot be rebuilt. Bring back any nodes and disks that \
                 are away, and accept any loss that status names. Otherwise delete the volumes that have lost data, or \
                 stop the node and forget it."
            ).node(node.name())
        })
    }
}

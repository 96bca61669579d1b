//! A store that comes from a backup, and that no recorders have brought up to date.
//!
//! Each volume stays in doubt until an operator accepts its loss. A later backup may name any piece from before the
//! restore, so only an operator gives those up.
//!
//! That word covers a range of identifiers, and the store issues none in it afterwards. So it holds for a node that
//! returns at any time, but not for what this store goes on to write and might forget in turn.

use weir_commands::admin::FinishRestore;
use weir_commands::recovery::AcceptLoss;
use weir_core::{ExtentId, Incarnation, NodeId, PieceId, VolumeId};
use weir_wire::node::log_end::SPARE;
use weir_wire::types::{Extent, ExtentState};
use weir_wire::{AdminError, Warning, refusal, warning};

use super::ControllerState;
use crate::extents::is_open;
use crate::membership::PieceFault;
use crate::records::{MAX_NUMBER, SKIPPED_PIECES};

/// Nodes that are away may have newer pieces than any that has been seen. This covers at least 256 terms of them.
const MARGIN: u64 = 1 << 48;
/// A node must not be able to use up the identifiers by listing a high one.
const MAX_SKIPPED: u64 = 16 * SKIPPED_PIECES;

/// Incarnations are random, so no node has had this one.
const UNKNOWN: Incarnation = Incarnation(1);
const MAX_SUBJECTS: usize = 16;

impl ControllerState {
    pub fn finish_restore(
        &mut self,
        FinishRestore { gate: _, cell, term, no_more_nodes: _ }: FinishRestore,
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
        self.give_up_unrecorded_pieces()
    }

    pub fn accept_loss(&mut self, call: AcceptLoss) -> Result<(), AdminError> {
        self.cell.check_store(self.cx.now)?;
        let was_in_doubt = self.volumes.is_in_doubt(call.volume);
        self.volumes.accept_loss(&mut self.cx, call)?;
        if was_in_doubt {
            self.distrust_extents_of_backup(call.volume);
        }
        Ok(())
    }

    /// A copy that is open in an old backup may have been cut or deleted since, and then looks as if it had never been longer.
    /// No node vouches for a copy under an incarnation that it has never had, so the log ends with the longest that is left.
    fn distrust_extents_of_backup(&mut self, volume: VolumeId) {
        let next = self.volumes[volume].record.next_extent;
        let open = self
            .extents
            .of(volume)
            .filter(|(id, extent)| is_open(extent) && id.number.precedes_restore(next));
        for id in Vec::from_iter(open.map(|(&id, _)| id)) {
            let mut extent = self.take_extent(id);
            if let ExtentState::Open { incarnations, .. } = &mut extent.state {
                incarnations.iter_mut().filter(|it| **it != SPARE).for_each(|it| *it = UNKNOWN);
            }
            self.put_extent(id, extent);
        }
    }

    pub(super) fn doubted_volumes_warning(&self) -> Option<Warning> {
        let names = Vec::from_iter(self.volumes.doubted().filter(|it| it.is_listed).map(|it| &*it.info.name));
        let first = names.first().filter(|_| self.is_validated())?;
        let which =
            if names.len() > 1 { format!("{first} and {} more", names.len() - 1) } else { (*first).into() };
        let (why, remedy) = match self.cell.has_been_restored() {
            true => (
                "The cell may have gone on after the backup that was restored",
                "Restore a later backup, or go",
            ),
            false => {
                ("A gateway was lost together with most of the nodes that held its notes", "You can only go")
            }
        };
        let warning = warning!(
            LossAwaitsAcceptance,
            "{why}, so {which} may have lost writes, and every \
             request gets an error. {remedy} on without those writes: run \
             `weir volume accept-loss {first}`, which takes several names."
        );
        Some(names.iter().take(MAX_SUBJECTS).fold(warning, |warning, name| warning.volume(name)))
    }

    /// Jobs do not wait for a save, and no term can tell whether its store has lost their changes. But a node that had a
    /// write of a later state would object. So once every node has accepted a term that is saved, such pieces are garbage.
    pub(super) fn give_up_unsaved_pieces(&mut self) {
        let have_all_accepted =
            || self.nodes.iter().all(|(_, node)| node.record.forgotten || node.has_acknowledged_term);
        if self.is_validated()
            && self.nodes.is_term_saved()
            && self.cell.is_sole_store()
            && have_all_accepted()
            && self.space.give_up_unsaved_pieces()
        {
            self.nodes.retake_inventories();
        }
    }

    fn give_up_unrecorded_pieces(&mut self) -> Result<(), AdminError> {
        let next = self.space.next_piece_id();
        let seen =
            self.space.newest_foreign_pieces().filter(|&piece| self.space.is_foreign(&self.cell, piece));
        let newest = match seen.filter(|piece| piece.0 <= next.0.saturating_add(MAX_SKIPPED)).max() {
            Some(newest) => newest.max(next),
            // A backup that the nodes have brought up to date leaves no trace.
            None if !self.cell.has_been_restored() || self.cell.given_up_below() > PieceId(0) => {
                return Ok(());
            }
            None => next,
        };
        let below = newest.0.checked_add(MARGIN).filter(|&below| below <= MAX_NUMBER - MARGIN);
        let below =
            PieceId(below.ok_or(refusal!(LimitReached, "the cell has run out of piece identifiers"))?);
        tracing::info!("the pieces of which the store has no record have been given up");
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
        (self.cell.kept_below() > PieceId(0) && self.is_validated()).then(|| {
            warning!(RestoreUnfinished, "The restore has not been finished, so every piece from before it is kept. Until then, overwriting, \
             trimming, deleting or moving that data gives no room back, and a full cell refuses writes. \
             If you will try no other backup, run {}.", self.command_to_finish())
        })
    }

    fn command_to_finish(&self) -> String {
        let cell =
            if self.cx.config.has_directory { format!(" --cell {}", self.cell.id()) } else { String::new() };
        format!("`weir metadata finish-restore{cell}`")
    }

    /// Returns what to do about pieces of which the store has no record.
    pub(super) fn advice_on_foreign_pieces(&self) -> String {
        format!(
            "A later backup may need it. If none will be restored, run {} to delete it",
            self.command_to_finish()
        )
    }

    /// Returns a warning if the node's draining disks have nothing left but pieces that no layout names and that stay.
    pub fn stuck_drain_on(&self, id: NodeId) -> Option<Warning> {
        let (node, left) = (&self.nodes[id], &self.nodes[id].disks.evacuating);
        if left.is_empty() || left.iter().any(|piece| node.pieces.contains_key(piece)) {
            return None;
        }
        let advice = self.advice_on_foreign_pieces();
        let stays = |piece: &PieceId| self.space.is_foreign(&self.cell, *piece);
        let name = node.name();
        left.iter().all(stays).then(|| {
            warning!(DiskDrainStuck, "What is left on the draining disks of {name} cannot be moved, since this metadata store has no record of it. {advice}")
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
        let may_be_stuck = node.record.draining && self.cell.has_been_restored();
        if !may_be_stuck || !node.pieces.iter().all(stays) {
            return None;
        }
        let name = node.name();
        (!node.pieces.is_empty()).then(|| {
            warning!(NodeDrainStuck, "The drain of {name} cannot move what is left. The node is listed for pieces that cannot be rebuilt. Bring back any nodes and disks that \
                 are away, and accept any loss that status names. Otherwise delete the volumes that have lost data, or \
                 stop the node and forget it."
            ).node(node.name())
        })
    }
}

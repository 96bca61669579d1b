//! A store that comes from a backup, and that no recorders have brought up to date.
//!
//! A cell of version 9 has none. If its witnesses have seen nothing that the backup lacks, nothing is lost, and
//! the restore finishes itself. Otherwise each volume stays in doubt until an operator accepts its loss. And a later backup
//! may name any piece from before the restore, so only an operator gives those up.
//!
//! That word covers a range of identifiers, and the store issues none in it afterwards. So it holds for a node that
//! returns at any time, but not for what this store goes on to write and might forget in turn.

use weir_commands::admin::FinishRestore;
use weir_commands::recovery::AcceptLoss;
use weir_core::compat::Added;
use weir_core::{ExtentId, ExtentNumber, Incarnation, NodeId, PieceId, VolumeId};
use weir_wire::node::log_end::SPARE;
use weir_wire::types::disk::{stuck_drain, stuck_node_drain};
use weir_wire::types::{Extent, ExtentState};
use weir_wire::{AdminError, Warning, refusal, warning};

use super::ControllerState;
use crate::extents::is_open;
use crate::membership::PieceFault;
use crate::records::{AcceptedLoss, MAX_NUMBER, SKIPPED_PIECES, VolumeRecord};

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

    /// Call this when the store has just been validated. Nodes then learn its versions, so no later term finds the same.
    pub(super) fn settle_restore(&mut self) {
        let nodes = self.nodes.iter().filter(|(_, node)| !node.record.forgotten).count();
        if self.cell.take_faith_in_backup(nodes)
            // Where there have been copies, a backup is validated only once what they had has been given up.
            && self.gate_of_copies().is_none()
            && self.nodes.unheard_nodes().next().is_none()
            && self.give_up_unrecorded_pieces().is_ok()
        {
            tracing::info!("the backup that was restored lacks nothing");
            self.volumes.end_doubts(&mut self.cx, Added::always(AcceptedLoss::NEEDLESS), |_| true);
        }
        // The store writes no copies of its own, so one on a node that was forgotten would outrank it at any later time.
        if let Some(gate) = self.gate_of_copies().filter(|_| self.predates_copies()) {
            self.nodes.recording.supersede_copies(&mut self.cx, gate);
        }
        self.guard_doubts();
    }

    /// Keeps a controller of 0.2.0, which knows no doubt, from serving for as long as a volume has one.
    pub(super) fn guard_doubts(&mut self) {
        if self.recorders_gate().is_none() && self.cell.has_been_restored() && self.is_validated() {
            let could_be_served =
                |it: &VolumeRecord| it.is_listed || self.volumes.is_kept_as_deleted(it.info.id);
            let has_doubts = self.volumes.doubted().any(could_be_served);
            self.cell.stop_older_leaders(&mut self.cx, has_doubts);
        }
    }

    /// A controller of 0.2.0 that is the first to lead after a restore serves the volumes with their marks, unless
    /// somebody objects. What guests have gone on from cannot be doubted afterwards.
    pub(super) fn end_doubts_that_were_passed_over(&mut self) {
        if self.recorders_gate().is_some() {
            return;
        }
        let was_served = |record: &VolumeRecord| {
            let mut extents = self.extents.of(record.info.id);
            record.owner.is_some() || extents.any(|(id, _)| !id.number.precedes_restore(record.next_extent))
        };
        let was_finished = self.cell.kept_below() == PieceId(0) && self.volumes.doubted().any(was_served);
        let are_all_over = self.cell.take_dismissal_of_doubts(&mut self.cx) || was_finished;
        self.volumes.end_doubts(&mut self.cx, Added::default(), |record| are_all_over || was_served(record));
        // Nodes that have seen more than the backup have stopped it instead. The doubts stand for their objections.
        if self.cell.kept_below() > PieceId(0) && self.facts_of_store().doubts_everything {
            self.cell.drop_objections(&mut self.cx);
        }
    }

    pub fn accept_loss(&mut self, call: AcceptLoss) -> Result<(), AdminError> {
        self.cell.check_store(self.cx.now)?;
        let was_in_doubt = self.volumes.is_in_doubt(call.volume);
        self.volumes.accept_loss(&mut self.cx, call)?;
        if was_in_doubt {
            self.distrust_extents_of_backup(call.volume);
            self.guard_doubts();
        }
        Ok(())
    }

    /// Version 9 put no volume in doubt, and relied on its gateways to distrust these extents.
    pub(super) fn distrust_extents_of_earlier_restores(&mut self) {
        let marks = [Some(&AcceptedLoss::AWAITED), Some(&AcceptedLoss::NEEDLESS)];
        let records = self.volumes.iter().map(|(_, volume)| &volume.record);
        let restored = records.filter(|record| ExtentNumber(0).precedes_restore(record.next_extent));
        let unmarked = restored.filter(|record| !marks.contains(&record.accepted_loss.get()));
        Vec::from_iter(unmarked.map(|it| it.info.id))
            .into_iter()
            .for_each(|id| self.distrust_extents_of_backup(id));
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
        let until_then = match self.recorders_gate() {
            Some(_) => "",
            None => " Until then, a controller of an earlier release serves nothing if it takes over.",
        };
        let warning = warning!(
            LossAwaitsAcceptance,
            "{why}, so {which} may have lost writes, and every \
             request gets an error. {remedy} on without those writes: run \
             `weir volume accept-loss {first}`, which takes several names.{until_then}"
        );
        Some(names.iter().take(MAX_SUBJECTS).fold(warning, |warning, name| warning.volume(name)))
    }

    /// Jobs do not wait for a save, and no term can tell whether its store has lost their changes. But a node that had a
    /// write of a later state would object. So once every node has accepted a term that is saved, such pieces are garbage.
    pub(super) fn give_up_unsaved_pieces(&mut self) {
        let have_all_accepted =
            || self.nodes.iter().all(|(_, node)| node.record.forgotten || node.has_acknowledged_term());
        if self.nodes.has_recorders()
            && self.is_validated()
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
        let may_be_stuck = node.record.draining && self.cell.has_been_restored();
        if !may_be_stuck || !node.pieces.iter().all(stays) {
            return None;
        }
        let start = stuck_node_drain(node.name());
        (!node.pieces.is_empty()).then(|| {
            warning!(NodeDrainStuck, "{start}. The node is listed for pieces that cannot be rebuilt. Bring back any nodes and disks that \
                 are away, and accept any loss that status names. Otherwise delete the volumes that have lost data, or \
                 stop the node and forget it."
            ).node(node.name())
        })
    }
}

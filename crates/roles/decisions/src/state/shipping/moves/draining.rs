//! Says which volumes could leave a cell that is being drained or is filling up. The directory chooses where they go.

use std::time::Duration;

use weir_commands::moves::{Candidate, Drain, DrainCell, MovesReport, Stage};
use weir_commands::volumes::ClosedFor;
use weir_core::compat::Added;
use weir_wire::{AdminError, Warning, refusal, warning};

use super::ControllerState;
use crate::records::VolumeRecord;

/// A volume cannot be used while it moves, so a drain closes only a few at once.
const AT_ONCE: usize = 4;
/// A report examines so many of the first volumes, and as many of the others in turn.
const EXAMINED: usize = 256;
const TRIED_AGAIN_AFTER: Duration = Duration::from_secs(30);

impl ControllerState {
    pub fn drain_cell(&mut self, DrainCell { cell, is_on, .. }: DrainCell) -> Result<(), AdminError> {
        let gate = self.gate_of_moves()?;
        self.cell.check_answers_as(&self.cx, cell)?;
        if is_on {
            self.check_has_mover()?;
        }
        self.cell.outdate_volume_list(&mut self.cx)?;
        self.cell.set_draining(&mut self.cx, is_on.then_some(gate));
        Ok(())
    }

    pub(in crate::state) fn check_takes_volumes(&self) -> Result<(), AdminError> {
        let (cell, is_draining) = (self.cell.id(), self.cell.is_draining() && self.cx.config.has_directory);
        let why = || {
            refusal!(CellDraining, "the cell is being drained: see `weir cell drain {cell} --cancel`")
                .cell(cell)
        };
        if is_draining { Err(why()) } else { Ok(()) }
    }

    /// The record's own figure is from its last checkpoint, which may have been before its last writes.
    fn bytes_in(&self, record: &VolumeRecord) -> u64 {
        let volume = &self.volumes[record.info.id];
        let sealed_slots = volume.live_slots().saturating_sub(volume.kept.open_slots);
        record
            .stored_bytes
            .max(weir_core::slot::BLOCK_BYTES as u64 * sealed_slots)
            .min(record.info.size_bytes)
    }

    fn candidate(&self, record: &VolumeRecord) -> Candidate {
        let kept = self
            .renamed_with(record.info.id)
            .into_iter()
            .map(|it| self.volumes[it].record.holding.kept_bytes);
        Candidate {
            volume: record.lasting_id(),
            name: record.info.name.clone(),
            size_bytes: record.info.size_bytes,
            stored_bytes: kept.sum::<u64>().max(self.bytes_in(record)),
            copies: record.info.policy.copies(),
            flash: Added::if_switched_on(self.cluster_version(), record.info.flash_class()),
        }
    }

    /// The copies of templates go by themselves, after their clones.
    fn to_be_drained(&self) -> impl Iterator<Item = &VolumeRecord> {
        self.volumes.listed_heads().map(|it| &it.record).filter(|it| !it.is_closed_for(ClosedFor::Template))
    }

    /// Clones go first, since their templates then still serve as bases. Attached ones come last.
    pub(super) fn drain_report(&self) -> Option<Drain> {
        self.cell.is_draining().then_some(())?;
        let mut waiting =
            Vec::from_iter(self.to_be_drained().filter(|it| !it.is_closed_for(ClosedFor::Leaving)));
        waiting.sort_by_key(|it| (it.writers.attachments.all().next().is_some(), it.origin.is_none()));
        let (mut next, mut obstacle) = (Vec::new(), None);
        let most = AT_ONCE.saturating_sub(self.shipping.moves.count(true));
        let (first, rest) = waiting.split_at(waiting.len().min(EXAMINED));
        let turn = (self.cx.now - self.began).as_secs() as usize % rest.len().div_ceil(EXAMINED).max(1);
        for record in first.iter().chain(rest.iter().skip(turn * EXAMINED).take(EXAMINED)) {
            if next.len() >= most {
                break;
            }
            let failure = self
                .shipping
                .moves
                .failures
                .get(&record.lasting_id())
                .filter(|it| self.cx.now - it.0 < TRIED_AGAIN_AFTER);
            let failure = failure
                .map(|(_, why)| format!("the move of volume '{}' has failed: {why}", record.info.name));
            match failure.or_else(|| self.check_can_leave(record.info.id).err().map(|why| why.message)) {
                None => next.push(self.candidate(record)),
                Some(why) => _ = obstacle.get_or_insert(why),
            }
        }
        let (volumes, stored_bytes) =
            self.to_be_drained().fold((0, 0), |sum, it| (sum.0 + 1, sum.1 + it.stored_bytes));
        Some(Drain { volumes, stored_bytes, next, obstacle })
    }

    pub(in crate::state) fn moves_report(&self, is_filling: bool) -> MovesReport {
        let is_free =
            |it: &&VolumeRecord| it.closed.get().is_none() && it.writers.attachments.all().next().is_none();
        let wants_relief = is_filling && self.cx.config.has_directory && !self.cell.is_draining();
        let mut free = Vec::from_iter(self.to_be_drained().take_while(|_| wants_relief).filter(is_free));
        free.sort_by_key(|it| std::cmp::Reverse(self.bytes_in(it)));
        let largest = free
            .into_iter()
            .take(16)
            .find(|it| self.bytes_in(it) > 0 && self.check_can_leave(it.info.id).is_ok());
        MovesReport {
            leaving: self.shipping.moves.count(true) as u64,
            draining_cells: self.cell.is_draining().into(),
            candidate: largest.map(|it| self.candidate(it)),
        }
    }

    pub(in crate::state) fn move_warnings(&self) -> Option<Warning> {
        let is_stuck = |it: &&crate::records::MoveRecord| {
            it.stage == Stage::Unsure || it.stage == Stage::Offered && self.check_has_mover().is_err()
        };
        let record = self.shipping.moves.records.values().find(is_stuck)?;
        let (name, to) = (self.volumes.name_of(record.volume)?, record.other_cell);
        let warning = warning!(
            MoveHeldUp,
            "Volume '{name}' takes no clients until its move has ended. That needs a mover, the directory and cell {to}."
        );
        Some(warning.volume(&name))
    }
}

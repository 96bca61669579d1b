//! The calls with which a volume's owner opens and seals extents and commits checkpoints. Each checks its epoch.

use weir_core::compat::{Added, Gate};
use weir_core::{ExtentId, ExtentNumber, Layout, Piece, Scheme, VolumeId};
use weir_wire::control::loss::ReportLoss;
use weir_wire::control::{Commit, Grade, Open, Opened, Purpose, Refusal, Seal};
use weir_wire::types::{Extent, ExtentState, Origin};

use super::ControllerState;
use crate::extents::{is_open, piece_bytes, raw_bytes, slots, spares};
use crate::space::{Growth, Lack};

const MAX_CHECKPOINT_BYTES: usize = 256 << 10;

impl ControllerState {
    pub fn open(&mut self, open: Open) -> Result<Opened, Refusal> {
        self.volumes.check_writer(&self.sessions, open.volume, open.epoch)?;
        if let Some(notes) = open.notes.get() {
            let is_own = self.volumes.owner_of(&self.sessions, open.volume) == Some(notes.session);
            self.hand_in(is_own.then(|| (**notes).clone()).ok_or(Refusal::NotOwner)?)?;
        }
        let id = ExtentId { volume: open.volume, number: open.number };
        if open.slots == 0 || open.number.is_cold() {
            return Err(Refusal::Invalid(format!("extent {id} is empty or out of range")));
        }
        let policy = self.volumes[id.volume].record.info.policy;
        let is_denied = self.is_denied_extents(id.volume);
        if let Some(extent) = self.extents.get(&id).filter(|_| !is_denied).cloned() {
            // An earlier term may have opened it.
            if self.ticket_for_writes(id.volume).is_none() {
                self.hold_writes_until_saved(id.volume);
            }
            return Ok(self.opened(
                id.volume,
                extent,
                self.space.grade_of_repeat(&self.volumes, policy, &open),
            ));
        }
        if self.extents.contains_key(&id) {
            return Ok(Opened::Withheld { gate: Gate::ALWAYS, space: self.space.summary() });
        }
        if !self.volumes.take_extent_number(&open) {
            return Ok(Opened::Wait { space: self.space.summary() });
        }
        self.volumes.end_loss(&mut self.cx, id.volume);
        self.update_admission();
        self.space.watch_swelling(self.cx.now, &self.volumes, id.volume);

        if self.recall_credit_unless_covered() {
            return Ok(Opened::Wait { space: self.space.summary() });
        }
        if open.purpose == Purpose::Growth && !self.space.may_draw_on_reservation(&self.volumes, id.volume) {
            match self.space.check_growth(self.cx.now, &self.volumes[id.volume]) {
                Growth::Refused => {
                    tracing::debug!(?open, level = ?self.space.level(policy.copies()), "no room for new blocks");
                    return Ok(Opened::Full { space: self.space.summary() });
                }
                Growth::AwaitsCleaning => self.dispatch(),
                Growth::NotRefused => {}
            }
        }
        if is_denied || self.cell.stale_store(self.cx.now).is_some() {
            return Ok(self.turn_down(&open, Lack::Recorders));
        }
        let Self { cx, nodes, volumes, extents, space, .. } = self;
        let (extent, grade) = match space.allocate(cx, nodes, volumes, extents, policy, &open) {
            Ok(allocated) => allocated,
            Err(why) => return Ok(self.turn_down(&open, Lack::Place(why))),
        };
        let extent = self.add_new_extent(id, extent);
        self.space.note_first_extent(&self.volumes, id.volume);
        self.hold_writes_until_saved(id.volume);
        tracing::debug!(%id, purpose = ?open.purpose, slots = slots(&extent), waiting = open.waiting_slots, ?grade, "opened an extent");
        Ok(self.opened(id.volume, extent, grade))
    }

    fn turn_down(&mut self, open: &Open, why: Lack) -> Opened {
        let policy = self.volumes[open.volume].record.info.policy;
        tracing::debug!(?open, ?why, level = ?self.space.level(policy.copies()), "no room for an extent");
        // Its wait says nothing about the cell.
        if open.purpose == Purpose::Writes && self.space.is_held_up_by_swelling(open.volume) {
            return Opened::Wait { space: self.space.summary() };
        }
        if self.space.note_waiting(self.cx.now, policy) {
            self.dispatch();
        }
        let space = self.space.summary();
        match self.space.gives_up(self.cx.now, (&self.nodes, &self.extents), policy, open.purpose, why) {
            true => Opened::Nowhere { gate: Gate::ALWAYS, space },
            false => Opened::Wait { space },
        }
    }

    /// Gives an extent that has just been placed its key, and records it.
    pub(super) fn add_new_extent(&mut self, id: ExtentId, mut extent: Extent) -> Extent {
        extent.key = self.key_for_new_extent(id.volume);
        self.put_extent(id, extent.clone());
        self.counters.extents_opened += 1;
        self.update_admission();
        extent
    }

    pub(super) fn opened(&self, volume: VolumeId, extent: Extent, grade: Grade) -> Opened {
        Opened::Extent {
            extent,
            grade,
            space: self.space.summary(),
            garbage_weight: self.space.garbage_weight(&self.volumes[volume]),
            is_backed_up: Added::default(),
            is_swollen: self.space.mark_if_swollen(volume),
            metadata_version: self.cx.metadata_version,
        }
    }

    pub fn seal(&mut self, Seal { volume, epoch, lengths, garbage }: Seal) -> Result<(), Refusal> {
        self.check_owner(volume, epoch)?;
        let capacity_of = |state: &Self, number| {
            state
                .extents
                .get(&ExtentId { volume, number })
                .filter(|it| is_open(it) && !number.is_cold())
                .map(slots)
        };
        let is_too_long =
            |&&(number, length): &&_| capacity_of(self, number).is_some_and(|most| length > most);
        if let Some((number, length)) = lengths.iter().find(is_too_long) {
            return Err(Refusal::Invalid(format!("extent {volume}.{number} cannot hold {length} slots")));
        }
        let (mut is_repeat, mut has_deleted) = (true, false);
        for (number, length) in lengths {
            if capacity_of(self, number).is_none() {
                continue;
            }
            is_repeat = false;
            if length == 0 {
                self.delete_extent(ExtentId { volume, number });
                has_deleted = true;
            } else {
                self.seal_extent(ExtentId { volume, number }, length);
            }
        }
        if !is_repeat {
            self.volumes.set_garbage(volume, garbage);
            self.volumes.end_loss(&mut self.cx, volume);
        }
        if has_deleted {
            self.volumes.save_volume(&mut self.cx, volume);
        }
        self.dispatch_unless_just_done();
        Ok(())
    }

    pub fn report_loss(&mut self, report: ReportLoss) -> Result<ExtentNumber, Refusal> {
        self.volumes.check_writer(&self.sessions, report.volume, report.epoch)?;
        Ok(self.volumes.note_loss(self.cx.now, report))
    }

    pub(super) fn seal_extent(&mut self, id: ExtentId, slots: u32) {
        let open = self.take_extent(id);
        let sealed_at = weir_core::compat::Added::always(self.clock.read_seconds(self.cx.now));
        let mut sealed = Extent { state: ExtentState::Sealed { slots }, sealed_at, ..open.clone() };
        // Spares take the places of the copies that the operator has given up. Any others go with a conversion.
        let forgotten = open.layout.pieces().iter().filter(|piece| self.nodes[piece.node].record.forgotten);
        let dropped: Vec<Piece> = forgotten.take(spares(&open)).copied().collect();
        if !dropped.is_empty() {
            let kept =
                Vec::from_iter(open.layout.pieces().iter().copied().filter(|it| !dropped.contains(it)));
            sealed.layout =
                Layout::new(Scheme::Copies(kept.len() as u8), kept).expect("the pieces were apart");
            sealed.version += 1;
            dropped.into_iter().for_each(|piece| self.nodes.clear_fault(piece));
        }
        self.seal_pieces(id, &open, &sealed);
        self.put_extent(id, sealed);
    }

    /// Has the pieces that an open extent keeps cut to their final length.
    pub(super) fn seal_pieces(&mut self, id: ExtentId, open: &Extent, sealed: &Extent) {
        let spare_bytes = piece_bytes(open) - piece_bytes(sealed);
        let (scheme, slots) = (sealed.layout.scheme(), slots(sealed));
        for piece in sealed.layout.pieces().iter().filter(|piece| open.layout.pieces().contains(piece)) {
            self.nodes.note_final_piece(*piece);
            self.space.seal_piece(piece.node, piece.id, scheme.piece_slots(slots), spare_bytes);
        }
        self.recount_kept_pieces(open);
        if sealed.origin == Origin::Log {
            self.volumes.note_written(id.volume, raw_bytes(scheme, slots));
        }
    }

    pub fn commit(&mut self, commit: Commit) -> Result<(), Refusal> {
        let volume = commit.volume;
        self.volumes.check_writer(&self.sessions, volume, commit.epoch)?;
        if commit.checkpoint.len() > MAX_CHECKPOINT_BYTES {
            return Err(Refusal::Invalid(format!("a checkpoint has at most {MAX_CHECKPOINT_BYTES} bytes")));
        }
        if Some(commit.serial) <= self.volumes[volume].record.committed {
            return Ok(());
        }
        self.delete_kept_extents(volume, &commit.delete)?;
        self.versions.note_holding(&mut self.cx, &mut self.volumes, volume, commit.holding);
        self.volumes.set_checkpoint(commit);
        if self.volumes[volume].kept.outputs == 0 {
            self.space.end_reserve_grant(volume);
        }
        self.volumes.save_volume(&mut self.cx, volume);
        self.dispatch_unless_just_done();
        Ok(())
    }

    /// Deletes nothing unless the version keeps all of these. Extents that are gone or still open are skipped.
    pub(super) fn delete_kept_extents(
        &mut self,
        keeper: VolumeId,
        numbers: &[ExtentNumber],
    ) -> Result<(), Refusal> {
        let version = &self.versions.tree()[keeper];
        // No count decides that a cold extent is dead.
        let kept = version.kept_from()..version.cut().min(ExtentNumber::FIRST_COLD);
        if let Some(number) = numbers.iter().find(|number| !kept.contains(number)) {
            return Err(Refusal::Invalid(format!("volume {keeper} does not keep extent {number}")));
        }
        let ids: Vec<ExtentId> =
            numbers.iter().filter_map(|&number| version.lineage().id_of(number)).collect();
        for id in ids {
            if self.extents.get(&id).is_some_and(|extent| !is_open(extent)) {
                self.delete_extent(id);
            }
        }
        Ok(())
    }
}

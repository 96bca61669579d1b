//! The owner's seals and checkpoints, each conditional on its epoch.

use weir_core::{ExtentId, ExtentNumber, VolumeId, slot};
use weir_wire::control::{Commit, ExtentState, Origin, Refusal, Seal};

use super::{is_open, piece_bytes, raw_bytes, slots};
use crate::state::ControllerState;

const MAX_CHECKPOINT_BYTES: usize = 256 << 10;

impl ControllerState {
    pub fn seal(&mut self, Seal { volume, epoch, lengths, garbage }: Seal) -> Result<(), Refusal> {
        self.check_owner(volume, epoch)?;
        let capacity_of = |cell: &ControllerState, number| {
            cell.extents.all.get(&ExtentId { volume, number }).filter(|extent| is_open(extent)).map(slots)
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
            self.set_garbage(volume, garbage);
        }
        if has_deleted {
            self.save_volume(volume);
        }
        self.dispatch();
        Ok(())
    }

    fn seal_extent(&mut self, id: ExtentId, slots: u32) {
        let mut extent = self.take_extent(id);
        let reserved_bytes = piece_bytes(&extent);
        extent.state = ExtentState::Sealed { slots };
        let piece_slots = extent.layout.scheme().piece_slots(slots);
        for piece in extent.layout.pieces() {
            self.nodes[piece.node].inventory.note_final(piece.id);
            self.seal_piece(
                piece.node,
                piece.id,
                piece_slots,
                reserved_bytes - slot::piece_bytes(piece_slots),
            );
        }
        if extent.origin == Origin::Log {
            self.volumes[id.volume].recently_written_bytes += raw_bytes(extent.layout.scheme(), slots);
        }
        self.put_extent(id, extent);
    }

    pub fn commit(&mut self, commit: Commit) -> Result<(), Refusal> {
        let volume = commit.volume;
        self.check_writer(volume, commit.epoch)?;
        if commit.checkpoint.len() > MAX_CHECKPOINT_BYTES {
            return Err(Refusal::Invalid(format!("a checkpoint has at most {MAX_CHECKPOINT_BYTES} bytes")));
        }
        if Some(commit.serial) <= self.volumes[volume].record.committed {
            return Ok(());
        }
        self.delete_kept_extents(volume, &commit.delete)?;
        let record = &mut self.volumes[volume].record;
        record.committed = Some(commit.serial);
        record.checkpoint = commit.checkpoint;
        record.stored_bytes = commit.stored_bytes;
        self.note_holding(volume, commit.holding);
        self.set_garbage(volume, commit.garbage);
        self.end_reserve_grant(volume);
        self.save_volume(volume);
        self.dispatch();
        Ok(())
    }

    /// Deletes nothing unless the version keeps all of these. Extents that are gone or still open are skipped.
    pub fn delete_kept_extents(&mut self, keeper: VolumeId, numbers: &[ExtentNumber]) -> Result<(), Refusal> {
        let version = &self.versions.tree()[keeper];
        if let Some(number) =
            numbers.iter().find(|number| !(version.kept_from()..version.cut()).contains(number))
        {
            return Err(Refusal::Invalid(format!("volume {keeper} does not keep extent {number}")));
        }
        let ids: Vec<ExtentId> =
            numbers.iter().filter_map(|&number| version.lineage().id_of(number)).collect();
        for id in ids {
            if self.extents.all.get(&id).is_some_and(|extent| !is_open(extent)) {
                self.delete_extent(id);
            }
        }
        Ok(())
    }
}

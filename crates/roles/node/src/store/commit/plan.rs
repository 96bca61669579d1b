//! Decides what the next commit holds.

use bytes::Buf;
use tokio::sync::oneshot;
use weir_core::PieceId;
use weir_core::compat::Gate;
use weir_core::slot::{self, SLOT_BYTES};
use weir_host::Instant;

use super::RewriteCopy;
use crate::catalog::{Batch, Catalog, JournalSlot, RESERVE_FOR_COMPACTION, RESERVE_FROM_APPENDS, Segments};
use crate::format::{Address, DeviceId, JournalHeader};
use crate::store::Store;
use crate::store::append::StagedCall;
use crate::store::append_queue::BatchLimits;

/// Client reads of flash queue behind a batch, so it is kept to a few milliseconds. With less, a device whose syncs
/// have slowed to 30 ms could not keep up with a large node's appends.
const MAX_BATCH_SLOTS: u32 = 1024;

/// What a batch holds. Its runs are the moves and the copies for rewrites, of one slot each, and then the appended ones.
#[derive(Default)]
pub struct Contents {
    pub planned_at: Instant,
    pub has_all_records: bool,
    pub has_membership: bool,
    pub records: Vec<(PieceId, DeviceId)>,
    pub released: Vec<(DeviceId, Address)>,
    pub moves: Vec<Address>,
    pub rewrites: Vec<oneshot::Sender<()>>,
    /// The calls whose last slot is in this batch or an earlier one.
    pub calls: Vec<StagedCall>,
}

impl Store {
    pub(super) fn has_slots_to_log(&self) -> bool {
        let (commits, catalog) = (&self.commits, self.catalog.borrow());
        let Some(segments) = &catalog.segments else { return false };
        commits.appends.borrow().can_go_on(batch_limits_of(segments), self.host.now())
            && self.journal_is_writable()
    }

    /// Builds the next batch. Returns None if the room that is left must be kept for compaction.
    pub(super) fn next_batch(&self) -> Option<(Batch, Contents)> {
        let (commits, mut catalog) = (&self.commits, self.catalog.borrow_mut());
        let (moves, rewrites) = (commits.moves.take(), commits.rewrites.take());
        let segments = catalog.segments.as_ref()?;
        if !commits.frees_segments.take()
            && moves.is_empty()
            && segments.free().len() < RESERVE_FOR_COMPACTION
        {
            return None;
        }
        let sequence = commits.last_sequence.get() + 1;
        let is_confirmed = self.unconfirmed_slots.borrow().is_empty();
        let first_unconfirmed = if is_confirmed { sequence } else { commits.recovered_unconfirmed.get() };
        let header = JournalHeader {
            sequence,
            first_unconfirmed,
            metadata_versions: self.metadata_versions.get(),
            ..Default::default()
        };
        let (mut batch, mut contents) =
            (Batch::new(segments, header), Contents { planned_at: self.host.now(), ..Contents::default() });
        let room = batch_limits_of(segments);

        self.add_records(&mut catalog, &mut batch, &mut contents);
        for (JournalSlot { address, piece, index }, slot) in moves {
            let is_live = catalog.backlog.address(piece, index) == Some(address);
            if is_live && batch.push_slots(piece, index, &slot, 0) == 1 {
                contents.moves.push(address);
            }
        }
        // The other slots depend on records: that their piece exists, or that it is being rewritten.
        if contents.has_all_records {
            for RewriteCopy { piece, index, slot, done } in rewrites {
                if batch.push_slots(piece, index, &slot, RESERVE_FOR_COMPACTION) == 1 {
                    contents.rewrites.push(done);
                }
            }
            let spares_flash = commits.appends.borrow().spares_flash();
            contents.calls = self.add_appends(&catalog, room, &mut batch);
            let wants_twin =
                !contents.calls.is_empty() && !spares_flash && commits.receipts.are_all_written();
            if wants_twin && commits.uses_secret.get() {
                batch.add_twin_if_small(Gate::ALWAYS);
            }
        }
        Some((batch, contents))
    }

    fn add_records(&self, catalog: &mut Catalog, batch: &mut Batch, contents: &mut Contents) {
        let unlogged = &self.commits.membership_is_unlogged;
        contents.has_membership = unlogged.get() && batch.push_membership(&self.membership.borrow());
        unlogged.update(|is_unlogged| is_unlogged && !contents.has_membership);
        while let Some((&piece, &spindle)) = catalog.unsaved.unlogged.first_key_value()
            && let length = catalog.length_to_log(piece).filter(|_| self.commits.uses_secret.get())
            && batch.push_change(spindle, catalog.change_of(piece, spindle), length)
        {
            contents.records.extend(catalog.unsaved.unlogged.pop_first());
        }
        contents.has_all_records = !unlogged.get()
            && catalog.unsaved.unlogged.is_empty()
            && (self.metadata_versions_are_saved() || batch.push_metadata_versions());
        if contents.has_all_records {
            contents.released = std::mem::take(&mut catalog.unsaved.released);
        }
    }

    /// An append that is larger than the room there is goes in over several batches.
    fn add_appends(&self, catalog: &Catalog, room: BatchLimits, batch: &mut Batch) -> Vec<StagedCall> {
        self.commits.appends.borrow_mut().fill_batch(
            room,
            self.host.now(),
            |StagedCall { staged, .. }, most| {
                // Even a call without slots waits for a real write, which is the point of a probe.
                if !batch.push_metadata_versions() {
                    return false;
                }
                let mut taken = staged.indices.len() as u32;
                if let Some(piece) = staged.piece.filter(|_| staged.is_wanted(catalog)) {
                    let slots = slot::slice(&staged.slots, 0, taken.min(most));
                    taken = batch.push_slots(piece, staged.indices.start, &slots, RESERVE_FROM_APPENDS);
                    staged.slots.advance(taken as usize * SLOT_BYTES);
                }
                staged.indices.start += taken;
                true
            },
        )
    }
}

fn batch_limits_of(segments: &Segments) -> BatchLimits {
    BatchLimits {
        batch_slots: MAX_BATCH_SLOTS,
        // Compaction begins only when few segments are free, so those alone would hold up heavy flows every time.
        free_slots: segments.room_after_compaction(),
        limit_slots: segments.nominal_slots(),
        ready_slots: segments.room_for_appends(),
        segment_slots: segments.segment_slots(),
    }
}

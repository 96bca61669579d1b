//! Rebuilds the catalog from whatever the spindles' tables and the journal hold.
//!
//! A table is complete as of some frame of the journal, and the journal's later records bring it up to date. That is
//! all that a crash needs. But a device may also be damaged, missing or an older copy of itself, and then two records
//! can claim the same pages. The table's wins, because it lies on the same device as they do.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};
use weir_core::PieceId;
use weir_core::slot::MAX_STORED_SLOTS;
use weir_host::Instant;

use super::backlog::Backlog;
use super::piece::{pages_for, shares_page};
use super::rot::Rot;
use super::space::{Access, MAX_SPANS};
use super::{Catalog, DeferredFrees, JournalSlot, Piece, Segments, State};
use crate::format::{
    Address, Change, DeviceId, LoggedChange, PlacedRun, Record, ScannedFrame, SpindleGeometry, Table,
};

pub struct SpindleState {
    pub id: DeviceId,
    pub geometry: SpindleGeometry,
    /// This is None if the spindle is missing or cannot be read.
    pub table: Option<Table>,
    /// The journal sequence that the table is known to have covered. A table that covers less has been rolled
    /// back.
    pub covered_sequence: u64,
}

/// A catalog whose pieces are known, and whose journal slots are still being found.
pub struct Restore {
    catalog: Catalog,
    recent: Vec<(PieceId, Range<u32>)>,
    /// For each piece that may have slots in the journal: the index of the first, and the addresses found so far.
    tails: FxHashMap<PieceId, (u32, Vec<Address>)>,
    rot: Rot,
    /// A piece with slots in a frame after this one has a record or is `accounted_for`, unless a frame has been lost.
    covered_sequence: u64,
    accounted_for: FxHashSet<PieceId>,
    unrecorded: BTreeSet<PieceId>,
    any_spindle: Option<DeviceId>,
}

impl SpindleState {
    pub fn is_rolled_back(&self) -> bool {
        self.table.as_ref().is_some_and(|table| table.covered_sequence() < self.covered_sequence)
    }

    /// Whether a change from the journal should be applied on top of the spindle's table.
    fn accepts(&self, logged: &LoggedChange) -> bool {
        let record = match &logged.change {
            Change::Set(record) => Some(record),
            Change::Delete(_) => None,
        };
        match &self.table {
            // An older copy of the spindle lacks whatever the journal says has been written to it.
            Some(_) if self.is_rolled_back() && record.is_none_or(|record| record.destaged_slots > 0) => {
                false
            }
            Some(table) => logged.sequence > table.covered_sequence().max(table.overtaken_sequence()),
            None => {
                let needs_journal =
                    |it: &Record| !it.sealed || it.destaged_slots < it.capacity_slots || it.rewriting;
                logged.sequence > self.covered_sequence || record.is_some_and(needs_journal)
            }
        }
    }
}

impl Restore {
    /// Starts a restore. `changes` has the journal's newest change to each piece.
    pub fn new(spindles: Vec<SpindleState>, changes: impl Iterator<Item = LoggedChange>) -> Self {
        let mut by_spindle = BTreeMap::<DeviceId, Vec<LoggedChange>>::new();
        changes.for_each(|logged| by_spindle.entry(logged.spindle).or_default().push(logged));
        let covered =
            |spindle: &SpindleState| spindle.table.as_ref().map_or(u64::MAX, Table::covered_sequence);
        let covered_sequence = spindles.iter().map(covered).max().unwrap_or(u64::MAX);
        let in_tables =
            spindles.iter().flat_map(|it| &it.table).flat_map(|it| &it.batches).flat_map(|it| &it.changes);
        let deleted = in_tables.filter(|change| matches!(change, Change::Delete(_)));
        let logged = by_spindle.values().flatten().map(|logged| &logged.change);
        let accounted_for = deleted.chain(logged).map(Change::piece).collect();
        let any_spindle = spindles.first().map(|spindle| spindle.id);
        let (mut catalog, mut recent) = (Catalog::default(), Vec::new());
        for spindle in spindles {
            let changes = by_spindle.remove(&spindle.id).unwrap_or_default();
            let changes = changes.into_iter().filter(|logged| spindle.accepts(logged)).collect();
            recent.extend(catalog.restore_spindle(spindle, changes));
        }
        let tail = |(id, piece): (PieceId, &Piece)| {
            let first = piece.destaged - u32::from(piece.rewriting);
            (first < piece.capacity).then_some((id, (first, Vec::new())))
        };
        Self {
            tails: catalog.pieces_after(None).filter_map(tail).collect(),
            catalog,
            recent,
            rot: Rot::default(),
            covered_sequence,
            accounted_for,
            unrecorded: BTreeSet::new(),
            any_spindle,
        }
    }

    /// Returns the slots that are on a spindle according to the journal, but not yet according to that
    /// spindle's table.
    pub fn take_recently_written(&mut self) -> Vec<(PieceId, Range<u32>)> {
        std::mem::take(&mut self.recent)
    }

    /// Notes where a run of slots lies. Runs must be offered in the order in which they were written, so that
    /// the newest copy of a slot is kept.
    pub fn offer(&mut self, PlacedRun { run, address, .. }: &PlacedRun) {
        let Some((first, addresses)) = self.tails.get_mut(&run.piece) else { return };
        if run.slots == 0 {
            return self.rot.confirm(run);
        }
        let end = (run.first + run.slots).min(self.catalog.pieces[&run.piece].capacity);
        for index in run.first.max(*first)..end {
            let nth = (index - *first) as usize;
            addresses.resize(addresses.len().max(nth + 1), Address::LOST);
            addresses[nth] = address.after(index - run.first);
        }
    }

    /// Frames must be noted in the order in which they were written.
    pub fn note_frame(&mut self, frame: ScannedFrame, receipt: u64) {
        let has_receipt = frame.sequence == receipt;
        if frame.sequence > self.covered_sequence {
            let pieces = frame.runs.iter().map(|run| run.piece);
            self.unrecorded.extend(
                pieces.filter(|id| !self.catalog.pieces.contains_key(id) && !self.accounted_for.contains(id)),
            );
        }
        self.rot.note(frame);
        if has_receipt {
            self.rot.confirm_before(u64::MAX);
        }
    }

    /// Lists the journal's copies of destaged slots that have been found. Each must be checked, since a torn
    /// commit may have left only the summary of a segment that held an earlier copy.
    pub fn copies_for_rewrites(&self) -> Vec<JournalSlot> {
        let copy = |(&piece, (index, addresses)): (&PieceId, &(u32, Vec<Address>))| {
            let address = *addresses.first().filter(|&&address| address != Address::LOST)?;
            self.catalog.pieces[&piece].rewriting.then_some(JournalSlot { address, piece, index: *index })
        };
        self.tails.iter().filter_map(copy).collect()
    }

    pub fn reject(&mut self, slot: JournalSlot) {
        if let Some((first, addresses)) = self.tails.get_mut(&slot.piece) {
            addresses[(slot.index - *first) as usize] = Address::LOST;
        }
    }

    /// Completes the catalog. An unsealed piece ends at the first slot that is missing, and is damaged if that slot
    /// has rotted. A sealed one knows its length, so it is damaged in any case, and keeps the slots beyond. While the
    /// journal's device `is_missing`, no slot is given up.
    pub fn finish(self, segments: Option<Segments>, is_missing: bool, now: Instant) -> Catalog {
        let (mut catalog, mut deferred_frees) = (self.catalog, DeferredFrees::default());
        catalog.backlog = Backlog::new(segments.as_ref().map_or(0, Segments::nominal_slots));
        catalog.segments = segments;
        if !is_missing {
            for (id, (first, addresses)) in self.tails {
                catalog.restore_tail(id, first, addresses, &mut deferred_frees, now);
                catalog.note_rot(id, &self.rot);
            }
        }
        // Such a piece would otherwise pass for one that was never written.
        let shortened = self.unrecorded.into_iter().filter(|&id| self.rot.has_shortened(id, 0));
        for (id, spindle) in shortened.zip(self.any_spindle.into_iter().cycle()) {
            tracing::warn!(piece = %id, "a piece's record has been lost");
            let empty = Piece::new(spindle, Default::default(), 0, State::Closed);
            if catalog.restore_record(spindle, &empty.record(id, true)) {
                catalog.record(id);
            }
        }
        // Nothing is written to these pages before the first commit, which saves the shorter records.
        catalog.release(deferred_frees);
        catalog.log_all_needed_records();
        catalog
    }
}

impl Catalog {
    /// Restores a spindle's pieces, and returns the slots that were written to it after its table was.
    fn restore_spindle(
        &mut self,
        spindle: SpindleState,
        changes: Vec<LoggedChange>,
    ) -> Vec<(PieceId, Range<u32>)> {
        let id = spindle.id;
        self.space.add_spindle(id, spindle.geometry);
        let is_loaded = spindle.table.is_some();
        if is_loaded {
            self.space.set_access(id, Access::ReadOnly);
        }
        let mut saved = records_in(spindle.table.unwrap_or_default());
        let mut newer = Vec::new();
        for LoggedChange { sequence, change, .. } in changes {
            if is_loaded || matches!(change, Change::Delete(_)) {
                self.unsaved.note(change.piece(), id);
            }
            let older = saved.remove(&change.piece()).map(|(_, record)| record);
            if let Change::Set(record) = change {
                newer.push((sequence, record, older));
            }
        }

        // If a deletion has been lost to damage, the piece that got the pages afterwards keeps them.
        let mut saved: Vec<_> = saved.into_values().collect();
        saved.sort_unstable_by_key(|(batch, record)| (Reverse(*batch), record.piece));
        saved.iter().for_each(|(_, record)| _ = self.restore_record(id, record));
        newer.sort_unstable_by_key(|(sequence, record, older)| {
            (older.is_none(), Reverse(*sequence), record.piece)
        });
        let (mut displaced, mut recent) = (Vec::new(), Vec::new());
        for (_, record, older) in newer {
            let written = older.as_ref().map_or(0, |older| older.destaged_slots)..record.destaged_slots;
            // The table can be ahead of the journal, if the node has run without it.
            let is_newest = older.as_ref().is_none_or(|older| older.version <= record.version);
            let is_restored = is_newest && self.restore_record(id, &record)
                || older.is_some_and(|older| self.restore_record(id, &older));
            if is_restored {
                self.unsaved.note(record.piece, id);
                recent.extend((is_loaded && !written.is_empty()).then_some((record.piece, written)));
            } else if is_loaded && record.destaged_slots == 0 && record.capacity_slots <= MAX_STORED_SLOTS {
                displaced.push(record);
            }
        }
        displaced.into_iter().for_each(|record| self.restore_elsewhere(id, record));
        recent
    }

    fn restore_record(&mut self, spindle: DeviceId, record: &Record) -> bool {
        let pages: u64 = record.spans.iter().map(|span| u64::from(span.pages)).sum();
        let is_valid = record.capacity_slots <= MAX_STORED_SLOTS
            && record.destaged_slots <= record.capacity_slots
            && record.spans.len() <= MAX_SPANS
            && pages == u64::from(pages_for(record.capacity_slots));
        if !is_valid || self.pieces.contains_key(&record.piece) || !self.space.claim(spindle, &record.spans) {
            return false;
        }
        let state = if record.sealed { State::Sealed } else { State::Closed };
        let length = if record.sealed { record.capacity_slots } else { record.destaged_slots };
        let piece = Piece {
            version: record.version,
            rewriting: record.rewriting && shares_page(record.destaged_slots),
            destaged: record.destaged_slots,
            length,
            accepted: length,
            uncut: record.is_uncut().then_some(record.uncut),
            ..Piece::new(spindle, record.spans.clone(), record.capacity_slots, state)
        };
        self.pieces.insert(record.piece, piece);
        if record.is_damaged() {
            self.damaged.insert(record.piece);
        }
        true
    }

    /// Restores a piece whose pages another piece has taken. It has nothing on its spindle yet, so any pages
    /// will do.
    fn restore_elsewhere(&mut self, spindle: DeviceId, mut record: Record) {
        if let Some(spans) = self.space.allocate_on(spindle, pages_for(record.capacity_slots)) {
            self.space.forget_spans(spindle, spans.len().max(1));
            spans.iter().for_each(|&span| self.space.release(spindle, span));
            record.spans = spans;
            self.restore_record(spindle, &record);
        }
    }

    fn note_rot(&mut self, id: PieceId, rot: &Rot) {
        let piece = &self.pieces[&id];
        if piece.state != State::Sealed && rot.has_shortened(id, piece.length) {
            self.mark_shortened(id);
        }
    }

    fn restore_tail(
        &mut self,
        id: PieceId,
        first: u32,
        found: Vec<Address>,
        deferred_frees: &mut DeferredFrees,
        now: Instant,
    ) {
        let piece = self.pieces.get_mut(&id).expect("a tail belongs to a piece");
        let (mut first_gap, mut end) = (None, piece.destaged);
        for (index, address) in (first..).zip(found) {
            match address {
                // The rewrite had not begun, or the spindle's spare page protected it.
                Address::LOST if index < piece.destaged => continue,
                Address::LOST if piece.state != State::Sealed => break,
                Address::LOST => first_gap = first_gap.or(Some(index)),
                _ => self.segments.as_mut().expect("a slot was found in it").retain(id, index, address),
            }
            self.backlog.add(id, piece.spindle, index, address, now);
            end = index + 1;
        }
        piece.length = piece.length.max(end);
        piece.accepted = piece.length;
        if end < piece.length {
            self.lose_tail(id, end, deferred_frees);
        }
        if let Some(index) = first_gap {
            self.mark_damaged(id, index);
        }
        self.backlog.recovered(id);
    }
}

/// Returns the newest record of each piece in a table, with the number of the batch that it came in.
pub fn records_in(table: Table) -> FxHashMap<PieceId, (usize, Record)> {
    let mut records = FxHashMap::default();
    for (number, batch) in table.batches.into_iter().enumerate() {
        for change in batch.changes {
            match change {
                Change::Set(record) => records.insert(record.piece, (number, record)),
                Change::Delete(piece) => records.remove(&piece),
            };
        }
    }
    records
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_with_a_bad_sector_vouches_for_its_length_unless_an_earlier_release_has_shortened_it() {
        let (id, spindle) = (PieceId(1), DeviceId(1));
        let blank = || {
            let mut catalog = Catalog::default();
            catalog.space.add_spindle(spindle, SpindleGeometry::of(1 << 30).unwrap());
            catalog.space.set_access(spindle, Access::ReadOnly);
            catalog
        };
        let restored = |record: &Record| {
            let mut catalog = blank();
            assert!(catalog.restore_record(spindle, record));
            catalog
        };
        let spans = blank().space.allocate_on(spindle, pages_for(8)).unwrap();
        let open = Piece { destaged: 4, ..Piece::new(spindle, spans, 8, State::Closed) };
        let mut catalog = restored(&open.record(id, false));
        assert!(catalog.mark_damaged(id, 0));
        let Change::Set(record) = catalog.change_of(id, spindle) else { panic!("it has no record") };

        assert!(restored(&record).damaged().contains(&id) && restored(&record).has_lost_nothing(id));
        // All that those releases do to the record of a piece that they shorten is to mark it as damaged.
        assert!(!restored(&Record { damaged: true, ..record }).has_lost_nothing(id));
    }
}

//! All that a node knows about its pieces, and every decision about them. No I/O.
//!
//! The catalog runs ahead of the table on flash: it collects the rows that have changed, and the store
//! writes them with its next commit. Nothing that an old row points at is reused before then.

mod free_runs;
mod journal;
mod piece;
mod restore;
mod space;
mod tombstones;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range};

pub use journal::Entry;
use journal::Journal;
pub use piece::{Piece, Span, State};
use space::Space;
use tombstones::Tombstones;
use weir_core::slot::MAX_EXTENT_SLOTS;
use weir_core::{Heat, PieceId};
use weir_host::Instant;
use weir_wire::node::{Append, Holding, Mend, NodeError, Put};

use crate::format::{Row, Sizes};

pub struct Catalog {
    pieces: BTreeMap<PieceId, Piece>,
    damaged: BTreeSet<PieceId>,
    space: Space,
    pub journal: Journal,
    /// Apart, so that a stream of deletions cannot push a fence out.
    fenced: Tombstones,
    deleted: Tombstones,
    changes: Changes,
}

/// What the next commit makes durable.
#[derive(Default)]
pub struct Changes {
    /// None frees the row.
    pub rows: BTreeMap<u32, Option<Row>>,
    /// Free once those rows are durable.
    pub drained_berths: Vec<u32>,
}

/// Space that no piece has any more, but that an old row or a write under way may still point at.
#[derive(Default)]
#[must_use]
pub struct Vacated {
    spans: Vec<Span>,
    ends: Vec<Span>,
}

impl Catalog {
    pub fn new(sizes: &Sizes) -> Self {
        let (pieces, damaged, fenced, deleted, changes) = Default::default();
        let (space, journal) =
            (Space::new(sizes), Journal::new(sizes.journal_berths, sizes.shape.spindles as usize));
        Self { pieces, damaged, space, journal, fenced, deleted, changes }
    }

    pub fn piece(&self, id: PieceId) -> Option<&Piece> {
        self.pieces.get(&id)
    }

    pub fn pieces_after(&self, after: Option<PieceId>) -> impl Iterator<Item = (PieceId, &Piece)> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        self.pieces.range((start, Bound::Unbounded)).map(|(&id, piece)| (id, piece))
    }

    pub fn holdings(&self) -> Vec<Holding> {
        let holding = |(id, piece): (PieceId, &Piece)| Holding {
            piece: id,
            slots: piece.length,
            reserved_slots: piece.capacity(),
            damaged: self.damaged.contains(&id),
        };
        self.pieces_after(None).map(holding).collect()
    }

    pub fn damaged(&self) -> &BTreeSet<PieceId> {
        &self.damaged
    }

    /// Whether the piece has everything that it was ever given.
    pub fn has_lost_nothing(&self, id: PieceId) -> bool {
        !self.damaged.contains(&id) && !self.deleted.has(id)
    }

    /// The slot's place in the journal, if it is there.
    pub fn journal_entry(&mut self, id: PieceId, index: u32) -> Option<&mut Entry> {
        self.journal.entry(id, index.checked_sub(self.pieces.get(&id)?.drained)?)
    }

    pub fn accept_append(&mut self, append: &Append, slots: u32) -> Result<(), NodeError> {
        let id = append.piece;
        if append.at == 0 && !self.pieces.contains_key(&id) && !self.fenced.has(id) {
            self.create(id, append.capacity_slots, State::Open)?;
        }
        let piece = self.accept(id, State::Open, append.at, slots)?;
        piece.acknowledged = piece.acknowledged.max(append.acknowledged_slots);
        Ok(())
    }

    /// Returns where to write the slots.
    pub fn accept_put(&mut self, put: &Put, slots: u32) -> Result<Vec<Span>, NodeError> {
        if put.at == 0 && !self.pieces.contains_key(&put.piece) && !self.fenced.has(put.piece) {
            self.create(put.piece, put.capacity_slots, State::Unfinished)?;
        }
        let piece = self.accept(put.piece, State::Unfinished, put.at, slots)?;
        if put.last {
            piece.state = State::Finishing;
        }
        Ok(piece.spans_of(put.at..put.at + slots).collect())
    }

    /// Returns how many of the slots the piece has already.
    pub fn accept_mend(&mut self, mend: &Mend, slots: u32) -> Result<u32, NodeError> {
        let id = mend.piece;
        let end = mend.at.checked_add(slots).filter(|&end| end <= mend.capacity_slots.min(MAX_EXTENT_SLOTS));
        let end = end.ok_or(NodeError::Invalid)?;
        if mend.at == 0 && !self.pieces.contains_key(&id) {
            self.create(id, mend.capacity_slots, State::Closed)?;
        }
        self.fence(id);
        let piece = self.pieces.get_mut(&id).ok_or(NodeError::Short { slots: 0 })?;
        let (had, capacity) = (piece.accepted, piece.capacity());
        match piece.state {
            State::Unfinished | State::Finishing => return Err(NodeError::Closed),
            _ if end <= had => return Ok(slots),
            State::Sealed => return Err(NodeError::Closed),
            _ if mend.at > had => return Err(NodeError::Short { slots: had }),
            _ => {}
        }
        if end > capacity {
            // Recovery has dropped the spans after a damaged row.
            piece.spans.extend(self.space.allocate(capacity, end - capacity).ok_or(NodeError::Full)?);
            self.record(id, capacity..end);
        }
        self.accept(id, State::Closed, had, end - had).map(|_| had - mend.at)
    }

    pub fn fence(&mut self, id: PieceId) {
        match self.pieces.get_mut(&id) {
            Some(piece) if piece.state == State::Open => piece.state = State::Closed,
            Some(_) => {}
            None => self.fenced.add(id),
        }
    }

    /// Notes that a slot is durable in the journal, unless it has been cut off meanwhile.
    pub fn journaled(&mut self, id: PieceId, index: u32, berth: u32, heat: Heat, now: Instant) {
        match self.pieces.get_mut(&id).filter(|piece| piece.length == index && index < piece.accepted) {
            Some(piece) => {
                piece.length += 1;
                self.journal.push(id, Entry { berth: Some(berth), heat }, now);
                self.journal.drain_if_ripe(id, piece.may_grow());
            }
            None => self.journal.release_berths([berth]),
        }
    }

    /// Notes that slots are durable on their spindle. Returns the entries of those that the piece still has.
    pub fn drained(&mut self, id: PieceId, slots: Range<u32>, now: Instant) -> Vec<Entry> {
        let Some(piece) = self.pieces.get_mut(&id).filter(|piece| piece.drained == slots.start) else {
            return Vec::new();
        };
        piece.drained = slots.end.min(piece.length);
        let entries = self.journal.pop_drained(id, piece.drained - slots.start, now);
        self.journal.drain_if_ripe(id, piece.may_grow());
        self.changes.drained_berths.extend(entries.iter().filter_map(|entry| entry.berth));
        self.record(id, slots);
        entries
    }

    /// Enters a piece whose `slots` are all durable on their spindles in the table.
    pub fn finish_put(&mut self, id: PieceId, slots: u32, vacated: &mut Vacated) -> Result<(), NodeError> {
        let piece = self.pieces.get_mut(&id).filter(|piece| piece.state == State::Finishing);
        let piece = piece.ok_or(NodeError::Closed)?;
        (piece.state, piece.drained, piece.length) = (State::Closed, slots, slots);
        self.seal(id, slots, vacated);
        self.record(id, 0..slots);
        Ok(())
    }

    /// Cuts a piece at `slots`, or at its own length if that is less. Returns whether it is whole.
    pub fn seal(&mut self, id: PieceId, slots: u32, vacated: &mut Vacated) -> bool {
        self.fence(id);
        let Some(piece) = self.pieces.get_mut(&id).filter(|piece| piece.is_in_table()) else {
            return false;
        };
        let length = piece.length.min(slots);
        if piece.state != State::Sealed || length < piece.length {
            piece.state = State::Sealed;
            (piece.drained, piece.length, piece.accepted) = (piece.drained.min(length), length, length);
            self.journal.truncate(id, length - piece.drained);
            self.journal.drain_if_ripe(id, false);

            let kept = piece.spans.partition_point(|span| span.first < length).max(1);
            for span in piece.spans.drain(kept..) {
                self.changes.rows.insert(span.row, None);
                vacated.spans.push(span);
            }
            let last = &mut piece.spans[kept - 1];
            vacated.ends.push(last.within(&(length..u32::MAX)));
            last.slots = length - last.first;
            self.record(id, length..length);
        }
        length == slots && !self.damaged.contains(&id)
    }

    pub fn delete(&mut self, id: PieceId, vacated: &mut Vacated) {
        self.deleted.add(id);
        self.damaged.remove(&id);
        self.journal.truncate(id, 0);
        for span in self.pieces.remove(&id).into_iter().flat_map(|piece| piece.spans) {
            self.changes.rows.insert(span.row, None);
            vacated.spans.push(span);
        }
    }

    pub fn release(&mut self, vacated: Vacated) {
        vacated.spans.into_iter().for_each(|span| self.space.release(span));
        vacated.ends.into_iter().for_each(|end| self.space.release_slots(end));
    }

    /// Believes it only of a slot that the piece still has: any other has just lost its place.
    pub fn mark_damaged(&mut self, id: PieceId, index: u32) -> bool {
        let has_slot = self.pieces.get(&id).is_some_and(|piece| index < piece.length);
        if has_slot && self.damaged.insert(id) {
            tracing::warn!(piece = %id, index, "a slot is damaged");
            self.record(id, 0..0);
        }
        has_slot
    }

    pub fn has_changes(&self) -> bool {
        !self.changes.rows.is_empty()
    }

    pub fn take_changes(&mut self) -> Changes {
        std::mem::take(&mut self.changes)
    }

    fn create(&mut self, id: PieceId, capacity: u32, state: State) -> Result<(), NodeError> {
        if capacity > MAX_EXTENT_SLOTS {
            return Err(NodeError::Invalid);
        } else if self.deleted.has(id) {
            return Err(NodeError::Closed);
        }
        let spans = self.space.allocate(0, capacity).ok_or(NodeError::Full)?;
        self.pieces.insert(id, Piece::new(spans, state));
        if state != State::Unfinished {
            self.record(id, 0..capacity);
        }
        Ok(())
    }

    fn accept(&mut self, id: PieceId, state: State, at: u32, slots: u32) -> Result<&mut Piece, NodeError> {
        let piece = self.pieces.get_mut(&id).filter(|piece| piece.state == state && piece.accepted == at);
        let piece = piece.ok_or(NodeError::Closed)?;
        if slots > piece.capacity() - at {
            return Err(NodeError::Invalid);
        }
        piece.accepted += slots;
        Ok(piece)
    }

    /// Has the rows of the spans that overlap or touch `slots` rewritten.
    fn record(&mut self, id: PieceId, slots: Range<u32>) {
        let piece = &self.pieces[&id];
        let skipped = piece.spans.partition_point(|span| span.end() < slots.start);
        for span in piece.spans[skipped..].iter().take_while(|span| span.first <= slots.end) {
            let row = Row {
                piece: id,
                first: span.first,
                slots: span.slots,
                drained_slots: span.within(&(0..piece.drained)).slots,
                spindle: span.spindle,
                start: span.start,
                ends_sealed_piece: piece.state == State::Sealed && span.end() == piece.length,
                damaged: self.damaged.contains(&id),
            };
            self.changes.rows.insert(span.row, Some(row));
        }
    }
}

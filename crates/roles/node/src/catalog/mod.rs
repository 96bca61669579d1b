//! The catalog holds all that a node knows about its pieces, and makes every decision about them. It does no
//! I/O.
//!
//! The catalog runs ahead of the devices. It collects the records that have changed, and the store saves them with
//! its next commit. Nothing that an old record points at is reused before then.

mod backlog;
mod batch;
mod free_runs;
mod journal;
mod piece;
mod restore;
mod room;
mod rot;
mod segments;
mod space;
mod tombstones;
mod unsaved;
mod write_buffer;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use backlog::Backlog;
pub use backlog::MAX_STEP_SLOTS;
pub use batch::{Batch, EncodedFrame};
pub use journal::JournalSlot;
use piece::pages_for;
pub use piece::{Piece, State, locate, shares_page};
pub use restore::{Restore, SpindleState, records_in};
use room::FIRST_OF_ROOMS;
pub use room::most_room_pages;
pub use segments::{RESERVE_FOR_COMPACTION, RESERVE_FROM_APPENDS, Segments};
pub use space::Access;
use space::Space;
use tombstones::Tombstones;
use unsaved::Unsaved;
use weir_core::PieceId;
use weir_core::compat::Added;
use weir_core::slot::{MAX_EXTENT_SLOTS, MAX_STORED_SLOTS};
use weir_wire::node::{Append, CatchUp, Holding, NodeError, Put};

use crate::format::{Change, DeviceId, Span};

#[derive(Default)]
pub struct Catalog {
    pieces: BTreeMap<PieceId, Piece>,
    damaged: BTreeSet<PieceId>,
    /// The unsealed pieces that were lost with a spindle while the node was running, or that its membership lists as such.
    lost: BTreeSet<PieceId>,
    /// Those of them that a takeover may still ask about, because the controller has not sealed or deleted them.
    lost_while_open: BTreeSet<PieceId>,
    /// Fenced and deleted pieces are remembered separately, so that a stream of deletions cannot push a fence
    /// out.
    fenced: Tombstones,
    deleted: Tombstones,
    pub space: Space,
    pub backlog: Backlog,
    /// This is None while the node has no journal, or the journal's device is missing.
    pub segments: Option<Segments>,
    /// This is set while the slots in the journal cannot be read, or are not known to be durable.
    pub journal_is_unreliable: bool,
    pub unsaved: Unsaved,
}

/// Pages that no piece has any more, but that cannot be reused yet, because an old record or a write in
/// flight may still point at them.
#[derive(Default)]
#[must_use]
pub struct DeferredFrees(Vec<(DeviceId, Span)>);

impl Catalog {
    pub fn piece(&self, id: PieceId) -> Option<&Piece> {
        self.pieces.get(&id).filter(|_| id < FIRST_OF_ROOMS)
    }

    pub fn pieces_after(&self, after: Option<PieceId>) -> impl Iterator<Item = (PieceId, &Piece)> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        let later = self.pieces.range((start, Bound::Unbounded)).map(|(&id, piece)| (id, piece));
        later.take_while(|&(id, _)| id < FIRST_OF_ROOMS)
    }

    /// Returns all that has pages on a spindle: its pieces, and the parts of its room.
    fn entries_on(&self, spindle: DeviceId) -> impl Iterator<Item = (PieceId, &Piece)> {
        self.pieces.iter().filter(move |(_, piece)| piece.spindle == spindle).map(|(&id, piece)| (id, piece))
    }

    pub fn pieces_on(&self, spindle: DeviceId) -> impl Iterator<Item = (PieceId, &Piece)> {
        self.pieces_after(None).filter(move |(_, piece)| piece.spindle == spindle)
    }

    /// Lists all pieces for the controller. A piece on a failed device is listed as short, so that it is
    /// rebuilt and then deleted. The controller knows no length for an open one, which is therefore listed as
    /// damaged too, even if it has gone with its spindle.
    pub fn piece_list(&self) -> Vec<Holding> {
        let holding = |(id, piece): (PieceId, &Piece)| Holding {
            piece: id,
            slots: self.available_slots(piece),
            reserved_slots: piece.capacity,
            damaged: self.damaged.contains(&id)
                || matches!(piece.state, State::Open | State::Closed)
                    && self.available_slots(piece) < piece.length,
        };
        let gone = self.lost_while_open.iter().filter(|id| !self.pieces.contains_key(id));
        let gone = gone.map(|&piece| Holding { piece, slots: 0, reserved_slots: 0, damaged: true });
        self.pieces_after(None).map(holding).chain(gone).collect()
    }

    /// How much of a piece, from its start, lies on devices that can be relied on.
    pub fn available_slots(&self, piece: &Piece) -> u32 {
        match self.space.access(piece.spindle) {
            Access::Unloaded | Access::Unreadable => 0,
            _ if self.journal_is_unreliable => piece.destaged,
            _ => piece.length,
        }
    }

    pub fn damaged(&self) -> &BTreeSet<PieceId> {
        &self.damaged
    }

    /// Whether the piece is as long as this incarnation has made it. It may have slots that cannot be read, as any copy may.
    pub fn has_lost_nothing(&self, id: PieceId) -> bool {
        // A takeover may cut off acknowledged slots once it has written them elsewhere. Only a store that has gone back
        // asks about such a piece, and it may not know of that other place.
        let may_be_cut = self.pieces.get(&id).is_some_and(|piece| match piece.state {
            State::Sealed => piece.uncut.is_none() || self.damaged.contains(&id),
            _ => piece.uncut.is_none() && self.damaged.contains(&id),
        });
        !may_be_cut && !self.deleted.has(id) && !self.lost.contains(&id)
    }

    /// Whether a piece has been lost of which no record is left, and which a takeover may still ask about.
    pub fn has_lost_open_pieces(&self) -> bool {
        !self.lost_while_open.is_empty()
    }

    pub fn lost_open_pieces(&self) -> &BTreeSet<PieceId> {
        &self.lost_while_open
    }

    /// Notes that a piece of which no record is left was open when it was lost.
    pub fn recall_lost(&mut self, id: PieceId) {
        self.lost.insert(id);
        self.lost_while_open.insert(id);
    }

    pub fn accept_append(&mut self, append: &Append, slots: u32) -> Result<(), NodeError> {
        self.create_if_new(append.piece, append.at, append.capacity_slots, State::Open)?;
        let piece = self.accept(append.piece, State::Open, append.at, slots)?;
        piece.acknowledged = piece.acknowledged.max(append.acknowledged_slots);
        Ok(())
    }

    /// As with an append, this counts only while the piece is open, and never beyond what it has.
    pub fn note_acknowledged(&mut self, id: PieceId, slots: u32) {
        if let Some(piece) =
            self.pieces.get_mut(&id).filter(|it| it.state == State::Open && slots <= it.accepted)
        {
            piece.acknowledged = piece.acknowledged.max(slots);
        }
    }

    pub fn accept_put(&mut self, put: &Put, slots: u32) -> Result<&Piece, NodeError> {
        self.create_if_new(put.piece, put.at, put.capacity_slots, State::Unfinished)?;
        let piece = self.accept(put.piece, State::Unfinished, put.at, slots)?;
        if put.last {
            piece.state = State::Finishing;
        }
        Ok(piece)
    }

    /// Accepts a catch-up write, and returns how many of its slots the piece already has.
    pub fn accept_catch_up(&mut self, catch_up: &CatchUp, slots: u32) -> Result<u32, NodeError> {
        let id = catch_up.piece;
        let end = catch_up
            .at
            .checked_add(slots)
            .filter(|&end| end <= catch_up.capacity_slots.min(MAX_EXTENT_SLOTS));
        let end = end.ok_or(NodeError::Invalid)?;
        if catch_up.at == 0 && !self.pieces.contains_key(&id) {
            self.create(id, catch_up.capacity_slots, State::Closed)?;
        }
        self.fence(id);
        let piece = self.pieces.get_mut(&id).ok_or(NodeError::Short { slots: 0 })?;
        let had = piece.accepted;
        match piece.state {
            State::Unfinished | State::Finishing => return Err(NodeError::Closed),
            _ if self.space.access(piece.spindle) < Access::Draining => return Err(NodeError::DiskFailed),
            _ if end <= had => return Ok(slots),
            State::Sealed => return Err(NodeError::Closed),
            _ if catch_up.at > had => return Err(NodeError::Short { slots: had }),
            _ => {}
        }
        if end > piece.capacity {
            // An earlier catch-up write created the piece for a shorter log, so it must grow.
            if !self.space.extend(piece.spindle, &mut piece.spans, pages_for(end) - pages_for(piece.capacity))
            {
                return Err(NodeError::Full);
            }
            piece.capacity = end;
            self.record(id);
        }
        self.accept(id, State::Closed, had, end - had).map(|_| had - catch_up.at)
    }

    pub fn fence(&mut self, id: PieceId) {
        match self.pieces.get_mut(&id) {
            Some(piece) if piece.state == State::Open => piece.state = State::Closed,
            Some(_) => {}
            None => self.fenced.add(id),
        }
    }

    /// Ends appends to the pieces that `applies` picks.
    pub fn close_where(&mut self, applies: impl Fn(&Piece) -> bool) {
        for piece in self.pieces.values_mut().filter(|piece| piece.state == State::Open && applies(piece)) {
            piece.state = State::Closed;
        }
    }

    /// Gives up the slots that a piece has accepted but that will never reach the journal.
    pub fn abandon_appends(&mut self, id: PieceId) {
        self.fence(id);
        if let Some(piece) = self.pieces.get_mut(&id).filter(|piece| piece.has_record()) {
            piece.accepted = piece.length;
        }
    }

    /// Gives a record to a piece whose `slots` are all durable on its spindle.
    pub fn finish_put(
        &mut self,
        id: PieceId,
        slots: u32,
        deferred_frees: &mut DeferredFrees,
    ) -> Result<(), NodeError> {
        let piece = self.pieces.get_mut(&id).filter(|piece| piece.state == State::Finishing);
        let piece = piece.ok_or(NodeError::Closed)?;
        (piece.destaged, piece.length) = (slots, slots);
        self.seal_at(id, slots, deferred_frees);
        Ok(())
    }

    /// Seals a piece at `slots`, or at its own length if that is less. Returns whether it has all of those
    /// slots intact.
    pub fn seal(&mut self, id: PieceId, slots: u32, deferred_frees: &mut DeferredFrees) -> bool {
        self.fence(id);
        self.lost_while_open.remove(&id);
        let Some(piece) = self.pieces.get(&id).filter(|piece| piece.has_record()) else { return false };
        // The missing slots may come back with their device, so the piece is not shortened.
        if self.is_on_unloaded_spindle(piece) || piece.length < slots && self.journal_is_unreliable {
            return false;
        }
        if piece.state != State::Sealed || slots < piece.length {
            // One that is shorter than its seal is not whole either.
            let (length, is_uncut) =
                (slots.min(piece.length), slots == piece.length && !self.journal_is_unreliable);
            let uncut = is_uncut.then(|| Added::always(()));
            self.pieces.entry(id).and_modify(|piece| piece.uncut = uncut);
            self.seal_at(id, length, deferred_frees);
        }
        self.available_slots(&self.pieces[&id]) == slots && !self.damaged.contains(&id)
    }

    pub fn delete(&mut self, id: PieceId, deferred_frees: &mut DeferredFrees) {
        self.deleted.add(id);
        self.lost.remove(&id);
        self.lost_while_open.remove(&id);
        self.damaged.remove(&id);
        let Some(piece) = self.pieces.remove(&id) else { return };
        self.release_after_commit(piece.spindle, |backlog| backlog.truncate(id, 0));
        self.space.forget_spans(piece.spindle, piece.spans.len().max(1));
        deferred_frees.0.extend(piece.spans.iter().map(|&span| (piece.spindle, span)));
        if piece.has_record() {
            self.unsaved.note(id, piece.spindle);
        }
    }

    pub fn release(&mut self, deferred_frees: DeferredFrees) {
        deferred_frees.0.into_iter().for_each(|(spindle, span)| self.space.release(spindle, span));
    }

    /// Forgets a spindle and its pieces, and returns those pieces.
    pub fn remove_spindle(&mut self, spindle: DeviceId) -> Vec<PieceId> {
        let pieces: Vec<_> = self.pieces_on(spindle).map(|(id, piece)| (id, piece.state)).collect();
        for &(id, state) in &pieces {
            self.pieces.remove(&id);
            self.damaged.remove(&id);
            self.release_after_commit(spindle, |backlog| backlog.truncate(id, 0));
            if state != State::Sealed {
                self.lost.insert(id);
            }
            if matches!(state, State::Open | State::Closed) {
                self.lost_while_open.insert(id);
            }
        }
        self.pieces.retain(|_, part_of_room| part_of_room.spindle != spindle);
        self.space.remove_spindle(spindle);
        self.unsaved.remove_spindle(spindle);
        pieces.into_iter().map(|(id, _)| id).collect()
    }

    /// Marks a piece as damaged if it still has slot `index`, and returns whether it has. Any other slot
    /// failed its checksum only because its space has been reused.
    pub fn mark_damaged(&mut self, id: PieceId, index: u32) -> bool {
        let has_slot = self.pieces.get(&id).is_some_and(|piece| index < piece.length);
        if has_slot && !self.is_on_unloaded_spindle(&self.pieces[&id]) && self.damaged.insert(id) {
            tracing::warn!(piece = %id, index, "a slot is damaged");
            if let Some(piece) = self.pieces.get_mut(&id).filter(|piece| piece.state != State::Sealed) {
                piece.uncut = Some(Added::always(()));
            }
            self.record(id);
        }
        has_slot
    }

    /// Marks a piece as damaged in a way that costs its last slots, so that its length proves nothing any more.
    fn mark_shortened(&mut self, id: PieceId) {
        let was_uncut = self.pieces.get_mut(&id).and_then(|piece| piece.uncut.take()).is_some();
        if !self.is_on_unloaded_spindle(&self.pieces[&id]) && (self.damaged.insert(id) || was_uncut) {
            tracing::warn!(piece = %id, "a piece's last slots are damaged");
            self.record(id);
        }
    }

    /// Returns the change that brings the journal, or the table of `spindle`, up to date about a piece.
    pub fn change_of(&self, id: PieceId, spindle: DeviceId) -> Change {
        match self.pieces.get(&id).filter(|piece| piece.spindle == spindle && piece.has_record()) {
            Some(piece) => Change::Set(piece.record(id, self.damaged.contains(&id))),
            None => Change::Delete(id),
        }
    }

    pub fn snapshot_of(&self, spindle: DeviceId) -> Vec<Change> {
        let recorded = self.entries_on(spindle).filter(|(_, piece)| piece.has_record());
        recorded.map(|(id, piece)| Change::Set(piece.record(id, self.damaged.contains(&id)))).collect()
    }

    fn create_if_new(&mut self, id: PieceId, at: u32, capacity: u32, state: State) -> Result<(), NodeError> {
        let is_new =
            at == 0 && !self.pieces.contains_key(&id) && !self.fenced.has(id) && !self.lost.contains(&id);
        if is_new { self.create(id, capacity, state) } else { Ok(()) }
    }

    fn create(&mut self, id: PieceId, capacity: u32, state: State) -> Result<(), NodeError> {
        if capacity > MAX_STORED_SLOTS || id >= FIRST_OF_ROOMS {
            return Err(NodeError::Invalid);
        } else if self.deleted.has(id) {
            return Err(NodeError::Closed);
        } else if self.space.writable_spindles() == 0 {
            return Err(NodeError::DiskFailed);
        }
        let (spindle, spans) = self.space.allocate(pages_for(capacity)).ok_or(NodeError::Full)?;
        self.pieces.insert(id, Piece::new(spindle, spans, capacity, state));
        if state != State::Unfinished {
            self.record(id);
        }
        Ok(())
    }

    fn accept(&mut self, id: PieceId, state: State, at: u32, slots: u32) -> Result<&mut Piece, NodeError> {
        let piece = self.pieces.get_mut(&id).filter(|piece| piece.state == state && piece.accepted == at);
        let piece = piece.ok_or(NodeError::Closed)?;
        if slots > piece.capacity - at {
            return Err(NodeError::Invalid);
        }
        piece.accepted += slots;
        Ok(piece)
    }

    fn is_on_unloaded_spindle(&self, piece: &Piece) -> bool {
        self.space.access(piece.spindle) == Access::Unloaded
    }

    /// Seals a piece at a length that it has.
    fn seal_at(&mut self, id: PieceId, length: u32, deferred_frees: &mut DeferredFrees) {
        let piece = self.pieces.get_mut(&id).expect("only a piece that is here is cut");
        assert!(length <= piece.length, "a piece is not cut beyond its end");
        piece.state = State::Sealed;
        piece.rewriting &= piece.destaged <= length;
        (piece.destaged, piece.length, piece.accepted) = (piece.destaged.min(length), length, length);
        let (spindle, spans_before) = (piece.spindle, piece.spans.len().max(1));
        deferred_frees.0.extend(piece.shrink(length).into_iter().map(|span| (spindle, span)));
        self.space.forget_spans(spindle, spans_before - piece.spans.len().max(1));
        self.release_after_commit(spindle, |backlog| backlog.truncate(id, length));
        self.backlog.update_readiness(id, false);
        self.record(id);
    }

    /// Marks a piece's record as changed, so that the next commit saves it.
    fn record(&mut self, id: PieceId) {
        let piece = self.pieces.get_mut(&id).expect("only a piece that is here is recorded");
        assert_ne!(self.space.access(piece.spindle), Access::Unloaded, "the record of piece {id} is frozen");
        piece.version = piece.version.wrapping_add(1);
        self.unsaved.note(id, piece.spindle);
    }
}

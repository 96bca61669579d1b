//! The catalog's bookkeeping for slots and records that enter the journal, move within it, and leave it.

use std::ops::Range;

use bytes::Bytes;
use weir_core::{PieceId, slot};
use weir_host::Instant;
use weir_wire::node::JournalRoom;

use super::backlog::Backlog;
use super::segments::{Head, Segments};
use super::{Catalog, DeferredFrees, EncodedFrame, State, shares_page};
use crate::format::{Address, DeviceId, Run, SegmentContents};

/// Above this fill, destaging is falling behind.
const CONGESTED_FILL: f32 = 0.92;
/// With more of the journal taken by slots that cannot be destaged, an append might wait for room for ever.
const MAX_BLOCKED_PERCENT: u64 = 75;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct JournalSlot {
    pub address: Address,
    pub piece: PieceId,
    pub index: u32,
}

impl Catalog {
    pub fn journal_fill(&self) -> f32 {
        self.segments.as_ref().map_or(0.0, Segments::fill)
    }

    pub fn journal_is_overfull(&self) -> bool {
        self.segments.as_ref().is_some_and(Segments::is_overfull)
    }

    /// Whether slots that are waiting for spindles out of service leave too little room for appends. That
    /// ends when such a spindle works again or is given up, or when its pieces have been rebuilt elsewhere
    /// and are deleted.
    pub fn journal_is_blocked(&self) -> bool {
        let Some(segments) = &self.segments else { return false };
        let are_too_many =
            |slots: u32| u64::from(slots) * 100 > u64::from(segments.nominal_slots()) * MAX_BLOCKED_PERCENT;
        are_too_many(self.backlog.slots()) && are_too_many(self.backlog.blocked_slots(&self.space))
    }

    pub fn journal_room(&self) -> JournalRoom {
        let is_crowded =
            |segments: &Segments| segments.fill() > CONGESTED_FILL && segments.is_short_of_segments();
        if self.segments.as_ref().is_some_and(is_crowded) { JournalRoom::Crowded } else { JournalRoom::Ample }
    }

    /// Notes that a frame is durable; its slots are noted separately. If the frame starts a new segment, this
    /// returns the one that it closed.
    pub fn frame_written(&mut self, frame: &EncodedFrame) -> Option<Head> {
        let segments = self.segments_mut();
        let is_new = segments.head.as_ref().is_none_or(|head| head.segment != frame.segment);
        let closed = if is_new { segments.open(frame.segment, SegmentContents::default()) } else { None };
        for (spindle, change) in &frame.header.changes {
            segments.note_record(change.piece(), *spindle, frame.segment);
        }
        if frame.header.membership.is_some() {
            segments.membership_segment = Some(frame.segment);
        }
        let end_bytes = frame.end_in_segment(&segments.geometry);
        let head = segments.head.as_mut().expect("the frame's segment is the head");
        head.contents.add(frame.header.clone(), frame.first_slot, end_bytes, |_, _| true);
        closed
    }

    /// The length of a piece, if nothing but the frames of its last slots would tell it.
    pub fn length_to_log(&self, id: PieceId) -> Option<u32> {
        let piece = self.pieces.get(&id).filter(|piece| piece.state != State::Sealed)?;
        (piece.length > piece.destaged).then_some(piece.length)
    }

    /// Has the next commit log the lengths that depend on a segment. Among them are its records of open pieces, until the
    /// tables have those: without one, a copy would look short or empty, and yet intact.
    pub fn log_lengths_in(&mut self, segment: &SegmentContents) {
        let runs = segment.runs.iter().filter(|placed| placed.run.slots > 0);
        let records = segment.changes.iter().map(|logged| (logged.change.piece(), false));
        let mut mentions = Vec::from_iter(runs.map(|placed| (placed.run.piece, true)).chain(records));
        mentions.sort_unstable();
        for of_piece in mentions.chunk_by(|one, next| one.0 == next.0) {
            let (id, has_record_here, has_slots_here) =
                (of_piece[0].0, !of_piece[0].1, of_piece[of_piece.len() - 1].1);
            let Some(piece) = self.pieces.get(&id).filter(|piece| piece.state != State::Sealed) else {
                continue;
            };
            if has_slots_here && piece.length > piece.destaged
                || has_record_here && piece.has_record() && self.unsaved.is_dirty(id, piece.spindle)
            {
                self.unsaved.unlogged.entry(id).or_insert(piece.spindle);
            }
        }
    }

    pub fn log_lengths(&mut self) {
        let with_length = self.pieces_after(None).filter(|&(id, _)| self.length_to_log(id).is_some());
        for (id, spindle) in Vec::from_iter(with_length.map(|(id, piece)| (id, piece.spindle))) {
            self.unsaved.unlogged.entry(id).or_insert(spindle);
        }
    }

    /// Notes that appended slots are durable from `address` on, except any that have been cut off meanwhile.
    pub fn appended(&mut self, run: Run, address: Address, slots: &Bytes, now: Instant) {
        let Run { piece: id, first, .. } = run;
        let piece = self.pieces.get_mut(&id);
        let Some(piece) = piece.filter(|piece| piece.length == first && first < piece.accepted) else {
            return;
        };
        piece.length = piece.accepted.min(first + run.slots);
        let (spindle, count, may_grow) = (piece.spindle, piece.length - first, piece.may_grow());
        for nth in 0..count {
            self.backlog.add(id, spindle, first + nth, address.after(nth), now);
            self.segments_mut().retain(id, first + nth, address.after(nth));
        }
        self.backlog.write_buffer.push(id, first, slot::slice(slots, 0, count));
        self.backlog.grown(id, may_grow, now);
    }

    /// Notes that compaction has made a durable copy of a slot, unless the slot has left the journal meanwhile.
    pub fn moved(&mut self, from: Address, JournalSlot { address, piece, index }: JournalSlot) {
        if self.backlog.relocate(piece, index, from, address) {
            self.segments_mut().retain(piece, index, address);
            self.segments_mut().release(from);
        }
    }

    /// Announces in the piece's record that the page in which slot `index` ends is going to be written again.
    /// Returns false if the piece no longer needs that.
    pub fn begin_rewrite(&mut self, id: PieceId, index: u32) -> bool {
        let is_needed = self.precedes_tail(id, index);
        if let Some(piece) = self.pieces.get_mut(&id).filter(|_| is_needed) {
            piece.rewriting = true;
            self.record(id);
        }
        is_needed
    }

    /// Notes that the journal has a durable copy of the piece's last destaged slot. Returns whether it is still needed.
    pub fn copied_for_rewrite(&mut self, slot: JournalSlot, now: Instant) -> bool {
        let is_needed = self.precedes_tail(slot.piece, slot.index);
        if is_needed {
            self.backlog.add(slot.piece, self.pieces[&slot.piece].spindle, slot.index, slot.address, now);
            self.segments_mut().retain(slot.piece, slot.index, slot.address);
        }
        is_needed
    }

    /// Notes that slots are durable on their spindle. Returns how many of them the piece still has.
    pub fn destaged(&mut self, id: PieceId, slots: Range<u32>, now: Instant) -> u32 {
        let Some(piece) = self.pieces.get_mut(&id).filter(|piece| piece.destaged == slots.start) else {
            return 0;
        };
        piece.destaged = slots.end.min(piece.length);
        // If another destage is sure to come, the last slot stays in the journal as the copy that it will need.
        piece.rewriting = shares_page(piece.destaged) && piece.destaged < piece.length;
        let (spindle, destaged, may_grow) = (piece.spindle, piece.destaged, piece.may_grow());
        let first_kept = destaged - u32::from(piece.rewriting);
        self.release_after_commit(spindle, |backlog| backlog.pop_destaged(id, first_kept, now));
        self.backlog.update_readiness(id, may_grow);
        self.record(id);
        destaged - slots.start
    }

    /// Frees the room of slots that no durable record needs any more.
    pub fn release_slots(&mut self, released: Vec<(DeviceId, Address)>) {
        if let Some(segments) = &mut self.segments {
            released.into_iter().for_each(|(_, address)| segments.release(address));
        }
    }

    /// Lists the live slots of a segment, in the order of their addresses.
    pub fn slots_in(&self, segment: u32) -> Vec<JournalSlot> {
        let Some(segments) = &self.segments else { return Vec::new() };
        let mut slots = Vec::new();
        for run in segments.runs_in(segment) {
            for (index, address) in self.backlog.addresses(run.piece, run.first..run.first + run.slots) {
                if address != Address::LOST && address.segment(&segments.geometry) == segment {
                    slots.push(JournalSlot { address, piece: run.piece, index });
                }
            }
        }
        slots.sort_unstable();
        slots.dedup();
        slots
    }

    /// Has the next commit log again the records of the segments that compaction is emptying. Otherwise it would take one
    /// more commit to free them.
    pub fn log_records_of(&mut self, victims: &[u32]) {
        let Some(segments) = &self.segments else { return };
        let records = victims.iter().flat_map(|&victim| segments.records_to_move(victim));
        let needed =
            Vec::from_iter(records.filter(|&(piece, spindle)| self.journal_needs_record(piece, spindle)));
        for (piece, spindle) in needed {
            self.unsaved.unlogged.entry(piece).or_insert(spindle);
        }
    }

    /// Frees the segments that are no longer needed, and has records logged again where that will free more.
    /// Returns whether there are any such records, and whether the membership is one of them.
    pub fn reclaim_segments(&mut self) -> (bool, bool) {
        let Some(mut segments) = self.segments.take() else { return (false, false) };
        let relog = segments.reclaim(
            |piece, spindle| self.journal_needs_record(piece, spindle),
            |piece, spindle| !self.unsaved.is_dirty(piece, spindle),
        );
        self.segments = Some(segments);
        for &(piece, spindle) in &relog.records {
            self.unsaved.unlogged.entry(piece).or_insert(spindle);
        }
        (relog.membership || !relog.records.is_empty(), relog.membership)
    }

    /// After a checkpoint, drops the records that no longer have to be logged.
    pub fn prune_unlogged(&mut self) {
        let mut unlogged = std::mem::take(&mut self.unsaved.unlogged);
        unlogged.retain(|&piece, &mut spindle| self.journal_needs_record(piece, spindle));
        self.unsaved.unlogged = unlogged;
    }

    fn pieces_in_journal(&self) -> Vec<PieceId> {
        let pieces = self.pieces_after(None).filter(|(_, it)| it.has_record() && it.destaged < it.length);
        pieces.map(|(id, _)| id).collect()
    }

    /// Has the records say what giving up the journal will cost.
    pub fn foresee_loss_of_journal(&mut self) {
        self.pieces_in_journal().into_iter().for_each(|id| self.mark_shortened(id));
    }

    /// Whether a piece would lose slots with the journal, and its record does not say so.
    pub fn has_unmarked_slots_in_journal(&self) -> bool {
        self.pieces_in_journal().into_iter().any(|id| self.has_lost_nothing(id))
    }

    /// Gives up the journal, with any slots that are only there, and starts an empty one if there is a device for it.
    pub fn replace_journal(&mut self, segments: Option<Segments>, deferred_frees: &mut DeferredFrees) {
        for id in self.pieces_in_journal() {
            self.lose_tail(id, self.pieces[&id].destaged, deferred_frees);
        }
        self.backlog = Backlog::new(segments.as_ref().map_or(0, Segments::nominal_slots));
        self.segments = segments;
        self.unsaved.released.clear();
        self.log_all_needed_records();
    }

    pub(super) fn log_all_needed_records(&mut self) {
        let pieces = self.pieces_after(None).map(|(id, piece)| (id, piece.spindle));
        let needed = pieces.filter(|&(id, spindle)| self.journal_needs_record(id, spindle));
        // A piece's own spindle comes last, and so wins over one that it has been deleted from.
        self.unsaved.unlogged = self.unsaved.all_dirty().chain(needed).collect();
    }

    /// Shortens a piece whose last slots are gone for good.
    pub(super) fn lose_tail(&mut self, id: PieceId, length: u32, deferred_frees: &mut DeferredFrees) {
        self.mark_shortened(id);
        self.fence(id);
        let piece = self.pieces.get_mut(&id).expect("only a piece that is here loses its tail");
        if piece.state != State::Sealed {
            (piece.length, piece.accepted) = (length, length);
        } else if !self.is_on_unloaded_spindle(&self.pieces[&id]) {
            self.seal_at(id, length, deferred_frees);
        }
    }

    pub(super) fn release_after_commit(
        &mut self,
        spindle: DeviceId,
        take: impl FnOnce(&mut Backlog) -> Vec<Address>,
    ) {
        self.unsaved.released.extend(take(&mut self.backlog).into_iter().map(|address| (spindle, address)));
    }

    /// Whether the journal must keep a piece's record. It keeps any record that the table lacks. It also
    /// keeps that of every piece that is unsealed or has slots in it, so that a node which starts without
    /// that piece's spindle loses none of them and knows what is missing.
    fn journal_needs_record(&self, id: PieceId, spindle: DeviceId) -> bool {
        let piece = self.pieces.get(&id).filter(|piece| piece.spindle == spindle && piece.has_record());
        piece.is_some_and(|piece| piece.state != State::Sealed || self.backlog.range_of(id).is_some())
            || self.unsaved.is_dirty(id, spindle)
    }

    fn precedes_tail(&self, id: PieceId, index: u32) -> bool {
        self.pieces.get(&id).is_some_and(|piece| piece.destaged == index + 1)
            && self.backlog.range_of(id).is_some_and(|tail| tail.start == index + 1)
    }

    fn segments_mut(&mut self) -> &mut Segments {
        self.segments.as_mut().expect("the journal is not replaced during a commit")
    }
}

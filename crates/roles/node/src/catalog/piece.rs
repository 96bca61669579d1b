//! A piece's state in memory.
//!
//! ```text
//! 0                destaged         length          accepted        capacity
//! | on its spindle | in the journal | on their way  | reserved      |
//! ```
//!
//! On its spindle, a piece is its slots one after another, from the start of a page.

use std::ops::Range;

use weir_core::PieceId;
use weir_core::compat::Added;
use weir_core::slot::{bytes_of, piece_bytes};

use crate::format::{DeviceId, PAGE, Record, Span, Spans};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// The piece takes appends.
    Open,
    /// The piece has been fenced, or was found after a restart. It can still take catch-up writes.
    Closed,
    /// The piece is being written by a put, and has no record yet.
    Unfinished,
    /// The last part of the put has arrived, and is not durable yet.
    Finishing,
    Sealed,
}

#[derive(Debug)]
pub struct Piece {
    pub spindle: DeviceId,
    pub spans: Spans,
    pub state: State,
    /// See [`Record::version`].
    pub version: u32,
    /// See [`Record::rewriting`].
    pub rewriting: bool,
    pub destaged: u32,
    pub length: u32,
    pub accepted: u32,
    pub capacity: u32,
    /// How many slots the writer has said to be durable on every copy.
    pub acknowledged: u32,
    /// If its seal, or until then its damage, is known to have cut off no slot, this is what its record can say of that.
    pub uncut: Option<Added<9, ()>>,
}

/// How many pages a piece of this many slots takes.
pub fn pages_for(slots: u32) -> u32 {
    (piece_bytes(slots) / PAGE) as u32
}

/// Whether the slot before this one ends within a page, which the two then share.
pub fn shares_page(index: u32) -> bool {
    !bytes_of(index).is_multiple_of(PAGE)
}

/// Translates bytes of spans that are laid end to end into bytes of their spindle's data pages.
pub fn locate(spans: impl Iterator<Item = Span>, bytes: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let mut span_end = 0;
    spans.filter_map(move |span| {
        let span_start = span_end;
        span_end += u64::from(span.pages) * PAGE;
        let (start, end) = (bytes.start.max(span_start), bytes.end.min(span_end));
        (start < end)
            .then(|| span.start * PAGE + (start - span_start)..span.start * PAGE + (end - span_start))
    })
}

impl Piece {
    pub fn new(spindle: DeviceId, spans: Spans, capacity: u32, state: State) -> Self {
        let (version, rewriting, destaged, length, accepted, acknowledged, uncut) = Default::default();
        Self {
            spindle,
            spans,
            state,
            version,
            rewriting,
            destaged,
            length,
            accepted,
            capacity,
            acknowledged,
            uncut,
        }
    }

    pub fn record(&self, piece: PieceId, damaged: bool) -> Record {
        let sealed = self.state == State::Sealed;
        Record {
            piece,
            version: self.version,
            capacity_slots: self.capacity,
            destaged_slots: self.destaged,
            sealed,
            damaged: damaged && (sealed || self.uncut.is_none()),
            rewriting: self.rewriting,
            spans: self.spans.clone(),
            provenance: Added::default(),
            uncut: self.uncut.unwrap_or_default(),
        }
    }

    /// Translates bytes of the piece into bytes of its spindle's data pages.
    pub fn locate(&self, bytes: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        locate(self.spans.iter().copied(), bytes)
    }

    /// Lowers the capacity, and returns the pages that are no longer needed.
    pub fn shrink(&mut self, capacity: u32) -> Spans {
        let (mut needed, mut freed) = (pages_for(capacity), Spans::new());
        self.capacity = capacity;
        self.spans.retain(|span| {
            let kept = span.pages.min(needed);
            if kept < span.pages {
                freed.push(Span { start: span.start + u64::from(kept), pages: span.pages - kept });
            }
            (span.pages, needed) = (kept, needed - kept);
            kept > 0
        });
        freed
    }

    pub fn has_record(&self) -> bool {
        !matches!(self.state, State::Unfinished | State::Finishing)
    }

    pub fn awaits_journal(&self) -> bool {
        self.has_record() && self.length < self.accepted
    }

    /// Whether waiting could make the next destage any larger.
    pub fn may_grow(&self) -> bool {
        self.awaits_journal() || self.state == State::Open && self.length < self.capacity
    }
}

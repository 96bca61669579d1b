//! What a node remembers of one piece.
//!
//! ```text
//! 0              drained          length          accepted        capacity
//! | on a spindle | in the journal | on their way  | reserved      |
//! ```

use std::ops::Range;

use smallvec::SmallVec;

pub type Spans = SmallVec<[Span; 1]>;

/// Consecutive slots of a piece that are consecutive on a spindle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub row: u32,
    pub first: u32,
    pub slots: u32,
    pub spindle: u16,
    pub start: u32,
}

impl Span {
    pub fn end(&self) -> u32 {
        self.first + self.slots
    }

    /// The part that holds these slots of the piece, which may be none.
    pub fn within(&self, slots: &Range<u32>) -> Span {
        let first = slots.start.clamp(self.first, self.end());
        let end = slots.end.clamp(first, self.end());
        Span { first, slots: end - first, start: self.start + (first - self.first), ..*self }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// Takes appends.
    Open,
    /// Fenced, or found after a restart. It can still be mended.
    Closed,
    /// Being put.
    Unfinished,
    /// Its last part has arrived, and is not durable yet.
    Finishing,
    Sealed,
}

#[derive(Debug)]
pub struct Piece {
    /// In order, without gaps, and at least one.
    pub spans: Spans,
    pub state: State,
    pub drained: u32,
    pub length: u32,
    pub accepted: u32,
    pub acknowledged: u32,
}

impl Piece {
    pub fn new(spans: Spans, state: State) -> Self {
        Self { spans, state, drained: 0, length: 0, accepted: 0, acknowledged: 0 }
    }

    pub fn capacity(&self) -> u32 {
        self.spans.last().map_or(0, Span::end)
    }

    pub fn span_at(&self, index: u32) -> Span {
        self.spans[self.spans.partition_point(|span| span.end() <= index)]
    }

    /// Where `slots` lie.
    pub fn spans_of(&self, slots: Range<u32>) -> impl Iterator<Item = Span> {
        let skipped = self.spans.partition_point(|span| span.end() <= slots.start);
        self.spans[skipped..].iter().map(move |span| span.within(&slots)).take_while(|span| span.slots > 0)
    }

    pub fn is_in_table(&self) -> bool {
        !matches!(self.state, State::Unfinished | State::Finishing)
    }

    pub fn awaits_journal(&self) -> bool {
        self.is_in_table() && self.length < self.accepted
    }

    /// Whether waiting could make the next drain any larger.
    pub fn may_grow(&self) -> bool {
        self.awaits_journal() || self.state == State::Open && self.length < self.capacity()
    }
}

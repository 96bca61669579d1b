//! Piece identifiers, which are never reused and are recorded before the piece is written.
//!
//! Each term issues one run, whose end is committed along with whatever uses it. The run starts a random way
//! beyond all earlier ones. So a store that has been rolled back neither claims the identifiers that were issued
//! after it, nor goes on to issue them again.

use std::collections::BTreeMap;

use rand::Rng;
use weir_core::PieceId;

use crate::context::Context;
use crate::records::Key;

/// This leaves room for 2^25 terms.
const MAX_GAP: u64 = 1 << 40;

pub struct PieceIds {
    earlier: BTreeMap<PieceId, PieceId>,
    first: PieceId,
    next: PieceId,
    saved: PieceId,
}

impl PieceIds {
    pub fn new(earlier: BTreeMap<PieceId, PieceId>, floor: PieceId, rng: &mut impl Rng) -> Self {
        let end = earlier.values().fold(floor, |highest, &end| highest.max(end));
        let first = PieceId(end.0 + rng.random_range(1..=MAX_GAP));
        Self { earlier, first, next: first, saved: first }
    }

    pub fn issue(&mut self) -> PieceId {
        self.next.0 += 1;
        PieceId(self.next.0 - 1)
    }

    pub fn issue_below(&mut self, end: PieceId) {
        self.next = self.next.max(end);
    }

    /// Returns an identifier above all that have been issued.
    pub fn next(&self) -> PieceId {
        self.next
    }

    /// Ends this term's run, and begins another above `floor`.
    pub fn skip_to(&mut self, cx: &mut Context, floor: PieceId) {
        self.save(cx);
        self.earlier.insert(self.first, self.next);
        *self = Self::new(std::mem::take(&mut self.earlier), floor, &mut cx.rng);
    }

    pub fn was_issued(&self, piece: PieceId) -> bool {
        (self.first..self.next).contains(&piece)
            || self.earlier.range(..=piece).next_back().is_some_and(|(_, &end)| piece < end)
    }

    pub fn save(&mut self, cx: &mut Context) {
        if std::mem::replace(&mut self.saved, self.next) != self.next {
            cx.put(Key::Issued(self.first), &self.next);
        }
    }
}

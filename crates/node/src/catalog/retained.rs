//! Large appends that stay in memory while they are in the journal, so that a destage need not read them back.
//!
//! These are only second copies. Whatever is not here is read from the journal.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use weir_core::PieceId;
use weir_core::slot;

/// A smaller append may share its buffer with other messages, which it would keep in memory too.
const MIN_RUN_SLOTS: u32 = 16;
/// About 32 MiB. Once that is reached, new appends are left out, since the old ones are destaged first.
const MAX_SLOTS: u32 = 8192;

/// Consecutive plain slots of a piece.
#[derive(Clone)]
pub struct RetainedRun {
    pub first: u32,
    pub slots: Bytes,
}

impl RetainedRun {
    pub fn end(&self) -> u32 {
        self.first + slot::count(&self.slots)
    }

    fn within(&self, wanted: &Range<u32>) -> Option<Self> {
        let (first, end) = (self.first.max(wanted.start), self.end().min(wanted.end));
        (first < end)
            .then(|| Self { first, slots: slot::slice(&self.slots, first - self.first, end - first) })
    }
}

#[derive(Default)]
pub struct Retained {
    /// Each piece's runs are in order, and may have gaps between them.
    pieces: FxHashMap<PieceId, VecDeque<RetainedRun>>,
    slots: u32,
}

impl Retained {
    /// Keeps a run that follows all others of its piece, if it is large and there is room.
    pub fn offer(&mut self, piece: PieceId, run: RetainedRun) {
        let count = slot::count(&run.slots);
        if count >= MIN_RUN_SLOTS && self.slots + count <= MAX_SLOTS {
            let runs = self.pieces.entry(piece).or_default();
            assert!(runs.back().is_none_or(|last| last.end() <= run.first), "runs are retained in order");
            runs.push_back(run);
            self.slots += count;
        }
    }

    /// What is here of the `wanted` slots, in order.
    pub fn find(&self, piece: PieceId, wanted: Range<u32>) -> impl Iterator<Item = RetainedRun> {
        self.pieces.get(&piece).into_iter().flatten().filter_map(move |run| run.within(&wanted))
    }

    /// Drops a piece's slots outside `kept`, and any run that this leaves small.
    pub fn keep_only(&mut self, piece: PieceId, kept: Range<u32>) {
        for run in self.pieces.remove(&piece).into_iter().flatten() {
            self.slots -= slot::count(&run.slots);
            run.within(&kept).into_iter().for_each(|rest| self.offer(piece, rest));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PIECE: PieceId = PieceId(1);

    /// Each slot is filled with the low byte of its index.
    fn run(indices: Range<u32>) -> RetainedRun {
        let first = indices.start;
        let slots: Vec<_> = indices.map(|index| [index as u8; slot::SLOT_BYTES]).collect();
        RetainedRun { first, slots: slots.concat().into() }
    }

    fn found(retained: &Retained, wanted: Range<u32>) -> Vec<(u32, u32)> {
        let check = |it: &RetainedRun| assert!(it.slots == run(it.first..it.end()).slots);
        retained.find(PIECE, wanted).inspect(check).map(|it| (it.first, it.end())).collect()
    }

    #[test]
    fn large_runs_are_found_until_they_leave_the_journal() {
        let mut retained = Retained::default();
        [0..100, 100..101, 101..200].into_iter().for_each(|indices| retained.offer(PIECE, run(indices)));
        assert_eq!(found(&retained, 50..150), [(50, 100), (101, 150)]);
        retained.keep_only(PIECE, 90..180);
        assert_eq!(found(&retained, 0..200), [(101, 180)]);
        retained.keep_only(PIECE, 0..0);
        assert!(retained.slots == 0 && retained.pieces.is_empty());
    }

    #[test]
    fn memory_is_bounded() {
        let mut retained = Retained::default();
        retained.offer(PIECE, run(0..MAX_SLOTS));
        retained.offer(PIECE, run(MAX_SLOTS..MAX_SLOTS + 100));
        assert_eq!(found(&retained, MAX_SLOTS - 1..u32::MAX), [(MAX_SLOTS - 1, MAX_SLOTS)]);
    }
}

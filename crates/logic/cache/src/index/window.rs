//! The runs in one stretch of one piece, packed and in order.

use std::ops::Range;

use super::chunked::Chunked;
use crate::run::{Key, Origin, Packed, Run, WINDOW_SLOTS};

pub struct Window {
    /// The window's piece and its first slot.
    key: Key,
    runs: Chunked<Packed>,
    /// No run has ever ended later than this, counted from the first slot.
    span: u32,
    /// The slots of all its runs.
    pub slots: u32,
    /// Whether it has had a kept run since this was last cleared.
    pub may_keep: bool,
}

impl Window {
    pub fn key_for((piece, index): Key) -> Key {
        (piece, index - index % WINDOW_SLOTS)
    }

    pub fn new(key: Key) -> Self {
        Self { key, runs: Chunked::default(), span: 1, slots: 0, may_keep: false }
    }

    pub fn len(&self) -> usize {
        self.runs.len()
    }

    pub fn get(&self, nth: usize) -> Run {
        self.runs[nth].unpack(self.key)
    }

    /// The positions of the runs that have any of `slots`.
    pub fn overlapping(&self, slots: &Range<u32>) -> Range<usize> {
        let from = self.first_ending_after(slots.start);
        let overlaps = |&nth: &usize| self.key.1 + self.runs[nth].offset() < slots.end;
        from..from + (from..self.runs.len()).take_while(overlaps).count()
    }

    pub fn set(&mut self, nth: usize, run: Run) {
        self.may_keep |= run.origin == Origin::Kept;
        self.runs[nth] = Packed::new(run);
    }

    pub fn insert(&mut self, run: Run) {
        self.span = self.span.max(run.end() - self.key.1);
        self.may_keep |= run.origin == Origin::Kept;
        self.runs.insert(self.first_ending_after(run.first), Packed::new(run));
    }

    /// Appends a run, which must lie after all the others.
    pub fn push(&mut self, run: Run) {
        self.span = self.span.max(run.end() - self.key.1);
        self.may_keep |= run.origin == Origin::Kept;
        self.runs.push(Packed::new(run));
    }

    pub fn remove(&mut self, positions: Range<usize>) {
        self.runs.remove(positions);
    }

    pub fn first_ending_after(&self, index: u32) -> usize {
        // Runs tend to be spread evenly over the part of a window that the piece fills.
        let guess = index.saturating_sub(self.key.1) as usize * self.runs.len() / self.span as usize;
        self.runs.partition_point(guess, |run| self.key.1 + run.offset() + run.slots() <= index)
    }
}

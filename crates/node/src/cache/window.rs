//! The runs in one stretch of one piece, packed and in order.

use std::ops::Range;

use super::chunked::Chunked;
use super::fading::{TICKS_PER_HALF_LIFE, Tick};
use super::run::{Key, Packed, Run, WINDOW_SLOTS};

pub struct Window {
    /// Its piece and its first slot.
    key: Key,
    epoch: Tick,
    runs: Chunked<Packed>,
}

impl Window {
    pub fn key_for(run_key: Key) -> Key {
        (run_key.0, run_key.1 - run_key.1 % WINDOW_SLOTS)
    }

    pub fn new(key: Key) -> Self {
        Self { key, epoch: 0, runs: Chunked::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.runs.len() == 0
    }

    pub fn get(&self, nth: usize) -> Run {
        self.runs[nth].unpack(self.key, self.epoch)
    }

    /// The position of the run that has `index`.
    pub fn position(&self, index: u32) -> Option<usize> {
        let nth = self.first_ending_after(index);
        (nth < self.runs.len() && self.first_of(&self.runs[nth]) <= index).then_some(nth)
    }

    /// The positions of the runs that have any of `slots`.
    pub fn overlapping(&self, slots: &Range<u32>) -> Range<usize> {
        let from = self.first_ending_after(slots.start);
        let overlaps = |&nth: &usize| self.first_of(&self.runs[nth]) < slots.end;
        from..from + (from..self.runs.len()).take_while(overlaps).count()
    }

    pub fn set(&mut self, nth: usize, run: Run) {
        self.runs[nth] = self.pack(run);
    }

    pub fn insert(&mut self, run: Run) {
        let packed = self.pack(run);
        self.runs.insert(self.first_ending_after(run.first), packed);
    }

    pub fn remove(&mut self, positions: Range<usize>) {
        self.runs.remove(positions);
    }

    fn first_of(&self, run: &Packed) -> u32 {
        self.key.1 + u32::from(run.offset)
    }

    fn first_ending_after(&self, index: u32) -> usize {
        self.runs.partition_point(|run| self.first_of(run) + u32::from(run.slots()) <= index)
    }

    /// Moves the epoch up if the run's heat is too new for it, which happens at most once a tick.
    fn pack(&mut self, run: Run) -> Packed {
        let epoch = run.heated_at.saturating_sub(TICKS_PER_HALF_LIFE - 1);
        if epoch > self.epoch {
            for nth in 0..self.runs.len() {
                self.runs[nth] = Packed::new(self.get(nth), epoch);
            }
            self.epoch = epoch;
        }
        Packed::new(run, self.epoch)
    }
}

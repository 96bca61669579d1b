//! A spindle's free space, as runs of pages that can be looked up by position or by size.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

#[derive(Default)]
pub struct FreeRuns {
    by_start: BTreeMap<u64, u64>,
    by_size: BTreeSet<(u64, u64)>,
    total: u64,
}

impl FreeRuns {
    pub fn new(pages: u64) -> Self {
        let mut free = Self::default();
        free.insert(0..pages);
        free
    }

    pub fn total(&self) -> u64 {
        self.total
    }

    pub fn longest(&self) -> Option<Range<u64>> {
        self.by_size.last().map(|&(size, start)| start..start + size)
    }

    /// Takes `pages` from the smallest run that has them, or else all of the longest run. Space that has
    /// never been used is one long run, so it goes last, and a sparse file stays small.
    pub fn take(&mut self, pages: u64) -> Range<u64> {
        let best = self.by_size.range((pages, 0)..).next().or(self.by_size.last());
        let taken = best.map_or(0..0, |&(size, start)| start..start + size.min(pages));
        self.claim(taken.clone());
        taken
    }

    /// Takes exactly `run`, if all of it is free.
    pub fn claim(&mut self, run: Range<u64>) -> bool {
        match self.by_start.range(..=run.start).next_back() {
            _ if run.is_empty() => true,
            Some((&start, &end)) if end >= run.end => {
                self.remove(start..end);
                self.insert(start..run.start);
                self.insert(run.end..end);
                true
            }
            _ => false,
        }
    }

    pub fn give_back(&mut self, mut run: Range<u64>) {
        if run.is_empty() {
            return;
        }
        if let Some((&start, &end)) = self.by_start.range(..run.end).next_back() {
            assert!(end <= run.start, "{run:?} is freed twice");
            if end == run.start {
                self.remove(start..end);
                run.start = start;
            }
        }
        if let Some(&end) = self.by_start.get(&run.end) {
            self.remove(run.end..end);
            run.end = end;
        }
        self.insert(run);
    }

    fn insert(&mut self, run: Range<u64>) {
        if !run.is_empty() {
            self.by_start.insert(run.start, run.end);
            self.by_size.insert((run.end - run.start, run.start));
            self.total += run.end - run.start;
        }
    }

    fn remove(&mut self, run: Range<u64>) {
        self.by_start.remove(&run.start);
        self.by_size.remove(&(run.end - run.start, run.start));
        self.total -= run.end - run.start;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holes_are_filled_before_fresh_space_and_merge_when_freed() {
        let mut free = FreeRuns::new(100);
        let runs = [10, 10, 10].map(|pages| free.take(pages));
        free.give_back(runs[1].clone());
        assert_eq!(free.take(4), 10..14);
        assert!(!free.claim(13..15));
        assert_eq!(free.take(90), 30..100);
        for run in [0..10, 30..100, 20..30, 10..14] {
            free.give_back(run);
        }
        assert_eq!(free.longest(), Some(0..100));
    }
}

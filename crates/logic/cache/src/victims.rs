//! Finds the runs to evict. The index has no memory for an order, so it evicts the coldest of a random
//! sample.

use std::collections::VecDeque;

use rand::Rng;
use rand::rngs::SmallRng;

use crate::index::Index;
use crate::priority::Level;
use crate::run::{Key, Run};

/// The coldest few of each sample are evicted, so a victim is among the coldest 3% of the cache.
const SAMPLE: usize = 128;
const VICTIMS_PER_SAMPLE: usize = 4;
const MAX_DEMOTED: usize = 8192;

pub struct Victims {
    rng: SmallRng,
    /// The coldest runs of the last sample, with the next victim last. Each counts only if it is still in the
    /// index and unchanged.
    coldest: Vec<Run>,
    /// Runs whose data has moved elsewhere, which go before all others on the same condition.
    demoted: VecDeque<Run>,
}

impl Victims {
    pub fn new(rng: SmallRng) -> Self {
        Self { rng, coldest: Vec::new(), demoted: VecDeque::new() }
    }

    /// Returns the run to evict next. It stays the next until it is evicted, read, or
    /// [forgotten](Self::forget_sample).
    pub fn next(&mut self, index: &Index, level_of: impl Fn(&Run) -> Level) -> Option<Run> {
        let is_unchanged = |run: &Run| index.overlapping(run.piece, run.indices())[..] == [*run];
        while let Some(&run) = self.demoted.front() {
            if is_unchanged(&run) {
                return Some(run);
            }
            self.demoted.pop_front();
        }
        while let Some(&run) = self.coldest.last() {
            if is_unchanged(&run) {
                return Some(run);
            }
            self.coldest.pop();
        }
        self.coldest.extend(index.draw::<SAMPLE>(&mut self.rng)?.into_iter().filter(|run| !run.is_filling));
        if self.coldest.len() > VICTIMS_PER_SAMPLE {
            self.coldest.select_nth_unstable_by_key(VICTIMS_PER_SAMPLE, &level_of);
            self.coldest.truncate(VICTIMS_PER_SAMPLE);
        }
        self.coldest.sort_unstable_by_key(|run| -level_of(run));
        self.coldest.last().copied()
    }

    pub fn forget_sample(&mut self) {
        self.coldest.clear();
    }

    pub fn demote(&mut self, run: Run) {
        if self.demoted.len() == MAX_DEMOTED {
            self.demoted.pop_front();
        }
        self.demoted.push_back(run);
    }

    /// Returns a typical victim: a slot of the coldest run in a small sample, among those for which
    /// `level_of` has an answer.
    pub fn typical(&mut self, index: &Index, level_of: impl Fn(&Run) -> Option<Level>) -> Option<Key> {
        let sample = index.draw::<{ SAMPLE / VICTIMS_PER_SAMPLE }>(&mut self.rng)?;
        let (_, run) =
            sample.iter().filter_map(|run| Some((level_of(run)?, run))).min_by_key(|pair| pair.0)?;
        Some((run.piece, self.rng.random_range(run.indices())))
    }
}

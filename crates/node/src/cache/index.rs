//! Which slots are in which berths of the cache file. It lives in memory only.
//!
//! An entry is a run of slots that are consecutive both in their piece and in the file, so that a granule
//! costs one entry and one request.

use std::collections::BTreeMap;
use std::ops::Range;

use smallvec::SmallVec;
use weir_core::{Heat, PieceId};

use crate::free_runs::FreeRuns;

/// A run is evicted whole, so it is kept to the size of the largest granule.
pub const MAX_RUN_SLOTS: u32 = 32;

pub type Key = (PieceId, u32);

#[derive(Clone, Copy, Debug)]
pub struct Run {
    pub piece: PieceId,
    pub first: u32,
    pub berth: u32,
    pub slots: u8,
    /// Its berths have not been written yet.
    pub filling: bool,
    pub heat: Heat,
    /// When `heat` was true, in the cache's ticks.
    pub heated_at: u32,
}

impl Run {
    pub fn key(&self) -> Key {
        (self.piece, self.first)
    }

    pub fn end(&self) -> u32 {
        self.first + u32::from(self.slots)
    }

    fn within(&self, slots: Range<u32>) -> Run {
        let first = slots.start.clamp(self.first, self.end());
        let end = slots.end.clamp(first, self.end());
        Run { first, slots: (end - first) as u8, berth: self.berth + (first - self.first), ..*self }
    }
}

pub struct Index {
    /// Dense, so that a victim can be drawn at random.
    runs: Vec<Run>,
    positions: BTreeMap<Key, u32>,
    free: FreeRuns,
}

impl Index {
    pub fn new(berths: u32) -> Self {
        Self { runs: Vec::new(), positions: BTreeMap::new(), free: FreeRuns::new(berths) }
    }

    pub fn runs(&self) -> &[Run] {
        &self.runs
    }

    pub fn free_berths(&self) -> u32 {
        self.free.total()
    }

    pub fn run_at(&mut self, piece: PieceId, index: u32) -> Option<&mut Run> {
        let (_, &position) = self.positions.range(..=(piece, index)).next_back()?;
        Some(&mut self.runs[position as usize]).filter(|run| run.piece == piece && index < run.end())
    }

    /// The runs that have any of `slots`, in order.
    pub fn overlapping(&self, piece: PieceId, slots: Range<u32>) -> SmallVec<[Run; 4]> {
        let near = (piece, slots.start.saturating_sub(MAX_RUN_SLOTS))..(piece, slots.end.max(slots.start));
        let near = self.positions.range(near).map(|(_, &position)| self.runs[position as usize]);
        near.filter(|run| run.end() > slots.start).collect()
    }

    /// Finds berths for as many of `like`'s slots as lie together. There must be a free one.
    pub fn place(&mut self, like: Run) -> Run {
        let berths = self.free.take(like.slots.into());
        assert!(!berths.is_empty(), "the cache is full");
        let run = Run { berth: berths.start, slots: berths.len() as u8, ..like };
        self.insert(run);
        run
    }

    /// Frees the berths of `slots`. A run that has others too is cut down, or in two.
    pub fn remove(&mut self, piece: PieceId, slots: Range<u32>) {
        for run in self.overlapping(piece, slots.clone()) {
            let position = self.positions.remove(&run.key()).expect("it was just found");
            self.runs.swap_remove(position as usize);
            if let Some(moved) = self.runs.get(position as usize) {
                self.positions.insert(moved.key(), position);
            }
            let freed = run.within(slots.clone());
            self.free.give_back(freed.berth..freed.berth + u32::from(freed.slots));
            self.insert(run.within(0..slots.start));
            self.insert(run.within(slots.end..u32::MAX));
        }
    }

    fn insert(&mut self, run: Run) {
        if run.slots > 0 {
            self.positions.insert(run.key(), self.runs.len() as u32);
            self.runs.push(run);
        }
    }
}

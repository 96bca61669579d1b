//! Chooses what a map gives up when memory is short. Nothing here does I/O.
//!
//! Each [`Part`] has a clock of its own. A round takes the same number of steps however large the map is, so maps that
//! take steps in turn age alike, and eviction can stop as soon as it has made room.

use std::ops::{Add, Index};

use super::{BlockMap, PAGE_MEMORY_BYTES, PageKey, leaves_of};

pub const STEPS_PER_ROUND: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    Leaves,
    Indexes,
    Excerpts,
}

impl Part {
    pub const ALL: [Part; 3] = [Part::Leaves, Part::Indexes, Part::Excerpts];
}

/// The bytes that each [`Part`] takes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Memory([u64; Part::ALL.len()]);

impl Memory {
    pub fn total(self) -> u64 {
        self.0.iter().sum()
    }
}

impl Index<Part> for Memory {
    type Output = u64;

    fn index(&self, part: Part) -> &u64 {
        &self.0[part as usize]
    }
}

impl Add for Memory {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(Part::ALL.map(|part| self[part] + other[part]))
    }
}

/// What is left of one round of a clock.
#[derive(Default)]
pub(super) struct Round {
    steps: usize,
    visits: usize,
    /// The pages to visit. Excerpts are in order, and need no list.
    pages: Vec<PageKey>,
}

impl BlockMap {
    pub fn memory(&self) -> Memory {
        let [leaves, indexes] = [self.pages.len() - self.index_count, self.index_count];
        Memory([
            leaves as u64 * PAGE_MEMORY_BYTES,
            indexes as u64 * PAGE_MEMORY_BYTES,
            self.excerpts.memory_bytes(),
        ])
    }

    /// Takes one step of a part's clock, which drops what was not used since the round before. A leaf that goes leaves
    /// an [excerpt](super::excerpts).
    pub fn step_clock(&mut self, part: Part) {
        let mut round = std::mem::take(&mut self.rounds[part as usize]);
        if round.steps == 0 {
            round = self.new_round(part);
        }
        let count = round.visits / round.steps;
        (round.visits, round.steps) = (round.visits - count, round.steps - 1);
        match part {
            Part::Excerpts => self.excerpts.age(count),
            _ => round.pages.drain(round.visits..).for_each(|key| self.evict_if_unused(key)),
        }
        match round.steps {
            0 => self.pages.shrink_to(2 * self.pages.len()),
            _ => self.rounds[part as usize] = round,
        }
    }

    /// Drops all excerpts, and the pages that can be read again and were not used since the last call.
    pub fn evict_unused(&mut self) {
        for part in [Part::Leaves, Part::Indexes] {
            self.rounds[part as usize] = Round::default();
            (0..STEPS_PER_ROUND).for_each(|_| self.step_clock(part));
        }
        self.excerpts = Default::default();
    }

    fn new_round(&self, part: Part) -> Round {
        if part == Part::Excerpts {
            return Round { steps: STEPS_PER_ROUND, visits: self.excerpts.len(), pages: Vec::new() };
        }
        let is_in_part = |key: &PageKey| key.leaf().is_some() == (part == Part::Leaves);
        let pages = Vec::from_iter(self.pages.keys().copied().filter(is_in_part));
        Round { steps: STEPS_PER_ROUND, visits: pages.len(), pages }
    }

    fn evict_if_unused(&mut self, key: PageKey) {
        let is_needed = |leaf| {
            self.pins.contains(leaf) || key.leaf().is_none() && self.pages.contains_key(&PageKey::Leaf(leaf))
        };
        if self.pages.get(&key).is_none_or(|page| page.recently_used.take())
            || self.changed.contains(&key)
            || self.unstored.contains_key(&key)
            || leaves_of(&key.blocks()).any(is_needed)
        {
            return;
        }
        if let (Some(page), Some(leaf)) = (self.remove_page(key), key.leaf()) {
            self.excerpts.keep(leaf, &page.entries, page.marks);
        }
    }
}

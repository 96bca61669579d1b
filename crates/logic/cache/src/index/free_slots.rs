//! The bitmap of the cache's free slots. With a bit for each, its cost is the same however they are
//! scattered.
//!
//! A hole is a stretch of free slots within one word of the bitmap. A tree above the words says which lengths
//! of hole lie under each of its nodes, so the best fit is found in one descent.

use std::ops::Range;

use crate::run::MAX_RUN_SLOTS;

const WORD: u32 = u64::BITS;
const FANOUT: usize = 8;

/// Bit `n - 1` stands for holes of `n` slots. The last stands for longer ones too.
type Lengths = u8;

pub struct FreeSlots {
    /// A set bit is a slot in use, so the words of a cache that has not filled yet need not be resident.
    words: Vec<u64>,
    /// The levels of the tree, from the one just above the words to the root.
    levels: Vec<Vec<Lengths>>,
    total: u32,
    size: u32,
    /// Where the last slots that were taken end.
    last_end: u32,
}

impl FreeSlots {
    pub fn new(slots: u32) -> Self {
        let mut words = vec![0; (slots / WORD) as usize + 1];
        words[(slots / WORD) as usize] = !0 << (slots % WORD);
        Self { levels: levels_above(&words), words, total: slots, size: slots, last_end: 0 }
    }

    pub fn total(&self) -> u32 {
        self.total
    }

    /// Whether these slots are all free, and lie in one word.
    pub fn are_free(&self, first: u32, count: u32) -> bool {
        let used = self.words.get((first / WORD) as usize).filter(|_| first % WORD + count <= WORD);
        used.is_some_and(|used| used & bits(first % WORD, count) == 0)
    }

    /// Takes `slots` from the shortest hole that has them, or else all of the longest. Among equals it is the
    /// first, so a sparse file stays small.
    ///
    /// While a quarter of the cache is free, it takes them from where it left off or from the longest hole, so that
    /// slots which arrive together are written together.
    pub fn take(&mut self, slots: u32) -> Option<Range<u32>> {
        let (is_ample, next) = (self.total > self.size / 4, self.last_end);
        if is_ample && self.are_free(next, slots) {
            return Some(self.take_at(next, slots));
        }
        let all = self.levels.last()?[0];
        let long_enough = if is_ample { 0 } else { all & !(length_bit(slots) - 1) };
        let best = 1 << if long_enough == 0 { all.checked_ilog2()? } else { long_enough.trailing_zeros() };

        let mut first = 0;
        for level in self.levels.iter().rev() {
            first = (first + level[first..].iter().position(|lengths| lengths & best != 0)?) * FANOUT;
        }
        let (word, hole) = (first..).zip(&self.words[first..]).find_map(|(word, &used)| {
            Some((word, holes_in(used).find(|hole| length_bit(hole.end - hole.start) == best)?))
        })?;
        Some(self.take_at(word as u32 * WORD + hole.start, slots.min(hole.end - hole.start)))
    }

    fn take_at(&mut self, first: u32, count: u32) -> Range<u32> {
        let word = (first / WORD) as usize;
        self.set(word, self.words[word] | bits(first % WORD, count));
        (self.total, self.last_end) = (self.total - count, first + count);
        first..first + count
    }

    /// Has the processor fetch the bits of these slots side by side, which is far quicker than one at a time.
    pub fn fetch_ahead(&self, slots: impl Iterator<Item = u32>) {
        std::hint::black_box(
            slots.filter_map(|slot| self.words.get((slot / WORD) as usize)).fold(0, |all, word| all | word),
        );
    }

    /// Takes these very slots, if all are free and lie in one word. The tree is left as it was, which makes this
    /// quick, so [`Self::rebuild_tree`] must be called before the next [`Self::take`].
    pub fn claim(&mut self, first: u32, count: u32) -> bool {
        let are_free = self.are_free(first, count);
        if are_free {
            self.words[(first / WORD) as usize] |= bits(first % WORD, count);
            self.total -= count;
        }
        are_free
    }

    pub fn rebuild_tree(&mut self) {
        self.levels = levels_above(&self.words);
    }

    /// Frees all or part of what one call took.
    pub fn give_back(&mut self, slots: Range<u32>) {
        if slots.is_empty() {
            return;
        }
        let (word, count) = ((slots.start / WORD) as usize, slots.end - slots.start);
        let freed = bits(slots.start % WORD, count);
        assert_eq!((self.words[word] & freed).count_ones(), count, "{slots:?} is freed twice");
        self.set(word, self.words[word] & !freed);
        self.total += count;
    }

    fn set(&mut self, word: usize, used: u64) {
        self.words[word] = used;
        let (mut node, mut lengths) = (word / FANOUT, lengths_in(siblings(&self.words, word)));
        for level in &mut self.levels {
            if std::mem::replace(&mut level[node], lengths) == lengths {
                break;
            }
            (node, lengths) = (node / FANOUT, union(siblings(level, node)));
        }
    }
}

fn levels_above(words: &[u64]) -> Vec<Vec<Lengths>> {
    let mut levels = vec![words.chunks(FANOUT).map(lengths_in).collect::<Vec<_>>()];
    while let Some(top) = levels.last().filter(|top| top.len() > 1) {
        levels.push(top.chunks(FANOUT).map(union).collect());
    }
    levels
}

fn siblings<T>(level: &[T], node: usize) -> &[T] {
    let first = node - node % FANOUT;
    &level[first..level.len().min(first + FANOUT)]
}

fn bits(first: u32, count: u32) -> u64 {
    (!0 >> (WORD - count)) << first
}

fn length_bit(slots: u32) -> Lengths {
    1 << (slots.min(MAX_RUN_SLOTS) - 1)
}

fn holes_in(used: u64) -> impl Iterator<Item = Range<u32>> {
    let mut free = !used;
    std::iter::from_fn(move || {
        let start = free.trailing_zeros();
        let length = free.checked_shr(start)?.trailing_ones();
        free &= !bits(start, length);
        Some(start..start + length)
    })
}

fn lengths_in(words: &[u64]) -> Lengths {
    words.iter().flat_map(|&used| holes_in(used)).fold(0, |all, hole| all | length_bit(hole.end - hole.start))
}

fn union(lengths: &[Lengths]) -> Lengths {
    lengths.iter().fold(0, |all, some| all | some)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shortest_hole_that_fits_is_taken_and_failing_that_the_longest() {
        let mut free = FreeSlots::new(10_001);
        while free.take(8).is_some() {}
        assert_eq!(free.total(), 0);
        for hole in [8..16, 16..20, 700..703, 9_000..9_005, 10_000..10_001] {
            free.give_back(hole);
        }
        let taken = [4, 8, 8, 8, 1, 1, 1].map(|slots| free.take(slots));
        let expected = [9_000..9_004, 8..16, 16..20, 700..703, 9_004..9_005, 10_000..10_001].map(Some);
        assert_eq!((&taken[..6], &taken[6]), (&expected[..], &None));
    }
}

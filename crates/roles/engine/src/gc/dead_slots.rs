//! Remembers which slots of the log have died under this owner, so that a flush need not read them. Nothing here does I/O.
//!
//! A slot that is not listed may be dead too. The map is asked about all that a flush reads.

use rustc_hash::FxHashMap;
use weir_core::{ExtentNumber, Location};

/// It has a bit for each slot of an extent, up to the last that has died.
#[derive(Default)]
pub struct DeadSlots(FxHashMap<ExtentNumber, Vec<u64>>);

fn bit_of(at: Location) -> (usize, u64) {
    ((at.slot() / u64::BITS) as usize, 1 << (at.slot() % u64::BITS))
}

impl DeadSlots {
    pub fn insert(&mut self, at: Location) {
        let (words, (nth, bit)) = (self.0.entry(at.extent()).or_default(), bit_of(at));
        words.resize(words.len().max(nth + 1), 0);
        words[nth] |= bit;
    }

    /// Returns the numbers of the other slots, among so many from `first` on.
    pub fn others_among(&self, first: Location, count: u32) -> Vec<u32> {
        let words = self.0.get(&first.extent()).map_or(&[][..], Vec::as_slice);
        let is_dead = |(nth, bit): (usize, u64)| words.get(nth).is_some_and(|word| word & bit != 0);
        (0..count).map(|nth| first.plus(nth)).filter(|&at| !is_dead(bit_of(at))).map(Location::slot).collect()
    }

    pub fn retain(&mut self, exists: impl Fn(ExtentNumber) -> bool) {
        self.0.retain(|&extent, _| exists(extent));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_slots_that_have_died_in_that_extent_are_left_out() {
        let (mut dead, at) = (DeadSlots::default(), |extent, slot| Location::new(ExtentNumber(extent), slot));
        [at(1, 63), at(1, 64), at(1, 0), at(2, 65)].into_iter().for_each(|it| dead.insert(it));
        assert_eq!(dead.others_among(at(1, 62), 5), [62, 65, 66]);
        assert_eq!(dead.others_among(at(1, 127), 2), [127, 128]);
        assert_eq!(dead.others_among(at(3, 63), 2), [63, 64]);
    }
}

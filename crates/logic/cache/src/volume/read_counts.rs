//! Counts the recent reads of the most read granules of a gateway's volumes.
//!
//! It is a table of fixed size that keeps the highest counts and forgets the rest. Each entry has a fingerprint of
//! its granule, so however large the working set is, a granule that was never read is almost never taken for hot.

use std::ops::Range;

use weir_core::{Heat, VolumeId};

use super::GRANULE_BLOCKS;
use super::clustering::Evidence;

/// A granule may be in any entry of one set, and a set is one line of the processor's cache.
const WAYS: usize = 16;
const COUNT_BITS: u32 = u8::BITS;
const MAX_COUNT: u32 = Heat::HOTTEST.reads() as u32;

/// An entry holds a fingerprint in its high bits and a count in its low ones. It is free if the count is
/// zero.
type Entry = u32;

pub struct ReadCounts {
    sets: Vec<[Entry; WAYS]>,
    /// How far the periodic halving of the counts has come, in sets.
    hand: f64,
    /// What the counts have shown of all volumes together.
    pub(super) clustering: Evidence,
}

impl ReadCounts {
    pub fn new(bytes: u64) -> Self {
        // Zeroed memory is not resident until it is written.
        Self {
            sets: vec![[0; WAYS]; (bytes as usize / size_of::<[Entry; WAYS]>()).max(64)],
            hand: 0.0,
            clustering: Evidence::default(),
        }
    }

    /// Returns the heat of a block's granule, which is [`Heat::UNREAD`] if no read of it is remembered.
    pub fn heat_of(&self, volume: VolumeId, block: u64) -> Heat {
        let (set, fingerprint) = self.place_of(volume, block / GRANULE_BLOCKS);
        let found = self.sets[set].iter().find(|&&entry| entry >> COUNT_BITS == fingerprint);
        Heat::of_reads(found.map_or(0, |&entry| entry as u8))
    }

    /// Counts a read, and returns whether any of its granules had none before.
    pub fn count_read(&mut self, volume: VolumeId, granules: Range<u64>) -> bool {
        let mut is_new = false;
        for granule in granules {
            let entry = self.entry(volume, granule);
            is_new |= *entry as u8 == 0;
            *entry += u32::from(u32::from(*entry as u8) < MAX_COUNT);
        }
        is_new
    }

    /// Raises the count of a block's granule to the heat that a node has reported, if that is higher.
    pub fn raise(&mut self, volume: VolumeId, block: u64, heat: Heat) {
        let entry = self.entry(volume, block / GRANULE_BLOCKS);
        *entry += u32::from(heat.reads().saturating_sub(*entry as u8));
    }

    /// Returns a granule's entry. If it has none, it takes that of the least read granule in its set.
    fn entry(&mut self, volume: VolumeId, granule: u64) -> &mut Entry {
        let (set, fingerprint) = self.place_of(volume, granule);
        let set = &mut self.sets[set];
        if let Some(way) = set.iter().position(|&entry| entry >> COUNT_BITS == fingerprint) {
            return &mut set[way];
        }
        // The newest entry comes first, so among equal counts the oldest is replaced.
        let way = (0..WAYS).rev().min_by_key(|&way| set[way] as u8).expect("a set has entries");
        set[..=way].rotate_right(1);
        set[0] = fingerprint << COUNT_BITS;
        &mut set[0]
    }

    /// Halves this share of the counts, going round so that each is halved once in a half-life.
    pub fn age(&mut self, half_lives: f64) {
        let (count, from) = (self.sets.len(), self.hand as usize);
        self.hand += half_lives.clamp(0.0, 1.0) * count as f64;
        for set in from..self.hand as usize {
            for entry in self.sets[set % count].iter_mut().filter(|entry| **entry as u8 > 0) {
                *entry -= u32::from((*entry as u8).div_ceil(2));
            }
        }
        self.hand %= count as f64;
    }

    fn place_of(&self, volume: VolumeId, granule: u64) -> (usize, u32) {
        let mix = |key: u64| {
            let odd_numbers = [0xbf58_476d_1ce4_e5b9, 0x94d0_49bb_1331_11eb];
            let mixed = odd_numbers.iter().fold(key, |x, &odd| (x ^ x >> 31).wrapping_mul(odd));
            mixed ^ mixed >> 31
        };
        let hash = mix(granule ^ mix(u64::from(volume.cell.0) << 32 | u64::from(volume.serial)));
        ((((hash >> 32) * self.sets.len() as u64) >> 32) as usize, hash as u32 >> COUNT_BITS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_are_counted_by_the_granule_and_halve_in_a_half_life() {
        let (mut counts, volume) = (ReadCounts::new(1 << 16), VolumeId::default());
        (0..40).for_each(|_| _ = counts.count_read(volume, 1..2));
        assert_eq!([7, 8, 15, 16].map(|block| counts.heat_of(volume, block).reads()), [0, 40, 40, 0]);
        (0..4).for_each(|_| counts.age(0.25));
        assert_eq!(counts.heat_of(volume, 9).reads(), 20);
    }

    #[test]
    fn a_working_set_far_larger_than_the_table_neither_hides_hot_granules_nor_invents_any() {
        let (mut counts, volume) = (ReadCounts::new(1 << 16), VolumeId::default());
        (0..3).for_each(|_| _ = counts.count_read(volume, 0..100));
        counts.count_read(volume, 100..1_000_000);
        let reads_of = |granule| counts.heat_of(volume, granule * GRANULE_BLOCKS).reads();
        assert!((0..100).all(|granule| reads_of(granule) == 3));
        assert!((1_000_000..1_100_000).filter(|&granule| reads_of(granule) > 0).count() < 3);
    }
}

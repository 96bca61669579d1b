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
/// So many neighbouring granules have the same set, and are looked up together. That is the largest group.
pub(super) const NEIGHBOURS: usize = 4;
/// Counts are in eighths, since a read is shared among the granules of a group, and one that has aged is still worth something.
pub(super) const ONE_READ: u32 = 8;
const COUNT_BITS: u32 = 11;
const COUNT_MASK: u32 = (1 << COUNT_BITS) - 1;
const MAX_COUNT: u32 = Heat::HOTTEST.reads() as u32 * ONE_READ;

/// An entry holds a fingerprint in its high bits and a count in its low ones. It is free if the count is
/// zero. The fingerprint ends in the granule's place among its neighbours.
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
        let granule = block / GRANULE_BLOCKS;
        Heat::of_reads(
            self.counts_around(volume, granule)[granule as usize % NEIGHBOURS].div_ceil(ONE_READ) as u8
        )
    }

    /// Returns the counts of the aligned row of [`NEIGHBOURS`] that a granule is in.
    pub(super) fn counts_around(&self, volume: VolumeId, granule: u64) -> [u32; NEIGHBOURS] {
        let (set, fingerprint) = self.place_of(volume, granule);
        let mut counts = [0; NEIGHBOURS];
        for &entry in &self.sets[set] {
            if (entry >> COUNT_BITS ^ fingerprint) < NEIGHBOURS as u32 {
                counts[(entry >> COUNT_BITS) as usize % NEIGHBOURS] += entry & COUNT_MASK;
            }
        }
        counts
    }

    /// Counts a read for each of the granules, and returns whether any had less than one before.
    pub fn count_read(&mut self, volume: VolumeId, granules: Range<u64>) -> bool {
        self.count_read_of_groups(volume, granules, 1)
    }

    /// Does the same, but counts one read for each aligned group of so many granules, however much of it is read.
    pub(super) fn count_read_of_groups(
        &mut self,
        volume: VolumeId,
        granules: Range<u64>,
        group: u64,
    ) -> bool {
        let mut is_new = false;
        for granule in granules.clone() {
            let first = granule - granule % group;
            let sharers = (first + group).min(granules.end) - first.max(granules.start);
            if granule == first.max(granules.start) && !is_new {
                let counts = self.counts_around(volume, granule);
                let of_group: u32 = counts[first as usize % NEIGHBOURS..][..group as usize].iter().sum();
                is_new = of_group < ONE_READ || counts[granule as usize % NEIGHBOURS] == 0;
            }
            let entry = self.entry(volume, granule);
            *entry += ONE_READ.div_ceil(sharers as u32).min(MAX_COUNT - (*entry & COUNT_MASK));
        }
        is_new
    }

    /// Raises the count of a block's granule to the heat that a node has reported, if that is higher.
    pub fn raise(&mut self, volume: VolumeId, block: u64, heat: Heat) {
        let entry = self.entry(volume, block / GRANULE_BLOCKS);
        *entry += (u32::from(heat.reads()) * ONE_READ).min(MAX_COUNT).saturating_sub(*entry & COUNT_MASK);
    }

    /// Returns a granule's entry. If it has none, it takes that of the least read granule in its set.
    fn entry(&mut self, volume: VolumeId, granule: u64) -> &mut Entry {
        let (set, fingerprint) = self.place_of(volume, granule);
        let set = &mut self.sets[set];
        if let Some(way) = set.iter().position(|&entry| entry >> COUNT_BITS == fingerprint) {
            return &mut set[way];
        }
        // The newest entry comes first, so among equal counts the oldest is replaced.
        let way = (0..WAYS).rev().min_by_key(|&way| set[way] & COUNT_MASK).expect("a set has entries");
        set[..=way].rotate_right(1);
        set[0] = fingerprint << COUNT_BITS;
        &mut set[0]
    }

    /// Halves this share of the counts, going round so that each is halved once in a half-life.
    pub fn age(&mut self, half_lives: f64) {
        let (count, from) = (self.sets.len(), self.hand as usize);
        self.hand += half_lives.clamp(0.0, 1.0) * count as f64;
        for set in from..self.hand as usize {
            for entry in self.sets[set % count].iter_mut().filter(|entry| **entry & COUNT_MASK > 0) {
                *entry -= (*entry & COUNT_MASK).div_ceil(2);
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
        let (row, nth) = (granule / NEIGHBOURS as u64, granule as u32 % NEIGHBOURS as u32);
        let hash = mix(row ^ mix((u64::from(volume.cell.0) << 32) ^ volume.serial));
        let fingerprint = hash as u32 >> COUNT_BITS & !(NEIGHBOURS as u32 - 1) | nth;
        ((((hash >> 32) * self.sets.len() as u64) >> 32) as usize, fingerprint)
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

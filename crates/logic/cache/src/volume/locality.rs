//! Decides how much to prefetch with a miss, from what one volume's reads have shown.
//!
//! A seek takes as long as reading 1.4 MB, so a guest that goes on to read its neighbours is best served by
//! large promotions. For one that does not, they only fill flash with cold data. Each size is therefore
//! simulated: it remembers the last few stretches that it would have fetched, and counts the seeks that it
//! would have needed.

use std::ops::Range;
use std::time::Duration;

use weir_core::{Heat, VolumeId};
use weir_host::Instant;

use super::clustering::Clustering;
use super::read_counts::{NEIGHBOURS, ONE_READ};
use super::{GRANULE_BLOCKS, ReadCounts, whole_groups};
use crate::priority::MAX_READS;

/// The blocks that may be prefetched after a read. A quarter as many are taken before it.
const SIZES: [u64; 5] = [0, 16, 32, 64, 128];
/// The client waits for the blocks before its own, so there are few.
const MAX_BLOCKS_BEFORE: u64 = 24;
/// Prefetching this many blocks is taken to cost as much as a seek. A spindle reads 350 in that time, and they
/// take room on flash too.
const BLOCKS_PER_SEEK: f32 = 256.0;
const REMEMBERED_STRETCHES: usize = 8;
/// Reads further apart than this are near each other only by chance.
const REMEMBERED_FOR: Duration = Duration::from_secs(2);
/// The weight of each read in the averages.
const WEIGHT: f32 = 1.0 / 64.0;

/// How many blocks to take on each side of a read's granules.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Prefetch {
    pub before: u64,
    pub after: u64,
}

impl Prefetch {
    fn of_size(blocks: u64) -> Self {
        Self { before: (blocks / 4).min(MAX_BLOCKS_BEFORE), after: blocks }
    }
}

/// How a read was counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Counted {
    /// The read only goes further into the granule in which the one before it ended. A guest that goes
    /// through a granule in small requests has still read it only once.
    Repeat,
    Again,
    /// Nobody had read one of the granules lately, so the read is likely to miss.
    First,
}

#[derive(Default)]
pub struct Locality {
    /// What has been prefetched from other pieces lately.
    requested: Stretches,
    trials: [Trial; SIZES.len()],
    prefetch: Prefetch,
    clustering: Clustering,
    /// The block after the latest read.
    last_end: u64,
}

struct Trial {
    stretches: Stretches,
    seeks_per_read: f32,
}

impl Default for Trial {
    fn default() -> Self {
        Self { stretches: Stretches::default(), seeks_per_read: 1.0 }
    }
}

impl Locality {
    pub fn prefetch(&self) -> Prefetch {
        self.prefetch
    }

    /// The size of the aligned groups of blocks that are promoted and counted together, as if each were one granule.
    pub fn group_blocks(&self) -> u64 {
        self.clustering.group_blocks()
    }

    /// The heat of a block's group, which is at least [`Heat::UNREAD`].
    pub fn heat_of(&self, counts: &ReadCounts, volume: VolumeId, block: u64) -> Heat {
        let (granule, granules) = (block / GRANULE_BLOCKS, (self.group_blocks() / GRANULE_BLOCKS) as usize);
        let first = granule as usize % NEIGHBOURS / granules * granules;
        let sum: u32 = counts.counts_around(volume, granule)[first..first + granules].iter().sum();
        let reads = (sum + ONE_READ / 2) / ONE_READ;
        // A node's own counts stop at this, so a larger sum would make any group seem far hotter than its equals.
        Heat::of_reads(reads.min(MAX_READS.into()).max(reads / granules as u32) as u8)
    }

    /// Counts a client's read, and learns from it.
    pub fn count_read(
        &mut self,
        counts: &mut ReadCounts,
        volume: VolumeId,
        blocks: &Range<u64>,
        now: Instant,
    ) -> Counted {
        let (first, end) = (blocks.start / GRANULE_BLOCKS, blocks.end.div_ceil(GRANULE_BLOCKS));
        let last_end = std::mem::replace(&mut self.last_end, blocks.end);
        let is_repeat = last_end.div_ceil(GRANULE_BLOCKS) == first + 1 && blocks.end > last_end;
        let granules = first + u64::from(is_repeat)..end;
        if granules.is_empty() {
            return Counted::Repeat;
        }
        let mut all = counts.clustering;
        self.clustering.note_read(&granules, &mut all, |granule| counts.counts_around(volume, granule));
        counts.clustering = all;
        if counts.count_read_of_groups(volume, granules.clone(), self.group_blocks() / GRANULE_BLOCKS) {
            self.try_sizes(granules, now);
            Counted::First
        } else {
            Counted::Again
        }
    }

    /// Returns the blocks to prefetch around a read that misses, unless an earlier read has already asked for
    /// them.
    pub fn claim_stretch(&mut self, blocks: &Range<u64>, now: Instant) -> Option<Range<u64>> {
        if self.prefetch == Prefetch::default() {
            return None;
        }
        self.requested.fetch(&whole_groups(blocks, GRANULE_BLOCKS), self.prefetch, now)
    }

    fn try_sizes(&mut self, granules: Range<u64>, now: Instant) {
        let blocks = granules.start * GRANULE_BLOCKS..granules.end * GRANULE_BLOCKS;
        for (trial, size) in self.trials.iter_mut().zip(SIZES) {
            trial.note_read(&blocks, Prefetch::of_size(size), now);
        }
        let cost =
            |(trial, size): (&Trial, u64)| trial.seeks_per_read * (1.0 + size as f32 / BLOCKS_PER_SEEK);
        let best = self.trials.iter().zip(SIZES).min_by(|&one, &other| cost(one).total_cmp(&cost(other)));
        self.prefetch = Prefetch::of_size(best.map_or(0, |(_, size)| size));
    }
}

impl Trial {
    fn note_read(&mut self, blocks: &Range<u64>, prefetch: Prefetch, now: Instant) {
        let needs_seek = self.stretches.fetch(blocks, prefetch, now).is_some();
        self.seeks_per_read += WEIGHT * (f32::from(needs_seek) - self.seeks_per_read);
    }
}

/// The last few stretches of blocks that were fetched, and when. The latest is first.
#[derive(Default)]
struct Stretches([(Range<u64>, Instant); REMEMBERED_STRETCHES]);

impl Stretches {
    /// Returns a new stretch around `blocks`, unless they are in a recent one.
    fn fetch(&mut self, blocks: &Range<u64>, prefetch: Prefetch, now: Instant) -> Option<Range<u64>> {
        let covers = |(stretch, fetched_at): &(Range<u64>, Instant)| {
            stretch.start <= blocks.start && blocks.end <= stretch.end && now - *fetched_at < REMEMBERED_FOR
        };
        if self.0.iter().any(covers) {
            return None;
        }
        self.0.rotate_right(1);
        self.0[0] = (blocks.start.saturating_sub(prefetch.before)..blocks.end + prefetch.after, now);
        Some(self.0[0].0.clone())
    }
}

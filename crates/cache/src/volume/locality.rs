//! How much to prefetch with a miss, from what one volume's reads have shown.
//!
//! A seek takes as long as reading 1.4 MB, so a guest that goes on to read its neighbours is best served by large
//! promotions. For one that does not, they only fill flash with cold data. Each size is therefore tried on paper:
//! it remembers the last few stretches that it would have fetched, and counts the seeks that it would have needed.

use std::ops::Range;
use std::time::Duration;

use weir_core::VolumeId;
use weir_host::Instant;

use super::{GRANULE_BLOCKS, ReadCounts};

/// The blocks that may be prefetched after a read. A quarter as many are taken before it.
const SIZES: [u64; 5] = [0, 16, 32, 64, 128];
/// The client waits for the blocks before its own, so there are few.
const MAX_BLOCKS_BEFORE: u64 = 24;
/// Prefetching this many blocks is taken to cost as much as a seek: half of it in the spindle's time, and half in
/// room on flash.
const BLOCKS_PER_SEEK: f32 = 176.0;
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

#[derive(Default)]
pub struct Locality {
    trials: [Trial; SIZES.len()],
    prefetch: Prefetch,
    /// The block after the latest read.
    last_end: u64,
}

struct Trial {
    /// The latest is first.
    stretches: [(Range<u64>, Instant); REMEMBERED_STRETCHES],
    seeks_per_read: f32,
}

impl Default for Trial {
    fn default() -> Self {
        Self { stretches: std::array::from_fn(|_| (0..0, Instant(0))), seeks_per_read: 1.0 }
    }
}

impl Locality {
    pub fn prefetch(&self) -> Prefetch {
        self.prefetch
    }

    /// Counts a client's read, and learns from it. Returns false if it only goes further into the granule in which the read before
    /// it ended, because a guest that goes through a granule in small requests has still read it only once.
    pub fn count_read(
        &mut self,
        counts: &mut ReadCounts,
        volume: VolumeId,
        blocks: &Range<u64>,
        now: Instant,
    ) -> bool {
        let (first, end) = (blocks.start / GRANULE_BLOCKS, blocks.end.div_ceil(GRANULE_BLOCKS));
        let last_end = std::mem::replace(&mut self.last_end, blocks.end);
        let is_repeat = last_end.div_ceil(GRANULE_BLOCKS) == first + 1 && blocks.end > last_end;
        let granules = first + u64::from(is_repeat)..end;
        // Only reads of granules that nobody has read lately are like the reads that miss.
        if counts.count_read(volume, granules.clone()) {
            self.try_sizes(granules.clone(), now);
        }
        !granules.is_empty()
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
        let covers = |(stretch, fetched_at): &(Range<u64>, Instant)| {
            stretch.start <= blocks.start && blocks.end <= stretch.end && now - *fetched_at < REMEMBERED_FOR
        };
        let needs_seek = !self.stretches.iter().any(covers);
        if needs_seek {
            self.stretches.rotate_right(1);
            self.stretches[0] =
                (blocks.start.saturating_sub(prefetch.before)..blocks.end + prefetch.after, now);
        }
        self.seeks_per_read += WEIGHT * (f32::from(needs_seek) - self.seeks_per_read);
    }
}

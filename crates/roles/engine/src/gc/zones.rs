//! Decides which zones of a volume to [sort](super::sorting). Nothing here does I/O.
//!
//! Judging a zone takes its leaves, so that is done only once it has had enough writes to have become scattered.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use weir_cache::volume::ZONE_BLOCKS;
use weir_host::Instant;

/// A zone is sorted only if that saves this many seeks, and one for every so many blocks that it moves. Moving those
/// takes the spindles a third of the time of a seek.
const LEAST_SEEKS: usize = 8;
const BLOCKS_PER_SEEK: usize = 32;
/// This many cover 2 TiB, in under 2 MiB of memory.
const MAX_ZONES: usize = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Zone(u32);

impl Zone {
    pub fn blocks(self) -> Range<u64> {
        u64::from(self.0) * ZONE_BLOCKS..u64::from(self.0 + 1) * ZONE_BLOCKS
    }
}

/// Returns from how many seeks on so many blocks of a zone are worth sorting.
pub fn seeks_worth_sorting(blocks: usize) -> usize {
    LEAST_SEEKS.max(blocks / BLOCKS_PER_SEEK)
}

#[derive(Default)]
pub struct Zones {
    /// How many more writes make each zone due. It is zero for those that are.
    writes_to_go: BTreeMap<Zone, u16>,
    /// The zones that are due, and since when, oldest first.
    due: VecDeque<(Zone, Instant)>,
    last_block: Option<u64>,
}

impl Zones {
    /// Blocks that follow one another count as one write.
    pub fn note_written(&mut self, block: u64, now: Instant) {
        let zone = Zone((block / ZONE_BLOCKS) as u32);
        if self.last_block.replace(block).is_some_and(|last| last + 1 == block)
            || (self.writes_to_go.len() >= MAX_ZONES && !self.writes_to_go.contains_key(&zone))
        {
            return;
        }
        let to_go = self.writes_to_go.entry(zone).or_insert(LEAST_SEEKS as u16);
        self.due.extend((*to_go == 1).then_some((zone, now)));
        *to_go = to_go.saturating_sub(1);
    }

    /// Returns the next zone that has been due for this long. It stays the next until it has been [judged](Self::note_judged).
    pub fn next_due(&self, wait: Duration, now: Instant) -> Option<Zone> {
        self.due.front().filter(|&&(_, since)| now - since >= wait).map(|&(zone, _)| zone)
    }

    /// Notes that the next zone cannot be worth sorting before it has had so many more writes.
    pub fn note_judged(&mut self, writes_to_go: usize, now: Instant) {
        let (zone, _) = self.due.pop_front().expect("a zone was due");
        self.writes_to_go.insert(zone, writes_to_go as u16);
        self.due.extend((writes_to_go == 0).then_some((zone, now)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE: Duration = Duration::from_secs(60);

    #[test]
    fn a_zone_is_due_some_time_after_several_scattered_writes_but_not_after_a_long_one() {
        let (mut zones, start) = (Zones::default(), Instant(0));
        (0..1000).for_each(|block| zones.note_written(block, start));
        (0..20).for_each(|nth| zones.note_written(3 * ZONE_BLOCKS + 2 * nth, start));
        assert_eq!([start, start + MINUTE].map(|now| zones.next_due(MINUTE, now)), [None, Some(Zone(3))]);

        zones.note_judged(2, start);
        let mut is_due_after = |block| {
            zones.note_written(3 * ZONE_BLOCKS + block, start);
            zones.next_due(MINUTE, start + MINUTE).is_some()
        };
        assert_eq!([100, 200].map(&mut is_due_after), [false, true]);
    }
}

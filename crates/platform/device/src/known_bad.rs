//! What a device's health remembers of its bad sectors.

use std::collections::BTreeMap;
use std::ops::Range;

use weir_host::Instant;

const MAX_REMEMBERED: usize = 4096;

/// The offsets of the sectors that were bad when they were last read. They need not be searched for again.
#[derive(Default)]
pub struct BadSectors(pub BTreeMap<u64, BadSector>);

impl BadSectors {
    /// Call this when a write has ended, or the disk may have become another.
    pub fn note_change(&mut self, range: Range<u64>) {
        for (_, sector) in self.0.range_mut(range) {
            *sector = BadSector { writes: sector.writes + 1, spared_until: Instant::default() };
        }
    }

    pub fn remember(&mut self, offset: u64) -> &mut BadSector {
        if self.0.len() >= MAX_REMEMBERED && !self.0.contains_key(&offset) {
            self.0.pop_first();
        }
        self.0.entry(offset).or_default()
    }
}

#[derive(Clone, Copy, Default)]
pub struct BadSector {
    pub writes: u64,
    pub spared_until: Instant,
}

//! How much each granule has been read: a count-min sketch, with all of a key's counters in one cache line.

use std::ops::Range;

use weir_core::{Heat, VolumeId};

/// 32 KiB. Blocks are promoted a granule at a time, since a seek costs the same.
pub const GRANULE_BLOCKS: u64 = 8;

const LINE_BYTES: usize = 64;
const COUNTERS: usize = 4;

pub struct Sketch {
    lines: Vec<[u8; LINE_BYTES]>,
    /// How far the halving has come, in lines.
    hand: f64,
}

impl Sketch {
    pub fn new(bytes: u64) -> Self {
        // Zeroed memory is not resident until it is written.
        Self { lines: vec![[0; LINE_BYTES]; (bytes as usize / LINE_BYTES).max(LINE_BYTES)], hand: 0.0 }
    }

    fn counters(&self, volume: VolumeId, block: u64) -> (usize, [usize; COUNTERS]) {
        let key =
            ((u64::from(volume.serial) << 32) | (block / GRANULE_BLOCKS)) ^ u64::from(volume.cell.0) << 48;
        let hash = [0xbf58_476d_1ce4_e5b9, 0x94d0_49bb_1331_11eb]
            .iter()
            .fold(key, |x, &odd| (x ^ x >> 31).wrapping_mul(odd));
        let line = ((hash >> 32) * self.lines.len() as u64) >> 32;
        let each = LINE_BYTES / COUNTERS;
        (line as usize, std::array::from_fn(|row| row * each + (hash >> (16 + 4 * row)) as usize % each))
    }

    pub fn of(&self, volume: VolumeId, block: u64) -> Heat {
        let (line, counters) = self.counters(volume, block);
        Heat(counters.iter().map(|&at| self.lines[line][at]).min().unwrap_or(0))
    }

    /// One for each block, or empty if all are cold.
    pub fn of_each(&self, volume: VolumeId, blocks: impl Iterator<Item = u64> + Clone) -> Vec<Heat> {
        let heat = blocks.map(|block| self.of(volume, block));
        if heat.clone().all(|heat| heat == Heat::COLD) { Vec::new() } else { heat.collect() }
    }

    pub fn count_read(&mut self, volume: VolumeId, blocks: &Range<u64>) {
        for granule in blocks.start / GRANULE_BLOCKS..blocks.end.div_ceil(GRANULE_BLOCKS) {
            let block = granule * GRANULE_BLOCKS;
            // Raising only the least counters keeps a hot key from warming those that it collides with.
            let raised = self.of(volume, block).0.saturating_add(1);
            let (line, counters) = self.counters(volume, block);
            for at in counters {
                self.lines[line][at] = self.lines[line][at].max(raised);
            }
        }
    }

    /// Halves this share of the counters, going round so that each is halved once in a half-life.
    pub fn age(&mut self, half_lives: f64) {
        let (count, from) = (self.lines.len(), self.hand as usize);
        self.hand += half_lives.clamp(0.0, 1.0) * count as f64;
        for line in from..self.hand as usize {
            let line = &mut self.lines[line % count];
            if *line != [0; LINE_BYTES] {
                *line = line.map(|counter| counter / 2);
            }
        }
        self.hand %= count as f64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heat_is_shared_within_a_granule_and_halves_in_a_half_life() {
        let (mut sketch, volume) = (Sketch::new(1 << 16), VolumeId::default());
        (0..40).for_each(|_| sketch.count_read(volume, &(9..10)));
        assert_eq!([7, 8, 15, 16].map(|block| sketch.of(volume, block).0), [0, 40, 40, 0]);
        (0..4).for_each(|_| sketch.age(0.25));
        assert_eq!(sketch.of(volume, 9), Heat(20));
    }
}

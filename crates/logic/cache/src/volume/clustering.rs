//! Detects whether a volume's popular blocks come in groups that are larger than a granule.
//!
//! A database with pages of 64 KiB reads both halves of a page sooner or later, but perhaps minutes apart, which
//! [prefetching](super::locality) cannot see. So at each first read of a granule, the read counts are asked whether
//! its neighbour has been read, and whether a distant granule has. If neighbours have far more often, then the two are
//! promoted, counted and evicted together, which saves a seek for each group and doubles the evidence of its heat.

use std::ops::Range;

use super::GRANULE_BLOCKS;

/// A group is a granule, doubled at most this many times. That is 128 KiB.
const DOUBLINGS: usize = 2;
/// A granule this far away shows how many would have been read by chance.
const DISTANT_GRANULES: u64 = 64;
/// Doubling must save this share of first reads beyond chance. Groups that are always read whole would save half.
const WORTHWHILE: f32 = 0.15;
/// About this many first reads are remembered, for one volume and for all volumes.
const MEMORY: (f32, f32) = (128.0, 2048.0);
/// A volume is presumed to have made this many first reads that were like those of all volumes.
const PRESUMED_READS: f32 = 32.0;

/// For each doubling, how much more often a neighbour had been read than a distant granule.
#[derive(Clone, Copy, Default)]
pub struct Evidence([DecayingMean; DOUBLINGS]);

#[derive(Clone, Copy, Default)]
struct DecayingMean {
    excess: f32,
    reads: f32,
}

impl DecayingMean {
    fn add(&mut self, excess: f32, memory: f32) {
        let kept = 1.0 - 1.0 / memory;
        (self.excess, self.reads) = (self.excess * kept + excess, self.reads * kept + 1.0);
    }

    fn mean(self, presumed: f32) -> f32 {
        (self.excess + presumed * PRESUMED_READS) / (self.reads + PRESUMED_READS)
    }
}

#[derive(Default)]
pub struct Clustering {
    evidence: Evidence,
    doublings: u32,
}

impl Clustering {
    pub fn group_blocks(&self) -> u64 {
        GRANULE_BLOCKS << self.doublings
    }

    /// Learns from a read of `granules` of which one had not been read lately. A quiet volume has few such reads, so
    /// it relies on the evidence of `all` the gateway's volumes.
    pub fn note_first_read(
        &mut self,
        granules: &Range<u64>,
        all: &mut Evidence,
        was_read: impl Fn(u64) -> bool,
    ) {
        for (doubling, (own, all)) in self.evidence.0.iter_mut().zip(&mut all.0).enumerate() {
            let neighbour = granules.start ^ 1 << doubling;
            if !granules.contains(&neighbour) {
                let excess =
                    f32::from(was_read(neighbour)) - f32::from(was_read(neighbour ^ DISTANT_GRANULES));
                own.add(excess, MEMORY.0);
                all.add(excess, MEMORY.1);
            }
        }
        let means = self.evidence.0.iter().zip(all.0);
        self.doublings = means.take_while(|(own, all)| own.mean(all.mean(0.0)) > WORTHWHILE).count() as u32;
    }
}

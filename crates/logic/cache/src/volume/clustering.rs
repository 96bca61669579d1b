//! Detects whether a volume's popular blocks come in groups that are larger than a granule.
//!
//! A database with pages of 64 KiB reads both halves of a page sooner or later, but perhaps minutes apart, which
//! [prefetching](super::locality) cannot see. So the read counts are asked whether the other half has been read, and whether a
//! distant granule has. If halves have far more often, then the two are promoted, counted and evicted together, which saves a seek
//! for each group and doubles the evidence of its heat.
//!
//! That is asked at two kinds of read, and either may show it:
//!
//! - A **first** read of a granule shows how many seeks groups would save. It shows nothing once much of the volume has been read,
//!   or if most of what is read is never read again.
//! - A **later** read of a half that has had only a few shows whether the halves are equally popular, however seldom they are read.

use std::ops::Range;

use super::GRANULE_BLOCKS;
use super::read_counts::{NEIGHBOURS, ONE_READ};

/// A group is a granule, doubled at most this many times. That is 128 KiB.
const DOUBLINGS: usize = NEIGHBOURS.ilog2() as usize;
/// A granule this far away shows how many would have been read by chance.
const DISTANT_GRANULES: u64 = 64;
/// Doubling must save this share of first reads beyond chance. Groups that are always read whole would save half.
const WORTHWHILE: f32 = 0.15;
/// Or this share of the later reads that chance does not explain must find the other half read.
const MOSTLY: f32 = 0.5;
/// Reads of hotter halves tell nothing of the blocks that may miss.
const LUKEWARM: u32 = 4 * ONE_READ;
/// About this many reads of each kind are remembered, for one volume and for all volumes.
const MEMORY: (f32, f32) = (128.0, 2048.0);
/// A volume is presumed to have made this many reads that were like those of all volumes.
const PRESUMED_READS: f32 = 32.0;

/// For each doubling, how much more often the other half had been read than a distant one.
#[derive(Clone, Copy, Default)]
pub struct Evidence([ByKind; DOUBLINGS]);

#[derive(Clone, Copy, Default)]
struct ByKind {
    first: DecayingMean,
    later: DecayingMean,
}

#[derive(Clone, Copy, Default)]
struct DecayingMean {
    excess: f32,
    reads: f32,
}

impl DecayingMean {
    fn add(&mut self, excess: f32, reads: f32, memory: f32) {
        let kept = 1.0 - 1.0 / memory;
        (self.excess, self.reads) = (self.excess * kept + excess, self.reads * kept + reads);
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

    /// Learns from a read of `granules`, before it is counted. A quiet volume has few reads that tell anything, so it relies on the
    /// evidence of `all` the gateway's volumes.
    pub fn note_read(
        &mut self,
        granules: &Range<u64>,
        all: &mut Evidence,
        counts_around: impl Fn(u64) -> [u32; NEIGHBOURS],
    ) {
        let (near, mut distant, own_place) =
            (counts_around(granules.start), None, granules.start as usize % NEIGHBOURS);
        let is_first = near[own_place] < ONE_READ / NEIGHBOURS as u32;
        for (doubling, (own, all)) in self.evidence.0.iter_mut().zip(&mut all.0).enumerate() {
            let half = |counts: &[u32; NEIGHBOURS], place: usize| -> u32 {
                counts[place >> doubling << doubling..][..1 << doubling].iter().sum()
            };
            let (other, other_place) = (granules.start ^ (1 << doubling), own_place ^ (1 << doubling));
            let is_read_too =
                other >> doubling == (granules.end - 1) >> doubling || granules.contains(&other);
            if is_read_too || !is_first && half(&near, own_place) > LUKEWARM {
                continue;
            }
            let distant = distant.get_or_insert_with(|| counts_around(granules.start ^ DISTANT_GRANULES));
            for (kinds, memory) in [(own, MEMORY.0), (all, MEMORY.1)] {
                if is_first {
                    let [near, distant] = [&near, distant].map(|counts| f32::from(counts[other_place] > 0));
                    kinds.first.add(near - distant, 1.0, memory);
                }
                if half(&near, own_place) > 0 {
                    let [near, distant] =
                        [&near, distant].map(|counts| f32::from(half(counts, other_place) > 0));
                    kinds.later.add(near - distant, 1.0 - distant, memory);
                }
            }
        }
        if distant.is_some() {
            let is_shown = |(own, all): &(&ByKind, ByKind)| {
                own.first.mean(all.first.mean(0.0)) > WORTHWHILE
                    || own.later.mean(all.later.mean(0.0)) > MOSTLY
            };
            self.doublings = self.evidence.0.iter().zip(all.0).take_while(is_shown).count() as u32;
        }
    }
}

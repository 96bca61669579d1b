//! A volume is copied by sections. These sizes are a part of the bucket's format.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub const BLOCK_BYTES: usize = 4096;
pub const SECTION_BLOCKS: u16 = 4096;
pub const SECTION_BYTES: u64 = SECTION_BLOCKS as u64 * BLOCK_BYTES as u64;

/// Some of a section's blocks, by their numbers within it. An empty one is all zeros.
pub type Parcel = BTreeMap<u16, Bytes>;

/// A set of one section's blocks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blocks([u128; SECTION_BLOCKS as usize / 128]);

impl Blocks {
    pub const ALL: Self = Self([u128::MAX; _]);

    pub fn contains(&self, block: u16) -> bool {
        self.0[usize::from(block / 128)] >> (block % 128) & 1 == 1
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn iter(&self) -> impl Iterator<Item = u16> {
        (0..SECTION_BLOCKS).filter(|&block| self.contains(block))
    }

    /// Returns its runs of neighbours, none longer than `most`.
    pub fn runs(&self, most: u16) -> Vec<Range<u16>> {
        let mut runs: Vec<Range<u16>> = Vec::new();
        for block in self.iter() {
            match runs.last_mut() {
                Some(run) if run.end == block && run.end - run.start < most => run.end += 1,
                _ => runs.push(block..block + 1),
            }
        }
        runs
    }

    /// Returns the blocks that these ranges of a volume's bytes touch, for each section.
    pub fn by_section(ranges: impl IntoIterator<Item = Range<u64>>) -> BTreeMap<u64, Blocks> {
        let (mut sections, per_section) = (BTreeMap::<u64, Blocks>::new(), u64::from(SECTION_BLOCKS));
        for range in ranges {
            let (mut block, end) = (range.start / BLOCK_BYTES as u64, range.end.div_ceil(BLOCK_BYTES as u64));
            while block < end {
                let next = end.min((block + 1).next_multiple_of(per_section));
                sections
                    .entry(block / per_section)
                    .or_default()
                    .extend((block..next).map(|it| (it % per_section) as u16));
                block = next;
            }
        }
        sections
    }
}

impl Extend<u16> for Blocks {
    fn extend<I: IntoIterator<Item = u16>>(&mut self, blocks: I) {
        blocks.into_iter().for_each(|block| self.0[usize::from(block / 128)] |= 1 << (block % 128));
    }
}

impl FromIterator<u16> for Blocks {
    fn from_iter<I: IntoIterator<Item = u16>>(blocks: I) -> Self {
        let mut all = Self::default();
        all.extend(blocks);
        all
    }
}

/// Cuts whole blocks out of `data`, and copies nothing.
pub fn blocks_in(data: &Bytes) -> impl Iterator<Item = Bytes> {
    data.chunks(BLOCK_BYTES).map(|block| match block == [0; BLOCK_BYTES] {
        true => Bytes::new(),
        false => data.slice_ref(block),
    })
}

//! The data that is written. Each block holds its own number and version, and every other byte follows from those.

use bytes::{Buf, BufMut};

use crate::history::Version;

pub const BLOCK_BYTES: usize = 4096;
const WORD_BYTES: usize = size_of::<u64>();
const HEADER_BYTES: usize = 3 * WORD_BYTES;
/// This is the golden ratio, which gives an odd number whose bits look random.
pub const SCATTER: u64 = 0x9e37_79b9_7f4a_7c15;

/// The seed of the data. It is drawn anew for each lane of each run, so that a block from any other is never mistaken
/// for ours.
#[derive(Clone, Copy)]
pub struct Pattern(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Garbled {
    #[error("it holds bytes that this connection never wrote")]
    Foreign,
    #[error("it holds the connection's block {0}")]
    Misplaced(u64),
    #[error("it begins as version {0}, and then differs")]
    Damaged(u64),
}

impl Pattern {
    pub fn fill(self, data: &mut [u8], block: u64, version: Version) {
        let (mut header, body) = data.split_at_mut(HEADER_BYTES);
        [self.0, block, version.into()].into_iter().for_each(|field| header.put_u64_le(field));
        for (word, value) in body.as_chunks_mut().0.iter_mut().zip(self.words(block, version.into())) {
            *word = value.to_le_bytes();
        }
    }

    /// Returns the version that a block's data holds. A block of zeros is version 0.
    pub fn version_in(self, data: &[u8], block: u64) -> Result<Version, Garbled> {
        let (mut header, body) = data.split_at(HEADER_BYTES);
        let (pattern, found, version) = (header.get_u64_le(), header.get_u64_le(), header.get_u64_le());
        if pattern != self.0 {
            return if data == [0; BLOCK_BYTES] { Ok(0) } else { Err(Garbled::Foreign) };
        }
        if found != block {
            return Err(Garbled::Misplaced(found));
        }
        let words = body.as_chunks().0.iter().zip(self.words(block, version));
        let differences = words.fold(0, |bits, (word, value)| bits | (u64::from_le_bytes(*word) ^ value));
        Version::try_from(version).ok().filter(|_| differences == 0).ok_or(Garbled::Damaged(version))
    }

    /// No word is the same in two versions of a block, so a write torn anywhere shows.
    fn words(self, block: u64, version: u64) -> impl Iterator<Item = u64> {
        let seed = ((self.0 ^ block).wrapping_mul(SCATTER) ^ version).wrapping_mul(SCATTER);
        (0..).map(move |index: u64| seed ^ index.wrapping_mul(SCATTER))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATTERN: Pattern = Pattern(0xfeed);

    fn written(block: u64, version: Version) -> [u8; BLOCK_BYTES] {
        let mut data = [0; BLOCK_BYTES];
        PATTERN.fill(&mut data, block, version);
        data
    }

    #[test]
    fn a_change_to_any_byte_is_noticed() {
        assert_eq!(PATTERN.version_in(&written(7, 3), 7), Ok(3));
        for position in 0..BLOCK_BYTES {
            let mut data = written(7, 3);
            data[position] ^= 1;
            assert!(PATTERN.version_in(&data, 7).is_err(), "{position}");
        }
    }

    #[test]
    fn torn_misplaced_and_foreign_blocks_are_told_apart() {
        let torn = [&written(7, 3)[..3584], &written(7, 2)[3584..]].concat();
        assert_eq!(PATTERN.version_in(&torn, 7), Err(Garbled::Damaged(3)));
        assert_eq!(PATTERN.version_in(&written(8, 3), 7), Err(Garbled::Misplaced(8)));
        assert_eq!(Pattern(1).version_in(&written(7, 3), 7), Err(Garbled::Foreign));
    }
}

//! Compresses one block at a time, so that a read needs no other block, and a merge can copy it as it is.
//!
//! A stored block of 4,096 bytes is raw, and any shorter one is a zstd frame. What a block takes depends on its own bytes
//! alone, so writing the same bytes again never takes more room.

use weir_core::slot::BLOCK_BYTES;

use crate::protection::Plain;

pub type Block = [u8; BLOCK_BYTES];

const LEVEL: i32 = 1;
/// A block that saves less than an eighth is not worth the time that each read would spend on it.
const MAX_FRAME_BYTES: usize = BLOCK_BYTES - BLOCK_BYTES / 8;

/// Random bytes show about 101 values in the sample of [`looks_random`], and fewer than this in one block of 2,000.
const FEWEST_VALUES_IF_RANDOM: u32 = 89;

pub struct Compressor {
    zstd: zstd::bulk::Compressor<'static>,
    frame: Box<Block>,
}

impl Default for Compressor {
    fn default() -> Self {
        let zstd = zstd::bulk::Compressor::new(LEVEL).expect("zstd has this level");
        Self { zstd, frame: Box::new([0; BLOCK_BYTES]) }
    }
}

impl Compressor {
    /// Returns the block as it is to be stored.
    pub fn compress<'a>(&'a mut self, block: &'a Block) -> &'a [u8] {
        if looks_random(block) {
            return block;
        }
        match self.zstd.compress_to_buffer(block, &mut self.frame[..]) {
            Ok(length) if length <= MAX_FRAME_BYTES => &self.frame[..length],
            _ => block,
        }
    }
}

/// Counts the different values among eight bytes of each 256, which takes a small part of the time that zstd needs to
/// give up.
fn looks_random(block: &Block) -> bool {
    let mut is_seen = [0u8; 256];
    for part in block.as_chunks::<256>().0 {
        part[128..136].iter().for_each(|&byte| is_seen[usize::from(byte)] = 1);
    }
    u32::from(is_seen.iter().fold(0u8, |sum, &seen| sum.wrapping_add(seen))) >= FEWEST_VALUES_IF_RANDOM
}

#[derive(Default)]
pub struct Decompressor(zstd::bulk::Decompressor<'static>);

impl Decompressor {
    /// Returns a block from its stored form, or `None` unless that is one whole block.
    pub(super) fn decompress(&mut self, stored: Plain) -> Option<Plain> {
        if stored.len() == BLOCK_BYTES {
            return Some(stored);
        }
        let block = self.0.decompress(&stored, BLOCK_BYTES).ok()?;
        (block.len() == BLOCK_BYTES).then(|| Plain::unpacked(block.into()))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngCore, SeedableRng};

    use super::*;

    fn decompress(stored: Vec<u8>) -> Option<Plain> {
        Decompressor::default().decompress(Plain::unpacked(stored.into()))
    }

    #[test]
    fn a_block_shrinks_by_what_is_not_random_and_comes_back_whole() {
        let (mut compressor, mut rng) = (Compressor::default(), SmallRng::seed_from_u64(1));
        for (random_bytes, most_bytes) in [(0, 32), (1024, 1100), (2048, 2150), (3900, 4096), (4096, 4096)] {
            let mut block = [0; BLOCK_BYTES];
            rng.fill_bytes(&mut block[..random_bytes]);
            let stored = compressor.compress(&block).to_vec();
            assert!(stored.len() <= most_bytes, "{random_bytes} random bytes took {}", stored.len());
            assert_eq!(stored == block, most_bytes == BLOCK_BYTES);
            assert_eq!(decompress(stored).as_deref(), Some(&block[..]));
        }
    }

    #[test]
    fn a_frame_of_another_length_is_no_block() {
        for length in [0, BLOCK_BYTES - 1, BLOCK_BYTES + 1] {
            let frame = zstd::bulk::compress(&vec![7; length], LEVEL).unwrap();
            assert!(decompress(frame).is_none());
        }
    }
}

//! A pack holds some blocks of one section: an index, and then frames that can each be opened alone.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::seal::Seal;
use crate::section::{BLOCK_BYTES, Blocks, Parcel};

const BLOCKS_PER_FRAME: usize = 64;

#[derive(Serialize, Deserialize)]
pub struct Index {
    /// These are in the frames, in order.
    stored: Blocks,
    zeros: Blocks,
    frame_bytes: Vec<u32>,
}

/// Returns the pack, and the length of its index.
pub fn build(seal: &Seal, parcel: &Parcel) -> (Bytes, u32) {
    let numbers = |are_zeros| {
        parcel.iter().filter(|(_, it)| it.is_empty() == are_zeros).map(|(&block, _)| block).collect()
    };
    let stored = Vec::from_iter(parcel.values().map(|it| &it[..]).filter(|it| !it.is_empty()));
    let frames = Vec::from_iter(
        stored.chunks(BLOCKS_PER_FRAME).zip(1..).map(|(blocks, nth)| seal.part(nth, &blocks.concat())),
    );
    let frame_bytes = frames.iter().map(|it| it.len() as u32).collect();
    let index = seal.record(&Index { stored: numbers(false), zeros: numbers(true), frame_bytes });
    let index_bytes = index.len() as u32;
    (Vec::from_iter([index].into_iter().chain(frames)).concat().into(), index_bytes)
}

/// Returns `None` unless every byte is as it was written.
pub fn open(seal: &Seal, pack: &[u8], index_bytes: u32) -> Option<Parcel> {
    let (index, rest) = pack.split_at_checked(index_bytes as usize)?;
    let index: Index = seal.open_record(index)?;
    let parcel = index.open_frames(seal, 0..index.frame_bytes.len(), rest)?;
    (parcel.len() == index.stored.len() + index.zeros.len()).then_some(parcel)
}

impl Index {
    /// Returns the frames that have these blocks, and where they lie after the index.
    pub fn frames_with(&self, blocks: &Blocks) -> (Range<usize>, Range<u64>) {
        let places = self.stored.iter().enumerate().filter(|(_, block)| blocks.contains(*block));
        let frames = Vec::from_iter(places.map(|(place, _)| place / BLOCKS_PER_FRAME));
        let frames = frames.first().zip(frames.last()).map_or(0..0, |(&first, &last)| first..last + 1);
        let start_of = |frame| self.frame_bytes.iter().take(frame).map(|&it| u64::from(it)).sum();
        (frames.clone(), start_of(frames.start)..start_of(frames.end))
    }

    /// Returns their blocks, and all the pack's blocks of zeros.
    pub fn open_frames(&self, seal: &Seal, frames: Range<usize>, mut sealed: &[u8]) -> Option<Parcel> {
        let mut parcel = Parcel::from_iter(self.zeros.iter().map(|it| (it, Bytes::new())));
        let mut numbers = self.stored.iter().skip(frames.start * BLOCKS_PER_FRAME);
        for nth in frames {
            let part = sealed.split_off(..*self.frame_bytes.get(nth)? as usize)?;
            let frame = Bytes::from(seal.open_part(nth as u32 + 1, part)?);
            for block in frame.chunks(BLOCK_BYTES) {
                parcel.insert(numbers.next().filter(|_| block.len() == BLOCK_BYTES)?, frame.slice_ref(block));
            }
        }
        sealed.is_empty().then_some(parcel)
    }
}

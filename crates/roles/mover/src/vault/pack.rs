//! A pack holds some blocks of one section: an index, and then frames that can each be opened alone.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::seal::Seal;
use crate::section::{BLOCK_BYTES, Blocks, Parcel};

const BLOCKS_PER_FRAME: usize = 64;

#[derive(Serialize, Deserialize)]
struct Index {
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
    let (index, mut rest) = pack.split_at_checked(index_bytes as usize)?;
    let Index { stored, zeros, frame_bytes } = seal.open_record(index)?;
    let (mut parcel, mut numbers) =
        (Parcel::from_iter(zeros.iter().map(|it| (it, Bytes::new()))), stored.iter());
    for (bytes, nth) in frame_bytes.into_iter().zip(1..) {
        let frame = Bytes::from(seal.open_part(nth, rest.split_off(..bytes as usize)?)?);
        for block in frame.chunks(BLOCK_BYTES) {
            parcel.insert(numbers.next().filter(|_| block.len() == BLOCK_BYTES)?, frame.slice_ref(block));
        }
    }
    (rest.is_empty() && numbers.next().is_none()).then_some(parcel)
}

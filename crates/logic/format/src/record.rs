//! The records of the log, which are what slots' tags say. A record's place in the log is its sequence number.
//!
//! ```text
//! bit 0      4             40         64       96
//!     | kind | first block | argument | volume |      little-endian
//! ```
//!
//! The volume is the one that created the extent, which for a clone may be an ancestor. A trim's argument is how
//! many further blocks it covers. That of a partial block is the offsets in the block of its first and its last
//! byte, in 12 bits each.

use std::ops::Range;

use bytes::BytesMut;
use weir_core::VolumeId;
use weir_core::slot::{self, BLOCK_BYTES, TAG_BYTES};

const BLOCK: u64 = BLOCK_BYTES as u64;

pub const MAX_TRIM_BLOCKS: u64 = 1 << 16;

/// What the first four bits of a tag say.
pub(crate) mod kind {
    pub const BLOCK: u8 = 1;
    pub const TRIM: u8 = 2;
    pub const PAGES: u8 = 3;
    pub const SUMMARY: u8 = 4;
    pub const PARTIAL: u8 = 5;
    /// This is no record, but a slot of a cold extent.
    pub const COLD: u8 = 6;

    pub fn of(tag: &[u8]) -> u8 {
        tag[0] % 16
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Record {
    Block(u64),
    /// The record writes these bytes of the volume, which are a part of one block. They are at the start of the
    /// slot.
    Partial(Range<u64>),
    /// A trim covers at least one block, and at most [`MAX_TRIM_BLOCKS`].
    Trim(Range<u64>),
    /// The slot holds pages of the block map.
    Pages,
    /// The slot holds a part of a checkpoint's summary.
    Summary,
}

impl Record {
    /// Returns the record that writes these `bytes` of the volume, which lie within one block.
    pub fn writing(bytes: Range<u64>) -> Self {
        let is_whole = bytes.end - bytes.start == BLOCK_BYTES as u64;
        if is_whole { Record::Block(bytes.start / BLOCK) } else { Record::Partial(bytes) }
    }

    /// Appends a slot that holds this record.
    #[inline]
    pub fn push(&self, slots: &mut BytesMut, volume: VolumeId, block: &[u8]) {
        let (kind, first, argument) = match self {
            Record::Block(block) => (kind::BLOCK, *block, 0),
            Record::Trim(blocks) => (kind::TRIM, blocks.start, blocks.end - blocks.start - 1),
            Record::Pages => (kind::PAGES, 0, 0),
            Record::Summary => (kind::SUMMARY, 0, 0),
            Record::Partial(bytes) => {
                (kind::PARTIAL, bytes.start / BLOCK, (bytes.start % BLOCK) | ((bytes.end - 1) % BLOCK) << 12)
            }
        };
        let mut tag = [0; TAG_BYTES];
        tag[..8].copy_from_slice(&(u64::from(kind) | first << 4 | argument << 40).to_le_bytes());
        tag[8..].copy_from_slice(&volume.in_tag());
        slot::push(slots, block, tag);
    }

    /// Reads a slot's record. Returns `None` if the slot is not a record of this volume.
    #[inline]
    pub fn of(slot: &[u8], volume: VolumeId) -> Option<Record> {
        Self::tagged(slot::tag_of(slot)?, volume)
    }

    #[inline]
    pub fn tagged(tag: &[u8], volume: VolumeId) -> Option<Record> {
        let (word, owner) = tag.split_first_chunk()?;
        let word = u64::from_le_bytes(*word);
        let (first, argument) = ((word >> 4) % (1 << 36), word >> 40);
        match kind::of(tag) {
            _ if owner != volume.in_tag() => None,
            kind::BLOCK => Some(Record::Block(first)),
            kind::TRIM if argument < MAX_TRIM_BLOCKS => Some(Record::Trim(first..first + argument + 1)),
            kind::PAGES => Some(Record::Pages),
            kind::SUMMARY => Some(Record::Summary),
            kind::PARTIAL => {
                let (start, last) = (first * BLOCK + argument % BLOCK, first * BLOCK + argument / BLOCK);
                (start <= last).then_some(Record::Partial(start..last + 1))
            }
            _ => None,
        }
    }

    /// Returns the blocks that it changes.
    pub fn blocks(&self) -> Range<u64> {
        match self {
            Record::Block(block) => *block..block + 1,
            Record::Partial(bytes) => bytes.start / BLOCK..bytes.end.div_ceil(BLOCK),
            Record::Trim(blocks) => blocks.clone(),
            Record::Pages | Record::Summary => 0..0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_read_back_only_in_their_own_volume() {
        let (ours, theirs) = (VolumeId { serial: 7, ..Default::default() }, VolumeId::default());
        let whole = [Record::Block((1 << 34) - 1), Record::Trim(5..5 + MAX_TRIM_BLOCKS), Record::Pages];
        let partial = [0..1, 1..BLOCK, (1 << 46) - 1..1 << 46].map(Record::Partial);
        for record in whole.into_iter().chain(partial) {
            let mut slot = BytesMut::new();
            record.push(&mut slot, ours, b"data");
            assert_eq!((Record::of(&slot, ours), Record::of(&slot, theirs)), (Some(record), None));
        }
    }
}

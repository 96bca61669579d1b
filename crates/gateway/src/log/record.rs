//! What a slot's tag says. A record's place in the log is its sequence number.
//!
//! ```text
//! 0      1             6               8        12
//! | kind | first block | further blocks | volume |      little-endian
//! ```

use std::ops::Range;

use bytes::BytesMut;
use weir_core::VolumeId;
use weir_core::slot::{self, TAG_BYTES};

pub const MAX_TRIM_BLOCKS: u64 = 1 << 16;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Record {
    Block(u64),
    /// At least one block, and at most [`MAX_TRIM_BLOCKS`].
    Trim(Range<u64>),
    /// Map pages.
    Pages,
    /// Part of a checkpoint's summary.
    Summary,
}

impl Record {
    /// Appends a slot that holds this record.
    pub fn push(&self, slots: &mut BytesMut, volume: VolumeId, block: &[u8]) {
        let (kind, first, further) = match self {
            Record::Block(block) => (1, *block, 0),
            Record::Trim(blocks) => (2, blocks.start, blocks.end - blocks.start - 1),
            Record::Pages => (3, 0, 0),
            Record::Summary => (4, 0, 0),
        };
        let mut tag = [0; TAG_BYTES];
        tag[..8].copy_from_slice(&(kind | first << 8 | further << 48).to_le_bytes());
        tag[8..].copy_from_slice(&volume.serial.to_le_bytes());
        slot::push(slots, block, tag);
    }

    /// None if the slot is not a record of this volume.
    pub fn of(slot: &[u8], volume: VolumeId) -> Option<Record> {
        Self::tagged(slot::tag_of(slot)?, volume)
    }

    pub fn tagged(tag: &[u8], volume: VolumeId) -> Option<Record> {
        let (word, owner) = tag.split_first_chunk()?;
        let word = u64::from_le_bytes(*word);
        let first = (word >> 8) % (1 << 40);
        match word as u8 {
            _ if owner != volume.serial.to_le_bytes() => None,
            1 => Some(Record::Block(first)),
            2 => Some(Record::Trim(first..first + (word >> 48) + 1)),
            3 => Some(Record::Pages),
            4 => Some(Record::Summary),
            _ => None,
        }
    }

    /// The blocks whose place in the map it changes.
    pub fn blocks(&self) -> Range<u64> {
        match self {
            Record::Block(block) => *block..block + 1,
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
        for record in [Record::Block((1 << 34) - 1), Record::Trim(5..5 + MAX_TRIM_BLOCKS), Record::Pages] {
            let mut slot = BytesMut::new();
            record.push(&mut slot, ours, b"data");
            assert_eq!((Record::of(&slot, ours), Record::of(&slot, theirs)), (Some(record), None));
        }
    }
}

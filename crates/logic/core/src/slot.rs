//! The slot: the one unit that extents and pieces are made of.
//!
//! ```text
//! 0            4096        4108       4112
//! | block      | tag       | CRC-32C  |
//! |<------- body --------->|
//! ```
//!
//! The tag says what the block is. Only gateways read it. Parity covers the whole body, so a decoded slot
//! describes itself as well as the original did.

use bytes::{BufMut, Bytes, BytesMut};

use crate::checksum;

pub const BLOCK_BYTES: usize = 4096;
pub const TAG_BYTES: usize = 12;
pub const BODY_BYTES: usize = BLOCK_BYTES + TAG_BYTES;
pub const SLOT_BYTES: usize = BODY_BYTES + 4;

pub type Tag = [u8; TAG_BYTES];

/// The most slots that an extent is written with, which is 1 GiB of blocks.
pub const MAX_EXTENT_SLOTS: u32 = 1 << 18;
/// From version 11 on, the repeats of a summary may follow the end of a full extent. Whatever reads or rebuilds one allows this.
pub const MAX_STORED_SLOTS: u32 = 2 * MAX_EXTENT_SLOTS;

/// The size of `slots` slots.
pub const fn bytes_of(slots: u32) -> u64 {
    slots as u64 * SLOT_BYTES as u64
}

/// The space that a piece of `slots` slots takes, on a node and in every account of capacity. Pieces share no pages.
pub const fn piece_bytes(slots: u32) -> u64 {
    bytes_of(slots).next_multiple_of(BLOCK_BYTES as u64)
}

/// How many slots fit in `bytes` if they are stored in pieces of `piece_slots`, each of which takes whole pages.
pub const fn slots_in(bytes: u64, piece_slots: u32) -> u64 {
    (bytes as u128 * piece_slots as u128 / piece_bytes(piece_slots) as u128) as u64
}

/// Appends one slot. A short `block` is padded with zeros.
pub fn push(slots: &mut BytesMut, block: &[u8], tag: Tag) {
    let start = slots.len();
    slots.put_slice(block);
    slots.put_bytes(0, BLOCK_BYTES - block.len());
    slots.put_slice(&tag);
    slots.put_u32_le(checksum(&slots[start..]));
}

/// Sets the checksum of one slot whose body has been filled in.
pub fn finish(slot: &mut [u8]) {
    let (body, sum) = slot.split_at_mut(BODY_BYTES);
    sum.copy_from_slice(&checksum(body).to_le_bytes());
}

pub fn is_intact(slot: &[u8]) -> bool {
    slot.len() == SLOT_BYTES && slot[BODY_BYTES..] == checksum(&slot[..BODY_BYTES]).to_le_bytes()
}

/// Yields each slot to a caller that reads all of it, while later ones are being [prefetched](crate::prefetch).
#[inline]
pub fn scan(slots: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut later = slots.chunks(SLOT_BYTES).skip(2);
    slots.chunks(SLOT_BYTES).inspect(move |_| crate::prefetch(later.next().unwrap_or_default()))
}

/// The index of the first slot that is cut short or fails its checksum.
pub fn first_damaged(slots: &[u8]) -> Option<usize> {
    scan(slots).position(|slot| !is_intact(slot))
}

/// Whether these are exactly `count` slots, and none is damaged.
pub fn are_intact(slots: &[u8], count: u32) -> bool {
    slots.len() == count as usize * SLOT_BYTES && first_damaged(slots).is_none()
}

/// Returns a slot's tag, or None if the slot is cut short.
#[inline]
pub fn tag_of(slot: &[u8]) -> Option<&Tag> {
    slot.get(BLOCK_BYTES..)?.first_chunk()
}

/// The tag of a slot that stands for one which has been lost. Its kind is no record's, and its block is zeros. Nodes and
/// parity treat it like any other slot.
pub const LOST: Tag = *b"\x0elost slot\xff\xff";

pub fn is_lost(slot: &[u8]) -> bool {
    tag_of(slot) == Some(&LOST)
}

pub fn tags_of(slots: &[u8]) -> Vec<Tag> {
    slots.chunks(SLOT_BYTES).filter_map(tag_of).copied().collect()
}

pub fn count(slots: &[u8]) -> u32 {
    (slots.len() / SLOT_BYTES) as u32
}

/// The `count` slots that follow the first `skipped`, without a copy.
#[inline]
pub fn slice(slots: &Bytes, skipped: u32, count: u32) -> Bytes {
    let start = skipped as usize * SLOT_BYTES;
    slots.slice(start..start + count as usize * SLOT_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_flipped_byte_or_missing_tail_is_noticed() {
        let mut slots = BytesMut::new();
        push(&mut slots, b"first", [1; TAG_BYTES]);
        push(&mut slots, b"second", [2; TAG_BYTES]);
        assert_eq!(first_damaged(&slots), None);
        assert_eq!(first_damaged(&slots[..slots.len() - 1]), Some(1));
        for at in 0..slots.len() {
            slots[at] ^= 1;
            assert_eq!(first_damaged(&slots), Some(at / SLOT_BYTES));
            slots[at] ^= 1;
        }
    }

    #[test]
    fn a_hole_in_a_file_is_not_a_slot() {
        assert!(!is_intact(&[0; SLOT_BYTES]));
    }
}

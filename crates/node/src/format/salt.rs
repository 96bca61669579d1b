//! Salted checksums, which tie a stored slot to its place.
//!
//! On a device, a slot's checksum is XORed with a mask that is derived from the node's identity, the piece and the
//! index. What an earlier occupant left behind therefore fails like any other damage, and costs no space to detect.

use bytes::Buf;
use weir_core::slot::{BODY_BYTES, SLOT_BYTES};
use weir_core::{DiskId, PieceId, checksum};

#[derive(Clone, Copy)]
pub struct Salt(pub DiskId);

impl Salt {
    /// Salts slots that are plain, and makes plain those that are salted.
    pub fn toggle(self, piece: PieceId, first: u32, slots: &mut [u8]) {
        let base = self.base(piece).wrapping_add(first);
        for (nth, slot) in (0..).zip(slots.chunks_exact_mut(SLOT_BYTES)) {
            let mask = base.wrapping_add(nth).to_le_bytes();
            slot[BODY_BYTES..].iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
        }
    }

    /// Checks a salted slot.
    pub fn is_intact(self, piece: PieceId, index: u32, slot: &[u8]) -> bool {
        let stored = (&slot[BODY_BYTES..]).get_u32_le();
        stored ^ self.base(piece).wrapping_add(index) == checksum(&slot[..BODY_BYTES])
    }

    /// SplitMix64's finalizer. A checksum would not do, because it is linear like the one that it masks.
    fn base(self, piece: PieceId) -> u32 {
        let mut mixed = self.0.0 ^ piece.0;
        mixed = (mixed ^ (mixed >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        (mixed ^ (mixed >> 31)) as u32
    }
}

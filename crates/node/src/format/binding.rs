//! Ties a stored slot to its place.
//!
//! On disk, a slot's checksum is XORed with a mask drawn from the disk's identity, the piece and the index.
//! What an earlier occupant left behind therefore fails like any other damage, and costs no space to detect.

use bytes::{Buf, BufMut, BytesMut};
use weir_core::slot::{self, BODY_BYTES, SLOT_BYTES};
use weir_core::{DiskId, PieceId};

/// A cell of the journal: a bound slot, then its piece and its index.
pub const CELL_BYTES: usize = SLOT_BYTES + 12;

#[derive(Clone, Copy)]
pub struct Binding(pub DiskId);

impl Binding {
    /// Binds slots that are plain, and makes plain those that are bound.
    pub fn toggle(self, piece: PieceId, first: u32, slots: &mut [u8]) {
        let base = self.base(piece).wrapping_add(first);
        for (nth, slot) in (0..).zip(slots.chunks_exact_mut(SLOT_BYTES)) {
            let mask = base.wrapping_add(nth).to_le_bytes();
            slot[BODY_BYTES..].iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
        }
    }

    pub fn bound(self, piece: PieceId, first: u32, slots: &[u8]) -> BytesMut {
        let mut copy = BytesMut::from(slots);
        self.toggle(piece, first, &mut copy);
        copy
    }

    pub fn push_cell(self, cells: &mut BytesMut, piece: PieceId, index: u32, slot: &[u8]) {
        let start = cells.len();
        cells.put_slice(slot);
        self.toggle(piece, index, &mut cells[start..]);
        cells.put_u64_le(piece.0);
        cells.put_u32_le(index);
    }

    /// What a cell says that it holds.
    pub fn claim_of(cell: &[u8]) -> (PieceId, u32) {
        let mut trailer = &cell[SLOT_BYTES..];
        (PieceId(trailer.get_u64_le()), trailer.get_u32_le())
    }

    pub fn cell_is_intact(self, cell: &[u8]) -> bool {
        let (piece, index) = Self::claim_of(cell);
        slot::is_intact(&self.bound(piece, index, &cell[..SLOT_BYTES]))
    }

    /// SplitMix64's finalizer. A checksum would not do: it is linear, like the one that it masks.
    fn base(self, piece: PieceId) -> u32 {
        let mut mixed = self.0.0 ^ piece.0;
        mixed = (mixed ^ (mixed >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        (mixed ^ (mixed >> 31)) as u32
    }
}

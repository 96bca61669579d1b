//! Ties a stored slot to its place.
//!
//! On disk, a slot's checksum is XORed with a mask drawn from the disk's identity, the piece and the index.
//! What an earlier occupant left behind therefore fails like any other damage, and costs no space to detect.

use bytes::{Buf, BufMut, Bytes, BytesMut};
use weir_core::slot::{BODY_BYTES, SLOT_BYTES};
use weir_core::{DiskId, PieceId, checksum};

/// A berth of the journal: a bound slot, then its piece and its index.
pub const BERTH_BYTES: usize = SLOT_BYTES + 12;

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

    /// Plain slots as bound ones, in parts for one write. The bodies are not copied.
    pub fn bound(self, piece: PieceId, first: u32, slots: &Bytes) -> Vec<Bytes> {
        self.with_endings(piece, first, slots, SLOT_BYTES).collect()
    }

    /// Plain slots as berths, in two parts each.
    pub fn berths(self, piece: PieceId, first: u32, slots: &Bytes) -> impl Iterator<Item = Bytes> {
        self.with_endings(piece, first, slots, BERTH_BYTES)
    }

    /// Each slot's body, and then what follows the body in the first `stored_bytes` of its berth.
    fn with_endings(
        self,
        piece: PieceId,
        first: u32,
        slots: &Bytes,
        stored_bytes: usize,
    ) -> impl Iterator<Item = Bytes> {
        const ENDING_BYTES: usize = BERTH_BYTES - BODY_BYTES;
        let mut endings = BytesMut::with_capacity(slots.len() / SLOT_BYTES * ENDING_BYTES);
        for (index, slot) in (first..).zip(slots.chunks_exact(SLOT_BYTES)) {
            endings.put_u32_le(self.toggled_sum(piece, index, slot));
            endings.put_u64_le(piece.0);
            endings.put_u32_le(index);
        }
        let endings = endings.freeze();
        (0..slots.len() / SLOT_BYTES).flat_map(move |nth| {
            let (body, ending) = (nth * SLOT_BYTES, nth * ENDING_BYTES);
            [slots.slice(body..body + BODY_BYTES), endings.slice(ending..ending + stored_bytes - BODY_BYTES)]
        })
    }

    /// Checks a bound slot.
    pub fn is_intact(self, piece: PieceId, index: u32, slot: &[u8]) -> bool {
        self.toggled_sum(piece, index, slot) == checksum(&slot[..BODY_BYTES])
    }

    /// What a berth says that it holds.
    pub fn claim_of(berth: &[u8]) -> (PieceId, u32) {
        let mut trailer = &berth[SLOT_BYTES..];
        (PieceId(trailer.get_u64_le()), trailer.get_u32_le())
    }

    pub fn berth_is_intact(self, berth: &[u8]) -> bool {
        let (piece, index) = Self::claim_of(berth);
        self.is_intact(piece, index, berth)
    }

    fn toggled_sum(self, piece: PieceId, index: u32, slot: &[u8]) -> u32 {
        (&slot[BODY_BYTES..]).get_u32_le() ^ self.base(piece).wrapping_add(index)
    }

    /// SplitMix64's finalizer. A checksum would not do: it is linear, like the one that it masks.
    fn base(self, piece: PieceId) -> u32 {
        let mut mixed = self.0.0 ^ piece.0;
        mixed = (mixed ^ (mixed >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        (mixed ^ (mixed >> 31)) as u32
    }
}

//! Salted checksums, which tie a stored slot to its place.
//!
//! On a device, a slot's checksum is XORed with a mask that is derived from the node's identity, the piece and the
//! index. What an earlier occupant left behind therefore fails like any other damage, and costs no space to detect.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use weir_core::slot::{self, BODY_BYTES, SLOT_BYTES};
use weir_core::{DiskId, PieceId, checksum};

#[derive(Clone, Copy)]
pub struct Salt(pub DiskId);

/// Consecutive slots of a piece, as its devices hold them. The salt is the same in the journal and on the spindle, so
/// slots are salted once, and both are written from the same buffers.
pub struct SaltedSlots {
    pub salt: Salt,
    pub piece: PieceId,
    pub first: u32,
    pub runs: Vec<Bytes>,
}

/// The bits in which a slot's checksum differs from the one that was stored with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mismatch(u32);

impl Mismatch {
    pub const NONE: Self = Self(0);

    /// Whether the slot is one bit away from passing. A CRC is linear, so each bit has a mismatch of its own, whatever
    /// the slot holds. A torn write gives one of those by chance once in 130,000 times.
    pub fn is_of_one_bit(self) -> bool {
        const POLYNOMIAL: u32 = 0x82f6_3b78;
        let of_earlier_bit = |bits: &u32| Some((bits >> 1) ^ ((bits & 1) * POLYNOMIAL));
        std::iter::successors(Some(1 << 31), of_earlier_bit).take(8 * SLOT_BYTES).any(|bits| bits == self.0)
    }
}

impl SaltedSlots {
    pub fn indices(&self) -> Range<u32> {
        self.first..self.first + self.runs.iter().map(|run| slot::count(run)).sum::<u32>()
    }

    /// Returns a copy of the last slot, which does not keep the other slots' buffer in memory.
    pub fn last_slot(&self) -> Option<Bytes> {
        self.runs
            .iter()
            .rev()
            .find_map(|run| run.last_chunk::<SLOT_BYTES>())
            .map(|it| Bytes::copy_from_slice(it))
    }

    /// Returns some of the slots, in the buffers that they are in.
    pub fn within(&self, wanted: Range<u32>) -> impl Iterator<Item = Bytes> {
        let mut next = self.first;
        self.runs.iter().filter_map(move |run| {
            let first = next;
            next += slot::count(run);
            let (start, end) = (wanted.start.max(first), wanted.end.min(next));
            (start < end).then(|| slot::slice(run, start - first, end - start))
        })
    }
}

/// The checksum of each slot of a piece is XORed with the sum of this and the slot's index.
#[derive(Clone, Copy)]
pub struct Mask(pub u32);

impl Mask {
    pub fn toggle(self, first: u32, slots: &mut [u8]) {
        for (nth, slot) in (0..).zip(slots.chunks_exact_mut(SLOT_BYTES)) {
            let sum = slot.last_chunk_mut().expect("a slot ends in its checksum");
            *sum = (u32::from_le_bytes(*sum) ^ self.0.wrapping_add(first).wrapping_add(nth)).to_le_bytes();
        }
    }

    /// Returns the body and the checksum of each slot in `runs`, with this mask in place of the one that they have `now`. Only the
    /// checksums are new, so the runs can be shared with other writes.
    pub fn in_place_of(self, now: Option<Mask>, first: u32, runs: &[Bytes]) -> Vec<[Bytes; 2]> {
        let slots =
            || runs.iter().flat_map(|run| (0..run.len()).step_by(SLOT_BYTES).map(move |at| (run, at)));
        let mut sums = Vec::with_capacity(4 * slots().count());
        for (index, (run, at)) in (first..).zip(slots()) {
            let of = |mask: Mask| mask.0.wrapping_add(index);
            sums.put_u32_le((&run[at + BODY_BYTES..]).get_u32_le() ^ now.map_or(0, of) ^ of(self));
        }
        let mut sums = Bytes::from(sums);
        slots().map(|(run, at)| [run.slice(at..at + BODY_BYTES), sums.split_to(4)]).collect()
    }
}

impl Salt {
    /// Salts plain slots in place.
    pub fn apply(self, piece: PieceId, first: u32, mut slots: BytesMut) -> Bytes {
        self.toggle(piece, first, &mut slots);
        slots.freeze()
    }

    /// Salts slots that are plain, and makes plain those that are salted.
    pub fn toggle(self, piece: PieceId, first: u32, slots: &mut [u8]) {
        self.mask_of(piece).toggle(first, slots);
    }

    pub fn mask_of(self, piece: PieceId) -> Mask {
        Mask(self.base(piece))
    }

    /// Checks a salted slot.
    pub fn is_intact(self, piece: PieceId, index: u32, slot: &[u8]) -> bool {
        self.mismatch(piece, index, slot) == Mismatch::NONE
    }

    pub fn mismatch(self, piece: PieceId, index: u32, slot: &[u8]) -> Mismatch {
        let stored = (&slot[BODY_BYTES..]).get_u32_le();
        Mismatch(stored ^ self.base(piece).wrapping_add(index) ^ checksum(&slot[..BODY_BYTES]))
    }

    /// Returns a piece's mask, made with SplitMix64's finalizer. A checksum would not do, because it is
    /// linear like the one that it masks.
    fn base(self, piece: PieceId) -> u32 {
        let mut mixed = self.0.0 ^ piece.0;
        mixed = (mixed ^ (mixed >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        (mixed ^ (mixed >> 31)) as u32
    }
}

//! The layout of a cache shard in its region of a flash device.
//!
//! ```text
//! | pages of the saved index | slots, packed end to end |
//! ```
//!
//! A slot is 16 bytes longer than a page. Padding each granule to whole pages would waste an eighth of flash, and
//! each lone slot half of its room, so slots are packed and a write keeps the rest of its first and last page.
//!
//! A slot's checksum is XORed with a mask that is drawn from the device's identity, the piece and the index. It
//! therefore passes only as that slot of that piece, and an index that is out of date cannot cause a wrong answer.

use std::ops::Range;

use weir_cache::{Cache, SAVED_PAGE_BYTES};
use weir_core::PieceId;
use weir_core::slot::{SLOT_BYTES, bytes_of};

use crate::format::Mask;

pub const PAGE: u64 = SAVED_PAGE_BYTES as u64;

#[derive(Clone, Copy)]
pub struct Layout {
    start: u64,
    pub saved_pages: u32,
    pub slots: u32,
    identity: u64,
}

impl Layout {
    /// Lays out a region, whose `bytes` must be whole pages.
    pub fn new(bytes: &Range<u64>, identity: u64) -> Self {
        let slots_in =
            |bytes: u64| u32::try_from(bytes / SLOT_BYTES as u64).unwrap_or(u32::MAX - u32::MAX % 64 - 64);
        let saved_pages = Cache::saved_pages(slots_in(bytes.end - bytes.start));
        let slots = slots_in(bytes.end - bytes.start - u64::from(saved_pages) * PAGE);
        Self { start: bytes.start, saved_pages, slots, identity }
    }

    pub fn page_offset(&self, page: u32) -> u64 {
        self.start + u64::from(page) * PAGE
    }

    pub fn slot_offset(&self, address: u32) -> u64 {
        self.page_offset(self.saved_pages) + bytes_of(address)
    }

    /// Returns how many slots lie wholly before an offset of the device.
    pub fn slots_before(&self, offset: u64) -> u32 {
        (offset.saturating_sub(self.slot_offset(0)) / SLOT_BYTES as u64).min(self.slots.into()) as u32
    }

    /// Keeps a saved index from being taken for that of another device, or of a region with another size.
    pub fn salt(&self) -> u32 {
        mix(self.identity ^ mix(self.start ^ mix(self.slots.into()))) as u32
    }

    /// Returns a hash that differs for each pair of a device and a piece.
    pub fn hash_of(&self, piece: PieceId) -> u64 {
        mix(self.identity ^ mix(piece.0))
    }

    pub fn mask_of(&self, piece: PieceId) -> Mask {
        Mask(self.hash_of(piece) as u32)
    }
}

/// This is SplitMix64's finalizer. A checksum would not do, because it is linear like the one that it masks.
fn mix(mut number: u64) -> u64 {
    number = (number ^ (number >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    number = (number ^ (number >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    number ^ (number >> 31)
}

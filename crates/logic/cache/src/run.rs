//! An entry of the index, and the eight bytes that it is kept in.
//!
//! A run is slots that are consecutive both in their piece and on flash, so that a granule costs one entry and
//! one request.

use std::ops::Range;

use weir_core::PieceId;

use crate::priority::Priority;

/// A run is evicted whole, and a read of any of it counts for all, so it is no longer than a granule.
pub const MAX_RUN_SLOTS: u32 = 8;
/// A piece is indexed in windows of this many slots, and no run is in two.
pub const WINDOW_SLOTS: u32 = 1 << u16::BITS;

/// A piece, and a slot of it.
pub type Key = (PieceId, u32);

/// Why a run is on flash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    /// The run has been read. Runs of the other origins become this at their first read.
    Read,
    Written,
    Prefetched,
    /// The run is of a volume that is always on flash. Its priority is the period in which it was last asked for.
    Kept,
}

impl Origin {
    pub const ALL: [Origin; 4] = [Origin::Read, Origin::Written, Origin::Prefetched, Origin::Kept];
    pub const PROBED: [Origin; 3] = [Origin::Read, Origin::Written, Origin::Prefetched];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run {
    pub piece: PieceId,
    /// The index in the piece of the run's first slot.
    pub first: u32,
    /// Where that slot is in the cache, counted in slots.
    pub address: u32,
    pub slots: u32,
    /// Whether the run's room is reserved but has not been written yet.
    pub is_filling: bool,
    pub(crate) origin: Origin,
    pub(crate) priority: Priority,
}

impl Run {
    pub fn end(&self) -> u32 {
        self.first + self.slots
    }

    pub fn indices(&self) -> Range<u32> {
        self.first..self.end()
    }

    /// Returns the part of the run that has any of `slots`, which may be empty.
    pub fn within(&self, slots: Range<u32>) -> Run {
        let first = slots.start.clamp(self.first, self.end());
        let end = slots.end.clamp(first, self.end());
        Run { first, slots: end - first, address: self.address + (first - self.first), ..*self }
    }

    pub fn is_prefetched(&self) -> bool {
        self.origin == Origin::Prefetched
    }

    /// Whether all of its slots are among the other's, at the same addresses.
    pub(crate) fn is_part_of(&self, whole: &Run) -> bool {
        let same = whole.within(self.indices());
        (same.key(), same.slots, same.address) == (self.key(), self.slots, self.address)
    }

    pub(crate) fn key(&self) -> Key {
        (self.piece, self.first)
    }
}

/// A run without what it shares with its window. From the lowest bit: the address (32), the first slot's place in
/// the window (16), the slots less one (3), whether it is filling (1), the origin (2) and the priority (10).
#[derive(Clone, Copy, Default)]
pub struct Packed(pub u64);

const _: () = assert!(MAX_RUN_SLOTS == 1 << 3 && Priority::BITS == 10);

impl Packed {
    pub fn new(run: Run) -> Self {
        Self(
            u64::from(run.address)
                | u64::from(run.first % WINDOW_SLOTS) << 32
                | u64::from(run.slots - 1) << 48
                | u64::from(run.is_filling) << 51
                | (run.origin as u64) << 52
                | u64::from(run.priority.0) << 54,
        )
    }

    pub fn unpack(self, (piece, window_start): Key) -> Run {
        Run {
            piece,
            first: window_start + self.offset(),
            address: self.0 as u32,
            slots: self.slots(),
            is_filling: self.0 >> 51 & 1 == 1,
            origin: Origin::ALL[(self.0 >> 52 & 0b11) as usize],
            priority: Priority((self.0 >> 54) as u16),
        }
    }

    pub fn offset(self) -> u32 {
        (self.0 >> 32) as u16 as u32
    }

    pub fn slots(self) -> u32 {
        (self.0 >> 48 & 0b111) as u32 + 1
    }
}

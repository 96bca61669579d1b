//! An entry of the cache's index, and the eight bytes that it is kept in.
//!
//! A run is slots that are consecutive both in their piece and in the file, so that a granule costs one entry
//! and one request.

use std::ops::Range;

use weir_core::{Heat, PieceId};

use super::fading::{TICKS_PER_HALF_LIFE, Tick, faded};

/// A run is evicted whole, so it is kept to the size of the largest granule.
pub const MAX_RUN_SLOTS: u32 = 32;
/// A piece is indexed in windows of this many slots, and no run is in two.
pub const WINDOW_SLOTS: u32 = 1 << u16::BITS;

/// A piece, and a slot of it.
pub type Key = (PieceId, u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run {
    pub piece: PieceId,
    pub first: u32,
    pub berth: u32,
    pub slots: u8,
    /// Its berths have not been written yet.
    pub filling: bool,
    pub heat: Heat,
    /// When `heat` was true.
    pub heated_at: Tick,
}

impl Run {
    pub fn key(&self) -> Key {
        (self.piece, self.first)
    }

    pub fn end(&self) -> u32 {
        self.first + u32::from(self.slots)
    }

    pub(super) fn heat_at(&self, now: Tick) -> Heat {
        faded(self.heat, now.saturating_sub(self.heated_at) / TICKS_PER_HALF_LIFE)
    }

    pub(super) fn within(&self, slots: Range<u32>) -> Run {
        let first = slots.start.clamp(self.first, self.end());
        let end = slots.end.clamp(first, self.end());
        Run { first, slots: (end - first) as u8, berth: self.berth + (first - self.first), ..*self }
    }
}

/// A run, less what it shares with its window: the piece, the window's first slot, and an epoch.
#[derive(Clone, Copy, Default)]
pub struct Packed {
    berth: u32,
    pub offset: u16,
    heat: Heat,
    /// From the lowest bit: the slots less one (5), whether it is filling (1), and ticks since the epoch (2).
    rest: u8,
}

const _: () = assert!(size_of::<Packed>() == 8 && MAX_RUN_SLOTS == 1 << 5 && TICKS_PER_HALF_LIFE == 1 << 2);

impl Packed {
    /// The heat must date from less than a half-life after `epoch`. If it is older than that, it is faded by
    /// whole half-lives until it is not, which changes nothing that it will ever say.
    pub fn new(run: Run, epoch: Tick) -> Self {
        let halvings = epoch.saturating_sub(run.heated_at).div_ceil(TICKS_PER_HALF_LIFE);
        let ticks = run.heated_at + halvings * TICKS_PER_HALF_LIFE - epoch;
        Self {
            berth: run.berth,
            offset: (run.first % WINDOW_SLOTS) as u16,
            heat: faded(run.heat, halvings),
            rest: (run.slots - 1) | u8::from(run.filling) << 5 | (ticks as u8) << 6,
        }
    }

    pub fn unpack(self, (piece, start): Key, epoch: Tick) -> Run {
        Run {
            piece,
            first: start + u32::from(self.offset),
            berth: self.berth,
            slots: self.slots(),
            filling: self.rest >> 5 & 1 == 1,
            heat: self.heat,
            heated_at: epoch + Tick::from(self.rest >> 6),
        }
    }

    pub fn slots(self) -> u8 {
        (self.rest & 0b1_1111) + 1
    }
}

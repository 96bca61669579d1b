//! Decides which of the extents that a snapshot keeps are deleted, and which are squeezed. Nothing here does I/O.
//! `journal/squeezing.md` has the measurements.

use weir_core::slot::piece_bytes;
use weir_core::{ExtentNumber, Scheme, SlotBitmap};

use crate::blocks::BLOCK;
use crate::extents::Entry;

/// An extent is squeezed once less than this percentage of it is live. That moves at most four slots to free one.
const SQUEEZE_UNDER_PERCENT: u64 = 80;
/// A job costs a few seeks on every node, so it must free at least this many slots.
const LEAST_FREED_SLOTS: u32 = 8;

#[derive(Clone, Copy, Debug)]
pub struct SnapshotExtent {
    pub number: ExtentNumber,
    pub scheme: Scheme,
    pub original_slots: u32,
    /// The extent's present length, which includes its bitmap if it has one.
    pub stored_slots: u32,
    /// Until the map has been scanned this may be too low, since a slot of pages is counted by its live bytes.
    pub live_slots: u32,
}

impl SnapshotExtent {
    pub fn of(entry: Entry, live_bytes: u64) -> Self {
        Self {
            number: entry.number,
            scheme: entry.scheme,
            original_slots: entry.original_slots(),
            stored_slots: entry.slots,
            live_slots: live_bytes.div_ceil(BLOCK).min(entry.slots.into()) as u32,
        }
    }

    /// Returns the raw bytes that deleting or squeezing the extent would free, or zero if it is not worth a squeeze.
    pub fn garbage_bytes(&self) -> u64 {
        let raw_bytes = |slots| piece_bytes(self.scheme.piece_slots(slots)) * self.scheme.width() as u64;
        // It then has a bitmap and its twin.
        let squeezed_slots = 2 * SlotBitmap::slots_needed(self.original_slots) + self.live_slots;
        let is_sparse = u64::from(squeezed_slots) * 100
            < u64::from(self.stored_slots) * SQUEEZE_UNDER_PERCENT
            && squeezed_slots + LEAST_FREED_SLOTS <= self.stored_slots;
        match (self.live_slots, is_sparse) {
            (0, _) => raw_bytes(self.stored_slots),
            (_, true) => raw_bytes(self.stored_slots) - raw_bytes(squeezed_slots),
            (_, false) => 0,
        }
    }
}

/// What a snapshot's owner will do with the extents that it keeps.
#[derive(Debug, Default)]
pub struct Plan {
    /// The extents to delete, in order of number.
    pub dead: Vec<ExtentNumber>,
    /// The extents to squeeze. Those that free the most for each slot that is moved come first.
    pub sparse: Vec<SnapshotExtent>,
    /// The raw bytes that squeezing the sparse ones will free.
    pub garbage_bytes: u64,
}

impl Plan {
    /// Makes a plan. Nothing is squeezed if that would free less than the `scan_bytes` of map that must be read for
    /// it.
    pub fn of(kept: impl Iterator<Item = SnapshotExtent>, scan_bytes: u64) -> Self {
        let (dead, mut sparse): (Vec<_>, Vec<_>) =
            kept.filter(|extent| extent.garbage_bytes() > 0).partition(|extent| extent.live_slots == 0);
        let dead = dead.iter().map(|extent| extent.number).collect();
        let garbage_bytes = sparse.iter().map(SnapshotExtent::garbage_bytes).sum();
        if garbage_bytes < scan_bytes {
            return Self { dead, ..Self::default() };
        }
        sparse.sort_by_key(|extent| std::cmp::Reverse(extent.garbage_bytes() / u64::from(extent.live_slots)));
        Self { dead, sparse, garbage_bytes }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes each extent's stored and live slots.
    fn plan(extents: &[(u32, u32)], scan_bytes: u64) -> Plan {
        let extent = |(number, &(stored_slots, live_slots))| SnapshotExtent {
            number: ExtentNumber(number),
            scheme: Scheme::Copies(2),
            original_slots: 1000,
            stored_slots,
            live_slots,
        };
        Plan::of((0..).zip(extents).map(extent), scan_bytes)
    }

    #[test]
    fn only_garbage_that_a_squeeze_will_take_is_counted_and_the_emptiest_extent_goes_first() {
        let plan = plan(&[(1000, 800), (1000, 700), (1000, 0), (20, 12), (500, 99)], 0);
        assert_eq!(plan.dead, [ExtentNumber(2)]);
        assert!(plan.sparse.iter().map(|extent| extent.number.0).eq([4, 1]));
        let freed = |from, to| 2 * (piece_bytes(from) - piece_bytes(to));
        assert_eq!(plan.garbage_bytes, freed(1000, 702) + freed(500, 101));
    }

    #[test]
    fn a_large_map_is_not_scanned_for_a_little_garbage_but_dead_extents_still_go() {
        let plan = plan(&[(100, 50), (100, 0)], 1 << 20);
        assert_eq!((plan.dead.len(), plan.sparse.len(), plan.garbage_bytes), (1, 0, 0));
    }
}

//! Bounds the fragments of partial blocks, which take memory and are stored again with every checkpoint.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use weir_core::slot::BLOCK_BYTES;

use super::Volume;
use crate::blocks::{BLOCK, blocks_of};
use crate::map::FRAGMENT_OVERHEAD_BYTES;

/// Unless the cell is full, a volume may have this much whatever the others have.
const LEAST_BYTES: u64 = 32 << 10;
const MOST_BYTES_PER_VOLUME: u64 = 8 << 20;
const MOST_BYTES_PER_THREAD: u64 = 64 << 20;
/// Fragments take no more than one part in this many of their volume.
const VOLUME_BYTES_PER_BYTE: u64 = 64;

/// One volume's share of what all the volumes of a thread may have.
pub(super) struct PartialBudget {
    /// What the writes that are in flight may add.
    reserved_bytes: Cell<u64>,
    /// What this volume has last added to the total.
    charged_bytes: Cell<u64>,
    total_bytes: Rc<Cell<u64>>,
}

/// Keeps room for a write's fragments until they are in the map.
pub(super) struct Reservation<'a>(&'a PartialBudget, u64);

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.0.reserved_bytes.update(|bytes| bytes - self.1);
    }
}

impl PartialBudget {
    pub fn new(total_bytes: Rc<Cell<u64>>) -> Self {
        Self { reserved_bytes: Cell::new(0), charged_bytes: Cell::new(0), total_bytes }
    }

    /// Records what the volume has now, and returns what all volumes have.
    pub fn charge(&self, bytes: u64) -> u64 {
        self.total_bytes.update(|total| total - self.charged_bytes.replace(bytes) + bytes);
        self.total_bytes.get()
    }
}

impl Volume {
    /// Reserves room for the fragments that a write of `range` would leave. Returns `None` if there is no room.
    pub(super) fn reserve_partial(&self, range: &Range<u64>) -> Option<Reservation<'_>> {
        let reservation = self.reserve_regardless(range);
        (self.partial_fullness() <= 1.0 || reservation.1 == 0).then_some(reservation)
    }

    /// Reserves room beyond the budget, for a write to a lost block. No read can fill that out, so its fragments go only once
    /// the guest has completed it. The last of the room is therefore kept for blocks that it has begun.
    /// The limit does not fall in a full cell, since those that are there already would stay above it.
    pub(super) fn overdraw_partial(&self, range: &Range<u64>) -> Option<Reservation<'_>> {
        let is_begun = |block| self.map.borrow().partial().first_among(&(block..block + 1)).is_some();
        let begins_none =
            [range.start, range.end].iter().all(|at| at.is_multiple_of(BLOCK) || is_begun(at / BLOCK));
        let limit = self.most_partial_bytes().max(LEAST_BYTES) + if begins_none { LEAST_BYTES } else { 0 };
        let reservation = self.reserve_regardless(range);
        (self.own_partial_bytes() <= limit).then_some(reservation)
    }

    fn reserve_regardless(&self, range: &Range<u64>) -> Reservation<'_> {
        let (budget, blocks) = (&self.partial_budget, blocks_of(range));
        let whole_blocks = (range.start.div_ceil(BLOCK)..range.end / BLOCK).count() as u64;
        let fragments = blocks.end - blocks.start - whole_blocks;
        let bytes = range.end - range.start - whole_blocks * BLOCK + fragments * FRAGMENT_OVERHEAD_BYTES;
        budget.reserved_bytes.update(|reserved| reserved + bytes);
        if self.partial_fullness() > super::fill_out::FILL_OUT_ABOVE {
            self.for_filler.raise();
        }
        Reservation(budget, bytes)
    }

    fn own_partial_bytes(&self) -> u64 {
        self.map.borrow().partial().memory_bytes() + self.partial_budget.reserved_bytes.get()
    }

    /// Returns what a volume of any size may have.
    fn most_partial_bytes(&self) -> u64 {
        // The cell keeps at least half an extent in reserve for a checkpoint.
        let reserve_bytes =
            u64::from(self.ownership.cell.settings().max_extent_slots) * BLOCK_BYTES as u64 / 2;
        MOST_BYTES_PER_VOLUME.min(reserve_bytes)
    }

    /// Returns the share of this volume's budget that is in use.
    pub(super) fn partial_fullness(&self) -> f64 {
        let (ownership, budget) = (&self.ownership, &self.partial_budget);
        let own_bytes = self.own_partial_bytes();
        let total_bytes = budget.charge(if ownership.is_closed() { 0 } else { own_bytes });
        let share_of = |limit: u64| own_bytes as f64 / limit as f64;
        if !ownership.has_ample_room() {
            // Each checkpoint would store the fragments again, and could take more than its round of cleaning frees.
            return if own_bytes == 0 { 0.0 } else { f64::INFINITY };
        }
        let limit = self.most_partial_bytes().min(ownership.limits.size_bytes() / VOLUME_BYTES_PER_BYTE);
        share_of(limit).max(total_bytes as f64 / MOST_BYTES_PER_THREAD as f64).min(share_of(LEAST_BYTES))
    }
}

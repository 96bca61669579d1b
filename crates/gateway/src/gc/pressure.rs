//! Holding writes back when they change the maps' pages faster than checkpoints store them.
//!
//! A changed page cannot be evicted, so nothing else would bound their memory. A volume waits only for its own
//! checkpoint to begin, so one that is stuck stops no other.

use std::cell::Cell;

use weir_host::Signal;

use crate::volume::Volume;

/// A volume may always have this many, or a checkpoint would be for a handful of writes.
const FREE_CHANGED_PAGES: usize = 128;

#[derive(Default)]
pub struct MapPressure {
    is_high: Cell<bool>,
    eased: Signal,
}

impl MapPressure {
    /// Takes how many pages are left after an eviction, and how many there is room for.
    pub fn note_pages(&self, pages: u64, most_pages: u64) {
        self.is_high.set(pages > most_pages + most_pages / 2);
        self.eased.raise();
    }

    pub(super) fn note_snapshot(&self) {
        self.eased.raise();
    }
}

impl Volume {
    /// Whether a write must [wait](Self::let_checkpoints_catch_up), if only not to overtake those that do.
    pub fn holds_writes_back(&self) -> bool {
        self.is_ahead_of_checkpoints() || self.upkeep.held_back.try_lock().is_err()
    }

    pub async fn let_checkpoints_catch_up(&self) {
        let _in_turn = self.upkeep.held_back.lock().await;
        let may_go_on = || {
            let must_wait = self.takes_requests() && self.is_ahead_of_checkpoints();
            if must_wait {
                self.upkeep.ask_for_checkpoint();
            }
            !must_wait
        };
        self.shared.map_pressure.eased.until(may_go_on).await;
    }

    fn is_ahead_of_checkpoints(&self) -> bool {
        self.shared.map_pressure.is_high.get() && self.map.borrow().changed_pages() >= FREE_CHANGED_PAGES
    }
}

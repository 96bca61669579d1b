//! Notices that this gateway reaches none of the nodes that its controller does. One node would relay for all the others.

use std::cell::Cell;

/// A controller takes less than this many seconds to miss nodes that are really down.
const SILENT_REVIEWS: u32 = 3;

#[derive(Default)]
pub struct Reach {
    times_heard: Cell<u64>,
    silent_reviews: Cell<u32>,
}

impl Reach {
    pub fn is_cut_off(&self) -> bool {
        self.silent_reviews.get() >= SILENT_REVIEWS
    }

    /// Call this once a second. `times_heard` is the sum for all nodes, which falls when a connection is replaced. Returns
    /// whether the nodes are silent, in which case all should be asked.
    pub fn review(&self, times_heard: u64, is_any_overdue: bool, is_view_fresh: bool) -> bool {
        let is_silent = times_heard <= self.times_heard.replace(times_heard) && is_any_overdue;
        self.silent_reviews
            .update(|count| if is_silent { count.saturating_add(is_view_fresh.into()) } else { 0 });
        is_silent
    }
}

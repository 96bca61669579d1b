//! Notices that this gateway reaches none of the nodes that its controller does. One node would relay for all the others.

use std::cell::Cell;

use weir_host::Instant;

/// A controller takes less than this many seconds to miss nodes that are really down.
const SILENT_REVIEWS: u32 = 3;

#[derive(Default)]
pub struct Reach {
    heard_at: Cell<Instant>,
    silent_reviews: Cell<u32>,
}

impl Reach {
    pub fn is_cut_off(&self) -> bool {
        self.silent_reviews.get() >= SILENT_REVIEWS
    }

    /// Call this once a second. `heard_at` is the latest for all nodes, which falls when a connection is replaced. Returns
    /// whether the nodes are silent, in which case all should be asked.
    pub fn review(&self, heard_at: Instant, is_any_overdue: bool, is_view_fresh: bool) -> bool {
        let is_silent = heard_at <= self.heard_at.replace(heard_at) && is_any_overdue;
        self.silent_reviews
            .update(|count| if is_silent { count.saturating_add(is_view_fresh.into()) } else { 0 });
        is_silent
    }
}

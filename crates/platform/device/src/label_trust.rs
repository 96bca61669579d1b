//! What a device's health remembers of when its label was last seen.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use weir_host::Instant;

/// A look costs a spindle a seek. So it is spared while the spindle answers with no pause that an exchange could fit into.
const SHORTEST_EXCHANGE: Duration = Duration::from_millis(250);

pub type IsLabel = Box<dyn Fn(&[u8]) -> bool>;

#[derive(Default)]
pub struct LabelGuard {
    pub is_label: RefCell<Option<IsLabel>>,
    pub trusted_until: Cell<Instant>,
    pub answered_at: Cell<Instant>,
    pub has_paused: Cell<bool>,
    pub is_looking: Cell<bool>,
    /// Which of the first two pages last had the label. The other may be a bad sector that takes seconds to fail.
    pub good_page: Cell<u64>,
}

impl LabelGuard {
    pub fn note_answer(&self, now: Instant) {
        self.has_paused.set(self.has_paused_by(now));
        self.answered_at.set(now);
    }

    pub fn has_paused_by(&self, now: Instant) -> bool {
        self.has_paused.get() || now >= self.answered_at.get() + SHORTEST_EXCHANGE
    }
}

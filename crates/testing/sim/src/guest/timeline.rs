//! One order for all that the clients of a cluster do and see.

use std::cell::Cell;

use weir_host::{Host, Instant};

use crate::check::history::Moment;

pub struct Timeline {
    pub host: Host,
    /// While nodes that were destroyed are away, the fewest failure domains that a cell has left.
    pub fewest_domains: Cell<Option<usize>>,
    /// Whether random faults have begun, after which nodes may have counted as lost.
    pub has_faults: Cell<bool>,
    events: Cell<u64>,
    /// How many more blocks can be changed before the cluster may be full.
    safe_blocks: Cell<u64>,
}

impl Timeline {
    pub fn new(host: Host, safe_blocks: u64) -> Self {
        Self {
            host,
            fewest_domains: Cell::new(None),
            has_faults: Cell::new(false),
            events: Cell::new(0),
            safe_blocks: safe_blocks.into(),
        }
    }

    pub(super) fn note_change(&self, blocks: u32) {
        self.safe_blocks.update(|safe| safe.saturating_sub(blocks.into()));
    }

    pub(super) fn may_have_lost_room(&self) -> bool {
        self.safe_blocks.get() == 0 && self.has_faults.get()
    }

    pub fn now(&self) -> Moment {
        self.events.set(self.events.get() + 1);
        Moment { serial: self.events.get(), time: self.host.now() - Instant(0) }
    }
}

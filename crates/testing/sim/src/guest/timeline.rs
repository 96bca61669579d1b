//! One order for all that the clients of a cluster do and see.

use std::cell::Cell;

use weir_host::{Host, Instant};

use crate::check::history::Moment;

pub struct Timeline {
    pub host: Host,
    /// While nodes that were destroyed are away, the fewest failure domains that a cell has left.
    pub fewest_domains: Cell<Option<usize>>,
    events: Cell<u64>,
    /// How many more blocks can be changed before the cluster may be full.
    safe_blocks: Cell<u64>,
}

impl Timeline {
    pub fn new(host: Host, safe_blocks: u64) -> Self {
        Self { host, fewest_domains: Cell::new(None), events: Cell::new(0), safe_blocks: safe_blocks.into() }
    }

    pub(super) fn note_change(&self, blocks: u32) {
        self.safe_blocks.update(|safe| safe.saturating_sub(blocks.into()));
    }

    pub(super) fn may_be_full(&self) -> bool {
        self.safe_blocks.get() == 0
    }

    pub fn now(&self) -> Moment {
        self.events.set(self.events.get() + 1);
        Moment { serial: self.events.get(), time: self.host.now() - Instant(0) }
    }
}

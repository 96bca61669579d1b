//! One order for all that the clients of a cluster do and see.

use std::cell::Cell;

use weir_host::{Host, Instant};

use crate::check::history::Moment;

pub struct Timeline {
    pub host: Host,
    events: Cell<u64>,
}

impl Timeline {
    pub fn new(host: Host) -> Self {
        Self { host, events: Cell::new(0) }
    }

    pub fn now(&self) -> Moment {
        self.events.set(self.events.get() + 1);
        Moment { serial: self.events.get(), time: self.host.now() - Instant(0) }
    }
}

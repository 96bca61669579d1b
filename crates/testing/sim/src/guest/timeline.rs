//! One order for all that the clients of a cluster do and see.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use weir_host::{Host, Instant};

use crate::check::history::Moment;

pub struct Timeline {
    pub host: Host,
    events: Cell<u64>,
    /// For each gateway that has been cut off from its clients, the time until which it was.
    cut_off_until: RefCell<BTreeMap<usize, Duration>>,
}

impl Timeline {
    pub fn new(host: Host) -> Self {
        Self { host, events: Cell::new(0), cut_off_until: RefCell::default() }
    }

    pub fn now(&self) -> Moment {
        self.events.set(self.events.get() + 1);
        Moment { serial: self.events.get(), time: self.host.now() - Instant(0) }
    }

    pub fn note_cut_off(&self, gateway: usize) {
        self.cut_off_until.borrow_mut().insert(gateway, Duration::MAX);
    }

    pub fn note_healing(&self) {
        let now = self.host.now() - Instant(0);
        self.cut_off_until.borrow_mut().values_mut().for_each(|until| *until = now.min(*until));
    }

    /// If the gateway has been cut off since `then`, it may be late to hear the hang-up of a connection that was opened
    /// then.
    pub fn was_cut_off_since(&self, gateway: usize, then: Moment) -> bool {
        self.cut_off_until.borrow().get(&gateway).is_some_and(|&until| then.time <= until)
    }
}

//! Times clients' requests. The lease check before each reply reads the clock anyway, so that reading is taken as
//! the end of the request.

use std::cell::{Cell, RefCell};

use weir_host::{Host, Instant};
use weir_wire::forward::Operation;
use weir_wire::types::latency::Latencies;
use weir_wire::types::slow::SlowRequests;

pub struct LatencyRecorder {
    host: Host,
    last_reading: Cell<Instant>,
    latencies: RefCell<Latencies>,
}

impl LatencyRecorder {
    pub fn new(host: &Host) -> Self {
        Self { host: host.clone(), last_reading: Cell::default(), latencies: RefCell::default() }
    }

    pub fn read_clock(&self) -> Instant {
        self.last_reading.set(self.host.now());
        self.last_reading.get()
    }

    pub fn last_reading(&self) -> Instant {
        self.last_reading.get()
    }

    /// Counts a request that ended with the last reading of the clock.
    pub fn record(&self, operation: Operation, started: Instant) {
        let took = self.last_reading.get() - started;
        match operation {
            Operation::Read => self.latencies.borrow_mut().reads.record(took),
            Operation::Write => self.latencies.borrow_mut().writes.record(took),
            Operation::Trim
            | Operation::Zero
            | Operation::BlockStatus
            | Operation::Outline(_)
            | Operation::Open(_) => {}
        }
    }

    pub fn record_slow(&self, is_read: bool, request: &SlowRequests) {
        let latencies = &mut *self.latencies.borrow_mut();
        let all = if is_read { &mut latencies.slow_reads } else { &mut latencies.slow_writes };
        *all = all.plus(request);
    }

    /// Returns what has been recorded since the last call.
    pub(super) fn take(&self) -> Latencies {
        self.latencies.take()
    }
}

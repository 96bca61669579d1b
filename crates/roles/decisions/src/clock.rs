//! The cell's own clock, which a new controller carries on from the store.
//!
//! Controllers share no clock, and none trusts the time of day. This one runs while some controller is active. A
//! failover loses the time since it was last saved, so what is measured by it can only come out too short.

use std::time::Duration;

use weir_core::compat::Gate;
use weir_host::Instant;

use crate::context::Context;
use crate::records::{ClockRecord, Key};

pub struct CellClock {
    /// Its reading at the start of the term, and when that was.
    start: (Duration, Instant),
    saved_at: Instant,
}

impl CellClock {
    pub fn new(now: Instant, record: Option<ClockRecord>, leaderless_interval: Duration) -> Self {
        Self {
            start: (record.map_or(Duration::ZERO, |it| it.reading).saturating_add(leaderless_interval), now),
            saved_at: now,
        }
    }

    pub fn read(&self, now: Instant) -> Duration {
        self.start.0.saturating_add(now - self.start.1)
    }

    pub fn read_seconds(&self, now: Instant) -> u32 {
        self.read(now).as_secs().try_into().unwrap_or(u32::MAX)
    }

    /// Saves it, unless that was done `within` this long.
    pub fn save(&mut self, cx: &mut Context, within: Duration) {
        if cx.now - self.saved_at >= within {
            self.saved_at = cx.now;
            cx.put(Key::Clock, &ClockRecord { gate: Gate::ALWAYS, reading: self.read(cx.now) });
        }
    }
}

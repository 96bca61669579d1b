//! Measures one volume's traffic, and decides whether it is a flood and when its next request may start. Nothing
//! here does I/O.

use std::cell::Cell;
use std::time::Duration;

use weir_host::Instant;

use super::Report;

/// A volume that keeps this much in flight on average is a flood. With less it can make no long queue. What waits in the
/// gateway or for a journal does not count, so a volume of small requests is not held back however far it has fallen behind.
const FLOOD_BYTES_IN_FLIGHT: f64 = (4 << 20) as f64;
/// A volume is quiet if the heaviest flood moves this many times as much.
const FLOOD_PER_QUIET: f64 = 8.0;
/// A larger request takes long to transfer even on an idle path.
const MAX_TIMED_BYTES: u64 = 64 << 10;
/// A flood that has been held up elsewhere may make up for this much time at once.
const LONGEST_BURST: Duration = Duration::from_millis(2);

pub struct Meter {
    since: Cell<Instant>,
    period: Cell<Period>,
    is_flood: Cell<bool>,
    limit: Cell<Option<f64>>,
    next_start: Cell<Instant>,
}

/// The requests that have been answered since the last report.
#[derive(Clone, Copy, Default)]
struct Period {
    network_bytes: u64,
    /// The sum of each request's bytes times its time in flight.
    byte_seconds: f64,
    timed_requests: u32,
    delayed_requests: u32,
    /// Whether the limit has held anything back.
    was_held: bool,
}

impl Meter {
    /// A request is delayed if it spends this long on the way to and from nodes, or waiting for a thread.
    pub const DELAYED_AFTER: Duration = Duration::from_millis(4);

    pub fn new(now: Instant) -> Self {
        Self {
            since: now.into(),
            period: Cell::default(),
            is_flood: Cell::new(false),
            limit: Cell::new(None),
            next_start: now.into(),
        }
    }

    pub fn is_limited(&self) -> bool {
        self.limit.get().is_some()
    }

    /// Returns when a request that moves `network_bytes` may start. Each caller must wait for that before the next asks.
    pub fn take_turn(&self, network_bytes: u64, now: Instant) -> Instant {
        let Some(bytes_per_second) = self.limit.get() else { return now };
        let start = match now - self.next_start.get() {
            late if late > LONGEST_BURST => self.next_start.get() + (late - LONGEST_BURST),
            _ => self.next_start.get(),
        };
        self.next_start.set(start + Duration::from_secs_f64(network_bytes as f64 / bytes_per_second));
        self.period.update(|period| Period { was_held: period.was_held || start > now, ..period });
        start
    }

    pub fn count(&self, bytes: u64, network_bytes: u64, took: Duration, was_delayed: bool) {
        let is_timed = bytes <= MAX_TIMED_BYTES;
        self.period.update(|period| Period {
            network_bytes: period.network_bytes + network_bytes,
            byte_seconds: period.byte_seconds + bytes.max(network_bytes) as f64 * took.as_secs_f64(),
            timed_requests: period.timed_requests + u32::from(is_timed),
            delayed_requests: period.delayed_requests + u32::from(is_timed && was_delayed),
            ..period
        });
    }

    /// Counts what a flush or a merge has moved.
    pub fn count_background(&self, network_bytes: u64) {
        self.period.update(|period| Period { network_bytes: period.network_bytes + network_bytes, ..period });
    }

    pub(super) fn take_report(&self, heaviest_rate: f64, now: Instant) -> Report {
        let (period, elapsed) = (self.period.take(), now - self.since.replace(now));
        let seconds = elapsed.max(Duration::from_millis(1)).as_secs_f64();
        let rate = period.network_bytes as f64 / seconds;
        // The limit keeps little in flight, and that must not free the flood of it.
        self.is_flood.set(period.byte_seconds / seconds >= FLOOD_BYTES_IN_FLIGHT || period.was_held);
        match self.is_flood.get() {
            true => Report { floods: 1, total_rate: rate, heaviest_rate: rate, ..Report::default() },
            false if rate * FLOOD_PER_QUIET < heaviest_rate => Report {
                quiet_requests: period.timed_requests,
                delayed_requests: period.delayed_requests,
                ..Report::default()
            },
            false => Report::default(),
        }
    }

    pub(super) fn set_limit(&self, bytes_per_second: Option<f64>) {
        self.limit.set(bytes_per_second.filter(|_| self.is_flood.get()));
        if bytes_per_second.is_none() {
            // No debt is carried over to the next limit.
            self.next_start.update(|start| start.min(self.since.get()));
        }
    }
}

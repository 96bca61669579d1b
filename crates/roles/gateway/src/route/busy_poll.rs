//! Adaptive busy-polling, for a lone client that sends each request as soon as the last is answered.
//!
//! Such a client feels every wake-up on its way, and two of the four are this gateway's. Polling through them
//! costs a core that nobody else here is using.

use std::cell::Cell;
use std::time::Duration;

use weir_host::{Host, Instant};

/// The longest time that is worth polling for a node's answer, or for the client's next request.
const SOON: Duration = Duration::from_micros(250);
/// Polling begins after this many requests in a row have each come soon and alone.
const LEAST_STREAK: u32 = 16;

#[derive(Default)]
pub struct BusyPoll {
    in_flight: Cell<u32>,
    answered_at: Cell<Instant>,
    streak: Cell<u32>,
}

impl BusyPoll {
    pub fn note_request(&self, host: &Host, now: Instant) {
        let is_next =
            self.in_flight.replace(self.in_flight.get() + 1) == 0 && now - self.answered_at.get() < SOON;
        self.streak.update(|streak| if is_next { streak.saturating_add(1) } else { 0 });
        self.stay_awake(host, now);
    }

    pub fn note_answer(&self, host: &Host, now: Instant) {
        self.in_flight.update(|requests| requests - 1);
        self.answered_at.set(now);
        self.stay_awake(host, now);
    }

    fn stay_awake(&self, host: &Host, now: Instant) {
        if self.streak.get() >= LEAST_STREAK {
            host.stay_awake_until(now + SOON);
        }
    }
}

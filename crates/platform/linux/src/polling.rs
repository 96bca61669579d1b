//! Adaptive polling, for a node that one client keeps waiting on. `journal/fast-path.md` has the figures.
//!
//! Waking a core costs the sender and the receiver more than a small request does. So a loop whose messages have been coming
//! close together from one peer looks for the next one for a moment, before it sleeps. It does so only while its core is wanted
//! by nobody else.

use std::time::Duration;

use weir_host::Instant;

/// The loop polls for this long after a message, if most messages have been coming that soon.
const SOON: Duration = Duration::from_micros(500);
/// A message that comes soon, from the same peer, adds one to the score, and any other takes this much off it.
const COST_OF_A_MISS: u32 = 2;
const LEAST_SCORE: u32 = 16;
const MAX_SCORE: u32 = 32;
/// Cores are short if the thread runs for less than this many times as long as it waits for one.
const RUNNING_PER_WAITING: u64 = 5;
/// A thread that is nearly idle waits this long for halted cores to wake, which says nothing.
const USUAL_WAIT_NANOS: u64 = 20_000_000;

#[derive(Default)]
pub struct Polling {
    heard_at: Instant,
    score: u32,
    is_affordable: bool,
    /// The nanoseconds for which the thread had run, and had waited for a core, at the last review.
    times: [u64; 2],
}

impl Polling {
    pub fn note_message(&mut self, now: Instant, is_from_same_peer: bool) {
        self.score = match now - std::mem::replace(&mut self.heard_at, now) < SOON && is_from_same_peer {
            true => MAX_SCORE.min(self.score + 1),
            false => self.score.saturating_sub(COST_OF_A_MISS),
        };
    }

    pub fn should_poll(&self, now: Instant) -> bool {
        self.is_affordable && self.score >= LEAST_SCORE && now - self.heard_at < SOON
    }

    /// Decides by the thread's [`scheduler_times`] whether it may poll. Without them it may not.
    pub fn review(&mut self, times: Option<[u64; 2]>) {
        self.is_affordable = times.is_some_and(|[run, waited]| {
            let [run_before, waited_before] = std::mem::replace(&mut self.times, [run, waited]);
            waited - waited_before <= USUAL_WAIT_NANOS + (run - run_before) / RUNNING_PER_WAITING
        });
    }
}

/// Returns the nanoseconds for which the calling thread has run, and has waited for a core.
pub fn scheduler_times() -> Option<[u64; 2]> {
    let line = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    let mut numbers = line.split_whitespace().map_while(|number| number.parse().ok());
    Some([numbers.next()?, numbers.next()?])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loop_polls_only_just_after_one_of_many_close_messages_and_only_on_a_core_of_its_own() {
        let polls = |waited_millis: u64, gap: Duration, idle: Duration| {
            let mut polling = Polling::default();
            polling.review(Some([500_000_000, waited_millis * 1_000_000]));
            (0..=100).for_each(|nth| polling.note_message(Instant(0) + gap * nth, true));
            polling.should_poll(Instant(0) + gap * 100 + idle)
        };
        assert!(polls(5, SOON / 2, SOON / 2));
        assert!(
            !polls(200, SOON / 2, SOON / 2) && !polls(5, SOON * 2, SOON / 2) && !polls(5, SOON / 2, SOON)
        );
    }
}

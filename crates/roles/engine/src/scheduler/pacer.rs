//! Works out when the next piece of a class's work may start. Nothing here does I/O.

use std::time::Duration;

use weir_host::Instant;

use super::classes::Pacing;

#[derive(Clone, Copy)]
pub(super) struct Pacer {
    pacing: Pacing,
    next_start: Instant,
}

impl Pacer {
    pub fn new(pacing: Pacing) -> Self {
        Self { pacing, next_start: Instant::default() }
    }

    pub fn is_ready(&self, now: Instant) -> bool {
        now >= self.next_start
    }

    /// Returns when work of this cost may start, and moves the next start to after it.
    pub fn book(&mut self, now: Instant, cost: u32, thread_is_busy: bool) -> Instant {
        let interval = match self.pacing {
            Pacing::WhenBusy { per_unit } if thread_is_busy => per_unit * cost,
            Pacing::DutyCycle { times, longest } => longest * (1 + times),
            Pacing::WhenBusy { .. } | Pacing::Unpaced => return now,
        };
        let start = self.next_start.max(now);
        self.next_start = start + interval;
        start
    }

    pub fn finish(&mut self, now: Instant, took: Duration) {
        if let Pacing::DutyCycle { times, longest } = self.pacing {
            self.next_start = now + took.min(longest) * times;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UNIT: Duration = Duration::from_millis(1);

    #[test]
    fn on_a_busy_thread_starts_are_spaced_by_their_cost_and_a_lull_is_not_saved_up() {
        let (mut pacer, start) = (Pacer::new(Pacing::WhenBusy { per_unit: UNIT }), Instant(0));
        let later = start + UNIT * 1000;
        let starts =
            [(start, 10), (start, 20), (later, 5), (later, 5)].map(|(now, cost)| pacer.book(now, cost, true));
        assert_eq!(starts, [start, start + UNIT * 10, later, later + UNIT * 5]);
        assert_eq!(pacer.book(later, 5, false), later);
    }

    #[test]
    fn work_holds_up_the_next_by_how_long_it_took_but_never_for_ever() {
        let (mut pacer, start) = (Pacer::new(Pacing::DutyCycle { times: 4, longest: UNIT * 10 }), Instant(0));
        pacer.book(start, 1, false);
        assert!(!pacer.is_ready(start + UNIT * 10) && pacer.is_ready(start + UNIT * 50));
        pacer.finish(start + UNIT, UNIT);
        assert!(!pacer.is_ready(start + UNIT * 4) && pacer.is_ready(start + UNIT * 5));
    }
}

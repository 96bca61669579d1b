//! Works out when the next piece of a class's work may start. Nothing here does I/O.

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

    /// Returns when work of this cost may start, and moves the next start to after it.
    pub fn book(&mut self, now: Instant, cost: u32, thread_is_busy: bool) -> Instant {
        let interval = match self.pacing {
            Pacing::WhenBusy { per_unit } if thread_is_busy => per_unit * cost,
            Pacing::WhenBusy { .. } | Pacing::Unpaced => return now,
        };
        let start = self.next_start.max(now);
        self.next_start = start + interval;
        start
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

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
}

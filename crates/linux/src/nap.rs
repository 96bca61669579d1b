//! Interrupt moderation for the event loop. `journal/event-loop.md` has the figures.
//!
//! Waking a thread costs the waker more than handling a request costs the thread. So a loop that is being woken
//! often spaces its turns out with short naps. During a nap nobody has to wake it, and afterwards it takes
//! several messages and alarms at once. The time that a turn took counts towards the space, so that naps add no
//! delay to a loop that is busy anyway.
//!
//! A few clients that each wait for their answers would only be slowed down by that, so the loop naps only for
//! a crowd.

use std::time::Duration;

use weir_host::Instant;

/// From the start of one turn to the start of the next.
const PERIOD: Duration = Duration::from_micros(300);
/// Sleeping for less than this costs more than it saves.
const SHORTEST_NAP: Duration = Duration::from_micros(30);
const CROWD: usize = 32;
/// Between decisions.
const WINDOW: Duration = Duration::from_millis(10);
/// The shares of its time that a loop works when it becomes stretched, and when it ceases to be. The help that it
/// gets meanwhile takes nearly half of its work.
const STRETCHED_ABOVE: f32 = 0.85;
const RELAXED_BELOW: f32 = 0.55;
/// With messages further apart, a long turn was spent waiting for a core and not working.
const STRETCHED_GAP: Duration = Duration::from_micros(60);

#[derive(Default)]
pub struct Napper {
    pub streams: usize,
    /// The loop is working nearly all the time, or would be without help.
    pub is_stretched: bool,
    /// A nap is likely to gather several.
    expects_messages: bool,
    since: Instant,
    worked: Duration,
    messages: u32,
}

impl Napper {
    pub fn has_crowd(&self) -> bool {
        self.streams >= CROWD
    }

    pub fn note_messages(&mut self, messages: usize) {
        self.messages += messages as u32;
    }

    /// Returns how long to nap if there is nothing to do, given the next `alarm`.
    pub fn end_turn(&mut self, began: Instant, now: Instant, alarm: Option<Instant>) -> Option<Duration> {
        self.worked += now - began;
        if now - self.since >= WINDOW {
            self.judge(now);
        }
        let until = began + PERIOD;
        // A nap that ends with nothing to do is one wake-up more, not fewer.
        let ends_in_work = self.expects_messages || alarm.is_some_and(|alarm| alarm <= until);
        Some(until - now).filter(|&nap| self.has_crowd() && ends_in_work && nap >= SHORTEST_NAP)
    }

    fn judge(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.since, now);
        let gap = elapsed / std::mem::take(&mut self.messages).max(1);
        let load = std::mem::take(&mut self.worked).div_duration_f32(elapsed);
        self.expects_messages = gap < PERIOD / 2;
        let limit = if self.is_stretched { RELAXED_BELOW } else { STRETCHED_ABOVE };
        self.is_stretched = self.has_crowd() && gap < STRETCHED_GAP && load > limit;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OFTEN: Duration = Duration::from_micros(50);
    const SELDOM: Duration = Duration::from_millis(2);
    const WORK: Duration = Duration::from_micros(20);

    /// After many turns that each take one message and `work`, and leave an alarm for a while after their start.
    fn after_turns(
        streams: usize,
        gap: Duration,
        work: Duration,
        alarm_in: Duration,
    ) -> (Option<Duration>, bool) {
        let mut napper = Napper { streams, ..Napper::default() };
        let turn = |began: Instant| {
            napper.note_messages(1);
            napper.end_turn(began, began + work, Some(began + alarm_in))
        };
        let nap = (0..1000).map(|nth| Instant(0) + gap * nth).map(turn).fold(None, |_, last| last);
        (nap, napper.is_stretched)
    }

    #[test]
    fn a_loop_naps_for_a_busy_crowd_but_not_for_a_few_clients_or_a_trickle() {
        let nap_for = |streams, gap| after_turns(streams, gap, WORK, SELDOM).0;
        assert_eq!(
            [nap_for(500, OFTEN), nap_for(8, OFTEN), nap_for(500, SELDOM)],
            [Some(PERIOD - WORK), None, None]
        );
    }

    #[test]
    fn a_trickle_from_a_crowd_is_left_waiting_for_an_alarm_that_is_near() {
        assert_eq!(after_turns(500, SELDOM, WORK, PERIOD / 2).0, Some(PERIOD - WORK));
    }

    #[test]
    fn a_loop_is_stretched_only_by_a_crowd_that_leaves_it_little_time() {
        let is_stretched = |streams, work| after_turns(streams, OFTEN, work, SELDOM).1;
        assert_eq!(
            [is_stretched(500, OFTEN), is_stretched(500, WORK), is_stretched(8, OFTEN)],
            [true, false, false]
        );
    }
}

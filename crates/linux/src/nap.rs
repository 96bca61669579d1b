//! Interrupt moderation for the event loop. `journal/wake-ups.md` has the figures.
//!
//! Waking a thread costs the waker more than handling a request costs the thread. So a loop that is being woken
//! often takes a short nap before it waits. During the nap nobody has to wake it, and afterwards it takes
//! several messages at once. A nap that gathers only one message has merely delayed it, which is what happens
//! when a lone client waits for each answer, so then the loop stops napping.

use std::time::Duration;

use weir_host::Instant;

/// A nap is as long as it takes for about this many messages to arrive.
const MESSAGES_PER_NAP: f32 = 8.0;
const LONGEST_NAP: Duration = Duration::from_micros(400);
/// Sleeping for less than this costs more than it saves.
const SHORTEST_NAP: Duration = Duration::from_micros(40);
/// Messages after the average nap, below which napping does not pay.
const WORTHWHILE_HARVEST: f32 = 1.5;
/// Turns of the loop between decisions.
const TURNS_PER_VERDICT: u32 = 32;
/// After naps have not paid, they are not tried again for this long.
const RETRY_AFTER: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Napper {
    nap: Option<Duration>,
    since: Instant,
    turns: u32,
    messages: u32,
    not_before: Instant,
}

impl Napper {
    /// The loop has run out of work, after `messages` since it last did. Returns how long to nap.
    pub fn idle(&mut self, now: Instant, messages: u32) -> Option<Duration> {
        self.turns += 1;
        self.messages = self.messages.saturating_add(messages);
        if self.turns == TURNS_PER_VERDICT {
            self.judge(now);
        }
        self.nap
    }

    fn judge(&mut self, now: Instant) {
        let (turns, messages) = (std::mem::take(&mut self.turns), std::mem::take(&mut self.messages).max(1));
        let gap = (now - std::mem::replace(&mut self.since, now)) / messages;
        if self.nap.is_some() && (messages as f32) < WORTHWHILE_HARVEST * turns as f32 {
            self.not_before = now + RETRY_AFTER;
        }
        let nap = gap.mul_f32(MESSAGES_PER_NAP).clamp(SHORTEST_NAP, LONGEST_NAP);
        self.nap = (now >= self.not_before && gap < LONGEST_NAP).then_some(nap);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of turns with a nap, when `arrivals` says how many messages come in a given time.
    fn napping_share(gap: Duration, arrivals: impl Fn(Duration) -> u32) -> f64 {
        let (mut napper, mut now, mut messages, mut naps) = (Napper::default(), Instant(1), 1, 0);
        for _ in 0..100_000 {
            let nap = napper.idle(now, messages);
            naps += u32::from(nap.is_some());
            now += nap.unwrap_or(gap).max(gap);
            messages = nap.map_or(1, &arrivals).max(1);
        }
        f64::from(naps) / 100_000.0
    }

    #[test]
    fn a_loop_naps_under_a_crowd_but_not_for_a_lone_client_or_a_trickle() {
        let (often, seldom) = (Duration::from_micros(80), Duration::from_millis(2));
        assert!(napping_share(often, |nap| nap.div_duration_f32(often) as u32) > 0.99);
        assert!(napping_share(often, |_| 1) < 0.01);
        assert_eq!(napping_share(seldom, |_| 1), 0.0);
    }
}

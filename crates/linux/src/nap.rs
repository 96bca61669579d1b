//! Interrupt moderation for the event loop. `journal/wake-ups.md` has the figures.
//!
//! Waking a thread costs the waker more than handling a request costs the thread. So a loop that is being woken
//! often takes a short nap before it waits. During the nap nobody has to wake it, and afterwards it takes
//! several messages at once.
//!
//! A few clients that each wait for their answers would only be slowed down by that, so the loop naps only for
//! a crowd.

use std::time::Duration;

use weir_host::Instant;

/// A nap is as long as it takes for about this many messages to arrive.
const MESSAGES_PER_NAP: f32 = 8.0;
const LONGEST_NAP: Duration = Duration::from_micros(300);
/// Sleeping for less than this costs more than it saves.
const SHORTEST_NAP: Duration = Duration::from_micros(40);
/// With messages further apart, a long turn of the loop was spent waiting and not working.
const STRETCHED_GAP: Duration = Duration::from_micros(60);
const CROWD: usize = 32;
/// Turns of the loop between decisions.
const TURNS_PER_VERDICT: u32 = 32;

#[derive(Default)]
pub struct Napper {
    pub streams: usize,
    /// Even with naps, the loop is working most of the time.
    pub is_stretched: bool,
    nap: Option<Duration>,
    since: Instant,
    turns: u32,
    messages: u32,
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
        self.turns = 0;
        let messages = std::mem::take(&mut self.messages).max(1);
        let elapsed = now - std::mem::replace(&mut self.since, now);
        let gap = elapsed / messages;
        self.is_stretched =
            gap < STRETCHED_GAP && self.nap.is_some_and(|nap| elapsed > 2 * nap * TURNS_PER_VERDICT);
        let nap = gap.mul_f32(MESSAGES_PER_NAP).clamp(SHORTEST_NAP, LONGEST_NAP);
        self.nap = (self.streams >= CROWD && gap < LONGEST_NAP).then_some(nap);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn nap_for(streams: usize, gap: Duration) -> Option<Duration> {
        let mut napper = Napper { streams, ..Napper::default() };
        (1..=100).map(|turn| napper.idle(Instant(0) + gap * turn, 1)).last()?
    }

    #[test]
    fn a_loop_naps_for_a_busy_crowd_but_not_for_a_few_clients_or_a_trickle() {
        let (often, seldom) = (Duration::from_micros(80), Duration::from_millis(2));
        assert_eq!(
            [nap_for(500, often), nap_for(8, often), nap_for(500, seldom)],
            [Some(LONGEST_NAP), None, None]
        );
    }
}

//! Wake-up coalescing, which is interrupt moderation for an event loop. `journal/wake-ups.md` and `journal/slack.md` have the figures.
//!
//! Waking a thread costs more than handling a request does. So a loop that is woken often pauses between its turns.
//! Nobody has to wake it during a pause, and afterwards it takes several messages and timers at once. The time that a
//! turn took counts towards the pause, so a loop that is busy anyway is not delayed.
//!
//! The pauses are short while the machine has cores to spare, and grow when threads have to wait for one. A few clients
//! that each wait for their answers would only be slowed down, so the loop pauses only if it serves many streams.
//! A gateway moves its hottest volumes to threads of their own, though. While cores are short, those pause with the rest.
//!
//! A node's commit takes two waits for its device, and each would cost all its appends a whole pause. So such a *shared wait*
//! cuts the pause short.

use std::time::Duration;

use weir_host::{Instant, Streams};

/// These bound the time from the start of one turn to the start of the next.
const SHORTEST_PERIOD: Duration = Duration::from_micros(100);
const LONGEST_PERIOD: Duration = Duration::from_micros(800);
const LONGEST_PERIOD_OF_A_CROWD: Duration = Duration::from_micros(1500);
/// A pause overruns by about this much even on an idle core. The period grows by a multiple of the rest.
const USUAL_OVERRUN: Duration = Duration::from_micros(60);
const PERIOD_PER_OVERRUN: u32 = 6;
/// Once cores are short it grows far more steeply, since every turn then delays the other threads too.
const PERIOD_PER_OVERRUN_WHEN_FULL: u32 = 40;
/// The period grows no further once a turn takes this many messages. More would save little, and a volume with few
/// requests in flight would be held back by its latency.
const ENOUGH_MESSAGES: u32 = 6;
/// A crowd's messages are spread over so many connections that it takes more of them to share a send.
const ENOUGH_MESSAGES_OF_A_CROWD: u32 = 32;
/// Flash has usually finished by then.
const LONGEST_PAUSE_IN_SHARED_WAIT: Duration = Duration::from_micros(400);
/// An overrun counts for at most this much, so that a few long waits for a core are not mistaken for a full machine.
const LONGEST_COUNTED_OVERRUN: Duration = Duration::from_micros(400);
/// Sleeping for less than this costs more than it saves.
const SHORTEST_PAUSE: Duration = Duration::from_micros(30);
/// Cores are short if pauses overrun by this much.
const OVERRUN_OF_A_FULL_MACHINE: Duration = Duration::from_micros(110);
const MANY_STREAMS: usize = 12;
/// So many streams are a crowd, even if one of them makes most of the requests.
const CROWD: usize = 32;
const BETWEEN_DECISIONS: Duration = Duration::from_millis(10);

pub struct Coalescer {
    pub streams: Streams,
    shared_waits: u32,
    /// Whether another loop of this process [serves a crowd on a full machine](Self::serves_crowd_on_full_machine).
    pub follows_crowd: bool,
    period: Duration,
    /// A moving average of how late pauses end, which is mostly the wait for a core.
    overrun: Duration,
    /// A crowd with one hot stream pauses once for each decision, only to find out whether cores are short.
    wants_sample: bool,
    /// Whether a pause is likely to gather a message.
    expects_messages: bool,
    /// When the last decision was made. Messages are counted from then on.
    decided_at: Instant,
    messages: u32,
}

impl Default for Coalescer {
    fn default() -> Self {
        Self {
            streams: Streams::default(),
            shared_waits: 0,
            follows_crowd: false,
            period: SHORTEST_PERIOD,
            overrun: Duration::ZERO,
            wants_sample: false,
            expects_messages: false,
            decided_at: Instant::default(),
            messages: 0,
        }
    }
}

impl Coalescer {
    pub fn has_many_streams(&self) -> bool {
        self.streams.effective >= MANY_STREAMS
    }

    pub fn serves_crowd_on_full_machine(&self) -> bool {
        self.streams.active >= CROWD && self.overrun >= OVERRUN_OF_A_FULL_MACHINE
    }

    pub fn note_shared_wait(&mut self, has_begun: bool) {
        self.shared_waits = if has_begun { self.shared_waits + 1 } else { self.shared_waits - 1 };
    }

    /// Whether a shared wait may end so soon that polling for it costs less than sleeping.
    pub fn should_poll(&self, now: Instant, alarm: Option<Instant>) -> bool {
        self.shared_waits > 0 && alarm.is_some_and(|alarm| alarm - now < SHORTEST_PAUSE)
    }

    pub fn note_messages(&mut self, messages: usize) {
        self.messages += messages as u32;
    }

    pub fn note_overrun(&mut self, overrun: Duration) {
        self.wants_sample = false;
        self.overrun = (self.overrun * 31 + overrun.min(LONGEST_COUNTED_OVERRUN)) / 32;
    }

    /// Returns how long to pause if there is nothing to do, given the next `alarm`.
    pub fn end_turn(&mut self, began: Instant, now: Instant, alarm: Option<Instant>) -> Option<Duration> {
        if now - self.decided_at >= BETWEEN_DECISIONS {
            self.decide(now);
        }
        let mut until = began + self.period;
        if self.shared_waits > 0 {
            until = until.min(now + LONGEST_PAUSE_IN_SHARED_WAIT).min(alarm.unwrap_or(until));
        }
        // A pause that ends with nothing to do would add a wake-up instead of saving one.
        let ends_in_work = self.expects_messages || alarm.is_some_and(|alarm| alarm <= until);
        let may_pause = self.has_many_streams() || self.follows_crowd || self.wants_sample;
        Some(until - now).filter(|&pause| may_pause && ends_in_work && pause >= SHORTEST_PAUSE)
    }

    fn decide(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.decided_at, now);
        let gap = elapsed / std::mem::take(&mut self.messages).max(1);
        let affordable = SHORTEST_PERIOD + self.overrun.saturating_sub(USUAL_OVERRUN) * PERIOD_PER_OVERRUN;
        let period = if self.follows_crowd {
            let more = self.overrun.saturating_sub(OVERRUN_OF_A_FULL_MACHINE) * PERIOD_PER_OVERRUN_WHEN_FULL;
            (affordable + more).min(gap * ENOUGH_MESSAGES_OF_A_CROWD).min(LONGEST_PERIOD_OF_A_CROWD)
        } else {
            affordable.min(gap * ENOUGH_MESSAGES).min(LONGEST_PERIOD)
        };
        self.period = period.max(SHORTEST_PERIOD);
        self.wants_sample = self.streams.active >= CROWD;
        self.expects_messages = gap < self.period / 2;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OFTEN: Duration = Duration::from_micros(40);
    const SELDOM: Duration = Duration::from_millis(2);
    const WORK: Duration = Duration::from_micros(20);

    /// Runs many turns that each take one message and `work`, and leave an alarm for a while after their start.
    /// Returns the pause after the last.
    fn run(coalescer: &mut Coalescer, gap: Duration, work: Duration, alarm_in: Duration) -> Option<Duration> {
        let turn = |began: Instant| {
            coalescer.note_messages(1);
            coalescer.end_turn(began, began + work, Some(began + alarm_in))
        };
        (0..1000).map(|nth| Instant(0) + gap * nth).map(turn).fold(None, |_, last| last)
    }

    fn serving(streams: usize) -> Coalescer {
        Coalescer { streams: Streams::equally_busy(streams), ..Coalescer::default() }
    }

    #[test]
    fn a_loop_pauses_for_many_busy_streams_but_not_for_a_few_or_for_a_trickle() {
        let pause_for = |streams, gap| run(&mut serving(streams), gap, WORK, SELDOM);
        assert_eq!(
            [pause_for(500, OFTEN), pause_for(8, OFTEN), pause_for(500, SELDOM)],
            [Some(SHORTEST_PERIOD - WORK), None, None]
        );
    }

    #[test]
    fn a_loop_with_few_streams_pauses_beside_a_crowd_only_if_that_finds_cores_short() {
        let pause_beside = |streams, overrun| {
            let mut other = serving(streams);
            (0..200).for_each(|_| other.note_overrun(overrun));
            let follows_crowd = other.serves_crowd_on_full_machine();
            run(&mut Coalescer { follows_crowd, ..serving(2) }, OFTEN, WORK, SELDOM).is_some()
        };
        assert_eq!(
            [pause_beside(500, SELDOM), pause_beside(500, USUAL_OVERRUN), pause_beside(2, SELDOM)],
            [true, false, false]
        );
    }

    fn in_crowd_with(overrun: Duration) -> Coalescer {
        let mut coalescer = serving(500);
        (0..400).for_each(|_| coalescer.note_overrun(overrun));
        Coalescer { follows_crowd: coalescer.serves_crowd_on_full_machine(), ..coalescer }
    }

    #[test]
    fn a_crowd_gets_long_pauses_only_while_cores_are_short() {
        let pause_with = |overrun| run(&mut in_crowd_with(overrun), OFTEN, WORK, SELDOM);
        assert_eq!(pause_with(USUAL_OVERRUN), Some(SHORTEST_PERIOD - WORK));
        assert_eq!(pause_with(SELDOM), Some(OFTEN * ENOUGH_MESSAGES_OF_A_CROWD - WORK));
    }

    #[test]
    fn a_shared_wait_ends_a_pause_with_its_alarm_or_soon_without_one() {
        let pause_with = |alarm_in, waits: &[bool]| {
            let mut coalescer = in_crowd_with(SELDOM);
            waits.iter().for_each(|&has_begun| coalescer.note_shared_wait(has_begun));
            run(&mut coalescer, 5 * OFTEN, WORK, alarm_in)
        };
        assert_eq!(pause_with(6 * WORK, &[true]), Some(5 * WORK));
        assert_eq!(pause_with(SELDOM, &[true, true, false]), Some(LONGEST_PAUSE_IN_SHARED_WAIT));
        assert_eq!(pause_with(6 * WORK, &[true, false]), Some(LONGEST_PERIOD_OF_A_CROWD - WORK));
    }

    #[test]
    fn a_crowd_with_one_hot_stream_seldom_pauses_and_yet_finds_out_that_cores_are_short() {
        let mut coalescer = Coalescer { streams: Streams { active: 300, effective: 2 }, ..serving(0) };
        let mut pauses = 0;
        for began in (0..10_000).map(|nth| Instant(0) + OFTEN * nth) {
            coalescer.note_messages(1);
            if coalescer.end_turn(began, began + WORK, None).is_some() {
                coalescer.note_overrun(SELDOM);
                pauses += 1;
            }
        }
        assert!(pauses < 100 && coalescer.serves_crowd_on_full_machine());
    }

    #[test]
    fn a_trickle_from_many_streams_is_left_waiting_for_an_alarm_that_is_near() {
        assert_eq!(run(&mut serving(500), SELDOM, WORK, SHORTEST_PERIOD / 2), Some(SHORTEST_PERIOD - WORK));
    }

    #[test]
    fn while_cores_are_short_pauses_grow_until_they_gather_enough_or_reach_their_limit() {
        let pause_for = |gap| {
            let mut coalescer = serving(500);
            (0..200).for_each(|_| coalescer.note_overrun(SELDOM));
            run(&mut coalescer, gap, WORK, SELDOM)
        };
        assert_eq!(pause_for(OFTEN), Some(OFTEN * ENOUGH_MESSAGES - WORK));
        assert_eq!(pause_for(5 * OFTEN), Some(LONGEST_PERIOD - WORK));
    }
}

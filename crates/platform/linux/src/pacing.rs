//! Decides what a loop does when it has run out of work. `journal/turns.md` has the figures.
//!
//! A turn costs more than a request does: the thread must be woken, and finds its caches cold. So the machine's [`Load`]
//! chooses among three ways to rest.
//!
//! - While cores are spare, a loop whose messages come close together **polls** for the next.
//! - While cores are short, a loop **pauses** until a period has passed since its turn began. Nobody has to wake it
//!   meanwhile, and its next turn takes many messages at once. The period grows with the shortage.
//! - Otherwise it **waits** to be woken.
//!
//! A few clients that each wait for their answers would only be slowed by pauses, and a crowd gains little from polling. So only a
//! process with many streams pauses, and only a loop without a crowd polls.

use std::time::Duration;

use weir_host::{Instant, Streams};

use crate::load::Load;

/// A read waits for up to four pauses, and should take under 10 ms even if it then waits for cores.
const LONGEST_PERIOD: Duration = Duration::from_micros(1500);
/// Longer pauses would save little once a turn takes this many messages.
const ENOUGH_MESSAGES: u32 = 32;
/// A node's commit takes two waits for its device, each of which would cost all its appends a whole pause. Flash has usually
/// finished after this long.
const LONGEST_PAUSE_IN_SHARED_WAIT: Duration = Duration::from_micros(400);
/// Sleeping for less than this costs more than it saves.
const SHORTEST_PAUSE: Duration = Duration::from_micros(30);
/// A loop polls for this long after a message, unless longer silences have filled more than this share of its time.
/// So it does not poll between the requests of a light load, although each of them brings a burst of messages.
const SOON: Duration = Duration::from_micros(500);
const MOST_SILENCE: f32 = 0.2;
/// A lone stream's reads are shared among several nodes, and it feels the wake-up of each.
const MOST_SILENCE_OF_A_LONE_STREAM: f32 = 0.7;
/// A process with fewer streams does not pause.
pub const MANY_STREAMS: usize = 10;
const EQUALLY_BUSY_STREAMS_OF_A_CROWD: usize = 12;
/// So many streams are a crowd, even if one of them makes most of the requests.
const STREAMS_OF_A_CROWD: usize = 32;
pub const BETWEEN_DECISIONS: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rest {
    Poll,
    Pause(Duration),
    Wait,
}

#[derive(Default)]
pub struct Pacer {
    pub streams: Streams,
    pub own_cores: u32,
    shared_waits: u32,
    /// The least time from the start of one turn to the start of the next.
    period: Duration,
    /// Whether a pause is likely to gather messages.
    expects_messages: bool,
    polls: bool,
    heard_at: Instant,
    /// These are counted from the last decision.
    messages: u32,
    long_silences: Duration,
}

impl Pacer {
    pub fn has_crowd(&self) -> bool {
        self.streams.effective >= EQUALLY_BUSY_STREAMS_OF_A_CROWD || self.streams.active >= STREAMS_OF_A_CROWD
    }

    pub fn period(&self) -> Duration {
        self.period
    }

    pub fn note_shared_wait(&mut self, has_begun: bool) {
        self.shared_waits = if has_begun { self.shared_waits + 1 } else { self.shared_waits - 1 };
    }

    pub fn note_messages(&mut self, messages: usize, now: Instant) {
        if messages > 0 {
            let silence = now - std::mem::replace(&mut self.heard_at, now);
            self.messages += messages as u32;
            self.long_silences += if silence > SOON { silence } else { Duration::ZERO };
        }
    }

    /// Whether so few messages have come in the time that has `elapsed` that the load does not matter.
    pub fn is_quiet(&self, elapsed: Duration) -> bool {
        LONGEST_PERIOD * 4 * self.messages < elapsed
    }

    /// A gateway spreads its volumes over threads, and these pause together. So `all_streams` are those of the whole process.
    pub fn decide(&mut self, elapsed: Duration, load: Load, all_streams: usize) {
        let gap = elapsed / std::mem::take(&mut self.messages).max(1);
        let period = LONGEST_PERIOD.mul_f32(load.shortage()).min(gap * ENOUGH_MESSAGES);
        self.period = if all_streams >= MANY_STREAMS { period } else { Duration::ZERO };
        self.expects_messages = gap < self.period / 2;
        let most_silence = if all_streams == 1 { MOST_SILENCE_OF_A_LONE_STREAM } else { MOST_SILENCE };
        let is_steady = std::mem::take(&mut self.long_silences) < elapsed.mul_f32(most_silence) && gap < SOON;
        self.polls = load.allows_polling(self.own_cores) && is_steady && !self.has_crowd();
    }

    /// Says how to rest after the turn that `began` then, given the next `alarm`.
    pub fn rest(&self, began: Instant, now: Instant, alarm: Option<Instant>) -> Rest {
        let mut until = began + self.period;
        if self.shared_waits > 0 {
            if alarm.is_some_and(|alarm| alarm - now < SHORTEST_PAUSE) {
                return Rest::Poll;
            }
            until = until.min(now + LONGEST_PAUSE_IN_SHARED_WAIT).min(alarm.unwrap_or(until));
        }
        // A pause that ends with nothing to do would add a wake-up instead of saving one.
        let ends_in_work = self.expects_messages || alarm.is_some_and(|alarm| alarm <= until);
        match until - now {
            pause if pause >= SHORTEST_PAUSE && ends_in_work => Rest::Pause(pause),
            _ if self.polls && now - self.heard_at < SOON => Rest::Poll,
            _ => Rest::Wait,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OFTEN: Duration = Duration::from_micros(100);
    const SELDOM: Duration = Duration::from_millis(2);
    const WORK: Duration = Duration::from_micros(20);
    const START: Instant = Instant(1 << 30);
    const IDLE: Load = Load(0.1);
    const FULL: Load = Load(1.0);

    /// Returns a pacer that has had a message after each `gap`, and the last at the start.
    fn serving(streams: usize, gap: Duration, load: Load) -> Pacer {
        let mut pacer =
            Pacer { streams: Streams::equally_busy(streams), heard_at: START, ..Pacer::default() };
        pacer.note_messages(100, START);
        pacer.decide(100 * gap, load, streams);
        pacer
    }

    fn rest_of(pacer: &Pacer, alarm_in: Duration) -> Rest {
        pacer.rest(START, START + WORK, Some(START + alarm_in))
    }

    #[test]
    fn nothing_waits_out_a_pause_while_many_cores_are_idle() {
        let rest = |load| rest_of(&serving(500, OFTEN, load), WORK * 3);
        assert_eq!([IDLE, Load(0.65), Load::UNKNOWN].map(rest), [Rest::Wait; 3]);
    }

    #[test]
    fn pauses_grow_with_the_shortage_until_they_gather_enough_or_reach_their_limit() {
        let rest = |gap, load| rest_of(&serving(500, gap, load), SELDOM);
        let Rest::Pause(midway) = rest(OFTEN, Load(0.725)) else { panic!("it does not pause") };
        assert!((midway + WORK).abs_diff(LONGEST_PERIOD / 2) < WORK);
        assert_eq!(
            [rest(OFTEN, FULL), rest(OFTEN / 10, FULL)],
            [LONGEST_PERIOD, OFTEN / 10 * ENOUGH_MESSAGES].map(|it| Rest::Pause(it - WORK))
        );
    }

    #[test]
    fn a_few_streams_pause_only_beside_those_of_other_loops() {
        let mut pacer = serving(8, OFTEN, FULL);
        assert_eq!(rest_of(&pacer, SELDOM), Rest::Wait);
        pacer.note_messages(100, START);
        pacer.decide(100 * OFTEN, FULL, 14);
        assert_eq!(rest_of(&pacer, SELDOM), Rest::Pause(LONGEST_PERIOD - WORK));
    }

    #[test]
    fn a_trickle_is_left_waiting_only_for_an_alarm_that_is_near() {
        let rest = |alarm_in| rest_of(&serving(500, SELDOM, FULL), alarm_in);
        assert_eq!([SELDOM, OFTEN].map(rest), [Rest::Wait, Rest::Pause(LONGEST_PERIOD - WORK)]);
    }

    #[test]
    fn a_shared_wait_ends_a_pause_with_its_alarm_or_soon_without_one() {
        let rest = |alarm_in, waits: &[bool]| {
            let mut pacer = serving(500, OFTEN, FULL);
            waits.iter().for_each(|&has_begun| pacer.note_shared_wait(has_begun));
            rest_of(&pacer, alarm_in)
        };
        assert_eq!(rest(2 * WORK, &[true]), Rest::Poll);
        assert_eq!(rest(6 * WORK, &[true]), Rest::Pause(5 * WORK));
        assert_eq!(rest(SELDOM, &[true, true, false]), Rest::Pause(LONGEST_PAUSE_IN_SHARED_WAIT));
        assert_eq!(rest(6 * WORK, &[true, false]), Rest::Pause(LONGEST_PERIOD - WORK));
    }

    #[test]
    fn a_loop_does_not_poll_between_bursts() {
        let mut pacer = serving(1, OFTEN, IDLE);
        (1..=10).for_each(|nth| pacer.note_messages(20, START + SELDOM * nth));
        pacer.decide(10 * SELDOM, IDLE, 1);
        assert_eq!(pacer.rest(START, START + 10 * SELDOM, None), Rest::Wait);
    }

    #[test]
    fn a_node_that_has_a_third_of_a_lone_streams_reads_polls_for_them() {
        let rest = |streams| {
            let (mut pacer, mut now) = (serving(streams, OFTEN, IDLE), START);
            for requests in [1, 2, 1, 7, 3, 1, 6, 3] {
                now += OFTEN * requests;
                pacer.note_messages(1, now);
            }
            pacer.decide(now - START, IDLE, streams);
            pacer.rest(now, now + WORK, None)
        };
        assert_eq!([1, 2].map(rest), [Rest::Poll, Rest::Wait]);
    }

    #[test]
    fn a_loop_polls_only_just_after_one_of_many_close_messages_and_only_while_cores_are_spare() {
        let polls = |streams, gap, load, idle| {
            serving(streams, gap, load).rest(START, START + idle, None) == Rest::Poll
        };
        assert!(polls(1, OFTEN, IDLE, OFTEN));
        assert!(!polls(1, OFTEN, Load::UNKNOWN, OFTEN) && !polls(500, OFTEN, IDLE, OFTEN));
        assert!(!polls(1, SELDOM, IDLE, OFTEN) && !polls(1, OFTEN, IDLE, SOON));
    }
}

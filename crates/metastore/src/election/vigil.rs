//! Deciding when a leader should be replaced. A wrong decision costs a failover, and never safety.
//!
//! There are two witnesses: the leader's answers to pings, and its pulse in the store. With pings alone, two
//! controllers that cannot hear each other would depose each other for ever, and one that has lost the store
//! would stay. With the pulse alone, a crash would be noticed late, and a leader whom nobody can reach never.
//!
//! A leader that is starved of processor time is never silent for long, but stalls again and again. That too takes
//! both witnesses: pings alone may be late for the network, and the pulse alone for the store.
//!
//! A leader that runs well may still be cut off from those it serves. The standby's [`Fitness`] tells.

use std::collections::VecDeque;
use std::time::Duration;

use weir_host::Instant;

use crate::history::Head;

const SILENCE: Duration = Duration::from_millis(1200);
/// Longer than a leader needs to find another etcd member.
const NO_PULSE: Duration = Duration::from_millis(2500);
/// For a leader that has not answered yet, and may be busy building its state.
const LOADING: Duration = Duration::from_secs(5);
/// The most that one look counts for. The leader is not blamed for time in which this controller was
/// paused, or the store answered nobody.
const LONGEST_LOOK: Duration = Duration::from_millis(200);
const MAX_DOUBLINGS: u32 = 4;
/// Longer than lies between two pings, or two pulses of an idle leader.
const STALL: Duration = Duration::from_millis(380);
/// A leader is slow once its stalls make up half of this time.
const STALLS_REMEMBERED: Duration = Duration::from_secs(6);

/// A standby takes over once it has been the fitter for this long. A node that starts or stops is noticed by all the
/// controllers sooner.
const FITTER_FOR: Duration = Duration::from_millis(1500);

/// How well a standby would serve, compared with the leader. Two controllers must not each be better than the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fitness {
    /// It takes over only from a leader that has stopped, and not from one that it merely cannot reach.
    Worse,
    Equal,
    Better,
}

/// What came of a ping.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Echo {
    Active,
    NotActive,
    Refused,
}

pub struct Vigil {
    looked_at: Instant,
    was_active: bool,
    pulse: Stillness,
    served: Stillness,
    /// The part of the pulse's stillness since the store was last out of sight. A rollback may hide in such a gap.
    watched_still_for: Duration,
    silent_for: Duration,
    fitter_for: Duration,
    late_pulses: Stalls,
    late_echoes: Stalls,
    /// For a leader that lives, but that neither this controller nor anyone else has been heard to reach.
    stranger_patience: Duration,
}

/// How long a counter has stood still.
#[derive(Default)]
struct Stillness {
    value: u64,
    lasted: Duration,
}

impl Stillness {
    fn observe(&mut self, value: u64, passed: Duration) -> Duration {
        *self =
            Self { value, lasted: if value == self.value { self.lasted + passed } else { Duration::ZERO } };
        self.lasted
    }
}

/// The latest stalls: when each was last seen to go on, and how long it had lasted.
#[derive(Default)]
struct Stalls {
    seen: VecDeque<(Instant, Duration)>,
    is_in_one: bool,
}

impl Stalls {
    fn observe(&mut self, now: Instant, waited: Duration) {
        let was_in_one = std::mem::replace(&mut self.is_in_one, waited >= STALL);
        if self.is_in_one {
            self.seen.truncate(self.seen.len() - usize::from(was_in_one));
            self.seen.push_back((now, waited));
        }
        self.seen.retain(|&(at, _)| now - at < STALLS_REMEMBERED);
    }

    fn are_many(&self) -> bool {
        self.seen.iter().map(|&(_, lasted)| lasted).sum::<Duration>() >= STALLS_REMEMBERED / 2
    }
}

impl Vigil {
    /// A controller that keeps leading without hearing from the others is probably the one that is cut off,
    /// so each of its `lone_reigns` makes it slower to try again.
    pub fn new(now: Instant, lone_reigns: u32) -> Self {
        Self {
            looked_at: now,
            was_active: false,
            pulse: Stillness::default(),
            served: Stillness::default(),
            watched_still_for: Duration::ZERO,
            silent_for: Duration::ZERO,
            fitter_for: Duration::ZERO,
            late_pulses: Stalls::default(),
            late_echoes: Stalls::default(),
            stranger_patience: LOADING * (1 << lone_reigns.min(MAX_DOUBLINGS)),
        }
    }

    /// For how long, at least, the head has been as it was at the last look.
    pub fn still_for(&self) -> Duration {
        self.watched_still_for
    }

    pub fn finds_leader_slow(&self) -> bool {
        self.late_pulses.are_many() && self.late_echoes.are_many()
    }

    /// Takes a fresh head, and the echo since the last look. Returns the reason to take over, if there is one.
    pub fn observe(
        &mut self,
        now: Instant,
        head: &Head,
        echo: Option<Echo>,
        fitness: Fitness,
    ) -> Option<&'static str> {
        let since_last_look = now - std::mem::replace(&mut self.looked_at, now);
        let passed = since_last_look.min(LONGEST_LOOK);
        let still_for = self.pulse.observe(head.pulse, passed);
        let idle_for = self.served.observe(head.served, passed);
        self.silent_for += passed;
        if echo == Some(Echo::Active) {
            (self.was_active, self.silent_for) = (true, Duration::ZERO);
        }
        self.late_pulses.observe(now, still_for);
        self.late_echoes.observe(now, self.silent_for);
        self.watched_still_for = still_for.min(self.watched_still_for + passed);
        if since_last_look >= STALL {
            self.watched_still_for = Duration::ZERO;
            // This controller would do no better.
            (self.late_pulses, self.late_echoes) = Default::default();
        }
        self.fitter_for = if fitness == Fitness::Better { self.fitter_for + passed } else { Duration::ZERO };
        if self.fitter_for >= FITTER_FOR {
            return Some("more nodes reach this controller than the leader");
        }
        let unheard_for = self.silent_for.min(if fitness == Fitness::Worse { still_for } else { idle_for });

        let reasons = if self.was_active {
            // After a long silence, a failed connection is only more of the same partition.
            let turned_away =
                matches!(echo, Some(Echo::NotActive | Echo::Refused)) && self.silent_for < SILENCE;
            [
                (turned_away, "the leader has stopped"),
                (unheard_for >= SILENCE, "the leader is silent"),
                (still_for >= NO_PULSE, "the leader has lost the store"),
            ]
        } else {
            [
                (echo == Some(Echo::Refused) && still_for >= SILENCE, "the leader is not running"),
                (still_for >= LOADING, "the leader never became active"),
                (unheard_for >= self.stranger_patience, "nobody reaches the leader"),
            ]
        };
        reasons.into_iter().find_map(|(holds, reason)| holds.then_some(reason))
    }
}

//! Decides when a leader should be replaced. A wrong decision costs a failover, and never safety.
//!
//! There are two signs: the leader's answers to pings, and its heartbeat in the store. With pings alone, two
//! controllers that cannot hear each other would depose each other for ever, and one that has lost the store
//! would stay. With the heartbeat alone, a crash would be noticed late, and a leader whom nobody can reach never.
//!
//! A leader that is starved of processor time is never silent for long, but stalls again and again. That too takes
//! both signs: pings alone may be late for the network, and the heartbeat alone for the store.
//!
//! A leader that runs well may still be cut off from those it serves. The standby's [`Fitness`] tells, unless the
//! leader answers late: it then hears its nodes late too, and so would whoever took over its work.

use std::collections::VecDeque;
use std::time::Duration;

use weir_host::Instant;

use crate::Fitness;
use crate::history::Head;

/// A leader that answers no ping for this long is replaced.
const SILENCE: Duration = Duration::from_millis(1200);
/// This is longer than a leader needs to find another etcd member.
const NO_HEARTBEAT: Duration = Duration::from_millis(2500);
/// A leader that has not answered yet is given this long, because it may be busy building its state.
const LOADING: Duration = Duration::from_secs(5);
/// One observation counts for at most this long, so the leader is not blamed for time in which this controller was
/// paused, or the store answered nobody.
const MAX_POLL_GAP: Duration = Duration::from_millis(200);
const MAX_DOUBLINGS: u32 = 4;
/// A wait counts as a stall from here on. Two pings, or two heartbeats of an idle leader, are closer together.
const STALL: Duration = Duration::from_millis(380);
/// A leader is slow once its stalls make up half of this time.
const STALLS_REMEMBERED: Duration = Duration::from_secs(6);

/// A standby takes over once it has been better placed than the leader for this long. A node that starts or stops is
/// noticed by all the controllers sooner.
const FITTER_FOR: Duration = Duration::from_millis(1500);

/// What came of a ping.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PingResult {
    Active,
    NotActive,
    Refused,
}

pub struct FailureDetector {
    looked_at: Instant,
    was_active: bool,
    heartbeat: StallTimer,
    served: StallTimer,
    /// How long the heartbeat has been seen to stand still without a gap in the watching. A rollback may hide in such a gap.
    watched_still_for: Duration,
    silent_for: Duration,
    fitter_for: Duration,
    /// The leader has answered a ping late, and counts as busy until then.
    busy_until: Instant,
    late_heartbeats: Stalls,
    late_pings: Stalls,
    /// A leader that runs, but that nobody seems to reach, is given this long.
    unreached_timeout: Duration,
}

/// How long a counter has stood still.
#[derive(Default)]
struct StallTimer {
    value: u64,
    lasted: Duration,
}

impl StallTimer {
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

impl FailureDetector {
    /// A controller that keeps leading without hearing from the others is probably the one that is cut off,
    /// so each of its `lone_terms` makes it slower to try again.
    pub fn new(now: Instant, lone_terms: u32) -> Self {
        Self {
            looked_at: now,
            was_active: false,
            heartbeat: StallTimer::default(),
            served: StallTimer::default(),
            watched_still_for: Duration::ZERO,
            silent_for: Duration::ZERO,
            fitter_for: Duration::ZERO,
            busy_until: now,
            late_heartbeats: Stalls::default(),
            late_pings: Stalls::default(),
            unreached_timeout: LOADING * (1 << lone_terms.min(MAX_DOUBLINGS)),
        }
    }

    /// Returns a lower bound on how long the head has been as it was when last read.
    pub fn still_for(&self) -> Duration {
        self.watched_still_for
    }

    pub fn finds_leader_slow(&self) -> bool {
        self.late_heartbeats.are_many() && self.late_pings.are_many()
    }

    /// Takes a freshly read head, and the result of any ping since the last call. Returns the reason to take over, if
    /// there is one.
    pub fn observe(
        &mut self,
        now: Instant,
        head: &Head,
        ping_result: Option<PingResult>,
        fitness: Fitness,
    ) -> Option<&'static str> {
        let since_last_look = now - std::mem::replace(&mut self.looked_at, now);
        let passed = since_last_look.min(MAX_POLL_GAP);
        let still_for = self.heartbeat.observe(head.heartbeat, passed);
        let idle_for = self.served.observe(head.served, passed);
        self.silent_for += passed;
        if ping_result == Some(PingResult::Active) {
            if self.silent_for >= STALL {
                self.busy_until = now + STALLS_REMEMBERED;
            }
            (self.was_active, self.silent_for) = (true, Duration::ZERO);
        }
        self.late_heartbeats.observe(now, still_for);
        self.late_pings.observe(now, self.silent_for);
        self.watched_still_for = still_for.min(self.watched_still_for + passed);
        if since_last_look >= STALL {
            self.watched_still_for = Duration::ZERO;
            // This controller would do no better.
            (self.late_heartbeats, self.late_pings) = Default::default();
        }
        let is_fitter = fitness == Fitness::FarBetter || fitness == Fitness::Better && now >= self.busy_until;
        self.fitter_for = if is_fitter { self.fitter_for + passed } else { Duration::ZERO };
        if self.fitter_for >= FITTER_FOR {
            return Some("this controller would serve better than the leader");
        }
        let unheard_for = self.silent_for.min(if fitness == Fitness::Worse { still_for } else { idle_for });

        let reasons = if self.was_active {
            // After a long silence, a failed connection is only more of the same partition.
            let turned_away = matches!(ping_result, Some(PingResult::NotActive | PingResult::Refused))
                && self.silent_for < SILENCE;
            [
                (turned_away, "the leader has stopped"),
                (unheard_for >= SILENCE, "the leader is silent"),
                (still_for >= NO_HEARTBEAT, "the leader has lost the store"),
            ]
        } else {
            [
                (
                    ping_result == Some(PingResult::Refused) && still_for >= SILENCE,
                    "the leader is not running",
                ),
                (still_for >= LOADING, "the leader never became active"),
                (unheard_for >= self.unreached_timeout, "nobody reaches the leader"),
            ]
        };
        reasons.into_iter().find_map(|(holds, reason)| holds.then_some(reason))
    }
}

//! Deciding when a leader should be replaced. A wrong decision costs a failover, and never safety.
//!
//! There are two witnesses: the leader's answers to pings, and its pulse in the store. With pings alone, two
//! controllers that cannot hear each other would depose each other for ever, and one that has lost the store
//! would stay. With the pulse alone, a crash would be noticed late, and a leader whom nobody can reach never.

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
    silent_for: Duration,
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

impl Vigil {
    /// A controller that keeps leading without hearing from the others is probably the one that is cut off,
    /// so each of its `lone_reigns` makes it slower to try again.
    pub fn new(now: Instant, lone_reigns: u32) -> Self {
        Self {
            looked_at: now,
            was_active: false,
            pulse: Stillness::default(),
            served: Stillness::default(),
            silent_for: Duration::ZERO,
            stranger_patience: LOADING * (1 << lone_reigns.min(MAX_DOUBLINGS)),
        }
    }

    /// Takes a fresh head, and the echo since the last look. Returns the reason to take over, if there is one.
    pub fn observe(&mut self, now: Instant, head: &Head, echo: Option<Echo>) -> Option<&'static str> {
        let passed = LONGEST_LOOK.min(now - std::mem::replace(&mut self.looked_at, now));
        let still_for = self.pulse.observe(head.pulse, passed);
        let idle_for = self.served.observe(head.served, passed);
        self.silent_for += passed;
        if echo == Some(Echo::Active) {
            (self.was_active, self.silent_for) = (true, Duration::ZERO);
        }
        let unheard_for = self.silent_for.min(idle_for);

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

//! Whether a client's not having hung up can be believed. `docs/abandoned-writes.md` has the whole argument.
//!
//! After a silence, what arrives may have been held up, by the network or by our own pause, for so long that the
//! client has given up on it. Its hang-up is then close behind. So a write that could do harm waits for that.

use std::cell::Cell;
use std::time::Duration;

use weir_host::{Host, Instant};
use weir_wire::forward::{Mark, Rival};

/// No client gives up on a request sooner.
const LEAST_PATIENCE: Duration = Duration::from_secs(1);
/// How far a hang-up may trail the data before it: more than TCP takes to resend a segment.
const TRAIL: Duration = Duration::from_millis(250);

/// Of one connection.
pub struct Doubt {
    heard_at: Cell<Instant>,
    until: Cell<Instant>,
    /// As of the last request that came beyond doubt.
    mark: Cell<Mark>,
    /// Since that request, a connection has been opened here that may be this one's replacement.
    has_newcomer: Cell<bool>,
}

impl Doubt {
    pub fn new(now: Instant) -> Self {
        let (until, mark, has_newcomer) = Default::default();
        Self { heard_at: now.into(), until, mark, has_newcomer }
    }

    pub fn note_newcomer(&self) {
        self.has_newcomer.set(true);
    }

    /// Returns the mark for it, given the latest that this gateway has heard of.
    pub fn note_request(&self, now: Instant, latest: Mark) -> Mark {
        if now - self.heard_at.replace(now) > LEAST_PATIENCE {
            self.until.set(now + TRAIL);
        }
        if now >= self.until.get() {
            self.mark.set(latest);
            self.has_newcomer.set(false);
        }
        self.mark.get()
    }

    pub fn may_have_been_replaced(&self) -> bool {
        self.has_newcomer.get()
    }

    pub async fn wait_out(&self, host: &Host) {
        if host.now() < self.until.get() {
            host.sleep_until(self.until.get()).await;
        }
    }
}

/// Whether `rival` came so long after a write, which we have had for `held`, that it may be its client's next.
/// Whatever held the write up may hold up the hang-up for any time, so only the client can say that it is wanted.
pub fn may_have_succeeded(rival: &Rival, held: Duration) -> bool {
    rival.age.is_some_and(|age| held.saturating_sub(age) > LEAST_PATIENCE)
}

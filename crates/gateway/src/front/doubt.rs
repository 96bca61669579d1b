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
    /// The connections that have been opened here since this one, and so may be its replacement.
    newcomers: Cell<u64>,
    outlived: Cell<Outlived>,
}

/// What had happened by the last time that the client was there beyond doubt.
#[derive(Clone, Copy)]
struct Outlived {
    mark: Mark,
    newcomers: u64,
}

impl Doubt {
    /// As the handshake ends, which is before the client can have sent any request.
    pub fn new(now: Instant, latest: Mark) -> Self {
        let (until, newcomers) = Default::default();
        let outlived = Outlived { mark: latest, newcomers: 0 }.into();
        Self { heard_at: now.into(), until, newcomers, outlived }
    }

    pub fn note_newcomer(&self) {
        self.newcomers.update(|newcomers| newcomers + 1);
    }

    /// Returns the mark for it, given the latest that this gateway has heard of.
    pub fn note_request(&self, now: Instant, latest: Mark) -> Mark {
        if now - self.heard_at.replace(now) > LEAST_PATIENCE {
            self.until.set(now + TRAIL);
        }
        if now >= self.until.get() {
            self.outlived.set(Outlived { mark: latest, newcomers: self.newcomers.get() });
        }
        self.outlived.get().mark
    }

    pub fn may_have_been_replaced(&self) -> bool {
        self.newcomers.get() > self.outlived.get().newcomers
    }

    /// A client that outlasts the wait is cleared of all that came before it. Otherwise one that is silent
    /// between all its writes would wait every time.
    pub async fn wait_out(&self, host: &Host, latest: Mark) {
        let (until, newcomers) = (self.until.get(), self.newcomers.get());
        if host.now() < until {
            host.sleep_until(until).await;
            // Unless we were paused ourselves, and a new doubt has begun.
            if self.until.get() == until {
                self.outlived.update(|old| Outlived {
                    mark: old.mark.max(latest),
                    newcomers: old.newcomers.max(newcomers),
                });
            }
        }
    }
}

/// Whether `rival` came so long after a write, which we have had for `held`, that it may be its client's next.
/// Whatever held the write up may hold up the hang-up for any time, so only the client can say that it is wanted.
pub fn may_have_succeeded(rival: &Rival, held: Duration) -> bool {
    rival.age.is_some_and(|age| held.saturating_sub(age) > LEAST_PATIENCE)
}

//! Whether a client's not having hung up can be believed. `docs/abandoned-writes.md` has the whole argument.
//!
//! After a silence, what arrives may have been held up, by the network or by our own pause, for so long that the
//! client has given up on it. Its hang-up may be any distance behind. But a closed socket acknowledges nothing, so a
//! write that could do harm waits until the client has received something that was sent after the silence.

use std::cell::Cell;
use std::time::Duration;

use weir_host::Instant;
use weir_wire::forward::{Mark, Rival};

/// No client gives up on a request sooner.
const LEAST_PATIENCE: Duration = Duration::from_secs(1);
/// A proxy may acknowledge for a client that has gone, so the hang-up also gets time to arrive: more than TCP
/// takes to resend a segment.
const TRAIL: Duration = Duration::from_millis(250);

/// Of one connection.
pub struct Doubt {
    heard_at: Cell<Instant>,
    proof_wanted: Cell<Option<Proof>>,
    /// The connections that have been opened here since this one, and so may be its replacement.
    newcomers: Cell<u64>,
    outlived: Cell<Outlived>,
}

/// What would show that the client has outlived its last silence.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Proof {
    /// It has not hung up by then,
    pub not_before: Instant,
    /// and has received more than this much of our replies.
    pub beyond: u64,
    /// A write is waiting for it, so something has been sent on purpose.
    pub is_asked_for: bool,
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
        let (proof_wanted, newcomers) = Default::default();
        let outlived = Outlived { mark: latest, newcomers: 0 }.into();
        Self { heard_at: now.into(), proof_wanted, newcomers, outlived }
    }

    pub fn note_newcomer(&self) {
        self.newcomers.update(|newcomers| newcomers + 1);
    }

    /// `replied` is how much has been sent to the client so far.
    pub fn note_request(&self, now: Instant, replied: u64) {
        if now - self.heard_at.replace(now) > LEAST_PATIENCE {
            self.proof_wanted.set(Some(Proof {
                not_before: now + TRAIL,
                beyond: replied,
                is_asked_for: false,
            }));
        }
    }

    /// What the client has received so far no longer counts. It may have given up since, having waited so long.
    pub fn ask_for_proof(&self, replied: u64) {
        self.proof_wanted
            .update(|proof| proof.map(|proof| Proof { beyond: replied, is_asked_for: true, ..proof }));
    }

    pub fn proof_wanted(&self) -> Option<Proof> {
        self.proof_wanted.get()
    }

    /// The client is cleared of all that came before, up to the `latest` mark that this gateway has heard of.
    pub fn clear(&self, latest: Mark) {
        self.proof_wanted.set(None);
        self.outlived.set(Outlived { mark: latest, newcomers: self.newcomers.get() });
    }

    /// For the client's next write.
    pub fn mark(&self) -> Mark {
        self.outlived.get().mark
    }

    pub fn may_have_been_replaced(&self) -> bool {
        self.newcomers.get() > self.outlived.get().newcomers
    }
}

/// Whether `rival` came so long after a write, which we have had for `held`, that it may be its client's next.
/// Whatever held the write up may hold up the hang-up for any time, so only the client can say that it is wanted.
pub fn may_have_succeeded(rival: &Rival, held: Duration) -> bool {
    rival.age.is_some_and(|age| held.saturating_sub(age) > LEAST_PATIENCE)
}

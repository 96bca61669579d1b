//! Checks that the client of a shared volume is still there after a silence. `docs/abandoned-writes.md` has the argument.
//!
//! What arrives after a silence may have been held up, by the network or by our own pause, for so long that the client
//! has given up on it. Its hang-up may be any distance behind. But a closed socket acknowledges nothing, so a write
//! that could do harm waits until the client has received something that was sent after the silence.

use std::cell::Cell;
use std::time::Duration;

use weir_host::{Backoff, Instant};
use weir_wire::forward::WriteSequence;

use super::connection::Connection;
use crate::route::{Client, LEAST_CLIENT_TIMEOUT};

/// A proxy may acknowledge for a client that has gone, so the hang-up also gets time to arrive: more than TCP
/// takes to resend a segment.
const HANG_UP_ARRIVES_WITHIN: Duration = Duration::from_millis(250);
/// The kernel does not say when an acknowledgement arrives, so it is asked repeatedly.
const ACK_POLLS: Backoff = Backoff { first: Duration::from_millis(1), longest: Duration::from_millis(100) };

pub struct LivenessCheck {
    last_request_at: Cell<Instant>,
    /// This is set from a silence until the client has shown that it is still there.
    awaited: Cell<Option<AckProof>>,
    /// The latest write sequence that had been heard of when the client was last known to be there.
    confirmed_sequence: Cell<WriteSequence>,
}

/// The client is known to be there after a silence if it has not hung up at `not_before`, and has then received more
/// than `beyond_bytes` of our replies.
#[derive(Clone, Copy)]
struct AckProof {
    not_before: Instant,
    beyond_bytes: u64,
    /// A write is waiting for the proof, so a byte has been sent on purpose.
    is_requested: bool,
}

impl AckProof {
    fn is_given_by(self, connection: &Connection, now: Instant) -> bool {
        now >= self.not_before && connection.received_bytes() > self.beyond_bytes
    }
}

impl LivenessCheck {
    /// Returns the check for a client that has sent no request before `opened_at`. If the connection has been slow
    /// to reach its thread, the client may have given up on a request since, and the `latest` write sequence cannot
    /// count as confirmed.
    pub fn new(opened_at: Instant, now: Instant, latest: WriteSequence) -> Self {
        let confirmed_sequence =
            if now - opened_at < LEAST_CLIENT_TIMEOUT { latest } else { WriteSequence::default() };
        Self {
            last_request_at: opened_at.into(),
            awaited: None.into(),
            confirmed_sequence: confirmed_sequence.into(),
        }
    }

    /// Returns the check for the same client on another thread, where the bytes of replies are counted from zero.
    pub fn carried_over(&self) -> Self {
        let awaited =
            self.awaited.get().map(|proof| AckProof { beyond_bytes: 0, is_requested: false, ..proof });
        Self {
            last_request_at: self.last_request_at.clone(),
            awaited: awaited.into(),
            confirmed_sequence: self.confirmed_sequence.clone(),
        }
    }

    pub fn sequence_for_request(
        &self,
        connection: &Connection,
        now: Instant,
        latest: WriteSequence,
    ) -> WriteSequence {
        if now - self.last_request_at.replace(now) > LEAST_CLIENT_TIMEOUT {
            self.awaited.set(Some(AckProof {
                not_before: now + HANG_UP_ARRIVES_WITHIN,
                beyond_bytes: connection.replies.outbox.position(),
                is_requested: false,
            }));
        }
        if self.awaited.get().is_none_or(|proof| proof.is_given_by(connection, now)) {
            self.note_present(latest);
        }
        self.confirmed_sequence.get()
    }

    /// Waits until the client has shown that it is still there, or is known to have gone.
    pub async fn confirm(&self, connection: &Connection, latest: WriteSequence) {
        let (host, mut polls) = (connection.host(), 0);
        while let Some(proof) = self.awaited.get() {
            if connection.is_disconnected() || connection.peer_has_closed() {
                return;
            }
            // The proof is requested only at the end of the wait, and what was received before does not count.
            // Otherwise the client could give its proof, give up and write elsewhere meanwhile.
            if !proof.is_requested && host.now() >= proof.not_before {
                let beyond_bytes = connection.replies.outbox.position();
                self.awaited.set(Some(AckProof { beyond_bytes, is_requested: true, ..proof }));
                if !connection.replies.send_early_byte() {
                    return connection.disconnect();
                }
            } else if proof.is_given_by(connection, host.now()) {
                return self.note_present(latest.max(self.confirmed_sequence.get()));
            }
            host.sleep_until(proof.not_before.max(host.now() + ACK_POLLS.after(polls))).await;
            polls = polls.saturating_add(1);
        }
    }

    fn note_present(&self, latest: WriteSequence) {
        self.awaited.set(None);
        self.confirmed_sequence.set(latest);
    }
}

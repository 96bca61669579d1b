//! One client connection, as the rest of the gateway sees it.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use weir_core::{Epoch, Ticket};
use weir_host::net::Stream;
use weir_host::{Backoff, Host, Instant, Seat, Signal};
use weir_nbd::{Dialect, Replies};
use weir_wire::forward::Mark;

use super::Budget;
use super::doubt::{Doubt, Proof};
use super::exports::{Account, Party};
use crate::volume::Caller;

/// More than the socket buffers at both ends can hold.
const SOCKET_BUFFER_BYTES: u64 = 16 << 20;
/// So that a backlog of requests without data, such as trims, is through in the end too.
const LEAST_REQUEST_BYTES: u64 = 4096;
/// How long a new connection waits for an older one whose client is not reading its replies.
const PATIENCE_WITH_THE_DEAF: Duration = Duration::from_secs(2);
/// The kernel does not say when an acknowledgement arrives.
const LOOKS_FOR_PROOF: Backoff =
    Backoff { first: Duration::from_millis(1), longest: Duration::from_millis(100) };

pub struct Client {
    pub stream: Rc<dyn Stream>,
    pub replies: Replies,
    pub dialect: Dialect,
    pub budget: Budget,
    pub account: Seat<Party, Account>,
    pub ticket: Ticket,
    /// The epoch under which the controller has let this connection write.
    pub writes_under: Cell<Option<Epoch>>,
    pub doubt: Doubt,
    /// It has said goodbye, so what it sent before is still wanted even if it has closed its end.
    pub is_departing: Cell<bool>,
    /// Set while requests may be lying unread because we held back, with the bytes read since.
    backlog: Cell<Option<u64>>,
    caught_up: Signal,
    /// A newer connection has stopped waiting for the backlog, so no write in it may land.
    pub is_overtaken: Cell<bool>,
}

impl Client {
    pub fn new(
        stream: Rc<dyn Stream>,
        dialect: Dialect,
        ticket: Ticket,
        account: Seat<Party, Account>,
        doubt: Doubt,
    ) -> Self {
        let (budget, writes_under, is_departing, backlog, caught_up, is_overtaken) = Default::default();
        Self {
            stream,
            replies: Replies::new(dialect),
            dialect,
            budget,
            account,
            ticket,
            writes_under,
            doubt,
            is_departing,
            backlog,
            caught_up,
            is_overtaken,
        }
    }

    /// Ends the connection. Nothing that it has queued is applied or answered.
    pub fn close(&self) {
        self.replies.outbox.close();
        self.stream.close();
        self.budget.eased.raise();
        self.caught_up.raise();
    }

    /// Returns the mark for a request that has just arrived, given the latest that this gateway has heard of.
    pub fn note_request(&self, now: Instant, latest: Mark) -> Mark {
        self.doubt.note_request(now, self.replies.outbox.position());
        if self.doubt.proof_wanted().is_none_or(|proof| self.has_given(proof, now)) {
            self.doubt.clear(latest);
        }
        self.doubt.mark()
    }

    /// Waits until the client has shown that it is still there, or is known to have gone.
    pub async fn wait_out_doubt(&self, host: &Host, latest: Mark) {
        let mut looks = 0;
        while let Some(proof) = self.doubt.proof_wanted() {
            if self.replies.outbox.is_closed() || self.stream.peer_has_closed() {
                return;
            }
            // Only at the end of the wait, or the client could give its proof, give up and write elsewhere meanwhile.
            if !proof.is_asked_for && host.now() >= proof.not_before {
                self.doubt.ask_for_proof(self.replies.outbox.position());
                if !self.replies.send_early_byte() {
                    return self.close();
                }
            } else if self.has_given(proof, host.now()) {
                return self.doubt.clear(latest.max(self.doubt.mark()));
            }
            host.sleep_until(proof.not_before.max(host.now() + LOOKS_FOR_PROOF.after(looks))).await;
            looks = looks.saturating_add(1);
        }
    }

    fn has_given(&self, proof: Proof, now: Instant) -> bool {
        now >= proof.not_before && self.replies.outbox.received(&*self.stream) > proof.beyond
    }

    pub fn note_held_back(&self) {
        self.backlog.set(self.backlog.get().or(Some(0)));
    }

    /// `data_bytes` came with the request. What a read asks for took no room in the socket.
    pub fn note_taken_in(&self, data_bytes: u64) {
        self.backlog.set(self.backlog.get().map(|read| read + data_bytes.max(LEAST_REQUEST_BYTES)));
        self.caught_up.raise();
    }

    /// A request of which a part has come was sent before now, so it is still overtaken.
    pub fn note_nothing_to_read(&self, is_between_requests: bool) {
        self.backlog.set(None);
        if is_between_requests {
            self.is_overtaken.set(false);
        }
        self.caught_up.raise();
    }

    /// Waits until all that the client had sent by now has been taken in, or dropped.
    ///
    /// A client that gives up on a connection which we were not reading leaves its hang-up stuck behind its
    /// writes. They must get their place in the log before any from the connection that replaces it.
    ///
    /// One that goes on reading its replies has not given up. One that does not could keep this waiting for ever, so
    /// it is overtaken instead.
    pub async fn backlog_taken_in(&self, host: &Host) {
        let Some(before) = self.backlog.get() else { return };
        let is_through = |read: u64| read < before || read - before > SOCKET_BUFFER_BYTES;
        let received = || self.replies.outbox.received(&*self.stream);
        let most_unread = received() + SOCKET_BUFFER_BYTES;
        let is_harmless = || {
            self.has_hung_up()
                || self.is_overtaken.get()
                || self.backlog.get().is_none_or(is_through)
                || received() > most_unread
        };
        loop {
            let replies_read = self.replies.outbox.flushed();
            if host.timeout(PATIENCE_WITH_THE_DEAF, self.caught_up.until(is_harmless)).await.is_ok() {
                return;
            }
            if replies_read.now_or_never().is_none() {
                self.is_overtaken.set(true);
            }
        }
    }
}

impl Caller for Client {
    fn has_hung_up(&self) -> bool {
        self.replies.outbox.is_closed() || (!self.is_departing.get() && self.stream.peer_has_closed())
    }
}

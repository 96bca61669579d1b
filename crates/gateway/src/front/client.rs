//! One client connection, as the rest of the gateway sees it.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use weir_core::{Epoch, Ticket};
use weir_host::net::Stream;
use weir_host::{Host, Outbox, Seat, Signal};
use weir_nbd::Dialect;

use super::Budget;
use super::doubt::Doubt;
use super::exports::{Account, Party};
use crate::volume::Caller;

/// More than the socket buffers at both ends can hold.
const SOCKET_BUFFER_BYTES: u64 = 16 << 20;
/// So that a backlog of requests without data, such as trims, is through in the end too.
const LEAST_REQUEST_BYTES: u64 = 4096;
/// How long a new connection waits for an older one whose client is not reading its replies.
const PATIENCE_WITH_THE_DEAF: Duration = Duration::from_secs(2);

pub struct Client {
    pub stream: Rc<dyn Stream>,
    pub outbox: Outbox,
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
        let (outbox, budget, writes_under, is_departing, backlog, caught_up, is_overtaken) =
            Default::default();
        Self {
            stream,
            outbox,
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
        self.outbox.close();
        self.stream.close();
        self.budget.eased.raise();
        self.caught_up.raise();
    }

    pub fn note_held_back(&self) {
        self.backlog.set(self.backlog.get().or(Some(0)));
    }

    pub fn note_read(&self, bytes: u64) {
        self.backlog.set(self.backlog.get().map(|read| read + bytes.max(LEAST_REQUEST_BYTES)));
        self.caught_up.raise();
    }

    pub fn note_nothing_to_read(&self) {
        self.backlog.set(None);
        self.is_overtaken.set(false);
        self.caught_up.raise();
    }

    /// Waits until all that the client had sent by now has been taken in, or dropped.
    ///
    /// A client that gives up on a connection which we were not reading leaves its hang-up stuck behind its
    /// writes. They must get their place in the log before any from the connection that replaces it.
    ///
    /// A client that does not read its replies could keep this waiting for ever, so it is overtaken instead.
    pub async fn backlog_taken_in(&self, host: &Host) {
        let Some(before) = self.backlog.get() else { return };
        let is_through = |read: u64| read < before || read - before > SOCKET_BUFFER_BYTES;
        let is_harmless =
            || self.has_hung_up() || self.is_overtaken.get() || self.backlog.get().is_none_or(is_through);
        loop {
            let replies_read = self.outbox.flushed();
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
        self.outbox.is_closed() || (!self.is_departing.get() && self.stream.peer_has_closed())
    }
}

//! Tracks the requests that lie unread in a socket because the gateway has held back. They matter on a shared volume
//! only.
//!
//! A client that gives up on such a connection leaves its hang-up stuck behind its writes. They must get their place
//! in the log before any from the connection that replaces it, so a new connection waits for the backlogs of older
//! ones.

use std::cell::Cell;
use std::time::Duration;

use futures::FutureExt;
use weir_host::Signal;

use super::connection::Connection;
use crate::volume::Caller;

/// This is more than the socket buffers at both ends can hold.
const SOCKET_BUFFER_BYTES: u64 = 16 << 20;
/// Each request counts as at least this much, so that a backlog of trims also comes to an end.
const LEAST_REQUEST_BYTES: u64 = 4096;
/// How long a new connection waits for an older one whose client is not reading its replies.
const STALLED_READER_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Backlog {
    /// While requests may be lying unread, this is how much has been read since we first held back.
    submitted_bytes: Cell<Option<u64>>,
    is_fenced: Cell<bool>,
    pub changed: Signal,
}

impl Backlog {
    /// Returns the backlog of a connection that has come from another thread, and so has not been read for a while.
    pub fn after_move(is_fenced: bool) -> Self {
        Self { submitted_bytes: Some(0).into(), is_fenced: is_fenced.into(), changed: Signal::default() }
    }

    /// Whether a newer connection has stopped waiting for the backlog, so that no write in it may land.
    pub fn is_fenced(&self) -> bool {
        self.is_fenced.get()
    }

    pub fn note_held_back(&self) {
        self.submitted_bytes.update(|bytes| bytes.or(Some(0)));
    }

    /// Counts a request that came with `data_bytes` of data. What a read asks for took no room in the socket.
    pub fn note_submitted(&self, data_bytes: u64) {
        self.submitted_bytes.update(|bytes| bytes.map(|bytes| bytes + data_bytes.max(LEAST_REQUEST_BYTES)));
        self.changed.raise();
    }

    /// Notes that the socket is empty. A request that has arrived in part was sent before now, so it is still
    /// fenced.
    pub fn note_nothing_to_read(&self, is_between_requests: bool) {
        self.submitted_bytes.set(None);
        if is_between_requests {
            self.is_fenced.set(false);
        }
        self.changed.raise();
    }

    /// Waits until all that the client had sent by now has been submitted, or dropped.
    ///
    /// A client that goes on reading its replies has not given up. One that does not could keep this waiting for ever,
    /// so its backlog is fenced instead.
    pub async fn submitted(&self, connection: &Connection) {
        let Some(before) = self.submitted_bytes.get() else { return };
        let is_through = |bytes: u64| bytes < before || bytes - before > SOCKET_BUFFER_BYTES;
        let most_unread_bytes = connection.received_bytes() + SOCKET_BUFFER_BYTES;
        let is_harmless = || {
            connection.has_hung_up()
                || self.is_fenced()
                || self.submitted_bytes.get().is_none_or(is_through)
                || connection.received_bytes() > most_unread_bytes
        };
        loop {
            let replies_read = connection.replies.outbox.flushed();
            if connection
                .host()
                .timeout(STALLED_READER_TIMEOUT, self.changed.until(is_harmless))
                .await
                .is_ok()
            {
                return;
            }
            if replies_read.now_or_never().is_none() {
                self.is_fenced.set(true);
            }
        }
    }
}

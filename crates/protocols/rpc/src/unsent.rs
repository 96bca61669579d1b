//! The calls that wait for their turn on a connection.
//!
//! What is in an [`Outbox`] cannot be taken back, since its stream may have begun on any of it. So a long queue is kept
//! here, in order and as whole frames, and a call that nobody wants any more need not take its turn on a slow link.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};
use weir_core::compat;
use weir_host::{Outbox, Signal};

use super::frame::{self, Head, Message};

/// The next call enters the outbox once that has no more than this, which keeps a fast link busy.
const AHEAD_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Unsent {
    calls: RefCell<VecDeque<UnsentCall>>,
    bytes: Cell<usize>,
    added: Signal,
    removed: Signal,
}

struct UnsentCall {
    id: u64,
    head: Bytes,
    payload: Bytes,
}

impl Unsent {
    pub fn bytes(&self) -> usize {
        self.bytes.get()
    }

    /// Queues a call behind all earlier ones, whose identifiers must be lower.
    pub fn send(&self, outbox: &Outbox, head: Head, message: &dyn Message, payload: Bytes) {
        let mut calls = self.calls.borrow_mut();
        if calls.is_empty() && outbox.queued_bytes() <= AHEAD_BYTES {
            return frame::send(outbox, head, message, payload);
        }
        let mut encoded = BytesMut::new();
        frame::put_head(&mut encoded, head, compat::FIRST_VERSION, message, payload.len());
        self.bytes.update(|bytes| bytes + encoded.len() + payload.len());
        calls.push_back(UnsentCall { id: head.call, head: encoded.freeze(), payload });
        self.added.raise();
    }

    /// Drops a call, unless it has entered the outbox.
    pub fn withdraw(&self, id: u64) {
        let found = self.calls.borrow().binary_search_by_key(&id, |call| call.id);
        if let Ok(index) = found {
            self.remove(index);
        }
    }

    pub fn clear(&self) {
        self.calls.take();
        self.bytes.set(0);
        self.removed.raise();
    }

    /// Waits until no more than `bytes` are here.
    pub async fn drained_to(&self, bytes: usize) {
        self.removed.until(|| self.bytes() <= bytes).await;
    }

    /// Keeps the outbox filled. This never returns.
    pub async fn feed(&self, outbox: &Outbox) {
        loop {
            self.added.until(|| self.bytes() > 0).await;
            outbox.drained_to(AHEAD_BYTES).await;
            if let Some(UnsentCall { head, payload, .. }) = self.remove(0) {
                outbox.push(head);
                outbox.push(payload);
            }
        }
    }

    fn remove(&self, index: usize) -> Option<UnsentCall> {
        let call = self.calls.borrow_mut().remove(index)?;
        self.bytes.update(|bytes| bytes - call.head.len() - call.payload.len());
        self.removed.raise();
        Some(call)
    }
}

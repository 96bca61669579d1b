//! Keeps one bulk transfer from holding the thread.
//!
//! While the peer keeps up, a socket never blocks, and copying a few MiB through the kernel takes milliseconds.
//! So a socket receives a ration of bytes, and then lets the others be looked at.

use std::cell::Cell;
use std::pin::pin;
use std::task::{Context, Poll};

const RATION_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct Ration {
    used_bytes: Cell<usize>,
}

impl Ration {
    /// The most that the next system call should move.
    pub fn poll_allowance(&self, cx: &mut Context<'_>) -> Poll<usize> {
        if self.used_bytes.get() < RATION_BYTES {
            return Poll::Ready(RATION_BYTES);
        }
        self.used_bytes.set(0);
        // Unlike a plain wake, this puts the task behind the runtime's next look at its sockets.
        pin!(tokio::task::yield_now()).poll(cx).map(|()| RATION_BYTES)
    }

    pub fn spend(&self, bytes: usize) {
        self.used_bytes.set(self.used_bytes.get() + bytes);
    }
}

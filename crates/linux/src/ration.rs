//! Keeps one bulk transfer from holding the thread.
//!
//! While the peer keeps up, a socket never blocks, and copying a few MiB through the kernel takes milliseconds.
//! So a socket receives a ration of bytes, and then lets the others be looked at.

use std::cell::Cell;

pub const RATION_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct Ration {
    used_bytes: Cell<usize>,
}

impl Ration {
    /// If so, the next ration begins.
    pub fn has_run_out(&self) -> bool {
        let has_run_out = self.used_bytes.get() >= RATION_BYTES;
        if has_run_out {
            self.used_bytes.set(0);
        }
        has_run_out
    }

    pub fn spend(&self, bytes: usize) {
        self.used_bytes.set(self.used_bytes.get() + bytes);
    }
}

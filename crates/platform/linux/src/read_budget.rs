//! Keeps one bulk transfer from holding the thread.
//!
//! While the peer keeps up, a socket never blocks, and copying a few MiB through the kernel takes milliseconds.
//! So a socket may receive only so many bytes before the other sockets are looked at.

use std::cell::Cell;

pub const READ_BUDGET_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct ReadBudget {
    used_bytes: Cell<usize>,
}

impl ReadBudget {
    /// Returns whether the budget is spent. If it is, this also renews it.
    pub fn has_run_out(&self) -> bool {
        let has_run_out = self.used_bytes.get() >= READ_BUDGET_BYTES;
        if has_run_out {
            self.used_bytes.set(0);
        }
        has_run_out
    }

    pub fn spend(&self, bytes: usize) {
        self.used_bytes.set(self.used_bytes.get() + bytes);
    }
}

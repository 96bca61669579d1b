//! Limits the hedged reads, which are the extra requests that late reads add to the load. Without a limit, busy
//! disks would get busier.

use std::cell::Cell;

const MOST_SAVED: f32 = 100.0;

pub struct HedgeBudget {
    per_read: f32,
    saved: Cell<f32>,
}

impl HedgeBudget {
    pub fn new(per_read: f32) -> Self {
        Self { per_read, saved: Cell::new(MOST_SAVED) }
    }

    pub fn note_read(&self) {
        self.add(self.per_read);
    }

    pub fn add(&self, requests: f32) {
        self.saved.set((self.saved.get() + requests).min(MOST_SAVED));
    }

    /// Takes these requests from the budget if it has enough, and returns whether it had.
    pub fn spend(&self, requests: usize) -> bool {
        let left = self.saved.get() - requests as f32;
        if left >= 0.0 {
            self.saved.set(left);
        }
        left >= 0.0
    }
}

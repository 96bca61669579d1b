//! Looking at the sockets without sleeping, for a moment in which an answer is expected.

use std::cell::Cell;

use weir_host::{Instant, Signal};

use crate::clock;

#[derive(Default)]
pub struct Vigil {
    until: Cell<Instant>,
    extended: Signal,
}

impl Vigil {
    pub fn extend(&self, until: Instant) {
        self.until.set(until);
        self.extended.raise();
    }

    pub async fn keep(&self) {
        loop {
            self.extended.until(|| clock::now() < self.until.get()).await;
            // While a task has yielded, the runtime polls for events and does not wait for them.
            tokio::task::yield_now().await;
        }
    }
}

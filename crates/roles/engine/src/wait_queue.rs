//! A queue of requests that wait for something, and leave in the order in which they came.

use std::cell::Cell;

use tokio::sync::Mutex;

/// While the queue is not empty every request must go through it, even if the reason for it has passed.
#[derive(Default)]
pub struct WaitQueue {
    front: Mutex<()>,
    length: Cell<usize>,
}

impl WaitQueue {
    pub fn is_empty(&self) -> bool {
        self.length.get() == 0
    }

    /// Runs `wait` once all who came earlier are through.
    pub async fn go_through<T>(&self, wait: impl Future<Output = T>) -> T {
        let _waiter = Waiter::new(&self.length);
        let _front = self.front.lock().await;
        wait.await
    }
}

/// Counts a request as being in the queue, however its wait ends.
struct Waiter<'a>(&'a Cell<usize>);

impl<'a> Waiter<'a> {
    fn new(length: &'a Cell<usize>) -> Self {
        length.update(|length| length + 1);
        Self(length)
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.update(|length| length - 1);
    }
}

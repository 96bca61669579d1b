//! Waiting for a condition on state that tasks of one thread share.

use std::cell::RefCell;
use std::future::poll_fn;
use std::task::{Context, Poll, Waker};

use smallvec::SmallVec;

/// A condition variable. Whoever changes the state raises the signal, and every waiter looks again.
#[derive(Default)]
pub struct Signal(RefCell<SmallVec<[Waker; 1]>>);

/// Repeats are looked for only among this many recent waiters, so that a crowd is not quadratic.
const RECENT_WAITERS: usize = 8;

impl Signal {
    pub fn raise(&self) {
        self.0.take().into_iter().for_each(Waker::wake);
    }

    /// Wakes the current task at the next raise.
    pub fn register(&self, cx: &Context<'_>) {
        let mut waiters = self.0.borrow_mut();
        if !waiters.iter().rev().take(RECENT_WAITERS).any(|waiter| waiter.will_wake(cx.waker())) {
            waiters.push(cx.waker().clone());
        }
    }

    /// Returns the first value that `look` finds, now or after a raise.
    pub async fn until_some<T>(&self, mut look: impl FnMut() -> Option<T>) -> T {
        poll_fn(|cx| {
            look().map(Poll::Ready).unwrap_or_else(|| {
                self.register(cx);
                Poll::Pending
            })
        })
        .await
    }

    pub async fn until(&self, mut holds: impl FnMut() -> bool) {
        self.until_some(|| holds().then_some(())).await;
    }
}

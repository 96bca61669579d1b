//! Lets tasks wait for a condition on state that they share.

use std::cell::RefCell;
use std::future::poll_fn;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll, Waker};

use smallvec::SmallVec;

/// A condition variable. Whoever changes the state raises the signal, and every waiter checks its condition again.
#[derive(Default)]
pub struct Signal(RefCell<SmallVec<[Waker; 1]>>);

/// A duplicate waker is looked for only among this many recent waiters, so that many waiters do not take quadratic
/// time.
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

/// A [`Signal`] for state that several threads share. Raising it takes no lock while nobody waits.
///
/// The state must be behind a mutex, or in atomics that are written and read with `SeqCst`.
#[derive(Default)]
pub struct SharedSignal {
    has_waiters: AtomicBool,
    waiters: Mutex<Signal>,
}

const UNPOISONED: &str = "nothing that holds the lock panics";

impl SharedSignal {
    pub fn raise(&self) {
        if self.has_waiters.load(SeqCst) {
            let mut waiters = self.waiters.lock().expect(UNPOISONED);
            self.has_waiters.store(false, SeqCst);
            let woken = std::mem::take(&mut *waiters);
            drop(waiters);
            woken.raise();
        }
    }

    pub async fn until(&self, mut holds: impl FnMut() -> bool) {
        poll_fn(|cx| {
            if holds() {
                return Poll::Ready(());
            }
            let waiters = self.waiters.lock().expect(UNPOISONED);
            waiters.register(cx);
            self.has_waiters.store(true, SeqCst);
            drop(waiters);
            // Another thread may have changed the state, and raised the signal, just before we registered.
            if holds() { Poll::Ready(()) } else { Poll::Pending }
        })
        .await
    }
}

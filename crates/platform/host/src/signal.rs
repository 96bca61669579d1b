//! Lets tasks wait for a condition on state that they share.

use std::cell::RefCell;
use std::future::poll_fn;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll, Waker};

use smallvec::SmallVec;

/// A condition variable. Whoever changes the state raises the signal, and every waiter checks its condition again.
#[derive(Default)]
pub struct Signal(RefCell<Waiters>);

/// A duplicate waker is looked for only among this many recent waiters, so that many waiters do not take quadratic
/// time.
const RECENT_WAITERS: usize = 8;

/// The waiters are in the order of their coming, and so of their tickets.
#[derive(Default)]
struct Waiters {
    list: SmallVec<[Waiter; 1]>,
    last_ticket: u64,
    /// How many in the list have left.
    gone: usize,
}

struct Waiter {
    ticket: u64,
    /// This is `None` once it has left.
    waker: Option<Waker>,
    /// It stays until the next raise, so it can stand for every wait of its task.
    is_lasting: bool,
}

/// One wait's place among the waiters. It is given up however the wait ends, since the next raise may never come.
struct Place<F: Fn(u64)> {
    ticket: Option<u64>,
    leave: F,
}

impl<F: Fn(u64)> Drop for Place<F> {
    fn drop(&mut self) {
        self.ticket.into_iter().for_each(&self.leave);
    }
}

impl Waiters {
    fn add(&mut self, waker: &Waker, is_lasting: bool) -> u64 {
        self.last_ticket += 1;
        self.list.push(Waiter { ticket: self.last_ticket, waker: Some(waker.clone()), is_lasting });
        self.last_ticket
    }

    fn find(&mut self, ticket: u64) -> Option<&mut Option<Waker>> {
        let index = self.list.binary_search_by_key(&ticket, |waiter| waiter.ticket).ok()?;
        Some(&mut self.list[index].waker)
    }

    /// Keeps the place that has this `ticket`, or takes a new one if there has been a raise since.
    fn wait(&mut self, ticket: Option<u64>, waker: &Waker) -> Option<u64> {
        match ticket.and_then(|ticket| self.find(ticket)) {
            Some(Some(listed)) => listed.clone_from(waker),
            _ => return Some(self.add(waker, false)),
        }
        ticket
    }

    /// The waker is returned, so that it is dropped when nothing is borrowed.
    fn leave(&mut self, ticket: u64) -> Option<Waker> {
        let waker = self.find(ticket)?.take();
        self.gone += 1;
        if 2 * self.gone > self.list.len() {
            self.list.retain(|waiter| waiter.waker.is_some());
            self.gone = 0;
        }
        waker
    }

    fn take(&mut self) -> impl Iterator<Item = Waker> + use<> {
        self.gone = 0;
        std::mem::take(&mut self.list).into_iter().filter_map(|waiter| waiter.waker)
    }
}

impl Signal {
    #[inline]
    pub fn raise(&self) {
        if !self.0.borrow().list.is_empty() {
            self.wake_all();
        }
    }

    fn wake_all(&self) {
        let woken = self.0.borrow_mut().take();
        woken.for_each(Waker::wake);
    }

    /// Wakes the current task at the next raise. The signal keeps its waker until then, so this is for tasks that last.
    pub fn register(&self, cx: &Context<'_>) {
        let mut waiters = self.0.borrow_mut();
        let recent = waiters.list.iter().rev().take(RECENT_WAITERS).filter(|waiter| waiter.is_lasting);
        if !recent.flat_map(|waiter| &waiter.waker).any(|waker| waker.will_wake(cx.waker())) {
            waiters.add(cx.waker(), true);
        }
    }

    /// Returns the first value that `look` finds, now or after a raise.
    pub async fn until_some<T>(&self, mut look: impl FnMut() -> Option<T>) -> T {
        let leave = |ticket| {
            let waker = self.0.borrow_mut().leave(ticket);
            drop(waker);
        };
        let mut place = Place { ticket: None, leave };
        poll_fn(|cx| {
            look().map(Poll::Ready).unwrap_or_else(|| {
                place.ticket = self.0.borrow_mut().wait(place.ticket, cx.waker());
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
    waiters: Mutex<Waiters>,
}

const UNPOISONED: &str = "nothing that holds the lock panics";

impl SharedSignal {
    pub fn raise(&self) {
        if self.has_waiters.load(SeqCst) {
            let mut waiters = self.waiters.lock().expect(UNPOISONED);
            self.has_waiters.store(false, SeqCst);
            let woken = waiters.take();
            drop(waiters);
            woken.for_each(Waker::wake);
        }
    }

    pub async fn until(&self, mut holds: impl FnMut() -> bool) {
        let leave = |ticket| {
            let waker = self.waiters.lock().expect(UNPOISONED).leave(ticket);
            drop(waker);
        };
        let mut place = Place { ticket: None, leave };
        poll_fn(|cx| {
            if holds() {
                return Poll::Ready(());
            }
            let mut waiters = self.waiters.lock().expect(UNPOISONED);
            place.ticket = waiters.wait(place.ticket, cx.waker());
            self.has_waiters.store(true, SeqCst);
            drop(waiters);
            // Another thread may have changed the state, and raised the signal, just before we registered.
            if holds() { Poll::Ready(()) } else { Poll::Pending }
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::task::Wake;

    use super::*;

    #[derive(Default)]
    struct Woken(AtomicBool);

    impl Wake for Woken {
        fn wake(self: Arc<Self>) {
            self.0.store(true, SeqCst);
        }
    }

    #[test]
    fn a_wait_that_is_dropped_takes_only_its_own_waker_along() {
        let (signal, task) = (Signal::default(), Arc::new(Woken::default()));
        let waker = Waker::from(task.clone());
        let wait = || {
            let mut wait = Box::pin(signal.until(|| false));
            (0..3).for_each(|_| assert!(wait.as_mut().poll(&mut Context::from_waker(&waker)).is_pending()));
            wait
        };
        let (first, _second) = (wait(), wait());
        drop(first);
        (0..100).for_each(|_| drop(wait()));
        assert_eq!((Arc::strong_count(&task), signal.0.borrow().list.len() <= 2), (3, true));
        signal.raise();
        assert!(task.0.load(SeqCst));
    }
}

//! Gives a snapshot's cut priority over cleaning.
//!
//! The cleaner's output is opened long before the map refers to it. If a cut fell in between, the extent would be
//! the snapshot's to delete, and only the head would know that it is in use. So the two exclude each other, and
//! since a round of cleaning may take minutes, a cut ends it.

use std::cell::Cell;
use std::pin::pin;

use futures::future::{Either, select};
use tokio::sync::{Mutex, MutexGuard};
use weir_host::Signal;

#[derive(Default)]
pub struct CutPriority {
    lock: Mutex<()>,
    is_cut_waiting: Cell<bool>,
    cut_arrived: Signal,
}

impl CutPriority {
    /// Takes the lock that must be held from the choice of victims until their copies have been adopted or deleted.
    pub async fn lock_for_cleaning(&self) -> MutexGuard<'_, ()> {
        self.lock.lock().await
    }

    pub async fn lock_for_cut(&self) -> MutexGuard<'_, ()> {
        self.is_cut_waiting.set(true);
        self.cut_arrived.raise();
        let _waited = scopeguard::guard((), |()| self.is_cut_waiting.set(false));
        self.lock.lock().await
    }

    /// Drops `work` and returns `None` as soon as a cut is waiting.
    pub async fn unless_cut<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        match select(pin!(self.cut_arrived.until(|| self.is_cut_waiting.get())), pin!(work)).await {
            Either::Left(_) => None,
            Either::Right((done, _)) => Some(done),
        }
    }
}

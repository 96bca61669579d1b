//! Lets one task do a piece of work that many want at once, while the others wait for it.

use std::cell::RefCell;
use std::collections::BTreeSet;

use weir_host::Signal;

pub struct SingleFlight<K> {
    keys: RefCell<BTreeSet<K>>,
    ended: Signal,
}

/// Lets the others go on when it is dropped, however the work ended.
#[must_use]
pub struct Leader<'a, K: Ord>(&'a SingleFlight<K>, K);

impl<K> Default for SingleFlight<K> {
    fn default() -> Self {
        Self { keys: RefCell::default(), ended: Signal::default() }
    }
}

impl<K: Ord + Copy> SingleFlight<K> {
    /// Returns the right to do the work. If another task is doing it, waits for that to end and returns `None`.
    pub async fn begin_or_await(&self, key: K) -> Option<Leader<'_, K>> {
        let leader = self.try_begin(key);
        if leader.is_none() {
            self.ended.until(|| !self.keys.borrow().contains(&key)).await;
        }
        leader
    }

    /// Returns the right to do the work, unless another task is doing it.
    pub fn try_begin(&self, key: K) -> Option<Leader<'_, K>> {
        let is_free = self.keys.borrow_mut().insert(key);
        is_free.then(|| Leader(self, key))
    }
}

impl<K: Ord> Drop for Leader<'_, K> {
    fn drop(&mut self) {
        self.0.keys.borrow_mut().remove(&self.1);
        self.0.ended.raise();
    }
}

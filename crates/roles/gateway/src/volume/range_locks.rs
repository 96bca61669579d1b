//! Locks that keep other writes away from a range, such as a block that is being completed from its present bytes.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use weir_host::Signal;

/// Locks are granted in the order of asking. Two that overlap exclude each other if either is exclusive.
#[derive(Default)]
pub struct RangeLocks {
    asked: RefCell<BTreeMap<u64, Lock>>,
    serial: Cell<u64>,
    exclusive_locks: Cell<usize>,
    released: Signal,
}

struct Lock {
    range: Range<u64>,
    is_exclusive: bool,
}

/// A request for a lock, which in time is granted. Dropping it leaves the queue, or releases the lock.
#[must_use]
pub struct RangeLock {
    locks: Rc<RangeLocks>,
    serial: u64,
}

fn overlap(one: &Range<u64>, other: &Range<u64>) -> bool {
    one.start < other.end && other.start < one.end
}

impl RangeLocks {
    pub fn enqueue(self: &Rc<Self>, range: Range<u64>, is_exclusive: bool) -> RangeLock {
        let serial = self.serial.replace(self.serial.get() + 1);
        self.asked.borrow_mut().insert(serial, Lock { range, is_exclusive });
        self.exclusive_locks.update(|locks| locks + usize::from(is_exclusive));
        RangeLock { locks: self.clone(), serial }
    }

    /// Takes an exclusive lock, if that needs no waiting.
    pub fn try_exclusive(self: &Rc<Self>, range: Range<u64>) -> Option<RangeLock> {
        let is_free = !self.asked.borrow().values().any(|other| overlap(&other.range, &range));
        is_free.then(|| self.enqueue(range, true))
    }

    fn is_clear_for(&self, serial: u64) -> bool {
        let asked = self.asked.borrow();
        self.exclusive_locks.get() == 0
            || !asked.range(..serial).any(|(_, earlier)| earlier.excludes(&asked[&serial]))
    }
}

impl Lock {
    fn excludes(&self, other: &Lock) -> bool {
        (self.is_exclusive || other.is_exclusive) && overlap(&self.range, &other.range)
    }
}

impl RangeLock {
    pub async fn granted(self) -> Self {
        self.locks.released.until(|| self.locks.is_clear_for(self.serial)).await;
        self
    }

    /// Makes an exclusive lock a shared one.
    pub fn downgrade(&self) {
        let mut asked = self.locks.asked.borrow_mut();
        let was_exclusive =
            std::mem::take(&mut asked.get_mut(&self.serial).expect("listed until dropped").is_exclusive);
        self.locks.exclusive_locks.update(|locks| locks - usize::from(was_exclusive));
        self.locks.released.raise();
    }

    /// Whether a later lock is waiting for this one.
    pub fn is_contended(&self) -> bool {
        let asked = self.locks.asked.borrow();
        asked.range(self.serial + 1..).any(|(_, later)| asked[&self.serial].excludes(later))
    }
}

impl Drop for RangeLock {
    fn drop(&mut self) {
        let lock = self.locks.asked.borrow_mut().remove(&self.serial);
        self.locks
            .exclusive_locks
            .update(|locks| locks - usize::from(lock.is_some_and(|lock| lock.is_exclusive)));
        self.locks.released.raise();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_exclusive_lock_holds_up_only_those_that_overlap_it_and_only_until_it_is_downgraded() {
        let locks = Rc::new(RangeLocks::default());
        let first = locks.try_exclusive(0..9).unwrap();
        assert!(locks.try_exclusive(8..10).is_none() && !first.is_contended());
        let later = [8..12, 9..12].map(|range| locks.enqueue(range, false));
        let clear = || later.each_ref().map(|place| locks.is_clear_for(place.serial));
        assert_eq!((clear(), first.is_contended()), ([false, true], true));
        first.downgrade();
        assert_eq!((clear(), first.is_contended()), ([true, true], false));
    }
}

//! Keeps other writes away from a range, as from blocks that are being read, patched and written back.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use weir_host::Signal;

/// Granted in order of asking. Locks that are not exclusive never wait for each other.
#[derive(Default)]
pub struct RangeLocks {
    asked: RefCell<BTreeMap<u64, Lock>>,
    serial: Cell<u64>,
    exclusive: Cell<usize>,
    released: Signal,
}

struct Lock {
    range: Range<u64>,
    is_exclusive: bool,
}

/// A place in the line, and in time the lock. Dropping it gives up either.
#[must_use]
pub struct Place {
    locks: Rc<RangeLocks>,
    serial: u64,
}

pub fn overlap(one: &Range<u64>, other: &Range<u64>) -> bool {
    one.start < other.end && other.start < one.end
}

impl RangeLocks {
    pub fn line_up(self: &Rc<Self>, range: Range<u64>, is_exclusive: bool) -> Place {
        let serial = self.serial.replace(self.serial.get() + 1);
        self.asked.borrow_mut().insert(serial, Lock { range, is_exclusive });
        self.exclusive.update(|locks| locks + usize::from(is_exclusive));
        Place { locks: self.clone(), serial }
    }

    pub async fn lock(self: &Rc<Self>, range: Range<u64>, is_exclusive: bool) -> Place {
        self.line_up(range, is_exclusive).granted().await
    }

    fn is_clear_for(&self, serial: u64) -> bool {
        let asked = self.asked.borrow();
        let clash = |one: &Lock, other: &Lock| {
            (one.is_exclusive || other.is_exclusive) && overlap(&one.range, &other.range)
        };
        self.exclusive.get() == 0
            || !asked.range(..serial).any(|(_, earlier)| clash(earlier, &asked[&serial]))
    }
}

impl Place {
    pub async fn granted(self) -> Self {
        self.locks.released.until(|| self.locks.is_clear_for(self.serial)).await;
        self
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let lock = self.locks.asked.borrow_mut().remove(&self.serial);
        self.locks.exclusive.update(|locks| locks - usize::from(lock.is_some_and(|lock| lock.is_exclusive)));
        self.locks.released.raise();
    }
}

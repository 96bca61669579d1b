//! Keeps other writes away from a range, as from blocks that are being read, patched and written back.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use weir_host::Signal;

/// Granted in order of asking. Locks that are not exclusive wait for each other only while one leads.
#[derive(Default)]
pub struct RangeLocks {
    asked: RefCell<BTreeMap<u64, Lock>>,
    serial: Cell<u64>,
    /// How many are exclusive or lead.
    barring: Cell<usize>,
    released: Signal,
}

struct Lock {
    range: Range<u64>,
    is_exclusive: bool,
    /// Later ones wait for it, as for any that is exclusive.
    bars_later: bool,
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
        self.asked.borrow_mut().insert(serial, Lock { range, is_exclusive, bars_later: is_exclusive });
        self.barring.update(|locks| locks + usize::from(is_exclusive));
        Place { locks: self.clone(), serial }
    }

    fn is_clear_for(&self, serial: u64) -> bool {
        let asked = self.asked.borrow();
        let clash = |earlier: &Lock, later: &Lock| {
            (earlier.bars_later || later.is_exclusive) && overlap(&earlier.range, &later.range)
        };
        self.barring.get() == 0 || !asked.range(..serial).any(|(_, earlier)| clash(earlier, &asked[&serial]))
    }
}

impl Place {
    /// While it leads, later locks wait for it. Unlike an exclusive lock, it does not wait for earlier ones.
    pub fn set_leading(&self, leads: bool) {
        let mut asked = self.locks.asked.borrow_mut();
        let lock = asked.get_mut(&self.serial).expect("listed until dropped");
        let bars_later = leads || lock.is_exclusive;
        let did = std::mem::replace(&mut lock.bars_later, bars_later);
        self.locks.barring.update(|locks| locks + usize::from(bars_later) - usize::from(did));
        self.locks.released.raise();
    }

    pub async fn granted(self) -> Self {
        self.locks.released.until(|| self.locks.is_clear_for(self.serial)).await;
        self
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let lock = self.locks.asked.borrow_mut().remove(&self.serial);
        self.locks.barring.update(|locks| locks - usize::from(lock.is_some_and(|lock| lock.bars_later)));
        self.locks.released.raise();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leading_lock_holds_up_only_later_ones_that_overlap_it_and_only_while_it_leads() {
        let locks = Rc::new(RangeLocks::default());
        let places = [0..9, 0..9, 8..12, 9..12].map(|range| locks.line_up(range, false));
        let clear = || places.each_ref().map(|place| locks.is_clear_for(place.serial));
        places[1].set_leading(true);
        assert_eq!(clear(), [true, true, false, true]);
        places[1].set_leading(false);
        assert_eq!(clear(), [true; 4]);
    }
}

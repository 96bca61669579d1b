//! Keeps other writes away from blocks that are being read, patched and written back.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;

use weir_host::Signal;

/// Granted in order of asking. Writes of whole blocks never wait for each other.
#[derive(Default)]
pub struct RangeLocks {
    asked: RefCell<BTreeMap<u64, Lock>>,
    serial: Cell<u64>,
    patches: Cell<usize>,
    released: Signal,
}

struct Lock {
    blocks: Range<u64>,
    is_patch: bool,
}

#[must_use]
pub struct Locked<'a> {
    locks: &'a RangeLocks,
    serial: u64,
}

impl RangeLocks {
    pub async fn lock(&self, blocks: Range<u64>, is_patch: bool) -> Locked<'_> {
        let serial = self.serial.replace(self.serial.get() + 1);
        self.asked.borrow_mut().insert(serial, Lock { blocks: blocks.clone(), is_patch });
        self.patches.set(self.patches.get() + usize::from(is_patch));
        let locked = Locked { locks: self, serial };
        let is_in_the_way = |earlier: &Lock| {
            (is_patch || earlier.is_patch)
                && earlier.blocks.start < blocks.end
                && blocks.start < earlier.blocks.end
        };
        let is_clear = || {
            self.patches.get() == 0
                || !self.asked.borrow().range(..serial).any(|(_, lock)| is_in_the_way(lock))
        };
        self.released.until(is_clear).await;
        locked
    }
}

impl Drop for Locked<'_> {
    fn drop(&mut self) {
        let was_patch = self.locks.asked.borrow_mut().remove(&self.serial).is_some_and(|lock| lock.is_patch);
        self.locks.patches.set(self.locks.patches.get() - usize::from(was_patch));
        self.locks.released.raise();
    }
}

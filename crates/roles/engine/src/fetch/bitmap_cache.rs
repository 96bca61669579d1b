//! A cache of the bitmaps of the squeezed extents that a thread's volumes have read lately.
//!
//! Like the pages of a map, they are read on demand and evicted when memory is short. Clones share them.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use rustc_hash::FxHashMap;
use weir_core::{BitmapShape, ExtentId, SlotBitmap};

use crate::single_flight::SingleFlight;

/// Repair and encoding change neither a bitmap nor its key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct BitmapKey {
    pub extent: ExtentId,
    pub shape: BitmapShape,
}

struct Cached {
    bitmap: Rc<SlotBitmap>,
    was_used: Cell<bool>,
}

#[derive(Default)]
pub struct BitmapCache {
    cached: RefCell<FxHashMap<BitmapKey, Cached>>,
    memory_bytes: Cell<usize>,
    pub(super) loading: SingleFlight<BitmapKey>,
}

impl BitmapCache {
    pub fn memory_bytes(&self) -> u64 {
        self.memory_bytes.get() as u64
    }

    pub(super) fn get(&self, key: BitmapKey) -> Option<Rc<SlotBitmap>> {
        let cached = self.cached.borrow();
        cached.get(&key).inspect(|found| found.was_used.set(true)).map(|found| found.bitmap.clone())
    }

    pub(super) fn insert(&self, key: BitmapKey, bitmap: SlotBitmap) -> Rc<SlotBitmap> {
        let admit = || {
            self.memory_bytes.update(|bytes| bytes + bitmap.memory_bytes());
            Cached { bitmap: Rc::new(bitmap), was_used: Cell::new(true) }
        };
        self.cached.borrow_mut().entry(key).or_insert_with(admit).bitmap.clone()
    }

    /// Evicts first the bitmaps that have not been used since the last eviction.
    pub fn shrink_to(&self, most_bytes: u64) {
        while self.memory_bytes() > most_bytes {
            self.cached.borrow_mut().retain(|_, cached| {
                let stays = cached.was_used.take() || self.memory_bytes() <= most_bytes;
                if !stays {
                    self.memory_bytes.update(|bytes| bytes - cached.bitmap.memory_bytes());
                }
                stays
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use weir_core::{ExtentNumber, VolumeId};

    use super::*;

    #[test]
    fn a_bitmap_in_use_outlasts_those_that_are_not() {
        let extent = |number| ExtentId { volume: VolumeId::default(), number: ExtentNumber(number) };
        let (cache, keys) = (
            BitmapCache::default(),
            (0..9)
                .map(|number| BitmapKey { extent: extent(number), shape: SlotBitmap::of(100, [7]).shape() }),
        );
        keys.clone().for_each(|key| drop(cache.insert(key, SlotBitmap::of(100, [7]))));
        let each_bytes = cache.memory_bytes() / 9;
        cache.shrink_to(8 * each_bytes);
        let in_use = keys.clone().find(|&key| cache.get(key).is_some()).unwrap();
        cache.shrink_to(each_bytes);
        assert!(keys.filter(|&key| cache.get(key).is_some()).eq([in_use]));
    }
}

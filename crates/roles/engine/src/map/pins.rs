//! Pins, which keep leaves in memory for a change that is on its way.

use std::cell::RefCell;
use std::collections::hash_map::Entry;
use std::ops::Range;
use std::rc::Rc;

use rustc_hash::FxHashMap;

#[derive(Clone, Default)]
pub(super) struct LeafPins(Rc<RefCell<FxHashMap<u64, u32>>>);

/// While it lasts, these leaves are not evicted. They need not be loaded yet, or exist.
#[must_use]
pub struct LeafPin {
    pins: LeafPins,
    leaves: Range<u64>,
}

impl LeafPins {
    pub fn pin(&self, leaves: Range<u64>) -> LeafPin {
        let mut counts = self.0.borrow_mut();
        leaves.clone().for_each(|leaf| *counts.entry(leaf).or_default() += 1);
        LeafPin { pins: self.clone(), leaves }
    }

    pub fn contains(&self, leaf: u64) -> bool {
        self.0.borrow().contains_key(&leaf)
    }

    pub fn leaves(&self) -> Vec<u64> {
        self.0.borrow().keys().copied().collect()
    }
}

impl Drop for LeafPin {
    fn drop(&mut self) {
        let mut counts = self.pins.0.borrow_mut();
        for leaf in self.leaves.clone() {
            if let Entry::Occupied(mut count) = counts.entry(leaf) {
                *count.get_mut() -= 1;
                if *count.get() == 0 {
                    count.remove();
                }
            }
        }
    }
}

//! Finds a window of the index by its key.
//!
//! Every read looks up one window, and a descent through a tree misses the processor's cache at each level. So there
//! is a hash table for that, beside the tree that lists windows in order.

use std::collections::BTreeSet;
use std::ops::Range;

use rustc_hash::FxHashMap;
use weir_core::PieceId;

use super::window::Window;
use crate::run::Key;

#[derive(Default)]
pub struct Positions {
    by_key: FxHashMap<Key, u32>,
    in_order: BTreeSet<Key>,
}

impl Positions {
    pub fn len(&self) -> usize {
        self.by_key.len()
    }

    /// The windows that could have any of `slots`, in order.
    pub fn overlapping(
        &self,
        piece: PieceId,
        slots: &Range<u32>,
    ) -> impl Iterator<Item = (Key, usize)> + use<'_> {
        let first = (!slots.is_empty()).then(|| Window::key_for((piece, slots.start)));
        let only = first.filter(|&first| first == Window::key_for((piece, slots.end - 1)));
        let several =
            first.filter(|_| only.is_none()).map(|first| self.in_order.range(first..(piece, slots.end)));
        only.into_iter().chain(several.into_iter().flatten().copied()).filter_map(|key| self.find(key))
    }

    pub fn starting_at(&self, first: Key) -> impl Iterator<Item = (Key, usize)> {
        self.in_order.range(first..).filter_map(|&key| self.find(key))
    }

    pub fn get_or_insert_with(&mut self, key: Key, make: impl FnOnce() -> u32) -> usize {
        *self.by_key.entry(key).or_insert_with(|| {
            self.in_order.insert(key);
            make()
        }) as usize
    }

    pub fn remove(&mut self, key: Key) {
        self.by_key.remove(&key);
        self.in_order.remove(&key);
    }

    fn find(&self, key: Key) -> Option<(Key, usize)> {
        self.by_key.get(&key).map(|&position| (key, position as usize))
    }
}

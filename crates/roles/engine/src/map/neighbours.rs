//! Chooses the leaves that are loaded along with the one that is wanted, since they cost no further seek.
//!
//! A checkpoint stores its leaves side by side. A volume that has just been granted has none of them in memory, and
//! would otherwise wait for a spindle once for each.

use std::cell::Cell;

use weir_core::ExtentNumber;

use super::page::FANOUT;
use super::{BlockMap, Missing, PAGE_MEMORY_BYTES, PageKey};
use crate::extents::Location;

/// Leaves are neighbours if they lie in the same aligned stretch of this many slots. A spindle reads it in under 1 ms.
const STRETCH_SLOTS: u32 = 32;
/// Decoding this many holds the thread for about 0.2 ms.
const MAX_NEIGHBOURS: usize = 64;

/// How many more pages a thread's volumes may take in without having been asked for them.
#[derive(Default)]
pub struct SparePages(Cell<usize>);

impl SparePages {
    /// Sets the number again. Only half of the cache is filled in this way, so that it never causes an eviction.
    pub fn renew(&self, used_bytes: u64, most_bytes: u64) {
        self.0.set(((most_bytes / 2).saturating_sub(used_bytes) / PAGE_MEMORY_BYTES) as usize);
    }

    pub(super) fn are_left(&self) -> bool {
        self.0.get() > 0
    }

    /// Keeps as many of the pages as there is room for.
    pub(super) fn admit<T>(&self, pages: &mut Vec<T>) {
        pages.truncate(self.0.get().min(MAX_NEIGHBOURS));
        self.0.update(|spare| spare - pages.len());
    }
}

pub(super) fn stretch_of(location: Location) -> (ExtentNumber, u32) {
    (location.extent(), location.slot() / STRETCH_SLOTS)
}

impl BlockMap {
    /// Returns the other missing leaves under the same index page, the nearest first.
    pub(super) fn neighbours_of(&self, wanted: Missing) -> Vec<Missing> {
        let PageKey::Leaf(leaf) = wanted.key else { return Vec::new() };
        let Ok(Some(index)) = self.page(PageKey::Index(leaf / FANOUT)) else { return Vec::new() };
        let is_neighbour = |&(other, location): &(u64, Location)| {
            other != leaf && !location.is_lost() && !self.pages.contains_key(&PageKey::Leaf(other))
        };
        let stored = (leaf / FANOUT * FANOUT..).zip(index).filter_map(|(other, at)| Some((other, (*at)?)));
        let mut neighbours: Vec<_> = stored.filter(is_neighbour).collect();
        neighbours.sort_by_key(|&(other, _)| other.abs_diff(leaf));
        neighbours
            .into_iter()
            .map(|(other, location)| Missing { key: PageKey::Leaf(other), location })
            .collect()
    }
}

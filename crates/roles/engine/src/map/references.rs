//! Finds an extent's live slots among the pages that are in memory, so that the cleaner need not read its dead ones.
//!
//! Nothing is deleted on the strength of this. A live slot that it missed would only keep its extent.

use weir_core::ExtentNumber;
use weir_core::slot::BLOCK_BYTES;

use super::{BlockMap, Location};

impl BlockMap {
    /// Returns the live slots of an extent in order, if the pages in memory account for all its live bytes. It does not
    /// look if there are more than `most_pages` of those.
    pub fn known_live_slots(&self, extent: ExtentNumber, most_pages: usize) -> Option<Vec<u32>> {
        if self.pages.len() > most_pages {
            return None;
        }
        let (mut slots, mut bytes) = (Vec::new(), 0);
        let mut note = |at: Option<Location>, size: u32| {
            if let Some(at) = at.filter(|at| at.extent() == extent) {
                slots.push(at.slot());
                bytes += u64::from(size);
            }
        };
        for (&key, page) in &self.pages {
            note(self.stored_at(key).ok()?, page.stored_bytes);
            if key.leaf().is_some() {
                page.entries.iter().for_each(|&at| note(at, BLOCK_BYTES as u32));
            }
        }
        slots.sort_unstable();
        slots.dedup();
        (bytes == self.summary.usage.live_bytes(extent)).then_some(slots)
    }
}

//! Counts the pages in each extent, from which follows what it costs to move them.
//!
//! The counts are not stored. A new owner takes an extent of pages for one of blocks, until it has cleaned it once.

use rustc_hash::FxHashMap;
use weir_core::ExtentNumber;
use weir_core::slot::BLOCK_BYTES;

use super::page::MAX_PAGES_PER_SLOT;
use super::{BlockMap, Location, PageKey};

/// The size of an index page is averaged over about this many.
const AVERAGED_INDEXES: u32 = 256;

/// The live pages of one extent.
#[derive(Clone, Copy, Debug, Default)]
pub struct LivePages {
    pub count: u32,
    /// How many of them are leaves.
    pub leaves: u32,
    /// The room between them, which looks dead, and which they leave unused wherever they are stored.
    pub slack_bytes: u32,
}

#[derive(Default)]
pub(super) struct PageCounts {
    by_extent: FxHashMap<ExtentNumber, LivePages>,
    mean_index_bytes: f64,
    averaged_indexes: u32,
}

impl PageCounts {
    /// Counts a page as having left one place for another, where its size may differ.
    pub fn transfer(
        &mut self,
        key: PageKey,
        from: Option<Location>,
        to: Option<Location>,
        [old_bytes, new_bytes]: [u32; 2],
    ) {
        if let PageKey::Index(_) = key {
            self.averaged_indexes = (self.averaged_indexes + 1).min(AVERAGED_INDEXES);
            let bytes = f64::from(new_bytes + slack_of(new_bytes));
            self.mean_index_bytes += (bytes - self.mean_index_bytes) / f64::from(self.averaged_indexes);
        }
        let leaves = u32::from(key.leaf().is_some());
        if let Some(extent) = from.map(Location::extent)
            && let Some(pages) = self.by_extent.get_mut(&extent)
        {
            // A lost page that comes back is not counted again.
            pages.count -= 1;
            pages.leaves = pages.leaves.saturating_sub(leaves);
            pages.slack_bytes = pages.slack_bytes.saturating_sub(slack_of(old_bytes));
            if pages.count == 0 {
                self.by_extent.remove(&extent);
            }
        }
        if let Some(extent) = to.map(Location::extent) {
            let pages = self.by_extent.entry(extent).or_default();
            pages.count += 1;
            pages.leaves += leaves;
            pages.slack_bytes = pages.slack_bytes.saturating_add(slack_of(new_bytes));
        }
    }
}

/// Returns a page's share of what stays unused in a slot that is filled with pages of its size.
fn slack_of(bytes: u32) -> u32 {
    let pages_in_slot =
        (BLOCK_BYTES as u32 - 1).checked_div(bytes).unwrap_or(1).clamp(1, MAX_PAGES_PER_SLOT.into());
    if bytes == 0 { 0 } else { (BLOCK_BYTES as u32 / pages_in_slot).saturating_sub(bytes) }
}

impl BlockMap {
    pub fn pages_in(&self, extent: ExtentNumber) -> LivePages {
        self.page_counts.by_extent.get(&extent).copied().unwrap_or_default()
    }

    /// Returns how many index pages are stored, and about how much room each takes.
    pub fn stored_indexes(&self) -> (usize, f64) {
        (self.summary.directory.len(), self.page_counts.mean_index_bytes)
    }
}

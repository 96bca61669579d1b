//! Checks the counts that decide which extents are deleted.
//!
//! An extent is deleted when the map counts no live bytes in it, so a wrong count destroys data. A map that finds a
//! count to be wrong remembers that, and from then on names no extent as unused. Its volume must then close.

use weir_core::ExtentNumber;
use weir_core::slot::BLOCK_BYTES;

use super::{BlockMap, Image, Location, PageKey};

/// Before a deletion, up to this many pages in memory are searched for a reference to what is being deleted.
const PAGES_SEARCHED: usize = 512;
const EXCERPTED_SEARCHED: usize = 4096;

/// A way in which the map is wrong. Only a bug or faulty memory can cause one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BrokenInvariant {
    #[error("the block map refers to more of extent {0} than it counts")]
    ExtentUndercounted(ExtentNumber),
    #[error("the block map's references to extent {0} do not add up to what it counts")]
    ExtentMiscounted(ExtentNumber),
    #[error("the block map holds more blocks than it counts")]
    BlocksUndercounted,
    #[error("the block map counts more live bytes than any extent or volume can have")]
    Overflow,
    #[error("leaf {0} of the block map differs from what was remembered of it")]
    StaleExcerpt(u64),
}

impl BlockMap {
    /// Fails for good once any change has found the counts to be wrong.
    pub fn check(&self) -> Result<(), BrokenInvariant> {
        self.broken.map_or(Ok(()), Err)
    }

    /// Remembers the first failure.
    pub(super) fn record(&mut self, outcome: Result<(), BrokenInvariant>) {
        self.broken = self.broken.or(outcome.err());
    }

    /// Returns those of the `sealed` extents that a stored image does not need. The numbers are in order.
    pub fn unused_extents(
        &mut self,
        image: &Image,
        mut sealed: Vec<ExtentNumber>,
    ) -> Result<Vec<ExtentNumber>, BrokenInvariant> {
        let usage = &image.summary.usage;
        sealed.retain(|&number| !usage.is_folded(number) && usage.live_bytes(number) == 0);
        sealed.shrink_to_fit();
        self.record(image.summary.check_totals());
        if !sealed.is_empty() {
            self.record(self.check_unreferenced(&sealed));
        }
        self.check().map(|()| sealed)
    }

    /// Checks that no entry refers to the `extents`. A count that is too low reaches zero early without ever going
    /// below it, so only the entries can show it. The pinned leaves include all that the image has just stored,
    /// which are the most likely to have such an entry.
    fn check_unreferenced(&self, extents: &[ExtentNumber]) -> Result<(), BrokenInvariant> {
        let pinned = self.pins.leaves().into_iter().filter_map(|leaf| self.pages.get(&PageKey::Leaf(leaf)));
        let pages = pinned.chain(self.pages.values()).take(PAGES_SEARCHED);
        let entries = pages.flat_map(|page| page.entries.iter().flatten());
        let entries = entries.chain(self.excerpts.locations().take(EXCERPTED_SEARCHED));
        let mut referenced = entries.chain(self.summary.deferred.values()).map(|at| at.extent());
        match referenced.find(|extent| extents.binary_search(extent).is_ok()) {
            Some(extent) => Err(BrokenInvariant::ExtentUndercounted(extent)),
            None => Ok(()),
        }
    }

    /// Counts a block as having moved. Either location may be `None`.
    pub(super) fn count_move(&mut self, from: Option<Location>, to: Option<Location>) {
        let outcome = self.summary.usage.transfer(from, to, [BLOCK_BYTES as u32; 2]);
        self.record(outcome);
    }
}

//! Placeholders for pages of the map that no piece can supply. Nothing here does I/O.
//!
//! Every entry of a placeholder says [lost](Location::lost), so its blocks give errors, and can be written and trimmed like
//! any others. That gives nothing up. The summary remembers where the page was, and all that it referred to is still
//! counted as live. If the page returns, it fills in the entries that still say lost.
//!
//! Under a page that is remembered, no entry says lost for another reason. It would be filled in with older bytes.

use std::collections::BTreeMap;
use std::mem::take;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use weir_core::compat::{Added, Gate};

use super::page::{FANOUT, StoredPage};
use super::{BlockMap, Location, Malformed, Missing, Page, PageKey, leaves_of, within};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct MapLosses {
    /// Where each lost page was. A leaf has no place if its index page has returned, and shows that it was empty.
    pub pages: BTreeMap<PageKey, Option<Location>>,
    pub is_overcounted: bool,
}

impl BlockMap {
    pub fn loss_events(&self) -> u64 {
        self.loss_events
    }

    pub fn may_have_lost_entries(&self) -> bool {
        self.summary.losses.get().is_some()
    }

    /// Returns the lost pages that any of these blocks lie under, and where they were.
    pub fn lost_pages_over(&self, blocks: &Range<u64>) -> Vec<(PageKey, Option<Location>)> {
        let Some(MapLosses { pages, .. }) = self.summary.losses.get() else { return Vec::new() };
        let (leaves, indexes) = (leaves_of(blocks), leaves_of(&leaves_of(blocks)));
        let indexes = pages.range(PageKey::Index(indexes.start)..PageKey::Index(indexes.end));
        let leaves = pages.range(PageKey::Leaf(leaves.start)..PageKey::Leaf(leaves.end));
        indexes.chain(leaves).map(|(&key, &at)| (key, at)).collect()
    }

    pub(super) fn has_lost_page_at(&self, at: Location) -> bool {
        self.summary.losses.get().is_some_and(|losses| losses.pages.values().any(|&it| it == Some(at)))
    }

    /// Replaces a page by a placeholder, in a volume of so many `blocks`. Returns whether the page is no longer
    /// missing.
    pub(super) fn put_placeholder(&mut self, gate: Gate<10>, missing: Missing, blocks: u64) -> bool {
        let (key, under) = (missing.key, missing.key.blocks());
        if self.page(key).err() != Some(missing) {
            return true;
        } else if under.start >= blocks {
            return false;
        }
        self.begin_losses(gate);
        self.excerpts.forget(&under);
        self.lost_pages_over(&under).into_iter().for_each(|(earlier, _)| self.give_up_page(earlier));
        self.change_losses(|losses| {
            losses.pages.insert(key, Some(missing.location));
            losses.is_overcounted = true;
        });
        // Blocks beyond the end must be holes if the volume grows.
        let last = under.end.min(blocks) - 1;
        if let PageKey::Index(_) = key {
            let mut index = Page::empty();
            index.entries[..=within(last / FANOUT)].fill(Some(Location::lost(0)));
            self.insert_page(key, index);
        }
        // An index page is changed only through a leaf, so that it cannot get into a checkpoint that has begun.
        self.insert_page(PageKey::Leaf(last / FANOUT), lost_leaf(within(last) as u8));
        self.change(PageKey::Leaf(last / FANOUT));
        self.merge_deferred(under);
        true
    }

    /// Takes in a leaf of which its index page says that it is lost.
    pub(super) fn install_lost_leaf(&mut self, missing: Missing) {
        if self.page(missing.key).err() == Some(missing) {
            self.insert_page(missing.key, lost_leaf(u8::MAX));
            self.merge_deferred(missing.key.blocks());
        }
    }

    /// Makes the map itself say that a block is lost, so that its extent can go. Returns false if that must wait.
    pub fn give_up_block(&mut self, gate: Gate<10>, block: u64) -> bool {
        let may = self.locate(block).is_ok() && self.lost_pages_over(&(block..block + 1)).is_empty();
        if may {
            self.begin_losses(gate);
            self.set(block, Some(Location::lost(within(block) as u8)));
        }
        may
    }

    /// Takes in a lost page that has returned, or with `None` an empty one. A leaf's placeholder must be pinned and loaded.
    pub(super) fn bring_back(
        &mut self,
        key: PageKey,
        found: Option<(Location, &StoredPage)>,
    ) -> Result<(), Malformed> {
        if !self.lost_pages_over(&key.blocks()).contains(&(key, found.map(|(at, _)| at))) {
            return Ok(());
        }
        let entries = found.map_or(Ok(Page::empty().entries), |(_, page)| page.entries())?;
        self.give_up_page(key);
        self.returned.extend(found.map(|(location, _)| Missing { key, location }.name()));
        if let PageKey::Index(_) = key {
            let leaves = leaves_of(&key.blocks()).map(PageKey::Leaf).zip(*entries);
            self.change_losses(|losses| losses.pages.extend(leaves));
            return Ok(());
        }
        for (block, old) in key.blocks().zip(*entries) {
            self.count_move(old, None);
            self.count_blocks(old, None);
            if self.locate(block).expect("the leaf is pinned and loaded").is_some_and(Location::is_lost) {
                self.set(block, old);
            }
        }
        Ok(())
    }

    /// Forgets a lost page. Once none is left, a [recount](super::recount) frees what they referred to.
    pub fn give_up_page(&mut self, key: PageKey) {
        self.change_losses(|losses| _ = losses.pages.remove(&key));
    }

    fn begin_losses(&mut self, gate: Gate<10>) {
        if !self.may_have_lost_entries() {
            self.summary.losses = Added::new(gate, MapLosses::default());
        }
    }

    /// Call this if no entry says lost any more. Returns whether that has changed the summary.
    pub fn end_losses(&mut self) -> bool {
        !self.summary.is_overcounted() && take(&mut self.summary.losses).get().is_some()
    }

    pub(super) fn change_losses(&mut self, change: impl FnOnce(&mut MapLosses)) {
        (self.loss_events, self.recount) = (self.loss_events + 1, None);
        self.summary.losses = take(&mut self.summary.losses).map(|mut losses| {
            change(&mut losses);
            losses
        });
    }
}

/// Returns a leaf whose entries are lost, up to and including the `last`.
fn lost_leaf(last: u8) -> Page {
    let mut leaf = Page::empty();
    (0..=last).for_each(|nth| leaf.entries[usize::from(nth)] = Some(Location::lost(nth)));
    leaf
}

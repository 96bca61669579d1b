//! Counts afresh what the map refers to, while it goes on changing. Nothing here does I/O.
//!
//! Nobody knows which extents a [lost page](super::lost_pages) referred to, so that is the only way to count its blocks out.
//! The map is counted an index page at a time, and every change to the part that has been counted is counted too.

use std::collections::BTreeSet;

use weir_core::ExtentNumber;
use weir_core::slot::BLOCK_BYTES;

use super::page::FANOUT;
use super::usage::Usage;
use super::{BlockMap, BrokenInvariant, Location, PageKey, blocks_in, leaves_of};

pub(super) struct Recount {
    /// All that lies under the index pages below this has been counted.
    next_index: u64,
    /// It has the same folds as the summary.
    pub usage: Usage,
    blocks: i64,
}

impl BlockMap {
    /// Begins a recount, if the map needs one.
    pub fn begin_recount(&mut self) {
        let recount = || Box::new(Recount { next_index: 0, usage: self.summary.usage.emptied(), blocks: 0 });
        self.recount = self.summary.is_overcounted().then(recount);
    }

    /// Returns the first index page from `first` on that has anything under it, in a volume of so many `blocks`.
    pub fn next_index_from(&self, first: u64, blocks: u64) -> Option<u64> {
        let exists = |&index: &u64| self.page(PageKey::Index(index)) != Ok(None);
        // After a restore, a volume may have blocks beyond its size.
        let beyond_size = || {
            let in_memory = self.pages.keys().map(|key| key.blocks().start / (FANOUT * FANOUT));
            let all = self.summary.directory.pages().map(|(index, _)| index).chain(in_memory);
            all.filter(|&index| index >= first).min()
        };
        (first..blocks.div_ceil(FANOUT * FANOUT)).find(exists).or_else(beyond_size)
    }

    /// Works like [`Self::next_index_from`]. A recount must have come as far as `first`, and skips the empty ones.
    pub fn skip_to_next_index(&mut self, first: u64, blocks: u64) -> Option<u64> {
        let next = self.next_index_from(first, blocks);
        if let Some(recount) = &mut self.recount {
            assert_eq!(recount.next_index, first, "a recount leaves out no index page");
            recount.next_index = next.unwrap_or(u64::MAX);
        }
        next
    }

    /// Counts the index page that has been skipped to, and its leaves. If one is not in memory, the recount is given up.
    pub fn recount_index(&mut self) {
        let Some(recount) = &mut self.recount else { return };
        let index = PageKey::Index(recount.next_index);
        recount.next_index += 1;
        for key in leaves_of(&index.blocks()).map(PageKey::Leaf).chain([index]) {
            let (Ok(entries), Ok(at)) = (self.page(key).map(|page| page.copied()), self.stored_at(key))
            else {
                self.recount = None;
                return;
            };
            let Some(entries) = entries else { continue };
            self.recount_move(key, None, at, Some([0, self.pages[&key].stored_bytes]));
            for entry in entries.into_iter().filter(|_| key != index) {
                self.recount_move(key, None, entry, None);
            }
        }
    }

    /// Counts the move of a block under a page or, if its old and new sizes are given, of the page itself.
    pub(super) fn recount_move(
        &mut self,
        key: PageKey,
        from: Option<Location>,
        to: Option<Location>,
        page_bytes: Option<[u32; 2]>,
    ) {
        let Some(recount) = &mut self.recount else { return };
        if key.blocks().start / (FANOUT * FANOUT) < recount.next_index {
            recount.blocks += if page_bytes.is_none() { blocks_in(to) - blocks_in(from) } else { 0 };
            let outcome = recount.usage.transfer(from, to, page_bytes.unwrap_or([BLOCK_BYTES as u32; 2]));
            self.record(outcome);
        }
    }

    /// The new counts replace the old, unless a lost page may yet return. Then this returns the births that such pages
    /// keep alive, with the first of each fold for all of it.
    pub fn finish_recount(&mut self) -> BTreeSet<ExtentNumber> {
        let Some(recount) = self.recount.take() else { return BTreeSet::new() };
        let Recount { next_index, mut usage, blocks } = *recount;
        assert_eq!(next_index, u64::MAX, "a recount leaves out no index page");
        let mut deferred = self.summary.deferred.values();
        let outcome = deferred.try_for_each(|&at| usage.transfer(None, Some(at), [BLOCK_BYTES as u32; 2]));
        let old = &self.summary.usage;
        let undercounted = usage.extents().find(|&it| usage.live_bytes(it) > old.live_bytes(it));
        let kept_alive = old.extents().filter(|&it| old.live_bytes(it) > usage.live_bytes(it)).collect();
        self.record(outcome.and(undercounted.map(BrokenInvariant::ExtentUndercounted).map_or(Ok(()), Err)));
        if !self.lost_pages_over(&(0..u64::MAX)).is_empty() {
            return kept_alive;
        }
        (self.summary.usage, self.summary.stored_blocks) = (usage, blocks as u64);
        self.change_losses(|losses| losses.is_overcounted = false);
        BTreeSet::new()
    }
}

//! Deferred blocks, whose new location is known while their leaf is not in memory. They spare writes and replays the
//! wait for the leaf.
//!
//! They are part of the summary, so a checkpoint need not wait for them. No change can overlook one: its leaf is
//! [`Missing`] until it is installed, and installing merges it.
//!
//! A trim is deferred only if a replay has had to go on without its leaf, which may yet return.

use std::collections::BTreeSet;
use std::mem::take;
use std::ops::Range;

use weir_core::compat::Added;

use super::page::FANOUT;
use super::{BlockMap, Location, Missing, leaves_of};

impl BlockMap {
    /// Enters a block that has been written whole, and returns where it was if that is known. It needs no page. Until
    /// the leaf is read, both places of the block count as in use.
    pub fn set_or_defer(&mut self, block: u64, location: Location) -> Option<Location> {
        self.summary.partial.forget(&(block..block + 1));
        self.relocate(block, location)
    }

    /// Works like [`Self::set_or_defer`], but the block keeps its fragments.
    pub(super) fn relocate(&mut self, block: u64, location: Location) -> Option<Location> {
        if self.locate(block).is_ok() {
            return self.set(block, Some(location));
        }
        let superseded = self.summary.deferred.insert(block, location);
        self.count_move(superseded, Some(location));
        superseded
    }

    /// Defers the trim of those of the blocks whose leaves are missing. Reading them then needs the leaf. Returns the
    /// other blocks.
    pub fn defer_trim(&mut self, blocks: &Range<u64>) -> Vec<Range<u64>> {
        let part_in = |leaf: u64| blocks.start.max(leaf * FANOUT)..blocks.end.min((leaf + 1) * FANOUT);
        let (with, without): (Vec<_>, Vec<_>) =
            leaves_of(blocks).map(part_in).partition(|part| self.locate(part.start).is_ok());
        for part in without {
            if self.summary.deferred_trims.get().is_none() {
                self.summary.deferred_trims = Added::always(BTreeSet::new());
            }
            self.change_deferred_trims(|trims| _ = trims.insert((part.start, part.end)));
            self.summary.partial.forget(&part);
            self.excerpts.forget(&part);
            for (_, location) in Vec::from_iter(self.summary.deferred.extract_if(part, |_, _| true)) {
                self.count_move(Some(location), None);
            }
        }
        with
    }

    fn change_deferred_trims(&mut self, change: impl FnOnce(&mut BTreeSet<(u64, u64)>)) {
        self.summary.deferred_trims = take(&mut self.summary.deferred_trims).map(|mut trims| {
            change(&mut trims);
            trims
        });
    }

    /// The blocks must be those of whole leaves.
    pub(super) fn deferred_trims_among(&self, blocks: &Range<u64>) -> impl Iterator<Item = (u64, u64)> {
        let trims = self.summary.deferred_trims.get().into_iter();
        trims.flat_map(|trims| trims.range((blocks.start, 0)..(blocks.end, 0))).copied()
    }

    /// Works like [`Self::locate`], but a deferred block is found without its leaf.
    pub fn locate_for_read(&self, block: u64) -> Result<Option<Location>, Missing> {
        self.locate(block).or_else(|missing| self.deferred_at(block).map(Some).ok_or(missing))
    }

    pub fn deferred_at(&self, block: u64) -> Option<Location> {
        self.summary.deferred.get(&block).copied()
    }

    pub fn is_deferred(&self, block: u64) -> bool {
        self.summary.deferred.contains_key(&block)
    }

    pub fn deferred_blocks(&self) -> usize {
        self.summary.deferred.len()
    }

    pub fn one_deferred_block_per_leaf(&self) -> Vec<u64> {
        let mut blocks: Vec<u64> = self.summary.deferred.keys().copied().collect();
        blocks.dedup_by_key(|block| *block / FANOUT);
        blocks
    }

    /// Merges the deferred blocks among `blocks` whose leaf is in memory now, or has turned out not to exist.
    pub(super) fn merge_deferred(&mut self, blocks: Range<u64>) {
        // A trim has dropped the deferred blocks that came before it, so it goes first.
        let trims = self.deferred_trims_among(&blocks).filter(|&(first, _)| self.locate(first).is_ok());
        for (first, end) in Vec::from_iter(trims) {
            self.change_deferred_trims(|trims| _ = trims.remove(&(first, end)));
            (first..end).for_each(|block| _ = self.set(block, None));
        }
        let ready = self.summary.deferred.range(blocks).filter(|(block, _)| self.locate(**block).is_ok());
        for (block, location) in ready.map(|(&block, &location)| (block, location)).collect::<Vec<_>>() {
            self.summary.deferred.remove(&block);
            self.count_move(Some(location), None);
            let old = self.set(block, Some(location));
            self.superseded.extend(old.map(|old| (block, old)));
        }
    }

    /// Returns the blocks that have been merged since the last call, each with the place of its old version.
    pub fn take_superseded(&mut self) -> Vec<(u64, Location)> {
        take(&mut self.superseded)
    }
}

//! Serves small reads from the [hot blocks](weir_cache::volume::HotBlocks) that the thread keeps in memory.
//!
//! A block is used only if the map still points to the slot that it came from. The bytes there never change, so it cannot be
//! stale, and nothing has to be invalidated. No block is used beyond the ownership under which it was read.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use weir_cache::volume::{GRANULE_BLOCKS, HotBlocks};
use weir_core::slot::BLOCK_BYTES;
use weir_format::protection::Plain;
use weir_host::Instant;

use super::{Reader, Run, cut_to};
use crate::blocks::{BLOCK, Parts, blocks_of};
use crate::extents::Location;

/// A longer read costs little for each block.
const MAX_READ_BLOCKS: u64 = GRANULE_BLOCKS;

/// The cache grows by this part of its size for each volume, since each guest has hot blocks of its own.
const VOLUMES_PER_SIZE: usize = 64;
const MAX_SIZES: usize = 8;

/// A reader's number, and a block of its volume.
type Key = (u64, u64);

/// What the readers of one thread share.
pub struct ReadCache {
    blocks: RefCell<HotBlocks<Key, (Location, Plain)>>,
    /// The size without any volume.
    least_blocks: usize,
    /// How many readers there have been, and how many there are.
    readers: Cell<u64>,
    shares: Cell<usize>,
}

/// One reader's part of the cache.
pub struct ReadCacheShare {
    cache: Rc<ReadCache>,
    reader: u64,
}

impl ReadCache {
    pub fn new(bytes: u64) -> Self {
        let least_blocks = (bytes / BLOCK) as usize;
        Self {
            blocks: HotBlocks::new(least_blocks).into(),
            least_blocks,
            readers: Cell::new(0),
            shares: Cell::new(0),
        }
    }

    pub fn share(self: &Rc<Self>) -> ReadCacheShare {
        self.readers.update(|readers| readers + 1);
        self.set_shares(self.shares.get() + 1);
        ReadCacheShare { cache: self.clone(), reader: self.readers.get() }
    }

    fn set_shares(&self, shares: usize) {
        self.shares.set(shares);
        let most = self.least_blocks + self.least_blocks.saturating_mul(shares) / VOLUMES_PER_SIZE;
        self.blocks.borrow_mut().set_limit(most.min(self.least_blocks * MAX_SIZES));
    }

    pub fn expire(&self, now: Instant) {
        self.blocks.borrow_mut().expire(now);
    }
}

impl Drop for ReadCacheShare {
    fn drop(&mut self) {
        self.cache.set_shares(self.cache.shares.get() - 1);
    }
}

impl Reader {
    /// Reads the range if all of it is in memory. That counts towards its heat as any other read does.
    pub fn read_hot(self: &Rc<Self>, range: &Range<u64>) -> Option<Parts> {
        let blocks = Some(blocks_of(range)).filter(|blocks| blocks.end - blocks.start <= MAX_READ_BLOCKS)?;
        let (mut parts, mut first) = (Parts::new(), None);
        for block in blocks.clone() {
            let mut hot = self.hot.cache.blocks.borrow_mut();
            let (from, data) = hot.read(&(self.hot.reader, block))?;
            if self.map.borrow().recall(block) != Ok(Some(*from)) {
                return None;
            }
            first.get_or_insert(*from);
            parts.push(data.clone());
        }
        self.map.borrow_mut().mark_read(&blocks);
        self.follow_streams(&blocks);
        self.count_read(self.extent_reader.creator_of(first?), &blocks);
        self.ownership.cell.counters.borrow_mut().reads_from_memory += 1;
        Some(cut_to(range, parts))
    }

    /// Offers the `blocks` of runs without holes, which have been fetched and checked.
    pub(super) fn offer_hot(&self, runs: &[Run], blocks: &[Plain]) {
        if blocks.len() as u64 > MAX_READ_BLOCKS {
            return;
        }
        let (mut hot, now) = (self.hot.cache.blocks.borrow_mut(), self.ownership.cell.latency.last_reading());
        for ((block, born), data) in runs.iter().flat_map(|run| run.births()).zip(blocks) {
            // A block would keep the whole buffer that it was cut from.
            hot.offer((self.hot.reader, block), now, || (born, data.detached()));
        }
    }

    /// Keeps the new version of a hot block, whose `slot` has become durable `at` that location.
    #[expect(clippy::disallowed_methods, reason = "the slot is the one that was appended")]
    pub fn note_written(&self, block: u64, at: Location, slot: &[u8]) {
        if let Some(kept) = self.hot.cache.blocks.borrow_mut().rewrite(&(self.hot.reader, block)) {
            *kept = (at, Plain::not_from_nodes(Bytes::copy_from_slice(&slot[..BLOCK_BYTES])));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cache_grows_with_the_volumes_that_it_has_now_but_not_without_limit() {
        let kept = |opened: usize, left: usize| {
            let cache = Rc::new(ReadCache::new(64 * BLOCK));
            let mut shares = Vec::from_iter((0..opened).map(|_| cache.share()));
            shares.truncate(left);
            let mut blocks = cache.blocks.borrow_mut();
            (0..1000).for_each(|block| {
                blocks.offer((1, block), Instant(0), || (Location::ORIGIN, Plain::default()))
            });
            (0..1000).filter(|&block| blocks.read(&(1, block)).is_some()).count()
        };
        assert_eq!([kept(1, 1), kept(128, 128), kept(128, 1), kept(3000, 3000)], [65, 192, 65, 512]);
    }
}

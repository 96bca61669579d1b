//! Lends the end of a flash device's cache to the copy of the metadata.
//!
//! The shard is replaced by one with the same layout and fewer slots. That is handed a small index, and reads a large one, so it stays warm.
//! A small cache may lose much in this way, so its successor fetches again what was hot.

use std::rc::Rc;
use std::time::Duration;

use super::FlashCache;
use crate::format::copy::BLOCK_BYTES;
use crate::store::{CacheRegion, Room, Store};

/// A copy gets at least this share of the device, so a large cache, whose index takes long to read, is replaced only once.
const DEVICE_BYTES_PER_LENT_BYTE: u64 = 2048;
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(100);

impl FlashCache {
    /// Returns once the cache will no longer write to the first `bytes` of a room.
    pub async fn lend(&self, room: &Room, bytes: u64) {
        let (device, bytes) = (room.device().0, bytes.min(room.size_bytes()));
        if !room.is_on_flash() || self.lent_bytes.borrow().get(&device).is_some_and(|&lent| lent >= bytes) {
            return;
        }
        let least = if bytes == 0 { 0 } else { room.device_bytes() / DEVICE_BYTES_PER_LENT_BYTE };
        // A restart must come to the same amount, or the cache would lose slots with it.
        let ample = bytes
            .next_multiple_of(bytes.next_power_of_two().div_ceil(8))
            .max(least)
            .next_multiple_of(BLOCK_BYTES);
        let shard =
            || self.shards.borrow().iter().map(|it| it.0.clone()).find(|it| it.region.identity == device);
        self.lent_bytes.borrow_mut().insert(device, ample.min(room.size_bytes()));

        if let Some(shard) = shard() {
            shard.is_retired.set(true);
            self.left_credit.borrow_mut().insert(device, shard.cache.borrow().credit_for_written());
            if shard.index_if_small().is_some() {
                let slots = shard.layout.slots_before(shard.region.end - ample.min(room.size_bytes()));
                let lost = shard.cache.borrow().hot_runs_beyond(slots);
                let mut displaced = self.displaced.borrow_mut();
                displaced.entry(device).or_default().extend(lost.into_iter().chain(shard.displaced.take()));
            }
            shard.unwritten.take().into_iter().for_each(|(run, _)| shard.fill(&[run], run.first, None));
            // If the device leaves the cache meanwhile, nobody is left to end the write.
            let is_in_use = || self.shards.borrow().iter().any(|it| Rc::ptr_eq(&it.0, &shard));
            while shard.is_writing.get() && is_in_use() {
                let _ =
                    self.host.timeout(LOOK_AGAIN_AFTER, shard.filled.until(|| !shard.is_writing.get())).await;
            }
            let index = shard.index_if_small().filter(|_| is_in_use());
            self.left_indexes.borrow_mut().extend(index.map(|pages| (device, pages)));
            self.shards.borrow_mut().retain(|(shard, _)| !shard.is_retired.get() || shard.is_writing.get());
        }
        self.lent_more.raise();
    }

    /// Returns the regions that may have a shard, each with the bytes at its end that are lent.
    pub(super) fn regions(&self, store: &Store) -> Vec<(CacheRegion, u64)> {
        let lent = self.lent_bytes.borrow();
        let with_lent = |region: CacheRegion| lent.get(&region.identity).map(|&bytes| (region, bytes));
        store.cache_regions().into_iter().filter_map(with_lent).collect()
    }
}

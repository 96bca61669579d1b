//! Divides the memory for block maps among the shards.
//!
//! A shard may use whatever the others leave free, and may always grow to an equal share, for which the others then
//! make room at their next tick.

use std::sync::{Arc, Mutex, MutexGuard};

use slab::Slab;

#[derive(Clone)]
pub struct MapCache {
    capacity_bytes: u64,
    shards: Arc<Mutex<Slab<Usage>>>,
}

#[derive(Clone, Copy, Default)]
pub struct Usage {
    /// What the volumes keep for every extent, and cannot evict.
    pub resident_bytes: u64,
    pub evictable_bytes: u64,
}

/// One shard's part of the cache, which is given back when this is dropped.
pub struct MapCacheShare {
    cache: MapCache,
    key: usize,
}

impl MapCache {
    pub fn new(capacity_bytes: u64) -> Self {
        Self { capacity_bytes, shards: Arc::default() }
    }

    pub(super) fn share(&self) -> MapCacheShare {
        MapCacheShare { cache: self.clone(), key: self.shards().insert(Usage::default()) }
    }

    fn shards(&self) -> MutexGuard<'_, Slab<Usage>> {
        self.shards.lock().expect("nothing that holds the lock panics")
    }
}

impl MapCacheShare {
    /// Notes what the shard is using, and returns how many evictable bytes it may have.
    pub fn most_bytes(&self, usage: Usage) -> u64 {
        let (capacity_bytes, mut shards) = (self.cache.capacity_bytes, self.cache.shards());
        shards[self.key] = usage;
        let resident_bytes: u64 = shards.iter().map(|(_, usage)| usage.resident_bytes).sum();
        // Half is always left for pages. With too few, writes would do little but checkpoint.
        let for_all = capacity_bytes - resident_bytes.min(capacity_bytes / 2);
        let of_others =
            shards.iter().map(|(_, usage)| usage.evictable_bytes).sum::<u64>() - usage.evictable_bytes;
        for_all.saturating_sub(of_others).max(for_all / shards.len() as u64)
    }
}

impl Drop for MapCacheShare {
    fn drop(&mut self) {
        self.cache.shards().remove(self.key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_may_use_what_the_others_leave_but_makes_room_for_their_equal_shares() {
        let cache = MapCache::new(100);
        let (one, other) = (cache.share(), cache.share());
        let using = |evictable_bytes| Usage { resident_bytes: 0, evictable_bytes };
        assert_eq!(one.most_bytes(using(100)), 100);
        assert_eq!(other.most_bytes(using(70)), 50);
        assert_eq!(one.most_bytes(using(100)), 50);
        drop(other);
        assert_eq!(one.most_bytes(using(50)), 100);
    }
}

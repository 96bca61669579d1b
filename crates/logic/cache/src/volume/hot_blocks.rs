//! The most read blocks of one thread of a gateway, which it keeps in memory.
//!
//! Any block may take free room. Without that, a block is admitted when it is fetched for the second time in a short while,
//! so reads that do not repeat push nothing out. The hand of a clock evicts those that are no longer read.

use std::collections::VecDeque;
use std::hash::{BuildHasher, Hash};
use std::time::Duration;

use rustc_hash::{FxBuildHasher, FxHashMap};
use weir_host::Instant;

/// After this long a block is fetched again, so that its node knows that it is still hot, and keeps it on flash.
const KEPT_FOR: Duration = Duration::from_secs(60);
/// Looking at all blocks at once would hold the thread for milliseconds.
const EXPIRIES_PER_PASS: usize = 64;
/// A block survives this many passes of the hand at most without being read.
const MAX_CREDIT: u8 = 3;

pub struct HotBlocks<K, V> {
    most: usize,
    blocks: FxHashMap<K, Kept<V>>,
    /// Every key of `blocks` is here once. The hand is at the front.
    clock: VecDeque<K>,
    /// The fingerprints of blocks that have been fetched lately. Each overwrites whichever had its place.
    fetched: Vec<u16>,
}

struct Kept<V> {
    value: V,
    credit: u8,
    since: Instant,
}

impl<K: Copy + Eq + Hash, V> HotBlocks<K, V> {
    pub fn new(most: usize) -> Self {
        Self { most, blocks: FxHashMap::default(), clock: VecDeque::new(), fetched: vec![0; most] }
    }

    /// Blocks beyond the new limit leave when the next one is admitted, or when they expire.
    pub fn set_limit(&mut self, most: usize) {
        self.most = most;
    }

    /// Looks a block up for a read, which earns it a longer stay.
    pub fn read(&mut self, key: &K) -> Option<&V> {
        let kept = self.blocks.get_mut(key)?;
        kept.credit = MAX_CREDIT.min(kept.credit + 1);
        Some(&kept.value)
    }

    /// Looks a block up in order to replace it. One that is rewritten more often than it is read is the first to be evicted.
    pub fn rewrite(&mut self, key: &K) -> Option<&mut V> {
        let kept = self.blocks.get_mut(key)?;
        kept.credit = kept.credit.saturating_sub(1);
        Some(&mut kept.value)
    }

    /// Notes that a block has been fetched, and keeps its `value` if it has been fetched before.
    pub fn offer(&mut self, key: K, now: Instant, value: impl FnOnce() -> V) {
        if let Some(kept) = self.blocks.get_mut(&key) {
            (kept.value, kept.since) = (value(), now);
        } else if self.blocks.len() < self.most || self.note_fetch(&key) {
            self.make_room();
            self.blocks.insert(key, Kept { value: value(), credit: 0, since: now });
            self.clock.push_back(key);
        }
    }

    /// Returns whether an earlier fetch is remembered.
    fn note_fetch(&mut self, key: &K) -> bool {
        let hash = FxBuildHasher.hash_one(key);
        let (place, fingerprint) =
            ((u64::from(hash as u32) * self.fetched.len() as u64) >> 32, (hash >> 32) as u16 | 1);
        self.fetched
            .get_mut(place as usize)
            .is_some_and(|last| std::mem::replace(last, fingerprint) == fingerprint)
    }

    fn make_room(&mut self) {
        while let Some(key) = self.clock.pop_front_if(|_| self.blocks.len() >= self.most) {
            let kept = self.blocks.get_mut(&key).expect("the clock has only the keys of blocks");
            if kept.credit == 0 {
                self.blocks.remove(&key);
            } else {
                kept.credit -= 1;
                self.clock.push_back(key);
            }
        }
    }

    /// Drops those of the next few blocks that have been kept for long enough, so an idle thread soon keeps none.
    pub fn expire(&mut self, now: Instant) {
        let most = self.most.max(self.clock.len()).div_ceil(EXPIRIES_PER_PASS);
        for _ in 0..self.clock.len().min(most) {
            let key = self.clock.pop_front().expect("the clock is not empty");
            if now - self.blocks[&key].since < KEPT_FOR {
                self.clock.push_back(key);
            } else {
                self.blocks.remove(&key);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads each block, and returns how many were in memory.
    fn hits(hot: &mut HotBlocks<u64, ()>, blocks: impl Iterator<Item = u64>) -> usize {
        let is_hit = |block: &u64| {
            let is_hit = hot.read(block).is_some();
            if !is_hit {
                hot.offer(*block, Instant(0), || ());
            }
            is_hit
        };
        blocks.filter(is_hit).count()
    }

    #[test]
    fn free_room_is_taken_at_the_first_fetch() {
        let mut hot = HotBlocks::new(64);
        assert_eq!((hits(&mut hot, 0..100), hits(&mut hot, 0..100)), (0, 64));
    }

    #[test]
    fn the_blocks_follow_a_limit_that_rises_and_falls() {
        let mut hot = HotBlocks::new(64);
        hot.set_limit(100);
        assert_eq!((hits(&mut hot, 0..100), hits(&mut hot, 0..100)), (0, 100));
        hot.set_limit(64);
        hits(&mut hot, [700; 2].into_iter());
        assert_eq!(hot.blocks.len(), 64);
    }

    #[test]
    fn a_full_cache_keeps_a_block_from_its_second_fetch_and_a_scan_does_not_push_it_out() {
        let mut hot = HotBlocks::new(64);
        hits(&mut hot, 20_000..20_064);
        assert_eq!(hits(&mut hot, [7; 3].into_iter()), 1);
        assert_eq!((hits(&mut hot, 100..10_000), hits(&mut hot, 7..8)), (0, 1));
    }

    #[test]
    fn blocks_that_are_still_read_outlast_any_number_that_are_read_twice() {
        let mut hot = HotBlocks::new(64);
        hits(&mut hot, (0..16).flat_map(|block| [block; 2]));
        for round in 1..100 {
            hits(&mut hot, (0..20).flat_map(|block| [round * 100 + block; 2]));
            assert_eq!(hits(&mut hot, 0..16), 16);
            assert!(hot.blocks.len() <= 64);
        }
    }

    #[test]
    fn blocks_expire_a_few_at_a_time() {
        let mut hot = HotBlocks::new(6400);
        hits(&mut hot, 0..6400);
        hot.expire(Instant(0) + KEPT_FOR);
        assert_eq!(hot.blocks.len(), 6300);
        (1..EXPIRIES_PER_PASS).for_each(|_| hot.expire(Instant(0) + KEPT_FOR));
        assert_eq!(hot.blocks.len(), 0);
    }

    #[test]
    fn nothing_is_kept_for_long_or_without_room() {
        let mut hot = HotBlocks::new(64);
        hits(&mut hot, [7; 9].into_iter());
        hot.expire(Instant(0) + KEPT_FOR);
        assert_eq!((hot.clock.len(), hits(&mut hot, 7..8)), (0, 0));
        assert_eq!(hits(&mut HotBlocks::new(0), [7; 9].into_iter()), 0);
    }
}

//! How much clients were reading of the pieces that are away, as gateways have reported it.
//!
//! Until such a piece is rebuilt, each read of it that misses flash takes a seek on several spindles. So among extents that
//! are equally endangered, the hottest are repaired first. It is only advice, and a new leader begins without it.

use std::time::Duration;

use rustc_hash::FxHashMap;
use weir_core::ExtentId;
use weir_host::Instant;

use super::Repairs;
use crate::context::Context;

/// Reports are kept for this long beyond `rebuild_after`, and then for as long as repairs go on.
const KEPT_FOR: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct HotExtents {
    reads: FxHashMap<ExtentId, (u32, Instant)>,
    next_expiry: Instant,
}

impl HotExtents {
    /// Returns the number of bits in the extent's count of reads, so that further reports seldom change its place in a queue.
    pub fn heat_of(&self, id: ExtentId) -> u8 {
        self.reads.get(&id).map_or(0, |(reads, _)| (u32::BITS - reads.leading_zeros()) as u8)
    }
}

impl Repairs {
    pub fn note_hot_extent(&mut self, now: Instant, id: ExtentId, reads: u32) {
        let before = self.hot.heat_of(id);
        let entry = self.hot.reads.entry(id).or_default();
        *entry = (entry.0.saturating_add(reads), now);
        if self.hot.heat_of(id) > before {
            self.queue_repair(id);
        }
    }

    pub(super) fn forget_old_heat(&mut self, cx: &Context) {
        if cx.now >= self.hot.next_expiry && !self.is_repairing() {
            self.hot.next_expiry = cx.now + KEPT_FOR;
            self.hot
                .reads
                .retain(|_, (_, at)| cx.now - *at < cx.config.rebuild_after.saturating_add(KEPT_FOR));
        }
    }
}

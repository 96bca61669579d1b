//! Bounds how much of large appends is offered to the cache.
//!
//! A guest that copies or restores a disk writes as fast as flash allows. Caching that too would write it to flash twice,
//! and the second time in small pieces. What is left out comes back when it is read.

use std::time::Duration;

use weir_host::Instant;

/// An append of this many slots, which is 256 KiB, is a large one.
const BULK_SLOTS: u32 = 64;
/// This comes to 32 MB/s, which is about one write of a 2.4 TB drive each day.
const TIME_PER_SLOT: Duration = Duration::from_micros(128);
const BURST: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct BulkBudget {
    /// The time at which the rate limit will have caught up with all that has been allowed so far.
    next_free_at: Instant,
}

impl BulkBudget {
    pub fn allows(&mut self, slots: u32, now: Instant) -> bool {
        if slots < BULK_SLOTS {
            return true;
        }
        let is_allowed = self.next_free_at < now + BURST;
        if is_allowed {
            self.next_free_at = self.next_free_at.max(now) + TIME_PER_SLOT * slots;
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_gets_its_burst_and_then_its_rate_and_small_appends_are_never_left_out() {
        let mut budget = BulkBudget::default();
        let at = |millis| Instant(0) + Duration::from_millis(millis);
        let allowed = (0..4000).filter(|&millis| budget.allows(256, at(millis))).count();
        assert_eq!(allowed, 153);
        assert!(budget.allows(BULK_SLOTS - 1, at(4000)));
    }
}

//! Decides whether the cache is worth filling. It does no I/O.
//!
//! A node whose slow devices are SSDs gains nothing by a second copy on flash, and each fill costs it a read, a write
//! and wear. So the time that reads take is watched, and while a miss is hardly slower than a hit, only a trickle of
//! misses is promoted. If those devices become busy or slow, a few reads show it, and the cache is filled again.

use std::time::Duration;

use weir_host::Instant;

/// A miss must take this much longer than two hits, on average, for the cache to be worth filling.
const LEAST_GAIN_SECONDS: f32 = 250e-6;
/// A hit counts as taking at most this long, so that a queue on flash never stops the fills of a node whose
/// misses are seeks.
const LONGEST_HIT_SECONDS: f32 = 2e-3;
/// The initial estimate of a miss's time. The slow devices are taken to be spindles until reads show
/// otherwise, which takes about 240 misses.
const SEEK_SECONDS: f32 = 10e-3;
const AVERAGED_READS: f32 = 64.0;
/// Longer reads are not sampled, because their time says more about their length than about the device.
const MAX_SAMPLED_SLOTS: u32 = 32;
/// While the cache is not worth filling, one granule is promoted in each such interval, which is 1 MB/s.
const BETWEEN_PROMOTIONS: Duration = Duration::from_millis(32);

#[derive(Clone, Copy)]
pub struct Benefit {
    hit_seconds: f32,
    miss_seconds: f32,
    next_promotion: Instant,
}

impl Default for Benefit {
    fn default() -> Self {
        Self { hit_seconds: 0.0, miss_seconds: SEEK_SECONDS, next_promotion: Instant(0) }
    }
}

impl Benefit {
    pub fn note_read(&mut self, slots: u32, is_miss: bool, took: Duration) {
        if slots <= MAX_SAMPLED_SLOTS {
            let mean = if is_miss { &mut self.miss_seconds } else { &mut self.hit_seconds };
            // One pause of the process should not outweigh many reads.
            *mean += (took.as_secs_f32().min(SEEK_SECONDS) - *mean) / AVERAGED_READS;
        }
    }

    /// Flash that is so busy that a hit takes half as long as a miss would only be made slower by fills.
    pub fn is_worth_filling(&self) -> bool {
        self.miss_seconds > 2.0 * self.hit_seconds.min(LONGEST_HIT_SECONDS) + LEAST_GAIN_SECONDS
    }

    /// Whether a miss may be promoted now.
    pub fn allow_promotion(&mut self, now: Instant) -> bool {
        let is_due = now >= self.next_promotion;
        if is_due {
            self.next_promotion = now + BETWEEN_PROMOTIONS;
        }
        is_due || self.is_worth_filling()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cache_is_filled_at_a_trickle_only_while_misses_are_about_as_quick_as_hits() {
        let (mut benefit, mut now) = (Benefit::default(), Instant(0));
        let mut promoted_of = |reads: usize, miss_micros| {
            let is_promoted = |_: &usize| {
                now += Duration::from_millis(1);
                benefit.note_read(1, false, Duration::from_micros(100));
                benefit.note_read(1, true, Duration::from_micros(miss_micros));
                benefit.allow_promotion(now)
            };
            (0..reads).filter(is_promoted).count()
        };
        assert_eq!(promoted_of(1000, 8000), 1000);
        assert!(promoted_of(1000, 150) < 300);
        assert_eq!(promoted_of(3200, 150), 100);
        assert!(promoted_of(1000, 8000) > 995);
    }

    #[test]
    fn busy_flash_stops_the_fills_unless_misses_take_as_long_as_seeks() {
        let fills = |hit_seconds, miss_seconds| {
            Benefit { hit_seconds, miss_seconds, ..Benefit::default() }.is_worth_filling()
        };
        assert_eq!([fills(1.5e-3, 3e-3), fills(6e-3, 7e-3)], [false, true]);
    }
}

//! A token bucket, kept as the time at which it will be full again.

use std::num::NonZeroU64;
use std::time::Duration;

use weir_host::Instant;

/// A full bucket holds at least this much time's worth of its rate.
const LEAST_DEPTH: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Default)]
pub struct Bucket {
    full_at: Instant,
}

impl Bucket {
    /// Returns a bucket that has nothing but what has been `saved` for a `burst`.
    pub fn holding(now: Instant, burst: Duration, saved: Duration) -> Self {
        Self { full_at: now + LEAST_DEPTH + burst.saturating_sub(saved) }
    }

    /// Keeps what has been used of a `burst`, and drops the debt beyond it, which was reckoned at another rate.
    pub fn without_debt(self, now: Instant, burst: Duration) -> Self {
        Self { full_at: self.full_at.min(Self::holding(now, burst, Duration::ZERO).full_at) }
    }

    /// Returns how long it is until the bucket has any tokens.
    pub fn pause(self, now: Instant, burst: Duration) -> Duration {
        (self.full_at - now).saturating_sub(LEAST_DEPTH + burst)
    }

    /// Takes tokens from the bucket. It may go into debt, so that a request larger than the bucket passes too, once
    /// that has been paid.
    pub fn drawn(self, now: Instant, tokens: u64, per_second: Option<NonZeroU64>) -> Self {
        let Some(per_second) = per_second else { return self };
        let cost = Duration::from_nanos(tokens.saturating_mul(1_000_000_000).div_ceil(per_second.get()));
        Self { full_at: self.full_at.max(now) + cost }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many requests of `tokens` pass in ten seconds, after a long rest.
    fn passed(tokens: u64, per_second: u64) -> u64 {
        passed_from(Bucket::default(), Duration::ZERO, tokens, per_second)
    }

    const START: Instant = Instant(3_600_000_000_000);

    fn passed_from(mut bucket: Bucket, burst: Duration, tokens: u64, per_second: u64) -> u64 {
        let (start, mut now, mut count) = (START, START, 0);
        while now - start < Duration::from_secs(10) {
            bucket = bucket.drawn(now, tokens, NonZeroU64::new(per_second));
            now += bucket.pause(now, burst);
            count += 1;
        }
        count
    }

    #[test]
    fn the_rate_holds_whatever_the_size_of_requests_and_a_rest_earns_only_one_burst() {
        assert_eq!(passed(1, 1000), 10_100);
        assert_eq!(passed(2_000_000, 1_000_000), 6);
    }

    #[test]
    fn a_burst_is_as_large_as_what_has_been_saved_and_no_larger_than_its_setting() {
        let (minute, seconds) = (Duration::from_secs(60), Duration::from_secs);
        let after_rest = |saved| passed_from(Bucket::holding(START, minute, seconds(saved)), minute, 1, 1000);
        assert_eq!([0, 5, 60, 9000].map(after_rest), [10_000, 15_000, 70_000, 70_000]);
    }
}

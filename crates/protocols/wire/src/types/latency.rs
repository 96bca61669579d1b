//! Histograms of how long requests took. Their buckets are fixed, so they are cheap to fill, and add up exactly
//! across gateways and cells.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::types::slow::SlowRequests;

/// Each doubling is cut into four equal steps, so a bucket is at most a quarter as wide as what it holds.
const STEP_BITS: u32 = 2;
const STEPS: u64 = 1 << STEP_BITS;
/// The first buckets are this wide.
const UNIT_MICROS: u64 = 4;
/// The last bucket ends at 67 s, and also takes whatever is longer.
const BUCKETS: usize = 92;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Sparse", into = "Sparse")]
pub struct Histogram {
    counts: [u64; BUCKETS],
    total_micros: u64,
}

impl Default for Histogram {
    fn default() -> Self {
        Self { counts: [0; BUCKETS], total_micros: 0 }
    }
}

impl Histogram {
    pub fn record(&mut self, took: Duration) {
        let micros = took.as_micros() as u64;
        self.counts[bucket_of(micros)] += 1;
        self.total_micros = self.total_micros.saturating_add(micros);
    }

    pub fn count(&self) -> u64 {
        self.counts.iter().copied().fold(0, u64::saturating_add)
    }

    pub fn total(&self) -> Duration {
        Duration::from_micros(self.total_micros)
    }

    /// Returns the latency that this share of the requests stayed within, taking each bucket as evenly filled. It is
    /// zero for an empty histogram.
    pub fn quantile(&self, share: f64) -> Duration {
        let mut wanted = share.clamp(0.0, 1.0) * self.count() as f64;
        let mut micros = 0.0;
        for (bucket, &count) in self.counts.iter().enumerate().filter(|&(_, &count)| count > 0) {
            let (start, end) = (start_of(bucket) as f64, start_of(bucket + 1) as f64);
            micros = start + (end - start) * (wanted / count as f64).min(1.0);
            wanted -= count as f64;
            if wanted <= 0.0 {
                break;
            }
        }
        Duration::from_micros(micros as u64)
    }

    /// Returns every bucket, with its upper end.
    pub fn buckets(&self) -> impl Iterator<Item = (Duration, u64)> {
        (1..).map(|next| Duration::from_micros(start_of(next))).zip(self.counts)
    }

    pub fn plus(&self, other: &Self) -> Self {
        self.combine(other, u64::saturating_add)
    }

    pub fn since(&self, earlier: &Self) -> Self {
        self.combine(earlier, u64::saturating_sub)
    }

    fn combine(&self, other: &Self, with: fn(u64, u64) -> u64) -> Self {
        Self {
            counts: std::array::from_fn(|bucket| with(self.counts[bucket], other.counts[bucket])),
            total_micros: with(self.total_micros, other.total_micros),
        }
    }
}

fn bucket_of(micros: u64) -> usize {
    let units = micros / UNIT_MICROS;
    let doublings = (units | STEPS).ilog2() - STEP_BITS;
    ((u64::from(doublings) * STEPS + (units >> doublings)) as usize).min(BUCKETS - 1)
}

fn start_of(bucket: usize) -> u64 {
    let doublings = (bucket as u64 / STEPS).saturating_sub(1);
    ((bucket as u64 - doublings * STEPS) << doublings) * UNIT_MICROS
}

/// A histogram as it is sent and shown. It has only the buckets that hold anything, keyed by their upper ends.
#[derive(Serialize, Deserialize)]
struct Sparse {
    under_micros: BTreeMap<u64, u64>,
    total_micros: u64,
}

impl From<Histogram> for Sparse {
    fn from(histogram: Histogram) -> Self {
        let filled = histogram.buckets().filter(|&(_, count)| count > 0);
        let under_micros = filled.map(|(end, count)| (end.as_micros() as u64, count)).collect();
        Self { under_micros, total_micros: histogram.total_micros }
    }
}

impl From<Sparse> for Histogram {
    fn from(sparse: Sparse) -> Self {
        let mut counts = [0; BUCKETS];
        for (end, count) in sparse.under_micros {
            counts[bucket_of(end.saturating_sub(1))] = count;
        }
        Self { counts, total_micros: sparse.total_micros }
    }
}

/// The latencies of clients' requests that succeeded, from when a gateway took each in until it had the reply ready.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Latencies {
    pub reads: Histogram,
    pub writes: Histogram,
    /// Slow reads and writes are counted by a volume's owner, from when the request reached the volume.
    pub slow_reads: SlowRequests,
    pub slow_writes: SlowRequests,
}

impl Latencies {
    pub fn plus(&self, other: &Self) -> Self {
        Self {
            reads: self.reads.plus(&other.reads),
            writes: self.writes.plus(&other.writes),
            slow_reads: self.slow_reads.plus(&other.slow_reads),
            slow_writes: self.slow_writes.plus(&other.slow_writes),
        }
    }

    pub fn since(&self, earlier: &Self) -> Self {
        Self {
            reads: self.reads.since(&earlier.reads),
            writes: self.writes.since(&earlier.writes),
            slow_reads: self.slow_reads.since(&earlier.slow_reads),
            slow_writes: self.slow_writes.since(&earlier.slow_writes),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(micros: impl IntoIterator<Item = u64>) -> Histogram {
        let mut histogram = Histogram::default();
        micros.into_iter().for_each(|micros| histogram.record(Duration::from_micros(micros)));
        histogram
    }

    #[test]
    fn the_buckets_tile_all_durations() {
        for bucket in 0..BUCKETS {
            assert_eq!([bucket_of(start_of(bucket)), bucket_of(start_of(bucket + 1) - 1)], [bucket; 2]);
        }
        assert_eq!(bucket_of(u64::MAX), BUCKETS - 1);
    }

    #[test]
    fn a_quantile_is_within_a_bucket_of_the_truth() {
        let histogram = of(1..=20_000);
        for (share, truth) in [(0.01, 200), (0.5, 10_000), (0.99, 19_800), (1.0, 20_000)] {
            assert!(histogram.quantile(share).as_micros().abs_diff(truth) <= truth / 20, "{share}");
        }
        assert_eq!(Histogram::default().quantile(0.99), Duration::ZERO);
    }

    #[test]
    fn a_latency_histogram_survives_the_wire_and_adds_up() {
        let (early, late) = (of([0, 150, 150, 9_000]), of([150, 100_000_000]));
        let sent = postcard::to_stdvec(&early.plus(&late)).unwrap();
        assert_eq!(postcard::from_bytes::<Histogram>(&sent).unwrap().since(&early), late);
    }
}

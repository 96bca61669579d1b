//! A volume's use and latency since its last report. A request costs a few additions, and an idle volume nothing.

use std::cell::RefCell;
use std::time::Duration;

use weir_wire::latency::Histogram;
use weir_wire::slow::SlowRequests;
use weir_wire::usage::{Traffic, Usage};

#[derive(Default)]
pub struct IoStats(RefCell<Option<Box<Window>>>);

#[derive(Default)]
struct Window {
    capped: u64,
    reads: Direction,
    writes: Direction,
}

#[derive(Default)]
struct Direction {
    bytes: u64,
    latencies: Histogram,
    slow: SlowRequests,
}

impl IoStats {
    pub fn count(
        &self,
        is_read: bool,
        bytes: u64,
        took: Duration,
        slow: Option<SlowRequests>,
        was_capped: bool,
    ) {
        let mut window = self.0.borrow_mut();
        let window = window.get_or_insert_default();
        window.capped += u64::from(was_capped);
        let direction = if is_read { &mut window.reads } else { &mut window.writes };
        direction.bytes += bytes;
        direction.latencies.record(took);
        if let Some(slow) = slow {
            direction.slow = direction.slow.plus(&slow);
        }
    }

    /// Makes the volume appear in the next report, even though it has answered nothing.
    pub fn touch(&self) {
        self.0.borrow_mut().get_or_insert_default();
    }

    /// Returns the traffic since the last call, or `None` if the volume has been idle.
    pub fn take(&self, elapsed: Duration) -> Option<Usage> {
        let window = self.0.take()?;
        let requests = window.reads.latencies.count() + window.writes.latencies.count();
        Some(Usage {
            reads: window.reads.over(elapsed),
            writes: window.writes.over(elapsed),
            capped_share: window.capped as f32 / requests.max(1) as f32,
        })
    }
}

impl Direction {
    fn over(&self, elapsed: Duration) -> Traffic {
        let ms = |share| self.latencies.quantile(share).as_micros() as f32 / 1000.0;
        Traffic {
            ops_per_second: self.latencies.count() as f32 / elapsed.as_secs_f32(),
            bytes_per_second: self.bytes as f32 / elapsed.as_secs_f32(),
            p50_ms: ms(0.5),
            p99_ms: ms(0.99),
            slow_share: self.slow.count as f32 / self.latencies.count().max(1) as f32,
            slow: self.slow,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_report_has_rates_and_percentiles_and_an_idle_volume_has_none() {
        let stats = IoStats::default();
        (1..=200).for_each(|ms| stats.count(true, 4096, Duration::from_millis(ms), None, ms > 150));
        let Usage { reads, writes, capped_share } = stats.take(Duration::from_secs(2)).unwrap();
        assert_eq!((reads.ops_per_second, reads.bytes_per_second), (100.0, 409_600.0));
        assert!((95.0..105.0).contains(&reads.p50_ms) && (190.0..230.0).contains(&reads.p99_ms), "{reads:?}");
        assert_eq!((writes, capped_share), (Traffic::default(), 0.25));
        assert_eq!(stats.take(Duration::from_secs(1)), None);
    }
}

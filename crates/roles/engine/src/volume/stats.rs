//! A volume's use and latency since its last report. A request costs a few additions, and an idle volume nothing.

use std::cell::RefCell;
use std::time::Duration;

use weir_wire::types::latency::Histogram;
use weir_wire::types::slow::{SLOW, SlowRequests};
use weir_wire::types::usage::{Answered, Tally, Traffic, Usage};

pub struct IoStats {
    window: RefCell<Option<Box<Window>>>,
    /// This is given the sums of each window, and those of the last one when the volume is closed.
    tally: Box<dyn Fn(Tally)>,
}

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
    capped_for: Duration,
    /// How many of the slow requests were so only with their wait for a cap.
    slowed_by_cap: u64,
}

impl Drop for IoStats {
    fn drop(&mut self) {
        self.end_window();
    }
}

impl IoStats {
    pub fn new(tally: impl Fn(Tally) + 'static) -> Self {
        Self { window: RefCell::default(), tally: Box::new(tally) }
    }

    /// The request `took` so long in all, and was `capped_for` a part of that.
    pub fn count(
        &self,
        is_read: bool,
        bytes: u64,
        took: Duration,
        slow: Option<SlowRequests>,
        capped_for: Duration,
    ) {
        let mut window = self.window.borrow_mut();
        let window = window.get_or_insert_default();
        let direction = if is_read { &mut window.reads } else { &mut window.writes };
        direction.bytes += bytes;
        direction.latencies.record(took);
        if let Some(slow) = slow {
            direction.slow = direction.slow.plus(&slow);
        }
        if !capped_for.is_zero() {
            window.capped += 1;
            direction.capped_for += capped_for;
            direction.slowed_by_cap += u64::from(slow.is_some() && took.saturating_sub(capped_for) < SLOW);
        }
    }

    /// Makes the volume appear in the next report, even though it has answered nothing.
    pub fn touch(&self) {
        self.window.borrow_mut().get_or_insert_default();
    }

    /// Returns the traffic since the last call, or `None` if the volume has been idle.
    pub fn take(&self, elapsed: Duration) -> Option<Usage> {
        let window = self.end_window()?;
        let requests = window.reads.latencies.count() + window.writes.latencies.count();
        Some(Usage {
            reads: window.reads.over(elapsed),
            writes: window.writes.over(elapsed),
            capped_share: window.capped as f32 / requests.max(1) as f32,
            ..Usage::default()
        })
    }

    fn end_window(&self) -> Option<Box<Window>> {
        let window = self.window.take()?;
        let (reads, writes) = (window.reads.answered(), window.writes.answered());
        let capped_micros = (window.reads.capped_for + window.writes.capped_for).as_micros() as u64;
        (self.tally)(Tally { reads, writes, capped_micros, ..Tally::default() });
        Some(window)
    }
}

impl Direction {
    fn answered(&self) -> Answered {
        Answered {
            requests: self.latencies.count(),
            bytes: self.bytes,
            micros: self.latencies.total().saturating_sub(self.capped_for).as_micros() as u64,
            slow_requests: self.slow.count - self.slowed_by_cap,
        }
    }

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
        let stats = IoStats::new(drop);
        (1..=200).for_each(|ms| {
            stats.count(true, 4096, Duration::from_millis(ms), None, Duration::from_millis(ms / 151))
        });
        let Usage { reads, writes, capped_share, .. } = stats.take(Duration::from_secs(2)).unwrap();
        assert_eq!((reads.ops_per_second, reads.bytes_per_second), (100.0, 409_600.0));
        assert!((95.0..105.0).contains(&reads.p50_ms) && (190.0..230.0).contains(&reads.p99_ms), "{reads:?}");
        assert_eq!((writes, capped_share), (Traffic::default(), 0.25));
        assert_eq!(stats.take(Duration::from_secs(1)), None);
    }

    #[test]
    fn each_request_is_tallied_once_and_apart_from_its_wait_for_a_cap_even_if_the_volume_is_closed() {
        let (sum, ms) = (std::rc::Rc::new(RefCell::new(Tally::default())), Duration::from_millis);
        let (added, slow) = (sum.clone(), Some(SlowRequests { count: 1, ..SlowRequests::default() }));
        let stats = IoStats::new(move |tally| added.borrow_mut().add(&tally));
        stats.count(true, 4096, ms(51), slow, ms(50));
        stats.take(ms(1000));
        stats.count(true, 512, ms(30), slow, ms(10));
        drop(stats);
        let reads = Answered { requests: 2, bytes: 4608, micros: 21_000, slow_requests: 1 };
        assert_eq!(sum.take(), Tally { reads, capped_micros: 60_000, ..Tally::default() });
    }
}

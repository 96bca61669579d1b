//! How fast repairs are started.
//!
//! A node's scheduler puts clients first at a spindle, but a rebuild at full speed also fills the networks and the
//! processors. Whichever of them is short, clients feel it as latency, and gateways report that. So while there are
//! clients, repair starts slowly, speeds up for as long as they feel nothing, and falls back when they do. It goes below
//! its floor only as far as the [bound](super::schedule) allows, and never if it is urgent. With no clients it is not paced at all.

use std::collections::VecDeque;
use std::time::Duration;

use weir_core::Urgency;
use weir_host::Instant;
use weir_wire::types::latency::{Histogram, Latencies};

use crate::context::TICK;

/// Every gateway reports at least once in this time.
const WINDOW: Duration = Duration::from_millis(500);
/// Clients are taken to be there for this long after their last request.
const CLIENTS_LINGER: Duration = Duration::from_secs(2);
/// What the pace gains in a window in which clients felt nothing, as a part of the floor. Reports are up to a second
/// old, so this is small enough for them to arrive before a shortage has become a queue.
const STEP_UP: f64 = 0.1;
const STEP_DOWN: f64 = 0.5;
/// No job puts the next off by this many seconds more than it would at the floor, since that cannot be taken back.
const MOST_EXTRA_SECONDS: f64 = 0.5;
/// Each try of a higher pace costs clients a bad second, so none follows this soon on a window in which they were affected.
const CALM_BEFORE_STEP_UP: Duration = Duration::from_secs(5);
/// Starts that were due while the controller was busy or asleep are made up for, this far back.
const CATCH_UP: Duration = TICK.saturating_mul(3);

/// Requests that take longer at the gateway are slow. The goals at the client are 10 ms and 20 ms.
const SLOW_READ: Duration = Duration::from_micros(8192);
const SLOW_WRITE: Duration = Duration::from_micros(16_384);
/// This share of slow requests is half of what the goal for the 99th percentile allows.
const HARMLESS_SLOW_SHARE: f64 = 0.005;
/// A load that misses that goal by itself may have this many times its usual slow requests.
const HARMLESS_SLOW_GROWTH: f64 = 1.2;
/// The mean latency may be this many times the usual one, and this many seconds more.
const HARMLESS_MEAN: (f64, f64) = (1.5, 0.0002);
/// In a window with few requests, this many seconds of waiting in all are put down to chance.
const CHANCE_SECONDS: f64 = 0.03;
/// The usual latency is that of this many windows.
const REMEMBERED_WINDOWS: usize = 40;

/// A summary of the reads, or of the writes, in one window.
#[derive(Clone, Copy, Default)]
struct Requests {
    count: f64,
    slow: f64,
    seconds: f64,
}

impl Requests {
    fn of(histogram: &Histogram, slow_after: Duration) -> Self {
        let slow: f64 =
            histogram.buckets().filter(|&(end, _)| end > slow_after).map(|(_, count)| count as f64).sum();
        Self { count: histogram.count() as f64, slow, seconds: histogram.total().as_secs_f64() }
    }

    fn are_worse_than(self, usual: &Usual) -> bool {
        let usual_slow_share = usual.median(|window| window.slow).unwrap_or(0.0);
        let harmless_slow = self.count * HARMLESS_SLOW_SHARE.max(HARMLESS_SLOW_GROWTH * usual_slow_share);
        let harmless_mean =
            usual.median(|window| window.seconds).map(|mean| HARMLESS_MEAN.0 * mean + HARMLESS_MEAN.1);
        let by_chance = 2.0 * harmless_slow.sqrt() + 1.0;
        self.slow > harmless_slow + by_chance
            || harmless_mean.is_some_and(|mean| self.seconds > self.count * mean + CHANCE_SECONDS)
    }
}

/// The last windows with requests in which nothing was degraded.
#[derive(Default)]
struct Usual(VecDeque<Requests>);

impl Usual {
    fn remember(&mut self, window: Requests) {
        if window.count > 0.0 {
            self.0.push_front(window);
            self.0.truncate(REMEMBERED_WINDOWS);
        }
    }

    /// Returns a figure for each request. A mean would not do, because a node has been dead for a few windows before
    /// anything counts as degraded, and those are the worst that clients ever have.
    fn median(&self, total_of: fn(&Requests) -> f64) -> Option<f64> {
        let mut figures: Vec<_> = self.0.iter().map(|window| total_of(window) / window.count).collect();
        figures.sort_unstable_by(f64::total_cmp);
        figures.get(figures.len() / 2).copied()
    }
}

pub struct Pace {
    /// The pace that clients have borne, and the one that the bound needs, as multiples of the floor. The higher counts.
    speed: f64,
    pub least_speed: f64,
    affected_until: Instant,
    next_start: Instant,
    /// Whether a job is waiting for `next_start`, and whether one has in this window.
    is_holding_back: bool,
    has_held_back: bool,
    clients_until: Instant,
    /// When the window began, and the totals then.
    window_start: Option<(Instant, Latencies)>,
    client_requests: u64,
    /// What reads and writes were like while nothing was degraded.
    usual: [Usual; 2],
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            speed: 0.0,
            least_speed: 1.0,
            affected_until: Instant::default(),
            next_start: Instant::default(),
            is_holding_back: false,
            has_held_back: false,
            clients_until: Instant::default(),
            window_start: None,
            client_requests: 0,
            usual: Default::default(),
        }
    }
}

impl Pace {
    /// Takes the cell's running totals of clients' requests and of their latencies.
    pub fn observe(&mut self, now: Instant, client_requests: u64, latencies: &Latencies, is_degraded: bool) {
        if std::mem::replace(&mut self.client_requests, client_requests) != client_requests {
            self.clients_until = now + CLIENTS_LINGER;
        }
        if self.window_start.as_ref().is_some_and(|(began, _)| now - *began < WINDOW) {
            return;
        }
        let Some((_, before)) = self.window_start.replace((now, latencies.clone())) else { return };
        let window = latencies.since(&before);
        let recent = [Requests::of(&window.reads, SLOW_READ), Requests::of(&window.writes, SLOW_WRITE)];
        let has_held_back = std::mem::take(&mut self.has_held_back);
        if !is_degraded {
            self.usual.iter_mut().zip(recent).for_each(|(usual, recent)| usual.remember(recent));
            (self.speed, self.is_holding_back, self.next_start) = (0.0, false, now);
        } else if recent.iter().zip(&self.usual).any(|(recent, usual)| recent.are_worse_than(usual)) {
            (self.speed, self.affected_until) = (self.speed * STEP_DOWN, now + CALM_BEFORE_STEP_UP);
        } else if has_held_back && now >= self.affected_until {
            self.speed = self.speed.max(self.least_speed) + STEP_UP;
        }
    }

    pub fn has_clients(&self, now: Instant) -> bool {
        now < self.clients_until
    }

    pub fn is_holding_back(&self) -> bool {
        self.is_holding_back
    }

    /// Returns how long the next repair may have to wait on account of those before it.
    pub fn delay(&self, now: Instant) -> Duration {
        self.next_start - now
    }

    /// Whether a repair that is ready may start now.
    pub fn admits(&mut self, now: Instant) -> bool {
        let is_due = !self.has_clients(now) || self.next_start <= now;
        self.is_holding_back |= !is_due;
        self.has_held_back |= !is_due;
        is_due
    }

    /// Notes that no more repairs could start just now for other reasons. That time is not made up for in a burst.
    pub fn note_nothing_to_start(&mut self) {
        self.is_holding_back = false;
    }

    /// Counts a job that would keep all of the cell's spindles busy for `cell_seconds`. Returns the time by which it
    /// has put off the next one.
    pub fn charge(&mut self, now: Instant, cell_seconds: f64, urgency: Urgency) -> Duration {
        if !self.has_clients(now) {
            return Duration::ZERO;
        }
        let least = if urgency == Urgency::Urgent { 1.0 } else { self.least_speed };
        let at_floor = cell_seconds / urgency.floor();
        let gap =
            Duration::from_secs_f64((at_floor / self.speed.max(least)).min(at_floor + MOST_EXTRA_SECONDS));
        let behind =
            if self.is_holding_back { (now - self.next_start).min(CATCH_UP) } else { Duration::ZERO };
        self.next_start = earlier_by(now, behind) + gap;
        gap
    }

    /// Takes back the charge for a job that failed, so that failures do not slow the other repairs.
    pub fn refund(&mut self, gap: Duration) {
        self.next_start = earlier_by(self.next_start, gap);
    }
}

fn earlier_by(at: Instant, time: Duration) -> Instant {
    Instant(at.0.saturating_sub(time.as_nanos() as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A cell whose clients make 10,000 reads a second.
    #[derive(Default)]
    struct Bench {
        pace: Pace,
        now: Instant,
        latencies: Latencies,
    }

    impl Bench {
        /// Runs with jobs always ready, and returns the part of the spindles' time that they got in the last second.
        /// `read_micros` gives the latency of each of a tick's reads, from the part that they got in the tick before.
        fn run(
            &mut self,
            seconds: u32,
            urgency: Option<Urgency>,
            read_micros: impl Fn(u32, f64) -> u64,
        ) -> f64 {
            const JOB_SECONDS: f64 = 0.0005;
            let mut parts = vec![0.0];
            for _ in 0..10 * seconds {
                self.now += TICK;
                for nth in 0..1000 {
                    self.latencies
                        .reads
                        .record(Duration::from_micros(read_micros(nth, parts[parts.len() - 1])));
                }
                self.pace.observe(self.now, self.latencies.reads.count(), &self.latencies, urgency.is_some());
                let mut jobs = 0.0;
                while let Some(urgency) = urgency.filter(|_| self.pace.admits(self.now)) {
                    self.pace.charge(self.now, JOB_SECONDS, urgency);
                    jobs += 1.0;
                }
                parts.push(jobs * JOB_SECONDS / TICK.as_secs_f64());
            }
            parts.iter().rev().take(10).sum::<f64>() / 10.0
        }
    }

    #[test]
    fn however_much_clients_suffer_repair_keeps_its_floor_and_no_more() {
        for urgency in [Urgency::Normal, Urgency::Urgent] {
            let part = Bench::default().run(10, Some(urgency), |_, _| 50_000);
            assert!((part - urgency.floor()).abs() < 0.002, "{part}");
        }
    }

    #[test]
    fn repair_goes_below_its_floor_where_the_bound_allows_unless_it_is_urgent() {
        for (urgency, speed) in [(Urgency::Normal, 0.6), (Urgency::Urgent, 1.0)] {
            let mut bench = Bench::default();
            bench.pace.least_speed = 0.6;
            let part = bench.run(10, Some(urgency), |_, _| 50_000);
            assert!((part - speed * urgency.floor()).abs() < 0.002, "{part}");
        }
    }

    #[test]
    fn repair_speeds_up_while_clients_feel_nothing_even_if_they_were_slow_before() {
        for slow_reads in [0, 200] {
            let mut bench = Bench::default();
            let as_usual = |nth, _| if nth < slow_reads { 12_000 } else { 300 };
            bench.run(5, None, as_usual);
            assert!(bench.run(20, Some(Urgency::Normal), as_usual) > 1.0);
        }
    }

    #[test]
    fn the_bad_second_before_a_loss_is_noticed_does_not_pass_for_the_usual() {
        let (mut bench, with_slow) =
            (Bench::default(), |slow| move |nth, _| if nth < slow { 12_000 } else { 300 });
        bench.run(20, None, with_slow(5));
        bench.run(1, None, |nth, _| if nth < 150 { 100_000 } else { 300 });
        let part = bench.run(10, Some(Urgency::Normal), with_slow(10));
        assert!((part - Urgency::Normal.floor()).abs() < 0.002, "{part}");
    }

    #[test]
    fn repair_stays_below_the_pace_at_which_fast_reads_begin_to_queue() {
        let mut bench = Bench::default();
        let queueing = |_, part| if part > 0.6 { 2000 } else { 300 };
        bench.run(5, None, queueing);
        assert!((0..60).all(|_| bench.run(1, Some(Urgency::Urgent), queueing) < 0.67));
    }

    #[test]
    fn without_clients_nothing_is_held_back() {
        let (mut pace, now) = (Pace::default(), Instant(1));
        pace.charge(now, 100.0, Urgency::Normal);
        assert!(pace.admits(now));
    }
}

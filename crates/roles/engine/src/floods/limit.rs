//! Decides the rate limit of each flood. The limit falls while quiet volumes are delayed, and rises slowly
//! otherwise. Nothing here does I/O.
//!
//! Rates are in bytes a second to and from nodes, so a write counts once for each copy.

use std::iter::Sum;
use std::time::Duration;

use weir_host::Instant;

/// Shards report at different moments, so this is a little less than the time between one shard's reports.
const BETWEEN_STEPS: Duration = Duration::from_millis(240);
/// The path is congested if more than one quiet request in this many is delayed, and more than just one.
const QUIET_PER_DELAYED: u32 = 20;
const DECREASE: f64 = 0.88;
/// The limit begins at the heaviest flood's rate, and the others take up what that one gives up. So while a limit has
/// not helped yet, it falls twice as fast.
const FAST_DECREASE: f64 = DECREASE * DECREASE;
const INCREASE: f64 = 1.01;
/// After this many steps in a row without congestion, the limit rises faster, since more room has probably appeared.
const STEPS_UNTIL_FAST_INCREASE: u32 = 40;
const FAST_INCREASE: f64 = 1.1;
/// The floods together keep at least this much of what they had. Delays that outlast that have some other cause.
const LEAST_SHARE_KEPT: f64 = 2.0 / 3.0;
/// A limit that has been as low as it may go for this many steps, with the quiet volumes no better off, is of no use.
/// Even a long queue has drained by then.
const STEPS_UNTIL_USELESS: u32 = 12;
/// After that the floods are left alone for this long.
const LEFT_ALONE_FOR: Duration = Duration::from_secs(30);
/// A limit that no flood comes near is lifted.
const NEEDLESS_BELOW: f64 = 0.6;

/// The recent traffic of some volumes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Report {
    pub floods: u32,
    /// The rate of all floods together, and of the heaviest.
    pub total_rate: f64,
    pub heaviest_rate: f64,
    pub quiet_requests: u32,
    pub delayed_requests: u32,
}

impl Report {
    fn delayed_share(&self) -> f64 {
        f64::from(self.delayed_requests) / f64::from(self.quiet_requests.max(1))
    }
}

impl Sum for Report {
    fn sum<I: Iterator<Item = Self>>(reports: I) -> Self {
        reports.fold(Self::default(), |sum, report| Self {
            floods: sum.floods + report.floods,
            total_rate: sum.total_rate + report.total_rate,
            heaviest_rate: sum.heaviest_rate.max(report.heaviest_rate),
            quiet_requests: sum.quiet_requests + report.quiet_requests,
            delayed_requests: sum.delayed_requests + report.delayed_requests,
        })
    }
}

#[derive(Default)]
pub struct RateLimit {
    in_force: Option<InForce>,
    heaviest_rate: f64,
    last_total_rate: f64,
    stepped_at: Instant,
    left_alone_until: Instant,
}

#[derive(Clone, Copy)]
struct InForce {
    rate: f64,
    /// The most that the floods have moved together, since just before the limit began.
    best_total_rate: f64,
    calm_steps: u32,
    /// The share of quiet requests that were delayed before the limit, and for how many steps it has failed to halve that.
    delayed_share_before: f64,
    useless_steps: u32,
}

impl RateLimit {
    pub fn heaviest_rate(&self) -> f64 {
        self.heaviest_rate
    }

    /// Takes the latest report on all of the gateway's volumes, and returns the limit if there is one.
    pub fn review(&mut self, report: Report, now: Instant) -> Option<f64> {
        if now - self.stepped_at >= BETWEEN_STEPS {
            self.in_force = self.after(report).filter(|_| now >= self.left_alone_until);
            if self.in_force.take_if(|limit| limit.useless_steps >= STEPS_UNTIL_USELESS).is_some() {
                self.left_alone_until = now + LEFT_ALONE_FOR;
            }
            (self.heaviest_rate, self.stepped_at) = (report.heaviest_rate, now);
            self.last_total_rate = report.total_rate;
        }
        self.in_force.map(|limit| limit.rate)
    }

    fn after(&self, report: Report) -> Option<InForce> {
        let Report { floods, total_rate, heaviest_rate, quiet_requests, delayed_requests } = report;
        let is_congested = delayed_requests > (quiet_requests / QUIET_PER_DELAYED).max(1);
        let unlimited = InForce {
            rate: heaviest_rate,
            // One step alone counts only if there was none before it.
            best_total_rate: if self.last_total_rate > 0.0 { 0.0 } else { total_rate },
            calm_steps: 0,
            delayed_share_before: report.delayed_share(),
            useless_steps: 0,
        };
        let mut limit = self.in_force.or(is_congested.then_some(unlimited)).filter(|_| floods > 0)?;
        // Behind a long queue answers come in bursts, so one step may count far more than the path carries.
        limit.best_total_rate = limit.best_total_rate.max(total_rate.min(self.last_total_rate));
        let was_congested = self.in_force.is_some() && limit.calm_steps == 0;
        limit.calm_steps = if is_congested { 0 } else { limit.calm_steps + 1 };
        let least_total_rate = LEAST_SHARE_KEPT * limit.best_total_rate;
        let is_lowest = total_rate * DECREASE < least_total_rate;
        let has_helped = report.delayed_share() < limit.delayed_share_before / 2.0;
        limit.useless_steps = if has_helped { 0 } else { limit.useless_steps + u32::from(is_lowest) };
        limit.rate = match limit.calm_steps {
            0 if is_lowest => limit.rate,
            0 if was_congested && !has_helped => {
                let rate = limit.rate.min(heaviest_rate) * FAST_DECREASE.max(least_total_rate / total_rate);
                // While a queue drains, the floods are answered faster than they may send.
                rate.max(least_total_rate / f64::from(floods)).min(limit.rate)
            }
            0 => limit.rate.min(heaviest_rate) * DECREASE,
            1..STEPS_UNTIL_FAST_INCREASE if quiet_requests > 0 => limit.rate * INCREASE,
            _ => limit.rate * FAST_INCREASE,
        };
        Some(limit).filter(|limit| is_congested || heaviest_rate > NEEDLESS_BELOW * limit.rate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two floods share a path that carries 1,000. Returns what they move at each step.
    fn run(limit: &mut RateLimit, steps: std::ops::Range<u32>, is_delayed: impl Fn(f64) -> bool) -> Vec<f64> {
        let step = |nth| {
            let each = limit.in_force.map_or(500.0, |limit| limit.rate.min(500.0));
            let delayed_requests = if is_delayed(2.0 * each) { 50 } else { 0 };
            let report = Report {
                // A further volume passes for a flood now and then.
                floods: 2 + nth % 2,
                total_rate: 2.0 * each,
                heaviest_rate: each,
                quiet_requests: 100,
                delayed_requests,
            };
            limit.review(report, Instant(0) + BETWEEN_STEPS * (nth + 1));
            2.0 * each
        };
        steps.map(step).collect()
    }

    #[test]
    fn floods_are_kept_a_little_below_what_the_path_carries() {
        let moved = run(&mut RateLimit::default(), 0..200, |total| total > 950.0);
        assert!(moved.iter().filter(|&&total| total > 950.0).count() < 20, "{moved:?}");
        assert!(moved.iter().sum::<f64>() / 200.0 > 850.0, "{moved:?}");
    }

    #[test]
    fn delays_of_another_cause_cost_floods_a_third_at_most_and_not_for_long() {
        let moved = run(&mut RateLimit::default(), 0..1000, |_| true);
        assert!(moved.iter().all(|&total| total > 666.0));
        assert!(moved.iter().sum::<f64>() / 1000.0 > 950.0, "{moved:?}");
    }

    #[test]
    fn one_burst_of_answers_does_not_pass_for_what_the_floods_had() {
        let limit = &mut RateLimit::default();
        run(limit, 0..1, |_| true);
        let burst = Report { floods: 2, total_rate: 1500.0, heaviest_rate: 750.0, ..Report::default() };
        limit.review(burst, Instant(0) + BETWEEN_STEPS * 2);
        let moved = run(limit, 2..8, |total| total > 800.0);
        assert!(moved.last() < Some(&800.0), "{moved:?}");
    }

    /// Four floods fill a path that carries 600. Answers come in bursts, so one of them always seems to have half of it.
    #[test]
    fn floods_that_take_up_each_other_s_room_are_soon_held_back_and_keep_their_share() {
        let (limit, mut rate) = (&mut RateLimit::default(), f64::MAX);
        for step in 1..=5 {
            let report = Report {
                floods: 4,
                total_rate: f64::min(4.0 * rate, 600.0),
                heaviest_rate: rate.min(300.0),
                quiet_requests: 100,
                delayed_requests: 100,
            };
            rate = limit.review(report, Instant(0) + BETWEEN_STEPS * step).unwrap();
        }
        assert!((399.0..480.0).contains(&(4.0 * rate)), "each may move {rate}");
    }

    #[test]
    fn the_limit_is_lifted_once_the_delays_have_ended() {
        let limit = &mut RateLimit::default();
        run(limit, 0..8, |_| true);
        assert!(limit.in_force.is_some());
        run(limit, 8..70, |_| false);
        assert!(limit.in_force.is_none());
    }
}

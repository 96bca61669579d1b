//! How fast the cell's data has been growing, and when that will fill it. `journal/watching.md` has the reasons.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_core::compat::Gate;

const HOUR: u32 = 3600;
const DAY: u32 = 24 * HOUR;
const KEPT_SECONDS: u32 = 14 * DAY;
/// Each row has the least and the most history that is looked at, and how far ahead its trend is believed.
const TRENDS: [(u32, u32, u32); 3] =
    [(2 * HOUR, 6 * HOUR, DAY), (DAY, 2 * DAY, 7 * DAY), (4 * DAY, KEPT_SECONDS, 42 * DAY)];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Growth {
    gate: Gate<10>,
    /// The live raw bytes at every hour of the [cell's clock](crate::clock), which is in seconds. The oldest comes first.
    samples: Vec<(u32, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Forecast {
    pub full_in: Duration,
    pub bytes_per_day: u64,
}

impl Default for Growth {
    fn default() -> Self {
        Self { gate: Gate::ALWAYS, samples: Vec::new() }
    }
}

impl Growth {
    pub fn wants_sample(&self, now: u32) -> bool {
        now.saturating_sub(self.samples.last().map_or(0, |&(at, _)| at)) >= HOUR
    }

    pub fn add_sample(&mut self, now: u32, live_bytes: u64) {
        self.samples.retain(|&(at, _)| now.saturating_sub(at) <= KEPT_SECONDS);
        self.samples.push((now, live_bytes));
    }

    /// Returns the soonest time at which a trend that is believed so far ahead uses up the room.
    pub fn forecast(&self, room_bytes: u64) -> Option<Forecast> {
        let forecast = |(least, most, horizon): (u32, u32, u32)| {
            let per_second = self.steady_rate(least, most).filter(|&rate| rate > 0.0)?;
            let seconds = Some(room_bytes as f64 / per_second).filter(|&seconds| seconds < horizon.into())?;
            let bytes_per_day = (per_second * f64::from(DAY)) as u64;
            Some(Forecast { full_in: Duration::from_secs(seconds as u64), bytes_per_day })
        };
        TRENDS.into_iter().filter_map(forecast).min_by_key(|forecast| forecast.full_in)
    }

    /// Returns the rate in the slower half of the time, so that one import is no trend.
    fn steady_rate(&self, least: u32, most: u32) -> Option<f64> {
        let last = *self.samples.last()?;
        let recent =
            &self.samples[self.samples.partition_point(|&(at, _)| last.0.saturating_sub(at) > most)..];
        let (first, middle) = (*recent.first()?, recent[recent.len() / 2]);
        let rate = |from: (u32, u64), to: (u32, u64)| {
            (to.1 as f64 - from.1 as f64) / f64::from(to.0.saturating_sub(from.0).max(1))
        };
        (last.0.saturating_sub(first.0) >= least).then(|| rate(first, middle).min(rate(middle, last)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn days_left(hours: u32, room_bytes: u64, bytes_at: impl Fn(u64) -> u64) -> Option<u64> {
        let mut growth = Growth::default();
        (1..=hours).for_each(|hour| growth.add_sample(hour * HOUR, bytes_at(hour.into())));
        assert!(growth.samples.len() <= 337);
        growth.forecast(room_bytes).map(|forecast| (forecast.full_in.as_secs() + 60) / u64::from(DAY))
    }

    #[test]
    fn steady_growth_is_warned_of_six_weeks_ahead() {
        let left = |days: u64| days_left(30 * 24, days * 24_000, |hour| hour * 1000);
        assert_eq!([50, 41, 3].map(left), [None, Some(41), Some(3)]);
    }

    #[test]
    fn a_short_history_is_believed_only_for_the_near_future() {
        let left = |(hours, days): (u32, u64)| days_left(hours, days * 24_000 + 12_000, |hour| hour * 1000);
        assert_eq!(
            [(1, 0), (3, 0), (3, 5), (30, 5), (30, 20)].map(left),
            [None, Some(0), None, Some(5), None]
        );
    }

    #[test]
    fn one_import_and_a_nightly_rise_and_fall_are_no_trend() {
        for import_at in [10, 200, 330, 335] {
            assert_eq!(days_left(336, 1000, |hour| if hour < import_at { 0 } else { 1 << 40 }), None);
        }
        for hours in 336..360 {
            assert_eq!(days_left(hours, 100_000, |hour| hour % 24 * 1000), None);
        }
    }
}

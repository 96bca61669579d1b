//! Estimates how long a cell's nodes usually take, and so how long to wait for one.

use std::cell::Cell;
use std::time::Duration;

/// The timeout is never shorter, because a hypervisor may take a core away for nearly this long.
const SHORTEST_TIMEOUT: Duration = Duration::from_millis(50);
const LONGEST_TIMEOUT: Duration = Duration::from_millis(400);
/// An append is late after this part of the timeout, but always in time to detect a frozen node within 50 ms.
const LATE_AFTER_SHARE: f32 = 0.4;
const LATE_AT_THE_LATEST: Duration = Duration::from_millis(30);

/// The mean and the deviation of the time that appends take, in seconds.
#[derive(Default)]
pub(super) struct RttEstimator(Cell<(f32, f32)>);

impl RttEstimator {
    /// The averages span a few hundred appends, so that one hiccup does not make us slow to notice a failure.
    const GAIN: f32 = 1.0 / 256.0;

    pub fn note_append(&self, took: Duration) {
        let (mean, deviation) = self.0.get();
        let error = took.as_secs_f32() - mean;
        self.0.set((mean + Self::GAIN * error, deviation + Self::GAIN * (error.abs() - deviation)));
    }

    /// The timeout stretches when everything is slow, so that an overload is not taken for a failure.
    pub fn timeout(&self) -> Duration {
        let (mean, deviation) = self.0.get();
        Duration::from_secs_f32(2.0 * mean + 8.0 * deviation).clamp(SHORTEST_TIMEOUT, LONGEST_TIMEOUT)
    }

    pub fn late_after(&self) -> Duration {
        self.timeout().mul_f32(LATE_AFTER_SHARE).min(LATE_AT_THE_LATEST)
    }

    /// A node with a backlog answers some append at least this often.
    pub fn stalled_after(&self) -> Duration {
        self.timeout() * 3
    }
}

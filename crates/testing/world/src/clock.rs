//! A process's own idea of the time.

use std::time::Duration;

use weir_host::Instant;

use crate::kernel::Kernel;

const MILLION: u128 = 1_000_000;
const MAX_OFFSET_SECONDS: u64 = 1_000_000;

#[derive(Clone, Copy, Debug, Default)]
pub struct Clock {
    /// What the clock read when the world began.
    pub offset: Duration,
    /// How much faster than true time it runs, in parts per million.
    pub drift_ppm: i32,
}

impl Clock {
    pub(crate) fn random(kernel: &Kernel) -> Self {
        let bound = kernel.conditions.borrow().max_drift_ppm;
        Self {
            offset: Duration::from_secs(kernel.pick(0..=MAX_OFFSET_SECONDS)),
            drift_ppm: kernel.pick(-bound..=bound),
        }
    }

    pub(crate) fn reading_at(&self, true_time: Instant) -> Instant {
        Instant((u128::from(true_time.0) * self.rate() / MILLION) as u64) + self.offset
    }

    /// Returns the first true time at which the clock shows at least `reading`.
    pub(crate) fn true_time_of(&self, reading: Instant) -> Instant {
        let run = (reading - (Instant(0) + self.offset)).as_nanos();
        Instant(u64::try_from((run * MILLION).div_ceil(self.rate())).unwrap_or(u64::MAX))
    }

    fn rate(&self) -> u128 {
        MILLION.saturating_add_signed(self.drift_ppm.into()).max(1)
    }
}

//! Exponential back-off: how long to pause before trying again.

use std::time::Duration;

/// Pauses that double, up to a limit.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    pub first: Duration,
    pub longest: Duration,
}

impl Backoff {
    /// Returns the length of the next pause, given how many `earlier` ones there have been.
    pub fn after(self, earlier: u32) -> Duration {
        self.first.saturating_mul(2u32.saturating_pow(earlier)).min(self.longest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_double_up_to_the_longest_and_stay_there() {
        let backoff = Backoff { first: Duration::from_millis(2), longest: Duration::from_millis(10) };
        let pauses = [0, 1, 2, 3, 32, u32::MAX].map(|earlier| backoff.after(earlier).as_millis());
        assert_eq!(pauses, [2, 4, 8, 10, 10, 10]);
    }
}

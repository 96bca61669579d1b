//! Says in the log that something keeps failing, for any loop that tries until it succeeds.
//!
//! A failure that passes within seconds, as in a failover, is not logged. One that lasts is logged soon, then more and
//! more rarely, and once more when it ends.

use std::cell::RefCell;
use std::fmt::Display;
use std::time::Duration;

use crate::{Backoff, Instant};

const WARN_AFTER: Duration = Duration::from_secs(3);
const WARN_AGAIN: Backoff = Backoff { first: Duration::from_secs(30), longest: Duration::from_secs(600) };
/// Failures that are further apart, with no try between them, do not show that anything has lasted.
const SEPARATE_AFTER: Duration = Duration::from_secs(60);

/// It holds no memory while all is well.
#[derive(Default)]
pub struct Outage(RefCell<Option<Box<Failures>>>);

struct Failures {
    first_at: Instant,
    last_at: Instant,
    last_error: String,
    next_warning: Instant,
    warnings: u32,
    /// What the last warning has said.
    problem: String,
}

impl Outage {
    /// Notes a try that has failed, and returns whether that was logged. The `problem` says what cannot be done, and with
    /// whom.
    pub fn note_failure(&self, now: Instant, problem: impl Display, error: impl Display) -> bool {
        let mut failures = self.0.borrow_mut();
        failures.take_if(|it| it.warnings == 0 && now - it.last_at > SEPARATE_AFTER);
        let failures = failures.get_or_insert_with(|| {
            let (last_error, problem) = Default::default();
            let next_warning = now + WARN_AFTER;
            Box::new(Failures { first_at: now, last_at: now, last_error, next_warning, warnings: 0, problem })
        });
        (failures.last_at, failures.last_error) = (now, error.to_string());
        if now < failures.next_warning {
            return false;
        }
        failures.next_warning = now + WARN_AGAIN.after(failures.warnings);
        (failures.warnings, failures.problem) = (failures.warnings.saturating_add(1), problem.to_string());
        tracing::warn!(%error, for_seconds = (now - failures.first_at).as_secs(), "{problem}");
        true
    }

    /// Notes a try that has worked, and returns whether that was logged.
    pub fn note_success(&self, now: Instant) -> bool {
        let Some(failures) = self.0.take().filter(|it| it.warnings > 0) else { return false };
        let after_seconds = (now - failures.first_at).as_secs();
        tracing::info!(after_seconds, "this has ended: {}", failures.problem);
        true
    }

    /// Returns the error of the last try, if that has failed.
    pub fn last_error(&self) -> Option<String> {
        self.0.borrow().as_ref().map(|it| it.last_error.clone())
    }

    /// Whether it has lasted long enough to be logged.
    pub fn has_lasted(&self) -> bool {
        self.0.borrow().as_ref().is_some_and(|it| it.warnings > 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Instant {
        Instant::default() + Duration::from_secs(seconds)
    }

    fn logged(outage: &Outage, seconds: impl IntoIterator<Item = u64>) -> Vec<u64> {
        seconds.into_iter().filter(|&second| outage.note_failure(at(second), "no way", "refused")).collect()
    }

    #[test]
    fn a_failure_that_lasts_is_logged_soon_then_rarely_and_when_it_ends() {
        let outage = Outage::default();
        assert_eq!(logged(&outage, 0..2200), [3, 33, 93, 213, 453, 933, 1533, 2133]);
        assert_eq!(outage.last_error().as_deref(), Some("refused"));
        assert!(outage.note_success(at(2200)) && !outage.note_success(at(2201)));
        assert_eq!(logged(&outage, 2202..2210), [2205]);
    }

    #[test]
    fn failures_that_pass_or_are_far_apart_are_not_logged() {
        let outage = Outage::default();
        assert_eq!(logged(&outage, 0..3), []);
        assert!(!outage.note_success(at(3)));
        assert_eq!(logged(&outage, [4, 100, 200]), []);
    }
}

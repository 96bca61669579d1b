//! How slowly repair may go and still keep the bound that was first stated. It does no I/O.
//!
//! A bound counts on less than the floor, and on rebuilding extents that guests will have overwritten by then. The time that
//! this leaves over is spent on clients who feel the repair. It is never borrowed for long: once the rest of the work needs all the
//! time that is left, repair is back at its floor.

use std::time::Duration;

use weir_host::Instant;

/// The rest of the work is never stretched to more than this many times its promise, so a bound still falls as repair gains.
const MOST_STRETCH: u32 = 2;
/// Repair begins at this part of its pace, while the cache is recovering from the loss and nodes are finding memory for their jobs.
const FIRST_PART: f64 = 0.4;
/// It has its whole pace after this long, or after half of its time.
const LONGEST_RAMP: Duration = Duration::from_secs(10);
/// The floor is an eighth faster than a promise counts on, and so makes up for this much.
const MOST_BEHIND: f64 = 1.1;
/// The last job should begin this much sooner than it must.
const MARGIN: Duration = Duration::from_secs(1);

/// What is left to do.
#[derive(Clone, Copy)]
pub struct Work {
    /// How long it is until repairs can begin.
    pub wait: Duration,
    /// How long they take after that however busy clients are, and the part of that which is for the last job.
    pub promise: Duration,
    pub last_job: Duration,
    /// How long it takes to start them all at the floor.
    pub at_floor: Duration,
}

/// It begins when something is degraded, and is dropped when nothing is.
pub struct Schedule {
    /// This only ever moves to an earlier time.
    due: Instant,
    ramp: Duration,
    began: Option<Instant>,
}

impl Schedule {
    pub fn new(now: Instant, work: Work) -> Self {
        Self { due: now + work.wait + work.promise, ramp: LONGEST_RAMP.min(work.promise / 2), began: None }
    }

    /// Returns how long the work may take from now on.
    pub fn time_for(&mut self, now: Instant, work: Work) -> Duration {
        self.due = self.due.min(now + work.wait + MOST_STRETCH * work.promise);
        (self.due - now).max(work.wait + work.promise)
    }

    pub fn note_start(&mut self, now: Instant) {
        self.began.get_or_insert(now);
    }

    /// Returns the slowest pace that will do, as a part of the floor.
    pub fn least_speed(&self, now: Instant, work: Work) -> f64 {
        let left = (self.due - now).saturating_sub(work.wait);
        if work.promise > left.mul_f64(MOST_BEHIND) {
            return 1.0;
        }
        let even = work.at_floor.div_duration_f64(left.saturating_sub(work.last_job + MARGIN)).min(1.0);
        let risen = self.began.map_or(0.0, |began| (now - began).div_duration_f64(self.ramp).min(1.0));
        even * (FIRST_PART + (1.0 - FIRST_PART) * risen)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(500);

    /// Repairs as slowly as allowed, while guests overwrite this part of what is left each second. Checks every time that is stated,
    /// and returns the highest speed and the part of the first time that it took.
    fn slowest(seconds_at_floor: f64, overwritten: f64) -> (f64, f64) {
        let work = |left: f64| {
            let (last_job, at_floor) = (Duration::from_secs(1), Duration::from_secs_f64(left));
            Work { wait: Duration::ZERO, promise: at_floor.mul_f64(1.125) + last_job, last_job, at_floor }
        };
        let (mut now, mut left, mut highest, mut dues) = (Instant(0), seconds_at_floor, 0f64, Vec::new());
        let mut schedule = Schedule::new(now, work(left));
        schedule.note_start(now);
        while left > 0.0 {
            dues.push(now + schedule.time_for(now, work(left)));
            let speed = schedule.least_speed(now, work(left));
            left -= (speed + overwritten * left) * STEP.as_secs_f64();
            (now, highest) = (now + STEP, highest.max(speed));
        }
        assert!(dues.iter().all(|&due| now <= due), "it ended at {now:?}");
        (highest, now.0 as f64 / dues[0].0 as f64)
    }

    #[test]
    fn every_stated_time_is_kept_and_what_it_leaves_over_is_spent() {
        for (seconds, overwritten) in [(2.0, 0.0), (20.0, 0.0), (20.0, 0.04), (20.0, 0.3), (20_000.0, 0.0)] {
            assert!(slowest(seconds, overwritten).0 <= 1.0);
        }
        let (highest, part) = slowest(20.0, 0.04);
        assert!(highest < 0.8 && part > 0.85, "{highest}, {part}");
    }

    #[test]
    fn more_work_than_was_planned_for_goes_at_the_floor_and_gets_its_own_time() {
        let [one, ten, thirty] = [1, 10, 30].map(Duration::from_secs);
        let work = Work { wait: Duration::ZERO, promise: ten, last_job: one, at_floor: one };
        let (mut schedule, more) = (Schedule::new(Instant(0), work), Work { promise: thirty, ..work });
        assert_eq!(
            (schedule.time_for(Instant(0), more), schedule.least_speed(Instant(0), more)),
            (thirty, 1.0)
        );
    }
}

//! Measures how fast repair has been going lately, for an estimate of when it will end.

use std::time::Duration;

/// The parts of the spindles' time that repair is expected to get before anything has been measured. With clients it
/// gets something between its floor and nearly all, so the guess is within a factor of two of both.
const GUESS_WITH_CLIENTS: f64 = 0.4;
const GUESS_WITHOUT_CLIENTS: f64 = 0.75;
/// The guess counts for as much as a measurement of this length.
const GUESS_SECONDS: f64 = 2.0;
/// The past fades over this time and a tenth of the repair's age, so that a long repair's estimate is steady.
const MEMORY_SECONDS: f64 = 10.0;

#[derive(Default)]
pub struct Progress {
    age_seconds: f64,
    /// The time for which jobs have run, and the time for which those that ended would have kept all spindles busy.
    recent_seconds: f64,
    recent_work: f64,
}

impl Progress {
    pub fn note_running_for(&mut self, time: Duration) {
        let kept = (-time.as_secs_f64() / (MEMORY_SECONDS + self.age_seconds / 10.0)).exp();
        self.age_seconds += time.as_secs_f64();
        self.recent_seconds = self.recent_seconds * kept + time.as_secs_f64();
        self.recent_work *= kept;
    }

    pub fn note_done(&mut self, cell_seconds: f64) {
        self.recent_work += cell_seconds;
    }

    /// Returns the part of all spindles' time that repair is getting.
    pub fn part_of_spindles(&self, has_clients: bool) -> f64 {
        let guess = if has_clients { GUESS_WITH_CLIENTS } else { GUESS_WITHOUT_CLIENTS };
        if self.recent_work == 0.0 {
            return guess;
        }
        (self.recent_work + guess * GUESS_SECONDS) / (self.recent_seconds + GUESS_SECONDS)
    }
}

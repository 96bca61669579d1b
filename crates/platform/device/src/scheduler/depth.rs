//! Finds out how many requests a slow device can work on at once.
//!
//! A spindle takes one, but a RAID set or a network disk has the same latency and takes many. Nothing tells them apart
//! while each is given one request at a time. So while requests are waiting, the depth is now and then doubled or halved
//! for a short trial, and the trial's depth is kept if the rate of completions says that it is the better one.

use std::time::Duration;

pub const MAX_DEPTH: u32 = 256;
/// A round is this many completions, and four for each request in flight. The rates of two rounds on one spindle then
/// differ by about 8%.
const ROUND_REQUESTS: u32 = 64;
/// Twice the depth must give this many times the rate to be taken up. A spindle that reorders its queue gains about 1.1.
const GAIN_TO_DEEPEN: f32 = 1.35;
/// A doubled depth is given up again if it gains less than this.
const GAIN_TO_STAY: f32 = 1.2;
/// Rounds are compared only if the mean costs of their requests are within this factor.
const SIMILAR_COSTS: f32 = 1.25;
/// Each trial that changes nothing doubles the rounds before the next, up to this many.
const MAX_ROUNDS_BETWEEN_TRIALS: u32 = 64;

pub struct Depth {
    kept: u32,
    trial: Option<Trial>,
    round: Round,
    rounds_since_trial: u32,
    rounds_between_trials: u32,
    tries_deeper_next: bool,
}

#[derive(Clone, Copy)]
struct Trial {
    depth: u32,
    /// The last round at the depth that is kept.
    baseline: Round,
}

#[derive(Clone, Copy, Default)]
struct Round {
    requests: u32,
    cost_bytes: u64,
    time: Duration,
}

impl Default for Depth {
    fn default() -> Self {
        Self {
            kept: 1,
            trial: None,
            round: Round::default(),
            rounds_since_trial: 0,
            rounds_between_trials: 1,
            tries_deeper_next: true,
        }
    }
}

impl Depth {
    pub fn kept(&self) -> u32 {
        self.kept
    }

    /// Returns the depth on trial, or the one that is kept if there is no trial.
    pub fn on_trial(&self) -> u32 {
        self.trial.map_or(self.kept, |trial| trial.depth)
    }

    /// Counts a request that has completed while others waited for room at [`Depth::on_trial`]. Its cost is its
    /// size, and more if it needed a seek.
    pub fn count(&mut self, cost_bytes: u64, service: Duration) {
        self.round.requests += 1;
        self.round.cost_bytes += cost_bytes;
        self.round.time += service;
        if self.round.requests < ROUND_REQUESTS + 4 * (self.on_trial() - 1) {
            return;
        }
        let round = std::mem::take(&mut self.round);
        match self.trial.take() {
            Some(trial) => self.end_trial(trial, round),
            None => self.begin_trial_if_due(round),
        }
    }

    fn begin_trial_if_due(&mut self, baseline: Round) {
        self.rounds_since_trial += 1;
        if self.rounds_since_trial >= self.rounds_between_trials {
            let is_deeper = self.kept == 1 || self.tries_deeper_next && self.kept < MAX_DEPTH;
            self.trial =
                Some(Trial { depth: if is_deeper { self.kept * 2 } else { self.kept / 2 }, baseline });
            self.rounds_since_trial = 0;
        }
    }

    fn end_trial(&mut self, Trial { depth, baseline }: Trial, round: Round) {
        let is_deeper = depth > self.kept;
        let is_better = match is_deeper {
            true => round.rate() > GAIN_TO_DEEPEN * baseline.rate(),
            false => baseline.rate() < GAIN_TO_STAY * round.rate(),
        };
        if is_better && round.is_like(baseline) {
            (self.kept, self.rounds_between_trials, self.tries_deeper_next) = (depth, 1, is_deeper);
        } else {
            self.rounds_between_trials = (2 * self.rounds_between_trials).min(MAX_ROUNDS_BETWEEN_TRIALS);
            self.tries_deeper_next = !is_deeper;
        }
    }
}

impl Round {
    fn rate(self) -> f32 {
        self.cost_bytes as f32 / self.time.as_secs_f32()
    }

    fn is_like(self, other: Self) -> bool {
        let [one, other] = [self, other].map(|round| round.cost_bytes as f32 / round.requests as f32);
        one <= SIMILAR_COSTS * other && other <= SIMILAR_COSTS * one
    }
}

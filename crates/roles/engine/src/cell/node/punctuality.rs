//! Decides whether a node keeps answering later than the others. Nothing here does I/O.
//!
//! An answer's *lag* is how long it came after that of another node which was asked at the same time. So a gateway that
//! is held up, or a cell that is slow everywhere, causes none. A node is *late* once it has lagged far more than the
//! others in several reviews, which come four times a second. One pause, however long, does not make it so.

use std::time::Duration;

/// A shorter lag makes no request slow, and counts as none.
const LEAST_LAG: Duration = Duration::from_millis(4);
/// A node that stops for 20 ms three times a second has this mean lag, and makes one request in thirty slow.
const LEAST_MEAN_LAG_SECONDS: f32 = 0.0005;
/// Where many nodes keep pausing, each has spells like that. Only one with this mean lag makes most of its requests slow.
const LEAST_MEAN_LAG_SECONDS_IF_UNSTEADY: f32 = 0.01;
/// To go around a node takes four reads for one, so that pays only if it lags far more than those do.
const TIMES_THE_OTHERS: f32 = 6.0;
/// The usual lag is an average over about two seconds.
const GAIN: f32 = 1.0 / 8.0;
/// A good review takes one mark away.
const MARKS_PER_BAD_REVIEW: u32 = 2;
const MARKS_TO_BE_LATE: u32 = 8;
/// A node is late until so many good reviews in a row. That doubles at each relapse, since a node that is late only
/// under load looks well while it is gone around.
const REVIEWS_TO_RETURN: u32 = 20;
const MAX_DOUBLINGS: u32 = 6;
const RELAPSES_FORGOTTEN_AFTER_REVIEWS: u32 = 2400;

/// The answers since the last review.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lags {
    answers: u32,
    total: Duration,
}

impl Lags {
    #[must_use]
    pub fn with(self, lag: Duration) -> Self {
        Self {
            answers: self.answers + 1,
            total: self.total + if lag < LEAST_LAG { Duration::ZERO } else { lag },
        }
    }

    fn mean_seconds(self) -> f32 {
        self.total.as_secs_f32() / self.answers.max(1) as f32
    }
}

/// What a node is measured against.
#[derive(Clone, Copy)]
pub struct Others {
    /// Their usual lag.
    pub seconds: f32,
    pub are_unsteady: bool,
}

/// The record of one node, for either reads or appends.
#[derive(Clone, Copy, Debug, Default)]
pub struct Punctuality {
    usual_seconds: f32,
    marks: u32,
    good_reviews: u32,
    times_late: u32,
    is_late: bool,
}

impl Punctuality {
    pub fn is_late(self) -> bool {
        self.is_late
    }

    pub fn is_in_doubt(self) -> bool {
        self.is_late || self.marks > 0
    }

    pub fn usual_seconds_with(self, own: Lags) -> f32 {
        self.usual_seconds + GAIN * (own.mean_seconds() - self.usual_seconds)
    }

    #[must_use]
    pub fn made_late(self) -> Self {
        Self {
            is_late: true,
            times_late: self.times_late + 1,
            marks: MARKS_TO_BE_LATE,
            good_reviews: 0,
            ..self
        }
    }

    /// Takes in the node's `own` lags. It becomes late only if it `may`.
    #[must_use]
    pub fn after_review(mut self, own: Lags, others: Others, may: bool) -> Self {
        self.usual_seconds = self.usual_seconds_with(own);
        let least =
            if others.are_unsteady { LEAST_MEAN_LAG_SECONDS_IF_UNSTEADY } else { LEAST_MEAN_LAG_SECONDS };
        if own.mean_seconds() >= least && self.usual_seconds >= TIMES_THE_OTHERS * others.seconds {
            (self.marks, self.good_reviews) = (MARKS_TO_BE_LATE.min(self.marks + MARKS_PER_BAD_REVIEW), 0);
        } else {
            (self.marks, self.good_reviews) =
                (self.marks.saturating_sub(1), self.good_reviews.saturating_add(1));
        }
        if self.is_late {
            self.is_late = self.good_reviews < REVIEWS_TO_RETURN << (self.times_late - 1).min(MAX_DOUBLINGS);
        } else if self.marks == MARKS_TO_BE_LATE && may {
            self = self.made_late();
        } else if self.good_reviews > RELAPSES_FORGOTTEN_AFTER_REVIEWS {
            self.times_late = 0;
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(record: Punctuality, reviews: u32, own_ms: u64, others_ms: u64) -> Punctuality {
        let own = Lags::default().with(Duration::from_millis(own_ms));
        let others = Others { seconds: others_ms as f32 / 1e3, are_unsteady: false };
        (0..reviews).fold(record, |record, _| record.after_review(own, others, true))
    }

    #[test]
    fn a_second_of_lagging_makes_a_node_late_and_one_long_pause_does_not() {
        assert!(after(Punctuality::default(), 4, 5, 0).is_late());
        let paused = after(Punctuality::default(), 1, 5000, 0);
        assert!((0..20).all(|reviews| !after(paused, reviews, 0, 0).is_late()));
    }

    #[test]
    fn a_node_is_not_late_among_others_that_lag_nearly_as_much() {
        assert!(!after(Punctuality::default(), 100, 30, 10).is_late());
    }

    #[test]
    fn a_node_that_relapses_takes_longer_to_return() {
        let returned = after(after(Punctuality::default(), 4, 20, 0), 20, 0, 0);
        assert!(!returned.is_late());
        let relapsed = after(returned, 4, 20, 0);
        assert!(after(relapsed, 39, 0, 0).is_late() && !after(relapsed, 40, 0, 0).is_late());
    }
}

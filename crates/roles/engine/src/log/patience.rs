//! Decides how long a busy log waits for a copy that trails the others. Nothing here does I/O.
//!
//! A move costs the controller two changes, and leaves a short extent behind. So each one makes the log more patient,
//! and only writes wear that off. Where copies often trail, the log comes to wait out all but the worst.

use std::time::Duration;

use weir_host::Instant;

/// QEMU's 16 places fill in 4 ms, if a volume takes 4,000 writes a second.
const LEAST: Duration = Duration::from_millis(2);
const GROWTH_PER_MOVE: f32 = 1.5;
/// In the long run a log moves no more than once in so many writes.
const WRITES_PER_MOVE: u32 = 1024;
/// A gateway's own link carries the copies in turn, so the last may take half as long again as the second, or twice as
/// long as the first of two.
const TIMES_AS_LONG: u32 = 2;
/// Healthy copies answer some time apart too, as when their nodes gather appends for a commit.
const TIMES_THE_USUAL_GAP: f32 = 6.0;
const GAIN: f32 = 1.0 / 128.0;

#[derive(Default)]
pub struct Patience {
    writes_owed: u32,
    /// How long after the others the last copy answers, on average.
    usual_gap_seconds: f32,
}

impl Patience {
    /// No copy trails sooner than this after the others.
    pub fn margin(&self) -> Duration {
        let for_moves =
            LEAST.as_secs_f32() * GROWTH_PER_MOVE.powf(self.writes_owed as f32 / WRITES_PER_MOVE as f32);
        Duration::from_secs_f32(for_moves.max(TIMES_THE_USUAL_GAP * self.usual_gap_seconds))
    }

    /// Returns from when the last copy of an append counts as trailing.
    pub fn ends_at(&self, sent_at: Instant, others_answered_at: Instant) -> Instant {
        others_answered_at + self.margin().max((others_answered_at - sent_at) * TIMES_AS_LONG)
    }

    /// Notes an append whose last copy answered `gap` after the others.
    pub fn note_append(&mut self, writes: u32, gap: Duration) {
        self.writes_owed = self.writes_owed.saturating_sub(writes);
        self.usual_gap_seconds += GAIN * (gap.min(LEAST).as_secs_f32() - self.usual_gap_seconds);
    }

    pub fn note_move(&mut self) {
        self.writes_owed += WRITES_PER_MOVE;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    #[test]
    fn copies_that_always_answer_a_few_milliseconds_apart_do_not_trail() {
        let mut patience = Patience::default();
        (0..500).for_each(|append| patience.note_append(1, MILLISECOND * (append % 4)));
        assert!(patience.margin() > 4 * MILLISECOND);
    }

    #[test]
    fn the_last_copy_gets_longer_when_the_others_were_slow_too() {
        let (patience, sent_at) = (Patience::default(), Instant(0));
        let waits = [1, 40].map(|took| patience.ends_at(sent_at, sent_at + took * MILLISECOND) - sent_at);
        assert_eq!(waits, [3 * MILLISECOND, 120 * MILLISECOND]);
    }

    #[test]
    fn a_log_whose_copies_often_trail_moves_seldom_and_is_quick_again_afterwards() {
        let (mut patience, mut moves) = (Patience::default(), 0);
        for write in 0..100 * WRITES_PER_MOVE {
            if MILLISECOND * (write % 20) > patience.margin() {
                patience.note_move();
                moves += 1;
            }
            patience.note_append(1, Duration::ZERO);
        }
        assert!(moves < 110, "{moves} moves");
        patience.note_append(10 * WRITES_PER_MOVE, Duration::ZERO);
        assert!(patience.margin() < 3 * MILLISECOND);
    }
}

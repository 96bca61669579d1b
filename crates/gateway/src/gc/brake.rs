//! Slows cleaning down while clients need the gateway's thread.
//!
//! Volumes that are written alike reach their allowance together. Cleaned at full speed, they would double the
//! work of a busy thread for a second, and every request would queue behind them.

use std::cell::Cell;
use std::time::Duration;

use weir_host::Instant;

/// For all volumes together: 40 MB/s are read.
const PER_SLOT: Duration = Duration::from_micros(100);

#[derive(Default)]
pub struct Brake {
    free_at: Cell<Instant>,
}

impl Brake {
    /// When these `slots` may be read.
    pub fn book(&self, now: Instant, slots: u32) -> Instant {
        let turn = self.free_at.get().max(now);
        self.free_at.set(turn + PER_SLOT * slots);
        turn
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn turns_are_spaced_by_their_slots_and_a_lull_is_not_saved_up() {
        let (brake, start) = (Brake::default(), Instant(0));
        let later = start + PER_SLOT * 1000;
        let turns =
            [(start, 10), (start, 20), (later, 5), (later, 5)].map(|(now, slots)| brake.book(now, slots));
        assert_eq!(turns, [start, start + PER_SLOT * 10, later, later + PER_SLOT * 5]);
    }
}

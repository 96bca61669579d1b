//! Slows the writes of a volume that makes garbage faster than its cleaner frees it. Nothing here does I/O.
//!
//! Otherwise that volume would write at full speed until the cell had no room, and then every volume would stop. A
//! volume is slowed only as far as the cell is crowded *and* its own garbage is over its share. The measure is the time
//! that its cleaner takes to free a slot, so the pace follows the hardware and the cost of cleaning.

use std::cell::Cell;
use std::time::Duration;

use weir_host::Instant;

/// At the worst, writing a slot takes this many times as long as freeing one, so that the cleaner catches up.
const MOST_SLOWDOWN: f64 = 3.0;
/// From this overrun on, only the cell's crowding limits the pace. A cell is full before the overrun reaches 1, since dead
/// extents and pieces that are being deleted take a part of the room.
const FULL_OVERRUN: f64 = 0.5;
/// However slow its cleaner is, a volume may write 1 MB/s.
const MOST_SECONDS_PER_SLOT: f64 = 0.004;
/// A writer may be this far ahead of its pace before it waits.
const BURST: Duration = Duration::from_millis(500);
/// The weight that earlier rounds keep at the end of each new one.
const MEMORY: f64 = 0.75;

#[derive(Default)]
pub struct WritePace {
    /// How far the garbage is over the volume's share, from 0 to 1.
    overrun: Cell<f64>,
    /// The seconds that recent rounds took, and the slots that they freed.
    rounds: Cell<(f64, f64)>,
    paid_until: Cell<Instant>,
}

impl WritePace {
    pub(super) fn set_overrun(&self, overrun: f64) {
        self.overrun.set((overrun / FULL_OVERRUN).min(1.0));
    }

    pub(super) fn note_round(&self, took: Duration, freed_slots: f64) {
        self.rounds
            .update(|(seconds, slots)| (seconds * MEMORY + took.as_secs_f64(), slots * MEMORY + freed_slots));
    }

    /// Nothing is freed until a checkpoint. In a full cell that waits for room, and takes longer than the round itself.
    /// It also frees the `dead_slots` of extents that needed no cleaning, which are most of a hot volume's.
    pub(super) fn note_checkpoint(&self, took: Duration, dead_slots: f64) {
        if self.is_over_its_share() {
            self.rounds.update(|(seconds, slots)| (seconds + took.as_secs_f64(), slots + dead_slots));
        }
    }

    /// Whether the volume would be slowed in a crowded cell.
    pub fn is_over_its_share(&self) -> bool {
        self.overrun.get() > 0.0
    }

    /// Returns when a write of so many slots may begin, given the cell's `crowding`.
    pub fn take_turn(&self, slots: u64, crowding: f32, now: Instant) -> Instant {
        let ((seconds, freed_slots), need) = (self.rounds.get(), self.overrun.get().min(crowding.into()));
        let seconds_per_slot = MOST_SLOWDOWN * seconds / freed_slots.max(1.0);
        let cost = seconds_per_slot.min(MOST_SECONDS_PER_SLOT) * need * need * slots as f64;
        let paid_until = self.paid_until.get().max(now);
        self.paid_until.set(paid_until + Duration::from_secs_f64(cost));
        now + (paid_until - now).saturating_sub(BURST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how long it takes to write what the cleaner frees in `cleaning_seconds`.
    fn seconds_to_write(cleaning_seconds: u64, overrun: f64, crowding: f32) -> u64 {
        let (pace, start) = (WritePace::default(), Instant(0));
        pace.note_round(Duration::from_secs(cleaning_seconds), 100_000.0);
        pace.set_overrun(overrun);
        ((0..100_000).fold(start, |now, _| pace.take_turn(1, crowding, now)) - start).as_secs_f64().ceil()
            as u64
    }

    #[test]
    fn a_writer_is_slowed_only_if_the_cell_is_crowded_and_its_own_garbage_is_over_its_share() {
        assert_eq!([seconds_to_write(40, 1.0, 0.0), seconds_to_write(40, 0.0, 1.0)], [0, 0]);
    }

    #[test]
    fn a_writer_is_slowed_gradually_until_its_cleaner_is_the_faster() {
        assert_eq!(
            [0.25, 0.5, 0.75, 1.0].map(|crowding| seconds_to_write(32, 1.0, crowding)),
            [6, 24, 54, 96]
        );
    }

    #[test]
    fn a_cleaner_that_was_held_up_does_not_stop_its_writer() {
        assert_eq!(seconds_to_write(1_000_000, 1.0, 1.0), 400);
    }
}

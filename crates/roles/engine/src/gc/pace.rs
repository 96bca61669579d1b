//! Slows the writes of a volume that takes room faster than its keeper gives it back. Nothing here does I/O.
//!
//! Otherwise that volume would write at full speed until the cell had no room, and then every volume would stop. A
//! volume is slowed only as far as the cell is crowded *and* its own garbage is over its share. The measure is the time
//! that its keeper takes to free a slot, so the pace follows the hardware and the cost of merging.
//!
//! More garbage makes merging cheaper. So a volume that keeps within its own part of the spare room is slowed only when
//! the cell's room is nearly gone, and one that takes the room of others as soon as that is tight.
//!
//! The log's copies take more room than the stripes that they become. So in a crowded cell, a volume whose log is
//! longer than two flushes is also held to the pace of its flushes.

use std::cell::Cell;
use std::time::Duration;

use weir_host::Instant;

/// At the worst, writing a slot takes this many times as long as freeing one, so that the cleaner catches up.
const MOST_SLOWDOWN: f64 = 3.0;
/// From this overrun on, only the cell's crowding limits the pace. A cell is full before the overrun reaches 1, since dead
/// extents and pieces that are being deleted take a part of the room.
const FULL_OVERRUN: f64 = 0.5;
/// Between these overruns, which are 1.5 and 2.5 times its share, a volume is slowed before the cell's room is nearly gone.
const OVERRUN_AT_OTHERS_COST: (f64, f64) = (2.0, 6.0);
/// However slow its cleaner is, a volume may write 1 MB/s.
const MOST_SECONDS_PER_SLOT: f64 = 0.004;
/// A writer may be this far ahead of its pace before it waits, and less as the room runs out.
const BURST: Duration = Duration::from_millis(500);
/// The weight that earlier rounds keep at the end of each new one.
const MEMORY: f64 = 0.75;

#[derive(Default)]
pub struct WritePace {
    /// How far the garbage is over the volume's share. Beyond 1 it takes the room of other volumes.
    overrun: Cell<f64>,
    /// The same without the garbage that the round under way will free.
    overrun_left: Cell<f64>,
    /// The seconds that recent rounds took, and the slots that they freed.
    rounds: Cell<(f64, f64)>,
    /// How many more flushes the log needs besides the one under way and the next, if they give back room.
    backlog: Cell<f64>,
    /// The seconds that recent flushes took, and the slots of log that they replaced.
    flushes: Cell<(f64, f64)>,
    paid_until: Cell<Instant>,
}

impl WritePace {
    pub(super) fn set_overrun(&self, overrun: f64, left_after_round: f64) {
        self.overrun.set(overrun);
        self.overrun_left.set(left_after_round);
    }

    pub(super) fn note_round(&self, took: Duration, freed_slots: f64) {
        self.rounds
            .update(|(seconds, slots)| (seconds * MEMORY + took.as_secs_f64(), slots * MEMORY + freed_slots));
    }

    pub(super) fn set_backlog(&self, flushes: f64) {
        self.backlog.set(flushes);
    }

    pub(super) fn note_flush(&self, took: Duration, log_slots: f64) {
        self.flushes
            .update(|(seconds, slots)| (seconds * MEMORY + took.as_secs_f64(), slots * MEMORY + log_slots));
    }

    /// Nothing is freed until a checkpoint. In a full cell that waits for room, and takes longer than the round itself.
    /// It also frees the `dead_slots` of extents that needed no cleaning, which are most of a hot volume's.
    pub(super) fn note_checkpoint(&self, took: Duration, dead_slots: f64) {
        if self.is_over_its_share() {
            self.rounds.update(|(seconds, slots)| (seconds + took.as_secs_f64(), slots + dead_slots));
        }
    }

    pub(super) fn is_over_its_share(&self) -> bool {
        self.overrun.get() > 0.0
    }

    /// Returns how much the volume must be slowed, from 0 to 1.
    fn need(&self, crowding: f32) -> f64 {
        let (overrun, crowding) = (self.overrun.get(), f64::from(crowding));
        let for_the_last_room = (overrun / FULL_OVERRUN).min(2.0 * crowding - 1.0);
        // If each round frees all that there is, its time is that of its round trips. Fewer writes would not shorten it.
        let (from, to) = OVERRUN_AT_OTHERS_COST;
        let for_other_volumes = ((self.overrun_left.get() - from) / (to - from)).min(2.0 * crowding);
        for_the_last_room.max(for_other_volumes).clamp(0.0, 1.0)
    }

    fn need_for_flushes(&self, crowding: f32) -> f64 {
        self.backlog.get().min(2.0 * f64::from(crowding)).clamp(0.0, 1.0)
    }

    pub fn is_needed(&self, crowding: f32) -> bool {
        self.need(crowding).max(self.need_for_flushes(crowding)) > 0.0
    }

    /// Returns when a write of so many slots may begin, given the cell's `crowding`.
    pub fn take_turn(&self, slots: u64, crowding: f32, now: Instant) -> Instant {
        let cost_of = |(seconds, done_slots): (f64, f64), need: f64| {
            (MOST_SLOWDOWN * seconds / done_slots.max(1.0)).min(MOST_SECONDS_PER_SLOT)
                * need
                * need
                * slots as f64
        };
        let cost = cost_of(self.rounds.get(), self.need(crowding))
            .max(cost_of(self.flushes.get(), self.need_for_flushes(crowding)));
        let paid_until = self.paid_until.get().max(now);
        self.paid_until.set(paid_until + Duration::from_secs_f64(cost));
        now + (paid_until - now).saturating_sub(BURST.mul_f32((1.0 - crowding).clamp(0.0, 1.0)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how long it takes to write what the cleaner frees in `cleaning_seconds`.
    fn seconds_to_write(cleaning_seconds: u64, overrun: f64, crowding: f32) -> u64 {
        let (pace, start) = (WritePace::default(), Instant(0));
        pace.note_round(Duration::from_secs(cleaning_seconds), 100_000.0);
        pace.set_overrun(overrun, overrun);
        ((0..100_000).fold(start, |now, _| pace.take_turn(1, crowding, now)) - start).as_secs_f64().ceil()
            as u64
    }

    #[test]
    fn a_writer_is_slowed_only_if_the_cell_is_crowded_and_its_own_garbage_is_over_its_share() {
        assert_eq!([seconds_to_write(40, 6.0, 0.0), seconds_to_write(40, 0.0, 1.0)], [0, 0]);
    }

    #[test]
    fn a_writer_is_slowed_gradually_until_its_cleaner_is_the_faster() {
        assert_eq!(
            [0.625, 0.75, 0.875, 1.0].map(|crowding| seconds_to_write(32, 1.0, crowding)),
            [6, 24, 54, 96]
        );
    }

    #[test]
    fn until_the_room_is_nearly_gone_only_a_writer_that_takes_the_room_of_others_is_slowed() {
        assert_eq!([2.0, 4.0, 6.0].map(|overrun| seconds_to_write(32, overrun, 0.5)), [0, 24, 96]);
    }

    #[test]
    fn a_writer_whose_log_outgrows_its_flushes_is_held_to_their_pace_as_far_as_the_cell_is_crowded() {
        let seconds_to_write = |(backlog, crowding)| {
            let (pace, start) = (WritePace::default(), Instant(0));
            pace.note_flush(Duration::from_secs(32), 100_000.0);
            pace.set_backlog(backlog);
            ((0..100_000).fold(start, |now, _| pace.take_turn(1, crowding, now)) - start).as_secs_f64().ceil()
                as u64
        };
        assert_eq!([(9.0, 0.0), (0.0, 1.0), (9.0, 0.25), (9.0, 0.5)].map(seconds_to_write), [0, 0, 24, 96]);
    }

    #[test]
    fn a_cleaner_that_was_held_up_does_not_stop_its_writer() {
        assert_eq!(seconds_to_write(1_000_000, 1.0, 1.0), 400);
    }
}

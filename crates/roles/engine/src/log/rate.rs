//! Estimates how fast a volume writes, and so how large its extents should be and when to open the next.

use std::time::Duration;

use weir_host::Instant;

/// The rate is an average over about this long.
const MEMORY: Duration = Duration::from_secs(2);
/// An extent should last at least about this long.
const LIFETIME: Duration = Duration::from_secs(10);
/// Room for this long is opened ahead of need, which also outlasts a controller's failover.
const LEAD: Duration = Duration::from_secs(3);
const MIN_SLOTS: u32 = 64;
/// With fewer small writes than this, a client's window outlasts the wait for a frozen node.
const BUSY_WRITES_PER_SECOND: f32 = 100.0;
const MAX_SMALL_WRITE_SLOTS: u32 = 32;
/// A log is a *stream* while it writes about as fast as a spindle can, on average over a moment.
const STREAM_SLOTS_PER_SECOND: f32 = 40_000.0;
const MOMENT: Duration = Duration::from_millis(500);
/// A log that must spare room still has extents that last this long, and opens the next only this long ahead.
const FRUGAL_LIFETIME: Duration = Duration::from_secs(1);
const FRUGAL_LEAD: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct WriteRate {
    recent_slots: f32,
    recent_new_slots: f32,
    slots_this_moment: f32,
    recent_small_writes: f32,
    as_of: Instant,
    /// The new blocks that have been written since the volume was last at rest.
    new_slots: u32,
    /// In a crowded cell, how much the log may keep open without taking room that makes cleaning cheaper.
    affordable_slots: Option<u32>,
}

impl WriteRate {
    pub fn note(&mut self, now: Instant, slots: u32, are_new_blocks: bool) {
        let decay = self.decay(now);
        self.recent_slots = self.recent_slots * decay + slots as f32;
        self.recent_new_slots =
            self.recent_new_slots * decay + if are_new_blocks { slots as f32 } else { 0.0 };
        self.slots_this_moment = self.slots_this_moment * self.decay_over(MOMENT, now) + slots as f32;
        self.recent_small_writes =
            self.recent_small_writes * decay + f32::from(slots <= MAX_SMALL_WRITE_SLOTS);
        self.as_of = now;
        if are_new_blocks {
            self.new_slots = self.new_slots.saturating_add(slots);
        }
    }

    /// Each write of a group counts. Groups grow while the log is held up, which would otherwise make it seem less busy.
    pub fn note_group(&mut self, writes: usize) {
        self.recent_small_writes += (writes - 1) as f32;
    }

    /// Returns the size to ask for. A slow but steady writer of new blocks gets ever larger extents, since small
    /// ones would have to be merged later. Overwrites do not count: the cleaner rewrites their extents anyway, and
    /// cannot while they are open.
    pub fn extent_slots(&self, now: Instant, most: u32) -> u32 {
        self.frugal_slots(now, most).unwrap_or_else(|| self.usual_slots(now, most))
    }

    fn usual_slots(&self, now: Instant, most: u32) -> u32 {
        self.slots_in(now, LIFETIME).max(self.new_slots / 2).max(MIN_SLOTS).min(most)
    }

    pub fn set_affordable_slots(&mut self, slots: Option<u32>) {
        self.affordable_slots = slots;
    }

    /// Returns the size of an extent if the log cannot afford the usual two. New blocks would stay in smaller ones for good.
    fn frugal_slots(&self, now: Instant, most: u32) -> Option<u32> {
        let affordable = self.affordable_slots.filter(|_| self.recent_new_slots < self.recent_slots / 2.0)?;
        let (usual, least) =
            (self.usual_slots(now, most), self.slots_in(now, FRUGAL_LIFETIME).max(MIN_SLOTS));
        // The room that is open must not jump with what is affordable, since it decides that in turn.
        let slots = if affordable / 2 >= least { affordable / 2 } else { affordable.max(least) };
        (affordable / 2 < usual).then_some(slots.min(usual))
    }

    /// Whether the log should have its next extent open all the time, and on other nodes.
    pub fn wants_escape(&self, now: Instant, most: u32) -> bool {
        let is_affordable =
            self.frugal_slots(now, most).is_none_or(|slots| self.affordable_slots >= Some(2 * slots));
        (self.is_busy() || self.is_stream(now)) && is_affordable
    }

    pub fn wants_more_than(&self, now: Instant, room_slots: u32, most: u32) -> bool {
        let lead = if self.frugal_slots(now, most).is_some() { FRUGAL_LEAD } else { LEAD };
        room_slots < self.slots_in(now, lead).min(most)
    }

    pub fn slots_in(&self, now: Instant, period: Duration) -> u32 {
        (self.recent_slots * self.decay(now) * period.div_duration_f32(MEMORY)) as u32
    }

    /// Whether so many small writes had lately come, as of the last, that they would soon fill a client's window.
    pub fn is_busy(&self) -> bool {
        self.recent_small_writes >= BUSY_WRITES_PER_SECOND * MEMORY.as_secs_f32()
    }

    /// The simulator's random loads are seldom busy, so it uses this.
    pub fn feign_being_busy(&mut self) {
        self.recent_small_writes = 100.0 * BUSY_WRITES_PER_SECOND * MEMORY.as_secs_f32();
    }

    pub fn is_stream(&self, now: Instant) -> bool {
        let least = STREAM_SLOTS_PER_SECOND * MOMENT.as_secs_f32();
        self.slots_this_moment >= least && self.slots_this_moment * self.decay_over(MOMENT, now) >= least
    }

    fn decay(&self, now: Instant) -> f32 {
        self.decay_over(MEMORY, now)
    }

    fn decay_over(&self, memory: Duration, now: Instant) -> f32 {
        (-(now - self.as_of).div_duration_f32(memory)).exp()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the size of the next extent of a log that takes 500 slots a second, and whether it wants an escape.
    fn wishes(affordable_slots: Option<u32>, are_new_blocks: bool) -> (u32, bool) {
        let (mut rate, mut now) = (WriteRate::default(), Instant(0));
        rate.set_affordable_slots(affordable_slots);
        for _ in 0..10_000 {
            now += Duration::from_millis(2);
            rate.note(now, 1, are_new_blocks);
        }
        (rate.extent_slots(now, 2000), rate.wants_escape(now, 2000))
    }

    #[test]
    fn a_log_of_overwrites_keeps_open_what_it_can_afford_but_no_less_than_a_second_of_writes() {
        let of_overwrites =
            [None, Some(9000), Some(2400), Some(800), Some(0)].map(|slots| wishes(slots, false));
        assert_eq!(of_overwrites, [(2000, true), (2000, true), (1200, true), (800, false), (500, false)]);
        assert_eq!(wishes(Some(0), true), (2000, true));
    }
}

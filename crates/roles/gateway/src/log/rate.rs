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
/// A group of small writes counts as one.
const MAX_SMALL_WRITE_SLOTS: u32 = 32;

#[derive(Default)]
pub struct WriteRate {
    recent_slots: f32,
    recent_small_writes: f32,
    as_of: Instant,
    /// The new blocks that have been written since the volume was last at rest.
    new_slots: u32,
}

impl WriteRate {
    pub fn note(&mut self, now: Instant, slots: u32, are_new_blocks: bool) {
        let decay = self.decay(now);
        self.recent_slots = self.recent_slots * decay + slots as f32;
        self.recent_small_writes =
            self.recent_small_writes * decay + f32::from(slots <= MAX_SMALL_WRITE_SLOTS);
        self.as_of = now;
        if are_new_blocks {
            self.new_slots = self.new_slots.saturating_add(slots);
        }
    }

    /// Returns the size to ask for. A slow but steady writer of new blocks gets ever larger extents, since small
    /// ones would have to be merged later. Overwrites do not count: the cleaner rewrites their extents anyway, and
    /// cannot while they are open.
    pub fn extent_slots(&self, now: Instant, most: u32) -> u32 {
        self.slots_in(now, LIFETIME).max(self.new_slots / 2).max(MIN_SLOTS).min(most)
    }

    pub fn wants_more_than(&self, now: Instant, room_slots: u32, most: u32) -> bool {
        room_slots < self.slots_in(now, LEAD).min(most)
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

    fn decay(&self, now: Instant) -> f32 {
        (-(now - self.as_of).div_duration_f32(MEMORY)).exp()
    }
}

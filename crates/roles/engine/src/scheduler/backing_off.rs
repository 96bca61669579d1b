//! Slows flushes and merges while the machine runs out of cores. Nothing here does I/O. `journal/cheaper-merges.md` has the figures.
//!
//! Each byte that they move also takes the time of other threads and of nodes, which may share the machine. So the pace follows
//! the [pressure](weir_host::Platform::core_pressure) on all its cores.

use std::time::Duration;

use weir_host::Instant;

/// This is 20 MB/s for a thread, under the greatest pressure.
const LONGEST_PER_SLOT: Duration = Duration::from_micros(200);
/// Others may keep the cores busy for good. So this many slots may always be read for each that clients write. A full cell
/// needs two on average, and with no more than that it would fall behind until its writers were slowed.
const SLOTS_PER_WRITTEN_SLOT: u32 = 3;
/// Work that stops waiting leaves its booking behind, and those must not pile up.
const LONGEST_WAIT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct BackingOff {
    per_slot: Duration,
    next_start: Instant,
    /// These are counted from the last review.
    written_slots: u32,
}

impl BackingOff {
    pub fn note_written(&mut self, slots: u32) {
        self.written_slots = self.written_slots.saturating_add(slots);
    }

    pub fn review(&mut self, elapsed: Duration, pressure: f32) {
        let owed_slots = std::mem::take(&mut self.written_slots).saturating_mul(SLOTS_PER_WRITTEN_SLOT);
        self.per_slot = LONGEST_PER_SLOT.mul_f32(pressure).min(elapsed / owed_slots.max(1));
    }

    /// Returns when so many slots may be read.
    pub fn book(&mut self, now: Instant, slots: u32) -> Instant {
        let start = if self.per_slot.is_zero() { now } else { self.next_start.max(now) };
        self.next_start = (start + self.per_slot * slots).min(now + LONGEST_WAIT);
        start
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pace_follows_the_pressure_but_keeps_ahead_of_the_writes_and_leaves_no_debt() {
        let (mut pace, now) = (BackingOff::default(), Instant(1 << 30));
        let millis_for_1000 =
            [(1.0, 0), (0.5, 0), (1.0, 10_000), (1.0, 0), (0.0, 0)].map(|(pressure, written)| {
                pace.note_written(written);
                pace.review(Duration::from_secs(1), pressure);
                let first = pace.book(now, 1000);
                (pace.book(now, 0) - first).as_micros().div_ceil(10) / 100
            });
        assert_eq!((millis_for_1000, pace.book(now, 1)), ([200, 100, 33, 200, 0], now));
    }
}

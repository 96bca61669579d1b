//! The time by which heat fades. It is coarse, because each entry of the index has two bits for it.

use std::time::Duration;

use weir_core::Heat;
use weir_host::Instant;

pub type Tick = u64;

pub const TICKS_PER_HALF_LIFE: Tick = 4;

pub fn faded(heat: Heat, halvings: u64) -> Heat {
    Heat(if halvings < u8::BITS.into() { heat.0 >> halvings } else { 0 })
}

/// Never goes back, even when the half-life changes.
pub struct Clock {
    tick_nanos: u64,
    /// When the half-life last changed.
    origin: (Instant, Tick),
}

impl Clock {
    pub fn new(half_life: Duration) -> Self {
        Self { tick_nanos: tick_nanos(half_life), origin: (Instant(0), 0) }
    }

    pub fn set_half_life(&mut self, half_life: Duration, now: Instant) {
        if tick_nanos(half_life) != self.tick_nanos {
            *self = Self { tick_nanos: tick_nanos(half_life), origin: (now, self.tick(now)) };
        }
    }

    pub fn tick(&self, now: Instant) -> Tick {
        self.origin.1 + now.0.saturating_sub(self.origin.0.0) / self.tick_nanos
    }
}

fn tick_nanos(half_life: Duration) -> u64 {
    (u64::try_from(half_life.as_nanos()).unwrap_or(u64::MAX) / TICKS_PER_HALF_LIFE).max(1)
}

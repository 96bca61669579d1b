//! How much a run deserves to stay, which is its reads, each worth less as it gets older.
//!
//! Time here is logical. It passes as slots are offered to the cache, so the same rules suit every size of
//! flash and every rate of requests. A run's reads lose half their worth in a half-life. Its priority is the
//! moment at which they will be worth one read, so it needs no updating as time passes, and with single reads
//! the order is that of LRU. (This is Lee et al.'s LRFU, kept as a logarithm.)

use weir_core::{Heat, Promotion};

/// A reading of the cache's clock. Only its lowest [`Priority::BITS`] bits matter.
pub type Tick = u32;

pub const TICKS_PER_HALF_LIFE: i32 = 64;
/// Reads beyond this many add nothing, so that data which is no longer hot does not linger.
pub const MAX_READS: u8 = 16;
const MAX_LEVEL: Level = MAX_READS.ilog2() as Level * TICKS_PER_HALF_LIFE;

/// The worth of a run's reads at some moment. Zero is one read just now, and each half-life above it doubles that.
pub type Level = i32;

/// The level of a run that is the first to go.
pub const LOWEST_LEVEL: Level = -8 * TICKS_PER_HALF_LIFE;

/// A [`Tick`], cut to the bits that the index has for it. A run that goes unread for twelve half-lives without
/// being evicted wraps round and seems hot for a while, which costs only its room.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Priority(pub u16);

impl Priority {
    pub const BITS: u32 = 10;
    const MASK: u32 = (1 << Self::BITS) - 1;

    pub fn new(level: Level, now: Tick) -> Self {
        Self((now.wrapping_add_signed(level.min(MAX_LEVEL)) & Self::MASK) as u16)
    }

    /// A kept run has a period in place of a tick.
    pub fn of_period(period: u32) -> Self {
        Self((period & Self::MASK) as u16)
    }

    pub fn periods_before(self, period: u32) -> u32 {
        period.wrapping_sub(self.0.into()) & Self::MASK
    }

    pub fn level(self, now: Tick) -> Level {
        let below_highest = now.wrapping_add_signed(MAX_LEVEL).wrapping_sub(self.0.into()) & Self::MASK;
        MAX_LEVEL - below_highest as Level
    }
}

pub fn reads_at(level: Level) -> f32 {
    (level as f32 / TICKS_PER_HALF_LIFE as f32).exp2()
}

/// Returns the level of this many reads. Anything less than one counts as one.
pub fn level_of(reads: f32) -> Level {
    (reads.max(1.0).log2() * TICKS_PER_HALF_LIFE as f32).round() as Level
}

/// The level of a run that is being read, given its `earlier` one if it had been read before.
pub fn level_after_read(earlier: Option<Level>, promotion: &Promotion) -> Level {
    // Most reads are of very hot blocks, and need no logarithm.
    if promotion.heat.reads() >= MAX_READS {
        return MAX_LEVEL;
    }
    let reads = earlier.map_or(0.0, reads_at) + f32::from(!promotion.is_repeat);
    level_of(reads.max(promotion.heat.reads().into()))
}

pub fn heat_at(level: Level) -> Heat {
    Heat::of_reads(reads_at(level).round().max(1.0) as u8)
}

/// Counts ticks from slots that are offered to the cache.
pub struct Clock {
    pub now: Tick,
    cache_slots: u32,
    /// The part of a tick that has passed since the last.
    fraction: f64,
}

impl Clock {
    pub fn new(cache_slots: u32) -> Self {
        Self { now: 0, cache_slots: cache_slots.max(1), fraction: 0.0 }
    }

    /// Advances the clock, and returns the ticks that passed. A half-life passes while `half_life` times the
    /// size of the cache is offered.
    pub fn advance(&mut self, offered_slots: u32, half_life: f64) -> u32 {
        let half_lives = f64::from(offered_slots) / (half_life * f64::from(self.cache_slots));
        let ticks = self.fraction + half_lives * f64::from(TICKS_PER_HALF_LIFE);
        (self.now, self.fraction) = (self.now.wrapping_add(ticks as u32), ticks.fract());
        ticks as u32
    }
}

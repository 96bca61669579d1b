//! Weighs the garbage that a merge would free against the spindles' time that it would take.

use super::{Limits, Order, Source};

/// This is the least share of garbage that is ever worth moving the rest for.
pub(super) const LEAST_GARBAGE_SHARE: f64 = 0.015;

/// The sums of some sources.
#[derive(Clone, Copy, Default)]
pub(super) struct Load {
    pub live_bytes: u64,
    garbage_bytes: u64,
    /// The garbage, weighted by how long its room is likely to stay free.
    gain: f64,
    /// How many of the sources have anything to read.
    read_sources: u64,
}

impl Load {
    pub fn of(source: &Source) -> Self {
        // This is the power 3/4, by roots that every machine rounds alike.
        let root = (source.age.as_secs_f64() + 1.0).sqrt();
        Self {
            live_bytes: source.live_bytes,
            garbage_bytes: source.garbage_bytes,
            gain: source.garbage_bytes as f64 * root * root.sqrt(),
            read_sources: u64::from(source.live_bytes > 0),
        }
    }

    pub fn plus(self, other: Self) -> Self {
        Self {
            live_bytes: self.live_bytes + other.live_bytes,
            garbage_bytes: self.garbage_bytes + other.garbage_bytes,
            gain: self.gain + other.gain,
            read_sources: self.read_sources + other.read_sources,
        }
    }

    fn cost(self, limits: &Limits) -> f64 {
        let seeks = self.live_bytes.div_ceil(limits.extent_bytes) * limits.output_cost_bytes
            + self.read_sources * limits.source_cost_bytes;
        (self.live_bytes + seeks + 1) as f64
    }
}

/// Returns the garbage that a merge of these sources frees, for each byte that it moves or could move in the time of its seeks.
pub fn worth<'a>(sources: impl Iterator<Item = &'a Source>, limits: &Limits) -> f64 {
    let load = sources.map(Load::of).fold(Load::default(), Load::plus);
    load.garbage_bytes as f64 / load.cost(limits)
}

/// The best of the merges that have been offered.
pub(super) struct Best<'a> {
    pub limits: &'a Limits,
    pub found: Option<(f64, Order)>,
}

impl Best<'_> {
    pub fn offer(&mut self, load: Load, order: impl FnOnce() -> Order) {
        let merit = load.gain / load.cost(self.limits);
        if load.garbage_bytes as f64 > LEAST_GARBAGE_SHARE * load.live_bytes as f64
            && self.found.is_none_or(|(best, _)| merit > best)
        {
            self.found = Some((merit, order()));
        }
    }

    pub fn order(self) -> Option<Order> {
        self.found.map(|(_, order)| order)
    }
}

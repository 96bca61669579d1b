//! Estimates how a run's garbage is spread over its extents. Nothing here does I/O.
//!
//! The map counts only the live bytes of the whole run. An owner adds up what dies in each extent, and a merge counts its sources
//! before it reads them. The estimates are in memory and only guide the planner, so a wrong one costs a look at an index.

use std::time::Duration;

use rustc_hash::FxHashMap;
use weir_core::ExtentNumber;
use weir_host::Instant;

/// Garbage that the map counts and no index has is looked for again after this long.
const TRUSTED_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Estimates(FxHashMap<ExtentNumber, Known>);

#[derive(Clone, Copy, Default)]
struct Known {
    dead_bytes: u64,
    /// The extent has been written or counted under this epoch, so few of its entries have died unnoticed.
    is_counted: bool,
    trusted_until: Instant,
}

impl Estimates {
    pub fn note_death(&mut self, extent: ExtentNumber, bytes: u64) {
        self.0.entry(extent).or_default().dead_bytes += bytes;
    }

    pub fn note_count(&mut self, extent: ExtentNumber, dead_bytes: u64) {
        let known = self.0.entry(extent).or_default();
        (known.dead_bytes, known.is_counted) = (dead_bytes, true);
    }

    /// Call this before a count is noted that has found far less than was expected.
    pub fn note_futile_count(&mut self, extent: ExtentNumber, now: Instant) {
        if let Some(known) = self.0.get_mut(&extent).filter(|it| it.is_counted) {
            known.trusted_until = now + TRUSTED_FOR;
        }
    }

    pub fn forget(&mut self, extent: ExtentNumber) {
        self.0.remove(&extent);
    }

    pub fn retain(&mut self, exists: impl Fn(ExtentNumber) -> bool) {
        self.0.retain(|&extent, _| exists(extent));
    }

    /// Takes the plain bytes of each of a run's `extents`, and the `live_bytes` of them all. Returns the dead bytes of each.
    pub fn spread(&self, extents: &[(ExtentNumber, u64)], live_bytes: u64, now: Instant) -> Vec<u64> {
        let known_of = |&(number, bytes): &(_, u64)| {
            let known = self.0.get(&number).copied().unwrap_or_default();
            (Known { dead_bytes: known.dead_bytes.min(bytes), ..known }, bytes)
        };
        let known = Vec::from_iter(extents.iter().map(known_of));
        let dead_bytes = extents.iter().map(|it| it.1).sum::<u64>().saturating_sub(live_bytes);
        let known_bytes: u64 = known.iter().map(|it| it.0.dead_bytes).sum();
        let part = |bytes: u64, of: u64, all: u64| {
            (u128::from(bytes) * u128::from(of) / u128::from(all.max(1))) as u64
        };
        let Some(unexplained_bytes) = dead_bytes.checked_sub(known_bytes) else {
            return known.iter().map(|it| part(dead_bytes, it.0.dead_bytes, known_bytes)).collect();
        };
        let room_in = |&(it, bytes): &(Known, u64)| bytes - it.dead_bytes;
        let is_in_uncounted =
            known.iter().filter(|it| !it.0.is_counted).map(room_in).sum::<u64>() >= unexplained_bytes;
        let suspect_bytes = |it: &(Known, u64)| {
            let is_suspect = if is_in_uncounted { !it.0.is_counted } else { now >= it.0.trusted_until };
            if is_suspect { room_in(it) } else { 0 }
        };
        let all_suspect = known.iter().map(suspect_bytes).sum();
        known
            .iter()
            .map(|it| {
                it.0.dead_bytes + part(unexplained_bytes.min(all_suspect), suspect_bytes(it), all_suspect)
            })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RUN: [(ExtentNumber, u64); 3] =
        [(ExtentNumber(1), 100), (ExtentNumber(2), 100), (ExtentNumber(3), 200)];

    #[test]
    fn garbage_that_nobody_saw_arise_is_looked_for_in_the_extents_that_have_not_been_counted() {
        let mut estimates = Estimates::default();
        assert_eq!(estimates.spread(&RUN, 320, Instant(0)), [20, 20, 40]);
        estimates.note_count(ExtentNumber(3), 0);
        estimates.note_death(ExtentNumber(3), 10);
        assert_eq!(estimates.spread(&RUN, 310, Instant(0)), [40, 40, 10]);
    }

    #[test]
    fn garbage_that_is_nowhere_to_be_found_is_left_alone_for_a_while() {
        let mut estimates = Estimates::default();
        for (number, _) in RUN.repeat(2) {
            estimates.note_futile_count(number, Instant(0));
            estimates.note_count(number, 0);
        }
        assert_eq!(estimates.spread(&RUN, 320, Instant(0)), [0, 0, 0]);
        assert_eq!(estimates.spread(&RUN, 320, Instant(0) + TRUSTED_FOR), [20, 20, 40]);
    }
}

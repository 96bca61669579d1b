//! Knows which leaves of a volume are scattered, and decides which to [arrange](super::arranging). Nothing here does I/O.
//!
//! A leaf covers one mebibyte. It is judged when a checkpoint stores it, and when a long read passes over it. Arranging is
//! paid for with credit that the volume's own requests earn, so it never costs more than a multiple of them. None of
//! this is stored, so a new owner knows only the leaves that it has seen.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use weir_host::Instant;

use crate::extents::Location;
use crate::fetch::SLICE_SLOTS;

/// Slots that are up to this far apart are read together.
const MAX_GAP_SLOTS: u32 = 32;
/// A leaf is scattered if it takes this many seeks to read. One that was written in order takes one or two.
const LEAST_SEEKS: usize = 4;
/// No more scattered leaves are remembered, so a volume takes under 2 MiB of memory for them.
const MAX_LEAVES: usize = 1 << 15;
/// Each block that a client writes, or scans in a scattered leaf, pays for moving this many.
const CREDIT_PER_BLOCK: f64 = 2.0;

/// Whether one read gets both slots, of which `next` is the later.
pub fn are_read_together(one: Location, next: Location) -> bool {
    one.extent() == next.extent()
        && one.slot() / SLICE_SLOTS == next.slot() / SLICE_SLOTS
        && next.slot() - one.slot() <= MAX_GAP_SLOTS
}

/// Returns how many reads it takes to get all of these slots.
pub fn seeks_of(locations: impl Iterator<Item = Location>) -> usize {
    let mut locations = Vec::from_iter(locations);
    locations.sort_unstable();
    locations.chunk_by(|&one, &next| are_read_together(one, next)).count()
}

/// How the blocks of a scattered leaf lie.
#[derive(Clone, Copy)]
pub struct Spread {
    seeks: u16,
    blocks: u16,
}

impl Spread {
    /// Returns `None` unless these blocks of one leaf are scattered.
    pub fn of(locations: impl Iterator<Item = Location>) -> Option<Self> {
        let mut blocks = 0;
        let seeks = seeks_of(locations.filter(|at| !at.is_lost()).inspect(|_| blocks += 1));
        (seeks >= LEAST_SEEKS).then_some(Self { seeks: seeks as u16, blocks })
    }
}

/// The terms on which leaves are chosen for one round.
#[derive(Clone, Copy)]
pub struct Terms {
    /// A leaf that has changed within this time would probably be scattered again soon.
    pub unchanged_for: Duration,
    /// The credit that each block takes.
    pub price: f64,
    pub fewest_leaves: usize,
    pub most_leaves: usize,
}

#[derive(Default)]
pub struct Scatter {
    /// Each has the time of its last change, if this owner has seen one.
    leaves: BTreeMap<u64, (Spread, Option<Instant>)>,
    /// How many blocks may be moved.
    credit: f64,
}

impl Scatter {
    /// Notes that a checkpoint has begun, which is the first to cover so many `written_blocks`.
    pub fn note_checkpoint(&mut self, written_blocks: u64) {
        self.credit += written_blocks as f64 * CREDIT_PER_BLOCK;
    }

    pub fn note_changed(&mut self, leaf: u64, spread: Option<Spread>, now: Instant) {
        self.leaves.remove(&leaf);
        let spread = spread.filter(|_| self.leaves.len() < MAX_LEAVES);
        self.leaves.extend(spread.map(|spread| (leaf, (spread, Some(now)))));
    }

    /// Notes that a client has paid the seeks of a leaf. Returns how many leaves are known to be scattered.
    pub fn note_read(&mut self, leaf: u64, spread: Spread) -> usize {
        self.credit += f64::from(spread.blocks) * CREDIT_PER_BLOCK;
        if self.leaves.len() < MAX_LEAVES {
            self.leaves.entry(leaf).or_insert((spread, None));
        }
        self.leaves.len()
    }

    /// Returns the worst leaves that the credit pays for, in order of address, and forgets them.
    pub fn take(&mut self, terms: Terms, now: Instant) -> Vec<(u64, Spread)> {
        let is_cold = |at: &Option<Instant>| at.is_none_or(|at| now - at >= terms.unchanged_for);
        let cold = self.leaves.iter().filter(|(_, (_, changed_at))| is_cold(changed_at));
        let mut due = Vec::from_iter(cold.map(|(&leaf, &(spread, _))| (leaf, spread)));
        // Leaves that are about as bad stay in order, since neighbours share their seeks.
        due.sort_by_key(|(_, spread)| Reverse(spread.seeks.ilog2()));
        let mut credit = self.credit;
        let is_paid = |(_, spread): &&(u64, Spread)| {
            let cost = f64::from(spread.blocks) * terms.price;
            (cost <= credit).then(|| credit -= cost).is_some()
        };
        due.truncate(due.iter().take(terms.most_leaves).take_while(is_paid).count());
        if due.len() < terms.fewest_leaves {
            return Vec::new();
        }
        self.credit = credit;
        due.iter().for_each(|(leaf, _)| _ = self.leaves.remove(leaf));
        due.sort_unstable_by_key(|&(leaf, _)| leaf);
        due
    }

    /// Remembers leaves again that could not be arranged. Their credit stays spent, so failures cannot go on for ever.
    pub fn put_back(&mut self, leaves: &[(u64, Spread)]) {
        leaves.iter().for_each(|&(leaf, spread)| _ = self.leaves.entry(leaf).or_insert((spread, None)));
    }
}

#[cfg(test)]
mod tests {
    use weir_core::ExtentNumber;

    use super::*;

    const MINUTE: Duration = Duration::from_secs(60);
    const TERMS: Terms = Terms { unchanged_for: MINUTE, price: 1.0, fewest_leaves: 1, most_leaves: 100 };

    /// A leaf whose blocks lie in so many extents in turn.
    fn spread_over(extents: u32) -> Option<Spread> {
        Spread::of((0..256).map(|nth| Location::new(ExtentNumber((1 + nth % extents).into()), nth / extents)))
    }

    fn take(scatter: &mut Scatter, minutes: u32) -> Vec<u64> {
        scatter.take(TERMS, Instant(0) + MINUTE * minutes).iter().map(|&(leaf, _)| leaf).collect()
    }

    #[test]
    fn a_leaf_is_judged_by_its_seeks_and_not_by_its_runs() {
        assert_eq!([1, 3, 4].map(|extents| spread_over(extents).is_some()), [false, false, true]);
    }

    #[test]
    fn the_worst_leaves_are_arranged_once_they_are_cold_and_only_as_far_as_requests_have_paid() {
        let mut scatter = Scatter::default();
        scatter.note_checkpoint(256);
        (0..)
            .zip([40, 4, 1, 20])
            .for_each(|(leaf, extents)| scatter.note_changed(leaf, spread_over(extents), Instant(0)));
        assert_eq!([0, 1, 2].map(|minutes| take(&mut scatter, minutes)), [vec![], vec![0, 3], vec![]]);
        scatter.note_read(9, spread_over(8).unwrap());
        assert_eq!(take(&mut scatter, 2), [1, 9]);
    }
}

//! Decides when extents that mostly hold pages of the map are worth cleaning. Nothing here does I/O.
//!
//! To move a leaf is to store its index page again, and the old one is then garbage beside other leaves. In a sparse map
//! that can be as much as the move has freed. But no round stores more than all the index pages, so such extents are left
//! until enough of them can be cleaned together. `journal/bugs/sparse-volume-on-a-full-cell.md` has the measurements.

use weir_core::slot::BLOCK_BYTES;

use super::victims::{Candidate, Group};

const BLOCK: f64 = BLOCK_BYTES as f64;
/// A round must free this many times what it stores again.
const MARGIN: f64 = 1.5;
/// It must also free this much for each slot that it moves. The map is a small part of a volume, so it may be this wasteful.
const PRICE_OF_A_MOVE: f64 = 0.25;

/// What a checkpoint stores besides the leaves that have changed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Overhead {
    pub indexes: usize,
    pub index_bytes: f64,
    pub summary_slots: u32,
}

impl Overhead {
    pub fn most_slots(self) -> f64 {
        self.slots_for(u32::MAX)
    }

    /// The leaves are taken to lie at random under the index pages.
    fn slots_for(self, leaves: u32) -> f64 {
        let all = self.indexes.max(1) as f64;
        let changed = all * (1.0 - (-f64::from(leaves) / all).exp());
        changed * self.index_bytes / BLOCK + f64::from(self.summary_slots)
    }
}

pub fn holds_mostly_pages(extent: &Candidate) -> bool {
    extent.pages.count > extent.live_slots()
}

fn freed_slots(extent: &Candidate) -> f64 {
    (extent.dead_slots() - f64::from(extent.pages.slack_bytes) / BLOCK).max(0.0)
}

fn moved_slots(extent: &Candidate) -> f64 {
    f64::from(extent.slots) - freed_slots(extent)
}

/// Returns those of the extents that gain most together, or none if they would not pay for their checkpoint.
pub fn choose(mut extents: Vec<Candidate>, overhead: Overhead, most_slots: u32) -> Group {
    let share = |extent: &Candidate| freed_slots(extent) / f64::from(extent.slots);
    extents.sort_by(|a, b| share(b).total_cmp(&share(a)));
    let (mut leaves, mut moved, mut freed, mut best) = (0u32, 0.0, 0.0, (0, 0.0));
    for (count, extent) in (1..).zip(&extents) {
        moved += moved_slots(extent);
        if count > 1 && moved > most_slots.into() {
            break;
        }
        (leaves, freed) = (leaves.saturating_add(extent.pages.leaves), freed + freed_slots(extent));
        let gain = freed - MARGIN * overhead.slots_for(leaves) - PRICE_OF_A_MOVE * moved;
        if gain > best.1 {
            best = (count, gain);
        }
    }
    extents.truncate(best.0);
    extents
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use weir_core::ExtentNumber;

    use super::*;
    use crate::map::LivePages;

    /// All the index pages take 64 slots.
    const OVERHEAD: Overhead = Overhead { indexes: 512, index_bytes: 512.0, summary_slots: 4 };

    /// Returns an extent whose first slots are as full as leaves of one block can make them.
    fn extent(full_slots: u32, dead_slots: u32) -> Candidate {
        let leaves = 255 * full_slots;
        Candidate {
            number: ExtentNumber(0),
            slots: full_slots + dead_slots,
            live_bytes: (8 * leaves).into(),
            pages: LivePages { count: leaves, leaves, slack_bytes: 8 * leaves },
            expansion: 2.0,
            moved_expansion: 2.0,
            saving_by_stripe: 0.0,
            age: Duration::ZERO,
            awaits_encoding: false,
        }
    }

    #[test]
    fn the_room_between_leaves_is_no_reason_to_move_them() {
        assert!(choose(vec![extent(256, 0)], Overhead::default(), 256).is_empty());
    }

    #[test]
    fn extents_wait_until_together_they_free_more_than_their_index_pages_take() {
        assert_eq!([1, 2, 5].map(|count| choose(vec![extent(1, 30); count], OVERHEAD, 256).len()), [0, 0, 5]);
    }

    #[test]
    fn an_extent_that_frees_little_does_not_join_a_round_that_pays() {
        let chosen = choose(vec![extent(200, 20), extent(1, 200)], OVERHEAD, 256);
        assert_eq!(Vec::from_iter(chosen.iter().map(|extent| extent.slots)), [201]);
    }
}

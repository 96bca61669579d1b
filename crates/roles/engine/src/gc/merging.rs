//! Chooses which small extents to merge into one. Nothing here does I/O.
//!
//! Writers that pause, and clusters that are full, leave small extents. Each costs metadata, and as many seeks to
//! repair as a large one. The controller says how small an extent must be for that to be worth moving its data.

use super::victims::{Candidate, GcParams, MAX_VICTIMS};

/// Fewer small extents than this are left as they are.
const FEWEST_MERGED: usize = 4;

/// Returns the small extents that are worth merging, or none. No extent among them is over half of the result, so
/// a block is moved again only when the size of its extent can be doubled.
pub fn choose(extents: impl Iterator<Item = Candidate>, params: GcParams) -> Vec<Candidate> {
    let is_eligible =
        |extent: &Candidate| extent.slots <= params.small_slots && extent.age >= params.cold_after;
    let mut small: Vec<Candidate> = extents.filter(is_eligible).collect();
    small.sort_by_key(Candidate::live_slots);
    let (mut slots, mut merged) = (0, 0);
    for (count, extent) in (1..=MAX_VICTIMS).zip(&small) {
        if slots + extent.live_slots() > params.most_slots {
            break;
        }
        if extent.live_slots() <= slots {
            merged = count;
        }
        slots += extent.live_slots();
    }
    small.truncate(if merged >= FEWEST_MERGED { merged } else { 0 });
    small
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use weir_core::ExtentNumber;
    use weir_core::slot::BLOCK_BYTES;

    use super::*;

    fn merged(sizes: &[u32], small_slots: u32) -> usize {
        let extent = |(number, &slots): (u64, &u32)| Candidate {
            number: ExtentNumber(number),
            slots,
            live_bytes: u64::from(slots) * BLOCK_BYTES as u64,
            expansion: 3.0,
            moved_expansion: 3.0,
            pages: Default::default(),
            saving_by_stripe: 0.0,
            age: Duration::ZERO,
            awaits_encoding: false,
        };
        let params = GcParams {
            takes_log_along: false,
            allowance: 1.0,
            at_rest: true,
            cold_after: Duration::ZERO,
            small_slots,
            most_slots: 1024,
            is_room_short: false,
            startable_groups: 1,
        };
        choose((0..).zip(sizes).map(extent), params).len()
    }

    #[test]
    fn small_extents_are_merged_with_their_like_and_not_with_a_much_larger_one() {
        assert_eq!([merged(&[3, 3, 200, 4], 256), merged(&[3, 3, 200, 4, 5], 256)], [0, 4]);
    }

    #[test]
    fn extents_that_the_controller_does_not_call_small_stay_where_they_are() {
        assert_eq!([merged(&[100; 8], 99), merged(&[100; 8], 100), merged(&[300; 8], 256)], [0, 8, 0]);
    }
}

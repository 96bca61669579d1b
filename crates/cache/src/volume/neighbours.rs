//! Names the neighbouring blocks that the seek for a read would also bring in.
//!
//! A log scatters a volume: a block's neighbour may have been rewritten to another extent, and the next slot may
//! hold a dead block or a distant one. Only neighbours that lie near in the same piece are named.

use std::ops::Range;

use weir_core::Promotion;

use super::{GRANULE_BLOCKS, Prefetch};

/// Adds the neighbours of `blocks`, which lie in consecutive slots of a piece from `at` on, to a `promotion`.
/// `slot_of` gives a block's slot in that piece, if it is there.
pub fn promotion_for(
    mut promotion: Promotion,
    blocks: Range<u64>,
    at: u32,
    prefetch: Prefetch,
    slot_of: impl Fn(u64) -> Option<u32>,
) -> Promotion {
    let end = at + (blocks.end - blocks.start) as u32;
    let granules = blocks.start - blocks.start % GRANULE_BLOCKS..blocks.end.next_multiple_of(GRANULE_BLOCKS);
    let before = granules.start.saturating_sub(prefetch.before)..blocks.start;
    // Without prefetching, a neighbour is not worth a long way round.
    let max_distance = (2 * GRANULE_BLOCKS + 2 * prefetch.after) as u32;
    for block in before.chain(blocks.end..granules.end + prefetch.after) {
        let Some(slot) = slot_of(block) else { continue };
        let (distance, reach) = if slot < at {
            (at - slot, &mut promotion.granule_reach.0)
        } else {
            (slot.saturating_sub(end) + 1, &mut promotion.granule_reach.1)
        };
        if distance > max_distance.min(if slot < at { u32::BITS } else { u128::BITS }) {
            continue;
        }
        if granules.contains(&block) {
            *reach = (*reach).max(distance as u8);
        }
        if slot < at {
            promotion.before |= 1 << (distance - 1);
        } else {
            promotion.after |= 1 << (distance - 1);
        }
    }
    promotion
}

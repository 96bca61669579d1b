//! Names the neighbouring blocks that the seek for a read would also bring in.
//!
//! A log scatters a volume: a block's neighbour may have been rewritten to another extent, and the next slot may
//! hold a dead block or a distant one. Only neighbours that lie near in the same piece are named.

use std::ops::Range;

use smallvec::SmallVec;
use weir_core::Promotion;

use super::{GRANULE_BLOCKS, Locality, whole_groups};

/// One read causes at most this many seeks besides its own.
const MAX_PREFETCHES: usize = 2;

/// Adds the neighbours of `blocks`, which lie in consecutive slots of a piece from `at` on, to a `promotion`.
/// `slot_of` gives a block's slot in that piece, if it is there.
pub fn promotion_for(
    promotion: Promotion,
    blocks: Range<u64>,
    at: u32,
    locality: &Locality,
    slot_of: impl Fn(u64) -> Option<u32>,
) -> Promotion {
    let (around, end) = (neighbourhood_of(&blocks, locality), at + (blocks.end - blocks.start) as u32);
    let others = (around.start..blocks.start).chain(blocks.end..around.end);
    promotion_among(promotion, &blocks, at..end, locality, others.filter_map(|it| Some((it, slot_of(it)?))))
}

/// Returns the blocks that may be promoted along with a read.
pub fn neighbourhood_of(blocks: &Range<u64>, locality: &Locality) -> Range<u64> {
    let (prefetch, granules) = (locality.prefetch(), whole_groups(blocks, locality.group_blocks()));
    // Prefetching is counted from the read's own granule, which is how its size was chosen.
    let own = whole_groups(blocks, GRANULE_BLOCKS);
    granules.start.min(own.start.saturating_sub(prefetch.before))..granules.end.max(own.end + prefetch.after)
}

/// Works like [`promotion_for`], for `blocks` that lie in any row of `slots`. It is given the blocks of their
/// [neighbourhood](neighbourhood_of) that are in the same piece, each with every slot that has a part of it.
pub fn promotion_among(
    mut promotion: Promotion,
    blocks: &Range<u64>,
    slots: Range<u32>,
    locality: &Locality,
    neighbours: impl Iterator<Item = (u64, u32)>,
) -> Promotion {
    let (Range { start: at, end }, granules) = (slots.clone(), whole_groups(blocks, locality.group_blocks()));
    // Without prefetching, only close neighbours are worth reading.
    let max_distance = (2 * locality.group_blocks() + 2 * locality.prefetch().after) as u32;
    for (block, slot) in neighbours.filter(|(_, slot)| !slots.contains(slot)) {
        let (distance, reach) = if slot < at {
            (at - slot, &mut promotion.granule_reach.0)
        } else {
            (slot - end + 1, &mut promotion.granule_reach.1)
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

/// Neighbours that lie together in another piece, and so take a seek of their own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Elsewhere<P> {
    pub piece: P,
    pub first: u32,
    /// Bit `i` stands for the slot `i + 1` after the first, as in a [`Promotion`].
    pub after: u128,
}

/// Finds which of `blocks` are worth prefetching from other pieces than the one that is being read.
/// `place_of` gives a block's piece and its slot there.
pub fn prefetches_for<P: Copy + Eq>(
    blocks: Range<u64>,
    read: P,
    place_of: impl Fn(u64) -> Option<(P, u32)>,
) -> SmallVec<[Elsewhere<P>; MAX_PREFETCHES]> {
    let mut found = SmallVec::<[Elsewhere<P>; MAX_PREFETCHES]>::new();
    for (piece, slot) in blocks.filter_map(place_of).filter(|(piece, _)| *piece != read) {
        let is_near = |other: &&mut Elsewhere<P>| {
            other.piece == piece && (other.first + 1..=other.first + u128::BITS).contains(&slot)
        };
        match found.iter_mut().find(is_near) {
            Some(near) => near.after |= 1 << (slot - near.first - 1),
            None => found.push(Elsewhere { piece, first: slot, after: 0 }),
        }
    }
    found.retain(|elsewhere| u64::from(elsewhere.after.count_ones()) + 1 >= GRANULE_BLOCKS);
    found.truncate(MAX_PREFETCHES);
    found
}

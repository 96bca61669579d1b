//! A gateway's side of caching. Only a gateway knows which slots hold neighbouring blocks, and that a new slot holds
//! the same block as an old one, so it tells the nodes. All of this is advice, and none of it survives a restart.

mod clustering;
mod hot_blocks;
mod locality;
mod neighbours;
mod read_counts;
mod streams;

use std::ops::Range;

pub use hot_blocks::HotBlocks;
pub use locality::{Counted, Locality, Prefetch};
pub use neighbours::{Elsewhere, neighbourhood_of, prefetches_for, promotion_among, promotion_for};
pub use read_counts::ReadCounts;
pub use streams::{ReadAheadHits, Streams, Stride, ZONE_BLOCKS};
use weir_core::Heat;

/// A granule is 32 KiB. Reads are counted by the granule, and a miss promotes at least its granule, since a
/// seek costs the same.
pub const GRANULE_BLOCKS: u64 = crate::MAX_RUN_SLOTS as u64;

/// Whether a request is of 256 KiB or more, as those of a copy or a backup are. Unless its blocks are known
/// to be hot, such a write, or such a read in a sequential stream, must not push other data off flash.
pub fn is_bulk(blocks: &Range<u64>) -> bool {
    blocks.end - blocks.start >= 8 * GRANULE_BLOCKS
}

/// The heat with which a block is written as part of a `write`, given its granule's.
pub fn heat_to_write(heat: Heat, write: &Range<u64>) -> Heat {
    if heat == Heat::UNREAD && is_bulk(write) { Heat::BULK } else { heat }
}

fn whole_groups(blocks: &Range<u64>, group_blocks: u64) -> Range<u64> {
    blocks.start - blocks.start % group_blocks..blocks.end.next_multiple_of(group_blocks)
}

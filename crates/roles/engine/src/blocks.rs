//! Converts ranges of bytes to ranges of blocks, for reads and writes alike.

use std::ops::Range;

use smallvec::SmallVec;
use weir_core::slot::BLOCK_BYTES;
use weir_format::protection::Plain;

pub const BLOCK: u64 = BLOCK_BYTES as u64;

/// The bytes of a reply, in order.
pub type Parts = SmallVec<[Plain; 2]>;

/// Returns the blocks that a range of bytes touches.
pub fn blocks_of(bytes: &Range<u64>) -> Range<u64> {
    bytes.start / BLOCK..bytes.end.div_ceil(BLOCK)
}

pub fn cut_at_multiples(range: Range<u64>, step: u64) -> impl Iterator<Item = Range<u64>> {
    let parts =
        (range.start / step..range.end.div_ceil(step)).map(move |part| part * step..(part + 1) * step);
    parts
        .map(move |part| part.start.max(range.start)..part.end.min(range.end))
        .filter(|part| !part.is_empty())
}

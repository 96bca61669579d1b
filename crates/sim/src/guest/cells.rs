//! How a volume is cut up for checking, and what is written in it.
//!
//! Each block is cut at odd offsets into cells, and every request covers whole cells. So requests can be
//! unaligned while each cell is still a plain register. A cell's bytes say which write put them where.

use std::ops::Range;

use bytes::Bytes;
use weir_core::slot::BLOCK_BYTES;

use crate::check::history::{Value, WriteId};

const CUTS: [u64; 3] = [0, 517, 2051];
pub const CELLS_PER_BLOCK: u32 = CUTS.len() as u32;

pub type Cells = Range<u32>;

pub fn of_blocks(blocks: Range<u32>) -> Cells {
    blocks.start * CELLS_PER_BLOCK..blocks.end * CELLS_PER_BLOCK
}

pub fn offset_of(cell: u32) -> u64 {
    u64::from(cell / CELLS_PER_BLOCK) * BLOCK_BYTES as u64 + CUTS[(cell % CELLS_PER_BLOCK) as usize]
}

pub fn bytes_in(cells: &Cells) -> u32 {
    (offset_of(cells.end) - offset_of(cells.start)) as u32
}

/// `salt` sets one volume's data apart from another's.
pub fn fill(salt: u32, write: WriteId, cells: Cells) -> Bytes {
    let mut data = Vec::with_capacity(bytes_in(&cells) as usize + size_of::<u64>());
    for cell in cells {
        let word = (u64::from(salt ^ cell) << 32 | u64::from(write.0)).to_le_bytes();
        let bytes = bytes_in(&(cell..cell + 1)) as usize;
        data.extend_from_slice(&word.repeat(bytes.div_ceil(word.len()))[..bytes]);
    }
    data.into()
}

/// None if no write could have left these bytes in this cell.
pub fn recognise(salt: u32, cell: u32, data: &[u8]) -> Option<Value> {
    let (first, rest) = data.split_first_chunk::<8>()?;
    let word = u64::from_le_bytes(*first);
    match word {
        _ if !data.starts_with(rest) => None,
        0 => Some(Value::Zeros),
        _ => ((word >> 32) as u32 == salt ^ cell).then_some(Value::Of(WriteId(word as u32))),
    }
}

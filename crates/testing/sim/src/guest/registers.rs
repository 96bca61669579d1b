//! How a volume is cut up for checking, and what is written in it.
//!
//! Each block is cut at odd offsets into registers, and every request covers whole ones. So requests can be unaligned
//! while each register is still read and written whole. Its bytes say which write put them where.

use std::ops::Range;

use bytes::Bytes;
use weir_core::slot::BLOCK_BYTES;

use crate::history::{Value, WriteId};

const CUTS: [u64; 3] = [0, 517, 2051];
pub const REGISTERS_PER_BLOCK: u32 = CUTS.len() as u32;

pub type Registers = Range<u32>;

pub fn of_blocks(blocks: Range<u32>) -> Registers {
    blocks.start * REGISTERS_PER_BLOCK..blocks.end * REGISTERS_PER_BLOCK
}

pub fn of_part(block: u32, part: u32) -> Registers {
    let register = block * REGISTERS_PER_BLOCK + part;
    register..register + 1
}

pub fn offset_of(register: u32) -> u64 {
    u64::from(register / REGISTERS_PER_BLOCK) * BLOCK_BYTES as u64
        + CUTS[(register % REGISTERS_PER_BLOCK) as usize]
}

pub fn bytes_of_blocks(blocks: u32) -> u64 {
    u64::from(blocks) * BLOCK_BYTES as u64
}

pub fn bytes_in(registers: &Registers) -> u32 {
    (offset_of(registers.end) - offset_of(registers.start)) as u32
}

/// `salt` sets one volume's data apart from another's.
pub fn fill(salt: u32, write: WriteId, registers: Registers) -> Bytes {
    let mut data = Vec::with_capacity(bytes_in(&registers) as usize + size_of::<u64>());
    for register in registers {
        let word = (u64::from(salt ^ register) << 32 | u64::from(write.0)).to_le_bytes();
        let bytes = bytes_in(&(register..register + 1)) as usize;
        data.extend_from_slice(&word.repeat(bytes.div_ceil(word.len()))[..bytes]);
    }
    data.into()
}

/// Returns none if no write could have left these bytes in this register.
pub fn recognise(salt: u32, register: u32, data: &[u8]) -> Option<Value> {
    let (first, rest) = data.split_first_chunk::<8>()?;
    let word = u64::from_le_bytes(*first);
    match word {
        _ if !data.starts_with(rest) => None,
        0 => Some(Value::Zeros),
        _ => ((word >> 32) as u32 == salt ^ register).then_some(Value::Of(WriteId(word as u32))),
    }
}

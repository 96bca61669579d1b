//! How a volume is cut up for checking, and what is written in it.
//!
//! Each block is cut at odd offsets into registers, and every request covers whole ones. So requests can be unaligned
//! while each register is still read and written whole. Its bytes say which write put them where.

use std::ops::Range;

use bytes::Bytes;
use weir_core::slot::BLOCK_BYTES;

use crate::history::{Value, WriteId};
use crate::timeline::Timeline;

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

/// Returns the word with this number in a register's bytes. The `first` decides them all.
fn word_of(first: u64, nth: usize, is_random: bool) -> [u8; 8] {
    let mixed = (first ^ nth as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    if is_random && nth > 0 {
        (mixed ^ mixed >> 32).wrapping_mul(0xbf58_476d_1ce4_e5b9).rotate_left(29)
    } else {
        first
    }
    .to_le_bytes()
}

pub fn words(first: u64, bytes: usize, is_random: bool) -> Vec<u8> {
    let mut words =
        Vec::from_iter((0..bytes.div_ceil(8)).map(|nth| word_of(first, nth, is_random))).into_flattened();
    words.truncate(bytes);
    words
}

/// Returns bytes that take their full room wherever they are stored, for a client whose answers nobody checks.
pub fn noise(bytes: usize) -> Bytes {
    words(1, bytes, true).into()
}

/// `salt` sets one volume's data apart from another's. Of 256 registers, all but the timeline's share repeat one word.
pub fn fill(salt: u32, write: WriteId, registers: Registers, timeline: &Timeline) -> Bytes {
    let of_register = |register: u32| {
        let first = u64::from(salt ^ register) << 32 | u64::from(write.0);
        let lot = word_of(if timeline.keeps_sizes.get() { register.into() } else { first }, 1, true)[0];
        words(
            first,
            bytes_in(&(register..register + 1)) as usize,
            u16::from(lot) < timeline.random_share.get(),
        )
    };
    registers.map(of_register).collect::<Vec<_>>().concat().into()
}

/// Returns none if no write could have left these bytes in this register.
pub fn recognise(salt: u32, register: u32, data: &[u8]) -> Option<Value> {
    let (first, rest) = data.split_first_chunk::<8>()?;
    let word = u64::from_le_bytes(*first);
    match word {
        0 => data.starts_with(rest).then_some(Value::Zeros),
        _ if !data.starts_with(rest) && data != words(word, data.len(), true) => None,
        _ => ((word >> 32) as u32 == salt ^ register).then_some(Value::Of(WriteId(word as u32))),
    }
}

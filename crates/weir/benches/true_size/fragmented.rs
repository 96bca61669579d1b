//! A volume whose every block was written once, in random order. Any of its slots can be computed.
//!
//! Each extent holds 512 MiB of blocks, then its share of the leaves, then of the index pages, one to a slot.
//! All are scattered by a permutation. One more extent holds the summary. See `docs/reference/formats/volume.md`.

use std::collections::BTreeMap;

use bytes::BytesMut;
use weir_core::slot::BLOCK_BYTES;
use weir_core::{ExtentNumber, PieceId, VolumeId};
use weir_engine::Location;
use weir_engine::map::Root;
use weir_engine::map::page::{self as map_page, FANOUT, PageKey};
use weir_format::record::Record;

use crate::cell::FIRST_PIECE;

const EXTENT_BITS: u32 = 17;
const FANOUT_BITS: u32 = FANOUT.ilog2();
/// Where an extent's blocks, leaves and index pages begin, and where it ends.
const STARTS: [u32; 4] = [0, 1 << 17, (1 << 17) + 512, (1 << 17) + 514];
const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
/// The inverse of [`ODD`], modulo any power of two.
const INVERSE: u64 = 0xf1de_83e1_9937_733d;

pub struct Fragmented {
    /// The volume has two to the power of this many blocks.
    bits: u32,
    summary: Vec<u8>,
}

impl Fragmented {
    pub fn new(size_bytes: u64) -> Self {
        let mut volume = Self { bits: (size_bytes / BLOCK_BYTES as u64).ilog2(), summary: Vec::new() };
        let indexes = 0..1 << volume.bits_at(2);
        let directory: BTreeMap<u64, _> = indexes.map(|index| (index, volume.locate(2, index))).collect();
        let live_bytes = u64::from(STARTS[3]) * BLOCK_BYTES as u64;
        let usage: BTreeMap<_, _> = (1..volume.last().0).map(|number| (number, live_bytes)).collect();
        let (deferred_blocks, fragments) = (0_u8, 0_u8);
        volume.summary =
            weir_core::compat::encode(&(directory, usage, 1_u64 << volume.bits, deferred_blocks, fragments));
        volume
    }

    /// Returns the extents with their lengths.
    pub fn extents(&self) -> impl Iterator<Item = (ExtentNumber, u32)> {
        let full = (1..self.last().0).map(|number| (ExtentNumber(number), STARTS[3]));
        full.chain([(self.last(), self.summary_slots())])
    }

    pub fn root(&self) -> Root {
        let replay_from = Location::new(self.last(), 0);
        Root {
            replay_from,
            summary: (0..self.summary_slots()).map(|slot| replay_from.plus(slot)).collect(),
            ..Root::default()
        }
    }

    /// The extent's copies are numbered from this.
    pub fn first_piece(volume: VolumeId, extent: ExtentNumber) -> u64 {
        FIRST_PIECE + (volume.serial << 24) + (extent.0 << 2)
    }

    pub fn push_slot(&self, slots: &mut BytesMut, piece: PieceId, slot: u32) {
        let volume = VolumeId { serial: (piece.0 - FIRST_PIECE) >> 24, ..VolumeId::default() };
        let extent = (piece.0 % (1 << 24)) >> 2;
        if extent == self.last().0 {
            let block = self.summary.chunks(BLOCK_BYTES).nth(slot as usize).unwrap_or_default();
            return Record::Summary.push(slots, volume, block);
        }
        let level = STARTS[1..3].iter().filter(|&&start| slot >= start).count();
        let place = u64::from(slot - STARTS[level]) << (self.bits - EXTENT_BITS) | (extent - 1);
        let number = scatter(place, self.bits_at(level), INVERSE);
        if level == 0 {
            return Record::Block(number).push(slots, volume, &number.to_le_bytes());
        }
        let key = if level == 1 { PageKey::Leaf(number) } else { PageKey::Index(number) };
        let entries =
            std::array::from_fn(|entry| Some(self.locate(level - 1, number * FANOUT + entry as u64)));
        let blocks = map_page::pack([(key, &entries)]).blocks;
        Record::Pages.push(slots, volume, &blocks[0]);
    }

    /// Levels are blocks, leaves and index pages.
    fn locate(&self, level: usize, number: u64) -> Location {
        let (place, extents) = (scatter(number, self.bits_at(level), ODD), self.last().0 - 1);
        Location::new(ExtentNumber(1 + place % extents), STARTS[level] + (place / extents) as u32)
    }

    fn bits_at(&self, level: usize) -> u32 {
        self.bits - FANOUT_BITS * level as u32
    }

    fn last(&self) -> ExtentNumber {
        ExtentNumber(1 + (1 << (self.bits - EXTENT_BITS)))
    }

    fn summary_slots(&self) -> u32 {
        self.summary.len().div_ceil(BLOCK_BYTES) as u32
    }
}

/// A permutation of the numbers of so many bits. The inverse factor undoes it.
fn scatter(number: u64, bits: u32, factor: u64) -> u64 {
    let multiply = |number: u64| number.wrapping_mul(factor) % (1 << bits);
    let number = multiply(number);
    multiply(number ^ number >> bits.div_ceil(2))
}

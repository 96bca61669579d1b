//! Packs extents, and reads them back as a gateway would.

mod damage;
mod properties;
mod samples;

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use weir_core::slot::{self, BLOCK_BYTES, SLOT_BYTES};
use weir_core::{ExtentId, ExtentNumber, Location, Scheme, VolumeId};

use super::*;
use crate::protection::{ExtentKey, Plain, Protection, Revealed};

const ID: ExtentId =
    ExtentId { volume: VolumeId { cell: weir_core::CellId(1), serial: 2 }, number: ExtentNumber(1 << 43) };

/// An entry with no bytes is lost.
type Entry = (Name, Vec<u8>);

fn at(extent: u64, slot: u32) -> Location {
    Location::new(ExtentNumber(extent), slot)
}

fn stripe(text: &str) -> Scheme {
    Scheme::Stripe(text.parse().unwrap())
}

fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

#[derive(Clone)]
struct Stored {
    extent: ColdExtent,
    slots: Vec<u8>,
    key: Option<ExtentKey>,
}

impl Stored {
    /// Packs the first entries, as many as fit, and takes them out of `entries`.
    fn pack_some(id: ExtentId, scheme: Scheme, capacity_slots: u32, entries: &mut &[Entry]) -> Option<Self> {
        let (mut packer, mut slots) =
            (Packer::new(id, scheme, capacity_slots, Protection::of(None)), Vec::new());
        for versions in entries.chunk_by(|one, next| one.0.key == next.0.key) {
            let bytes = versions.iter().map(|(_, bytes)| bytes.len()).sum();
            if !packer.has_room_for(versions[0].0.key, versions.len() as u32, bytes) {
                break;
            }
            for (name, bytes) in versions {
                _ = if bytes.is_empty() { packer.push_lost(*name) } else { packer.push(*name, bytes) };
            }
            slots.extend_from_slice(&packer.take_slots());
            *entries = &entries[versions.len()..];
        }
        let Finished { shape, rest, .. } = packer.finish()?;
        slots.extend_from_slice(&rest);
        assert!(slot::are_intact(&slots, shape.slots()) && shape.slots() <= capacity_slots);
        Some(Self { extent: ColdExtent { id, shape }, slots, key: None })
    }

    /// Packs all the entries, into no more than the capacity that is said to be enough.
    fn pack(scheme: Scheme, mut entries: &[Entry]) -> Self {
        let bytes =
            entries.iter().map(|(name, bytes)| (bytes.len() as u64) << u8::from(name.key.is_of_summary()));
        let capacity = Packer::capacity_for(scheme, entries.len() as u32, bytes.sum());
        let stored = Self::pack_some(ID, scheme, capacity as u32, &mut entries).unwrap();
        assert!(entries.is_empty(), "{} entries did not fit", entries.len());
        stored
    }

    fn slot(&self, number: u32) -> &[u8] {
        &self.slots[number as usize * SLOT_BYTES..][..SLOT_BYTES]
    }

    fn slot_mut(&mut self, number: u32) -> &mut [u8] {
        &mut self.slots[number as usize * SLOT_BYTES..][..SLOT_BYTES]
    }

    fn protected(self) -> Self {
        let key = Some(ExtentKey([1; 16], Default::default()));
        Self { slots: Protection::of(key).protect(0, self.slots.into()).to_vec(), key, ..self }
    }

    /// Returns the slots with these numbers, or else which of them is damaged or false.
    fn fetch(&self, numbers: &[u32]) -> Result<Revealed, u32> {
        let slots = Vec::from_iter(numbers.iter().map(|&number| self.slot(number))).concat();
        if let Some(nth) = slot::first_damaged(&slots) {
            return Err(nth as u32);
        }
        let revealed =
            Protection::of(self.key).reveal(self.extent.id.volume, numbers.iter().copied(), slots.into());
        revealed.map_err(|false_slots| false_slots.positions[0] as u32)
    }

    /// Decodes only these slots, and tries the twin of each that is bad.
    fn decode<T>(
        &self,
        numbers: std::ops::Range<u32>,
        decode: impl Fn(&Revealed) -> Result<T, Unreadable>,
    ) -> Result<T, Unreadable> {
        let mut read = Vec::from_iter(numbers.clone());
        loop {
            let outcome = self
                .fetch(&read)
                .map_err(|nth| Unreadable::BadSlot(numbers.start + nth))
                .and_then(|it| decode(&it));
            let Err(Unreadable::BadSlot(bad)) = outcome else { return outcome };
            let number = &mut read[(bad - numbers.start) as usize];
            let Some(twin) = self.extent.shape.twin_of(*number) else { return outcome };
            *number = twin;
        }
    }

    fn directory(&self) -> Result<Directory, Unreadable> {
        self.decode(self.extent.shape.directory_slots(), |slots| Directory::decode(self.extent, slots))
    }

    fn page(&self, directory: &Directory, number: u32) -> Result<IndexPage, Unreadable> {
        self.decode(number..number + 1, |slot| IndexPage::decode(self.extent, directory, number, slot))
    }

    fn place_of(&self, name: Name) -> Result<Place, Unreadable> {
        let directory = self.directory()?;
        self.page(&directory, directory.page_of(name)?)?.find(name)
    }

    fn bytes_at(&self, place: Place) -> Result<Vec<u8>, Unreadable> {
        assert!(place.slots().len() <= 2);
        self.decode(place.slots(), |slots| {
            Ok(self.extent.stored(place, place.slots().start, slots)?.to_vec())
        })
    }

    fn get(&self, name: Name) -> Result<Vec<u8>, Unreadable> {
        self.bytes_at(self.place_of(name)?)
    }

    fn block(&self, name: Name) -> Result<Plain, Unreadable> {
        let place = self.place_of(name)?;
        self.decode(place.slots(), |slots| {
            self.extent.read(place, place.slots().start, slots, &mut Decompressor::default())
        })
    }

    /// Reads the entries that have these keys, as a merge does.
    fn entries(&self, keys: std::ops::Range<Key>) -> Vec<Entry> {
        let directory = self.directory().unwrap();
        let pages =
            Vec::from_iter(directory.pages_over(keys.clone()).map(|it| self.page(&directory, it).unwrap()));
        let entries = pages.iter().flat_map(IndexPage::entries).filter(|(name, _)| keys.contains(&name.key));
        entries
            .map(|(name, place)| {
                (name, if place.is_lost() { Vec::new() } else { self.bytes_at(place).unwrap() })
            })
            .collect()
    }
}

#[test]
fn blocks_that_do_not_compress_take_one_slot_each_and_little_index() {
    let blocks = Vec::from_iter(
        (0..2000).map(|nth| (Name::block(nth * 999, at(nth % 7 + 1, nth as u32)), noise(nth, BLOCK_BYTES))),
    );
    let stored = Stored::pack(stripe("8+2"), &blocks);
    for (slot, (name, _)) in (0..).zip(&blocks) {
        assert_eq!(stored.place_of(*name).unwrap().slots(), slot..slot + 1);
    }
    assert_eq!(stored.extent.shape.slots(), 2000 + 2 * (4 + 1));
}

#[test]
fn compressed_blocks_share_slots_and_pass_through_a_merge_as_they_are() {
    let block = |nth| Block::try_from([noise(nth, 1500), vec![0; BLOCK_BYTES - 1500]].concat()).unwrap();
    let mut compressor = Compressor::default();
    let name = |nth| Name::block(nth, at(1, nth as u32));
    let flushed = Vec::from_iter((0..200).map(|nth| (name(nth), compressor.compress(&block(nth)).to_vec())));
    let mut live = Stored::pack(Scheme::Copies(3), &flushed).protected().entries(Key::FIRST..Key::END);
    live.retain(|(name, _)| name.born.slot() % 2 == 0);
    let merged = Stored::pack(stripe("4+2"), &live).protected();

    assert!(merged.extent.shape.slots() <= 38 + 4, "{:?}", merged.extent.shape);
    for nth in 0..200 {
        let expected = if nth % 2 == 0 { Ok(block(nth).to_vec()) } else { Err(Unreadable::Absent) };
        assert_eq!(merged.block(name(nth)).map(|block| block.to_vec()), expected);
    }
}

#[test]
fn an_extent_without_entries_is_not_stored() {
    assert!(Packer::new(ID, Scheme::Copies(2), 100, Protection::of(None)).finish().is_none());
}

#[test]
fn no_twin_lies_where_one_bad_sector_could_take_it_with_its_original() {
    let usual = (2..=16).map(|data| weir_core::Stripe::new(data, 2).unwrap());
    for stripe in usual.flat_map(|it| [it, it.in_long_units(weir_core::compat::Gate::early())]) {
        let (scheme, row) = (Scheme::Stripe(stripe), stripe.data() as u32 * stripe.unit_slots());
        for entry_slots in (0..200).chain(row - 300..row + 100) {
            for (summary_slots, pages) in
                [(0, 1), (1, 1), (0, 2), (3, 5), (0, 62), (0, 254), (200, 55), (0, 1010), (0, 1016)]
            {
                let shape = Shape::new(entry_slots, entry_slots + summary_slots, pages, scheme);
                assert!(shape.is_safe_in(scheme), "{shape:?} in {scheme}");
            }
        }
    }
    assert!(!Shape::new(1, 1, 1, Scheme::Copies(3)).is_safe_in(stripe("4+2")));
}

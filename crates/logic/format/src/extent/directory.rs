//! The directory of a cold extent, which has the first name of each index page.
//!
//! A name takes 16 bytes: its key and then its location, both little-endian. The last slot is filled up with zeros.

use std::ops::Range;

use weir_core::slot::BLOCK_BYTES;

use super::{ColdExtent, Key, Name, Unreadable};
use crate::protection::Revealed;

const NAME_BYTES: usize = 16;

pub(super) fn slots_for(index_pages: u32) -> u32 {
    index_pages.div_ceil((BLOCK_BYTES / NAME_BYTES) as u32)
}

pub(super) fn encode(firsts: &[Name]) -> impl Iterator<Item = u8> {
    firsts.iter().flat_map(|name| [name.key.to_bits(), name.born.to_bits()]).flat_map(u64::to_le_bytes)
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Directory {
    first_slot: u32,
    firsts: Box<[Name]>,
}

impl Directory {
    /// Reads the [directory's slots](super::Shape::directory_slots). Any of them may have been replaced by its twin.
    pub fn decode(extent: ColdExtent, slots: &Revealed) -> Result<Self, Unreadable> {
        let (pages, numbers) = (extent.shape.index_slots(), extent.shape.directory_slots());
        let mut words = Vec::new();
        for number in numbers.clone() {
            let block = extent.block_of(number, numbers.start, slots)?;
            words.extend(block.as_chunks().0.iter().copied().map(u64::from_le_bytes));
        }
        let names = words.as_chunks().0[..pages.len()].iter().map(|&[key, born]| Name::from_bits(key, born));
        let firsts =
            names.collect::<Option<Box<[Name]>>>().filter(|it| it.is_sorted_by(|one, next| one < next));
        Ok(Self { first_slot: pages.start, firsts: firsts.ok_or(Unreadable::Malformed)? })
    }

    /// Returns the slot of the only index page that may have the name.
    pub fn page_of(&self, name: Name) -> Result<u32, Unreadable> {
        let page = self.firsts.partition_point(|&first| first <= name).checked_sub(1);
        Ok(self.first_slot + page.ok_or(Unreadable::Absent)? as u32)
    }

    /// Returns the slots of the index pages that may have any of these keys.
    pub fn pages_over(&self, keys: Range<Key>) -> Range<u32> {
        let pages_below = |key| self.first_slot + self.firsts.partition_point(|first| first.key < key) as u32;
        pages_below(keys.start).saturating_sub(1).max(self.first_slot)..pages_below(keys.end)
    }

    /// Returns the first name of the page in this slot, and that of the next page.
    pub(super) fn bounds_of(&self, slot: u32) -> Option<(Name, Option<Name>)> {
        let page = slot.checked_sub(self.first_slot)? as usize;
        Some((*self.firsts.get(page)?, self.firsts.get(page + 1).copied()))
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&*self.firsts)
    }
}

//! The pages of a cold extent's index, which list the names and lengths of its entries in order.
//!
//! A page fills the block of one slot. It has the offset of its first entry (4 bytes) and the number of its stretches
//! (2 bytes), both little-endian, and then each [`StoredStretch`] in postcard. A *stretch* is a row of entries whose keys
//! and births follow one another, as those of one write do.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use weir_core::slot::BLOCK_BYTES;
use weir_core::{ExtentNumber, Location};

use super::{Block, ColdExtent, Directory, Name, Unreadable};
use crate::protection::Revealed;

const HEADER_BYTES: usize = 6;
/// A stretch lies in one page, so a longer one could leave much of the page before it unused.
const MAX_STRETCH: usize = 64;
/// An entry that is a stretch by itself takes at most 6 + 1 + 7 + 3 + 1 + 2 bytes.
const MAX_ENTRY_BYTES: usize = 20;
/// A lookup decodes up to this many stretches, of the 600 that a page may have.
const BOOKMARK_EVERY: u16 = 16;
/// Every page but the last has at least this many entries.
pub(super) const FEWEST_IN_A_PAGE: u32 =
    ((BLOCK_BYTES - HEADER_BYTES) / MAX_ENTRY_BYTES - MAX_STRETCH) as u32;

/// Where an entry's bytes lie, if the blocks of the extent's slots are put end to end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Place {
    pub(super) offset: u32,
    /// This is at most a block. It is zero for an entry that was lost before it came here.
    pub(super) length: u16,
}

impl Place {
    /// Returns the slots that have the entry's bytes, of which there are at most two.
    pub fn slots(self) -> Range<u32> {
        let (first, end) = (self.offset / BLOCK_BYTES as u32, self.offset + u32::from(self.length));
        first..if self.is_lost() { first } else { end.div_ceil(BLOCK_BYTES as u32) }
    }

    /// Returns the entry's bytes, if the blocks of the extent's slots are put end to end.
    pub fn bytes(self) -> Range<u32> {
        self.offset..self.offset + u32::from(self.length)
    }

    pub fn stored_bytes(self) -> u32 {
        self.length.into()
    }

    pub fn is_lost(self) -> bool {
        self.length == 0
    }
}

/// The changes are counted from the last entry of the stretch before, or from zero at the start of a page.
#[derive(Serialize, Deserialize)]
struct StoredStretch<'a> {
    key_change: u64,
    count: u8,
    extent_change: i64,
    slot: u32,
    /// Each entry has two bytes here, little-endian. If all entries have the length of a block, this is empty.
    lengths: &'a [u8],
}

fn origin_after(last: Option<Name>) -> (u64, u64) {
    last.map_or((0, 0), |last| (last.key.to_bits(), last.born.extent().0))
}

/// Makes the pages. It is given the entries in order.
#[derive(Default)]
pub(super) struct IndexBuilder {
    pages: Vec<u8>,
    firsts: Vec<Name>,
    /// The last name in the pages.
    last: Option<Name>,
    /// The entries that are in no page yet.
    stretch: Vec<(Name, Place)>,
}

impl IndexBuilder {
    pub fn push(&mut self, name: Name, place: Place) {
        if self.stretch.len() == MAX_STRETCH
            || self.stretch.last().is_some_and(|it| it.0.plus(1) != Some(name))
        {
            self.end_stretch();
        }
        self.stretch.push((name, place));
    }

    /// Returns the most pages that there can be after so many `more` entries.
    pub fn most_pages(&self, more: u32) -> u32 {
        self.firsts.len() as u32 + (self.stretch.len() as u32 + more).div_ceil(FEWEST_IN_A_PAGE)
    }

    /// Returns the blocks of the pages, and the first name in each.
    pub fn finish(mut self) -> (Vec<u8>, Vec<Name>) {
        self.end_stretch();
        self.pages.resize(self.firsts.len() * BLOCK_BYTES, 0);
        (self.pages, self.firsts)
    }

    fn end_stretch(&mut self) {
        let Some(&(first, place)) = self.stretch.first() else { return };
        let before = self.pages.len();
        self.write_stretch(self.last);
        if self.pages.len() > self.firsts.len() * BLOCK_BYTES {
            self.pages.truncate(before);
            self.pages.resize(self.firsts.len() * BLOCK_BYTES, 0);
            self.pages.extend(place.offset.to_le_bytes().into_iter().chain([0, 0]));
            self.firsts.push(first);
            self.write_stretch(None);
        }
        let count = &mut self.pages[(self.firsts.len() - 1) * BLOCK_BYTES..][4..HEADER_BYTES];
        count.copy_from_slice(&(u16::from_le_bytes([count[0], count[1]]) + 1).to_le_bytes());
        self.last = self.stretch.drain(..).next_back().map(|(name, _)| name);
    }

    fn write_stretch(&mut self, after: Option<Name>) {
        let (first, (key, extent)) = (self.stretch[0].0, origin_after(after));
        let mut lengths = [[0; 2]; MAX_STRETCH];
        lengths.iter_mut().zip(&self.stretch).for_each(|(bytes, it)| *bytes = it.1.length.to_le_bytes());
        let is_all_raw = self.stretch.iter().all(|(_, place)| usize::from(place.length) == BLOCK_BYTES);
        let stored = StoredStretch {
            key_change: first.key.to_bits() - key,
            count: self.stretch.len() as u8,
            extent_change: first.born.extent().0 as i64 - extent as i64,
            slot: first.born.slot(),
            lengths: if is_all_raw { &[] } else { lengths[..self.stretch.len()].as_flattened() },
        };
        postcard::to_io(&stored, &mut self.pages).expect("plain data");
    }
}

/// A stretch whose names all exist, and whose lengths are at most a block each.
#[derive(Clone, Copy)]
struct Stretch<'a> {
    first: Name,
    last: Name,
    count: u32,
    offset: u32,
    lengths: &'a [[u8; 2]],
}

impl<'a> Stretch<'a> {
    /// Decodes the stretch at the start of `bytes`, and moves past it.
    fn take(bytes: &mut &'a [u8], after: Option<Name>, offset: u32) -> Option<Self> {
        let stored: StoredStretch;
        (stored, *bytes) = postcard::take_from_bytes(bytes).ok()?;
        let ((key, extent), count) = (origin_after(after), u32::from(stored.count));
        let born =
            Location::checked(ExtentNumber(extent.checked_add_signed(stored.extent_change)?), stored.slot)?;
        let first = Name::from_bits(key.checked_add(stored.key_change)?, born.to_bits())?;
        let (last, lengths) = (first.plus(count.checked_sub(1)?)?, stored.lengths.as_chunks().0);
        let is_sound = after < Some(first)
            && [0, 2 * count as usize].contains(&stored.lengths.len())
            && lengths.iter().all(|&length| usize::from(u16::from_le_bytes(length)) <= BLOCK_BYTES);
        is_sound.then_some(Self { first, last, count, offset, lengths })
    }

    fn end(self) -> u32 {
        let listed = || self.lengths.iter().map(|&length| u32::from(u16::from_le_bytes(length))).sum();
        self.offset + if self.lengths.is_empty() { self.count * BLOCK_BYTES as u32 } else { listed() }
    }

    fn entries(self) -> impl Iterator<Item = (Name, Place)> {
        (0..self.count).scan(self.offset, move |offset, nth| {
            let length =
                self.lengths.get(nth as usize).map_or(BLOCK_BYTES as u16, |&it| u16::from_le_bytes(it));
            let place = Place { offset: *offset, length };
            *offset += u32::from(length);
            Some((self.first.plus(nth).expect("the last name exists"), place))
        })
    }
}

/// Where the decoding of a page can be taken up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Bookmark {
    /// The last name before it.
    after: Option<Name>,
    offset: u32,
    /// How many of the page's bytes lie before it, and how many stretches after it.
    at: u16,
    left: u16,
}

impl Bookmark {
    /// Decodes the next stretch and moves past it. Returns `None` at the end of the page, and if it is malformed.
    fn advance<'a>(&mut self, page: &'a Block) -> Option<Stretch<'a>> {
        let (left, mut bytes) = (self.left.checked_sub(1)?, &page[self.at.into()..]);
        let stretch = Stretch::take(&mut bytes, self.after, self.offset)?;
        let at = (BLOCK_BYTES - bytes.len()) as u16;
        *self = Self { after: Some(stretch.last), offset: stretch.end(), at, left };
        Some(stretch)
    }
}

/// A page that has been checked. It is kept as it was stored, which takes a fraction of the memory of a list.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IndexPage {
    bytes: Box<Block>,
    bookmarks: Box<[Bookmark]>,
}

impl IndexPage {
    /// Reads the page in the slot with this `number`, from that slot or from its twin.
    pub fn decode(
        extent: ColdExtent,
        directory: &Directory,
        number: u32,
        slot: &Revealed,
    ) -> Result<Self, Unreadable> {
        let (first, next) = directory.bounds_of(number).ok_or(Unreadable::Malformed)?;
        let block = extent.block_of(number, number, slot)?;
        let bytes @ &[a, b, c, d, e, f, ..]: &Block = block.first_chunk().expect("a slot has a block");
        let (offset, left) = (u32::from_le_bytes([a, b, c, d]), u16::from_le_bytes([e, f]));
        let (mut place, mut bookmarks) =
            (Bookmark { after: None, offset, at: HEADER_BYTES as u16, left }, Vec::new());
        for nth in 0..left {
            bookmarks.extend(nth.is_multiple_of(BOOKMARK_EVERY).then_some(place));
            let stretch =
                (place.offset <= extent.shape.entry_bytes()).then(|| place.advance(bytes)).flatten();
            stretch.filter(|stretch| nth > 0 || stretch.first == first).ok_or(Unreadable::Malformed)?;
        }
        let ends_in_time = place.after.is_some_and(|last| next.is_none_or(|next| last < next));
        let is_sound = ends_in_time && place.offset <= extent.shape.entry_bytes();
        is_sound
            .then(|| Self { bytes: Box::new(*bytes), bookmarks: bookmarks.into() })
            .ok_or(Unreadable::Malformed)
    }

    pub fn find(&self, name: Name) -> Result<Place, Unreadable> {
        let entry = self.entries_from(name).next().filter(|entry| entry.0 == name);
        entry.map(|(_, place)| place).ok_or(Unreadable::Absent)
    }

    /// Returns the entries in order, from the first that is not below `name`.
    pub fn entries_from(&self, name: Name) -> impl Iterator<Item = (Name, Place)> {
        let nearest = self.bookmarks[self.bookmarks.partition_point(|it| it.after < Some(name)) - 1];
        let stretches = self.stretches_from(nearest).skip_while(move |stretch| stretch.last < name);
        stretches.flat_map(Stretch::entries).skip_while(move |entry| entry.0 < name)
    }

    /// Returns the entries in order of name, which is also the order of their places.
    pub fn entries(&self) -> impl Iterator<Item = (Name, Place)> {
        self.stretches_from(self.bookmarks[0]).flat_map(Stretch::entries)
    }

    pub fn memory_bytes(&self) -> usize {
        BLOCK_BYTES + size_of_val(&*self.bookmarks)
    }

    fn stretches_from(&self, mut place: Bookmark) -> impl Iterator<Item = Stretch<'_>> {
        std::iter::from_fn(move || place.advance(&self.bytes))
    }
}

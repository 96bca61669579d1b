//! The pages of the block map, in memory and as they are stored.
//!
//! A stored page is a list of runs, so it takes about ten bytes for a mebibyte that was written in order and about
//! 1.5 KiB for one that is wholly fragmented. As many as fit share a slot. Each names itself, so a parent needs only
//! the slot's location.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use weir_core::ExtentNumber;
use weir_core::slot::BLOCK_BYTES;
use weir_format::extent::{Key, Subject};

use super::Location;

/// A page has few enough entries that the worst page fits in a slot.
pub const FANOUT: u64 = 256;

pub const MAX_PAGES_PER_SLOT: u8 = u8::MAX;

pub type Entries = [Option<Location>; FANOUT as usize];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum PageKey {
    /// A leaf locates blocks.
    Leaf(u64),
    /// An index page locates leaves.
    Index(u64),
}

impl PageKey {
    /// Returns all the blocks that lie under the page.
    pub fn blocks(self) -> Range<u64> {
        let (number, each) = match self {
            PageKey::Leaf(leaf) => (leaf, FANOUT),
            PageKey::Index(index) => (index, FANOUT * FANOUT),
        };
        number.saturating_mul(each)..number.saturating_add(1).saturating_mul(each)
    }

    /// Returns what a cold extent files the page under.
    pub fn to_key(self) -> Key {
        Key::of(match self {
            PageKey::Leaf(leaf) => Subject::Leaf(leaf),
            PageKey::Index(index) => Subject::Index(index),
        })
    }

    /// Returns the page's number if it is a leaf.
    pub fn leaf(self) -> Option<u64> {
        if let PageKey::Leaf(leaf) = self { Some(leaf) } else { None }
    }

    /// Neighbouring blocks tend to lie in consecutive slots, and neighbouring leaves in the same one.
    fn stride(self) -> u32 {
        matches!(self, PageKey::Leaf(_)).into()
    }
}

#[derive(Serialize, Deserialize)]
struct Run {
    /// The number of empty entries since the last run.
    gap: u8,
    more: u8,
    extent_change: i64,
    slot: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a stored part of the block map is malformed")]
pub struct Malformed;

/// Encodes a page. Returns `None` for a page with nothing in it, which is not stored.
pub fn encode(key: PageKey, entries: &Entries) -> Option<Vec<u8>> {
    let mut runs: Vec<Run> = Vec::new();
    let mut last: Option<(usize, Location)> = None;
    for (index, location) in entries.iter().enumerate().filter_map(|(index, entry)| Some((index, (*entry)?)))
    {
        match (runs.last_mut(), last) {
            (Some(run), Some((at, before)))
                if at + 1 == index
                    && before.extent() == location.extent()
                    && before.slot() + key.stride() == location.slot() =>
            {
                run.more += 1;
            }
            _ => runs.push(Run {
                gap: (index - last.map_or(0, |(at, _)| at + 1)) as u8,
                more: 0,
                extent_change: location.extent().0 as i64
                    - last.map_or(0, |(_, before)| before.extent().0 as i64),
                slot: location.slot(),
            }),
        }
        last = Some((index, location));
    }
    last.map(|_| postcard::to_stdvec(&(key, runs)).expect("plain data"))
}

/// A page as found in a slot.
pub struct StoredPage {
    pub key: PageKey,
    pub stored_bytes: u32,
    runs: Vec<Run>,
}

impl StoredPage {
    pub fn entries(&self) -> Result<Box<Entries>, Malformed> {
        let mut entries = Box::new([None; FANOUT as usize]);
        let (mut index, mut extent) = (0, 0u64);
        for run in &self.runs {
            index += usize::from(run.gap);
            extent = extent.checked_add_signed(run.extent_change).ok_or(Malformed)?;
            let first = Location::checked(ExtentNumber(extent), run.slot).ok_or(Malformed)?;
            let last_slot = run.slot + u32::from(run.more) * self.key.stride();
            Location::checked(first.extent(), last_slot).ok_or(Malformed)?;
            for step in 0..=u32::from(run.more) {
                *entries.get_mut(index).ok_or(Malformed)? = Some(first.plus(step * self.key.stride()));
                index += 1;
            }
        }
        Ok(entries)
    }
}

/// Pages as they are stored. Each block is a count and then that many pages.
#[derive(Default)]
pub struct Packed {
    pub blocks: Vec<Vec<u8>>,
    pub pages: Vec<PackedPage>,
}

pub struct PackedPage {
    pub key: PageKey,
    pub stored_bytes: u32,
    /// The index of the block that holds the page. An empty page has none.
    pub block_index: Option<usize>,
}

pub fn pack<'a>(pages: impl IntoIterator<Item = (PageKey, &'a Entries)>) -> Packed {
    let mut packed = Packed::default();
    for (key, entries) in pages {
        let encoded = encode(key, entries);
        let block_index = encoded.as_deref().map(|page| add_to_last(&mut packed.blocks, page));
        packed.pages.push(PackedPage {
            key,
            stored_bytes: encoded.map_or(0, |page| page.len() as u32),
            block_index,
        });
    }
    packed
}

/// Returns the index of the block that has taken the page, which is a new one if the last was too full.
fn add_to_last(blocks: &mut Vec<Vec<u8>>, page: &[u8]) -> usize {
    if blocks
        .last()
        .is_none_or(|block| block[0] == MAX_PAGES_PER_SLOT || block.len() + page.len() > BLOCK_BYTES)
    {
        blocks.push(vec![0]);
    }
    let block_index = blocks.len() - 1;
    blocks[block_index][0] += 1;
    blocks[block_index].extend_from_slice(page);
    block_index
}

pub fn unpack(block: &[u8]) -> Result<Vec<StoredPage>, Malformed> {
    let (&count, mut rest) = block.split_first().ok_or(Malformed)?;
    let take = |_| decode(rest).inspect(|page| rest = &rest[page.stored_bytes as usize..]);
    (0..count).map(take).collect()
}

/// Returns where in a block each of its pages lies.
pub fn split(block: &[u8]) -> Result<Vec<(PageKey, Range<usize>)>, Malformed> {
    let mut end = 1;
    let place = |page: StoredPage| {
        end += page.stored_bytes as usize;
        (page.key, end - page.stored_bytes as usize..end)
    };
    Ok(unpack(block)?.into_iter().map(place).collect())
}

/// Decodes the page at the start of these bytes.
pub fn decode(bytes: &[u8]) -> Result<StoredPage, Malformed> {
    let ((key, runs), after) = postcard::take_from_bytes(bytes).map_err(|_| Malformed)?;
    Ok(StoredPage { key, stored_bytes: (bytes.len() - after.len()) as u32, runs })
}

//! The bitmap of a squeezed extent, which says which of its original slots it still has.
//!
//! ```text
//! original    a b c d e f g h
//! squeezed    [bitmap] b c f [twin]   slot f has the rank 2, and lies 2 places after the bitmap
//! ```
//!
//! A slot keeps its number, so nothing that refers to it changes. The bitmap is the first slots of the very pieces that
//! it describes. It is thus protected and repaired as they are, and it cannot be mistaken for that of other pieces.
//!
//! From version 10 on, the same slots are stored again at the end, as its **twin**. Otherwise one slot that is lost would
//! take the whole extent with it. The stored length shows whether there is one.

use std::fmt;
use std::ops::Range;

use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Serialize};

use crate::compat::{Added, Gate};
use crate::slot::{self, BLOCK_BYTES, MAX_STORED_SLOTS, SLOT_BYTES, TAG_BYTES, Tag};

const WORD_BITS: u32 = u64::BITS;
/// A count is kept for every group of this many words, which is one line of the processor's cache.
const GROUP_WORDS: usize = 8;
const BITS_PER_SLOT: u32 = 8 * BLOCK_BYTES as u32;
/// The first byte of a tag. No record of a volume has this kind.
const KIND: u8 = 15;

/// A set of the slots of one extent.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Sent", into = "Sent")]
pub struct SlotBitmap {
    original_slots: u32,
    words: Box<[u64]>,
    /// The number of bits that are set before each group of words, and lastly in all of them.
    counts: Box<[u32]>,
    has_twin: bool,
}

/// Tells apart all the bitmaps that an extent ever has. A squeeze shortens it, and a refit adds numbers or a twin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BitmapShape {
    pub original_slots: u32,
    pub stored_slots: u32,
    pub has_twin: bool,
}

/// The original length, the bits, and whether there is a twin.
type Sent = (u32, Vec<u8>, Added<10, ()>);

/// Collects the slots of a [`SlotBitmap`], in any order.
pub struct SlotBitmapBuilder {
    original_slots: u32,
    words: Box<[u64]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the bitmap of a squeezed extent is malformed, or belongs to other pieces")]
pub struct MalformedBitmap;

impl SlotBitmapBuilder {
    pub fn new(original_slots: u32) -> Self {
        Self { original_slots, words: vec![0; original_slots.div_ceil(WORD_BITS) as usize].into() }
    }

    /// Adds a slot. Returns false, and changes nothing, if the extent never had that slot.
    #[must_use]
    pub fn insert(&mut self, slot: u32) -> bool {
        let is_within = slot < self.original_slots;
        if is_within {
            self.words[(slot / WORD_BITS) as usize] |= 1 << (slot % WORD_BITS);
        }
        is_within
    }

    pub fn finish(self) -> SlotBitmap {
        let Self { original_slots, words } = self;
        let totals = words.chunks(GROUP_WORDS).scan(0, |total, group| {
            *total += ones_in(group);
            Some(*total)
        });
        let counts = std::iter::once(0).chain(totals).collect();
        SlotBitmap { original_slots, counts, words, has_twin: false }
    }
}

fn ones_in(words: &[u64]) -> u32 {
    words.iter().map(|word| word.count_ones()).sum()
}

impl SlotBitmap {
    /// Makes a bitmap of `slots`, leaving out any that the extent never had.
    pub fn of(original_slots: u32, slots: impl IntoIterator<Item = u32>) -> Self {
        let mut builder = SlotBitmapBuilder::new(original_slots);
        slots.into_iter().for_each(|slot| _ = builder.insert(slot));
        builder.finish()
    }

    /// How many slots the bitmap of an extent of this original length takes.
    pub fn slots_needed(original_slots: u32) -> u32 {
        original_slots.div_ceil(BITS_PER_SLOT)
    }

    pub fn original_slots(&self) -> u32 {
        self.original_slots
    }

    pub fn shape(&self) -> BitmapShape {
        let Self { original_slots, has_twin, .. } = *self;
        BitmapShape { original_slots, stored_slots: self.stored_slots(), has_twin }
    }

    pub fn with_twin(self, _: Gate<10>) -> Self {
        Self { has_twin: true, ..self }
    }

    /// This is set if it has a twin.
    pub fn twin(&self) -> Added<10, ()> {
        // A twin comes from a gate, or from bytes that were written behind one.
        if self.has_twin { Added::new(Gate::early(), ()) } else { Added::default() }
    }

    /// How many of the squeezed extent's last slots are the twin.
    pub fn twin_slots(&self) -> u32 {
        if self.has_twin { Self::slots_needed(self.original_slots) } else { 0 }
    }

    /// Returns where the twin lies in an extent of these two lengths if it has one, or None if it is too short for that.
    pub fn place_of_twin(original_slots: u32, stored_slots: u32) -> Option<u32> {
        let count = Self::slots_needed(original_slots);
        stored_slots.checked_sub(count).filter(|&place| place >= count)
    }

    /// The length of the squeezed extent, with its bitmap and any twin.
    pub fn stored_slots(&self) -> u32 {
        self.place_from(self.original_slots) + self.twin_slots()
    }

    /// Returns the original number of the slot in each place. Those of the bitmap and its twin have none.
    pub fn numbers(&self) -> impl Iterator<Item = Option<u32>> {
        let none = |count: u32| std::iter::repeat_n(None, count as usize);
        let first = none(Self::slots_needed(self.original_slots));
        first.chain(self.slots().map(Some)).chain(none(self.twin_slots()))
    }

    /// Returns what is stored at a `place` of the bitmap or its twin.
    pub fn own_slot(&self, place: u32) -> Option<Bytes> {
        let nth =
            place.checked_sub(self.place_from(self.original_slots)).filter(|&nth| nth < self.twin_slots());
        let nth = nth.unwrap_or(place);
        (nth < Self::slots_needed(self.original_slots)).then(|| slot::slice(&self.to_slots(), nth, 1))
    }

    pub fn live_slots(&self) -> u32 {
        self.counts[self.counts.len() - 1]
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.words) + size_of_val(&*self.counts)
    }

    pub fn contains(&self, slot: u32) -> bool {
        self.words.get((slot / WORD_BITS) as usize).is_some_and(|word| word >> (slot % WORD_BITS) & 1 == 1)
    }

    /// Returns where a slot lies in the squeezed extent, or None if it was left out.
    pub fn place_of(&self, slot: u32) -> Option<u32> {
        self.contains(slot).then(|| self.place_from(slot))
    }

    /// Returns where those of the `slots` lie that were not left out. They are consecutive.
    pub fn places_of(&self, slots: Range<u32>) -> Range<u32> {
        self.place_from(slots.start)..self.place_from(slots.end)
    }

    /// The place of the first slot of the set that is not before `slot`.
    fn place_from(&self, slot: u32) -> u32 {
        let slot = slot.min(self.original_slots);
        let word = (slot / WORD_BITS) as usize;
        let group = word / GROUP_WORDS;
        let in_word = self.words.get(word).map_or(0, |bits| bits & !(u64::MAX << (slot % WORD_BITS)));
        let rank =
            self.counts[group] + ones_in(&self.words[group * GROUP_WORDS..word]) + in_word.count_ones();
        Self::slots_needed(self.original_slots) + rank
    }

    /// The slots of the set, in order.
    pub fn slots(&self) -> impl Iterator<Item = u32> {
        (0..).step_by(WORD_BITS as usize).zip(&self.words).flat_map(|(first, &word)| {
            let without_lowest = |&bits: &u64| Some(bits & bits.wrapping_sub(1));
            let remainders = std::iter::successors(Some(word), without_lowest).take_while(|&bits| bits != 0);
            remainders.map(move |bits| first + bits.trailing_zeros())
        })
    }

    /// Returns the first slots of the squeezed extent, which are also those of the twin.
    pub fn to_slots(&self) -> Bytes {
        let mut slots = BytesMut::new();
        for (nth, block) in (0..).zip(self.to_bytes().chunks(BLOCK_BYTES)) {
            slot::push(&mut slots, block, self.tag(nth));
        }
        slots.freeze()
    }

    /// Reads the first `slots` of an extent whose record has these two lengths, or their twin.
    pub fn from_slots(slots: &[u8], original_slots: u32, stored_slots: u32) -> Result<Self, MalformedBitmap> {
        if !slot::are_intact(slots, Self::slots_needed(original_slots)) {
            return Err(MalformedBitmap);
        }
        let mut bytes =
            slots.chunks(SLOT_BYTES).map(|slot| &slot[..BLOCK_BYTES]).collect::<Vec<_>>().concat();
        bytes.truncate(original_slots.div_ceil(WORD_BITS) as usize * size_of::<u64>());
        let mut bitmap = Self::try_from((original_slots, bytes, Added::default()))?;
        bitmap.has_twin = bitmap.stored_slots() < stored_slots;
        let are_tags_right = (0..).zip(slot::tags_of(slots)).all(|(nth, tag)| tag == bitmap.tag(nth));
        if are_tags_right && bitmap.stored_slots() == stored_slots {
            Ok(bitmap)
        } else {
            Err(MalformedBitmap)
        }
    }

    fn tag(&self, nth: u8) -> Tag {
        let mut tag = [0; TAG_BYTES];
        tag[..2].copy_from_slice(&[KIND, nth]);
        tag[4..8].copy_from_slice(&self.original_slots.to_le_bytes());
        tag[8..].copy_from_slice(&self.stored_slots().to_le_bytes());
        tag
    }

    fn to_bytes(&self) -> Vec<u8> {
        self.words.iter().flat_map(|word| word.to_le_bytes()).collect()
    }
}

impl TryFrom<Sent> for SlotBitmap {
    type Error = MalformedBitmap;

    fn try_from((original_slots, bytes, twin): Sent) -> Result<Self, MalformedBitmap> {
        let (words, rest) = bytes.as_chunks();
        let words: Box<[u64]> = words.iter().copied().map(u64::from_le_bytes).collect();
        let is_well_formed = (1..=MAX_STORED_SLOTS).contains(&original_slots)
            && rest.is_empty()
            && words.len() == original_slots.div_ceil(WORD_BITS) as usize
            && words[words.len() - 1].unbounded_shr((original_slots - 1) % WORD_BITS + 1) == 0;
        let bitmap = is_well_formed.then(|| SlotBitmapBuilder { original_slots, words }.finish());
        Ok(Self { has_twin: twin.get().is_some(), ..bitmap.ok_or(MalformedBitmap)? })
    }
}

impl From<SlotBitmap> for Sent {
    fn from(bitmap: SlotBitmap) -> Self {
        (bitmap.original_slots, bitmap.to_bytes(), bitmap.twin())
    }
}

impl fmt::Debug for SlotBitmap {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} slots squeezed into {}", self.original_slots, self.stored_slots())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LENGTHS: [u32; 8] = [1, 63, 64, 512, 513, BITS_PER_SLOT, BITS_PER_SLOT + 1, MAX_STORED_SLOTS];

    fn scattered(original_slots: u32) -> Vec<u32> {
        (0..original_slots).filter(|slot| slot.wrapping_mul(0x9e37_79b9) >> 30 != 1).collect()
    }

    #[test]
    fn the_slots_that_are_kept_lie_in_order_behind_the_bitmap_and_the_others_nowhere() {
        for original_slots in LENGTHS {
            let kept = scattered(original_slots);
            let (bitmap, first) =
                (SlotBitmap::of(original_slots, kept.clone()), SlotBitmap::slots_needed(original_slots));
            assert!(bitmap.slots().eq(kept.iter().copied()));
            for slot in 0..original_slots + 70 {
                let rank = kept.binary_search(&slot).ok();
                assert_eq!(bitmap.place_of(slot), rank.map(|rank| first + rank as u32));
            }
            assert_eq!(bitmap.places_of(0..u32::MAX), first..first + kept.len() as u32);
        }
    }

    #[test]
    fn a_bitmap_is_read_back_only_for_the_lengths_that_it_was_stored_with() {
        let with_and_without_twin = |bitmap: SlotBitmap| [bitmap.clone().with_twin(Gate::early()), bitmap];
        let bitmaps = LENGTHS.map(|original| SlotBitmap::of(original, scattered(original)));
        for bitmap in bitmaps.into_iter().flat_map(with_and_without_twin) {
            let original = bitmap.original_slots();
            let (slots, stored) = (bitmap.to_slots(), bitmap.stored_slots());
            assert_eq!(SlotBitmap::from_slots(&slots, original, stored), Ok(bitmap));
            for (original, stored) in [(original, stored - 1), (original + 1, stored), (0, 0), (u32::MAX, 1)]
            {
                assert_eq!(SlotBitmap::from_slots(&slots, original, stored), Err(MalformedBitmap));
            }
        }
    }

    #[test]
    fn a_bitmap_with_a_slot_beyond_its_extent_is_refused() {
        let with = |original_slots, word: u64| {
            SlotBitmap::try_from((original_slots, word.to_le_bytes().to_vec(), Added::default())).is_ok()
        };
        assert_eq!([with(3, 0b100), with(3, 0b1000), with(64, u64::MAX)], [true, false, true]);
        assert_eq!([with(0, 0), with(65, 0)], [false, false]);
    }

    #[test]
    fn the_stored_form_does_not_change() {
        let slots = SlotBitmap::of(10, [0, 9]).to_slots();
        assert_eq!(slots[..3], [1, 2, 0]);
        assert_eq!(slot::tags_of(&slots), [[15, 0, 0, 0, 10, 0, 0, 0, 3, 0, 0, 0]]);
    }
}

//! The names under which a cold extent files its entries.

use std::fmt;

use serde::{Deserialize, Serialize};
use weir_core::Location;

/// A slot's tag has this many bits for a block's address.
const NUMBER_BITS: u32 = 36;

/// What an entry is a version of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subject {
    Block(u64),
    /// A leaf of the block map.
    Leaf(u64),
    /// An index page of the block map.
    Index(u64),
    /// The part of a checkpoint's summary that was born in the slot with this number.
    Summary(u64),
}

/// A [`Subject`] as a number. Blocks come first, in order of address, and summaries last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u64")]
pub struct Key(u64);

impl Key {
    pub const FIRST: Self = Self(0);
    /// This is above the key of every subject.
    pub const END: Self = Self(4 << NUMBER_BITS);

    pub fn of(subject: Subject) -> Self {
        let (kind, number) = match subject {
            Subject::Block(number) => (0, number),
            Subject::Leaf(number) => (1, number),
            Subject::Index(number) => (2, number),
            Subject::Summary(number) => (3, number),
        };
        assert!(number >> NUMBER_BITS == 0, "{subject:?} is beyond the largest volume");
        Self(kind << NUMBER_BITS | number)
    }

    pub fn subject(self) -> Subject {
        let number = self.0 % (1 << NUMBER_BITS);
        match self.0 >> NUMBER_BITS {
            0 => Subject::Block(number),
            1 => Subject::Leaf(number),
            2 => Subject::Index(number),
            3 => Subject::Summary(number),
            _ => panic!("the end of the keys has no subject"),
        }
    }

    pub(super) fn to_bits(self) -> u64 {
        self.0
    }

    pub(super) fn is_of_summary(self) -> bool {
        self.0 >> NUMBER_BITS == 3
    }

    /// Neighbouring blocks tend to be born in consecutive slots, and neighbouring pages in the same one.
    pub(super) fn stride(self) -> u32 {
        matches!(self.subject(), Subject::Block(_) | Subject::Summary(_)).into()
    }
}

impl TryFrom<u64> for Key {
    type Error = &'static str;

    fn try_from(bits: u64) -> Result<Self, Self::Error> {
        (bits <= Self::END.0).then_some(Self(bits)).ok_or("not a key")
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if *self == Self::END { f.write_str("End") } else { self.subject().fmt(f) }
    }
}

/// One version of a subject. It keeps this name wherever it is moved, and the bytes under a name never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name {
    pub key: Key,
    /// The slot of the log in which it was first written, which is what the map has for it.
    pub born: Location,
}

impl Name {
    pub fn block(address: u64, born: Location) -> Self {
        Self { key: Key::of(Subject::Block(address)), born }
    }

    pub fn summary(born: Location) -> Self {
        Self { key: Key::of(Subject::Summary(born.slot().into())), born }
    }

    /// Returns `None` unless the bits are those of a subject's key and of a location.
    pub(super) fn from_bits(key: u64, born: u64) -> Option<Self> {
        Some(Self { key: Some(Key(key)).filter(|&key| key < Key::END)?, born: Location::from_bits(born)? })
    }

    /// Returns the name that lies so many `steps` further along a stretch of neighbours.
    pub(super) fn plus(self, steps: u32) -> Option<Self> {
        let born = Location::checked(self.born.extent(), self.born.slot() + steps * self.key.stride())?;
        let key = self.key.0 + u64::from(steps);
        (key >> NUMBER_BITS == self.key.0 >> NUMBER_BITS).then_some(Self { key: Key(key), born })
    }
}

//! The names for which an extent answers.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use weir_core::{ExtentId, ExtentNumber, Lineage, VolumeId};

use crate::extent::{Key, Name};

pub const FIRST_COLD_NUMBER: ExtentNumber = ExtentNumber::FIRST_COLD;

/// A range of births and a range of keys, neither of which is empty.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "Ranges", into = "Ranges")]
pub struct Rectangle {
    first_birth: ExtentNumber,
    first_key: Key,
    end_of_births: ExtentNumber,
    end_of_keys: Key,
}

type Ranges = (Range<ExtentNumber>, Range<Key>);

impl Rectangle {
    pub fn new(births: Range<ExtentNumber>, keys: Range<Key>) -> Option<Self> {
        (!births.is_empty() && !keys.is_empty() && births.end <= FIRST_COLD_NUMBER).then_some(Self {
            first_birth: births.start,
            first_key: keys.start,
            end_of_births: births.end,
            end_of_keys: keys.end,
        })
    }

    /// Returns the rectangle with which an extent that is not cold begins.
    pub fn of_log(number: ExtentNumber) -> Self {
        Self::new(number..ExtentNumber(number.0 + 1), Key::FIRST..Key::END).expect("the number is the log's")
    }

    pub fn births(self) -> Range<ExtentNumber> {
        self.first_birth..self.end_of_births
    }

    pub fn keys(self) -> Range<Key> {
        self.first_key..self.end_of_keys
    }

    pub fn contains(self, name: Name) -> bool {
        self.births().contains(&name.born.extent()) && self.keys().contains(&name.key)
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.first_birth < other.end_of_births
            && other.first_birth < self.end_of_births
            && self.first_key < other.end_of_keys
            && other.first_key < self.end_of_keys
    }

    /// Returns what is left of a source once this `output` has been committed. If nothing is, the source is deleted.
    pub fn left_by(self, output: Self) -> Option<Self> {
        Self::new(self.births(), self.first_key.max(output.end_of_keys)..self.end_of_keys)
    }

    /// Returns the extent of the log, which may be long gone, that stands for the rectangle in the tree of versions. Its keeper
    /// is the rectangle's. The `creator` is the volume in the identifier of the rectangle's own extent.
    pub fn anchor(self, creator: VolumeId) -> ExtentId {
        ExtentId { volume: creator, number: self.last_birth() }
    }

    /// Returns the creator that the rectangle has for a version. A version sees only the extents that have this creator,
    /// since its siblings have the same names for other blocks.
    ///
    /// It goes by the last birth, because whoever shares that shares all the earlier ones. By the first, a reader of a volume
    /// that has just been deleted would get the blocks of the sibling that has inherited their template.
    pub fn creator_in(self, lineage: &Lineage) -> Option<VolumeId> {
        lineage.creator_of(self.last_birth())
    }

    fn last_birth(self) -> ExtentNumber {
        ExtentNumber(self.end_of_births.0 - 1)
    }
}

impl TryFrom<Ranges> for Rectangle {
    type Error = &'static str;

    fn try_from((births, keys): Ranges) -> Result<Self, Self::Error> {
        Self::new(births, keys).ok_or("not a rectangle")
    }
}

impl From<Rectangle> for Ranges {
    fn from(rectangle: Rectangle) -> Self {
        (rectangle.births(), rectangle.keys())
    }
}

impl fmt::Debug for Rectangle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}..{} x {:?}", self.first_birth, self.end_of_births, self.keys())
    }
}

//! A location, which names one slot of one of a volume's extents.

use std::fmt;
use std::num::NonZeroU64;

use crate::ExtentNumber;
use serde::{Deserialize, Serialize};

const SLOT_BITS: u32 = 20;
/// The highest number that fits is left unused, so that counting on from a location cannot overflow.
const MAX_EXTENTS: u64 = (1 << (64 - SLOT_BITS)) - 1;

/// Locations are ordered as the log is. Extent numbers start at 1, so an `Option` of this is still eight bytes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u64")]
pub struct Location(NonZeroU64);

impl TryFrom<u64> for Location {
    type Error = &'static str;

    fn try_from(bits: u64) -> Result<Self, Self::Error> {
        Self::from_bits(bits).ok_or("not a location")
    }
}

impl Location {
    /// Nothing in a log lies before this.
    pub const ORIGIN: Location = Location(NonZeroU64::new(1 << SLOT_BITS).unwrap());

    /// Returns what a map holds for a block or a leaf that is lost. It lies in no extent, and `nth` only lets such entries
    /// form runs.
    pub fn lost(nth: u8) -> Self {
        Self::new(ExtentNumber(MAX_EXTENTS - 1), nth.into())
    }

    pub fn is_lost(self) -> bool {
        self.extent().0 == MAX_EXTENTS - 1
    }

    pub fn new(extent: ExtentNumber, slot: u32) -> Self {
        Self::checked(extent, slot).expect("extent numbers and lengths are checked on arrival")
    }

    pub fn checked(extent: ExtentNumber, slot: u32) -> Option<Self> {
        let fits = (1..MAX_EXTENTS).contains(&extent.0) && slot < 1 << SLOT_BITS;
        NonZeroU64::new(extent.0 << SLOT_BITS | u64::from(slot)).filter(|_| fits).map(Self)
    }

    /// Returns `None` for zero, and for any other bits that are not a location.
    pub fn from_bits(bits: u64) -> Option<Self> {
        Self::checked(ExtentNumber(bits >> SLOT_BITS), bits as u32 % (1 << SLOT_BITS))
    }

    pub fn to_bits(self) -> u64 {
        self.0.get()
    }

    pub fn extent(self) -> ExtentNumber {
        ExtentNumber(self.0.get() >> SLOT_BITS)
    }

    pub fn slot(self) -> u32 {
        self.0.get() as u32 % (1 << SLOT_BITS)
    }

    pub fn plus(self, slots: u32) -> Self {
        Self(self.0.checked_add(slots.into()).expect("no extent has the highest number"))
    }
}

impl fmt::Debug for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.extent(), self.slot())
    }
}

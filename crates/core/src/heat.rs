//! The hints that tell a node which slots are worth keeping on flash.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// A slot's claim to flash: none, only that it is new, or a count of recent reads.
///
/// It travels with a block that is rewritten, cleaned, encoded or repaired, so that the block keeps its place.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Heat(u8);

impl Heat {
    /// The slot is not to be kept.
    pub const COLD: Heat = Heat(0);
    /// The slot is part of a large write, such as a copy or a restore. It is kept only in room that is free.
    pub const BULK: Heat = Heat(1);
    /// Nobody has read the slot lately, but a guest wrote it. It is kept if such slots are proving useful.
    pub const UNREAD: Heat = Heat(2);
    pub const HOTTEST: Heat = Heat(u8::MAX);

    pub const fn of_reads(reads: u8) -> Self {
        Self(reads.saturating_add(Self::UNREAD.0))
    }

    pub const fn reads(self) -> u8 {
        self.0.saturating_sub(Self::UNREAD.0)
    }
}

/// What a gateway says with a read, so that the node can decide what to promote to flash if the read misses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promotion {
    /// The recent reads of the granule that this gateway remembers, including this one.
    pub heat: Heat,
    /// The guest is going through the granule in small reads, which count as one.
    pub is_repeat: bool,
    /// Bit `i` stands for the slot `i + 1` before the first that is read. It is set if that slot holds a
    /// neighbouring block that is worth getting with the same seek.
    pub before: u32,
    /// The same for the slots after the last that is read.
    pub after: u128,
    /// How far the read's own granules reach to each side, in slots. Neighbours beyond that are prefetched.
    pub granule_reach: (u8, u8),
}

impl Promotion {
    /// For slots that have no neighbours.
    pub fn alone(heat: Heat) -> Self {
        Self { heat, ..Self::default() }
    }

    /// The slots from the first to the last of those that are in the granules of a `read`.
    pub fn granules_of(&self, read: &Range<u32>) -> Range<u32> {
        let (before, after) = self.granule_reach;
        read.start.saturating_sub(before.into())..read.end + u32::from(after)
    }

    /// Whether it names the slot at `index` as a neighbour of a `read`.
    pub fn is_neighbour(&self, read: &Range<u32>, index: u32) -> bool {
        if index < read.start {
            self.before.unbounded_shr(read.start - 1 - index) & 1 == 1
        } else {
            index >= read.end && self.after.unbounded_shr(index - read.end) & 1 == 1
        }
    }

    /// Keeps only the neighbours that lie within so many slots before and after the read.
    pub fn within(self, before: u32, after: u32) -> Self {
        let shorten = |reach: u8, limit: u32| u8::try_from(limit).map_or(reach, |limit| reach.min(limit));
        Self {
            before: self.before & !u32::MAX.unbounded_shl(before),
            after: self.after & !u128::MAX.unbounded_shl(after),
            granule_reach: (shorten(self.granule_reach.0, before), shorten(self.granule_reach.1, after)),
            ..self
        }
    }
}

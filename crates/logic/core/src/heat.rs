//! The hints that tell a node which slots are worth keeping on flash.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// How much a slot deserves to be on flash: not at all, only because it is new, or by a count of recent
/// reads.
///
/// It travels with a block that is rewritten, cleaned, encoded or repaired, so that the block stays cached.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Heat(u8);

impl Heat {
    /// The slot is not to be kept.
    pub const COLD: Heat = Heat(0);
    /// The slot is part of a large write, such as a copy or a restore. It is kept only in room that is free.
    pub const BULK: Heat = Heat(1);
    /// Nobody has read the slot lately, but a guest wrote it. It is kept if such slots are proving useful.
    pub const UNREAD: Heat = Heat(2);
    pub const HOTTEST: Heat = Heat(u8::MAX - 1);
    /// The slot is of a volume that is [always](crate::FlashClass::Always) on flash, and is not evicted. Before version 11 this was
    /// the hottest, which a node may keep for a while without harm.
    pub const KEPT: Heat = Heat(u8::MAX);

    pub const fn of_reads(reads: u8) -> Self {
        if reads < Self::HOTTEST.reads() { Self(reads + Self::UNREAD.0) } else { Self::HOTTEST }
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
    /// Whether the guest is going through the granule in small reads, which count as one.
    pub is_repeat: bool,
    /// Bit `i` stands for the slot `i + 1` before the first that is read. It is set if that slot holds a
    /// neighbouring block that is worth getting with the same seek.
    pub before: u32,
    /// Like `before`, but for the slots after the last that is read.
    pub after: u128,
    /// How far the read's own granules reach to each side, in slots. Neighbours beyond that are prefetched.
    pub granule_reach: (u8, u8),
}

impl Promotion {
    /// Returns a promotion for slots that have no neighbours.
    pub fn alone(heat: Heat) -> Self {
        Self { heat, ..Self::default() }
    }

    /// Returns the range of slots that covers the granules of a `read`.
    pub fn granules_of(&self, read: &Range<u32>) -> Range<u32> {
        let (before, after) = self.granule_reach;
        read.start.saturating_sub(before.into())..read.end + u32::from(after)
    }

    /// Whether the slot at `index` is named as a neighbour of a `read`.
    pub fn is_neighbour(&self, read: &Range<u32>, index: u32) -> bool {
        if index < read.start {
            self.before.unbounded_shr(read.start - 1 - index) & 1 == 1
        } else {
            index >= read.end && self.after.unbounded_shr(index - read.end) & 1 == 1
        }
    }

    /// Returns the same neighbours of a `read`, once the slots for which `remains` is false have been
    /// squeezed out.
    pub fn among(self, read: &Range<u32>, remains: impl Fn(u32) -> bool) -> Self {
        let remains_before = |nth: u32| read.start.checked_sub(nth + 1).is_some_and(&remains);
        let (before, reach_before) = remove_gaps(self.before.into(), self.granule_reach.0, remains_before);
        let (after, reach_after) =
            remove_gaps(self.after, self.granule_reach.1, |nth| remains(read.end + nth));
        Self { before: before as u32, after, granule_reach: (reach_before, reach_after), ..self }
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

/// Takes the bits and the reach of one side of a read, and removes the positions for which `remains` is false.
fn remove_gaps(bits: u128, reach: u8, remains: impl Fn(u32) -> bool) -> (u128, u8) {
    let remaining = (0..u128::BITS - bits.leading_zeros()).filter(|&nth| remains(nth));
    let closed_up = remaining.zip(0..).map(|(old, new)| (bits >> old & 1) << new).sum();
    (closed_up, (0..reach).filter(|&nth| remains(nth.into())).count() as u8)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neighbours_move_closer_when_the_slots_between_them_are_squeezed_out() {
        let promotion =
            |before, after, granule_reach| Promotion { before, after, granule_reach, ..Promotion::default() };
        let remaining = [0, 2, 3, 6, 7];
        let squeezed = promotion(0b101, 0b1001, (3, 1)).among(&(3..4), |slot| remaining.contains(&slot));
        assert_eq!(squeezed, promotion(0b11, 0b10, (2, 0)));
    }
}

//! Slots that no piece can supply any more, after damage beyond what the policy survives.
//!
//! A **salvage** gives such an extent a whole new layout, with a [mark](weir_core::slot::LOST) in the place of each lost
//! slot. It destroys nothing: while a piece that it could not read may yet return, the old layout is kept as a
//! [`Former`] one, and a later salvage takes the slots from there.
//!
//! The controller cannot read a map, so it asks the owner of each volume and snapshot that may refer to a lost slot for a
//! [`Survey`]. That names the blocks which are lost, or shows that the slots were only garbage.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use weir_core::compat::Gate;
use weir_core::slot::MAX_STORED_SLOTS;
use weir_core::{Epoch, ExtentNumber, Layout, PieceId, SlotBitmap, VolumeId};

use crate::types::VolumeInfo;

/// Slots of one extent, by their original numbers, as runs in rising order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "StoredSlots", into = "StoredSlots")]
pub struct LostSlots(Vec<Range<u32>>);

/// However many slots are lost, they add to the record no more than a bit for each slot of their extent.
#[derive(Serialize, Deserialize)]
enum StoredSlots {
    Runs(Vec<Range<u32>>),
    Bitmap(SlotBitmap),
}

impl From<LostSlots> for StoredSlots {
    fn from(LostSlots(runs): LostSlots) -> Self {
        /// So many runs take nearly as much as the bitmap of a largest extent.
        const MOST_RUNS: usize = 4096;
        match runs.last().filter(|_| runs.len() > MOST_RUNS) {
            Some(last) => Self::Bitmap(SlotBitmap::of(last.end, runs.iter().cloned().flatten())),
            None => Self::Runs(runs),
        }
    }
}

impl TryFrom<StoredSlots> for LostSlots {
    type Error = &'static str;

    fn try_from(stored: StoredSlots) -> Result<Self, Self::Error> {
        match stored {
            StoredSlots::Bitmap(bitmap) => Ok(bitmap.slots().collect()),
            StoredSlots::Runs(runs) => {
                let are_sound = runs.iter().all(|run| run.start < run.end && run.end <= MAX_STORED_SLOTS)
                    && runs.is_sorted_by(|one, next| one.end < next.start);
                are_sound.then_some(Self(runs)).ok_or("lost slots must be runs of an extent, in order")
            }
        }
    }
}

/// The slots must come in rising order.
impl FromIterator<u32> for LostSlots {
    fn from_iter<I: IntoIterator<Item = u32>>(slots: I) -> Self {
        let mut lost = Self::default();
        slots.into_iter().for_each(|slot| lost.push(slot));
        lost
    }
}

impl LostSlots {
    /// Adds a slot that is above all the others.
    fn push(&mut self, slot: u32) {
        match self.0.last_mut() {
            Some(run) if run.end == slot => run.end += 1,
            _ => self.0.push(slot..slot + 1),
        }
    }

    pub fn with(&self, other: &Self) -> Self {
        BTreeSet::from_iter(self.0.iter().chain(&other.0).cloned().flatten()).into_iter().collect()
    }

    pub fn runs(&self) -> &[Range<u32>] {
        &self.0
    }

    pub fn contains(&self, slot: u32) -> bool {
        self.run_from(slot).is_some_and(|run| run.start <= slot)
    }

    pub fn overlaps(&self, slots: Range<u32>) -> bool {
        self.run_from(slots.start).is_some_and(|run| run.start < slots.end)
    }

    pub fn covers(&self, other: &Self) -> bool {
        let is_covered = |wanted: &Range<u32>| {
            self.run_from(wanted.start).is_some_and(|run| run.start <= wanted.start && wanted.end <= run.end)
        };
        other.0.iter().all(is_covered)
    }

    fn run_from(&self, slot: u32) -> Option<&Range<u32>> {
        self.0.get(self.0.partition_point(|run| run.end <= slot))
    }
}

/// What the record of an extent says about its lost slots.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Losses {
    /// The pieces hold marks for these slots, and for no others.
    pub slots: LostSlots,
    pub formers: Vec<Former>,
    /// No volume or snapshot refers to any of the slots, and none ever will again.
    pub are_garbage: bool,
}

/// A layout that an extent had before a salvage. Its pieces are kept, but are not repaired.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Former {
    pub layout: Layout,
    pub slots: u32,
    pub squeezed_from: Option<u32>,
    /// The last salvage had to do without these pieces. One that an operator has given up is listed twice, which 0.3.0
    /// reads as once.
    pub absent: Vec<PieceId>,
    /// These are not kept, because they were false, or were in the way of a drain.
    pub dropped: Vec<PieceId>,
}

impl Former {
    pub fn is_given_up(&self, piece: PieceId) -> bool {
        self.times_absent(piece) > 1
    }

    pub fn give_up(&mut self, piece: PieceId) {
        while !self.is_given_up(piece) {
            self.absent.push(piece);
        }
    }

    /// A piece stays given up for as long as it is absent.
    pub fn set_absent(&mut self, unread: &[PieceId]) {
        let kept = unread.iter().filter(|id| !self.dropped.contains(id));
        self.absent = kept.flat_map(|&id| std::iter::repeat_n(id, self.times_absent(id).max(1))).collect();
    }

    fn times_absent(&self, piece: PieceId) -> usize {
        self.absent.iter().filter(|&&id| id == piece).count()
    }
}

/// Tells a gateway to claim a version unless it owns it, and to answer with [`Surveyed`]. It is repeated until then,
/// and for as long as the answer may change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Survey {
    pub gate: Gate<10>,
    pub info: VolumeInfo,
    /// This is drawn anew whenever the harms change.
    pub stamp: u64,
    pub harms: Vec<Harm>,
}

/// What cannot be read of one extent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Harm {
    pub extent: ExtentNumber,
    pub slots: LostSlots,
    /// So many pieces are gone that the others cannot make up for them.
    pub pieces: Vec<PieceId>,
    /// Whether a node or a disk that returns could bring any of it back.
    pub has_hope: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Surveyed {
    pub gate: Gate<10>,
    pub volume: VolumeId,
    pub epoch: Epoch,
    pub stamp: u64,
    pub lost_bytes: u64,
    /// The first [`Self::MAX_RANGES`] ranges of those bytes.
    pub ranges: Vec<Range<u64>>,
    /// The extents whose lost slots the version may refer to.
    pub needed: Vec<ExtentNumber>,
}

impl Surveyed {
    pub const MAX_RANGES: usize = 16;
}

#[cfg(test)]
mod tests {
    use weir_core::compat;

    use super::*;

    #[test]
    fn any_number_of_lost_slots_is_read_back_from_a_small_record() {
        for step in [1, 2, 63, 64, 65, 100_000] {
            let lost = LostSlots::from_iter((1..weir_core::slot::MAX_EXTENT_SLOTS).step_by(step));
            let bytes = compat::encode(&lost);
            assert!(bytes.len() < 33 << 10, "{} bytes", bytes.len());
            assert_eq!(compat::decode::<LostSlots>(&bytes).ok(), Some(lost));
        }
    }

    #[test]
    fn runs_that_are_out_of_order_or_beyond_any_extent_are_refused() {
        for runs in [[5..6, 1..2], [1..2, 2..3], [1..1, 3..4], [1..2, 3..u32::MAX]] {
            assert!(compat::decode::<LostSlots>(&compat::encode(&StoredSlots::Runs(runs.into()))).is_err());
        }
    }
}

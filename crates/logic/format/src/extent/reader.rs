//! The slots of a cold extent, and how an entry's bytes are taken out of them.
//!
//! A slot's tag has the kind 6. Where a record of the log has an address, it has the low 36 bits of the extent's number,
//! and its argument is the slot's own number. So a slot from any other place is noticed, even without signatures.

use weir_core::ExtentId;
use weir_core::slot::{BLOCK_BYTES, TAG_BYTES, Tag};

use super::{Decompressor, Place, Shape};
use crate::protection::{Plain, Revealed};
use crate::record::kind;

pub(super) fn tag(extent: ExtentId, slot: u32) -> Tag {
    let word = u64::from(kind::COLD) | (extent.number.0 % (1 << 36)) << 4 | u64::from(slot) << 40;
    let mut tag = [0; TAG_BYTES];
    tag[..8].copy_from_slice(&word.to_le_bytes());
    tag[8..].copy_from_slice(&extent.volume.in_tag());
    tag
}

/// Why an entry cannot be had. None of these may ever be taken for a block of zeros, which only the map can declare.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    /// The reader must ask the map again. If that still has the name, the entry is lost.
    #[error("the extent has no entry of this name")]
    Absent,
    #[error("the entry was lost before it was moved to this extent")]
    Lost,
    /// The reader should try another piece, or the slot's twin.
    #[error("slot {0} is missing, marked as lost or from another place")]
    BadSlot(u32),
    #[error("the extent's slots are intact, but what they hold is malformed")]
    Malformed,
}

/// What a reader must know of a cold extent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ColdExtent {
    pub id: ExtentId,
    pub shape: Shape,
}

impl ColdExtent {
    /// Returns an entry as it is stored, which is how a merge passes it on. The `slots` begin with the number `first`, and any
    /// of them may have been replaced by its twin.
    pub fn stored(self, place: Place, first: u32, slots: &Revealed) -> Result<Plain, Unreadable> {
        if place.is_lost() {
            return Err(Unreadable::Lost);
        }
        let (number, start) = (place.slots().start, place.offset as usize % BLOCK_BYTES);
        let (head, end) = (self.block_of(number, first, slots)?, start + usize::from(place.length));
        if end <= BLOCK_BYTES {
            return Ok(head.slice(start..end));
        }
        let rest = self.block_of(number + 1, first, slots)?;
        Ok(Plain::unpacked([&head[start..], &rest[..end - BLOCK_BYTES]].concat().into()))
    }

    /// Works like [`Self::stored`], and decompresses the entry, which must be a block or a part of a summary. A raw block that
    /// fills its slot is not copied.
    pub fn read(
        self,
        place: Place,
        first: u32,
        slots: &Revealed,
        decompressor: &mut Decompressor,
    ) -> Result<Plain, Unreadable> {
        decompressor.decompress(self.stored(place, first, slots)?).ok_or(Unreadable::Malformed)
    }

    /// Fails unless the slots are those from the number `first` on, or their twins.
    pub fn check_tags(self, first: u32, slots: &Revealed) -> Result<(), Unreadable> {
        (first..first + slots.count()).try_for_each(|number| self.block_of(number, first, slots).map(drop))
    }

    pub(super) fn block_of(self, number: u32, first: u32, slots: &Revealed) -> Result<Plain, Unreadable> {
        let has_own_tag = |nth| {
            let mut places = std::iter::once(number).chain(self.shape.twin_of(number));
            places.any(|place| slots.tag(nth) == tag(self.id, place))
        };
        let nth = number.checked_sub(first).filter(|&nth| nth < slots.count() && has_own_tag(nth));
        nth.map(|nth| slots.block(nth)).ok_or(Unreadable::BadSlot(number))
    }
}

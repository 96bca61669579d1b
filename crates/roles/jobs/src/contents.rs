//! The slots that a job's new pieces hold. They are those of its source or, for a squeeze, a bitmap followed
//! by the slots that it names, and its twin.

use std::ops::Range;

use bytes::Bytes;
use weir_core::{SlotBitmap, slot};
use weir_wire::node::{Build, JobError, MAX_CALL_SLOTS, Selection};

use crate::compute::concat;
use crate::salvage::Salvager;
use crate::shared::Shared;
use crate::source::Reader;

/// A spindle passes over this many dead slots in about the time of a seek, so a longer gap ends a read.
const MAX_GAP_SLOTS: u32 = 256;

pub enum Contents<'a> {
    Salvaged(Box<Salvager<'a>>),
    Unchanged {
        slots: u32,
    },
    Squeezed {
        bitmap: Bytes,
        /// This is the bitmap again, or is empty.
        twin: Bytes,
        /// The position in the source of each slot that is kept, in rising order.
        places: Vec<u32>,
    },
}

impl<'a> Contents<'a> {
    pub async fn of(shared: &'a Shared, build: &'a Build, reader: &Reader<'_>) -> Result<Self, JobError> {
        if let Some(salvage) = build.salvage.get() {
            return Ok(Self::Salvaged(Box::new(Salvager::open(shared, build, salvage).await?)));
        }
        let slots = build.source.slots;
        let Some(Selection { live, is_source_squeezed }) = &build.selection else {
            return Ok(Self::Unchanged { slots });
        };
        let places = if *is_source_squeezed {
            let first_slots = reader.extent(0..SlotBitmap::slots_needed(live.original_slots())).await?;
            let old = SlotBitmap::from_slots(&first_slots, live.original_slots(), slots);
            // If an earlier squeeze has left out a live slot, the job fails rather than copy another in its
            // place.
            let places = old.ok().and_then(|old| live.slots().map(|slot| old.place_of(slot)).collect());
            places.ok_or(JobError::Inconsistent)?
        } else {
            live.slots().collect()
        };
        let bitmap = live.to_slots();
        Ok(Self::Squeezed { twin: slot::slice(&bitmap, 0, live.twin_slots()), bitmap, places })
    }

    pub fn slots(&self) -> u32 {
        match self {
            Self::Salvaged(salvager) => salvager.slots(),
            Self::Unchanged { slots } => *slots,
            Self::Squeezed { places, twin, .. } => {
                self.bitmap_slots() + places.len() as u32 + slot::count(twin)
            }
        }
    }

    /// How many of the first slots are a new bitmap.
    pub fn bitmap_slots(&self) -> u32 {
        match self {
            Self::Unchanged { .. } | Self::Salvaged(_) => 0,
            Self::Squeezed { bitmap, .. } => slot::count(bitmap),
        }
    }

    /// Returns the new position of the slot at `old_place` in the source, or None if it is left out.
    pub fn new_place(&self, old_place: u32) -> Option<u32> {
        match self {
            Self::Unchanged { .. } | Self::Salvaged(_) => Some(old_place),
            Self::Squeezed { places, .. } => {
                Some(self.bitmap_slots() + places.binary_search(&old_place).ok()? as u32)
            }
        }
    }

    /// Call this when all has been read.
    pub fn finish(&self) -> Result<(), JobError> {
        if let Self::Salvaged(salvager) = self { salvager.check_marks() } else { Ok(()) }
    }

    pub async fn read(&self, range: Range<u32>, reader: &Reader<'_>) -> Result<Bytes, JobError> {
        let (bitmap, places, twin) = match self {
            Self::Salvaged(salvager) => return salvager.read(range).await,
            Self::Unchanged { .. } => return reader.extent(range).await,
            Self::Squeezed { bitmap, places, twin } => (bitmap, places, twin),
        };
        // This gives the part of the range that lies among `count` slots, counted from the `first` of those.
        let among = |first: u32, count: u32| {
            let nth = |place: u32| place.saturating_sub(first).min(count);
            nth(range.start)..nth(range.end)
        };
        let (split, kept) = (self.bitmap_slots(), places.len() as u32);
        let (of_bitmap, of_kept) = (among(0, split), among(split, kept));
        let of_twin = among(split + kept, slot::count(twin));
        let mut parts = vec![slot::slice(bitmap, of_bitmap.start, of_bitmap.len() as u32)];
        let wanted = &places[of_kept.start as usize..of_kept.end as usize];
        let are_read_together = |one: &u32, next: &u32| {
            next - one <= MAX_GAP_SLOTS && one / MAX_CALL_SLOTS == next / MAX_CALL_SLOTS
        };
        for together in wanted.chunk_by(are_read_together) {
            let first = together[0];
            let slots = reader.extent(first..together[together.len() - 1] + 1).await?;
            let runs = together.chunk_by(|one, next| one + 1 == *next);
            let runs = runs.map(|run| slot::slice(&slots, run[0] - first, run.len() as u32));
            // The runs are copied now, so that the dead slots between them do not stay in memory.
            parts.push(concat(runs.collect()));
        }
        parts.push(slot::slice(twin, of_twin.start, of_twin.len() as u32));
        Ok(concat(parts))
    }
}

/// Whether the new pieces are the same as old ones, so that the job replaces only its targets.
pub fn is_repair(build: &Build) -> bool {
    build.scheme == build.source.scheme && build.selection.is_none() && build.salvage.get().is_none()
}

//! The pages that a spindle sets aside for a recorder's copy of the metadata.
//!
//! They are recorded as sealed pieces with identifiers that no controller issues, so they need no format of their own and
//! come to any spindle that has free pages. They hold no slots, and are neither listed, read nor scrubbed as pieces.

use std::ops::Range;

use weir_core::PieceId;
use weir_core::slot::MAX_EXTENT_SLOTS;

use super::{Catalog, DeferredFrees, Piece, State, pages_for};
use crate::format::{DeviceId, Span};

/// The identifiers from this one on are those of rooms.
pub const FIRST_OF_ROOMS: PieceId = PieceId(u64::MAX << 41);
const MAX_PARTS: u64 = 8;
/// Each part takes one page in this many of its spindle, within the limits of a piece. They double, so that a room takes
/// little more than its copy needs, and the margin of the free space that was offered covers it.
const SPINDLE_PAGES_PER_SLOT: [u64; MAX_PARTS as usize] = [1024, 512, 256, 128, 64, 32, 32, 32];
const MIN_PART_SLOTS: u64 = 32;

fn part_slots(spindle_pages: u64, one_in: u64) -> u32 {
    (spindle_pages / one_in).clamp(MIN_PART_SLOTS, MAX_EXTENT_SLOTS.into()) as u32
}

/// Returns the pages of a room that has all its parts.
pub fn most_room_pages(spindle_pages: u64) -> u64 {
    let parts = SPINDLE_PAGES_PER_SLOT.map(|one_in| u64::from(pages_for(part_slots(spindle_pages, one_in))));
    parts.iter().sum()
}

fn identifiers_on(spindle: DeviceId) -> Range<PieceId> {
    let first = FIRST_OF_ROOMS.0 + (spindle.0 >> 27) * MAX_PARTS;
    PieceId(first)..PieceId(first + MAX_PARTS)
}

impl Catalog {
    fn room_parts(&self, spindle: DeviceId) -> impl Iterator<Item = (&PieceId, &Piece)> {
        self.pieces.range(identifiers_on(spindle)).filter(move |(_, part)| part.spindle == spindle)
    }

    /// Returns the room's pages, in order.
    pub fn room_on(&self, spindle: DeviceId) -> impl Iterator<Item = Span> {
        self.room_parts(spindle).flat_map(|(_, part)| part.spans.iter().copied())
    }

    /// Adds pages at the end of the room, which the next commit saves. Returns None if there are no more for it.
    pub fn grow_room(&mut self, spindle: DeviceId, spindle_pages: u64) -> Option<()> {
        let all = identifiers_on(spindle);
        let id =
            self.pieces.range(all.clone()).next_back().map_or(all.start, |(last, _)| PieceId(last.0 + 1));
        all.contains(&id).then_some(())?;
        let slots = part_slots(spindle_pages, SPINDLE_PAGES_PER_SLOT[(id.0 - all.start.0) as usize]);
        let empty =
            Piece::new(spindle, self.space.allocate_on(spindle, pages_for(slots))?, slots, State::Sealed);
        self.pieces.insert(id, Piece { destaged: slots, length: slots, accepted: slots, ..empty });
        self.record(id);
        Some(())
    }

    pub fn delete_room(&mut self, spindle: DeviceId, deferred_frees: &mut DeferredFrees) {
        let parts = Vec::from_iter(self.room_parts(spindle).map(|(&id, _)| id));
        parts.into_iter().for_each(|id| self.delete(id, deferred_frees));
    }
}

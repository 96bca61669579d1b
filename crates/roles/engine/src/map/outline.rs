//! Says where each part of the map is stored, for a comparison with another map. Nothing here does I/O.

use std::ops::Range;

use weir_core::{ExtentId, ExtentNumber};
use weir_wire::forward::outline::{Level, Source};

use super::page::FANOUT;
use super::{BlockMap, Missing, PageKey, leaves_of};

/// An outline has no more parts than this.
pub const MAX_PARTS: u64 = 4096;

pub fn blocks_per_part(level: Level) -> u64 {
    match level {
        Level::Indexes => FANOUT * FANOUT,
        Level::Leaves => FANOUT,
        Level::Blocks => 1,
    }
}

/// Returns the numbers of the parts that these blocks lie in.
pub fn parts_of(level: Level, blocks: &Range<u64>) -> Range<u64> {
    blocks.start / blocks_per_part(level)..blocks.end.div_ceil(blocks_per_part(level))
}

impl BlockMap {
    /// Returns where one part is stored. No checkpoint may be under way, since a page that is being stored is
    /// neither changed nor at its new place.
    pub fn source_of(
        &self,
        level: Level,
        part: u64,
        id_of: impl Fn(ExtentNumber) -> ExtentId,
    ) -> Result<Source, Missing> {
        let blocks = part * blocks_per_part(level)..(part + 1) * blocks_per_part(level);
        if self.partial().first_among(&blocks).is_some() {
            return Ok(Source::Mixed);
        }
        let location = match level {
            Level::Blocks => self.locate(part)?,
            _ if self.has_unstored_locations(&blocks) => return Ok(Source::Mixed),
            Level::Leaves => self.stored_at(PageKey::Leaf(part))?,
            Level::Indexes => self.stored_at(PageKey::Index(part))?,
        };
        if location.is_some_and(|at| at.is_lost()) {
            return Ok(Source::Mixed);
        }
        Ok(location.map_or(Source::Empty, |at| Source::Slot { extent: id_of(at.extent()), slot: at.slot() }))
    }

    fn has_unstored_locations(&self, blocks: &Range<u64>) -> bool {
        let leaves = leaves_of(blocks);
        self.summary.deferred.range(blocks.clone()).next().is_some()
            || self.deferred_trims_among(blocks).next().is_some()
            || self.changed.range(PageKey::Leaf(leaves.start)..PageKey::Leaf(leaves.end)).next().is_some()
    }
}

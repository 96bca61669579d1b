//! Reads a clone's template, which hundreds of other clones may be reading too.
//!
//! What one clone reads only once is hot for all of them together. So reads are counted under the volume that
//! created the extent, a sequential stream is promoted like any other read, and clones that want the same slots at
//! once share one read.

use std::cell::Cell;
use std::time::Duration;

use weir_core::{ExtentId, VolumeId};
use weir_format::protection::Revealed;
use weir_host::Instant;

use super::Reader;
use crate::extents::Location;
use crate::fetch::{Failure, ReadOptions};
use crate::single_flight::SingleFlight;

/// A clone's sequential streams promote this many of its template's blocks in a period. That is 1 GiB, which is more
/// than a boot reads. A backup of the clone soon goes beyond it, and from then on leaves flash alone.
const STREAMED_BLOCKS: (u64, Duration) = (1 << 18, Duration::from_secs(3600));

/// The reads of templates that a thread's volumes have under way, by their first slot and their length.
pub type TemplateReads = SingleFlight<(ExtentId, u32, u32), Revealed>;

/// How many of a template's blocks sequential streams have read, and since when.
#[derive(Default)]
pub struct StreamQuota(Cell<(u64, Instant)>);

impl StreamQuota {
    fn admit(&self, blocks: u64, now: Instant) -> bool {
        let (streamed, since) =
            Some(self.0.get()).filter(|&(_, since)| now - since < STREAMED_BLOCKS.1).unwrap_or((0, now));
        self.0.set((streamed + blocks, since));
        streamed < STREAMED_BLOCKS.0
    }
}

impl Reader {
    /// Returns the volume under which reads of a block are counted. That takes the block's leaf, unless all of this
    /// volume's extents are its own.
    pub(super) async fn creator_of_block(&self, block: u64) -> VolumeId {
        if !self.extents.has_other_creators() {
            return self.ownership.info.id;
        }
        let found = self.map.borrow().recall(block);
        let location = match found {
            Ok(location) => location,
            // The read itself will meet any failure again.
            Err(_) => Box::pin(self.map.locate(block)).await.ok().flatten(),
        };
        location.map_or(self.ownership.info.id, |at| self.extents.creator_of(at.extent()))
    }

    /// Whether `count` blocks of a sequential stream, which begin at `first`, are worth promoting because they are a
    /// template's.
    pub(super) fn promotes_stream(&self, first: Option<Location>, count: u64) -> bool {
        first.is_some_and(|at| self.extents.is_template(at.extent()))
            && self.streamed.admit(count, self.ownership.cell.latency.last_reading())
    }

    pub(super) async fn fetch_from_template(
        &self,
        first: Location,
        count: u32,
        options: ReadOptions,
    ) -> Result<Revealed, Failure> {
        let key = (self.extents.id_of(first.extent()), first.slot(), count);
        self.template_reads.run(key, self.extent_reader.fetch(first, count, options)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_stream_stops_promoting_until_the_next_period() {
        let (streamed, (most, period)) = (StreamQuota::default(), STREAMED_BLOCKS);
        let admitted = |now| (0..4).filter(|_| streamed.admit(most / 2, Instant(0) + now)).count();
        assert_eq!([period, period + period / 2, 2 * period].map(admitted), [2, 0, 2]);
    }
}

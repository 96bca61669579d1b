//! Reads every page of a snapshot's map once, in the order in which they are stored, to find its [live
//! slots](LiveSlots).
//!
//! The pages bypass the map's cache, so a scan evicts nothing. It fails if a page cannot be read, unless that is
//! on record as lost.

use futures::{StreamExt, stream};
use weir_core::{ExtentNumber, SlotBitmap};
use weir_format::protection::Revealed;
use weir_wire::node::Class;

use super::live_slots::{LiveSlots, SnapshotMap};
use super::{Location, Malformed, PageKey, page};
use crate::error::IoError;
use crate::fetch::{ExtentReader, ReadOptions, Retry, SLICE_SLOTS};
use crate::ownership::Ownership;
use crate::scheduler::{self, Scheduler, Urgency};

/// The leaves of this many index pages, which cover 64 GiB, are sorted and read together. Their list takes 1.5 MiB.
const INDEXES_AT_ONCE: usize = 256;
const READS_AT_ONCE: usize = 4;
/// Pages that are further apart than this many slots are read separately.
const MAX_GAP_SLOTS: u32 = 32;
const ATTEMPTS_PER_READ: u32 = 4;
/// Clients' requests go first after this many pages, which take about 50 µs.
const PAGES_PER_STEP: usize = 8;

pub struct Scan<'a> {
    pub ownership: &'a Ownership,
    pub extent_reader: &'a ExtentReader,
    pub scheduler: &'a Scheduler,
}

impl Scan<'_> {
    /// Returns the live slots of these extents, each of which comes with its original length.
    pub async fn find_live_slots(
        &self,
        map: &SnapshotMap,
        extents: impl Iterator<Item = (ExtentNumber, u32)>,
    ) -> Result<Vec<(ExtentNumber, SlotBitmap)>, IoError> {
        let mut live = LiveSlots::new(map, extents);
        let indexes = map.summary.directory.pages().map(|(index, at)| (at, PageKey::Index(index)));
        for indexes in indexes.collect::<Vec<_>>().chunks(INDEXES_AT_ONCE) {
            let leaves = self.visit(indexes.to_vec(), &mut live).await?;
            self.visit(leaves, &mut live).await?;
        }
        live.finish().map_err(|broken| {
            self.ownership.report_bug(broken);
            IoError::Unreadable
        })
    }

    /// Notes the `pages`, and returns the leaves that they name.
    async fn visit(
        &self,
        mut pages: Vec<(Location, PageKey)>,
        live: &mut LiveSlots<'_>,
    ) -> Result<Vec<(Location, PageKey)>, IoError> {
        let lost = pages.extract_if(.., |&mut (at, _)| at.is_lost() || self.extent_reader.is_marked_lost(at));
        live.lacks_pages |= lost.count() > 0;
        pages.sort_unstable();
        let slice_of = |at: Location| (at.extent(), at.slot() / SLICE_SLOTS);
        let groups = pages.chunk_by(|&(one, _), &(next, _)| {
            slice_of(one) == slice_of(next) && next.slot() - one.slot() <= MAX_GAP_SLOTS
        });
        let reads = stream::iter(groups).map(async |group| (group, self.read(group).await));
        let (mut reads, mut leaves) = (reads.buffer_unordered(READS_AT_ONCE), Vec::new());
        while let Some((group, slots)) = reads.next().await {
            let slots = slots?;
            for step in group.chunks(PAGES_PER_STEP) {
                note_pages(step, &slots, live, &mut leaves).map_err(|error| {
                    tracing::error!(volume = self.ownership.info.name, at = ?step[0].0, "{error}");
                    IoError::Unreadable
                })?;
                self.ownership.host.yield_now().await;
            }
        }
        Ok(leaves)
    }

    async fn read(&self, pages: &[(Location, PageKey)]) -> Result<Vec<(Location, Revealed)>, IoError> {
        let (first, last) = (pages[0].0, pages[pages.len() - 1].0);
        let (count, mut retry) = (last.slot() - first.slot() + 1, Retry::default());
        let is_under_pressure = self.ownership.cell.space().under_pressure;
        let urgency = if is_under_pressure { Urgency::ClientsAreWaiting } else { Urgency::CanWait };
        let _permit = self.scheduler.admit(scheduler::Class::CleaningRead, count, urgency).await;
        for _ in 0..ATTEMPTS_PER_READ {
            match self
                .extent_reader
                .fetch_remaining(first, count, ReadOptions::plain(Class::Background))
                .await
            {
                Ok(slots) => return Ok(slots),
                Err(failure) => retry.after(self.extent_reader, first, failure).await?,
            }
        }
        Err(IoError::Unreadable)
    }
}

/// Fails unless each of the `pages` is found among the `slots`. Both are in order.
fn note_pages(
    pages: &[(Location, PageKey)],
    slots: &[(Location, Revealed)],
    live: &mut LiveSlots<'_>,
    leaves: &mut Vec<(Location, PageKey)>,
) -> Result<(), Malformed> {
    for in_slot in pages.chunk_by(|one, next| one.0 == next.0) {
        let at = in_slot[0].0;
        let nth = slots.binary_search_by_key(&at, |&(other, _)| other).map_err(|_| Malformed)?;
        let stored = page::unpack(&slots[nth].1.block(0))?;
        for &(_, key) in in_slot {
            live.note_page(stored.iter().find(|page| page.key == key).ok_or(Malformed)?, at, leaves)?;
        }
    }
    Ok(())
}

//! Reads blocks. A range of bytes is turned into runs of names, and those into [`spans`] of slots, which are [fetched](crate::fetch) and checked.
//!
//! A read of many spans is [gathered](gather) into one call for each node. A sequential reader is [read ahead
//! of](ahead). Other reads carry [hints] for the flash caches of the nodes. Clones share their reads of a
//! [`template`]. The [hot] blocks are kept in memory.

mod ahead;
mod class;
mod gather;
mod harvest;
mod hints;
mod hot;
mod rewarm;
mod spans;
mod template;
mod upkeep;

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

pub use ahead::AheadBudget;
use ahead::ReadAhead;
use harvest::{Harvest, Setback};
pub use hints::Caching;
pub use hot::ReadCache;
use hot::ReadCacheShare;
pub use rewarm::{rewarm, undo_rewarming};
use smallvec::SmallVec;
use spans::{Holds, Span, Spans};
use template::StreamQuota;
pub use template::TemplateReads;
use upkeep::Due;
use weir_cache::volume::{Locality, ReadCounts, is_bulk};
use weir_core::slot::BLOCK_BYTES;
use weir_format::protection::{Plain, Revealed};
use weir_wire::node::Class;
use weir_wire::types::slow::Stage;

use crate::blocks::{BLOCK, Parts, blocks_of};
use crate::caller::Caller;
use crate::error::IoError;
use crate::extents::{Extents, Location};
use crate::fetch::{ExtentReader, Failed, Failure, ReadOptions, Retry};
use crate::map::PagedMap;
use crate::ownership::Ownership;
use crate::stopwatch;

/// Runs are no longer than this, so that a run of holes is one part.
const MAX_RUN_BLOCKS: u32 = (Plain::MAX_ZEROS / BLOCK_BYTES) as u32;

/// Consecutive blocks that were born in consecutive slots, or are all holes.
#[derive(Clone, Copy)]
struct Run {
    block: u64,
    count: u32,
    location: Option<Location>,
}

impl Run {
    fn blocks(&self) -> Range<u64> {
        self.block..self.block + u64::from(self.count)
    }

    /// Returns each block with the slot of its birth. A run of holes has none.
    fn births(self) -> impl Iterator<Item = (u64, Location)> {
        self.blocks().zip(0..).filter_map(move |(block, nth)| Some((block, self.location?.plus(nth))))
    }

    /// Returns what is left without its first `count` blocks, if anything.
    fn after(&self, count: u32) -> Option<Run> {
        (count < self.count).then(|| Run {
            block: self.block + u64::from(count),
            count: self.count - count,
            location: self.location.map(|first| first.plus(count)),
        })
    }
}

/// Cuts the whole blocks that `range` touches down to just its bytes.
fn cut_to(range: &Range<u64>, mut parts: Parts) -> Parts {
    let last = parts.last_mut().expect("at least one block");
    last.trim(0, (range.end.next_multiple_of(BLOCK) - range.end) as usize);
    parts[0].trim((range.start % BLOCK) as usize, 0);
    parts
}

/// Reads one volume's blocks.
pub struct Reader {
    ownership: Rc<Ownership>,
    extents: Rc<Extents>,
    map: Rc<PagedMap>,
    extent_reader: Rc<ExtentReader>,
    template_reads: Rc<TemplateReads>,
    streamed: StreamQuota,
    read_ahead: ReadAhead,
    is_read_ahead_paused: Cell<bool>,
    locality: RefCell<Locality>,
    read_counts: Rc<RefCell<ReadCounts>>,
    hot: ReadCacheShare,
    due: Due,
    class: class::ClassState,
    /// The reads under way that keep rewritten blocks on flash.
    warming_reads: Cell<u32>,
    blocks_ahead: AheadBudget,
    /// A moving average of the slots that are fetched for each block, which compression makes less than one.
    slots_per_block: Cell<f32>,
}

impl Reader {
    pub fn new(
        ownership: Rc<Ownership>,
        extents: Rc<Extents>,
        map: Rc<PagedMap>,
        extent_reader: Rc<ExtentReader>,
        template_reads: Rc<TemplateReads>,
        (read_counts, hot): (Rc<RefCell<ReadCounts>>, ReadCacheShare),
        blocks_ahead: AheadBudget,
    ) -> Rc<Self> {
        Rc::new(Self {
            ownership,
            extents,
            map,
            extent_reader,
            template_reads,
            streamed: StreamQuota::default(),
            read_ahead: ReadAhead::default(),
            is_read_ahead_paused: Cell::new(false),
            locality: RefCell::default(),
            read_counts,
            hot,
            due: Due::default(),
            class: Default::default(),
            warming_reads: Cell::new(0),
            blocks_ahead,
            slots_per_block: Cell::new(1.0),
        })
    }

    /// Drops what was read ahead for streams that have stopped.
    pub fn expire_read_ahead(&self) {
        self.read_ahead.borrow_mut().expire(self.ownership.host.now());
    }

    /// A window arrives in one burst, which would fill the queue that a [flood limit](crate::floods) keeps short.
    pub fn pause_read_ahead(&self, is_paused: bool) {
        self.is_read_ahead_paused.set(is_paused);
    }

    pub fn drop_read_ahead(&self) {
        self.read_ahead.take();
    }

    pub async fn read(self: &Rc<Self>, range: Range<u64>, caller: &dyn Caller) -> Result<Parts, IoError> {
        if caller.is_background() {
            return Box::pin(self.read_range(range, Caching::Background, caller)).await;
        }
        let blocks = blocks_of(&range);
        let stream = self.follow_streams(&blocks);
        let is_ignored = stream.is_some() && is_bulk(&blocks);
        if let Some(hits) = stream.filter(|hits| !hits.is_empty()) {
            let prefetched = Box::pin(self.take_prefetched(hits)).await;
            // What is read ahead is not promoted, so it is taken to come from spindles.
            stopwatch::lap(Stage::Spindle, self.ownership.host.now());
            if let Some(blocks) = prefetched {
                return Ok(cut_to(&range, blocks));
            }
        }
        let creator = self.creator_of_block(blocks.start).await;
        let first = || self.map.borrow().recall(blocks.start).ok().flatten();
        let is_ignored = is_ignored && !self.promotes_stream(first(), blocks.end - blocks.start);
        let caching = if is_ignored { Caching::Ignore } else { self.count_read(creator, &blocks) };
        self.read_range(range, caching, caller).await
    }

    /// Makes one attempt to read a block from where it was, which promotes nothing.
    pub async fn try_read_block(&self, block: u64, location: Location, class: Class) -> Option<Plain> {
        let (run, options) = (Run { block, count: 1, location: Some(location) }, ReadOptions::plain(class));
        let span = self.spans_of(&[run], options, &RefCell::default()).await.pop()?;
        let slots = self.fetch_span(&span, options).await.ok()?;
        self.blocks_in(&span, slots).await.ok()?.pop()
    }

    pub async fn read_range(
        &self,
        range: Range<u64>,
        caching: Caching,
        caller: &dyn Caller,
    ) -> Result<Parts, IoError> {
        if range.is_empty() {
            return Ok(Parts::new());
        }
        let (blocks, harvest) = (blocks_of(&range), RefCell::<Harvest>::default());
        let runs = self.runs_of(blocks.clone()).await?;
        if caching.counts() {
            self.map.borrow_mut().mark_read(&blocks);
        }
        let spans = self.spans_of(&runs, caching.options(), &harvest).await;
        match &spans[..] {
            [only] if only.block_count() as u64 == blocks.end - blocks.start => {
                match self.read_span(only, caching).await {
                    Ok(parts) => {
                        if caching.counts() {
                            self.offer_hot(&runs, &parts);
                        }
                        return Ok(cut_to(&range, parts));
                    }
                    failed => _ = harvest.borrow_mut().note(only, failed),
                }
            }
            _ => Box::pin(self.read_spans(spans, caching, Duration::ZERO, &harvest)).await,
        }
        let setback = harvest.borrow_mut().take_setback();
        if let Some(setback) = setback {
            Box::pin(self.read_the_rest(&blocks, caching, caller, &harvest, setback)).await?;
        }
        Ok(cut_to(&range, harvest.into_inner().into_parts()))
    }

    /// Keeps trying those of the blocks that the `harvest` lacks, until they are read or one is known to be lost.
    async fn read_the_rest(
        &self,
        blocks: &Range<u64>,
        caching: Caching,
        caller: &dyn Caller,
        harvest: &RefCell<Harvest>,
        mut setback: Box<Setback>,
    ) -> Result<(), IoError> {
        let mut retry = Retry::default();
        loop {
            if setback.at.is_lost() && Box::pin(self.map.bring_back_pages(blocks)).await? {
                retry = Retry::default();
            }
            retry.after_several(&self.extent_reader, setback.at, setback.failure, setback.extents).await?;
            stopwatch::lap(Stage::Retry, self.ownership.host.now());
            caller.check_waiting()?;

            // The map is asked afresh: the blocks may have been cleaned or rewritten, and their extent deleted.
            let (gaps, mut runs) = (harvest.borrow_mut().gaps_in(blocks), Vec::new());
            for gap in gaps {
                runs.extend(self.runs_of(gap).await?);
            }
            let read_before = harvest.borrow().runs_read();
            let spans = self.spans_of(&runs, caching.options(), harvest).await;
            self.read_spans(spans, caching, Duration::ZERO, harvest).await;
            let Some(next) = harvest.borrow_mut().take_setback() else { return Ok(()) };
            setback = next;
            if harvest.borrow().runs_read() > read_before {
                retry = Retry::default();
            }
        }
    }

    /// Makes one attempt to read the spans.
    async fn read_spans(
        &self,
        spans: Spans,
        caching: Caching,
        patience: Duration,
        harvest: &RefCell<Harvest>,
    ) {
        match &spans[..] {
            [] => {}
            [only] => {
                let outcome = self.read_span(only, caching).await;
                let _ = harvest.borrow_mut().note(only, outcome);
            }
            _ => Box::pin(self.read_together(spans, caching, patience, harvest)).await,
        }
    }

    async fn runs_of(&self, blocks: Range<u64>) -> Result<SmallVec<[Run; 2]>, IoError> {
        let mut runs: SmallVec<[Run; 2]> = SmallVec::new();
        for block in blocks {
            let found = self.map.borrow().recall(block);
            let location = match found {
                Ok(location) => location,
                Err(_) => Box::pin(self.map.locate(block)).await?,
            };
            match runs.last_mut() {
                Some(run)
                    if run.count < MAX_RUN_BLOCKS
                        && run.location.map(|at| at.plus(run.count)) == location =>
                {
                    run.count += 1;
                }
                _ => runs.push(Run { block, count: 1, location }),
            }
        }
        Ok(runs)
    }

    async fn read_span(&self, span: &Span, caching: Caching) -> Result<Parts, Failed> {
        let slots = self.fetch_span(span, self.options_for(span, caching)).await?;
        self.blocks_in(span, slots).await
    }

    async fn fetch_span(&self, span: &Span, options: ReadOptions) -> Result<Revealed, Failed> {
        let (first, end) = (span.first, span.first.slot() + span.slots);
        let fetched = match span.holds {
            // The last blocks may share their slot with a summary.
            Holds::Cold { extent, .. } if extent.shape.twin_of(end - 1).is_some() => {
                return Box::pin(self.extent_reader.fetch_cold(extent, first.slot()..end, options)).await;
            }
            _ if self.extents.is_template(first.extent()) => {
                Box::pin(self.fetch_from_template(first, span.slots, options)).await
            }
            _ => self.extent_reader.fetch(first, span.slots, options).await,
        };
        fetched.map_err(|failure| Failed { at: first, failure })
    }

    async fn blocks_in(&self, span: &Span, slots: Revealed) -> Result<Parts, Failed> {
        let blocks = match span.decompressed_bytes() {
            0 => span.blocks_in(&slots),
            bytes => {
                let span = span.clone();
                Box::pin(self.ownership.host.offload_if_large(bytes, move || span.blocks_in(&slots))).await
            }
        };
        blocks.ok_or_else(|| {
            let (volume, blocks) = (&self.ownership.info.name, span.blocks());
            tracing::error!(volume, ?blocks, at = ?span.first, "a slot holds another block");
            Failed { at: span.first, failure: Failure::Damaged }
        })
    }
}

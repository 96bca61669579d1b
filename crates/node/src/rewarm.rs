//! Takes over the hot slots of a node that is out of reach, or is about to be.
//!
//! The cache decides first, and only what it admits is fetched. A piece of a stripe is decoded here and kept under its
//! own name, so the gateway sends and receives no more than for any other read. Repair later moves those slots to
//! the flash of the node that gets the new piece.

use std::ops::Range;

use bytes::Bytes;
use futures::future::try_join_all;
use weir_cache::{Cache, Reserved, Wanted};
use weir_core::slot::{self, MAX_EXTENT_SLOTS};
use weir_device::Priority;
use weir_wire::node::{Class, JobError, NodeError, Rewarm};

use crate::Node;

/// This bounds the memory of the calls under way. Background calls may have only half of it.
const MAX_REWARMING_SLOTS: u32 = 8192;
/// Sending this many needless slots costs about as much as another call.
const MAX_GAP_SLOTS: u32 = 4;

impl Node {
    /// Returns the slots that the call's read asks for.
    pub(crate) async fn rewarm(&self, call: &Rewarm) -> Result<Bytes, JobError> {
        let (read, wanted) = (&call.read, validate(call)?);
        let limit = if read.class == Class::Client { MAX_REWARMING_SLOTS } else { MAX_REWARMING_SLOTS / 2 };
        if self.rewarming_slots.get() >= limit {
            return Err(NodeError::Busy.into());
        }
        let shard = self.cache.shard_for(read.piece);
        let reserved =
            shard.as_ref().map_or(Reserved::new(), |shard| reserve(&mut shard.cache.borrow_mut(), call));
        self.cache.count_promotion(&reserved);
        let spans = spans_covering(reserved.iter().map(|run| run.indices()).chain([wanted.clone()]));

        let count: u32 = spans.iter().map(|span| span.end - span.start).sum();
        self.rewarming_slots.update(|slots| slots + count);
        let fetched = self.fetch_spans(call, &spans).await;
        self.rewarming_slots.update(|slots| slots - count);

        let span_of = |index: u32| spans.partition_point(|span| span.end <= index);
        for (shard, run) in shard.iter().flat_map(|shard| reserved.iter().map(move |run| (shard, run))) {
            let nth = span_of(run.first);
            shard.fill(&[*run], spans[nth].start, fetched.as_ref().ok().map(|fetched| &fetched[nth]));
        }
        let (fetched, nth) = (fetched?, span_of(wanted.start));
        Ok(match read.count {
            0 => Bytes::new(),
            count => slot::slice(&fetched[nth], wanted.start - spans[nth].start, count),
        })
    }

    async fn fetch_spans(&self, call: &Rewarm, spans: &[Range<u32>]) -> Result<Vec<Bytes>, JobError> {
        let (store, read) = (self.store(), &call.read);
        match &call.source {
            Some(source) => self.jobs.read_spans(source, read, spans).await,
            None => {
                let priority = Priority { class: read.class, flow: read.flow.0.into() };
                let reads = spans.iter().map(|span| store.read(read.piece, span.clone(), priority));
                Ok(try_join_all(reads).await?)
            }
        }
    }
}

/// Returns the slots that the call's read asks for.
fn validate(Rewarm { read, hot, source }: &Rewarm) -> Result<Range<u32>, NodeError> {
    let wanted = read.at..read.at.checked_add(read.count).ok_or(NodeError::Invalid)?;
    let bounds = hot.iter().flat_map(|run| [run.slots.start, run.slots.end]);
    let (first, end) =
        bounds.fold((wanted.start, wanted.end), |(first, end), at| (first.min(at), end.max(at)));
    let is_valid = source.as_ref().is_none_or(|source| source.slots <= MAX_EXTENT_SLOTS)
        && end <= MAX_EXTENT_SLOTS
        && end - first <= Rewarm::MAX_SLOTS
        && hot.len() <= Rewarm::MAX_SLOTS as usize;
    is_valid.then_some(wanted).ok_or(NodeError::Invalid)
}

fn reserve(cache: &mut Cache, Rewarm { read, hot, source }: &Rewarm) -> Reserved {
    let (mut reserved, slots) = (Reserved::new(), read.at..read.at + read.count);
    if let (Some(promotion), Some(source)) = (read.promotion.filter(|_| read.count > 0), source) {
        // The client has already waited in vain for these, so its call takes them from the one that reserved them.
        for late in cache.find(read.piece, slots.clone()).into_iter().filter(|run| run.is_filling) {
            cache.forget(read.piece, late.indices());
        }
        // Prefetching would cost several spindles' time.
        let granules = promotion.within(promotion.granule_reach.0.into(), promotion.granule_reach.1.into());
        let wanted = Wanted::new(&slots, &granules, &(0..source.scheme.piece_slots(source.slots)));
        reserved = cache.promote(read.piece, &wanted, promotion.heat);
    }
    hot.iter().for_each(|run| reserved.extend(cache.take_over(read.piece, run.slots.clone(), run.heat)));
    reserved
}

/// Joins the ranges that overlap or lie close together. The spans are in order.
fn spans_covering(ranges: impl Iterator<Item = Range<u32>>) -> Vec<Range<u32>> {
    let mut spans: Vec<_> = ranges.filter(|range| !range.is_empty()).collect();
    spans.sort_unstable_by_key(|span| span.start);
    spans.dedup_by(|next, span| {
        let is_close = next.start <= span.end + MAX_GAP_SLOTS;
        if is_close {
            span.end = span.end.max(next.end);
        }
        is_close
    });
    spans
}

//! Caches the hot slots of another node that is unreachable, or is about to be.
//!
//! The cache decides first, and only what it admits is fetched. A piece of a stripe is decoded here and
//! cached under its own identifier, so the gateway sends and receives no more than for any other read. Repair
//! later moves those slots to the flash of the node that gets the new piece.

use std::ops::Range;

use bytes::Bytes;
use weir_cache::{Cache, Run, Wanted};
use weir_core::slot::{self, MAX_STORED_SLOTS};
use weir_wire::node::{Class, HotRun, JobError, NodeError, Rewarm};

use crate::node::Node;

/// This bounds the memory of the calls under way. Background calls may have only half of it.
const MAX_REWARMING_SLOTS: u32 = 8192;
/// Sending this many needless slots costs about as much as another call.
const MAX_GAP_SLOTS: u32 = 4;

impl Node {
    /// Caches the call's hot slots, and returns the slots that its read asks for.
    pub(crate) async fn rewarm(&self, call: &Rewarm) -> Result<Bytes, JobError> {
        let (read, wanted) = (&call.read, validate(call)?);
        let limit = if read.class == Class::Client { MAX_REWARMING_SLOTS } else { MAX_REWARMING_SLOTS / 2 };
        if self.rewarming_slots.get() >= limit {
            return Err(NodeError::Busy.into());
        }
        // Where misses are quick, so are decodes, and only what a client is waiting for is kept.
        let hot = if self.cache.is_worth_filling_with(call.hot.iter().map(|run| run.heat)) {
            &call.hot[..]
        } else {
            &[]
        };
        let shard = self.cache.shard_for(read.piece);
        let admitted =
            shard.as_ref().map_or(Vec::new(), |shard| admit(&mut shard.cache.borrow_mut(), call, hot));
        let ranges = admitted.iter().map(|run| run.slots.clone()).chain([wanted.clone()]);
        // A node that is about to stop is the only source, and has the slots on flash but not those between them.
        let sources = call.source.pieces.iter().filter(|(_, address)| address.is_some()).count();
        let spans = spans_covering(ranges, if sources > 1 { MAX_GAP_SLOTS } else { 0 });

        let count: u32 = spans.iter().map(|span| span.end - span.start).sum();
        self.rewarming_slots.update(|slots| slots + count);
        let fetched = self.worker.read_spans(&call.source, read, &spans).await;
        self.rewarming_slots.update(|slots| slots - count);
        let fetched = fetched?;

        let slice = |slots: &Range<u32>| {
            let nth = spans.partition_point(|span| span.end <= slots.start);
            slot::slice(&fetched[nth], slots.start - spans[nth].start, slots.end - slots.start)
        };
        let own = call
            .source
            .pieces
            .iter()
            .map(|&(piece, _)| piece)
            .find(|&piece| self.store().destaged_slots(piece).is_some());
        own.filter(|_| !admitted.is_empty()).inspect(|&own| self.cache.tie(read.piece, own));
        for HotRun { slots, heat } in &admitted {
            let heat = vec![*heat; slots.len()];
            self.cache.count_promotion(&self.cache.offer(read.piece, slots.start, &slice(slots), &heat));
        }
        Ok(if wanted.is_empty() { Bytes::new() } else { slice(&wanted) })
    }
}

/// Checks the call's bounds, and returns the range that its read asks for.
fn validate(Rewarm { read, hot, source }: &Rewarm) -> Result<Range<u32>, NodeError> {
    let wanted = read.at..read.at.checked_add(read.count).ok_or(NodeError::Invalid)?;
    let bounds = hot.iter().flat_map(|run| [run.slots.start, run.slots.end]);
    let (first, end) =
        bounds.fold((wanted.start, wanted.end), |(first, end), at| (first.min(at), end.max(at)));
    let is_valid = (1..=MAX_STORED_SLOTS).contains(&source.slots)
        && end <= MAX_STORED_SLOTS
        && end - first <= Rewarm::MAX_SLOTS
        && hot.len() <= Rewarm::MAX_SLOTS as usize;
    is_valid.then_some(wanted).ok_or(NodeError::Invalid)
}

/// Makes room for the slots that the cache admits, and returns them. The room is not reserved while they are
/// fetched, or readers would wait for this call, which may itself be waiting for them.
fn admit(cache: &mut Cache, Rewarm { read, source, .. }: &Rewarm, hot: &[HotRun]) -> Vec<HotRun> {
    let mut reserved = Vec::new();
    if let Some(promotion) = read.promotion.filter(|_| read.count > 0) {
        // Nothing is prefetched, because that would cost several spindles' time.
        let granules = promotion.within(promotion.granule_reach.0.into(), promotion.granule_reach.1.into());
        let available = 0..source.scheme.piece_slots(source.slots);
        let wanted = Wanted::new(&(read.at..read.at + read.count), &granules, &available);
        reserved.push((cache.promote(read.piece, &wanted, promotion.heat), promotion.heat));
    }
    reserved
        .extend(hot.iter().map(|run| (cache.take_over(read.piece, run.slots.clone(), run.heat), run.heat)));
    let runs = reserved.into_iter().flat_map(|(runs, heat)| runs.into_iter().map(move |run| (run, heat)));
    let release = |(run, heat): (Run, _)| {
        cache.filled(run, false);
        HotRun { slots: run.indices(), heat }
    };
    runs.map(release).collect()
}

/// Joins the ranges that overlap or lie close together. The spans are in order.
fn spans_covering(ranges: impl Iterator<Item = Range<u32>>, max_gap: u32) -> Vec<Range<u32>> {
    let mut spans: Vec<_> = ranges.filter(|range| !range.is_empty()).collect();
    spans.sort_unstable_by_key(|span| span.start);
    spans.dedup_by(|next, span| {
        let is_close = next.start <= span.end + max_gap;
        if is_close {
            span.end = span.end.max(next.end);
        }
        is_close
    });
    spans
}

//! Reads many spans with one call to each node.
//!
//! After random writes a long read is a hundred spans or more, and a call costs more than a short span's bytes. Only
//! the healthy case is handled here: at any trouble, each span goes on by itself.

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, LocalBoxFuture, Shared, select, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use weir_core::slot::{self, SLOT_BYTES};
use weir_core::{Geometry, VolumeId};
use weir_format::protection::{ExtentKey, Protection, Revealed};
use weir_wire::node::Gather;

use super::harvest::{BrokenOff, Harvest};
use super::spans::{Span, Spans};
use super::{Caching, Reader};
use crate::blocks::Parts;
use crate::cell::Node;
use crate::fetch::{Failed, Failure, LATE_AFTER, PieceRead, ReadOptions};
use crate::stopwatch;

/// A node answers a call only when it has read and checked all of it.
const MAX_BATCH_SLOTS: u32 = Geometry::UNIT_SLOTS;
const CALLS_AT_ONCE: usize = 64;
/// A span of a [template](super::template) that is this long is read alone, so that other clones can share the read.
const LEAST_SHARED_SLOTS: u32 = 16;

/// A span that lies in one piece, and what it takes to check its slots.
struct Wanted {
    span: Span,
    creator: VolumeId,
    key: Option<ExtentKey>,
}

/// How a span is read.
struct SpanRead {
    options: ReadOptions,
    piece_read: PieceRead,
}

struct Batch {
    node: Rc<Node>,
    slots: u32,
    /// These go together.
    wanted: Vec<Wanted>,
    reads: Vec<SpanRead>,
}

/// A node's answer, which has been found right throughout.
struct Gathered {
    /// This is for the spans that have gone on by themselves meanwhile.
    stored: Bytes,
    blocks: Vec<Parts>,
}

/// The slots of a call that is late, if it ever brings them and they are right.
type LateAnswer<'a> = Shared<LocalBoxFuture<'a, Option<Bytes>>>;

impl Reader {
    /// A node that still responds has `patience` more than usual before its answer is late.
    pub(super) async fn read_together(
        &self,
        spans: Spans,
        caching: Caching,
        patience: Duration,
        harvest: &RefCell<Harvest>,
    ) {
        let (batches, unbatched) = self.sort_by_node(spans, caching);
        let together =
            batches.into_iter().map(|batch| self.read_batch(batch, patience, harvest).boxed_local());
        let alone = unbatched.iter().map(|span| {
            self.read_span(span, caching).map(|read| harvest.borrow_mut().note(span, read)).boxed_local()
        });
        let _: Result<(), BrokenOff> =
            stream::iter(together.chain(alone)).buffer_unordered(CALLS_AT_ONCE).try_collect().await;
    }

    /// Sorts the spans into batches by node. It also returns those that no healthy node is to be asked for alone.
    fn sort_by_node(&self, spans: Spans, caching: Caching) -> (Vec<Batch>, Vec<Span>) {
        let (mut batches, mut unbatched) = (Vec::<Batch>::new(), Vec::new());
        let (mut spans, mut rest) = (spans.into_iter(), None);
        while let Some(mut span) = rest.take().or_else(|| spans.next()) {
            let mut read = self.plan_read(&span, caching);
            if let Some(slots) =
                read.as_ref().map(|it| it.piece_read.read.count).filter(|&it| it < span.slots)
            {
                rest = span.split_off(slots);
                // A block of a cold extent may lie in two pieces.
                if span.slots != slots {
                    read = self.plan_read(&span, caching).filter(|it| it.piece_read.read.count == span.slots);
                }
            }
            let Some(read) = read else {
                unbatched.push(span);
                continue;
            };
            let (node, slots, reader) = (&read.piece_read.node, span.slots, &self.extent_reader);
            let (creator, key) = (reader.creator_of(span.first), reader.key_of_extent(span.first.extent()));
            let wanted = Wanted { span, creator, key };
            match batches.iter_mut().rfind(|batch| batch.node.id == node.id) {
                Some(batch) if batch.slots + slots <= MAX_BATCH_SLOTS => {
                    batch.slots += slots;
                    batch.wanted.push(wanted);
                    batch.reads.push(read);
                }
                _ => {
                    batches.push(Batch { node: node.clone(), slots, wanted: vec![wanted], reads: vec![read] })
                }
            }
        }
        (batches, unbatched)
    }

    /// Plans a read of as much of the start of a span as is in one piece.
    fn plan_read(&self, span: &Span, caching: Caching) -> Option<SpanRead> {
        let is_worth_sharing =
            span.slots >= LEAST_SHARED_SLOTS && self.extents.is_template(span.first.extent());
        if is_worth_sharing || self.extent_reader.must_compare(span.first.extent()) {
            return None;
        }
        let options = self.options_for(span, caching);
        let piece_read = self.extent_reader.piece_read(span.first, span.slots, options).ok()?;
        let goes_elsewhere =
            piece_read.starts_elsewhere() || self.extent_reader.reads_from_stand_in(span.first, &piece_read);
        (!goes_elsewhere).then_some(SpanRead { options, piece_read })
    }

    async fn read_batch(
        &self,
        Batch { node, slots, wanted, reads }: Batch,
        patience: Duration,
        harvest: &RefCell<Harvest>,
    ) -> Result<(), BrokenOff> {
        wanted.iter().for_each(|it| self.ownership.cell.nodes.detours().note_read(it.span.slots));
        let call = Gather { reads: reads.iter().map(|read| read.piece_read.read).collect() };
        let (reply, host) = (node.call_in(self.ownership.lane_for(slots), &call), &self.ownership.host);
        let wanted = Arc::new(wanted);
        let mut checked = pin!(async {
            let Ok((Ok(served), stored)) = reply.await else { return None };
            stopwatch::lap_for_read(host, served);
            node.note_served(None, served);
            let bytes = stored.len().max(wanted.iter().map(|it| it.span.decompressed_bytes()).sum());
            let wanted = wanted.clone();
            let check = move || blocks_in(&stored, slots, &wanted).map(|blocks| Gathered { stored, blocks });
            host.offload_if_large(bytes, check).await
        });
        let mut answered = host.timeout(LATE_AFTER, &mut checked).await.ok();
        if answered.is_none() && !patience.is_zero() {
            let has_stopped = Box::pin(node.found_unresponsive());
            if let Ok(Either::Left((all, _))) =
                host.timeout(patience, select(&mut checked, has_stopped)).await
            {
                answered = Some(all);
            }
        }
        let late = match answered {
            Some(Some(all)) => {
                let note =
                    |(wanted, blocks): (&Wanted, _)| harvest.borrow_mut().note(&wanted.span, Ok(blocks));
                return wanted.iter().zip(all.blocks).try_for_each(note);
            }
            Some(None) => None,
            None => Some(checked.map(|all| all.map(|all| all.stored)).boxed_local().shared()),
        };
        let starts = wanted.iter().scan(0, |end, it| Some(std::mem::replace(end, *end + it.span.slots)));
        let retry = async |((wanted, read), start): ((&Wanted, &SpanRead), u32)| {
            let blocks = match self.retry_span(wanted, read, start, late.as_ref()).await {
                Ok(slots) => self.blocks_in(&wanted.span, slots).await,
                Err(failed) => Err(failed),
            };
            harvest.borrow_mut().note(&wanted.span, blocks)
        };
        try_join_all(wanted.iter().zip(&reads).zip(starts).map(retry)).await.map(drop)
    }

    /// Reads one span of a batch that is late or has failed. While the call is only late it is not made again, which
    /// would add to the load of a busy disk.
    async fn retry_span(
        &self,
        &Wanted { span: ref span @ Span { first, slots, .. }, key, .. }: &Wanted,
        read: &SpanRead,
        start: u32,
        late: Option<&LateAnswer<'_>>,
    ) -> Result<Revealed, Failed> {
        let (reader, cut_from) = (&self.extent_reader, |all: &Bytes| slot::slice(all, start, slots));
        let mut stored = None;
        if let Some(answer) = late.filter(|answer| answer.peek().is_none()) {
            let direct =
                pin!(answer.clone().map(|all| all.as_ref().map(cut_from).ok_or(Failure::OutOfReach)));
            stored = reader.read_late(first, &read.piece_read, direct).await.ok();
        }
        let numbers = first.slot()..first.slot() + slots;
        if let Some(stored) = stored.or_else(|| late?.peek()?.as_ref().map(cut_from))
            && let Ok(slots) = reader.reveal(first.extent(), key, numbers, stored, read.options.class).await
        {
            return Ok(slots);
        }
        self.fetch_span(span, read.options).await
    }
}

/// Returns `None` unless `stored` is `count` intact and true slots, which say that they are the `wanted` ones. It
/// goes span by span, so that each slot is brought into the processor's cache once. A signature covers all that a checksum does.
fn blocks_in(stored: &Bytes, count: u32, wanted: &[Wanted]) -> Option<Vec<Parts>> {
    if stored.len() != count as usize * SLOT_BYTES {
        return None;
    }
    let (mut start, mut blocks) = (0, Vec::with_capacity(wanted.len()));
    for &Wanted { ref span, creator, key } in wanted {
        let slots = slot::slice(stored, start, span.slots);
        (key.is_some() || slot::are_intact(&slots, span.slots)).then_some(())?;
        blocks.push(span.blocks_in(&Protection::of(key).reveal(creator, span.first.slot().., slots).ok()?)?);
        start += span.slots;
    }
    Some(blocks)
}

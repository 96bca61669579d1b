//! Reads many runs with one call to each node.
//!
//! After random writes a long read is a hundred runs or more, and a call costs more than a short run's bytes. Only
//! the healthy case is handled here: at any trouble, each run goes on by itself.

use std::cell::RefCell;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{LocalBoxFuture, Shared, select, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use weir_core::slot::{self, SLOT_BYTES};
use weir_core::{Geometry, VolumeId};
use weir_format::protection::{ExtentKey, Protection, Revealed};
use weir_format::record::Record;
use weir_wire::node::Gather;

use super::harvest::{BrokenOff, Harvest};
use super::{Caching, Reader, Run};
use crate::cell::Node;
use crate::extents::Location;
use crate::fetch::{Failure, LATE_AFTER, PieceRead, ReadOptions};
use crate::stopwatch;

/// A node answers a call only when it has read and checked all of it.
const MAX_BATCH_SLOTS: u32 = Geometry::UNIT_SLOTS;
const CALLS_AT_ONCE: usize = 64;

/// A run that lies in one piece.
struct RunRead {
    run: Run,
    first: Location,
    options: ReadOptions,
    piece_read: PieceRead,
    key: Option<ExtentKey>,
}

struct Batch {
    node: Rc<Node>,
    slots: u32,
    run_reads: Vec<RunRead>,
}

/// A node's answer, which has been found right throughout.
struct Gathered {
    /// This is for the runs that have gone on by themselves meanwhile.
    stored: Bytes,
    runs: Vec<Revealed>,
}

type Answer = Shared<LocalBoxFuture<'static, Option<Rc<Gathered>>>>;

impl Reader {
    /// A node that still responds has `patience` more than usual before its answer is late.
    pub(super) async fn read_together(
        &self,
        runs: &[Run],
        caching: Caching,
        patience: Duration,
        harvest: &RefCell<Harvest>,
    ) {
        let (batches, unbatched) = self.sort_by_node(runs, caching);
        let together =
            batches.into_iter().map(|batch| self.read_batch(batch, patience, harvest).boxed_local());
        let alone = unbatched.into_iter().map(|run| {
            self.read_run(run, caching).map(move |read| harvest.borrow_mut().note(run, read)).boxed_local()
        });
        let _: Result<(), BrokenOff> =
            stream::iter(together.chain(alone)).buffer_unordered(CALLS_AT_ONCE).try_collect().await;
    }

    /// Sorts the runs into batches by node. It also returns the runs that no healthy node is to be asked for.
    fn sort_by_node(&self, runs: &[Run], caching: Caching) -> (Vec<Batch>, Vec<Run>) {
        let (mut batches, mut unbatched) = (Vec::<Batch>::new(), Vec::new());
        let (mut runs, mut rest) = (runs.iter().copied(), None);
        while let Some(run) = rest.take().or_else(|| runs.next()) {
            let Some(run_read) = self.plan_run_read(run, caching) else {
                unbatched.push(run);
                continue;
            };
            let (node, slots) = (&run_read.piece_read.node, run_read.run.count);
            rest = run.after(slots);
            match batches.iter_mut().rfind(|batch| batch.node.id == node.id) {
                Some(batch) if batch.slots + slots <= MAX_BATCH_SLOTS => {
                    batch.slots += slots;
                    batch.run_reads.push(run_read);
                }
                _ => batches.push(Batch { node: node.clone(), slots, run_reads: vec![run_read] }),
            }
        }
        (batches, unbatched)
    }

    /// Plans a read of as much of the start of a run as is in one piece.
    fn plan_run_read(&self, run: Run, caching: Caching) -> Option<RunRead> {
        let first = run.location.filter(|first| !self.extent_reader.must_compare(first.extent()))?;
        let options = self.options_for(&run, first, caching);
        let piece_read = self
            .extent_reader
            .piece_read(first, run.count, options)
            .ok()
            .filter(|piece_read| !piece_read.starts_elsewhere())?;
        let key = self.extent_reader.key_of_extent(first.extent());
        Some(RunRead { run: Run { count: piece_read.read.count, ..run }, first, options, piece_read, key })
    }

    async fn read_batch(
        &self,
        Batch { node, slots, run_reads }: Batch,
        patience: Duration,
        harvest: &RefCell<Harvest>,
    ) -> Result<(), BrokenOff> {
        run_reads.iter().for_each(|_| self.ownership.cell.nodes.note_read());
        let call = Gather { reads: run_reads.iter().map(|run_read| run_read.piece_read.read).collect() };
        let (reply, host) =
            (node.call_in(self.ownership.lane_for(slots), &call), self.ownership.host.clone());
        let describe = |&RunRead { run, first, key, .. }: &RunRead| Wanted {
            blocks: run.blocks(),
            first_slot: first.slot(),
            creator: self.extent_reader.creator_of(first),
            key,
        };
        let wanted: Vec<_> = run_reads.iter().map(describe).collect();
        let checked = async move {
            let Ok((Ok(served), all)) = reply.await else { return None };
            stopwatch::lap_for_read(&host, served);
            host.offload_if_large(all.len(), move || reveal_runs(all, slots, &wanted)).await.map(Rc::new)
        };
        let answer: Answer = checked.boxed_local().shared();
        let host = &self.ownership.host;
        if host.timeout(LATE_AFTER, answer.clone()).await.is_err() && !patience.is_zero() {
            let has_stopped = pin!(node.found_frozen_or_unresponsive());
            drop(host.timeout(patience, select(answer.clone(), has_stopped)).await);
        }
        if let Some(Some(all)) = answer.peek() {
            return run_reads.iter().zip(&all.runs).try_for_each(|(&RunRead { run, .. }, slots)| {
                harvest.borrow_mut().note(run, Ok((0..run.count).map(|nth| slots.block(nth)).collect()))
            });
        }
        let starts =
            run_reads.iter().scan(0, |end, run_read| Some(std::mem::replace(end, *end + run_read.run.count)));
        let retry_run = async |(run_read, start): (&RunRead, u32)| {
            let slots = self.retry_run(run_read, start, &answer).await;
            let blocks = slots.and_then(|slots| self.blocks_in(&slots, run_read.run));
            harvest.borrow_mut().note(run_read.run, blocks)
        };
        try_join_all(run_reads.iter().zip(starts).map(retry_run)).await.map(drop)
    }

    /// Reads one run of a batch that is late or has failed. While the call is only late it is not made again, which
    /// would add to the load of a busy disk.
    async fn retry_run(&self, run_read: &RunRead, start: u32, answer: &Answer) -> Result<Revealed, Failure> {
        if answer.peek().is_none() {
            let direct = pin!(
                answer
                    .clone()
                    .map(|all| Ok(run_read.cut_from(&all.ok_or(Failure::OutOfReach)?.stored, start)))
            );
            if let Ok(slots) =
                self.extent_reader.read_late(run_read.first, &run_read.piece_read, direct).await
            {
                return self.reveal(run_read, slots).await;
            }
        }
        match answer.peek() {
            Some(Some(all)) => self.reveal(run_read, run_read.cut_from(&all.stored, start)).await,
            _ => self.extent_reader.fetch(run_read.first, run_read.run.count, run_read.options).await,
        }
    }

    async fn reveal(&self, run_read: &RunRead, stored: Bytes) -> Result<Revealed, Failure> {
        let RunRead { run, first, options, key, .. } = *run_read;
        let numbers = first.slot()..first.slot() + run.count;
        self.extent_reader.reveal(first.extent(), key, numbers, stored, options.class).await
    }
}

/// What the slots of one run must be.
struct Wanted {
    blocks: Range<u64>,
    first_slot: u32,
    creator: VolumeId,
    key: Option<ExtentKey>,
}

/// Returns `None` unless `stored` is `count` intact and true slots, which say that they are the `wanted` blocks. It
/// goes run by run, so that each slot is brought into the processor's cache once.
fn reveal_runs(stored: Bytes, count: u32, wanted: &[Wanted]) -> Option<Gathered> {
    if stored.len() != count as usize * SLOT_BYTES {
        return None;
    }
    let (mut scanned, mut start, mut runs) = (slot::scan(&stored), 0, Vec::with_capacity(wanted.len()));
    for &Wanted { ref blocks, first_slot, creator, key } in wanted {
        let count = (blocks.end - blocks.start) as u32;
        scanned.by_ref().take(count as usize).all(slot::is_intact).then_some(())?;
        let run =
            Protection::of(key).reveal(creator, first_slot.., slot::slice(&stored, start, count)).ok()?;
        let is_wanted = |(block, nth)| run.record(nth, creator) == Some(Record::Block(block));
        runs.push(blocks.clone().zip(0..).all(is_wanted).then_some(run)?);
        start += count;
    }
    drop(scanned);
    Some(Gathered { stored, runs })
}

impl RunRead {
    fn cut_from(&self, all: &Bytes, start: u32) -> Bytes {
        slot::slice(all, start, self.run.count)
    }
}

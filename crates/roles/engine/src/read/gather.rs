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
use weir_core::slot::{self, BLOCK_BYTES, SLOT_BYTES};
use weir_core::{Geometry, VolumeId};
use weir_wire::node::Gather;
use weir_wire::types::ExtentKey;

use super::harvest::{BrokenOff, Harvest};
use super::{Caching, Reader, Run};
use crate::cell::Node;
use crate::extents::{Location, Signer};
use crate::fetch::{Failure, LATE_AFTER, PieceRead, ReadOptions};
use crate::log::Record;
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

type Answer = Shared<LocalBoxFuture<'static, Option<Bytes>>>;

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
        let key = self.extent_reader.signing_key(first.extent());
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
            (node.call_in(self.ownership.lane_for(slots), &call, Bytes::new()), self.ownership.host.clone());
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
            host.offload_if_large(all.len(), move || are_blocks(&all, slots, &wanted).then_some(all)).await
        };
        let answer: Answer = checked.boxed_local().shared();
        let host = &self.ownership.host;
        if host.timeout(LATE_AFTER, answer.clone()).await.is_err() && !patience.is_zero() {
            let has_stopped = pin!(node.found_frozen_or_unresponsive());
            drop(host.timeout(patience, select(answer.clone(), has_stopped)).await);
        }
        if let Some(Some(all)) = answer.peek() {
            let mut blocks = (0..all.len()).step_by(SLOT_BYTES).map(|at| all.slice(at..at + BLOCK_BYTES));
            return run_reads.iter().try_for_each(|&RunRead { run, .. }| {
                harvest.borrow_mut().note(run, Ok(blocks.by_ref().take(run.count as usize).collect()))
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
    async fn retry_run(&self, run_read: &RunRead, start: u32, answer: &Answer) -> Result<Bytes, Failure> {
        if answer.peek().is_none() {
            let direct = pin!(
                answer.clone().map(|all| Ok(run_read.cut_from(&all.ok_or(Failure::OutOfReach)?, start)))
            );
            if let Ok(slots) =
                self.extent_reader.read_late(run_read.first, &run_read.piece_read, direct).await
            {
                return self.made_plain(run_read, slots).await;
            }
        }
        match answer.peek() {
            Some(Some(all)) => self.made_plain(run_read, run_read.cut_from(all, start)).await,
            _ => self.extent_reader.fetch(run_read.first, run_read.run.count, run_read.options).await,
        }
    }

    async fn made_plain(&self, run_read: &RunRead, slots: Bytes) -> Result<Bytes, Failure> {
        let RunRead { run, first, options, key, .. } = *run_read;
        if key.is_none() {
            // If it has been given signatures during the read, the slots may be from either layout.
            return if self.extent_reader.is_signed(first.extent()) { Err(Failure::Gone) } else { Ok(slots) };
        }
        let numbers = Vec::from_iter(first.slot()..first.slot() + run.count);
        Box::pin(self.extent_reader.made_plain(first.extent(), numbers, slots, options.class)).await
    }
}

/// What the slots of one run must be.
struct Wanted {
    blocks: Range<u64>,
    first_slot: u32,
    creator: VolumeId,
    key: Option<ExtentKey>,
}

/// Whether `all` is `count` intact slots, which say that they are the `wanted` blocks, and are signed if they should be.
/// It is one pass, so that each slot is brought into the processor's cache once.
fn are_blocks(all: &[u8], count: u32, wanted: &[Wanted]) -> bool {
    let mut slots = slot::scan(all);
    let is_run = |Wanted { blocks, first_slot, creator, key }: &Wanted| {
        let signer = key.map(Signer::new);
        blocks.clone().zip(*first_slot..).zip(&mut slots).all(|((block, number), slot)| {
            let record = || match &signer {
                None => Record::of(slot, *creator),
                Some(signer) => Record::tagged(&signer.plain_tag_of(number, *creator, slot)?, *creator),
            };
            slot::is_intact(slot) && record() == Some(Record::Block(block))
        })
    };
    all.len() == count as usize * SLOT_BYTES && wanted.iter().all(is_run)
}

impl RunRead {
    fn cut_from(&self, all: &Bytes, start: u32) -> Bytes {
        slot::slice(all, start, self.run.count)
    }
}

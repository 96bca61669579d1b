//! Reading: from blocks to runs of slots, from runs to pieces, and around pieces that fail.
//!
//! A healthy read goes to its slots' `home` by `fetch`, or by `gather` if it has many runs. At any trouble, `detour`
//! decides when to turn to the piece's `siblings` or its `stand_in`. If they fail too, `retry` starts it again.

mod ahead;
mod detour;
mod fetch;
mod gather;
mod heat;
mod home;
mod recovery;
mod retry;
mod rewarm;
mod siblings;
mod stand_in;
mod sweeps;

use std::ops::Range;
use std::rc::Rc;

pub use ahead::{MAX_BLOCKS_AHEAD, ReadAhead};
use bytes::Bytes;
use fetch::Failure;
pub use fetch::{ReadOptions, slices_of};
use heat::GRANULE_BLOCKS;
pub use heat::Sketch;
pub use retry::Retry;
pub use rewarm::keep_warm;
use smallvec::SmallVec;
use weir_core::slot::{BLOCK_BYTES, SLOT_BYTES};
use weir_wire::node::Class;

use crate::blocks::{BLOCK, ZEROS, blocks_of};
use crate::log::Record;
use crate::map::{Location, PageKey, page};
use crate::volume::{Caller, IoError, Parts, Volume};

/// So that a run of holes is one slice of [`ZEROS`].
const MAX_RUN_BLOCKS: u32 = (ZEROS.len() / BLOCK_BYTES) as u32;

/// Consecutive blocks that are in consecutive slots, or are all holes.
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

    /// What is left without its first `count` blocks, if anything.
    fn after(&self, count: u32) -> Option<Run> {
        (count < self.count).then(|| Run {
            block: self.block + u64::from(count),
            count: self.count - count,
            location: self.location.map(|first| first.plus(count)),
        })
    }
}

/// From the whole blocks that `range` touches, to just its bytes.
fn cut_to(range: &Range<u64>, mut parts: Parts) -> Parts {
    let last = parts.last_mut().expect("at least one block");
    last.truncate(last.len() - (range.end.next_multiple_of(BLOCK) - range.end) as usize);
    bytes::Buf::advance(&mut parts[0], (range.start % BLOCK) as usize);
    parts
}

impl Volume {
    pub async fn read(self: &Rc<Self>, range: Range<u64>, caller: &dyn Caller) -> Result<Parts, IoError> {
        let blocks = blocks_of(&range);
        // A sweep says nothing about what will be read again, so it must not push other data off flash.
        let sweep = self.follow_sweeps(&blocks);
        let is_sweep = sweep.is_some();
        if !is_sweep {
            self.shared.heat.borrow_mut().count_read(self.info.id, &blocks);
        }
        let early = match sweep.filter(|claim| !claim.is_empty()) {
            Some(claim) => Box::pin(self.take_early(claim)).await,
            None => None,
        };
        let parts = match early {
            Some(blocks) => cut_to(&range, blocks),
            None => self.read_range(range.clone(), !is_sweep, caller).await?,
        };
        let mut counters = self.cell.counters.borrow_mut();
        counters.client_reads += 1;
        counters.client_read_bytes += range.end - range.start;
        Ok(parts)
    }

    pub async fn read_range(
        &self,
        range: Range<u64>,
        may_promote: bool,
        caller: &dyn Caller,
    ) -> Result<Parts, IoError> {
        if range.is_empty() {
            return Ok(Parts::new());
        }
        let (blocks, mut retry) = (blocks_of(&range), Retry::default());
        loop {
            // The map is asked afresh: the blocks may have been cleaned or rewritten, and their extent deleted.
            let runs = self.runs_of(blocks.clone()).await?;
            match self.read_runs(&runs, may_promote).await {
                Ok(parts) => return Ok(cut_to(&range, parts)),
                Err((at, failure)) => Box::pin(retry.after(self, at, failure)).await?,
            }
            caller.check_waiting()?;
        }
    }

    async fn read_runs(&self, runs: &[Run], may_promote: bool) -> Result<Parts, (Location, Failure)> {
        if let [only] = *runs {
            return self.read_run(only, may_promote).await;
        }
        Box::pin(self.read_together(runs, may_promote)).await
    }

    async fn runs_of(&self, blocks: Range<u64>) -> Result<SmallVec<[Run; 2]>, IoError> {
        let mut runs: SmallVec<[Run; 2]> = SmallVec::new();
        for block in blocks {
            let location = self.locate(block).await?;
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

    async fn read_run(&self, run: Run, may_promote: bool) -> Result<Parts, (Location, Failure)> {
        let Some(first) = run.location else {
            return Ok(Parts::from_iter([Bytes::from_static(&ZEROS[..run.count as usize * BLOCK_BYTES])]));
        };
        let want = self.options_for(run.block, first, may_promote);
        let fetched = self.fetch(first, run.count, want).await;
        fetched.and_then(|slots| self.blocks_in(&slots, run)).map_err(|failure| (first, failure))
    }

    /// The last line of defence: each slot must say that it is the block that was wanted.
    fn blocks_in(&self, slots: &Bytes, run: Run) -> Result<Parts, Failure> {
        let block_in = |(block, slot): (u64, &[u8])| {
            if Record::of(slot, self.info.id) != Some(Record::Block(block)) {
                tracing::error!(volume = self.info.name, block, at = ?run.location, "a slot holds another block");
                return Err(Failure::Damaged);
            }
            Ok(slots.slice_ref(&slot[..BLOCK_BYTES]))
        };
        run.blocks().zip(slots.chunks(SLOT_BYTES)).map(block_in).collect()
    }

    /// Names the block's neighbours that one seek would also bring in.
    fn options_for(&self, block: u64, at: Location, may_promote: bool) -> ReadOptions {
        let mut want = ReadOptions::plain(Class::Client);
        if !may_promote {
            return want;
        }
        want.block = block;
        want.heat = self.shared.heat.borrow().of(self.info.id, block);
        if let Ok(Some(leaf)) = self.map.borrow().page(PageKey::Leaf(block / page::FANOUT)) {
            let first = (block % page::FANOUT / GRANULE_BLOCKS * GRANULE_BLOCKS) as usize;
            let granule = leaf[first..first + GRANULE_BLOCKS as usize].iter().flatten();
            granule
                .filter(|other| other.extent() == at.extent())
                .for_each(|other| want.add_neighbour(at, *other));
        }
        want
    }
}

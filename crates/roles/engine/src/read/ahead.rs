//! Reads ahead of sequential streams.
//!
//! A block that was read ahead is used only if the map still points to where it came from. The bytes there never
//! change, so it cannot be stale. It is handed out once: this is not a cache.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use weir_cache::volume::{ReadAheadHits, Streams, Stride};
use weir_core::slot::BLOCK_BYTES;
use weir_format::extent::Name;
use weir_format::protection::Plain;
use weir_host::Signal;

use super::harvest::Harvest;
use super::{Caching, Reader, Run};
use crate::blocks::Parts;
use crate::extents::Location;

/// This is 256 MiB.
const MAX_BLOCKS_AHEAD: usize = 1 << 16;
/// A spindle takes about this long to seek, and to transfer a block.
const SEEK: Duration = Duration::from_millis(8);
const TRANSFER: Duration = Duration::from_micros(23);
const MAX_PATIENCE: Duration = Duration::from_secs(2);

/// Bounds what all of a gateway's threads have read ahead.
#[derive(Clone)]
pub struct AheadBudget(Arc<Semaphore>);

impl Default for AheadBudget {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MAX_BLOCKS_AHEAD)))
    }
}

impl AheadBudget {
    /// A stream gets no more once it `holds` as much as is left. So streams end up with equal parts, and one is kept free.
    fn take(&self, blocks: u64, holds: u64) -> Option<OwnedSemaphorePermit> {
        let is_fair = holds < self.0.available_permits() as u64;
        is_fair.then(|| self.0.clone().try_acquire_many_owned(blocks as u32).ok())?
    }
}

pub type ReadAhead = RefCell<Streams<Rc<Window>>>;

pub struct Window {
    first_block: u64,
    /// This is `None` until the read has ended. It may have only the first few blocks, or none.
    blocks: RefCell<Option<Vec<Prefetched>>>,
    ended: Signal,
    _room: OwnedSemaphorePermit,
}

struct Prefetched {
    from: Option<Location>,
    /// This is empty once it has been handed out.
    data: Plain,
}

impl Reader {
    /// Notes a read, and reads ahead of it if it is part of a sequential stream. Returns `None` if it is not.
    pub(super) fn follow_streams(self: &Rc<Self>, blocks: &Range<u64>) -> Option<ReadAheadHits<Rc<Window>>> {
        let open = |ahead: Range<u64>, stride| {
            self.open_window(ahead.start..ahead.end.min(self.ownership.blocks()), stride)
        };
        self.read_ahead.borrow_mut().follow(blocks, self.ownership.cell.latency.last_reading(), open)
    }

    fn open_window(self: &Rc<Self>, blocks: Range<u64>, stride: Stride) -> Option<Rc<Window>> {
        if self.is_read_ahead_paused.get() {
            return None;
        }
        let count = blocks.end.checked_sub(blocks.start).filter(|&count| count > 0)?;
        let _room = self.blocks_ahead.take(count, stride.blocks_ahead)?;
        let window = Rc::new(Window {
            first_block: blocks.start,
            blocks: RefCell::new(None),
            ended: Signal::default(),
            _room,
        });
        let (reader, filled) = (self.clone(), window.clone());
        self.ownership.host.spawn(async move {
            let read = reader.prefetch(blocks, stride).await;
            filled.blocks.replace(Some(read.unwrap_or_default()));
            filled.ended.raise();
        });
        Some(window)
    }

    /// Reads blocks ahead. Errors are ignored, since the client's own read will meet them again.
    async fn prefetch(&self, blocks: Range<u64>, stride: Stride) -> Option<Vec<Prefetched>> {
        let mut prefetched = Vec::with_capacity((blocks.end - blocks.start) as usize);
        let leaves = self.map.pin(&blocks).await.ok()?;
        let mut runs = self.runs_of(blocks).await.ok()?;
        drop(leaves);
        runs.truncate(self.runs_within(&runs, stride.most_runs()));
        let stored: Vec<Run> = runs.iter().copied().filter(|run| run.location.is_some()).collect();
        let count: u64 = stored.iter().map(|run| u64::from(run.count)).sum();
        let caching = match stored.first() {
            Some(run) if self.promotes_stream(run.location, count) => self.count_window(&stored),
            _ => Caching::Ignore,
        };
        let mut harvest = RefCell::<Harvest>::default();
        // Runs that lie close together then go in one call, and each piece is read from front to back.
        let mut spans = self.spans_of(&stored, caching.options(), &harvest).await;
        spans.sort_unstable_by_key(|span| span.first);
        // A wide window queues behind the stream's own reads. To hedge it would only read its bytes again.
        let own_queue = SEEK * spans.len() as u32 + TRANSFER * (stride.blocks_ahead + count) as u32;
        let patience = if stride.is_wide { own_queue.min(MAX_PATIENCE) } else { Duration::ZERO };
        self.read_spans(spans, caching, patience, &harvest).await;
        if harvest.get_mut().take_setback().is_some() {
            return None;
        }
        let mut parts = harvest.into_inner().into_parts().into_iter();
        for run in runs {
            prefetched.extend((0..run.count).map(|nth| match run.location {
                Some(first) => Prefetched {
                    from: Some(first.plus(nth)),
                    data: parts.next().expect("a part for each slot"),
                },
                None => Prefetched { from: None, data: Plain::zeros(BLOCK_BYTES) },
            }));
        }
        Some(prefetched)
    }

    /// Returns how many of the first runs can be had for so many seeks. Those in one cold extent lie together, and share one.
    fn runs_within(&self, runs: &[Run], most_seeks: usize) -> usize {
        let (mut seeks, mut cold) = (0, BTreeSet::new());
        let is_within = |run: &&Run| {
            let home =
                run.location.and_then(|at| self.extent_reader.cold_home_of(Name::block(run.block, at)));
            seeks += usize::from(home.is_none_or(|extent| cold.insert(extent.id.number)));
            seeks <= most_seeks
        };
        if runs.len() <= most_seeks { runs.len() } else { runs.iter().take_while(is_within).count() }
    }

    /// Takes blocks that have been read ahead. Returns `None` if any of the blocks was not read after all, or has
    /// been rewritten or moved since.
    pub(super) async fn take_prefetched(&self, hits: ReadAheadHits<Rc<Window>>) -> Option<Parts> {
        let mut parts = Parts::new();
        for (share, window) in hits {
            if window.blocks.borrow().is_none() {
                let began = self.ownership.host.now();
                window.ended.until(|| window.blocks.borrow().is_some()).await;
                if self.ownership.host.now() - began >= SEEK {
                    self.read_ahead.borrow_mut().note_wait_for(share.start);
                }
            }
            let _leaves = self.map.pin(&share).await.ok()?;
            let (map, mut blocks) = (self.map.borrow(), window.blocks.borrow_mut());
            let within =
                (share.start - window.first_block) as usize..(share.end - window.first_block) as usize;
            parts.reserve(within.len());
            for (block, prefetched) in share.clone().zip(blocks.as_mut()?.get_mut(within)?) {
                if map.locate(block) != Ok(prefetched.from) || prefetched.data.is_empty() {
                    return None;
                }
                // A reader that is not aligned begins its next request in the last block of this one.
                let is_last = block + 1 == share.end;
                parts.push(if is_last {
                    prefetched.data.clone()
                } else {
                    std::mem::take(&mut prefetched.data)
                });
            }
        }
        Some(parts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn greedy_streams_get_equal_parts_of_the_budget_and_leave_one_for_a_newcomer() {
        let (budget, mut streams) = (AheadBudget::default(), [const { Vec::new() }; 7]);
        for turn in 0..700 {
            let held = &mut streams[turn % 7];
            held.extend(budget.take(1024, 1024 * held.len() as u64));
        }
        assert_eq!(streams.each_ref().map(Vec::len), [8; 7]);
        assert!(budget.take(8 * 1024, 0).is_some());
    }
}

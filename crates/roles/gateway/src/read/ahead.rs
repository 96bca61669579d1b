//! Reads ahead of sequential streams.
//!
//! A block that was read ahead is used only if the map still points to where it came from. The bytes there never
//! change, so it cannot be stale. It is handed out once: this is not a cache.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use tokio::sync::OwnedSemaphorePermit;
use weir_cache::volume::{ReadAheadHits, Streams, Stride};
use weir_core::slot::BLOCK_BYTES;
use weir_host::Signal;

use super::harvest::Harvest;
use super::{Caching, Reader, Run};
use crate::blocks::{Parts, ZEROS};
use crate::extents::Location;

/// This is 256 MiB, for all the volumes that share the budget.
pub const MAX_BLOCKS_AHEAD: usize = 1 << 16;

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
    data: Bytes,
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
        let count = blocks.end.checked_sub(blocks.start).filter(|&count| count > 0)?;
        let _room = self.blocks_ahead.clone().try_acquire_many_owned(count as u32).ok()?;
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
        let mut runs = self.runs_of(blocks).await.ok()?;
        runs.truncate(stride.most_runs);
        let stored: Vec<Run> = runs.iter().copied().filter(|run| run.location.is_some()).collect();
        let count = stored.iter().map(|run| u64::from(run.count)).sum();
        let caching = match stored.first() {
            Some(run) if self.promotes_stream(run.location, count) => self.count_window(&stored),
            _ => Caching::Ignore,
        };
        let mut harvest = RefCell::<Harvest>::default();
        self.read_runs(&stored, caching, &harvest).await;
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
                None => Prefetched { from: None, data: Bytes::from_static(&ZEROS[..BLOCK_BYTES]) },
            }));
        }
        Some(prefetched)
    }

    /// Takes blocks that have been read ahead. Returns `None` if any of the blocks was not read after all, or has
    /// been rewritten or moved since.
    pub(super) async fn take_prefetched(&self, hits: ReadAheadHits<Rc<Window>>) -> Option<Parts> {
        let mut parts = Parts::new();
        for (share, window) in hits {
            window.ended.until(|| window.blocks.borrow().is_some()).await;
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

//! Handles writes that begin or end within a block, and reads of the blocks that they leave partial.
//!
//! If the rest of such a block is known without a read, the block is logged whole. Otherwise only the bytes that
//! were written are logged. They then lie in memory [over the old block](crate::map::PartialBlocks), until later
//! writes complete it, as most often happens, or it is [filled out](super::fill_out). Only when that memory is [used
//! up](super::partial_budget) does a write wait for the rest of its blocks to be read. If that rest is lost,
//! the budget is overdrawn, since a guest could otherwise never replace the block sector by sector.
//!
//! Whoever logs bytes that it was not given holds an exclusive lock, from when it reads them until they are in the
//! map.

use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use futures::future::try_join;

use super::Volume;
use super::range_locks::RangeLock;
use crate::blocks::{BLOCK, Parts, blocks_of};
use crate::caller::Caller;
use crate::error::IoError;
use crate::log::Need;
use crate::map::Overlay;
use crate::read::Caching;

/// Returns the bytes of its first block before `range`, and those of its last block after it.
fn gaps_around(range: &Range<u64>) -> [Range<u64>; 2] {
    [range.start / BLOCK * BLOCK..range.start, range.end..range.end.next_multiple_of(BLOCK)]
}

impl Volume {
    pub(super) async fn write_unaligned(
        &self,
        range: Range<u64>,
        data: &Bytes,
        caller: &Rc<dyn Caller>,
    ) -> Result<(), IoError> {
        let blocks = blocks_of(&range);
        if let Some(lock) = self.locks.try_exclusive(blocks.clone()) {
            return self.write_exclusively(range, data, Need::Overwrite, caller, lock).await;
        }
        // Other writes to these blocks are in flight, as in a sequential stream. A partial record need not wait for them.
        let reservation = self.reserve_partial(&range);
        let lock = self.lock(blocks, reservation.is_none(), caller).await?;
        match reservation {
            Some(_reservation) => self.log_write(range, data.clone(), Need::Overwrite, caller).await,
            None => self.write_exclusively(range, data, Need::Overwrite, caller, lock).await,
        }
    }

    /// Logs a write with as much of the rest of its blocks as is known. `lock` is an exclusive one on those blocks.
    pub(super) async fn write_exclusively(
        &self,
        range: Range<u64>,
        data: &Bytes,
        need: Need,
        caller: &Rc<dyn Caller>,
        lock: RangeLock,
    ) -> Result<(), IoError> {
        // To complete the block would take new room, which the cell may lack.
        if self.rewrites_own_fragment(&range) && self.need_of(&blocks_of(&range)) != Some(Need::Overwrite) {
            lock.downgrade();
            return self.log_write(range, data.clone(), need, caller).await;
        }
        let extended = |[before, after]: &[Vec<u8>; 2]| {
            range.start - before.len() as u64..range.end + after.len() as u64
        };
        let mut edges = gaps_around(&range).map(|gap| self.known_bytes(gap).unwrap_or_default());
        let mut reservation = self.reserve_partial(&extended(&edges));
        if reservation.is_none() {
            self.ownership.cell.counters.borrow_mut().read_modify_writes += 1;
            let [before, after] = gaps_around(&range).map(|gap| self.read_gap(gap, &**caller));
            match try_join(before, after).await {
                Err(lost @ IoError::Unreadable) => {
                    reservation = Some(self.overdraw_partial(&extended(&edges)).ok_or(lost)?)
                }
                read => edges = read?.into(),
            }
        }
        let data = match &edges {
            [before, after] if before.is_empty() && after.is_empty() => {
                lock.downgrade();
                data.clone()
            }
            [before, after] => [before, &data[..], after].concat().into(),
        };
        let _until_logged = reservation;
        self.log_write(extended(&edges), data, need, caller).await
    }

    /// Returns these bytes of one block, if that takes no read. Those of the last block that lie past the volume's end are zeros.
    pub(super) fn known_bytes(&self, range: Range<u64>) -> Option<Vec<u8>> {
        let (block, map) = (range.start / BLOCK, self.map.borrow());
        let overlay = map.partial().overlay(range);
        let uncovered = overlay.uncovered();
        let size_bytes = self.ownership.limits.size_bytes();
        let is_past_the_end = block * BLOCK < size_bytes && size_bytes <= uncovered.start;
        let is_zeros = || map.locate(block) == Ok(None) && !self.may_lack_source(block);
        (uncovered.is_empty() || is_past_the_end || is_zeros()).then(|| overlay.lay_over_hole().concat())
    }

    async fn read_gap(&self, gap: Range<u64>, caller: &dyn Caller) -> Result<Vec<u8>, IoError> {
        if let Some(known) = self.known_bytes(gap.clone()) {
            return Ok(known);
        }
        if self.may_lack_source(gap.start / BLOCK)
            && let Some(bytes) = Box::pin(self.read_over_source(gap.clone(), caller)).await?
        {
            return Ok(bytes);
        }
        let overlay = self.map.borrow().partial().overlay(gap);
        let underneath =
            Box::pin(self.reader.read_range(overlay.uncovered(), Caching::Ignore, caller)).await?;
        Ok(overlay.lay_over(underneath).concat())
    }

    /// Returns the fragments that a read of `range` must lay over what it finds, if there are any.
    ///
    /// They must be taken before the blocks are looked up. A block that is filled out in between then has the same bytes
    /// twice, whereas in the other order it would have them in neither.
    pub(super) fn overlay_for(&self, range: &Range<u64>) -> Option<Overlay> {
        let map = self.map.borrow();
        (!map.partial().is_empty())
            .then(|| map.partial().overlay(range.clone()))
            .filter(|found| !found.is_empty())
    }

    pub(super) async fn read_overlaid(
        &self,
        overlay: Overlay,
        caller: &dyn Caller,
    ) -> Result<Parts, IoError> {
        let underneath = match overlay.uncovered() {
            uncovered if uncovered.is_empty() => Parts::new(),
            uncovered => self.reader.read(uncovered, caller).await?,
        };
        Ok(overlay.lay_over(underneath))
    }
}

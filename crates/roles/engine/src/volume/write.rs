//! Carries out writes, zeroings and trims. It turns bytes into records, and enters acknowledged records in the map.
//!
//! A write waits for no read, of data or of the map, with two exceptions. It waits if too many blocks or fragments
//! are pending. And when the cell is short of room, it reads what it takes to find out whether it is an overwrite.

use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use weir_cache::volume::{GRANULE_BLOCKS, heat_to_write};
use weir_core::slot::{self, SLOT_BYTES};
use weir_core::{ExtentNumber, Heat};
use weir_format::extent::Name;
use weir_format::protection::Plain;
use weir_format::record::{MAX_TRIM_BLOCKS, Record};

use super::Volume;
use super::range_locks::RangeLock;
use crate::blocks::{BLOCK, blocks_of, cut_at_multiples};
use crate::caller::Caller;
use crate::error::IoError;
use crate::extents::Location;
use crate::log::{AppendError, Need};
use crate::map::leaves_of;

/// With this many blocks waiting for their leaves, a write waits for its own leaves to be read.
const MAX_DEFERRED_BLOCKS: usize = 1 << 14;
/// Trimmed blocks count towards a checkpoint, so that one is due once 4 GiB have been trimmed.
const TRIMMED_BLOCKS_PER_RECORD: usize = 64;
/// A trim of shared blocks waits no longer than this for room that keeps coming and going.
const LONGEST_WAIT_FOR_ROOM: Duration = Duration::from_secs(60);
const LOOK_FOR_ROOM_EVERY: Duration = Duration::from_millis(50);

impl Volume {
    pub(super) async fn write(
        &self,
        range: Range<u64>,
        data: &Bytes,
        caller: &Rc<dyn Caller>,
    ) -> Result<(), IoError> {
        if range.start.is_multiple_of(BLOCK) && range.end.is_multiple_of(BLOCK) {
            let _locked = self.lock(blocks_of(&range), false, caller).await?;
            self.log_write(range, data.clone(), Need::Overwrite, caller).await?;
        } else {
            Box::pin(self.write_unaligned(range, data, caller)).await?;
        }
        self.count_write(data.len() as u64);
        Ok(())
    }

    pub(super) fn count_write(&self, bytes: u64) {
        self.scheduler.note_written(bytes.div_ceil(BLOCK) as u32);
        let mut counters = self.ownership.cell.counters.borrow_mut();
        counters.client_writes += 1;
        counters.client_written_bytes += bytes;
    }

    pub(super) async fn lock(
        &self,
        blocks: Range<u64>,
        is_exclusive: bool,
        caller: &Rc<dyn Caller>,
    ) -> Result<RangeLock, IoError> {
        self.wait_for(self.locks.enqueue(blocks, is_exclusive), &**caller).await
    }

    /// Logs a record for each block, or part of one, in the range. The caller has locked the blocks. An overwrite is
    /// treated as new blocks if it turns out to have any.
    pub(super) async fn log_write(
        &self,
        range: Range<u64>,
        data: Bytes,
        need: Need,
        caller: &Rc<dyn Caller>,
    ) -> Result<(), IoError> {
        let (volume, blocks) = (self.ownership.info.id, blocks_of(&range));
        let is_rewrite = self.rewrites_own_fragment(&range);
        let mut slots = BytesMut::with_capacity((blocks.end - blocks.start) as usize * SLOT_BYTES);
        let slots = self.ownership.host.offload_if_large(data.len(), move || {
            for bytes in cut_at_multiples(range.clone(), BLOCK) {
                let data = &data[(bytes.start - range.start) as usize..(bytes.end - range.start) as usize];
                Record::writing(bytes).push(&mut slots, volume, data);
            }
            slots.freeze()
        });
        let slots = slots.await;
        self.log.note_client_write();
        match need {
            Need::Overwrite if !is_rewrite => self.log_overwrite(blocks, slots, caller).await,
            need => Ok(self.append(blocks, slots, need, caller).await?),
        }
    }

    /// Appends one slot for each of the blocks, as new blocks if they turn out to have any.
    pub(super) async fn log_overwrite(
        &self,
        mut blocks: Range<u64>,
        mut slots: Bytes,
        caller: &Rc<dyn Caller>,
    ) -> Result<(), IoError> {
        if let Some(need) = self.need_of(&blocks).filter(|_| !self.extents.is_swollen()) {
            match self.append_what_fits(&mut blocks, &mut slots, need.unweighed(), caller).await {
                Err(cause) if self.is_to_be_weighed(need, cause) => {}
                outcome => return outcome,
            }
        }
        Box::pin(self.append_once_need_is_known(blocks, slots, caller)).await
    }

    /// Returns what a write of these blocks asks of the cell's space, unless that depends on a leaf that is missing. To
    /// overwrite a block that a snapshot shares frees nothing, so it counts as a new block.
    pub(super) fn need_of(&self, blocks: &Range<u64>) -> Option<Need> {
        let map = self.map.borrow();
        let keeps = |extent| self.extents.keeps(extent);
        let grows = blocks
            .clone()
            .try_fold(false, |grows, block| Some(grows | !map.has_own_room(block, keeps).ok()?))?;
        Some(if grows { Need::NewBlocks } else { Need::Overwrite })
    }

    /// Whether a write of these bytes leaves their block partial, and takes no more room than its fragments have.
    pub(super) fn rewrites_own_fragment(&self, range: &Range<u64>) -> bool {
        range.end - range.start < BLOCK
            && self.map.borrow().partial().own_origin_of(range, |extent| self.extents.keeps(extent)).is_some()
    }

    /// Appends blocks whose leaves are not in memory, or that must be [weighed](super::weighing). While the cell has room for anything, it does not matter
    /// whether the blocks are new. Otherwise, or if the cell fills up before they are logged, their leaves are read
    /// to find out, since overwrites are not to be refused.
    async fn append_once_need_is_known(
        &self,
        mut blocks: Range<u64>,
        mut slots: Bytes,
        caller: &Rc<dyn Caller>,
    ) -> Result<(), IoError> {
        if self.ownership.has_ample_room() && self.map.borrow().deferred_blocks() < MAX_DEFERRED_BLOCKS {
            match self.append_what_fits(&mut blocks, &mut slots, Need::NewBlocks, caller).await {
                Err(IoError::NoSpace) => {}
                outcome => return outcome,
            }
        }
        let _pin = self.map.pin(&blocks).await?;
        if self.need_of(&blocks) == Some(Need::Overwrite) && !self.extents.is_swollen() {
            match self.append_what_fits(&mut blocks, &mut slots, Need::UnweighedOverwrite, caller).await {
                Err(cause) if self.is_to_be_weighed(Need::Overwrite, cause) => {}
                outcome => return outcome,
            }
        }
        let need = match self.need_of(&blocks).expect("the leaves are pinned") {
            Need::Overwrite => self.weigh(&blocks, slots.clone(), &**caller).await?,
            need => need,
        };
        Ok(self.append(blocks, slots, need, caller).await?)
    }

    /// After a failure, it leaves the blocks and the slots that are not known to be in the log.
    async fn append_what_fits(
        &self,
        blocks: &mut Range<u64>,
        slots: &mut Bytes,
        need: Need,
        caller: &Rc<dyn Caller>,
    ) -> Result<(), IoError> {
        let appended = self.append(blocks.clone(), slots.clone(), need, caller).await;
        appended.map_err(|AppendError { cause, failed_slots }| {
            blocks.start = blocks.end - u64::from(failed_slots);
            *slots = slot::slice(slots, slot::count(slots) - failed_slots, failed_slots);
            cause
        })
    }

    /// Appends one slot for each of the blocks.
    pub(super) async fn append(
        &self,
        blocks: Range<u64>,
        slots: Bytes,
        need: Need,
        caller: &Rc<dyn Caller>,
    ) -> Result<(), AppendError> {
        let is_stream = self.log.is_stream();
        let mut of_granule = Heat::COLD;
        let read_heats = blocks.clone().map(|block| {
            if block == blocks.start || block.is_multiple_of(GRANULE_BLOCKS) {
                of_granule = self.reader.heat_of(block);
            }
            of_granule
        });
        let heat_of = |(read_heat, slot)| match Record::of(slot, self.ownership.info.id) {
            Some(Record::Block(_)) => match heat_to_write(read_heat, &blocks) {
                // Flash is all that limits a stream, and could cache only a small part of it anyway.
                Heat::BULK if is_stream => Heat::COLD,
                heat => heat,
            },
            // A part of a block is served from memory, so its slot is never read.
            _ => Heat::COLD,
        };
        let heat = read_heats.zip(slots.chunks(SLOT_BYTES)).map(heat_of).collect();
        self.log.append(slots, heat, need, Some(caller.clone())).await.map(drop)
    }

    /// The range is no longer than [`ZEROS`].
    pub(super) async fn write_zeros(
        &self,
        range: Range<u64>,
        caller: &Rc<dyn Caller>,
    ) -> Result<(), IoError> {
        self.write(range.clone(), &zeros_for(&range), caller).await
    }

    pub(super) async fn trim(&self, range: Range<u64>, caller: &Rc<dyn Caller>) -> Result<(), IoError> {
        let inner_start = range.start.next_multiple_of(BLOCK).min(range.end);
        let inner_end = (range.end / BLOCK * BLOCK).max(inner_start);
        for edge in [range.start..inner_start, inner_end..range.end] {
            if !edge.is_empty() {
                self.trim_part_of_block(edge, caller).await?;
            }
        }
        for blocks in cut_at_multiples(inner_start / BLOCK..inner_end / BLOCK, MAX_TRIM_BLOCKS) {
            self.trim_blocks(blocks, caller).await?;
        }
        Ok(())
    }

    /// Writes zeros to a part of a block, unless the block is a hole. A trim must never allocate one. If a snapshot
    /// shares the block, this is its first overwrite.
    async fn trim_part_of_block(&self, range: Range<u64>, caller: &Rc<dyn Caller>) -> Result<(), IoError> {
        let blocks = blocks_of(&range);
        let _pin = self.map.pin(&blocks).await?;
        let lock = self.lock(blocks.clone(), true, caller).await?;
        if self.map.borrow().is_allocated(blocks.start) == Ok(false) {
            return self.trim_holes(blocks, caller).await;
        }
        let grows = self.need_of(&blocks) == Some(Need::NewBlocks) && !self.rewrites_own_fragment(&range);
        let need = if grows { Need::NewBlocks } else { Need::Trim };
        self.write_exclusively(range.clone(), &zeros_for(&range), need, caller, lock).await
    }

    async fn trim_blocks(&self, blocks: Range<u64>, caller: &Rc<dyn Caller>) -> Result<(), IoError> {
        let _permit = match leaves_of(&blocks).count() as u32 {
            1 => None,
            leaves => {
                Some(caller.while_waiting(&self.ownership.host, pin!(self.wait_for_long_trim(leaves))).await?)
            }
        };
        let _pin = self.map.pin(&blocks).await?;
        let _locked = self.lock(blocks.clone(), false, caller).await?;
        match self.need_of_trim(&blocks) {
            Some(Need::SharedTrim) => self.trim_shared_blocks(blocks, caller).await,
            Some(need) => self.log_trim(blocks, need, caller).await,
            None => self.trim_holes(blocks, caller).await,
        }
    }

    /// Such a trim takes room, so it stops as soon as that is scarce. But it is refused only if that lasts.
    async fn trim_shared_blocks(&self, blocks: Range<u64>, caller: &Rc<dyn Caller>) -> Result<(), IoError> {
        let (host, cell) = (&self.ownership.host, &self.ownership.cell);
        let began = host.now();
        let may_wait =
            |since| cell.was_briefly_scarce_since(since) && host.now() - began < LONGEST_WAIT_FOR_ROOM;
        loop {
            let room = async {
                while self.ownership.refuses_shared_trims() && may_wait(began) {
                    host.sleep(LOOK_FOR_ROOM_EVERY).await;
                }
            };
            caller.while_waiting(host, pin!(room)).await?;
            // It then asks the controller, since what the gateway has heard may be out of date.
            let need = if self.ownership.refuses_shared_trims() { Need::NewBlocks } else { Need::SharedTrim };
            let tried_at = host.now();
            match self.log_trim(blocks.clone(), need, caller).await {
                Err(IoError::NoSpace) if may_wait(tried_at) => {}
                outcome => return outcome,
            }
        }
    }

    /// Returns what a trim of these blocks asks of the cell's space, unless they are all holes. Their leaves must be
    /// pinned.
    fn need_of_trim(&self, blocks: &Range<u64>) -> Option<Need> {
        let (map, keeps) = (self.map.borrow(), |extent| self.extents.keeps(extent));
        let mapped = map.mapped_among(blocks);
        let is_lost = |block| map.locate(block).is_ok_and(|at| at.is_some_and(Location::is_lost));
        let is_own = |&block: &u64| map.has_own_room(block, keeps) == Ok(true) || is_lost(block);
        match () {
            _ if map.partial().first_among(blocks).is_some() || mapped.iter().any(is_own) => Some(Need::Trim),
            _ if mapped.is_empty() => None,
            _ => Some(Need::SharedTrim),
        }
    }

    /// Trims blocks that are holes already. That changes nothing, but like any other write it is answered only after
    /// all that is in the log ahead of it. Some of that may be from a connection that its client has given up, and
    /// must not become visible later.
    async fn trim_holes(&self, blocks: Range<u64>, caller: &Rc<dyn Caller>) -> Result<(), IoError> {
        if self.log.is_quiet() { Ok(()) } else { self.log_trim(blocks, Need::Trim, caller).await }
    }

    /// Logs a trim. The caller has locked the blocks, and pinned their leaves.
    async fn log_trim(&self, blocks: Range<u64>, need: Need, caller: &Rc<dyn Caller>) -> Result<(), IoError> {
        let mut slot = BytesMut::with_capacity(SLOT_BYTES);
        Record::Trim(blocks).push(&mut slot, self.ownership.info.id, &[]);
        self.log.note_client_write();
        self.log.append(slot.freeze(), Vec::new(), need, Some(caller.clone())).await?;
        self.keeper.wake();
        Ok(())
    }

    /// Makes holes of these blocks. Their leaves must be pinned.
    pub(super) fn unmap(&self, blocks: &Range<u64>) {
        self.map.borrow_mut().partial_mut().forget(blocks);
        let mapped = self.map.borrow().mapped_among(blocks);
        self.checkpointer.note_trim(blocks.start);
        self.checkpointer.note_records((mapped.len() / TRIMMED_BLOCKS_PER_RECORD) as u32);
        for block in mapped {
            let old = self.map.borrow_mut().set(block, None);
            old.inspect(|&old| self.note_dead(block, old, false));
        }
    }

    /// Frees the flash of a block's `old` version, and counts it as garbage. One look at the index serves both.
    pub(super) fn note_dead(&self, block: u64, old: Location, is_rewritten: bool) {
        let stored_bytes = self.reader.invalidate(block, old, is_rewritten);
        self.accounting.note_dead(Name::block(block, old), stored_bytes);
    }

    /// Enters acknowledged records in the map. `heat` may be empty.
    pub(super) fn apply(&self, slots: &[u8], first: Location, heat: &[Heat]) {
        for (index, slot) in slots.chunks(SLOT_BYTES).enumerate() {
            match Record::of(slot, self.ownership.info.id) {
                Some(Record::Block(block)) => {
                    let old = self.map.borrow_mut().set_or_defer(block, first.plus(index as u32));
                    self.reader.note_written(block, first.plus(index as u32), slot);
                    match old {
                        // Records that are replayed come without heat. Their old versions were invalidated long ago.
                        Some(old) if heat.is_empty() => {
                            self.accounting.note_dead(Name::block(block, old), None)
                        }
                        Some(old) => self.note_dead(block, old, true),
                        None => {}
                    }
                }
                Some(Record::Partial(bytes)) => self.apply_partial(&bytes, slot, first.extent()),
                Some(Record::Trim(blocks)) => self.unmap(&blocks),
                Some(Record::Pages | Record::Summary) | None => continue,
            }
            self.checkpointer.note_records(1);
        }
        self.map.merge_soon();
    }

    pub(super) fn apply_partial(&self, bytes: &Range<u64>, slot: &[u8], extent: ExtentNumber) {
        let (data, now) = (&slot[..(bytes.end - bytes.start) as usize], self.ownership.host.now());
        let mut map = self.map.borrow_mut();
        let origin = map.partial().origin_after(bytes, extent, |extent| self.extents.keeps(extent));
        map.partial_mut().write(bytes.start, data, now, origin);
    }
}

fn zeros_for(range: &Range<u64>) -> Bytes {
    Plain::zeros((range.end - range.start) as usize).into()
}

//! Writes, zeros and trims: from bytes to records, and from acknowledged records to the map.

use std::ops::Range;
use std::rc::Rc;

use bytes::{Bytes, BytesMut};
use weir_core::Heat;
use weir_core::slot::{BLOCK_BYTES, SLOT_BYTES};
use weir_host::MAX_INLINE_BYTES;

use super::Volume;
use super::range_locks::Place;
use crate::blocks::{BLOCK, ZEROS, blocks_of, cut_at_multiples};
use crate::caller::Caller;
use crate::error::IoError;
use crate::extents::Location;
use crate::log::{MAX_TRIM_BLOCKS, Need, Record};

impl Volume {
    pub(super) async fn write(
        self: &Rc<Self>,
        range: Range<u64>,
        data: &Bytes,
        caller: &Rc<dyn Caller>,
    ) -> Result<(), IoError> {
        let blocks = blocks_of(&range);
        if range.start.is_multiple_of(BLOCK) && range.end.is_multiple_of(BLOCK) {
            let place = self.locks.line_up(blocks.clone(), false);
            // A large write is turned into slots on another thread. Later ones to its blocks must not overtake it.
            let leads = data.len() > MAX_INLINE_BYTES;
            if leads {
                place.set_leading(true);
            }
            let locked = self.wait_for(place, &**caller).await?;
            self.write_blocks(blocks, data, Need::Overwrite, caller, leads.then_some(&locked)).await?;
        } else {
            let _locked = self.lock(blocks, true, caller).await?;
            Box::pin(self.patch(range, data, Need::Overwrite, caller)).await?;
        }
        let mut counters = self.ownership.cell.counters.borrow_mut();
        counters.client_writes += 1;
        counters.client_written_bytes += data.len() as u64;
        Ok(())
    }

    async fn lock(
        &self,
        blocks: Range<u64>,
        is_exclusive: bool,
        caller: &Rc<dyn Caller>,
    ) -> Result<Place, IoError> {
        self.wait_for(self.locks.line_up(blocks, is_exclusive), &**caller).await
    }

    /// Fills a write out to whole blocks with what is there now. The caller has locked them.
    async fn patch(
        self: &Rc<Self>,
        range: Range<u64>,
        data: &[u8],
        need: Need,
        caller: &Rc<dyn Caller>,
    ) -> Result<(), IoError> {
        let blocks = blocks_of(&range);
        let before = self.reader.read_range(blocks.start * BLOCK..range.start, false, &**caller);
        let after = self.reader.read_range(range.end..blocks.end * BLOCK, false, &**caller);
        let (before, after) = futures::future::try_join(before, after).await?;
        self.write_blocks(
            blocks,
            &[&before.concat(), data, &after.concat()].concat().into(),
            need,
            caller,
            None,
        )
        .await
    }

    async fn write_blocks(
        &self,
        blocks: Range<u64>,
        data: &Bytes,
        mut need: Need,
        caller: &Rc<dyn Caller>,
        leading: Option<&Place>,
    ) -> Result<(), IoError> {
        let _pin = self.map.pin(&blocks).await?;
        if need == Need::Overwrite && blocks.clone().any(|block| self.map.borrow().locate(block) == Ok(None))
        {
            need = Need::NewBlocks;
        }
        let volume = self.ownership.info.id;
        let mut slots = BytesMut::with_capacity(data.len() / BLOCK_BYTES * SLOT_BYTES);
        let (numbers, data) = (blocks.clone(), data.clone());
        let slots = self.ownership.host.pass_over(data.len(), move || {
            for (block, data) in numbers.zip(data.chunks(BLOCK_BYTES)) {
                Record::Block(block).push(&mut slots, volume, data);
            }
            slots
        });
        let slots = slots.await;
        if let Some(place) = leading {
            place.set_leading(false);
        }
        let heat = self.reader.heat_of_each(blocks);
        self.log.append(slots.freeze(), heat, need, Some(caller.clone())).await.map(drop)
    }

    pub(super) async fn write_zeros(
        self: &Rc<Self>,
        range: Range<u64>,
        caller: &Rc<dyn Caller>,
    ) -> Result<(), IoError> {
        for part in cut_at_multiples(range, ZEROS.len() as u64) {
            self.write(part.clone(), &Bytes::from_static(&ZEROS[..(part.end - part.start) as usize]), caller)
                .await?;
        }
        Ok(())
    }

    pub(super) async fn trim(
        self: &Rc<Self>,
        range: Range<u64>,
        caller: &Rc<dyn Caller>,
    ) -> Result<(), IoError> {
        let inner_start = range.start.next_multiple_of(BLOCK).min(range.end);
        let inner_end = (range.end / BLOCK * BLOCK).max(inner_start);
        for edge in
            [range.start..inner_start, inner_end..range.end].into_iter().filter(|edge| !edge.is_empty())
        {
            let _locked = self.lock(blocks_of(&edge), true, caller).await?;
            if self.map.locate(edge.start / BLOCK).await?.is_some() {
                self.patch(edge.clone(), &ZEROS[..(edge.end - edge.start) as usize], Need::Trim, caller)
                    .await?;
            }
        }
        for blocks in cut_at_multiples(inner_start / BLOCK..inner_end / BLOCK, MAX_TRIM_BLOCKS) {
            let _locked = self.lock(blocks.clone(), false, caller).await?;
            let _pin = self.map.pin(&blocks).await?;
            // With writes in flight it must be logged anyway: one of them may be from an abandoned connection.
            if self.map.borrow().mapped_among(&blocks).is_empty() && self.log.is_quiet() {
                continue;
            }
            let mut slot = BytesMut::with_capacity(SLOT_BYTES);
            Record::Trim(blocks).push(&mut slot, self.ownership.info.id, &[]);
            self.log.append(slot.freeze(), Vec::new(), Need::Trim, Some(caller.clone())).await?;
            self.collector.wake();
        }
        Ok(())
    }

    /// Their leaves must be pinned.
    pub(super) fn unmap(&self, blocks: &Range<u64>) {
        let mapped = self.map.borrow().mapped_among(blocks);
        for block in mapped {
            let old = self.map.borrow_mut().set(block, None);
            if let Some(old) = old.filter(|_| self.reader.heat_of(block) > Heat::COLD) {
                self.extent_reader.cool(old);
            }
        }
    }

    /// Enters acknowledged records in the map. Their leaves are pinned. `heat` may be empty.
    pub(super) fn apply(&self, slots: &[u8], first: Location, heat: &[Heat]) {
        for (index, slot) in slots.chunks(SLOT_BYTES).enumerate() {
            match Record::of(slot, self.ownership.info.id) {
                Some(Record::Block(block)) => {
                    let old = self.map.borrow_mut().set(block, Some(first.plus(index as u32)));
                    if let Some(old) = old.filter(|_| heat.get(index).is_some_and(|&heat| heat > Heat::COLD))
                    {
                        self.extent_reader.cool(old);
                    }
                }
                Some(Record::Trim(blocks)) => self.unmap(&blocks),
                Some(Record::Pages | Record::Summary) | None => continue,
            }
            self.checkpointer.note_record();
        }
    }
}

//! Writes, zeros and trims: from bytes to records, and from acknowledged records to the map.

use std::ops::Range;
use std::rc::Rc;

use bytes::{Bytes, BytesMut};
use weir_core::Heat;
use weir_core::slot::{BLOCK_BYTES, SLOT_BYTES};
use weir_host::MAX_INLINE_BYTES;

use super::range_locks::Place;
use super::{Caller, IoError, Volume};
use crate::blocks::{BLOCK, ZEROS, blocks_of, cut_at_multiples};
use crate::log::{MAX_TRIM_BLOCKS, Need, Record};
use crate::map::{Location, PageKey, leaves_of, page};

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
        let mut counters = self.cell.counters.borrow_mut();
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
        let before = self.read_range(blocks.start * BLOCK..range.start, false, &**caller);
        let after = self.read_range(range.end..blocks.end * BLOCK, false, &**caller);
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
        let _hold = self.hold(&blocks).await?;
        if need == Need::Overwrite && blocks.clone().any(|block| self.map.borrow().locate(block) == Ok(None))
        {
            need = Need::NewBlocks;
        }
        let volume = self.info.id;
        let mut slots = BytesMut::with_capacity(data.len() / BLOCK_BYTES * SLOT_BYTES);
        let (numbers, data) = (blocks.clone(), data.clone());
        let slots = self.host().pass_over(data.len(), move || {
            for (block, data) in numbers.zip(data.chunks(BLOCK_BYTES)) {
                Record::Block(block).push(&mut slots, volume, data);
            }
            slots
        });
        let slots = slots.await;
        if let Some(place) = leading {
            place.set_leading(false);
        }
        let heat = self.shared.heat.borrow().of_each(self.info.id, blocks);
        self.written_at.set(self.host().now());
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
            if self.locate(edge.start / BLOCK).await?.is_some() {
                self.patch(edge.clone(), &ZEROS[..(edge.end - edge.start) as usize], Need::Trim, caller)
                    .await?;
            }
        }
        for blocks in cut_at_multiples(inner_start / BLOCK..inner_end / BLOCK, MAX_TRIM_BLOCKS) {
            let _locked = self.lock(blocks.clone(), false, caller).await?;
            let _hold = self.hold(&blocks).await?;
            // With writes in flight it must be logged anyway: one of them may be from an abandoned connection.
            if self.mapped_blocks(&blocks).is_empty() && self.log.is_quiet() {
                continue;
            }
            let mut slot = BytesMut::with_capacity(SLOT_BYTES);
            Record::Trim(blocks).push(&mut slot, self.info.id, &[]);
            self.written_at.set(self.host().now());
            self.log.append(slot.freeze(), Vec::new(), Need::Trim, Some(caller.clone())).await?;
            self.upkeep.stir();
        }
        Ok(())
    }

    /// Their leaves must be held.
    fn mapped_blocks(&self, blocks: &Range<u64>) -> Vec<u64> {
        let map = self.map.borrow();
        let leaves = leaves_of(blocks).filter(|&leaf| map.page(PageKey::Leaf(leaf)) != Ok(None));
        let candidates = leaves.flat_map(|leaf| leaf * page::FANOUT..(leaf + 1) * page::FANOUT);
        candidates.filter(|block| blocks.contains(block) && map.locate(*block) != Ok(None)).collect()
    }

    /// Their leaves must be held.
    pub(super) fn unmap(&self, blocks: &Range<u64>) {
        for block in self.mapped_blocks(blocks) {
            let old = self.map.borrow_mut().set(block, None);
            if let Some(old) = old.filter(|_| self.shared.heat.borrow().of(self.info.id, block) > Heat::COLD)
            {
                self.cool(old);
            }
        }
    }

    /// Enters acknowledged records in the map. Their leaves are held. `heat` may be empty.
    pub fn apply(&self, slots: &[u8], first: Location, heat: &[Heat]) {
        for (index, slot) in slots.chunks(SLOT_BYTES).enumerate() {
            match Record::of(slot, self.info.id) {
                Some(Record::Block(block)) => {
                    let old = self.map.borrow_mut().set(block, Some(first.plus(index as u32)));
                    if let Some(old) = old.filter(|_| heat.get(index).is_some_and(|&heat| heat > Heat::COLD))
                    {
                        self.cool(old);
                    }
                }
                Some(Record::Trim(blocks)) => self.unmap(&blocks),
                Some(Record::Pages | Record::Summary) | None => continue,
            }
            self.upkeep.note_record();
        }
    }
}

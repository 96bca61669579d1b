//! Writes reserved runs to flash. Nobody waits for this but a reader of those slots.
//!
//! Neighbouring slots share a page, so a write first reads the part of its first and last page that belongs to
//! another slot. One batch is written at a time, so that no two writes change the same page. Nothing is synced: a
//! write that is lost or torn leaves slots that fail their checksums.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use futures::future::{join_all, try_join};
use weir_cache::Run;
use weir_wire::node::Class;

use super::Shard;
use super::layout::PAGE;

/// Up to this size, one read of all the pages costs less than a read of each end.
const MAX_READ_WHOLE_BYTES: u64 = 4 * PAGE;

impl Shard {
    pub(super) async fn write_for_ever(&self) {
        loop {
            self.more_unwritten.until(|| !self.unwritten.borrow().is_empty()).await;
            let batch = self.unwritten.take();
            let parts = self.parts_to_write(&batch);
            let adjacent = parts.chunk_by(|(one, _), (next, _)| one.address + one.slots == next.address);
            self.is_writing.set(true);
            let is_written =
                join_all(adjacent.map(|parts| self.write(parts))).await.iter().all(Result::is_ok);
            batch.into_iter().for_each(|(run, _)| self.cache.borrow_mut().filled(run, is_written));
            self.is_writing.set(false);
            self.is_unsaved.set(true);
            self.filled.raise();
        }
    }

    /// Returns the parts of a batch that were not invalidated while it waited, in order of address.
    fn parts_to_write<'a>(&self, batch: &'a [(Run, Vec<[Bytes; 2]>)]) -> Vec<(Run, &'a [[Bytes; 2]])> {
        let mut parts = Vec::with_capacity(batch.len());
        for (reserved, slots) in batch {
            let left = self.cache.borrow().still_reserved(*reserved);
            let slots_of = |run: Run| &slots[(run.first - reserved.first) as usize..][..run.slots as usize];
            parts.extend(left.into_iter().map(|run| (run, slots_of(run))));
        }
        parts.sort_unstable_by_key(|(run, _)| run.address);
        // A run that was forgotten and then admitted again at the same address is here twice.
        parts.dedup_by_key(|(run, _)| run.address);
        parts
    }

    async fn write(&self, parts: &[(Run, &[[Bytes; 2]])]) -> io::Result<()> {
        let (first, last) = (parts[0].0, parts[parts.len() - 1].0);
        let next_address = last.address + last.slots;
        let (start, end) = (self.layout.slot_offset(first.address), self.layout.slot_offset(next_address));
        let pages = start - start % PAGE..end.next_multiple_of(PAGE);
        let is_in_use = |address| !self.cache.borrow().is_free(address);
        let keeps_before = pages.start < start && first.address.checked_sub(1).is_some_and(is_in_use);
        let keeps_after = end < pages.end && is_in_use(next_address);
        let (before, after) =
            if keeps_before && keeps_after && pages.end - pages.start <= MAX_READ_WHOLE_BYTES {
                let mut whole = self.read_or_zeros(true, pages.clone()).await?;
                let after = whole.split_off((end - pages.start) as usize);
                (whole.slice(..(start - pages.start) as usize), after)
            } else {
                let before = self.read_or_zeros(keeps_before, pages.start..start);
                try_join(before, self.read_or_zeros(keeps_after, end..pages.end)).await?
            };

        let mut all = Vec::with_capacity(2 * (next_address - first.address + 1) as usize);
        all.push(before);
        parts.iter().for_each(|(_, slots)| all.extend_from_slice(slots.as_flattened()));
        all.push(after);
        self.region.device.write(Class::Destage, pages.start, all).await
    }

    /// Returns these `bytes` of the device if they are to be kept, and otherwise as many zeros.
    async fn read_or_zeros(&self, are_kept: bool, bytes: Range<u64>) -> io::Result<Bytes> {
        static ZEROS: [u8; PAGE as usize] = [0; _];
        let count = (bytes.end - bytes.start) as usize;
        if !are_kept {
            return Ok(Bytes::from_static(&ZEROS[..count]));
        }
        Ok(self.region.device.read(Class::Destage, bytes.start, count).await?.freeze())
    }
}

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
use weir_core::slot;
use weir_host::device::aligned_buffer;
use weir_wire::node::Class;

use super::Shard;
use super::layout::PAGE;

impl Shard {
    pub(super) async fn write_for_ever(&self) {
        loop {
            self.more_unwritten.until(|| !self.unwritten.borrow().is_empty()).await;
            let batch = self.unwritten.take();
            let parts = self.parts_to_write(&batch);
            let adjacent = parts.chunk_by(|(one, _), (next, _)| one.address + one.slots == next.address);
            let is_written =
                join_all(adjacent.map(|parts| self.write(parts))).await.iter().all(Result::is_ok);
            batch.into_iter().for_each(|(run, _)| self.cache.borrow_mut().filled(run, is_written));
            self.is_unsaved.set(true);
            self.filled.raise();
        }
    }

    /// What has not been forgotten while it waited, in order of address.
    fn parts_to_write(&self, batch: &[(Run, Bytes)]) -> Vec<(Run, Bytes)> {
        let mut parts = Vec::with_capacity(batch.len());
        for (reserved, slots) in batch {
            let left = self.cache.borrow().still_reserved(*reserved);
            parts.extend(
                left.into_iter().map(|run| (run, slot::slice(slots, run.first - reserved.first, run.slots))),
            );
        }
        parts.sort_unstable_by_key(|(run, _)| run.address);
        // A run that was forgotten and then admitted again at the same address is here twice.
        parts.dedup_by_key(|(run, _)| run.address);
        parts
    }

    async fn write(&self, parts: &[(Run, Bytes)]) -> io::Result<()> {
        let (first, last) = (parts[0].0, parts[parts.len() - 1].0);
        let next_address = last.address + last.slots;
        let (start, end) = (self.layout.slot_offset(first.address), self.layout.slot_offset(next_address));
        let pages = start - start % PAGE..end.next_multiple_of(PAGE);
        let (before, after) = try_join(
            self.read_if_in_use(first.address.checked_sub(1), pages.start..start),
            self.read_if_in_use(Some(next_address), end..pages.end),
        )
        .await?;

        let mut buffer = aligned_buffer((pages.end - pages.start) as usize);
        buffer.extend_from_slice(&before);
        for (run, slots) in parts {
            let from = buffer.len();
            buffer.extend_from_slice(slots);
            self.layout.toggle_mask(run.piece, run.first, &mut buffer[from..]);
        }
        buffer.extend_from_slice(&after);
        self.region.device.write(Class::Destage, pages.start, vec![buffer.freeze()]).await
    }

    /// These `bytes` of the slot at `address`, or as many zeros if nothing is kept there.
    async fn read_if_in_use(&self, address: Option<u32>, bytes: Range<u64>) -> io::Result<Bytes> {
        static ZEROS: [u8; PAGE as usize] = [0; _];
        let count = (bytes.end - bytes.start) as usize;
        if count == 0 || address.is_none_or(|address| self.cache.borrow().is_free(address)) {
            return Ok(Bytes::from_static(&ZEROS[..count]));
        }
        Ok(self.region.device.read(Class::Destage, bytes.start, count).await?.freeze())
    }
}

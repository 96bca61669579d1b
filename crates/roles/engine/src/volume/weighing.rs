//! Weighs the overwrites of a volume that a full cell has found *swollen*, because its data has come to compress worse.
//!
//! One that will take more room than what it replaces counts as new blocks. What a block takes depends on its own bytes alone,
//! so both sides are simply compressed.

use std::ops::Range;

use bytes::Bytes;
use weir_core::VolumeId;
use weir_core::slot::{BLOCK_BYTES, SLOT_BYTES};
use weir_format::extent::Compressor;
use weir_format::record::Record;

use super::Volume;
use crate::blocks::BLOCK;
use crate::caller::Caller;
use crate::error::IoError;
use crate::log::Need;
use crate::read::Caching;

impl Volume {
    /// Whether the volume has been found to have swollen while a write waited for the log. A deep queue can fill the cell by
    /// itself, so that can befall any overwrite.
    pub(super) fn is_to_be_weighed(&self, need: Need, cause: IoError) -> bool {
        need == Need::Overwrite && cause == IoError::NoSpace && self.extents.is_swollen()
    }

    /// Returns what an overwrite asks of the cell's space. It has one of the `slots` for each of the blocks.
    pub(super) async fn weigh(
        &self,
        blocks: &Range<u64>,
        slots: Bytes,
        caller: &dyn Caller,
    ) -> Result<Need, IoError> {
        let bytes = blocks.start * BLOCK..blocks.end * BLOCK;
        let old = match self.reader.read_range(bytes, Caching::Ignore, caller).await {
            // A guest must be able to replace what is lost.
            Err(IoError::Unreadable) => return Ok(Need::Overwrite),
            read => read?,
        };
        let (volume, compresses) = (self.ownership.info.id, self.ownership.limits.info().compresses());
        let compare = move || growth_bytes(&old.concat(), &slots, volume, compresses);
        let growth_bytes = self.ownership.host.offload_if_large(usize::MAX, compare).await;
        Ok(if growth_bytes > 0 { Need::NewBlocks } else { Need::Overwrite })
    }
}

/// Returns how much more the `old` blocks will take once the records in the `slots` have changed them.
fn growth_bytes(old: &[u8], slots: &[u8], volume: VolumeId, compresses: bool) -> i64 {
    let mut compressor = Compressor::default();
    let growth_of = |(old, slot): (&[u8; BLOCK_BYTES], &[u8])| {
        let (start, length) = match Record::of(slot, volume) {
            Some(Record::Partial(bytes)) => {
                ((bytes.start % BLOCK) as usize, (bytes.end - bytes.start) as usize)
            }
            _ => (0, BLOCK_BYTES),
        };
        let mut new = *old;
        new[start..start + length].copy_from_slice(&slot[..length]);
        let new_bytes = if compresses { compressor.compress(&new).len() } else { BLOCK_BYTES };
        new_bytes as i64 - compressor.compress(old).len() as i64
    };
    old.as_chunks().0.iter().zip(slots.chunks(SLOT_BYTES)).map(growth_of).sum()
}

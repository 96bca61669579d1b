//! Checks the checksums of slots, and has another thread do that if they are many.

use bytes::Bytes;
use weir_core::slot;
use weir_host::Host;

/// Checking this many takes about 50 µs, which is less than handing them to another thread and back.
const MAX_SLOTS_CHECKED_INLINE: u32 = 256;

/// Returns the position of the first slot that fails its checksum.
pub async fn first_damaged(host: &Host, slots: &Bytes) -> Option<usize> {
    if slot::count(slots) <= MAX_SLOTS_CHECKED_INLINE {
        return slot::first_damaged(slots);
    }
    let slots = slots.clone();
    Box::pin(host.offload_if_large(slots.len(), move || slot::first_damaged(&slots))).await
}

//! Rewrites an extent that has no signatures, when the controller asks for that.
//!
//! Every slot keeps its number, so no map changes, and it makes no difference whether a volume or a snapshot keeps the
//! extent. The gateway need not own either. Only what the pieces agree on is signed.

use std::num::NonZeroU64;

use bytes::BytesMut;
use weir_core::slot::{SLOT_BYTES, is_lost};
use weir_core::{Heat, SlotBitmap};
use weir_host::Host;
use weir_wire::control::ExtentState;
use weir_wire::signing::{NotSigned, Sign};

use super::output::Output;
use crate::cell::Nodes;
use crate::extents::Signer;
use crate::fetch::{Examination, Verdict};

/// Returns the signature of the extent's bitmap, if it has one, once all the new pieces are durable.
pub async fn sign(host: &Host, nodes: &Nodes, order: Sign) -> Result<Option<NonZeroU64>, NotSigned> {
    let Sign { extent, key, new_layout, .. } = order;
    let ExtentState::Sealed { slots } = extent.state else { return Err(NotSigned::Failed) };
    let (signer, squeezed_from) = (Signer::new(key), extent.squeezed_from);
    let mut output = Output::as_given(extent.number, &new_layout, slots, nodes);
    let mut examination = Examination::new(host, nodes, extent, slots);
    // The number of the slot in each place. Those of a bitmap have none.
    let (mut numbers, mut bitmap_signature) = (Vec::from_iter((0..slots).map(Some)), None);
    while let Some(verdict) = examination.next_row().await {
        let mut row = match verdict {
            Verdict::True(row) => BytesMut::from(row),
            Verdict::Disputed => return Err(NotSigned::Disputed),
            Verdict::Unknown => return Err(NotSigned::Failed),
        };
        if let Some(original_slots) = squeezed_from.filter(|_| output.slots() == 0) {
            // The whole of a bitmap lies in the first row.
            let count = SlotBitmap::slots_needed(original_slots) as usize;
            let stored = row.get(..count * SLOT_BYTES).ok_or(NotSigned::Failed)?;
            let bitmap =
                SlotBitmap::from_slots(stored, original_slots, slots).map_err(|_| NotSigned::Failed)?;
            numbers = bitmap.numbers().collect();
            bitmap_signature = Some(key.sign_bitmap(stored));
        }
        for slot in row.chunks_mut(SLOT_BYTES) {
            // The mark of a lost slot has no signature.
            if let Some(number) = numbers[output.slots() as usize].filter(|_| !is_lost(slot)) {
                signer.sign(number, slot);
            }
            let at = output.push(slot, Heat::COLD).await.map_err(|_| NotSigned::Failed)?;
            if (at.slot() + 1).is_multiple_of(super::cleaner::SLOTS_PER_STEP) {
                host.yield_now().await;
            }
        }
    }
    assert_eq!(output.slots(), slots, "every slot has been rewritten");
    output.finish().await.map_err(|_| NotSigned::Failed)?;
    Ok(bitmap_signature)
}

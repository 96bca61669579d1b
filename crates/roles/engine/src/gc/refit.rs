//! Rewrites an extent with the protections that it lacks, when the controller asks for a [`Refit`].
//!
//! Every slot keeps its number, so no map changes, and it makes no difference whether a volume or a snapshot keeps the
//! extent. The gateway need not own either. Only what the pieces agree on is signed.

use std::num::NonZeroU64;

use bytes::Bytes;
use weir_core::slot::{SLOT_BYTES, is_lost};
use weir_core::{Heat, SlotBitmap, VolumeId};
use weir_format::protection::{Protected, Protection};
use weir_host::Host;
use weir_wire::control::refit::{NotRefitted, Refit};
use weir_wire::types::ExtentState;

use super::output::Output;
use crate::cell::Nodes;
use crate::fetch::{Examination, Verdict};

/// Clients' requests go first after this many slots have been copied, which takes about 50 µs.
const SLOTS_PER_STEP: u32 = 64;

/// Returns the signature of the extent's bitmap, if it has one, once all the new pieces are durable.
pub async fn refit(host: &Host, nodes: &Nodes, order: Refit) -> Result<Option<NonZeroU64>, NotRefitted> {
    let Refit { gate, extent, key, repeats, new_layout, new_slots, vouched_for } = order;
    let ExtentState::Sealed { slots } = extent.state else { return Err(NotRefitted::Failed) };
    let old_protection = extent.protection();
    if old_protection.is_signed() && key.as_ref() != extent.key.get() {
        return Err(NotRefitted::Failed);
    }
    let (added, squeezed_from) = (repeats.as_ref().map_or(0..0, |it| it.numbers()), extent.squeezed_from);
    let mut output = Output::new(extent.number, &new_layout, new_slots, Protection::of(key), nodes);
    let mut examination = Examination::new(host, nodes, extent, slots).at_leisure();
    // The number of the slot in each of the old places. Those of a bitmap have none.
    let mut numbers = Vec::from_iter((0..slots).map(Some)).into_iter();
    let (mut bitmap, mut repeated) = (None, Vec::new());
    while let Some(verdict) = examination.next_row().await {
        let row = match verdict {
            Verdict::True(row) => row,
            Verdict::Disputed => return Err(NotRefitted::Disputed),
            Verdict::Unknown => return Err(NotRefitted::Failed),
        };
        if let Some(original_slots) = squeezed_from.filter(|_| bitmap.is_none()) {
            // The whole of a bitmap lies in the first row.
            let count = SlotBitmap::slots_needed(original_slots) as usize;
            let stored = row.get(..count * SLOT_BYTES).ok_or(NotRefitted::Failed)?;
            let old =
                SlotBitmap::from_slots(stored, original_slots, slots).map_err(|_| NotRefitted::Failed)?;
            numbers = Vec::from_iter(old.numbers()).into_iter();
            let new = SlotBitmap::of(original_slots.max(added.end), old.slots().chain(added.clone()));
            write_unchanged(host, &mut output, bitmap.insert(new.with_twin(gate).to_slots())).await?;
        }
        for (slot, number) in row.chunks(SLOT_BYTES).zip(&mut numbers) {
            let Some(number) = number else { continue };
            let is_vouched_for = vouched_for.get().is_some_and(|slots| slots.contains(number));
            let is_known = !is_lost(slot) && (is_vouched_for || !examination.lacks_signature(number));
            if repeats.as_ref().is_some_and(|it| it.of(number).next().is_some()) && is_known {
                repeated.push(plain_copy(&old_protection, number, slot));
            }
            // The mark of a lost slot has no signature.
            if is_known && (is_vouched_for || !old_protection.is_signed()) {
                let slot = output.protect(number, plain_copy(&old_protection, number, slot));
                write(host, &mut output, slot).await?;
            } else {
                write_unchanged(host, &mut output, slot).await?;
            }
        }
    }
    if repeated.len() != repeats.map_or(0, |it| it.slots.len()) {
        return Err(NotRefitted::Failed);
    }
    for (number, slot) in added.zip(repeated.iter().cycle()) {
        let slot = output.protect(number, slot.clone());
        write(host, &mut output, slot).await?;
    }
    write_unchanged(host, &mut output, bitmap.as_deref().unwrap_or_default()).await?;
    if output.room() > 0 {
        return Err(NotRefitted::Failed);
    }
    output.finish().await.map_err(|_| NotRefitted::Failed)?;
    Ok(key.zip(bitmap).map(|(key, bitmap)| key.sign_bitmap(&bitmap)))
}

/// A signature takes the place of the volume in a tag, and the copy will be signed again. So any volume will do.
fn plain_copy(protection: &Protection, number: u32, slot: &[u8]) -> Bytes {
    let (slot, volume) = (Bytes::copy_from_slice(slot), VolumeId::default());
    match protection.reveal(volume, [number], slot.clone()) {
        Ok(revealed) if protection.is_signed() => revealed.copy_for(0, volume),
        _ => slot,
    }
}

#[expect(clippy::disallowed_methods, reason = "they are a bitmap, or are as the old pieces have them")]
async fn write_unchanged(host: &Host, output: &mut Output, slots: &[u8]) -> Result<(), NotRefitted> {
    for slot in slots.chunks(SLOT_BYTES) {
        write(host, output, Protected::known_to_nodes(Bytes::copy_from_slice(slot))).await?;
    }
    Ok(())
}

async fn write(host: &Host, output: &mut Output, slot: Protected) -> Result<(), NotRefitted> {
    if output.room() == 0 || output.push_protected(slot, Heat::COLD).await.is_err() {
        return Err(NotRefitted::Failed);
    }
    if output.slots().is_multiple_of(SLOTS_PER_STEP) {
        host.yield_now().await;
    }
    Ok(())
}

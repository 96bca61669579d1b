//! Finds the summaries and bitmaps of which one bad sector, just beyond the policy, could take every instance.
//!
//! Their instances lie apart in an extent. But a stripe can put them at the same place of different pieces.

use weir_core::slot::MAX_EXTENT_SLOTS;
use weir_core::{Geometry, Location, Root, Scheme, SlotBitmap};
use weir_wire::control::Extent;
use weir_wire::refit::Repeats;

use crate::extents::{original_slots, slots};

/// Whether that goes for the bitmap and twin of an extent of these lengths. It takes a stripe of a few slots in each piece.
pub fn may_lose_both_bitmaps(scheme: Scheme, squeezed_from: Option<u32>, slots: u32) -> bool {
    let (Scheme::Stripe(stripe), Some(original_slots)) = (scheme, squeezed_from) else { return false };
    let Some(twin) = SlotBitmap::place_of_twin(original_slots, slots) else { return false };
    (twin..slots).any(|slot| Geometry::new(stripe, slots).may_lose_together([slot - twin, slot]))
}

/// Returns the repeats of the root's summary that the extent should be given.
pub fn lacking_repeats(root: &Root, extent: &Extent) -> Option<Repeats> {
    if extent.repeats.get().is_some() {
        return None;
    }
    let is_here = |at: &Location| at.extent() == extent.number;
    let here = Vec::from_iter(root.summary.iter().copied().filter(is_here).map(|at| at.slot()));
    let from = original_slots(extent);
    // They all get repeats, since a longer extent has other rows, and it gets repeats only once.
    let parts = root.summary[..root.summary_slots()].iter().copied().filter(is_here);
    let repeats = |times| Repeats { slots: parts.clone().map(|at| at.slot()).collect(), from, times };
    let is_lone = root.repeats.get().is_none();
    let for_rows = match extent.layout.scheme() {
        Scheme::Copies(_) => None,
        Scheme::Stripe(stripe) => {
            let is_fragile = |nth| {
                let place = |at| place_of(extent, &here, Some(at).filter(is_here)?.slot());
                let places: Option<Vec<u32>> = root.places_of(nth).map(place).collect();
                places.is_some_and(|places| Geometry::new(stripe, slots(extent)).may_lose_together(places))
            };
            (is_lone || (0..root.summary_slots()).any(is_fragile)).then(|| repeats(stripe.safe_repeats()))
        }
    };
    for_rows
        .filter(|repeats| repeats.numbers().end <= MAX_EXTENT_SLOTS)
        .or_else(|| is_lone.then(|| repeats(Root::repeats_for(here.len()) - 1)))
        .filter(|repeats| !repeats.slots.is_empty())
}

/// Returns where one of the `summary`'s slots is stored, unless it is lost.
fn place_of(extent: &Extent, summary: &[u32], slot: u32) -> Option<u32> {
    if extent.losses.get().is_some_and(|losses| losses.slots.contains(slot)) {
        return None;
    }
    let Some(original_slots) = extent.squeezed_from else { return (slot < slots(extent)).then_some(slot) };
    // A squeeze keeps only what a snapshot needs, and the last of that is its summary.
    let twin_slots = extent.has_twin.get().map_or(0, |()| SlotBitmap::slots_needed(original_slots));
    let from_the_end = summary.len() - summary.binary_search(&slot).ok()?;
    slots(extent).checked_sub(twin_slots + from_the_end as u32)
}

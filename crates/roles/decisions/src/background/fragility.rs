//! Finds the summaries and bitmaps of which one bad sector, just beyond the policy, could take every instance.
//!
//! Their instances lie apart in an extent. But a stripe can put them at the same place of different pieces, so every rewrite
//! asks [`sturdy`] for its scheme.

use weir_core::compat::{ClusterVersion, Gate};
use weir_core::slot::{MAX_EXTENT_SLOTS, MAX_STORED_SLOTS};
use weir_core::{ExtentId, Geometry, Location, Policy, Root, Scheme, SlotBitmap};
use weir_wire::types::{Extent, Repeats};

use crate::extents::{Extents, original_slots, slots};
use crate::ownership::Volumes;
use crate::versions::Versions;

/// Returns the root of the extent's keeper. Any other version has the same summary, or one in later extents.
pub fn root_for(volumes: &Volumes, versions: &Versions, extents: &Extents, id: ExtentId) -> Root {
    Root::decode(&volumes[versions.keeper_of(extents, id)].record.checkpoint).unwrap_or_default()
}

/// Returns the `wanted` scheme, or copies if only those keep the extent from being fragile.
pub fn sturdy(wanted: Scheme, policy: Policy, root: &Root, extent: &Extent) -> Scheme {
    let copies = Scheme::Copies(policy.copies());
    let needs_copies = may_lose_twins(wanted, extent)
        || (may_lose_summary(wanted, root, extent) && !may_lose_summary(copies, root, extent));
    if needs_copies { copies } else { wanted }
}

/// Whether a cold extent's index, or a squeezed one's bitmap, could be lost together with its twin.
pub fn may_lose_twins(scheme: Scheme, extent: &Extent) -> bool {
    extent.contents().is_some_and(|it| !it.shape.is_safe_in(scheme)) || may_lose_both_bitmaps(scheme, extent)
}

/// It takes a stripe of a few slots in each piece.
pub fn may_lose_both_bitmaps(scheme: Scheme, extent: &Extent) -> bool {
    let (Scheme::Stripe(stripe), Some(original_slots)) = (scheme, extent.squeezed_from) else { return false };
    let slots = slots(extent);
    let Some(twin) = SlotBitmap::place_of_twin(original_slots, slots) else { return false };
    (twin..slots).any(|slot| Geometry::new(stripe, slots).may_lose_together([slot - twin, slot]))
}

pub fn may_lose_summary(scheme: Scheme, root: &Root, extent: &Extent) -> bool {
    let repeats = extent.repeats.get();
    let mut here = slots_in(extent, &root.summary);
    if here.is_empty() || (root.repeats.get().is_none() && repeats.is_none()) {
        return !here.is_empty();
    }
    let Scheme::Stripe(stripe) = scheme else { return false };
    here.extend(repeats.into_iter().flat_map(|it| it.numbers()));
    (0..root.summary_slots()).any(|nth| {
        let instances = root.places_of(nth).map(|at| at.slot());
        let repeated = instances.clone().flat_map(|slot| repeats.into_iter().flat_map(move |it| it.of(slot)));
        let places: Option<Vec<u32>> =
            instances.chain(repeated).map(|slot| place_of(extent, &here, slot)).collect();
        root.places_of(nth).all(|at| at.extent() == extent.number)
            && places.is_some_and(|places| Geometry::new(stripe, slots(extent)).may_lose_together(places))
    })
}

/// Returns the repeats that the root's summary lacks under a scheme, if the extent can take them.
pub fn lacking_repeats(
    scheme: Scheme,
    root: &Root,
    extent: &Extent,
    version: ClusterVersion,
) -> Option<Repeats> {
    if extent.repeats.get().is_some() || !may_lose_summary(scheme, root, extent) {
        return None;
    }
    // They all get repeats, since a longer extent has other rows, and it gets repeats only once.
    let parts = slots_in(extent, &root.summary[..root.summary_slots()]);
    let for_rows = match scheme {
        Scheme::Copies(_) => None,
        Scheme::Stripe(stripe) => Some(stripe.safe_repeats()),
    };
    let for_copies = root.repeats.get().is_none().then(|| Root::repeats_for(parts.len()) - 1);
    let most_slots = Gate::<11>::open(version).map_or(MAX_EXTENT_SLOTS, |_| MAX_STORED_SLOTS);
    (for_rows.into_iter().chain(for_copies))
        .map(|times| Repeats { slots: parts.clone(), from: original_slots(extent), times })
        .find(|repeats| repeats.numbers().end <= most_slots)
        .filter(|_| !parts.iter().any(|&slot| is_lost(extent, slot)))
}

fn slots_in(extent: &Extent, places: &[Location]) -> Vec<u32> {
    places.iter().filter(|at| at.extent() == extent.number).map(|at| at.slot()).collect()
}

fn is_lost(extent: &Extent, slot: u32) -> bool {
    extent.losses.get().is_some_and(|losses| losses.slots.contains(slot))
}

/// Returns where one of the `summary`'s slots is stored, unless it is lost.
fn place_of(extent: &Extent, summary: &[u32], slot: u32) -> Option<u32> {
    if is_lost(extent, slot) {
        return None;
    }
    let Some(original_slots) = extent.squeezed_from else { return (slot < slots(extent)).then_some(slot) };
    // A squeeze keeps only what a snapshot needs, and the last of that is its summary.
    let twin_slots = extent.has_twin.get().map_or(0, |()| SlotBitmap::slots_needed(original_slots));
    let from_the_end = summary.len() - summary.binary_search(&slot).ok()?;
    slots(extent).checked_sub(twin_slots + from_the_end as u32)
}

#[cfg(test)]
mod tests {
    use weir_core::compat::Added;
    use weir_core::{Layout, NodeId, Piece, PieceId, Stripe};
    use weir_wire::types::{ExtentState, Origin};

    use super::*;

    /// Returns an extent that ends with so many instances of a summary.
    fn ending_in_summary(slots: u32, summary_slots: u32, instances: u8) -> (Root, Extent) {
        let number = Location::ORIGIN.extent();
        let summary = slots - summary_slots * u32::from(instances)..slots;
        let root = Root {
            summary: summary.map(|slot| Location::new(number, slot)).collect(),
            repeats: if instances > 1 { Added::always(instances) } else { Added::default() },
            ..Root::default()
        };
        let pieces = (0..3).map(|it| Piece { node: NodeId(it), id: PieceId(it.into()) });
        let extent = Extent {
            number,
            origin: Origin::Log,
            state: ExtentState::Sealed { slots },
            version: 0,
            layout: Layout::new(Scheme::Copies(3), pieces).unwrap(),
            squeezed_from: None,
            key: Added::default(),
            bitmap_signature: Added::default(),
            losses: Added::default(),
            sealed_at: Added::default(),
            has_twin: Added::default(),
            rectangle: Added::default(),
            cold: Added::default(),
            repeats: Added::default(),
        };
        (root, extent)
    }

    fn version_10() -> ClusterVersion {
        10.try_into().unwrap()
    }

    fn assert_needs_copies(data_pieces: u8, root: &Root, extent: &Extent) {
        let stripe = Stripe::new(data_pieces, 2).unwrap();
        let (wanted, policy) = (Scheme::Stripe(stripe), Policy::new(3, Some(stripe)).unwrap());
        assert_eq!(lacking_repeats(wanted, root, extent, version_10()), None);
        assert_eq!(sturdy(wanted, policy, root, extent), Scheme::Copies(3));
    }

    #[test]
    fn a_full_extent_whose_summaries_would_share_rows_is_kept_as_copies() {
        let (root, extent) = ending_in_summary(MAX_EXTENT_SLOTS, Geometry::UNIT_SLOTS, 2);
        assert_needs_copies(4, &root, &extent);
    }

    #[test]
    fn an_extent_whose_repeats_would_share_a_row_with_its_summary_is_kept_as_copies() {
        let (root, mut extent) = ending_in_summary(1025, 1, 1);
        let repeats = lacking_repeats(Scheme::Copies(3), &root, &extent, version_10()).unwrap();
        extent.state = ExtentState::Sealed { slots: repeats.numbers().end };
        extent.repeats = Added::always(Box::new(repeats));
        assert_needs_copies(4, &root, &extent);
    }

    #[test]
    fn a_summary_of_version_9_that_ends_a_full_extent_gets_repeats() {
        let (root, extent) = ending_in_summary(MAX_EXTENT_SLOTS, 1, 1);
        for scheme in [Scheme::Copies(3), Scheme::Stripe(Stripe::new(4, 2).unwrap())] {
            assert_eq!(lacking_repeats(scheme, &root, &extent, version_10()), None);
            let repeats = lacking_repeats(scheme, &root, &extent, ClusterVersion::OF_THIS_RELEASE);
            let repeats = repeats.expect("it stays in one place");
            let state = ExtentState::Sealed { slots: repeats.numbers().end };
            let refitted = Extent { state, repeats: Added::always(Box::new(repeats)), ..extent.clone() };
            assert!(!may_lose_summary(scheme, &root, &refitted));
        }
    }
}

use weir_core::SlotBitmap;
use weir_core::compat::Gate;
use weir_core::slot::{self, SLOT_BYTES};
use weir_wire::node::JobError;
use weir_wire::types::lost_slots::LostSlots;

use crate::cluster::Cluster;

const ORIGINAL_SLOTS: u32 = 33_000;

/// The bitmap has two slots, and so has its twin.
fn live() -> SlotBitmap {
    SlotBitmap::of(ORIGINAL_SLOTS, [5, 9, 32_999]).with_twin(Gate::early())
}

fn damage_everywhere(cluster: &Cluster, places: impl IntoIterator<Item = u32>) {
    places.into_iter().for_each(|place| (0..2).for_each(|copy| cluster.damage(copy, place)));
}

#[test]
fn a_squeeze_stores_the_bitmap_at_both_ends() {
    assert_eq!(Cluster::holding("2", ORIGINAL_SLOTS).squeeze("4+2", &live()), Ok(()));
}

#[test]
fn a_bitmap_and_its_twin_mend_each_other_slot_by_slot() {
    let cluster = Cluster::holding("2", ORIGINAL_SLOTS).after_squeezing_to(&live());
    let whole = cluster.piece(0).clone();
    damage_everywhere(&cluster, [0, 6]);
    assert!(cluster.salvage(Some(ORIGINAL_SLOTS), LostSlots::default()) == Ok(whole));
    damage_everywhere(&cluster, [5]);
    let outcome = cluster.salvage(Some(ORIGINAL_SLOTS), LostSlots::default());
    assert_eq!(outcome.err(), Some(JobError::Unreadable { at: 0 }));
}

#[test]
fn an_extent_is_salvaged_though_its_lost_slots_form_thousands_of_runs() {
    let (cluster, lost) = (Cluster::holding("2", 8400), (0..8400).step_by(2));
    damage_everywhere(&cluster, lost.clone());
    let piece = cluster.salvage(None, lost.clone().collect()).unwrap();
    let marked = (0..).zip(piece.chunks(SLOT_BYTES)).filter(|(_, it)| slot::is_lost(it));
    assert!(marked.map(|(place, _)| place).eq(lost));
}

//! Cells that are full of stripes with a piece in most of their failure domains.

use weir_core::Policy;
use weir_wire::control::{Open, Purpose, WriteAdmission};

use super::rig::*;
use crate::extents::slots;

fn write_a_stripe(rig: &mut Rig, owned: Owned, most_slots: u32) {
    let call = Open { slots: most_slots, ..rig.open_call(owned, Purpose::Cleaning { cold: true }) };
    let (extent, _) = rig.open_as(call).unwrap();
    rig.seal(owned, extent.number, slots(&extent)).unwrap();
}

#[test]
fn a_cell_of_stripes_is_warned_that_a_loss_could_stop_writes_only_if_it_would() {
    for (percent, stops) in [(52, false), (65, false), (78, true)] {
        let mut rig = Rig::new(&[512; 8]);
        let (_, owned) = rig.attach(striped(3));
        while rig.cell.extents.raw_bytes() < ((8 * 512) << 20) / 100 * percent {
            write_a_stripe(&mut rig, owned, SLOTS);
        }
        rig.run(1.0);
        assert_eq!(rig.warns("could stop writes"), stops, "at {percent}%");
        rig.kill(0);
        rig.run(120.0);
        assert_eq!(
            rig.cell.space.level(3).write_admission != WriteAdmission::Everything,
            stops,
            "at {percent}%"
        );
    }
}

#[test]
fn a_cell_of_stripes_takes_writes_after_a_loss_if_it_is_as_full_as_it_gets_without_a_warning() {
    for (sizes, least) in
        [(&[512; 7][..], Purpose::Writes), (&[512, 512, 512, 512, 512, 512, 512, 224], Purpose::Growth)]
    {
        let fill = |most_stripes| {
            let mut rig = Rig::new(sizes);
            let (_, owned) = rig.attach(striped(3));
            let is_calm = |_: &usize| {
                write_a_stripe(&mut rig, owned, SLOTS);
                !rig.warns("could stop writes")
            };
            ((0..most_stripes).take_while(is_calm).count(), rig, owned)
        };
        let (stripes, mut rig, owned) = fill(fill(usize::MAX).0 * 99 / 100);
        assert!(stripes > 400, "it is warned after {stripes} stripes");
        rig.kill(0);
        rig.run(120.0);
        assert!(rig.open(owned, least).is_some(), "{stripes} stripes on {sizes:?}");
    }
}

fn check_rebuild_is_planned_in_slices(nodes: u64) {
    const STRIPE_SLOTS: u32 = 40_960;
    let mut rig = Rig::without_keys(&vec![(20 << 20) / (nodes - 1); nodes as usize]);
    rig.cell.cx.config.max_extent_slots = Some(STRIPE_SLOTS);
    let (_, owned) = rig.attach(Policy::new(3, "10+2".parse().ok()).unwrap());
    rig.cell.measure_members();
    while rig.cell.writable_bytes(3) > 0 {
        write_a_stripe(&mut rig, owned, STRIPE_SLOTS);
    }
    assert!(rig.cell.extents.len() > 100_000);
    rig.hold_builds = true;
    rig.kill(0);
    let (lost, mut planned) = (rig.nodes[0].pieces.len(), 0);
    for _ in 0..600 {
        rig.run(0.1);
        let now_planned = rig.cell.extents.keys().filter(|&&id| rig.cell.repairs.has_moves(id)).count();
        assert!(now_planned.abs_diff(planned) <= 10_000, "{planned} became {now_planned} in one step");
        planned = now_planned;
        if planned == lost {
            return;
        }
    }
    panic!("only {planned} of {lost} pieces have found room");
}

#[test]
fn thirteen_nodes_that_are_full_of_wide_stripes_plan_a_rebuild_in_slices() {
    check_rebuild_is_planned_in_slices(13);
}

#[test]
fn twenty_nodes_that_are_full_of_wide_stripes_plan_a_rebuild_in_slices() {
    check_rebuild_is_planned_in_slices(20);
}

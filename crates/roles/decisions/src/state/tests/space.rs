use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use weir_commands::admin::MaintainNode;
use weir_commands::status::NodeSpace;
use weir_core::size::MIB;
use weir_core::{NodeId, Scheme};
use weir_placement::bound_bytes;
use weir_wire::control::{Garbage, Grade, Opened, Purpose, WriteAdmission};

use super::rig::*;
use crate::extents::slots;

const LOPSIDED: [u64; 11] = [2918, 243, 243, 243, 243, 243, 243, 243, 243, 243, 243];
const TWO_GIANTS: [u64; 6] = [2918, 2918, 243, 243, 243, 243];

fn write_admission(rig: &Rig) -> WriteAdmission {
    rig.cell.space.summary().write_admission[0]
}

#[test]
fn reported_free_space_is_accepted_and_comes_near_the_bound() {
    for (shape, count) in [(&LOPSIDED[..], 2), (&LOPSIDED, 3), (&TWO_GIANTS, 2), (&TWO_GIANTS, 3)] {
        let mut rig = Rig::new(shape);
        let (_, owned) = rig.attach(copies(count));
        let reported = rig.cell.status().free_bytes[&count.to_string()] as f64;
        let accepted = rig.fill(owned) as f64;
        let bound = (bound_bytes(shape, Scheme::Copies(count)) * MIB) as f64;
        println!(
            "{count} copies: {:.3} of reported, {:.3} of the bound",
            accepted / reported,
            accepted / bound
        );
        assert!((1.0..1.03).contains(&(accepted / reported)) && accepted > 0.9 * bound);

        let status = rig.cell.status();
        assert_eq!((status.free_bytes[&count.to_string()], rig.cell.space.map().deficit_bytes()), (0, 0));
        assert!(rig.warns("Writes to new blocks"));
    }
}

#[test]
fn the_space_report_adds_up_to_the_members_capacity() {
    let mut rig = Rig::new(&TWO_GIANTS);
    let (_, owned) = rig.attach(copies(2));
    rig.write(owned, 100);
    for space in rig.cell.status().space.values() {
        let used = space.stored_bytes + space.garbage_bytes;
        let kept = space.headroom_bytes + space.stranded_bytes + space.reserve_bytes;
        let total = used + kept + space.writable_bytes + space.redundancy_bytes;
        assert_eq!(total, TWO_GIANTS.iter().sum::<u64>() * MIB);
    }
}

#[test]
fn the_nodes_bars_add_up_to_their_capacities_and_to_the_space_report() {
    let mut rig = Rig::new(&LOPSIDED);
    let (_, owned) = rig.attach(copies(2));
    rig.write(owned, 100);
    let status = rig.cell.status();
    for (copies, whole) in &status.space {
        let parts = |bar: NodeSpace| {
            let used = bar.copied_bytes + bar.striped_bytes + bar.garbage_bytes;
            [used, bar.free_bytes, bar.reserve_bytes, bar.headroom_bytes, bar.stranded_bytes]
        };
        let bars: Vec<_> = status.nodes.iter().map(|node| parts(node.space[copies])).collect();
        assert!(
            bars.iter().zip(&status.nodes).all(|(bar, node)| bar.iter().sum::<u64>() == node.capacity_bytes)
        );
        let (used, free) =
            (whole.stored_bytes + whole.garbage_bytes, whole.writable_bytes + whole.redundancy_bytes);
        let expected = [used, free, whole.reserve_bytes, whole.headroom_bytes, whole.stranded_bytes];
        for (part, expected) in expected.into_iter().enumerate() {
            assert!(
                bars.iter().map(|bar| bar[part]).sum::<u64>().abs_diff(expected) < 64,
                "{part}: {bars:?}"
            );
        }
    }
}

#[test]
fn as_space_runs_out_new_blocks_stop_first_then_overwrites_then_cleaning_and_never_checkpoints() {
    let mut rig = Rig::new(&[256; 4]);
    let (_, owned) = rig.attach(copies(2));
    rig.fill(owned);
    assert_eq!(
        (write_admission(&rig), rig.cell.space.summary().under_pressure),
        (WriteAdmission::Overwrites, false)
    );

    let mut overwritten = Vec::new();
    while let Some((extent, grade)) = rig.open(owned, Purpose::Writes) {
        assert_eq!(grade, Grade::Overwrites);
        rig.seal(owned, extent.number, slots(&extent)).unwrap();
        let garbage = rig.cell.volumes.garbage_bytes() + 2 * weir_core::slot::bytes_of(slots(&extent));
        rig.cell.set_garbage(owned.volume, Garbage::exactly(garbage));
        overwritten.push(extent.number);
    }
    assert_eq!(
        (write_admission(&rig), rig.cell.space.summary().under_pressure),
        (WriteAdmission::Overwrites, true)
    );
    assert!(std::iter::from_fn(|| rig.open(owned, Purpose::Cleaning { cold: false })).count() > 1);
    assert_eq!(rig.open(owned, Purpose::Gc).unwrap().1, Grade::Gc);
    assert_eq!(rig.cell.space.map().deficit_bytes(), 0);

    rig.delete(owned, overwritten);
    assert!(rig.open(owned, Purpose::Writes).is_some());
}

#[test]
fn space_is_free_only_once_its_node_has_confirmed_the_deletion() {
    let mut rig = Rig::new(&[64; 3]);
    let (_, owned) = rig.attach(copies(2));
    let extent = rig.write(owned, 1).remove(0);
    let node = extent.layout.pieces()[0].node;
    rig.kill(node.0 as usize);
    rig.delete(owned, vec![extent.number]);
    rig.run(1.0);
    assert!(rig.cell.space.map().used_bytes(node) > 0);
    rig.restart(node.0 as usize);
    rig.run(1.0);
    rig.assert_at_rest();
}

#[test]
fn a_seal_that_a_failover_interrupts_still_gives_back_the_unused_part() {
    let mut rig = Rig::new(&[64; 3]);
    let (_, owned) = rig.attach(copies(2));
    let (extent, _) = rig.open(owned, Purpose::Writes).unwrap();
    rig.fail_over();
    rig.seal(owned, extent.number, 10).unwrap();
    rig.fail_over();
    rig.run(1.0);
    rig.assert_at_rest();
}

#[test]
fn suspect_nodes_make_writes_wait_and_are_given_nothing() {
    let mut rig = Rig::new(&[64; 3]);
    rig.cell.cx.config.rebuild_after *= 100;
    let (_, owned) = rig.attach(copies(2));
    rig.kill(0);
    rig.run(2.0);
    assert!(rig.write(owned, 10).iter().all(|extent| extent.layout.nodes().all(|node| node != NodeId(0))));
    rig.kill(1);
    rig.run(100.0);
    assert!(rig.open(owned, Purpose::Writes).is_none());
    assert_eq!(write_admission(&rig), WriteAdmission::Everything);
}

#[test]
fn cleaning_begins_while_a_node_is_only_suspect_if_its_loss_would_leave_too_little_room() {
    for (extents, must_clean) in [(10, false), (600, true)] {
        let mut rig = Rig::new(&[768, 768, 192, 192, 192, 192, 192]);
        rig.cell.cx.config.rebuild_after *= 100;
        let (_, owned) = rig.attach(copies(2));
        rig.write(owned, extents);
        let allowed = rig.cell.space.summary().garbage_allowance;
        rig.kill(0);
        rig.run(2.0);
        assert_eq!(
            rig.cell.space.summary().garbage_allowance < allowed / 2.0,
            must_clean,
            "{extents} extents"
        );
        assert_eq!(write_admission(&rig), WriteAdmission::Everything);
    }
}

#[test]
fn a_full_cluster_rebuilds_its_largest_node_and_then_refuses_writes_until_it_grows() {
    let mut rig = Rig::new(&[768, 768, 192, 64, 64, 64, 64]);
    let (_, owned) = rig.attach(copies(2));
    rig.write(owned, 300);
    assert!(rig.warns("Losing the largest"));
    rig.fill(owned);
    rig.kill(0);
    rig.run(10.0);
    rig.assert_at_rest();
    assert_eq!(write_admission(&rig), WriteAdmission::Nothing);
    assert!(rig.open(owned, Purpose::Writes).is_none() && rig.warns("All writes"));
    assert!(rig.open(owned, Purpose::Gc).is_some());

    rig.add_node(2000);
    rig.add_node(2000);
    rig.run(0.2);
    assert_eq!(write_admission(&rig), WriteAdmission::Everything);
}

#[test]
fn new_blocks_wait_for_the_room_in_open_extents_but_not_for_ever() {
    let mut rig = Rig::new(&[256; 4]);
    let (_, owned) = rig.attach(copies(2));
    let ask = |rig: &mut Rig| {
        let call = rig.open_call(owned, Purpose::Growth);
        rig.cell.open(call).unwrap()
    };
    let mut open = Vec::new();
    while write_admission(&rig) == WriteAdmission::Everything {
        open.push(rig.open(owned, Purpose::Writes).unwrap().0);
    }
    rig.run(10.0);
    assert!(matches!(ask(&mut rig), Opened::Wait { space } if space.under_pressure));
    rig.seal(owned, open.pop().unwrap().number, 0).unwrap();
    assert!(matches!(ask(&mut rig), Opened::Extent { grade: Grade::NewBlocks, .. }));

    assert!(matches!(ask(&mut rig), Opened::Wait { .. }));
    rig.run(3.0);
    assert!(matches!(ask(&mut rig), Opened::Full { .. }));
}

#[test]
fn with_no_extent_open_a_full_cell_refuses_new_blocks_at_once() {
    let mut rig = Rig::new(&[256; 4]);
    let (_, owned) = rig.attach(copies(2));
    rig.fill(owned);
    let call = rig.open_call(owned, Purpose::Growth);
    assert!(matches!(rig.cell.open(call), Ok(Opened::Full { space }) if !space.under_pressure));
}

#[test]
fn what_lost_nodes_cannot_delete_is_not_taken_for_the_members_garbage() {
    let mut rig = Rig::new(&[256; 5]);
    let (_, owned) = rig.attach(copies(2));
    rig.write(owned, 50);
    let stored_bytes = rig.cell.status().space["2"].stored_bytes;
    (0..2).for_each(|node| rig.nodes[node].beat.trouble = Some("no space left".into()));
    rig.run(60.0);
    let space = rig.cell.status().space["2"];
    assert_eq!((space.stored_bytes, space.garbage_bytes), (stored_bytes, 0));
}

#[test]
fn garbage_on_lost_nodes_is_not_taken_from_what_the_members_store() {
    let mut rig = Rig::new(&[256; 4]);
    let (_, owned) = rig.attach(copies(3));
    rig.write(owned, 40);
    rig.cell.set_garbage(owned.volume, Garbage::exactly(rig.cell.extents.raw_bytes() / 4 * 3));
    (0..2).for_each(|node| rig.kill(node));
    rig.run(10.0);
    let space = rig.cell.status().space["3"];
    assert_eq!(space.garbage_bytes, 3 * space.stored_bytes);
}

#[test]
fn the_garbage_of_a_volume_with_no_owner_shrinks_with_it_as_it_is_encoded() {
    let mut rig = Rig::with_keys_before_upgrade(&[256; 8]);
    let (_, owned) = rig.attach(striped(3));
    rig.write(owned, 16);
    rig.cell.set_garbage(owned.volume, Garbage::exactly(rig.cell.extents.raw_bytes() / 2));
    rig.gateways.clear();
    rig.run(15.0);
    rig.fail_over();
    let space = rig.cell.status().space["3"];
    assert_eq!(rig.cell.volumes[owned.volume].kept.striped_extents, 16);
    assert!(space.garbage_bytes.abs_diff(space.stored_bytes) < 64, "{space:?}");
}

#[test]
fn new_blocks_go_on_waiting_while_a_cleaners_output_is_sealed_and_its_victims_are_not_yet_garbage() {
    let mut rig = Rig::new(&[256; 4]);
    let (_, owned) = rig.attach(copies(2));
    let ask = |rig: &mut Rig| {
        let call = rig.open_call(owned, Purpose::Growth);
        rig.cell.open(call).unwrap()
    };
    let victims = rig.write(owned, 2).iter().map(|extent| extent.number).collect();
    rig.fill(owned);
    rig.delete(owned, victims);
    let victim = rig.write(owned, 1).remove(0);
    let (output, _) = rig.open(owned, Purpose::Cleaning { cold: false }).unwrap();
    assert!(matches!(ask(&mut rig), Opened::Wait { .. }));
    rig.seal(owned, output.number, slots(&output)).unwrap();
    assert!(matches!(ask(&mut rig), Opened::Wait { .. }));
    rig.delete(owned, vec![victim.number]);
    assert!(matches!(ask(&mut rig), Opened::Extent { grade: Grade::NewBlocks, .. }));
}

#[test]
fn what_is_offered_while_some_nodes_are_in_maintenance_is_taken_in_any_shape() {
    for seed in 0..600 {
        let mut rng = StdRng::seed_from_u64(seed);
        let sizes = Vec::from_iter(
            (0..rng.random_range(5..9)).map(|_| *[64, 128, 256, 1024].choose(&mut rng).unwrap()),
        );
        let (mut rig, count) = (Rig::new(&sizes), rng.random_range(2..=3));
        let (_, owned) = rig.attach(copies(count));
        for _ in 0..rng.random_range(1..4) {
            let name = format!("n{}", rng.random_range(0..sizes.len()));
            // This is refused if too few nodes would be left.
            let _ = rig.cell.maintain_node(MaintainNode { name, period: Duration::from_secs(600) });
        }
        rig.run(1.0);
        let (offered, taken) = (rig.cell.status().free_bytes[&count.to_string()], rig.fill(owned));
        assert!(taken >= offered, "seed {seed}: {taken} of {offered} bytes are taken on {sizes:?}");
    }
}

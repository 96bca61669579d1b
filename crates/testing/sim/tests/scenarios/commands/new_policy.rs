//! Once a change of policy has been confirmed, nothing is written under the old one, whatever the conversion of the old
//! data is waiting for.

use std::rc::Rc;

use weir_commands::admin::{ExtentReport, MaintainNode};
use weir_commands::snapshots::{CreateSnapshots, Creation, FindSnapshots};
use weir_commands::volumes::ChangePolicy;
use weir_core::Policy;
use weir_sim::Machine::{Controller, Gateway};
use weir_sim::{Cluster, Guest, Machine, Outcome, Shape, Volume};

use crate::{MILLISECOND, SECOND, copies, replicated};

/// Gives the volume three copies, and then writes one block a second, from block 0 on, as a quiet guest does.
fn strengthen_and_write(cluster: &Cluster, volume: &Rc<Volume>, guest: &Guest<'_>, seconds: u32) {
    cluster
        .ask(&ChangePolicy { name: volume.name.clone(), policy: copies(3), seen: Default::default() })
        .unwrap();
    for block in 0..seconds {
        cluster.world.run_for(SECOND);
        guest.write(block..block + 1);
    }
}

/// Returns the volume's extents, the newest first.
fn extents_of(cluster: &Cluster, volume: &Volume) -> Vec<ExtentReport> {
    let id = cluster.report_on(volume).info.id;
    cluster.extents().into_iter().rev().filter(|extent| extent.id.volume == id).collect()
}

#[test]
fn a_write_twenty_seconds_after_the_change_survives_two_losses_while_old_data_is_being_converted() {
    const BLOCKS: u32 = 48_000;
    // The last write is in the newest extent, or in the one before if the newest is a spare.
    for nth_newest in 0..2 {
        let cluster = Cluster::new(1, Shape { max_extent_slots: 256, ..Shape::of_mebibytes(&[256; 8]) });
        let volume = cluster.create_volume("disk", BLOCKS, copies(2), false);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..BLOCKS);
        strengthen_and_write(&cluster, &volume, &guest, 20);

        for name in &extents_of(&cluster, &volume)[nth_newest].nodes[..2] {
            let node = name[1..].parse().unwrap();
            cluster.destroy(node);
            cluster.ensure_running(Machine::Node(node));
        }
        guest.verify(19..20);
    }
}

#[test]
fn writes_have_three_copies_a_minute_after_the_change_though_a_node_is_in_maintenance() {
    const BLOCKS: u32 = 1100;
    let shape = Shape { max_extent_slots: 256, rebuild_after: 600 * SECOND, ..Shape::roomy(8) };
    let cluster = Cluster::new(1, shape);
    let other = cluster.create_volume("other", 64, copies(3), false);
    cluster.attach(&other, 1).write(0..64);
    cluster.world.run_for(20 * SECOND);
    let away = Machine::Node(cluster.first_extent_nodes()[0]);
    cluster.ask(&MaintainNode { name: away.to_string(), period: 1800 * SECOND }).unwrap();
    cluster.process(away).crash();
    cluster.world.run_for(5 * SECOND);

    let volume = cluster.create_volume("disk", BLOCKS, copies(2), false);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..BLOCKS);
    strengthen_and_write(&cluster, &volume, &guest, 60);
    let newest = &extents_of(&cluster, &volume)[0];
    assert_eq!(newest.nodes.len(), 3, "a minute after the change, the newest extent is {newest:?}");
}

#[test]
fn a_snapshot_that_is_taken_but_not_listed_yet_gets_its_volume_s_new_policy() {
    let cluster = Cluster::new(1, Shape::roomy(6));
    let [two, three] = [2, 3].map(|copies| Policy::new(copies, None).unwrap());
    let [disk, logs] = ["disk", "logs"].map(|name| cluster.create_volume(name, 64, two, false));
    cluster.attach(&disk, 0).write(0..64);
    cluster.attach(&logs, 1).write(0..64);

    cluster.process(Gateway(1)).pause();
    let names = vec!["disk@nightly".into(), "logs@nightly".into()];
    let create =
        CreateSnapshots { request: 1, names, together: false, unix_seconds: 0, seen: Default::default() };
    assert_eq!(cluster.ask(&create), Ok(Creation::Pending));
    cluster.ask(&ChangePolicy { name: "disk".into(), policy: three, seen: Default::default() }).unwrap();
    cluster.process(Gateway(1)).resume();
    cluster.wait_until("the snapshots", || cluster.ask(&create) == Ok(Creation::Done));

    // Once the volume shares nothing with it, nothing keeps the snapshot's data at three copies.
    cluster.flatten(&disk);
    cluster.world.run_for(10 * SECOND);
    let id = cluster.report_on(&disk).info.id;
    let mut extents = cluster.extents();
    extents.retain(|extent| extent.id.volume == id && extent.nodes.len() < 3);
    let report = cluster.ask(&FindSnapshots { names: vec!["disk@nightly".into()] }).unwrap().remove(0);
    assert_eq!((report.info.policy, extents.len()), (three, 0), "{extents:?}");
}

fn to_three_copies(volume: &Volume) -> ChangePolicy {
    ChangePolicy { name: volume.name.clone(), policy: copies(3), seen: Default::default() }
}

/// Returns a cell that converts nothing, since another volume's extent waits for a node that is in maintenance.
fn cell_that_converts_nothing(seed: u64) -> Cluster {
    let shape =
        Shape { controllers: 3, max_extent_slots: 256, rebuild_after: 600 * SECOND, ..Shape::roomy(8) };
    let cluster = Cluster::new(seed, shape);
    let other = cluster.create_volume("other", 64, copies(3), false);
    cluster.attach(&other, 1).write(0..64);
    cluster.world.run_for(20 * SECOND);
    let away = Machine::Node(cluster.first_extent_nodes()[0]);
    cluster.ask(&MaintainNode { name: away.to_string(), period: 1800 * SECOND }).unwrap();
    cluster.process(away).crash();
    cluster.world.run_for(5 * SECOND);
    cluster
}

/// Writes a block that the volume has never had, and checks that three nodes get it.
#[track_caller]
fn assert_next_write_has_three_copies(cluster: &Cluster, volume: &Rc<Volume>, guest: &Guest<'_>) {
    let has_three = || extents_of(cluster, volume).iter().any(|extent| extent.nodes.len() == 3);
    if guest.try_write(volume.blocks - 1..volume.blocks) != Outcome::Done {
        cluster.attach(volume, 1).write(volume.blocks - 1..volume.blocks);
    }
    assert!(has_three(), "{:?}", extents_of(cluster, volume));
}

#[test]
fn status_asks_for_a_gateway_if_a_conversion_waits_for_one() {
    let cluster = Cluster::new(1, Shape::roomy(6));
    let volume = replicated(&cluster, 2, 8);
    cluster.attach(&volume, 0).write(0..8);
    let gateways = cluster.shape.machines().into_iter().filter(|machine| matches!(machine, Gateway(_)));
    gateways.for_each(|gateway| cluster.process(gateway).lose_power());
    cluster.try_ask(&to_three_copies(&volume));
    cluster.world.run_for(20 * SECOND);
    assert!(cluster.status().warnings.iter().any(|it| it.message.contains("Start a gateway")));
}

#[test]
fn the_very_first_write_after_the_change_has_three_copies() {
    for seed in 0..4 {
        let cluster = cell_that_converts_nothing(seed);
        let volume = replicated(&cluster, 2, 1200);
        let guest = cluster.attach(&volume, 0);
        // A busy log has opened its next extent in advance.
        guest.write(0..1100);
        cluster.ask(&to_three_copies(&volume)).unwrap();
        assert_next_write_has_three_copies(&cluster, &volume, &guest);
    }
}

#[test]
fn an_owner_that_does_not_hear_of_the_change_is_waited_out_even_across_a_failover() {
    for (seed, (is_frozen, fails_over)) in
        (0..).zip([(false, false), (false, true), (true, false), (true, true)])
    {
        let cluster = cell_that_converts_nothing(seed);
        let volume = replicated(&cluster, 2, 1200);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..1100);
        match is_frozen {
            true => cluster.process(Gateway(0)).pause(),
            false => (0..3).for_each(|number| cluster.partition(Gateway(0), Controller(number))),
        }
        if fails_over {
            let (host, leader) = (cluster.world.host(), cluster.process(cluster.active_controller()));
            cluster.world.host().spawn(async move {
                host.sleep(100 * MILLISECOND).await;
                leader.crash();
            });
        }
        cluster.wait_until("the change", || cluster.ask(&to_three_copies(&volume)).is_ok());
        assert_ne!(cluster.report_on(&volume).owner.as_deref(), Some("g0"));
        cluster.heal();
        assert_next_write_has_three_copies(&cluster, &volume, &guest);
    }
}

//! Recorders extend the leases that no controller renews. Every read is checked, and times are virtual.

use std::rc::Rc;
use std::time::Duration;

use weir_commands::admin::{EvictClients, MaintainNode};
use weir_metastore::store::Image;
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Guest, Outcome, Shape, Volume};
use weir_wire::types::LEASE;
use weir_wire::types::writers::Whom;

use crate::{MILLISECOND, SECOND, cut_off, is_read_within, replicated};

fn shape(nodes: usize) -> Shape {
    Shape { controllers: 3, rebuild_after: 3600 * SECOND, throttle: false, ..Shape::roomy(nodes) }
}

/// Returns a volume that the first gateway owns, and a guest that has read it.
fn in_use(cluster: &Cluster) -> (Rc<Volume>, Guest<'_>) {
    let volume = replicated(cluster, 3, 8);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..8);
    cluster.world.run_for(10 * SECOND);
    guest.verify(0..8);
    (volume, guest)
}

fn kill_controllers(cluster: &Cluster) {
    cluster.shape.controllers_of(0).for_each(|it| cluster.process(it).lose_power());
}

fn reads_within(cluster: &Cluster, guest: &Guest<'_>, limit: Duration) -> bool {
    cluster.world.try_block_on(limit, guest.begin_read(0..8)) == Some(Outcome::Done)
}

#[track_caller]
fn reads_without_a_pause_for(cluster: &Cluster, guest: &Guest<'_>, time: Duration) {
    let end = cluster.world.elapsed() + time;
    while cluster.world.elapsed() < end {
        assert!(reads_within(cluster, guest, 200 * MILLISECOND), "at {:?}", cluster.world.elapsed());
        cluster.world.run_for(50 * MILLISECOND);
    }
}

#[test]
fn reads_go_on_without_controllers_or_their_store_and_the_guest_writes_again_afterwards() {
    let faults: [fn(&Cluster); 3] = [
        kill_controllers,
        |cluster| cluster.shape.controllers_of(0).for_each(|it| cluster.process(it).pause()),
        |cluster| cluster.stores[0].set_faults(|faults| faults.down = true),
    ];
    for (seed, (nodes, may_die)) in (0..9).zip([(4, 1), (7, 2), (12, 2)].into_iter().cycle()) {
        let cluster = Cluster::new(seed, shape(nodes));
        let (_, guest) = in_use(&cluster);
        faults[seed as usize / 3](&cluster);
        reads_without_a_pause_for(&cluster, &guest, 60 * SECOND);
        (0..may_die).for_each(|node| cluster.process(Node(node)).lose_power());
        assert!(reads_within(&cluster, &guest, 2 * SECOND));
        cluster.world.run_for(5 * SECOND);
        reads_without_a_pause_for(&cluster, &guest, 30 * SECOND);
        cluster.stores[0].set_faults(|faults| faults.down = false);
        cluster.shape.controllers_of(0).for_each(|it| cluster.ensure_running(it));
        reads_without_a_pause_for(&cluster, &guest, 15 * SECOND);
        guest.write(0..4);
    }
}

#[test]
fn reads_go_on_when_a_leader_without_its_store_would_replace_a_recorder() {
    for node in 0..8 {
        let cluster = Cluster::new(node as u64, Shape { rebuild_after: 2 * SECOND, ..shape(8) });
        let (_, guest) = in_use(&cluster);
        cluster.stores[0].set_faults(|faults| faults.down = true);
        cluster.process(Node(node)).lose_power();
        cluster.world.run_for(20 * SECOND);
        assert!(reads_within(&cluster, &guest, 2 * SECOND), "without n{node}");
    }
}

#[test]
fn reads_go_on_while_an_erased_store_is_recovered() {
    let cluster = Cluster::new(1, shape(7));
    let (_, guest) = in_use(&cluster);
    cluster.stores[0].replace(Image::default());
    reads_without_a_pause_for(&cluster, &guest, 30 * SECOND);
    guest.write(0..8);
}

#[test]
fn an_owner_that_was_frozen_during_an_outage_reads_again_before_a_controller_is_back() {
    let cluster = Cluster::new(1, shape(5));
    let (_, guest) = in_use(&cluster);
    kill_controllers(&cluster);
    cluster.process(Gateway(0)).pause();
    cluster.world.run_for(30 * SECOND);
    cluster.process(Gateway(0)).resume();
    assert!(reads_within(&cluster, &guest, SECOND));
}

#[test]
fn recorders_that_restart_during_an_outage_extend_nothing_until_a_leader_has_called_them() {
    let cluster = Cluster::new(1, shape(5));
    let (_, guest) = in_use(&cluster);
    kill_controllers(&cluster);
    (0..3).for_each(|node| cluster.restart(Node(node)));
    cluster.world.run_for(LEASE);
    assert!(!reads_within(&cluster, &guest, 30 * SECOND));
    cluster.heal();
    cluster.world.run_for(15 * SECOND);
    kill_controllers(&cluster);
    reads_without_a_pause_for(&cluster, &guest, 30 * SECOND);
}

/// The owner has recorders throughout, and its reader asks all the time. The next outage must not revive it either.
#[test]
fn an_owner_that_stays_cut_off_after_an_outage_reads_nothing_that_its_successor_has_overwritten() {
    for seed in 0..12 {
        let cluster = Cluster::new(seed, shape([4, 5, 7][seed as usize % 3]));
        let (volume, reader) = in_use(&cluster);
        kill_controllers(&cluster);
        cluster.world.run_for(20 * SECOND + seed as u32 * 70 * MILLISECOND);
        cut_off(&cluster, Gateway(0));
        cluster.shape.controllers_of(0).for_each(|it| cluster.ensure_running(it));
        cluster.attach(&volume, 1).write(0..8);
        assert!(!reads_within(&cluster, &reader, SECOND));
        kill_controllers(&cluster);
        assert!(!reads_within(&cluster, &reader, 30 * SECOND));
    }
}

/// Its last lease from the leader is over 2 s before the last one from the recorders.
#[test]
fn a_successor_waits_out_what_the_recorders_have_given_to_an_owner_that_is_cut_off_from_the_controllers() {
    for seed in 0..6 {
        let cluster = Cluster::new(seed, shape(5));
        let (volume, reader) = in_use(&cluster);
        cluster.world.run_for(seed as u32 * 70 * MILLISECOND);
        cut_off(&cluster, Gateway(0));
        reads_without_a_pause_for(&cluster, &reader, SECOND);
        cluster.attach(&volume, 1).write(0..8);
        assert!(!reads_within(&cluster, &reader, 10 * SECOND));
    }
}

#[test]
fn an_eviction_that_names_no_silent_gateway_has_ended_its_reads() {
    let cluster = Cluster::new(1, shape(5));
    let (volume, reader) = in_use(&cluster);
    let evict = EvictClients {
        volumes: vec![cluster.report_on(&volume).info.id],
        whom: Whom::Connections(Vec::new()),
    };
    kill_controllers(&cluster);
    cluster.world.run_for(20 * SECOND);
    cut_off(&cluster, Gateway(0));
    cluster.shape.controllers_of(0).for_each(|it| cluster.ensure_running(it));
    cluster.wait_until("the eviction", || cluster.ask(&evict).silent_gateways.is_empty());
    assert!(!reads_within(&cluster, &reader, 30 * SECOND));
}

/// The owner is frozen while its session ends and every recorder is replaced, one after another.
#[test]
fn recorders_that_have_been_replaced_give_no_lease_to_an_owner_that_has_not_heard_of_that() {
    let cluster = Cluster::new(1, shape(16));
    let (volume, reader) = in_use(&cluster);
    cluster.process(Gateway(0)).pause();
    cut_off(&cluster, Gateway(0));
    for node in 0..9 {
        cut_off(&cluster, Node(node));
        cluster.world.run_for(15 * SECOND);
    }
    cluster
        .try_attach(&volume, 1, 30 * SECOND)
        .inspect(|it| _ = cluster.world.try_block_on(30 * SECOND, it.begin_write(0..8)));
    cluster.process(Gateway(0)).resume();
    assert!(!reads_within(&cluster, &reader, 30 * SECOND));
}

/// Two new recorders and one that the owner cannot reach are enough to recall a lease, and they have given none.
#[test]
fn a_successor_waits_out_what_recorders_have_given_just_before_they_were_replaced() {
    for seed in 0..8 {
        let cluster = Cluster::without_nodes(seed, shape(10), &[7, 8, 9]);
        let (volume, reader) = in_use(&cluster);
        cluster.heal();
        cluster.world.run_for(30 * SECOND);
        let homes = cluster.first_extent_nodes();
        let mut recorders = (0..7).filter(|node| !homes.contains(node));
        cluster.partition(Gateway(0), Node(recorders.next().unwrap()));
        cut_off(&cluster, Gateway(0));
        reads_without_a_pause_for(&cluster, &reader, 2 * SECOND + seed as u32 * 200 * MILLISECOND);
        for node in recorders.take(2) {
            cluster.ask(&MaintainNode { name: Node(node).to_string(), period: 600 * SECOND }).unwrap();
        }
        cluster.world.run_for(500 * MILLISECOND);
        cluster.attach(&volume, 1).write(0..8);
        assert!(!reads_within(&cluster, &reader, 10 * SECOND), "seed {seed}");
    }
}

#[test]
fn a_gateway_that_is_frozen_for_longer_than_a_short_lease_keeps_its_clients_if_nobody_waits_for_it() {
    let cluster = Cluster::new(1, shape(5));
    let (_, guest) = in_use(&cluster);
    for _ in 0..3 {
        cluster.process(Gateway(0)).pause();
        cluster.world.run_for(5 * SECOND);
        cluster.process(Gateway(0)).resume();
        assert!(reads_within(&cluster, &guest, 2 * SECOND));
        guest.write(0..8);
        cluster.world.run_for(60 * SECOND);
    }
}

#[test]
fn a_short_lease_outlasts_a_leader_that_freezes() {
    for seed in 0..8 {
        let cluster = Cluster::new(seed, shape(5));
        let (_, guest) = in_use(&cluster);
        cluster.world.run_for(seed as u32 * 50 * MILLISECOND);
        cluster.process(cluster.active_controller()).pause();
        reads_without_a_pause_for(&cluster, &guest, 10 * SECOND);
    }
}

#[test]
fn another_gateway_serves_within_three_seconds_of_the_death_of_the_owners_machine() {
    for seed in 0..12 {
        let cluster = Cluster::new(seed, shape(7));
        let (volume, _guest) = in_use(&cluster);
        cluster.world.run_for(seed as u32 * 37 * MILLISECOND);
        cluster.process(Gateway(0)).lose_power();
        let died = cluster.world.elapsed();
        match seed % 2 {
            0 => cluster.attach(&volume, 1).write(0..8),
            _ => cluster.attach(&volume, 1).verify(0..8),
        }
        let stall = cluster.world.elapsed() - died;
        assert!(stall < 3 * SECOND, "seed {seed}: {stall:?}");
    }
}

#[test]
fn a_gateway_that_crashes_serves_again_within_half_a_second() {
    for seed in 0..8 {
        let cluster = Cluster::new(seed, shape(7));
        let (volume, _guest) = in_use(&cluster);
        cluster.world.run_for(seed as u32 * 53 * MILLISECOND);
        let crashed = cluster.world.elapsed();
        cluster.restart(Gateway(0));
        cluster.attach(&volume, 0).write(0..8);
        let stall = cluster.world.elapsed() - crashed;
        assert!(stall < SECOND / 2, "seed {seed}: {stall:?}");
    }
}

#[test]
fn a_gateway_calls_no_recorder_while_its_renewals_are_answered() {
    let cluster = Cluster::new(1, shape(7));
    let _in_use = in_use(&cluster);
    cluster.world.run_for(120 * SECOND);
    let called = || cluster.world.callees_of("g1").into_iter().filter(|it| it.starts_with('n')).count();
    assert_eq!(called(), 0);
    kill_controllers(&cluster);
    cluster.world.run_for(10 * SECOND);
    assert_eq!(called(), 7);
}

/// The reader's gateway stays in touch with the controllers, and has a session in the store that has gone back.
#[test]
fn a_grant_that_was_lost_with_the_store_gets_no_lease_again() {
    for seed in 0..6 {
        let cluster = Cluster::new(seed, Shape { controllers: 1, ..shape(7) });
        let (volume, writer) = in_use(&cluster);
        cluster.world.run_for(30 * SECOND);
        let (old, homes) = (cluster.stores[0].image(), cluster.first_extent_nodes());
        (0..7).filter(|node| !homes.contains(node)).take(3).for_each(|node| cut_off(&cluster, Node(node)));
        let images = Vec::from_iter((0..7).map(|node| cluster.image_of(node)));
        cluster.process(Gateway(0)).pause();
        let reader = cluster.attach(&volume, 1);
        reader.verify(0..8);

        // The four recorders that had the grant lose it or are late, as they may for a change that was never saved.
        cluster.process(Controller(0)).lose_power();
        cluster.stores[0].replace(old);
        let reached =
            Vec::from_iter((0..7).filter(|node| !homes.contains(node)).skip(3).chain(homes.clone()));
        cluster.world.heal();
        reached[..2].iter().for_each(|&node| cluster.roll_back(node, &images[node]));
        reached[2..].iter().for_each(|&node| cut_off(&cluster, Node(node)));
        reached[..2]
            .iter()
            .map(|&it| Node(it))
            .chain([Controller(0)])
            .for_each(|it| cluster.ensure_running(it));
        cluster.process(Gateway(0)).resume();
        cluster.world.run_for(15 * SECOND);
        cluster.world.heal();
        cluster.world.try_block_on(30 * SECOND, writer.begin_write(0..8));
        cluster.world.try_block_on(5 * SECOND, reader.begin_read(0..8));
        assert!(is_read_within(&cluster, &volume, 0, 30 * SECOND));
    }
}

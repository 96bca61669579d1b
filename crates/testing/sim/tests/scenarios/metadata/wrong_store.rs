//! An old or empty store is put in by mistake. It gives out nothing, so putting the right one back is all that it takes.

use weir_commands::admin::{DrainNode, ListVolumes};
use weir_commands::recovery::AcceptLoss;
use weir_core::compat::Gate;
use weir_core::{Epoch, VolumeId};
use weir_metastore::MemoryStore;
use weir_metastore::store::Image;
use weir_rpc::Link;
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Shape};
use weir_wire::control::Release;

use crate::{MILLISECOND, SECOND, cut_off, is_read_within, replicated};

const NODES: usize = 5;

/// Returns the store that was there.
fn put_in(cluster: &Cluster, store: Image) -> Image {
    cluster.process(Controller(0)).lose_power();
    let former = cluster.stores[0].image();
    cluster.stores[0].replace(store);
    cluster.ensure_running(Controller(0));
    former
}

#[track_caller]
fn assert_accepted(cluster: &Cluster) {
    cluster.world.run_for(5 * SECOND);
    let warnings = cluster.status().warnings;
    assert!(!warnings.iter().any(|warning| warning.message.contains("metadata store")), "{warnings:?}");
}

#[test]
fn an_owner_that_is_waiting_for_an_extent_gets_none_from_an_old_store() {
    for seed in 0..24 {
        // With room for credit, the owner would not be waiting.
        let shape = Shape::of_mebibytes(&[4; NODES]);
        let cluster = Cluster::new(seed, shape);
        let volume = replicated(&cluster, 3, 8);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..8);
        cluster.world.run_for(30 * SECOND);
        let (old, extents) = (cluster.stores[0].image(), cluster.extents().len());
        // In these seeds the gateway knows no better than the old store, and the nodes are late to expose it.
        let is_ignorant = seed % 2 == 0;
        if is_ignorant {
            cluster.partition(Gateway(0), Controller(0));
        }
        cluster.create_volume("later", 8, volume.policy, false);
        cluster.world.run_for(2 * SECOND);

        cluster.process(Controller(0)).lose_power();
        cluster.world.heal();
        (0..NODES).filter(|_| is_ignorant).for_each(|node| cluster.partition(Node(node), Controller(0)));
        let mut write = Box::pin(guest.begin_write(0..8));
        assert_eq!(cluster.world.try_block_on(SECOND + seed as u32 * 7 * MILLISECOND, &mut write), None);
        let right = put_in(&cluster, old);
        // Nodes that are reached have the old store recovered a moment later.
        let time = if is_ignorant { 10 * SECOND } else { 3 * SECOND };
        assert_eq!(cluster.world.try_block_on(time, &mut write), None, "seed {seed}");
        assert_eq!(cluster.extents().len(), extents, "seed {seed}");

        put_in(&cluster, right);
        cluster.heal();
        assert_accepted(&cluster);
        cluster.wait("the write", write);
        cluster.attach(&volume, 0).verify(0..8);
    }
}

/// Its writes are answered, so they must be there whichever store the cell goes on with.
#[test]
fn what_an_owner_writes_on_credit_beside_an_old_store_outlasts_the_return_of_the_right_one() {
    for seed in 0..24 {
        let cluster = Cluster::new(seed, Shape::roomy(NODES));
        let volume = replicated(&cluster, 3, 16);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..16);
        cluster.world.run_for(30 * SECOND);
        let (old, is_ignorant) = (cluster.stores[0].image(), seed % 2 == 0);
        if is_ignorant {
            cluster.partition(Gateway(0), Controller(0));
        }
        cluster.create_volume("later", 8, volume.policy, false);
        cluster.world.run_for(2 * SECOND);

        cluster.process(Controller(0)).lose_power();
        cluster.world.heal();
        (0..NODES).filter(|_| is_ignorant).for_each(|node| cluster.partition(Node(node), Controller(0)));
        guest.write(0..8);
        cluster.world.run_for(seed as u32 * 7 * MILLISECOND);
        let right = put_in(&cluster, old);
        cluster.world.run_for([1, 3, 10][seed as usize % 3] * SECOND);
        let mut write = Box::pin(guest.begin_write(4..12));
        let is_waiting = cluster.world.try_block_on(SECOND, &mut write).is_none();

        if seed >= 12 {
            cluster.process(Gateway(0)).crash();
        }
        put_in(&cluster, right);
        cluster.heal();
        if is_waiting {
            cluster.wait("the write", write);
        }
        cluster.read_back(&volume, 1);
        assert_accepted(&cluster);
        cluster.process(Gateway(0)).crash();
        cluster.read_back(&volume, 1);
    }
}

#[test]
fn a_store_that_no_node_has_validated_finds_no_volume_and_takes_no_command() {
    let cluster = Cluster::new(1, Shape::roomy(NODES));
    let volume = replicated(&cluster, 2, 8);
    let old = cluster.stores[0].image();
    cluster.delete_volume(&volume);
    cluster.black_out();
    put_in(&cluster, old);
    cluster.ensure_running(Gateway(0));
    cluster.world.run_for(10 * SECOND);

    assert!(cluster.try_attach(&volume, 0, 20 * SECOND).is_none());
    assert_eq!(cluster.try_ask(&DrainNode { name: Node(0).to_string() }), None);
    assert!(cluster.status().nodes.iter().all(|node| !node.draining));
    assert_eq!(cluster.try_ask(&Release { volume: VolumeId::default(), epoch: Epoch(1) }), None);
}

#[test]
fn a_gateway_that_starts_beside_a_wrong_store_accepts_the_right_one() {
    for (is_empty, is_refused_by_then) in [(false, false), (false, true), (true, false), (true, true)] {
        let cluster = Cluster::new(1, Shape::roomy(NODES));
        let volume = replicated(&cluster, 2, 8);
        let wrong = if is_empty { Image::default() } else { cluster.stores[0].image() };
        cluster.attach(&volume, 0).write(0..8);
        cluster.world.run_for(5 * SECOND);
        cluster.black_out();
        let right = put_in(&cluster, wrong);
        (0..NODES).filter(|_| is_refused_by_then).for_each(|node| cluster.ensure_running(Node(node)));
        cluster.world.run_for(10 * SECOND);
        cluster.ensure_running(Gateway(0));
        assert_eq!(is_read_within(&cluster, &volume, 0, 10 * SECOND), is_refused_by_then);

        put_in(&cluster, right);
        cluster.heal();
        assert_accepted(&cluster);
        cluster.attach(&volume, 0).verify(0..8);
    }
}

#[test]
fn nodes_that_knew_no_better_than_an_old_store_accept_the_right_one() {
    for are_alone_with_it in [false, true] {
        let cluster = Cluster::new(1, Shape::roomy(NODES));
        let volume = replicated(&cluster, 2, 8);
        (0..2).for_each(|node| cluster.process(Node(node)).lose_power());
        cluster.world.run_for(2 * SECOND);
        let old = cluster.stores[0].image();
        cluster.attach(&volume, 0).write(0..8);
        cluster.black_out();
        let right = put_in(&cluster, old);
        (0..if are_alone_with_it { 2 } else { NODES }).for_each(|node| cluster.ensure_running(Node(node)));
        cluster.world.run_for(30 * SECOND);

        put_in(&cluster, right);
        cluster.heal();
        assert_accepted(&cluster);
        cluster.attach(&volume, 0).verify(0..8);
    }
}

#[test]
fn one_controller_on_an_empty_store_answers_no_command_and_stops_nothing() {
    let cluster = Cluster::new(1, Shape { controllers: 3, ..Shape::roomy(NODES) });
    let volume = replicated(&cluster, 2, 8);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..8);
    let active = cluster.active_controller();
    let mistaken = cluster.shape.controllers_of(0).find(|&other| other != active).unwrap();
    cluster.process(mistaken).crash();
    let astray = cluster.world.start("astray");
    let store = MemoryStore::default().connect(&astray.host(), "astray");
    let config = weir_controller::Config::new("astray", &mistaken.address());
    let running = weir_controller::run(astray.host(), config, store);
    astray.spawn(async move { drop(running.await) });

    for _ in 0..3 {
        cluster.world.run_for(10 * SECOND);
        let link = Link::new(&cluster.world.host(), &mistaken.address());
        let listed = cluster.wait("an answer", link.call(&ListVolumes));
        assert!(!matches!(listed, Ok(Ok(_))), "it has listed the volumes of an empty cell");
        guest.write(0..8);
        guest.verify(0..8);
        cluster.restart(active);
    }
}

/// The gateway is out of touch while the nodes validate the old store, and until then it alone may know of the extent.
#[test]
fn no_write_is_acknowledged_in_an_extent_that_a_validated_store_lacks() {
    for seed in 0..8 {
        let cluster = Cluster::new(seed, Shape::roomy(NODES));
        let volume = replicated(&cluster, 2, 8);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..8);
        cluster.world.run_for(30 * SECOND);
        for node in (0..NODES).map(Node) {
            cut_off(&cluster, node);
            cluster.partition(Gateway(0), node);
        }
        let old = cluster.stores[0].image();
        let mut write = Box::pin(guest.begin_write(0..8));
        assert_eq!(cluster.world.try_block_on(20 * MILLISECOND, &mut write), None);
        cluster.process(Gateway(0)).pause();
        put_in(&cluster, old);
        cluster.world.heal();
        cut_off(&cluster, Gateway(0));
        cluster.world.run_for(2 * SECOND);
        cluster.process(Gateway(0)).resume();
        cluster.world.try_block_on(SECOND, &mut write);

        // The guide says to restore the store that has served.
        cluster.black_out();
        cluster.restore_store_from_itself();
        cluster.heal();
        let _unless_needless =
            cluster.ask(&AcceptLoss { gate: Gate::ALWAYS, request: 1, volume: cluster.volumes()[0].info.id });
        assert!(is_read_within(&cluster, &volume, 1, 60 * SECOND), "seed {seed}");
    }
}

/// The other nodes validate the old store, as they must if that node is dead.
#[test]
fn the_right_store_is_accepted_though_only_one_late_node_knew_better_than_the_old_one() {
    let cluster = Cluster::new(1, Shape::roomy(NODES));
    let volume = replicated(&cluster, 2, 8);
    cluster.attach(&volume, 0).write(0..8);
    cluster.world.run_for(30 * SECOND);
    (1..NODES).for_each(|node| cluster.process(Node(node)).lose_power());
    let old = cluster.stores[0].image();
    cluster.stop_gateway(0);
    cluster.world.run_for(4 * SECOND);
    cluster.black_out();
    let right = put_in(&cluster, old);
    (1..NODES).for_each(|node| cluster.ensure_running(Node(node)));
    cluster.world.run_for(10 * SECOND);

    put_in(&cluster, right);
    cluster.heal();
    assert_accepted(&cluster);
}

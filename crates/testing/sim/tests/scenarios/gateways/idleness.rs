//! Tests of what a gateway releases when it has no use for it.

use std::rc::Rc;

use weir_commands::admin::GetStatus;
use weir_commands::volumes::GrowVolume;
use weir_core::Policy;
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Shape, Volume};

use crate::{SECOND, is_read_within, plain_client};

fn is_in(cluster: &Cluster, gateway: usize, cell: usize) -> bool {
    cluster.ask_cell(cell, &GetStatus).gateways.contains(&Gateway(gateway).to_string())
}

fn nodes_called_by(cluster: &Cluster, gateway: usize) -> usize {
    let callees = cluster.world.callees_of(&Gateway(gateway).to_string());
    (0..cluster.shape.nodes()).filter(|&node| callees.contains(&Node(node).to_string())).count()
}

/// Returns two cells with a volume in each, in the cells' order.
fn two_cells(gateways: usize, shared: bool) -> (Cluster, [Rc<Volume>; 2]) {
    let cluster = Cluster::new(1, Shape { cells: 2, gateways, ..Shape::roomy(10) });
    let volumes =
        ["v0", "v1"].map(|name| cluster.create_volume(name, 8, Policy::new(3, None).unwrap(), shared));
    (cluster, volumes)
}

#[test]
fn connections_to_nodes_are_closed_while_a_guest_is_idle_and_it_never_notices() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = cluster.create_volume("v", 8, Policy::new(3, None).unwrap(), false);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..8);
    assert!(nodes_called_by(&cluster, 0) >= 3);
    cluster.world.run_for(200 * SECOND);

    assert_eq!(nodes_called_by(&cluster, 0), 0);
    guest.verify(0..8);
    guest.write(0..8);
}

fn extents_opened_by_a_large_volume_at_rest(seed: u64) -> u64 {
    let cluster = Cluster::new(seed, Shape { max_extent_slots: 1024, ..Shape::of_mebibytes(&[128; 8]) });
    cluster.create_volume("disk", 64, Policy::with_usual_stripe(3).unwrap(), false);
    cluster.ask(&GrowVolume { name: "disk".into(), size_bytes: 2 << 40, seen: Default::default() }).unwrap();
    let client = plain_client(&cluster, 0, "disk");
    let write = |offset| cluster.wait("a write", client.write(offset, vec![1; 4096].into())).unwrap();
    // The summary has an entry for each 256 MiB that holds anything, as it has for any full volume of this size.
    (0..8192).for_each(|nth| write(nth << 28));
    cluster.stop_gateway(0);
    cluster.ensure_running(Gateway(0));
    cluster.wait("a write", plain_client(&cluster, 0, "disk").write(0, vec![2; 4096].into())).unwrap();

    cluster.world.run_for(120 * SECOND);
    let before = cluster.status().counters.extents_opened;
    cluster.world.run_for(60 * SECOND);
    cluster.status().counters.extents_opened - before
}

#[test]
fn a_volume_whose_summary_has_eight_slots_opens_no_extent_while_it_is_idle() {
    // It depends on where the last summary falls in its extent.
    for seed in 0..16 {
        assert_eq!(extents_opened_by_a_large_volume_at_rest(seed), 0, "extents opened in an idle minute");
    }
}

#[test]
fn a_gateway_leaves_the_cell_that_its_guests_have_left_and_comes_back_for_the_next() {
    let (cluster, [near, far]) = two_cells(3, false);
    let _residents = [1, 2].map(|gateway| cluster.attach(&far, gateway));
    let silent = cluster.attach(&near, 0);
    silent.write(0..8);
    let visitor = cluster.attach(&far, 0);
    visitor.write(0..8);
    cluster.world.run_for(200 * SECOND);
    visitor.write(0..4);
    // A node that is down is probed for as long as the gateway is in its cell.
    cluster.process(Node(1)).pause();
    visitor.verify(0..8);
    drop(visitor);
    cluster.world.run_for(200 * SECOND);

    assert_eq!([0, 1].map(|cell| is_in(&cluster, 0, cell)), [true, false]);
    assert_ne!(cluster.report_on(&far).owner, Some(Gateway(0).to_string()));
    assert_eq!(nodes_called_by(&cluster, 0), 0);
    silent.write(0..8);
    let next = cluster.attach(&far, 0);
    next.verify(0..8);
    next.write(0..8);
}

#[test]
fn a_gateway_stays_in_a_cell_that_would_be_short_of_adopters() {
    let (cluster, [near, far]) = two_cells(2, false);
    let _resident = cluster.attach(&near, 0);
    cluster.attach(&far, 0).write(0..8);
    cluster.world.run_for(400 * SECOND);

    assert_eq!(cluster.report_on(&far).owner, Some(Gateway(0).to_string()));
}

#[test]
fn a_gateway_keeps_a_shared_volume_that_is_used_through_another() {
    let (cluster, [near, far]) = two_cells(3, true);
    let _residents = [cluster.attach(&near, 0), cluster.attach(&far, 2)];
    cluster.attach(&far, 0).write(0..8);
    let guest = cluster.attach(&far, 1);
    for _ in 0..10 {
        cluster.world.run_for(30 * SECOND);
        guest.write(0..8);
    }

    assert_eq!(cluster.report_on(&far).owner, Some(Gateway(0).to_string()));
}

#[test]
fn a_gateway_keeps_a_shared_volume_whose_client_at_another_is_silent_since_a_new_owner_would_disconnect_it() {
    let (cluster, [near, far]) = two_cells(3, true);
    let _residents = [cluster.attach(&near, 0), cluster.attach(&far, 2)];
    cluster.attach(&far, 0).write(0..8);
    let guest = cluster.attach(&far, 1);
    guest.write(0..8);
    cluster.world.run_for(400 * SECOND);

    guest.write(0..8);
}

#[test]
fn a_store_that_is_rolled_back_while_a_gateway_is_away_is_exposed_when_it_returns() {
    let (cluster, [near, far]) = two_cells(3, false);
    let residents = [cluster.attach(&near, 0), cluster.attach(&far, 1), cluster.attach(&far, 2)];
    let old = cluster.stores[1].image();
    cluster.attach(&far, 0).write(0..8);
    cluster.world.run_for(200 * SECOND);
    assert!(!is_in(&cluster, 0, 1));

    // Nobody else is left to tell.
    let nodes = (0..10).filter(|&node| cluster.shape.cell_of(node) == 1).map(Node);
    nodes
        .chain([Gateway(1), Gateway(2), Controller(1)])
        .for_each(|machine| cluster.process(machine).lose_power());
    cluster.stores[1].replace(old);
    cluster.ensure_running(Controller(1));
    assert!(!is_read_within(&cluster, &far, 0, 20 * SECOND));

    let warnings = cluster.ask_cell(1, &GetStatus).warnings;
    assert!(
        warnings.iter().any(|warning| warning.message.contains("older than one that g0 has seen")),
        "{warnings:?}"
    );
    residents[0].write(0..8);
}

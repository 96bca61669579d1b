//! Each of these runs looks, to all that takes part in it, like another in which the cell must do just what it does.
//! `journal/bug-look-alikes.md` names the other run.

use weir_core::compat::Gate;
use weir_nbd::Client;
use weir_sim::Machine::{self, Controller, Gateway, Node};
use weir_sim::{Cluster, Shape};
use weir_wire::admin::ListVolumes;
use weir_wire::loss::AcceptLoss;

use super::recovery::{erase_in_a_blackout, patient};
use crate::{SECOND, give_up, is_read_within, plain_client, replicated};

const OLD: u8 = 1;
const NEW: u8 = 2;

fn write(cluster: &Cluster, client: &Client, byte: u8) {
    cluster.wait("a write", client.write(0, vec![byte; 4096].into())).unwrap();
}

/// Returns a cell of five nodes, and the client that has written its volume through the first gateway.
fn written() -> (Cluster, Client) {
    let cluster = Cluster::new(1, Shape { rebuild_after: 3600 * SECOND, ..Shape::of_mebibytes(&[128; 5]) });
    replicated(&cluster, 2, 256);
    let client = plain_client(&cluster, 0, "disk");
    write(&cluster, &client, OLD);
    cluster.world.run_for(30 * SECOND);
    (cluster, client)
}

fn assert_reads_nothing_older(cluster: &Cluster, client: &Client) {
    let read = cluster.world.try_block_on(60 * SECOND, client.read(0, 4096)).and_then(Result::ok);
    assert!(read.is_none_or(|bytes| bytes[0] == NEW), "older bytes are served");
}

/// Look-alikes
#[test]
#[should_panic(expected = "older bytes are served")]
fn no_older_bytes_are_served_if_two_of_five_nodes_go_back_with_the_store_and_a_third_is_late() {
    let (cluster, client) = written();
    (3..5).for_each(|node| cluster.process(Node(node)).lose_power());
    let (store, disks) = (cluster.stores[0].image(), [0, 1].map(|node| (node, cluster.image_of(node))));
    write(&cluster, &client, NEW);
    cluster.black_out();
    cluster.stores[0].replace(store);
    disks.iter().for_each(|(node, image)| cluster.roll_back(*node, image));
    cluster.heal_but_for(&[2]);
    cluster.world.run_for(SECOND);
    assert_reads_nothing_older(&cluster, &plain_client(&cluster, 1, "disk"));
}

/// Look-alikes
#[test]
#[should_panic(expected = "older bytes are served")]
fn no_older_bytes_are_served_if_two_holders_of_a_dead_gateway_s_notes_go_back_and_the_third_is_late() {
    let (cluster, client) = written();
    [Controller(0), Node(3), Node(4)].into_iter().for_each(|it| cluster.process(it).lose_power());
    let disks = [0, 1].map(|node| (node, cluster.image_of(node)));
    write(&cluster, &client, NEW);
    cluster.black_out();
    disks.iter().for_each(|(node, image)| cluster.roll_back(*node, image));
    cluster.heal_but_for(&[2]);
    cluster.world.run_for(SECOND);
    assert_reads_nothing_older(&cluster, &plain_client(&cluster, 1, "disk"));
}

/// Look-alikes
#[test]
#[should_panic(expected = "older bytes are served")]
fn no_older_bytes_are_served_beside_a_quorum_of_recorders_that_is_forgotten_while_it_runs() {
    let cluster = Cluster::new(1, patient(10));
    replicated(&cluster, 3, 8);
    let stranded = plain_client(&cluster, 0, "disk");
    cluster.wait("a read", stranded.read(0, 4096)).unwrap();
    cluster.world.run_for(30 * SECOND);
    let quorum = Vec::from_iter(super::recovery::recorders(&cluster).into_iter().take(5));
    let is_stranded = |it: &Machine| *it == Gateway(0) || matches!(it, Node(node) if quorum.contains(node));
    let (some, others): (Vec<_>, Vec<_>) = cluster.shape.machines().into_iter().partition(is_stranded);
    some.iter().for_each(|&one| others.iter().for_each(|&other| cluster.partition(one, other)));
    cluster.world.run_for(20 * SECOND);
    quorum.iter().for_each(|&node| give_up(&cluster, node));
    cluster.world.run_for(20 * SECOND);
    // The stranded gateway may have used its credit.
    let accept = AcceptLoss { gate: Gate::ALWAYS, request: 1, volume: cluster.volumes()[0].info.id };
    cluster.ask(&accept).unwrap();
    write(&cluster, &plain_client(&cluster, 1, "disk"), NEW);
    assert_reads_nothing_older(&cluster, &stranded);
}

/// Look-alikes
#[test]
#[should_panic(expected = "the volume is denied")]
fn three_blank_nodes_on_an_erased_store_deny_no_volume() {
    let cluster = Cluster::new(1, patient(8));
    replicated(&cluster, 3, 8);
    (0..3).for_each(|node| cluster.destroy(node));
    cluster.erase_controllers_disks();
    erase_in_a_blackout(&cluster, &Vec::from_iter(3..8));
    cluster.world.run_for(10 * SECOND);
    assert!(cluster.try_ask(&ListVolumes).is_none_or(|listed| listed.len() == 1), "the volume is denied");
}

/// Few recorders
#[test]
#[should_panic(expected = "nothing is served")]
fn five_nodes_serve_three_copies_unaided_after_a_blackout_that_destroys_two() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    let volume = replicated(&cluster, 3, 8);
    cluster.attach(&volume, 0).write(0..8);
    cluster.close_volumes();
    cluster.black_out();
    cluster.heal_but_for(&[0, 1]);
    assert!(is_read_within(&cluster, &volume, 0, 60 * SECOND), "nothing is served");
}

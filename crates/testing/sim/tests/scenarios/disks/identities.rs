//! Neither a name nor an address is an identity. Nodes that come back under other names or at each other's addresses,
//! as under DHCP or in containers, cost no data and no read. No disk is harmed in these stories.

use std::time::Duration;

use weir_commands::recovery::RejoinNode;
use weir_commands::status::NodeReport;
use weir_core::StoreId;
use weir_core::compat::Gate;
use weir_metastore::MemoryStore;
use weir_sim::Machine::{Gateway, Node};
use weir_sim::{Cluster, Outcome, Shape};
use weir_wire::Controllers;
use weir_wire::control::ListNames;
use weir_wire::types::NodeState;

use crate::{SECOND, replicated};

const BLOCKS: u32 = 256;

fn patient(nodes: usize) -> Shape {
    Shape { gateways: 1, rebuild_after: 600 * SECOND, ..Shape::roomy(nodes) }
}

fn start(cluster: &Cluster, nodes: &[usize]) {
    nodes.iter().for_each(|&node| cluster.ensure_running(Node(node)));
}

fn all_are_up(cluster: &Cluster) -> bool {
    cluster.status().nodes.iter().all(|node| node.state == NodeState::Up)
}

/// Every node restarts while a volume is being cleaned. The gateway stays up, so no copy is fenced.
fn restart_during_cleaning(seed: u64, moves: bool) {
    const NODES: [usize; 5] = [0, 1, 2, 3, 4];
    let cluster = Cluster::new(seed, patient(NODES.len()));
    let guest = cluster.attach(&replicated(&cluster, 3, BLOCKS), 0);
    guest.write(0..BLOCKS);
    cluster.stores[0].set_faults(|faults| faults.delay = SECOND);
    (0..BLOCKS).step_by(8).for_each(|block| guest.trim(block + 1..block + 8));
    cluster.world.run_for(SECOND / 4 * seed as u32);

    if moves {
        cluster.rotate_addresses(&NODES);
    }
    NODES.into_iter().for_each(|node| cluster.restart(Node(node)));
    cluster.world.run_for(5 * SECOND);
    cluster.stores[0].set_faults(|faults| faults.delay = Duration::ZERO);
    cluster.world.run_for(120 * SECOND);
    assert!(all_are_up(&cluster));
    guest.verify(0..BLOCKS);
}

#[test]
fn cleaning_loses_nothing_when_the_nodes_come_back_at_their_own_addresses() {
    (0..60).for_each(|seed| restart_during_cleaning(seed, false));
}

#[test]
fn cleaning_loses_nothing_when_the_nodes_come_back_at_each_others_addresses() {
    (0..60).for_each(|seed| restart_during_cleaning(seed, true));
}

/// Kills the nodes of the first extent, and has others start at their addresses. Returns the former.
fn put_others_in_the_place_of_the_holders(cluster: &Cluster) -> Vec<usize> {
    let holders = cluster.first_extent_nodes();
    let others = (0..cluster.shape.nodes()).filter(|node| !holders.contains(node));
    for (&holder, other) in holders.iter().zip(others) {
        cluster.rotate_addresses(&[holder, other]);
        start(cluster, &[other]);
    }
    holders
}

#[test]
fn a_read_waits_for_the_nodes_that_have_its_copies_while_others_listen_at_their_addresses() {
    for seed in 0..5 {
        let cluster = Cluster::new(seed, patient(6));
        let guest = cluster.attach(&replicated(&cluster, 2, BLOCKS), 0);
        guest.write(0..BLOCKS);
        cluster.world.run_for(30 * SECOND);
        let holders = put_others_in_the_place_of_the_holders(&cluster);
        cluster.world.run_for(5 * SECOND);
        let read = guest.begin_read(0..1);
        cluster.world.run_for(10 * SECOND);
        start(&cluster, &holders);
        assert_eq!(cluster.wait("a read", read), Outcome::Done);
    }
}

#[test]
fn a_takeover_does_not_end_the_log_on_the_word_of_nodes_that_have_the_addresses_of_its_copies() {
    for copies in [2, 3] {
        let cluster = Cluster::new(1, patient(8));
        let volume = replicated(&cluster, copies, BLOCKS);
        cluster.attach(&volume, 0).write(0..1);
        cluster.process(Gateway(0)).crash();
        let holders = put_others_in_the_place_of_the_holders(&cluster);
        cluster.ensure_running(Gateway(0));
        cluster.world.run_for(30 * SECOND);
        start(&cluster, &holders);
        cluster.read_back(&volume, 0);
    }
}

/// The volume is in use throughout, and its gateway is replaced while the names are wrong.
fn misname_for_a_while(name_for: impl Fn(usize) -> String) {
    let cluster = Cluster::new(1, patient(4));
    let volume = replicated(&cluster, 2, BLOCKS);
    cluster.attach(&volume, 0).write(0..BLOCKS);
    (0..4).for_each(|node| cluster.misname(node, &name_for(node)));
    start(&cluster, &[0, 1, 2, 3]);
    cluster.restart(Gateway(0));
    cluster.world.run_for(30 * SECOND);
    let warnings = cluster.status().warnings;

    cluster.heal();
    cluster.wait_until("the nodes to be up", || all_are_up(&cluster));
    cluster.read_back(&volume, 0);
    assert!(
        warnings.iter().any(|it| it.message.contains("its disks are those of n0: start it as n0")),
        "{warnings:?}"
    );
}

#[test]
fn nodes_that_start_under_each_others_names_are_turned_away_and_lose_nothing() {
    misname_for_a_while(|node| Node((node + 1) % 4).to_string());
}

#[test]
fn nodes_that_start_under_new_names_are_turned_away_and_lose_nothing() {
    misname_for_a_while(|node| format!("n{node}.dc2"));
}

/// Each has the other's name and address, so only the disks tell them apart.
#[test]
fn a_node_that_has_another_nodes_disks_does_not_answer_for_its_own() {
    let cluster = Cluster::new(1, patient(4));
    let volume = replicated(&cluster, 2, BLOCKS);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..1);
    let holders = cluster.first_extent_nodes();
    cluster.rotate_addresses(&holders);
    cluster.misname(holders[0], &Node(holders[1]).to_string());
    cluster.misname(holders[1], &Node(holders[0]).to_string());
    start(&cluster, &holders);
    cluster.restart(Gateway(0));
    cluster.world.run_for(30 * SECOND);
    cluster.heal();
    cluster.read_back(&volume, 0);
}

#[test]
fn a_node_rejoins_on_the_disks_of_a_retired_one_if_they_may_be_overwritten() {
    let cluster = Cluster::new(1, Shape { rebuild_after: 5 * SECOND, ..patient(6) });
    let volume = replicated(&cluster, 3, BLOCKS);
    cluster.attach(&volume, 0).write(0..BLOCKS);
    let [retired, heir, _] = cluster.first_extent_nodes()[..] else { unreachable!() };
    cluster.process(Node(retired)).lose_power();
    cluster.forget(retired);
    cluster.settle();
    cluster.process(Node(heir)).lose_power();
    cluster.disks[heir].restore(&cluster.image_of(retired));
    start(&cluster, &[heir]);
    cluster.world.run_for(3 * SECOND);

    let (gate, name) = (Gate::early(), Node(heir).to_string());
    let plain = RejoinNode { gate, name, overwrite: false, even_with_last_copies: false };
    assert!(cluster.ask(&plain).is_err(), "the pieces on them have been erased unasked");
    cluster.rejoin(heir, false).unwrap();
    let is_up = |node: &NodeReport| node.name == plain.name && node.state == NodeState::Up;
    cluster.wait_until("the node to be up", || cluster.status().nodes.iter().any(is_up));
    cluster.read_back(&volume, 0);
}

#[test]
fn a_controller_of_another_cluster_at_the_address_of_a_dead_one_is_passed_over() {
    for seed in 0..5 {
        let cluster = Cluster::new(seed, Shape { controllers: 3, ..patient(4) });
        let guest = cluster.attach(&replicated(&cluster, 2, BLOCKS), 0);
        guest.write(0..BLOCKS);
        let dead = cluster.active_controller();
        cluster.process(dead).crash();
        let stranger = cluster.world.start("stranger");
        let store = MemoryStore::default().connect(&stranger.host(), "stranger");
        let config = weir_controller::Config::new("stranger", &dead.address());
        let running = weir_controller::run(stranger.host(), config, store);
        stranger.spawn(async move { drop(running.await) });

        for _ in 0..20 {
            guest.write(0..BLOCKS);
            cluster.world.run_for(SECOND);
        }
        guest.verify(0..BLOCKS);
    }
}

#[test]
fn a_controller_takes_no_call_that_is_meant_for_another_clusters() {
    let cluster = Cluster::new(1, patient(4));
    cluster.begin_cell(0);
    let controllers = Controllers::new(&cluster.world.host(), &cluster.shape.front_addresses());
    let ask = || cluster.wait("an answer", controllers.try_each(&ListNames, SECOND));
    cluster.wait_until("a controller to answer", || ask().is_ok());
    controllers.keep_to_cell_of(StoreId(1));
    assert!(ask().is_err());
}

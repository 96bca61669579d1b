//! A leader that most nodes cannot reach, although it reaches its store and its gateways.

use std::rc::Rc;

use weir_core::{Policy, Stripe};
use weir_sim::Machine::{Controller, Node};
use weir_sim::{Cluster, Machine, Shape, Volume};

use crate::{SECOND, longest_wait};

const BLOCKS: u32 = 6000;

/// Returns nine nodes, well filled with stripes that have some garbage in them.
fn striped(controllers: usize) -> (Cluster, Rc<Volume>) {
    let shape = Shape { controllers, encode_after: SECOND, ..Shape::of_mebibytes(&[12; 9]) };
    let cluster = Cluster::new(1, shape);
    let policy = Policy::new(3, Stripe::new(4, 2).ok()).unwrap();
    let volume = cluster.create_volume("disk", BLOCKS, policy, false);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..BLOCKS);
    cluster.world.run_for(10 * SECOND);
    (0..BLOCKS).step_by(16).for_each(|block| guest.write(block..block + 1));
    cluster.world.run_for(10 * SECOND);
    drop(guest);
    (cluster, volume)
}

fn cut_off_from_six(cluster: &Cluster, controller: Machine) {
    (3..9).for_each(|node| cluster.partition(controller, Node(node)));
}

fn partition_the_controllers(cluster: &Cluster) {
    (0..3).for_each(|nth| cluster.partition(Controller(nth), Controller((nth + 1) % 3)));
}

fn stripes(cluster: &Cluster) -> Vec<(weir_core::ExtentId, Vec<String>)> {
    let stripes = cluster.extents().into_iter().filter(|extent| extent.nodes.len() == 6);
    stripes.map(|extent| (extent.id, extent.nodes)).collect()
}

#[test]
fn a_leader_that_is_cut_off_from_most_nodes_gives_way_once_and_nothing_is_rewritten() {
    for can_be_relayed in [true, false] {
        let (cluster, volume) = striped(3);
        let (guest, before, stripes_before) =
            (cluster.attach(&volume, 0), cluster.status(), stripes(&cluster));
        guest.write(0..1);
        cut_off_from_six(&cluster, cluster.active_controller());
        if !can_be_relayed {
            partition_the_controllers(&cluster);
        }
        let waited = longest_wait(&cluster, &guest, 0..16, 40 * SECOND);
        assert!(waited < if can_be_relayed { SECOND } else { 3 * SECOND }, "{waited:?}");
        assert_eq!(cluster.status().term.0, before.term.0 + 1);
        let after = stripes(&cluster);
        assert!(stripes_before.iter().filter(|stripe| !after.contains(stripe)).count() <= 1);
    }
}

#[test]
fn controllers_that_are_all_cut_off_neither_take_turns_nor_rewrite_anything_and_reads_go_on() {
    for controllers in [1, 3] {
        let (cluster, volume) = striped(controllers);
        let (guest, before, stripes_before) =
            (cluster.attach(&volume, 0), cluster.status(), stripes(&cluster));
        guest.verify(0..1);
        (0..controllers).for_each(|nth| cut_off_from_six(&cluster, Controller(nth)));
        for block in (0..BLOCKS).step_by(15) {
            let began = cluster.world.elapsed();
            guest.verify(block..block + 1);
            assert!(cluster.world.elapsed() - began < SECOND / 2, "a read at {began:?}");
            cluster.world.run_for(SECOND / 5);
        }
        assert_eq!(cluster.status().term, before.term);
        let after = stripes(&cluster);
        let rewritten = stripes_before.iter().filter(|stripe| !after.contains(stripe)).count();
        assert_eq!(rewritten, 0, "of {}", stripes_before.len());
    }
}

#[test]
fn a_leader_that_no_node_reaches_gives_way_although_it_answers_late_and_its_standby_has_just_led() {
    let cluster = Cluster::new(1, Shape { controllers: 2, ..Shape::roomy(5) });
    for _ in 0..2 {
        let leader = cluster.active_controller();
        (0..5).for_each(|node| cluster.partition(leader, Node(node)));
        cluster.process(leader).pause();
        cluster.world.run_for(SECOND * 6 / 10);
        cluster.process(leader).resume();
        cluster.world.run_for(4 * SECOND);
        assert_ne!(cluster.active_controller(), leader);
        cluster.world.heal();
        cluster.world.run_for(8 * SECOND);
    }
}

#[test]
fn without_gateways_the_controller_that_most_nodes_reach_keeps_leading() {
    let cluster = Cluster::new(1, Shape { controllers: 3, gateways: 0, ..Shape::roomy(9) });
    let before = cluster.status();
    let Controller(leader) = cluster.active_controller() else { unreachable!() };
    cut_off_from_six(&cluster, Controller(leader));
    cluster.partition(Controller((leader + 1) % 3), Node(0));
    partition_the_controllers(&cluster);
    cluster.world.run_for(15 * SECOND);
    let settled = cluster.status();
    assert_eq!(settled.active_controller, Controller((leader + 2) % 3).to_string());
    assert!(settled.term.0 <= before.term.0 + 2);
    cluster.world.run_for(100 * SECOND);
    assert_eq!(cluster.status().term, settled.term);
}

//! Turning copies into stripes loses nothing and leaks nothing, whatever fails meanwhile.

use std::rc::Rc;

use futures::future::join_all;
use weir_core::Policy;
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Outcome, Shape, Volume};

use crate::{MILLISECOND, SECOND};

const BLOCKS: u32 = 192;

/// Returns a cluster with three copies of everything, which is about to become 4+2.
fn cluster_about_to_encode(seed: u64) -> (Cluster, Rc<Volume>) {
    nodes_about_to_encode(seed, 8)
}

fn nodes_about_to_encode(seed: u64, nodes: usize) -> (Cluster, Rc<Volume>) {
    let cluster = Cluster::new(seed, Shape { encode_after: SECOND, ..Shape::roomy(nodes) });
    let volume = cluster.create_volume("disk", BLOCKS, Policy::with_usual_stripe(3).unwrap(), false);
    cluster.attach(&volume, 0).write(0..BLOCKS);
    (cluster, volume)
}

fn await_stripes(cluster: &Cluster, volume: &Volume) {
    cluster.wait_until("most of the volume to be in stripes", || {
        let report = cluster.report_on(volume);
        2 * report.striped_extents > report.extents && cluster.first_extent_nodes().len() == 6
    });
}

#[test]
fn stripes_are_built_and_two_of_their_pieces_rebuilt_where_jobs_are_checked() {
    let cluster = Cluster::new(1, Shape { encode_after: SECOND, checks_jobs: true, ..Shape::roomy(9) });
    let volume = cluster.create_volume("disk", BLOCKS, Policy::with_usual_stripe(3).unwrap(), false);
    cluster.attach(&volume, 0).write(0..BLOCKS);
    await_stripes(&cluster, &volume);
    cluster.first_extent_nodes()[..2].iter().for_each(|&node| cluster.destroy(node));
    cluster.settle();
    cluster.first_extent_nodes()[2..4].iter().for_each(|&node| cluster.destroy(node));
    cluster.attach(&volume, 1).verify(0..BLOCKS);
}

/// Runs until nodes hold space for pieces that no layout names yet.
fn await_encoding(cluster: &Cluster) {
    let reserved_bytes = || cluster.status().nodes.iter().map(|node| node.used_bytes).sum::<u64>();
    let placed_bytes =
        || cluster.extents().iter().map(|extent| extent.piece_bytes * extent.nodes.len() as u64).sum();
    while reserved_bytes() <= placed_bytes() {
        assert!(cluster.world.elapsed() < 60 * SECOND, "no encoding has begun");
    }
}

#[test]
fn cold_data_becomes_stripes_that_survive_the_loss_of_two_nodes() {
    let (cluster, volume) = nodes_about_to_encode(1, 9);
    await_stripes(&cluster, &volume);
    cluster.first_extent_nodes()[..2].iter().for_each(|&node| cluster.destroy(node));
    cluster.attach(&volume, 0).verify(0..BLOCKS);
    cluster.world.run_for(2 * SECOND);
    assert!(cluster.status().counters.decoded_reads > 0);

    cluster.settle();
    cluster.first_extent_nodes()[2..4].iter().for_each(|&node| cluster.destroy(node));
    cluster.attach(&volume, 1).verify(0..BLOCKS);
}

#[test]
fn a_rewrite_during_encoding_survives_a_rebuild() {
    let (cluster, volume) = cluster_about_to_encode(1);
    let guest = cluster.attach(&volume, 0);
    await_encoding(&cluster);
    (0..BLOCKS).step_by(16).for_each(|block| guest.write(block..block + 1));
    await_stripes(&cluster, &volume);

    cluster.destroy(cluster.first_extent_nodes()[0]);
    cluster.settle();
    guest.verify(0..BLOCKS);
}

#[test]
fn a_blackout_at_any_step_of_encoding_leaves_the_copies_or_the_stripe_whole() {
    for step in 0..16 {
        let (cluster, volume) = cluster_about_to_encode(step.into());
        await_encoding(&cluster);
        cluster.world.run_for(step * 10 * MILLISECOND);
        let homes = cluster.first_extent_nodes();
        cluster.black_out();
        homes[..2].iter().for_each(|&node| cluster.destroy(node));
        cluster.heal();
        cluster.attach(&volume, 1).verify(0..BLOCKS);
    }
}

#[test]
fn a_crash_of_any_role_during_encoding_leaks_no_space() {
    for step in 0..15 {
        let (cluster, volume) = cluster_about_to_encode(step.into());
        let victim = [Controller(0), Gateway(0), Node(cluster.first_extent_nodes()[0])][step as usize % 3];
        await_encoding(&cluster);
        cluster.world.run_for(step * 10 * MILLISECOND);
        cluster.restart(victim);
        await_stripes(&cluster, &volume);
        cluster.delete_volume(&volume);
        cluster.check_nothing_is_left();
    }
}

#[test]
fn deleting_a_volume_during_encoding_leaks_no_space() {
    for step in 0..8 {
        let (cluster, volume) = cluster_about_to_encode(step.into());
        await_encoding(&cluster);
        cluster.world.run_for(step * 10 * MILLISECOND);
        cluster.delete_volume(&volume);
        cluster.check_nothing_is_left();
    }
}

#[test]
fn a_scrub_repairs_damage_before_it_can_add_up() {
    let (cluster, volume) = cluster_about_to_encode(1);
    await_stripes(&cluster, &volume);
    for slow in (0..cluster.disks.len()).flat_map(|node| cluster.drives_of(node, "slow")) {
        (0..30).for_each(|_| slow.flip_random_bit());
        cluster.settle_and_scrub();
    }
    assert!(cluster.status().counters.pieces_rebuilt > 0);
    cluster.first_extent_nodes()[..2].iter().for_each(|&node| cluster.destroy(node));
    cluster.attach(&volume, 1).verify(0..BLOCKS);
}

#[test]
fn a_node_that_returns_from_before_the_encoding_never_answers_wrongly() {
    let (cluster, volume) = cluster_about_to_encode(1);
    let node = cluster.first_extent_nodes()[0];
    let old = cluster.image_of(node);
    await_stripes(&cluster, &volume);
    cluster.attach(&volume, 0).write(0..32);
    cluster.roll_back(node, &old);
    cluster.heal();
    cluster.attach(&volume, 1).verify(0..BLOCKS);
    cluster.settle();
    cluster.delete_volume(&volume);
    cluster.check_nothing_is_left();
}

/// Each read is late, begins to decode, and then hears that its own node has restarted.
#[test]
fn reads_of_a_stripe_that_wait_out_a_power_cut_are_all_answered() {
    let (cluster, volume) = cluster_about_to_encode(1);
    await_stripes(&cluster, &volume);
    let guest = cluster.attach(&volume, 0);
    guest.verify(0..BLOCKS);

    (0..8).for_each(|node| cluster.process(Node(node)).lose_power());
    let reads: Vec<_> =
        (0..100).map(|nth| nth * 37 % BLOCKS).map(|at| guest.begin_read(at..at + 1)).collect();
    cluster.world.run_for(300 * MILLISECOND);
    cluster.heal();
    let outcomes = cluster.world.try_block_on(15 * SECOND, join_all(reads));
    assert_eq!(outcomes, Some(vec![Outcome::Done; 100]));
}

//! Clusters that fill up: what they offer, what they refuse, and what still works when they are full.

use std::rc::Rc;

use weir_core::slot::BLOCK_BYTES;
use weir_core::{Policy, Stripe};
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Outcome, Shape, Volume};
use weir_wire::types::NodeState;

use crate::{SECOND, copies, replicated};

const PLENTY_OF_BLOCKS: u32 = 16_384;

fn small(sizes: &[u64]) -> Shape {
    Shape { max_extent_slots: 32, ..Shape::of_mebibytes(sizes) }
}

/// Returns a cluster that one volume has filled, the volume, and how many blocks it took.
fn filled(shape: Shape, policy: Policy) -> (Cluster, Rc<Volume>, u32) {
    let cluster = Cluster::new(1, shape);
    let volume = cluster.create_volume("disk", PLENTY_OF_BLOCKS, policy, false);
    let blocks = cluster.attach(&volume, 0).fill(PLENTY_OF_BLOCKS);
    assert!(blocks < PLENTY_OF_BLOCKS);
    (cluster, volume, blocks)
}

#[test]
fn a_skewed_cluster_takes_what_it_offers_and_then_refuses_rather_than_co_locate() {
    for (sizes, count) in [(&[48, 4, 4, 4, 4, 4, 4][..], 2), (&[48, 48, 4, 4, 4, 4], 3)] {
        let offered = Cluster::new(1, small(sizes)).status().free_bytes[&count.to_string()];
        let (cluster, _, blocks) = filled(small(sizes), copies(count));
        let share = f64::from(blocks) * BLOCK_BYTES as f64 / offered as f64;
        assert!((0.95..1.1).contains(&share), "took {share} of what was offered");
        cluster.check_headroom();
        assert!(!cluster.status().warnings.is_empty());
    }
}

#[test]
fn going_around_large_nodes_that_lag_takes_none_of_the_space_that_was_offered() {
    for seed in 2..10 {
        let cluster = Cluster::new(seed, small(&[48, 48, 4, 4, 4, 4]));
        let offered = cluster.status().free_bytes["3"];
        let volume = cluster.create_volume("disk", PLENTY_OF_BLOCKS, copies(3), false);
        let taken = u64::from(cluster.attach(&volume, 0).fill(PLENTY_OF_BLOCKS)) * BLOCK_BYTES as u64;
        assert!(taken >= offered, "seed {seed} took {taken} of {offered}");
    }
}

#[test]
fn a_full_cluster_still_overwrites_restarts_reads_trims_and_deletes() {
    let (cluster, volume, blocks) = filled(small(&[8, 4, 4, 4, 4]), copies(3));
    let guest = cluster.attach(&volume, 0);
    (0..3 * blocks).map(|turn| turn * 97 % blocks).for_each(|block| guest.write(block..block + 1));
    cluster.check_headroom();
    cluster.black_out();
    cluster.heal();

    let guest = cluster.attach(&volume, 1);
    guest.verify(0..blocks);
    guest.trim(0..blocks / 2);
    cluster
        .wait_until("trimmed space to be usable", || guest.try_write(blocks..blocks + 64) == Outcome::Done);
    cluster.delete_volume(&volume);
    cluster.check_nothing_is_left();
}

#[test]
fn a_full_cluster_of_stripes_can_be_overwritten() {
    let shape = Shape { encode_after: SECOND, ..small(&[4; 7]) };
    let (cluster, volume, mut blocks) = filled(shape, Policy::with_usual_stripe(2).unwrap());
    let guest = cluster.attach(&volume, 0);
    for _ in 0..3 {
        cluster.world.run_for(10 * SECOND);
        while guest.try_write(blocks..blocks + 16) == Outcome::Done {
            blocks += 16;
        }
    }
    guest.write(0..blocks);
    guest.verify(0..blocks);
    cluster.check_headroom();
}

#[test]
fn a_full_cluster_rebuilds_its_largest_node_and_then_refuses_even_overwrites() {
    let shapes = [
        (&[24, 12, 4, 4, 4][..], 2),
        (&[24, 24, 6, 2, 2, 2, 2], 2),
        (&[48, 12, 12, 12], 2),
        (&[32, 32, 16, 16, 16], 3),
    ];
    for (sizes, count) in shapes {
        let (cluster, volume, blocks) = filled(small(sizes), copies(count));
        cluster.check_headroom();
        cluster.destroy(0);
        cluster.settle();
        assert!(!cluster.has_headroom_without(0), "there is no reason to refuse on {sizes:?}");
        let guest = cluster.attach(&volume, 0);
        assert_eq!(guest.try_write(0..1), Outcome::NoSpace);
        guest.trim(1..2);

        (1..count.into()).for_each(|node| cluster.destroy(node));
        guest.verify(0..blocks);
    }
}

#[test]
fn a_suspect_node_gets_no_new_extents_and_is_not_rebuilt() {
    let cluster = Cluster::new(1, Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(5) });
    let volume = replicated(&cluster, 3, 1024);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..512);
    cluster.process(Node(0)).pause();
    cluster.world.run_for(10 * SECOND);
    let extents_on_it =
        || cluster.extents().iter().filter(|extent| extent.nodes.contains(&"n0".into())).count();
    let before = extents_on_it();

    guest.write(512..1024);
    assert!(extents_on_it() <= before);
    assert_eq!(cluster.status().counters.pieces_rebuilt, 0);
}

#[test]
fn the_downtime_of_a_flapping_node_adds_up() {
    let cluster = Cluster::new(1, Shape { rebuild_after: 20 * SECOND, ..Shape::roomy(4) });
    cluster.wait_until("the node to be lost", || {
        cluster.ensure_running(Node(0));
        cluster.world.run_for(SECOND);
        cluster.process(Node(0)).pause();
        cluster.world.run_for(10 * SECOND);
        cluster.status().nodes.iter().any(|node| node.state == NodeState::Lost)
    });
}

#[test]
fn garbage_that_is_spread_too_thin_for_one_extent_to_pay_for_a_checkpoint_is_still_cleaned() {
    let (cluster, volume, blocks) = filled(Shape { max_extent_slots: 16, ..small(&[4; 5]) }, copies(2));
    let guest = cluster.attach(&volume, 0);
    (0..blocks).map(|turn| turn * 97 % blocks).for_each(|block| guest.write(block..block + 1));
}

#[test]
fn survivors_that_a_repair_has_filled_are_relieved_when_the_lost_nodes_return_empty() {
    let (cluster, volume, blocks) = filled(small(&[4; 5]), copies(3));
    (0..2).for_each(|node| cluster.destroy(node));
    cluster.world.run_for(60 * SECOND);
    cluster.heal();
    cluster.settle();

    let guest = cluster.attach(&volume, 0);
    cluster.wait_until("overwrites to be taken", || guest.try_write(0..16) == Outcome::Done);
    cluster.check_headroom();
    guest.verify(0..blocks);
}

#[test]
fn copies_that_await_deletion_on_large_nodes_are_not_taken_for_room_to_grow() {
    for seed in 0..10 {
        let cluster = Cluster::new(
            seed,
            Shape { throttle: false, max_extent_slots: 16, ..small(&[24, 6, 2, 2, 2, 2]) },
        );
        let volume =
            cluster.create_volume("disk", PLENTY_OF_BLOCKS, Policy::with_usual_stripe(2).unwrap(), false);
        let guest = cluster.attach(&volume, 0);
        let blocks = guest.fill(PLENTY_OF_BLOCKS);
        (0..400).map(|turn| turn * 97 % blocks).for_each(|block| guest.write(block..block + 1));
        cluster.check_headroom();
    }
}

#[test]
fn a_volume_of_two_copies_does_not_grow_into_the_reserves_of_one_with_three() {
    let (cluster, wide, blocks) = filled(small(&[24, 24, 24, 4, 4, 4]), copies(3));
    let narrow = cluster.create_volume("narrow", PLENTY_OF_BLOCKS, copies(2), false);
    let offered_blocks = cluster.status().free_bytes["2"] / BLOCK_BYTES as u64;
    assert!(u64::from(cluster.attach(&narrow, 1).fill(PLENTY_OF_BLOCKS)) + 16 > offered_blocks);

    let guest = cluster.attach(&wide, 0);
    (0..blocks).map(|turn| turn * 97 % blocks).for_each(|block| guest.write(block..block + 1));
    cluster.check_headroom();
}

/// Fills a cluster in extents of 16 slots, and then overwrites blocks all over it.
fn fill_and_overwrite(shape: Shape, policy: Policy) {
    for seed in 0..3 {
        let cluster = Cluster::new(seed, Shape { max_extent_slots: 16, ..shape.clone() });
        let volume = cluster.create_volume("v0", 3000, policy, false);
        let guest = cluster.attach(&volume, 0);
        let blocks = guest.fill(volume.blocks);
        for _ in 0..2 {
            (0..300).map(|turn| turn * 97 % blocks).for_each(|block| guest.write(block..block + 1));
            cluster.check_headroom();
        }
    }
}

fn striped(copies: u8, data_pieces: u8) -> Policy {
    Policy::new(copies, Stripe::new(data_pieces, copies - 1).ok()).unwrap()
}

#[test]
fn encoding_that_saves_raw_bytes_at_the_cost_of_the_small_machines_does_not_use_up_the_reserve() {
    let shape =
        Shape { nodes_per_machine: 2, encode_after: SECOND, ..small(&[24, 4, 2, 2, 2, 2, 6, 4, 2, 2]) };
    fill_and_overwrite(shape, striped(2, 3));
}

#[test]
fn copies_do_not_take_the_room_that_the_stripes_of_a_full_cluster_need_to_be_cleaned() {
    let shape = Shape { throttle: false, encode_after: 5 * SECOND, ..small(&[2, 2, 24, 4, 6, 2, 24, 2]) };
    fill_and_overwrite(shape, striped(3, 4));
}

/// Returns two volumes, of which the first has filled the cluster until `free_blocks` or a few less are on offer.
fn nearly_full(free_blocks: u64) -> (Cluster, [Rc<Volume>; 2], u32) {
    let cluster = Cluster::new(1, small(&[4; 5]));
    let volumes =
        ["first", "second"].map(|name| cluster.create_volume(name, PLENTY_OF_BLOCKS, copies(3), false));
    let mut blocks = 0;
    while offered_blocks(&cluster) > free_blocks {
        let more = ((offered_blocks(&cluster) - free_blocks) / 2).max(4) as u32;
        cluster.attach(&volumes[0], 0).write(blocks..blocks + more);
        blocks += more;
        cluster.world.run_for(15 * SECOND);
    }
    (cluster, volumes, blocks)
}

fn offered_blocks(cluster: &Cluster) -> u64 {
    cluster.status().free_bytes["3"] / BLOCK_BYTES as u64
}

#[test]
fn room_that_was_offered_is_not_lost_to_the_unwritten_extents_of_another_volume() {
    let (cluster, [first, second], blocks) = nearly_full(60);
    let offered = offered_blocks(&cluster) as u32;
    cluster.attach(&first, 0).write(blocks..blocks + 16);
    cluster.world.run_for(SECOND / 10);
    assert_eq!(offered_blocks(&cluster), 0, "its extent and its spare have taken the rest");

    cluster.attach(&second, 1).write(0..(offered - 16) / 2);
    cluster.check_headroom();
}

#[test]
fn a_gateway_that_has_not_heard_of_new_room_refuses_no_write() {
    let (cluster, [first, second], blocks) = nearly_full(60);
    cluster.attach(&first, 0).try_write(blocks..PLENTY_OF_BLOCKS);
    let guest = cluster.attach(&second, 1);
    guest.fill(PLENTY_OF_BLOCKS);
    cluster.partition(Gateway(1), Controller(0));
    cluster.delete_volume(&first);
    cluster.wait_until("the room to be offered", || offered_blocks(&cluster) > 100);

    let write = guest.begin_write(1000..1016);
    cluster.world.run_for(SECOND / 10);
    cluster.heal();
    assert_eq!(cluster.wait("the write", write), Outcome::Done);
}

#[test]
fn writes_are_refused_though_a_trim_is_waiting_for_an_extent_that_it_cannot_have() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = cluster.create_volume("disk", 64, copies(3), false);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..64);
    (0..2).for_each(|node| cluster.destroy(node));
    (0..2).for_each(|node| cluster.forget(node));
    cluster.world.run_for(30 * SECOND);

    let _trim = guest.begin_trim(0..8);
    cluster.world.run_for(SECOND);
    assert_eq!(guest.try_write(8..16), Outcome::NoSpace);
}

#[test]
fn a_full_cell_does_not_turn_thin_garbage_into_the_padding_of_stripes() {
    let cluster =
        Cluster::new(1, Shape { max_extent_slots: 32, throttle: false, ..Shape::of_mebibytes(&[12; 6]) });
    let guest =
        cluster.attach(&cluster.create_volume("v", 15_360, Policy::with_usual_stripe(2).unwrap(), false), 0);
    let blocks = guest.fill(15_360);
    for _ in 0..4000 {
        let block = (cluster.world.host().random() % u64::from(blocks)) as u32;
        guest.write(block..block + 1);
    }
}

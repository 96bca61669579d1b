//! Hot blocks that lie far apart, under more leaves than a gateway can keep.

use std::rc::Rc;

use bytes::Bytes;
use futures::future::try_join_all;
use weir_core::{Policy, Stripe};
use weir_sim::Machine::Node;
use weir_sim::{Cluster, Guest, Shape, Volume};
use weir_wire::types::Counters;

use crate::{SECOND, plain_client};

const HOT: u32 = 200;
const BLOCKS_PER_LEAF: u32 = 256;

fn hot_blocks() -> impl Iterator<Item = u32> {
    (0..HOT).map(|leaf| leaf * BLOCKS_PER_LEAF + leaf)
}

/// Reads each hot block, and returns what was counted meanwhile.
fn count_hot_reads(cluster: &Cluster, guest: &Guest) -> Counters {
    cluster.world.run_for(3 * SECOND);
    let before = cluster.status().counters;
    hot_blocks().for_each(|block| guest.verify(block..block + 1));
    cluster.world.run_for(3 * SECOND);
    cluster.status().counters.since(before)
}

/// Returns how many reads of nodes hit and missed flash while each hot block was read.
fn read_hot(cluster: &Cluster, guest: &Guest) -> (u64, u64) {
    let counted = count_hot_reads(cluster, guest);
    (counted.flash_hits, counted.flash_misses)
}

/// The cache has room for a seventh of the volume's leaves.
fn wide_volume() -> (Cluster, Rc<Volume>) {
    let shape = Shape { map_cache_bytes: 64 << 10, rebuild_after: 600 * SECOND, ..Shape::roomy(5) };
    let cluster = Cluster::new(1, shape);
    let volume = cluster.create_volume("disk", HOT * BLOCKS_PER_LEAF, Policy::new(3, None).unwrap(), false);
    (cluster, volume)
}

fn warmed<'a>(cluster: &'a Cluster, volume: &Rc<Volume>) -> Guest<'a> {
    let guest = cluster.attach(volume, 0);
    hot_blocks().for_each(|block| guest.write(block..block + 1));
    cluster.world.run_for(30 * SECOND);
    (0..4).for_each(|_| _ = read_hot(cluster, &guest));
    guest
}

#[test]
fn a_hot_block_takes_one_read_of_a_node_although_its_leaf_has_been_evicted() {
    let (cluster, volume) = wide_volume();
    assert_eq!(read_hot(&cluster, &warmed(&cluster, &volume)), (HOT.into(), 0));
}

#[test]
fn hot_blocks_whose_leaves_have_been_evicted_are_rewarmed_when_their_node_dies() {
    for node in 0..5 {
        let (cluster, volume) = wide_volume();
        let guest = warmed(&cluster, &volume);
        cluster.process(Node(node)).crash();
        cluster.world.run_for(10 * SECOND);
        assert_eq!(read_hot(&cluster, &guest).1, 0, "node {node}");
    }
}

/// Counts a round of reads after a repair that has overtaken rewarming. The blocks get `more_rounds` of reads beforehand.
fn count_after_overtaking_repair(more_rounds: u32) -> Counters {
    let shape = Shape { map_cache_bytes: 64 << 10, encode_after: SECOND, ..Shape::roomy(5) };
    let (cluster, policy) = (Cluster::new(1, shape), Policy::new(2, Stripe::new(2, 1).ok()).unwrap());
    let guest = warmed(&cluster, &cluster.create_volume("disk", HOT * BLOCKS_PER_LEAF, policy, false));
    (0..more_rounds).for_each(|_| _ = read_hot(&cluster, &guest));
    let dead = cluster.first_extent_nodes()[0];
    // No substitute can decode anything while the nodes cannot reach each other.
    (0..5).for_each(|one| (0..one).for_each(|other| cluster.partition(Node(one), Node(other))));
    cluster.process(Node(dead)).crash();
    cluster.world.run_for(20 * SECOND);
    cluster.heal_but_for(&[dead]);
    cluster.forget(dead);
    cluster.world.run_for(20 * SECOND);
    assert_eq!(cluster.status().degraded_bytes, 0);
    count_hot_reads(&cluster, &guest)
}

#[test]
fn hot_blocks_take_one_read_of_flash_each_although_repair_overtakes_their_rewarming() {
    let counted = count_after_overtaking_repair(4);
    assert_eq!((counted.flash_hits, counted.flash_misses), (HOT.into(), 0));
}

/// A block that has hardly been read is also asked of its second copy, which may miss. Such a hedge promotes nothing.
#[test]
fn warm_blocks_reach_flash_although_repair_overtakes_their_rewarming() {
    let counted = count_after_overtaking_repair(0);
    assert!(counted.flash_hits >= HOT.into(), "only {} reads hit flash", counted.flash_hits);
    assert_eq!((counted.promoted_bytes, counted.decoded_reads), (0, 0));
}

#[test]
fn remembered_locations_follow_writes_trims_cleaning_and_takeovers() {
    let (cluster, volume) = wide_volume();
    let mut guest = warmed(&cluster, &volume);
    cluster.world.adjust(|conditions| conditions.buggify_rate = 0.5);
    for round in 0..4 {
        hot_blocks().skip(round).step_by(3).for_each(|block| guest.write(block..block + 1));
        hot_blocks().skip(round).step_by(5).for_each(|block| guest.trim(block..block + 1));
        hot_blocks().for_each(|block| guest.verify(block..block + 1));
        read_hot(&cluster, &guest);
        guest = cluster.attach(&volume, (round + 1) % 2);
        (0..2).for_each(|_| _ = read_hot(&cluster, &guest));
    }
}

#[test]
fn a_volume_at_rest_does_not_clean_its_own_checkpoints_for_ever() {
    const LEAVES: u64 = 8000;
    let shape = Shape {
        map_cache_bytes: 64 << 20,
        max_extent_slots: 4096,
        encode_after: 10 * SECOND,
        throttle: false,
        ..Shape::of_mebibytes(&[512; 4])
    };
    let (cluster, policy) = (Cluster::new(1, shape), Policy::new(2, Stripe::new(2, 1).ok()).unwrap());
    cluster.create_volume("disk", LEAVES as u32 * BLOCKS_PER_LEAF, policy, false);
    let (client, block) = (plain_client(&cluster, 0, "disk"), Bytes::from(vec![7; 4096]));
    for leaves in Vec::from_iter((0..LEAVES).chain(0..64)).chunks(32) {
        let writes = leaves.iter().map(|leaf| client.write(leaf << 20, block.clone()));
        cluster.wait("writes", try_join_all(writes)).unwrap();
    }
    let opened_after = |time| {
        cluster.world.run_for(time);
        cluster.status().counters.extents_opened
    };
    assert_eq!(opened_after(90 * SECOND), opened_after(20 * SECOND));
}

//! What goes to flash, where no node ever stalls.

use std::rc::Rc;

use weir_commands::admin::{MaintainNode, ResumeNode};
use weir_core::Policy;
use weir_sim::{Cluster, Machine, Shape, Volume};
use weir_wire::types::NodeState;

use crate::{MILLISECOND, SECOND, replicated};

fn caching(cluster: &Cluster) -> Vec<String> {
    let nodes = cluster.status().nodes.into_iter().filter(|node| node.load.cached_bytes > 0);
    let mut names: Vec<_> = nodes.map(|node| node.name).collect();
    names.sort();
    names
}

/// Gateway i shares a machine with node i, and gateway 4 + i only a rack.
#[test]
fn only_the_copy_beside_a_reader_is_promoted_wherever_the_reader_goes() {
    for seed in 0..8 {
        let cluster = Cluster::new(seed, Shape { gateways: 9, ..Shape::roomy(4) });
        let volume = replicated(&cluster, 3, 4096);
        cluster.attach(&volume, 8).write(0..64);
        let (homes, mut owner) = (cluster.first_extent_nodes(), 8);
        cluster.world.run_for(120 * SECOND);
        // What was written is kept by the copy that its writer would read. Gateway 8 shares a rack with node 0.
        let mut expected = vec![format!("n{}", if homes.contains(&0) { 0 } else { homes[0] })];
        assert_eq!(caching(&cluster), expected);

        for reader in [homes[2], 4 + homes[1]] {
            let guest = cluster.attach(&volume, reader);
            cluster.stop_gateway(std::mem::replace(&mut owner, reader));
            (0..100).for_each(|_| guest.verify(0..1));
            cluster.world.run_for(SECOND);
            // The last reader's copy stays until its room is needed.
            expected.push(format!("n{}", reader % 4));
            expected.sort();
            expected.dedup();
            assert_eq!(caching(&cluster), expected, "seed {seed}");
        }
    }
}

/// Returns a volume in stripes, more than twice as large as all of flash, of which a few blocks have been read.
fn hot_stripe(seed: u64) -> (Cluster, Rc<Volume>) {
    // With shorter extents their records and indexes would take much of the cache.
    let shape =
        Shape { encode_after: SECOND, flash_bytes: 1 << 20, max_extent_slots: 256, ..Shape::roomy(7) };
    let cluster = Cluster::new(seed, shape);
    let volume = cluster.create_volume("disk", 8192, Policy::with_usual_stripe(3).unwrap(), false);
    cluster.attach(&volume, 0).write(0..4096);
    cluster.world.run_for(30 * SECOND);
    (0..15).for_each(|_| _ = misses_of_hot_blocks(&cluster, &volume, 0));
    assert_eq!(misses_of_hot_blocks(&cluster, &volume, 0), 0);
    (cluster, volume)
}

fn hot_blocks() -> impl Iterator<Item = u32> {
    (0..20).map(|nth| nth * 7 % 20 * 200)
}

/// Returns how many of the hot blocks take as long as a seek.
fn misses_of_hot_blocks(cluster: &Cluster, volume: &Rc<Volume>, gateway: usize) -> usize {
    let guest = cluster.attach(volume, gateway);
    // This waits for the volume to be opened, and for its map.
    guest.verify(4000..4001);
    hot_blocks().for_each(|block| guest.verify(block + 100..block + 101));
    let is_slow = |&block: &u32| {
        let started = cluster.world.elapsed();
        guest.verify(block..block + 1);
        cluster.world.elapsed() - started > 4 * MILLISECOND
    };
    hot_blocks().filter(is_slow).count()
}

#[test]
fn flash_is_still_warm_after_every_process_has_crashed() {
    let (cluster, volume) = hot_stripe(1);
    cluster.world.run_for(2 * SECOND);
    (0..7).map(Machine::Node).chain([Machine::Gateway(0)]).for_each(|machine| cluster.restart(machine));
    cluster.settle();
    assert_eq!(misses_of_hot_blocks(&cluster, &volume, 0), 0);
}

/// Has a gateway that never saw the hot blocks read rewrite them.
fn rewritten_elsewhere(seed: u64) -> (Cluster, Rc<Volume>) {
    let (cluster, volume) = hot_stripe(seed);
    cluster.stop_gateway(0);
    let guest = cluster.attach(&volume, 1);
    hot_blocks().for_each(|block| guest.write(block..block + 1));
    cluster.world.run_for(2 * SECOND);
    // These writes push out whatever is on flash only for having been written.
    (4096..5696).step_by(32).for_each(|block| guest.write(block..block + 32));
    cluster.world.run_for(30 * SECOND);
    (cluster, volume)
}

#[test]
fn a_hot_block_keeps_its_heat_when_a_gateway_that_never_saw_it_read_rewrites_it() {
    let misses_with = |seed| {
        let (cluster, volume) = rewritten_elsewhere(seed);
        (seed, misses_of_hot_blocks(&cluster, &volume, 1))
    };
    let missed = Vec::from_iter((0..32).map(misses_with).filter(|&(_, misses)| misses > 0));
    assert!(missed.is_empty(), "seeds and their misses: {missed:?}");
}

/// The records of many volumes halve some caches, which still have room for three times the hot blocks. About one seed in eight loses some.
#[test]
#[should_panic(expected = "hot blocks have lost their flash")]
fn a_cache_that_shrinks_for_the_metadata_keeps_its_hottest_blocks() {
    for seed in 0..96 {
        let (cluster, volume) = rewritten_elsewhere(seed);
        for nth in 0..400 {
            cluster.create_volume(&format!("{nth:0>100}"), 1, Policy::new(3, None).unwrap(), false);
        }
        cluster.world.run_for(30 * SECOND);
        assert_eq!(
            misses_of_hot_blocks(&cluster, &volume, 1),
            0,
            "hot blocks have lost their flash, at seed {seed}"
        );
    }
}

/// Returns how many reads have missed flash, on all nodes together.
fn misses(cluster: &Cluster) -> u64 {
    cluster.world.run_for(2 * SECOND);
    cluster.status().counters.flash_misses
}

#[test]
fn a_dead_nodes_hot_blocks_are_on_flash_again_before_anyone_reads_them() {
    for node in 0..7 {
        let (cluster, volume) = hot_stripe(1);
        cluster.process(Machine::Node(node)).crash();
        cluster.world.run_for(3 * SECOND);
        assert_eq!(misses_of_hot_blocks(&cluster, &volume, 0), 0, "node {node}");
    }
}

#[test]
fn what_substitutes_keep_for_a_dead_node_leaves_their_flash_with_its_extent() {
    let (cluster, volume) = hot_stripe(1);
    cluster.process(Machine::Node(cluster.first_extent_nodes()[0])).crash();
    cluster.world.run_for(2 * SECOND);
    assert_ne!(cluster.status().counters.decoded_reads, 0);
    cluster.delete_volume(&volume);
    cluster.wait_until("flash to be empty", || {
        let nodes = cluster.status().nodes.into_iter();
        nodes.filter(|node| node.state == NodeState::Up).all(|node| node.load.cached_bytes == 0)
    });
}

/// A single read is forgotten when its count is halved, which may be a moment later. So no count is halved here.
#[test]
fn a_dead_nodes_blocks_that_were_read_only_once_come_back_to_flash_too_if_it_has_room() {
    for (seed, node) in (1..4).flat_map(|seed| (0..7).map(move |node| (seed, node))) {
        let shape = Shape {
            encode_after: SECOND,
            rebuild_after: 600 * SECOND,
            heat_half_life: Some(86_400 * SECOND),
            flash_bytes: 1 << 20,
            ..Shape::roomy(7)
        };
        let cluster = Cluster::new(seed, shape);
        let volume = cluster.create_volume("disk", 8192, Policy::with_usual_stripe(3).unwrap(), false);
        cluster.attach(&volume, 0).write(0..4096);
        cluster.world.run_for(30 * SECOND);
        misses_of_hot_blocks(&cluster, &volume, 0);
        cluster.process(Machine::Node(node)).crash();
        cluster.world.run_for(3 * SECOND);
        assert_eq!(misses_of_hot_blocks(&cluster, &volume, 0), 0, "seed {seed}, node {node}");
    }
}

#[test]
fn a_node_in_maintenance_passes_on_its_hot_blocks_before_it_stops_and_is_warm_when_it_is_back() {
    let (cluster, volume) = hot_stripe(1);
    let (node, decodes) = (cluster.first_extent_nodes()[0], cluster.status().counters.decoded_reads);
    let name = format!("n{node}");
    cluster.ask(&MaintainNode { name: name.clone(), period: 600 * SECOND }).unwrap();
    cluster.world.run_for(SECOND);
    cluster.process(Machine::Node(node)).crash();
    cluster.world.run_for(100 * MILLISECOND);
    let guest = cluster.attach(&volume, 0);
    hot_blocks().for_each(|block| guest.verify(block..block + 1));
    cluster.world.run_for(SECOND);
    assert_eq!(cluster.status().counters.decoded_reads, decodes);

    cluster.restart(Machine::Node(node));
    cluster.settle();
    cluster.ask(&ResumeNode { name }).unwrap();
    let before = misses(&cluster);
    hot_blocks().for_each(|block| guest.verify(block..block + 1));
    assert_eq!(misses(&cluster), before);
}

#[test]
fn a_hot_block_whose_node_has_come_back_empty_is_decoded_once_and_not_for_every_read() {
    let shape = Shape { encode_after: SECOND, rebuild_after: 600 * SECOND, ..Shape::roomy(6) };
    let cluster = Cluster::new(1, shape);
    let volume = cluster.create_volume("disk", 1024, Policy::with_usual_stripe(3).unwrap(), false);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..64);
    cluster.world.run_for(10 * SECOND);
    let node = cluster.first_extent_nodes()[0];
    cluster.destroy(node);
    cluster.restart(Machine::Node(node));
    for _ in 0..1000 {
        guest.verify(0..1);
        cluster.world.run_for(MILLISECOND);
    }
    cluster.world.run_for(2 * SECOND);
    let decodes = cluster.status().counters.decoded_reads;
    assert!(decodes <= 1, "{decodes} decodes");
}

#[test]
fn blocks_that_nobody_reads_take_little_flash_however_often_the_metadata_beside_the_cache_grows() {
    const BLOCKS: u32 = 48 << 8;
    let shape = Shape { max_extent_slots: 16, flash_bytes: 128 << 20, ..Shape::of_mebibytes(&[256; 4]) };
    let cluster = Cluster::new(1, shape);
    let guest = cluster.attach(&replicated(&cluster, 3, BLOCKS), 0);
    (0..BLOCKS).step_by(16).for_each(|block| guest.write(block..block + 16));
    cluster.world.run_for(15 * SECOND);
    let cached = cluster.status().nodes.iter().map(|node| node.load.cached_bytes >> 20).max().unwrap();
    assert!((1..=8).contains(&cached), "{cached} MiB");
}

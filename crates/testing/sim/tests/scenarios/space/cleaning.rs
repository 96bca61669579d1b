//! Cleaning and checkpoints race with writes, trims, reads and crashes.

use std::time::Duration;

use clap::Parser;
use futures::future::{join, join_all};
use futures::{StreamExt, stream};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use weir_core::slot::BLOCK_BYTES;
use weir_nbd::Client;
use weir_sim::Machine::Gateway;
use weir_sim::{AgedTrial, Cluster, Guest, Outcome, Shape};
use weir_world::Latency;

use crate::{MILLISECOND, SECOND, copies, plain_client, replicated};

const BLOCKS: u32 = 256;

/// Returns a cluster that cleans and checkpoints whenever it can.
fn cluster_with_eager_gc(seed: u64) -> Cluster {
    let cluster = Cluster::new(seed, Shape { max_extent_slots: 32, ..Shape::roomy(4) });
    cluster.world.adjust(|conditions| conditions.buggify_rate = 0.5);
    cluster
}

/// Leaves one live block in four.
fn leave_one_block_in_four(guest: &Guest) {
    guest.write(0..BLOCKS);
    (0..BLOCKS).step_by(4).for_each(|block| guest.trim(block + 1..block + 4));
}

#[test]
fn a_block_rewritten_while_it_is_being_moved_keeps_its_new_bytes() {
    for seed in 0..5 {
        let cluster = cluster_with_eager_gc(seed);
        let volume = replicated(&cluster, 2, BLOCKS);
        let guest = cluster.attach(&volume, 0);
        leave_one_block_in_four(&guest);
        for block in (0..BLOCKS).step_by(4).cycle().step_by(7).take(600) {
            guest.write(block..block + 1);
            cluster.world.run_for(5 * MILLISECOND);
        }
        cluster.world.run_for(5 * SECOND);
        assert!(cluster.status().counters.cleaned_bytes > 0);
        guest.verify(0..BLOCKS);
    }
}

#[test]
fn a_gateway_that_dies_at_any_step_of_cleaning_loses_no_block_and_revives_no_trimmed_one() {
    for step in 0..20 {
        let cluster = cluster_with_eager_gc(step.into());
        let volume = replicated(&cluster, 2, BLOCKS);
        leave_one_block_in_four(&cluster.attach(&volume, 0));
        cluster.world.run_for(step * step * 5 * MILLISECOND);
        cluster.process(Gateway(0)).crash();
        cluster.attach(&volume, 1).verify(0..BLOCKS);
    }
}

#[test]
fn an_extent_that_holds_only_trims_is_kept_until_a_checkpoint_covers_them() {
    let cluster = Cluster::new(1, Shape { max_extent_slots: 16, ..Shape::roomy(4) });
    let volume = replicated(&cluster, 2, BLOCKS);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..BLOCKS);
    (0..BLOCKS).step_by(4).for_each(|block| guest.trim(block..block + 1));
    cluster.black_out();
    cluster.heal();
    cluster.attach(&volume, 1).verify(0..BLOCKS);
}

#[test]
fn the_dead_slots_of_a_nearly_dead_extent_are_not_read() {
    const EXTENT_SLOTS: u32 = 256;
    let cluster = Cluster::new(
        1,
        Shape {
            max_extent_slots: EXTENT_SLOTS,
            encode_after: 10 * SECOND,
            ..Shape::of_mebibytes(&[1024; 4])
        },
    );
    let guest = cluster.attach(&replicated(&cluster, 2, 8 * EXTENT_SLOTS), 0);
    let read_blocks_at_rest = || {
        cluster.world.run_for(30 * SECOND);
        (0..4).flat_map(|node| cluster.disks_of(node)).map(|disk| disk.read_bytes).sum::<u64>()
            / BLOCK_BYTES as u64
    };
    let extents = || (0..8).map(|nth| nth * EXTENT_SLOTS..(nth + 1) * EXTENT_SLOTS);
    extents().for_each(|blocks| guest.write(blocks));
    let before = read_blocks_at_rest();
    extents().for_each(|blocks| guest.trim(blocks.start + 1..blocks.end));
    let read = read_blocks_at_rest() - before;
    assert!(
        cluster.status().counters.cleaned_bytes > 0 && read < EXTENT_SLOTS.into(),
        "{read} blocks were read"
    );
    extents().for_each(|blocks| guest.verify(blocks));
}

#[test]
fn a_slow_read_outlives_the_cleaning_of_its_extent() {
    let cluster = cluster_with_eager_gc(1);
    let volume = replicated(&cluster, 2, BLOCKS);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..BLOCKS);
    cluster.first_extent_nodes().into_iter().for_each(|node| cluster.keep_from_node(0, node));
    let read = guest.begin_read(0..4);
    guest.trim(1..BLOCKS);
    cluster.world.run_for(20 * SECOND);
    cluster.heal();
    assert_eq!(cluster.wait("the read", read), Outcome::Done);
}

#[test]
fn garbage_is_cleaned_even_if_its_gateway_has_died() {
    for (node_mebibytes, fills_up) in [(8, false), (4, true)] {
        let cluster = Cluster::new(1, Shape::of_mebibytes(&[node_mebibytes; 4]));
        let volume = replicated(&cluster, 2, 1024);
        let guest = cluster.attach(&volume, 0);
        let blocks = guest.fill(1024);
        assert_eq!(blocks < 1024, fills_up);
        guest.trim(16..1024);
        cluster.process(Gateway(0)).lose_power();

        let a_tenth = 2 * u64::from(blocks) * BLOCK_BYTES as u64 / 10;
        cluster.wait_until("the space to come back", || cluster.report_on(&volume).raw_bytes < a_tenth);
        cluster.attach(&volume, 1).verify(0..1024);
    }
}

#[test]
fn writes_that_outrun_checkpoints_in_a_tiny_cache_are_all_answered_and_kept() {
    const BLOCKS_PER_LEAF: u32 = 256;
    let cluster = Cluster::new(1, Shape { map_cache_bytes: 4096, ..Shape::roomy(4) });
    let volume = replicated(&cluster, 3, 600 * BLOCKS_PER_LEAF);
    let one_in_each_leaf = || (0..600).map(|leaf| leaf * BLOCKS_PER_LEAF..leaf * BLOCKS_PER_LEAF + 1);
    let guest = cluster.attach(&volume, 0);
    for blocks in one_in_each_leaf() {
        guest.write(blocks);
        cluster.world.run_for(MILLISECOND);
    }
    cluster.restart(Gateway(0));

    let guest = cluster.attach(&volume, 1);
    one_in_each_leaf().for_each(|blocks| guest.verify(blocks));
}

#[test]
fn data_that_a_slow_writer_writes_once_is_not_moved_by_the_cleaner() {
    const BLOCKS: u32 = 4096;
    let cluster = Cluster::new(1, Shape { max_extent_slots: 2048, ..Shape::of_mebibytes(&[256; 4]) });
    let volume = replicated(&cluster, 2, BLOCKS);
    let guest = cluster.attach(&volume, 0);
    for first in (0..BLOCKS).step_by(16) {
        guest.write(first..first + 16);
        cluster.world.run_for(SECOND / 2);
    }
    cluster.world.run_for(30 * SECOND);

    // Only its first few extents are small enough to merge.
    let counters = cluster.status().counters;
    assert!(counters.cleaned_bytes < counters.client_written_bytes / 3, "{counters:?}");
    guest.verify(0..BLOCKS);
}

#[test]
fn a_small_volume_that_is_overwritten_in_a_roomy_cell_moves_little_of_what_would_soon_die() {
    const BLOCKS: u32 = 16_384;
    const AT_ONCE: u32 = 16;
    for (share_of_hot_writes, most_moved) in [(0.0, 0.15), (0.6, 0.2)] {
        let shape =
            Shape { max_extent_slots: 512, encode_after: 3600 * SECOND, ..Shape::of_mebibytes(&[1024; 4]) };
        let cluster = Cluster::new(1, shape);
        let guest = cluster.attach(&replicated(&cluster, 2, BLOCKS), 0);
        (0..BLOCKS).step_by(256).for_each(|first| guest.write(first..first + 256));
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..5 * BLOCKS / AT_ONCE {
            let among = if random.random_bool(share_of_hot_writes) { BLOCKS / 16 } else { BLOCKS };
            let first = random.random_range(0..among / AT_ONCE) * AT_ONCE;
            guest.write(first..first + AT_ONCE);
            cluster.world.run_for(10 * MILLISECOND);
        }
        let counters = cluster.status().counters;
        let moved =
            (counters.flushed_bytes + counters.cleaned_bytes) as f64 / counters.client_written_bytes as f64;
        assert!(moved < most_moved, "{moved} bytes were moved for each one written");
        guest.verify(0..BLOCKS);
    }
}

#[test]
fn garbage_leaves_room_to_lose_two_nodes_and_write_on() {
    const BLOCKS: u32 = 3072;
    let cluster = Cluster::new(1, Shape::of_mebibytes(&[48, 48, 16, 16, 16, 16, 16, 16]));
    let volume = replicated(&cluster, 3, BLOCKS);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..BLOCKS);
    for first in (0..BLOCKS).step_by(4).cycle().step_by(331).take(3000) {
        guest.write(first..first + 4);
        cluster.world.run_for(30 * MILLISECOND);
    }

    // This is what is left after the loss, less the room to rebuild one more node.
    let room_bytes = 5 * (16 << 20);
    let raw_bytes = cluster.report_on(&volume).raw_bytes;
    assert!(raw_bytes < room_bytes, "{raw_bytes}");
    guest.verify(0..BLOCKS);
}

#[test]
fn a_volume_that_outruns_its_cleaner_in_a_full_cell_does_not_stall_its_neighbour() {
    const BLOCKS: u32 = 9216;
    let shape = Shape { max_extent_slots: 256, flash_bytes: 64 << 20, ..Shape::of_mebibytes(&[48; 5]) };
    let cluster = Cluster::new(1, shape);
    let [hog, neighbour] = [("hog", BLOCKS, 0), ("neighbour", 1024, 1)].map(|(name, blocks, gateway)| {
        let guest = cluster.attach(&cluster.create_volume(name, blocks, copies(3), false), gateway);
        assert_eq!(guest.fill(blocks), blocks);
        guest
    });
    let host = cluster.world.host();
    let end = host.now() + 20 * SECOND;
    let waits_of = async |guest: &Guest<'_>, blocks: u32, rest| {
        let (mut rng, mut waits) = (host.rng(), Vec::new());
        while host.now() < end {
            let (first, began) = (rng.random_range(0..blocks - 16), host.now());
            assert_eq!(guest.begin_write(first..first + 16).await, Outcome::Done);
            waits.push(host.now() - began);
            host.sleep(rest).await;
        }
        waits
    };
    let both = join(waits_of(&hog, BLOCKS, MILLISECOND), waits_of(&neighbour, 1024, 100 * MILLISECOND));
    let (of_hog, of_neighbour) = cluster.world.block_on(both);
    let stalls =
        |waits: &[Duration]| waits[waits.len() / 4..].iter().filter(|&&it| it > 100 * MILLISECOND).count();
    assert_eq!([stalls(&of_hog), stalls(&of_neighbour)], [0, 0]);
    assert!(of_hog.len() as u32 * 16 > BLOCKS, "the hog was starved");
    hog.verify(0..BLOCKS);
}

#[test]
fn hot_volumes_with_small_extents_do_not_fall_behind_a_slow_store_when_a_loss_crowds_the_cell() {
    const HOT_BLOCKS: u32 = 2048;
    const WRITES_PER_SECOND: u32 = 3600;
    let sizes = [192, 192, 192, 128, 128, 128, 64, 64];
    let shape =
        Shape { max_extent_slots: 256, flash_bytes: 32 << 20, spindles: 6, ..Shape::of_mebibytes(&sizes) };
    let cluster = Cluster::new(1, shape);
    let filled = |name: String, blocks: u32| {
        cluster.create_volume(&name, blocks, copies(3), false);
        let client = plain_client(&cluster, 0, &name);
        cluster.wait("a write", client.write(0, vec![1; blocks as usize * BLOCK_BYTES].into())).unwrap();
        client
    };
    (0..130).for_each(|nth| drop(filled(format!("cold{nth}"), 256)));
    let hot = [0, 1].map(|nth| filled(format!("hot{nth}"), HOT_BLOCKS));
    cluster
        .world
        .adjust(|conditions| conditions.network_latency = Latency::between(MILLISECOND, MILLISECOND));
    cluster.stores[0].set_faults(|faults| faults.delay = 35 * MILLISECOND);

    let host = cluster.world.host();
    let longest_wait_in = |seconds: u32| {
        let start = host.now();
        let write = async |client: &Client, nth: u32| {
            let due = start + SECOND * nth / WRITES_PER_SECOND;
            host.sleep_until(due).await;
            let block = (host.rng().random::<f64>().powi(2) * 600.0) as u64;
            client.write(block * BLOCK_BYTES as u64, vec![2; BLOCK_BYTES].into()).await.unwrap();
            host.now() - due
        };
        let writer = |client| {
            let waits = stream::iter(0..seconds * WRITES_PER_SECOND).map(move |nth| write(client, nth));
            waits.buffer_unordered(128).fold(Duration::ZERO, async |longest, wait| longest.max(wait))
        };
        cluster.world.block_on(join_all(hot.iter().map(writer))).into_iter().max().unwrap()
    };
    let waited = longest_wait_in(2);
    assert!(waited < SECOND, "{waited:?}");
    cluster.destroy(0);
    let waited = longest_wait_in(12);
    assert!(waited < 2 * SECOND, "{waited:?}");
    assert_eq!(cluster.status().degraded_bytes, 0);
}

#[test]
fn an_aged_cell_answers_rightly_while_it_is_cleaned_backed_up_and_rebuilt() {
    let size = "--nodes 10 --node-mib 64 --flash-mib 16 --volumes 8 --full-percent 70";
    let load = "--reads 300 --writes 300 --seconds 45 --backup-from 10 --loss-at 15";
    let (_, seconds) = AgedTrial::parse_from(format!("aged_cell {size} {load}").split(' ')).run();
    let last = &seconds[seconds.len() - 1].status;
    assert!(last.counters.cleaned_bytes > 0 && last.counters.pieces_rebuilt > 0, "{last:?}");
    assert!(seconds.iter().map(|second| second.backed_up_bytes).sum::<u64>() > 64 << 20);
}

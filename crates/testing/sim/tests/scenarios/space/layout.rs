//! Blocks that overwrites have scattered are put back in order.

use std::rc::Rc;
use std::time::Duration;

use futures::future::abortable;
use futures::{FutureExt, StreamExt, stream};
use weir_commands::volumes::GrowVolume;
use weir_core::Policy;
use weir_core::slot::BLOCK_BYTES;
use weir_sim::Machine::Gateway;
use weir_sim::{Cluster, Guest, Shape, Volume, noise};

use crate::{MILLISECOND, SECOND, plain_client, replicated};

const BLOCKS: u32 = 20 * 256;
const VOLUME_BYTES: u64 = BLOCKS as u64 * BLOCK_BYTES as u64;

/// With so much flash, the log is flushed only once it has rested.
const AMPLE_FLASH_BYTES: u64 = 512 << 20;
const SCARCE_FLASH_BYTES: u64 = 4 << 20;

/// The volume takes more than one call for each piece of a stripe.
fn cluster_with_a_filled_volume(flash_bytes: u64) -> (Cluster, Rc<Volume>) {
    let shape = Shape {
        max_extent_slots: 8192,
        flash_bytes,
        encode_after: 20 * SECOND,
        ..Shape::of_mebibytes(&[256; 7])
    };
    let cluster = Cluster::new(1, shape);
    let volume = cluster.create_volume("disk", BLOCKS, Policy::with_usual_stripe(3).unwrap(), false);
    assert_eq!(cluster.attach(&volume, 0).fill(BLOCKS), BLOCKS);
    (cluster, volume)
}

/// Overwrites one block in every so many, in runs of four and in no order.
fn scatter(guest: &Guest, one_in: u32) {
    let firsts = (0..BLOCKS / 4 / one_in).map(|turn| turn * 499 % (BLOCKS / 4) * 4);
    firsts.for_each(|first| guest.write(first..first + 4));
}

fn runs_per_mib(cluster: &Cluster, volume: &Volume) -> u64 {
    cluster.report_on(volume).runs.get().expect("there has been a checkpoint") / (VOLUME_BYTES >> 20)
}

/// Returns how long the first scan of an export takes, once the log has been flushed.
fn first_scan(cluster: &Cluster, name: &str) -> Duration {
    cluster.world.run_for(90 * SECOND);
    (0..2).for_each(|gateway| cluster.restart(Gateway(gateway)));
    let client = plain_client(cluster, 1, name);
    cluster.wait("a read", client.read(0, 4096)).unwrap();
    let began = cluster.world.elapsed();
    (0..VOLUME_BYTES)
        .step_by(1 << 20)
        .for_each(|at| drop(cluster.wait("a read", client.read(at, 1 << 20)).unwrap()));
    cluster.world.elapsed() - began
}

#[test]
fn a_scattered_volume_is_put_in_order_and_so_is_the_next_snapshot() {
    let (cluster, volume) = cluster_with_a_filled_volume(AMPLE_FLASH_BYTES);
    let guest = cluster.attach(&volume, 0);
    let monday = cluster.snapshot(&volume, "monday");
    scatter(&guest, 1);
    cluster.delete_snapshot(&cluster.snapshot(&volume, "for-its-checkpoint"));
    assert!((48..80).contains(&runs_per_mib(&cluster, &volume)), "{}", runs_per_mib(&cluster, &volume));

    cluster.world.run_for(60 * SECOND);
    let tuesday = cluster.snapshot(&volume, "tuesday");
    assert!(runs_per_mib(&cluster, &volume) <= 1);
    guest.verify(0..BLOCKS);
    [monday, tuesday].iter().for_each(|snapshot| cluster.verify_snapshot(snapshot, 1));
}

#[test]
fn the_first_scan_of_a_scattered_snapshot_takes_little_longer_than_one_of_a_volume_that_was_written_in_order()
{
    let in_order = first_scan(&cluster_with_a_filled_volume(SCARCE_FLASH_BYTES).0, "disk");
    let (cluster, volume) = cluster_with_a_filled_volume(SCARCE_FLASH_BYTES);
    for (day, one_in) in [("monday", 8), ("tuesday", 4), ("wednesday", 2)] {
        scatter(&cluster.attach(&volume, 0), one_in);
        cluster.snapshot(&volume, day);
    }
    let scattered = first_scan(&cluster, "disk@wednesday");
    assert!(scattered < 3 * in_order, "{scattered:?} instead of {in_order:?}");
}

#[test]
fn scattered_blocks_that_a_snapshot_keeps_are_stored_only_once() {
    let (cluster, volume) = cluster_with_a_filled_volume(AMPLE_FLASH_BYTES);
    cluster.snapshot(&volume, "monday");
    scatter(&cluster.attach(&volume, 0), 8);
    cluster.snapshot(&volume, "tuesday");
    cluster.world.run_for(120 * SECOND);
    let raw_bytes: u64 = cluster.extents().iter().map(|it| it.piece_bytes * it.nodes.len() as u64).sum();
    assert!((raw_bytes as f64) < 1.05 * 1.5 * 1.125 * VOLUME_BYTES as f64, "{raw_bytes}");
}

#[test]
fn a_new_owner_puts_in_order_what_the_last_has_left_scattered() {
    let (cluster, volume) = cluster_with_a_filled_volume(AMPLE_FLASH_BYTES);
    scatter(&cluster.attach(&volume, 0), 8);
    cluster.delete_snapshot(&cluster.snapshot(&volume, "for-its-checkpoint"));
    cluster.process(Gateway(0)).crash();
    assert!(runs_per_mib(&cluster, &volume) > 4, "{:?}", cluster.report_on(&volume));
    cluster.world.run_for(60 * SECOND);
    assert!(runs_per_mib(&cluster, &volume) <= 2, "{:?}", cluster.report_on(&volume));
    cluster.read_back(&volume, 1);
}

#[test]
fn writes_that_need_a_checkpoint_do_not_wait_for_the_reads_of_a_flush() {
    let shape = Shape {
        max_extent_slots: 8192,
        flash_bytes: 32 << 20,
        gateways: 1,
        encode_after: SECOND,
        ..Shape::of_mebibytes(&[2048; 4])
    };
    let (cluster, blocks) = (Cluster::new(1, shape), 1 << 15);
    replicated(&cluster, 2, 8);
    cluster.ask(&GrowVolume { name: "disk".into(), size_bytes: 64 << 30, seen: Default::default() }).unwrap();
    let (client, host) = (Rc::new(plain_client(&cluster, 0, "disk")), cluster.world.host());
    let write = |block: u64| client.write(block * 4096, noise(4096));
    let scattered = stream::iter(0..blocks).map(|nth| write(nth * 7919 % blocks));
    cluster.world.block_on(scattered.buffer_unordered(64).for_each(async |done| done.unwrap()));

    // Reads leave background work little of the spindles.
    let reader = client.clone();
    let reads = stream::iter(0..).map(move |nth| reader.read(nth * 4001 % blocks * 4096, 4096));
    let (reads, reading) = abortable(reads.buffer_unordered(8).for_each(async |read| drop(read.unwrap())));
    host.spawn(reads.map(drop));
    let (mut longest, mut during_flushes) = (Duration::ZERO, 0);
    for leaf in 1000..3000 {
        let began = host.now();
        cluster.wait("a write", write(leaf * 256)).unwrap();
        longest = longest.max(host.now() - began);
        during_flushes +=
            u32::from(leaf % 100 == 0 && cluster.extents().iter().any(|it| it.id.number.is_cold()));
        cluster.world.run_for(MILLISECOND);
    }
    assert!(longest < SECOND, "a write has waited for {longest:?}");
    assert!(during_flushes > 0);
    reading.abort();
}

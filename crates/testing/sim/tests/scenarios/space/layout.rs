//! Blocks that overwrites have scattered are put back in order, whatever happens meanwhile.

use std::rc::Rc;
use std::time::Duration;

use futures::future::abortable;
use futures::{FutureExt, StreamExt, stream};
use weir_commands::volumes::GrowVolume;
use weir_core::Policy;
use weir_core::slot::BLOCK_BYTES;
use weir_sim::Machine::Gateway;
use weir_sim::{Cluster, Guest, Shape, Snapshot, Volume};

use crate::{MILLISECOND, SECOND, plain_client, replicated};

const BLOCKS: u32 = 20 * 256;
const VOLUME_BYTES: u64 = BLOCKS as u64 * BLOCK_BYTES as u64;

/// The volume takes more than one call for each piece of a stripe.
fn cluster_with_a_filled_volume(seed: u64, max_extent_slots: u32) -> (Cluster, Rc<Volume>) {
    let shape = Shape { max_extent_slots, flash_bytes: 32 << 20, ..Shape::of_mebibytes(&[256; 7]) };
    let cluster = Cluster::new(seed, shape);
    let volume = cluster.create_volume("disk", BLOCKS, Policy::with_usual_stripe(3).unwrap(), false);
    assert_eq!(cluster.attach(&volume, 0).fill(BLOCKS), BLOCKS);
    (cluster, volume)
}

/// Overwrites one block in every so many, in runs of four and in no order.
fn scatter(guest: &Guest, one_in: u32) {
    let firsts = (0..BLOCKS / 4 / one_in).map(|turn| turn * 499 % (BLOCKS / 4) * 4);
    firsts.for_each(|first| guest.write(first..first + 4));
}

fn wait_for_arranging(cluster: &Cluster) {
    let opened = cluster.status().counters.extents_opened;
    let has_begun = |_| {
        cluster.world.run_for(10 * MILLISECOND);
        cluster.status().counters.extents_opened > opened
    };
    assert!((0..1000).any(has_begun));
}

fn runs_per_mib(cluster: &Cluster, volume: &Volume) -> u64 {
    cluster.report_on(volume).runs.get().expect("there has been a checkpoint") / (VOLUME_BYTES >> 20)
}

#[test]
fn a_scattered_volume_is_put_in_order_and_so_is_the_next_snapshot() {
    let (cluster, volume) = cluster_with_a_filled_volume(1, 8192);
    let guest = cluster.attach(&volume, 0);
    let monday = cluster.snapshot(&volume, "monday");
    scatter(&guest, 1);
    cluster.delete_snapshot(&cluster.snapshot(&volume, "for-its-checkpoint"));
    assert!((48..80).contains(&runs_per_mib(&cluster, &volume)), "{}", runs_per_mib(&cluster, &volume));

    cluster.world.run_for(30 * SECOND);
    let tuesday = cluster.snapshot(&volume, "tuesday");
    assert_eq!(runs_per_mib(&cluster, &volume), 1);
    assert_eq!(cluster.status().counters.cleaned_bytes, VOLUME_BYTES);
    guest.verify(0..BLOCKS);
    [monday, tuesday].iter().for_each(|snapshot| cluster.verify_snapshot(snapshot, 1));
}

#[test]
fn scattered_blocks_that_a_snapshot_keeps_are_not_copied() {
    let (cluster, volume) = cluster_with_a_filled_volume(1, 8192);
    cluster.snapshot(&volume, "monday");
    scatter(&cluster.attach(&volume, 0), 8);
    cluster.snapshot(&volume, "tuesday");
    cluster.world.run_for(120 * SECOND);
    assert_eq!(cluster.status().counters.cleaned_bytes, 0);
}

#[test]
fn a_new_owner_puts_in_order_what_a_scan_finds_scattered() {
    let (cluster, volume) = cluster_with_a_filled_volume(1, 512);
    scatter(&cluster.attach(&volume, 0), 16);
    cluster.delete_snapshot(&cluster.snapshot(&volume, "for-its-checkpoint"));
    cluster.process(Gateway(0)).crash();
    let guest = cluster.attach(&volume, 1);
    cluster.world.run_for(60 * SECOND);
    assert!(runs_per_mib(&cluster, &volume) > 4, "{:?}", cluster.report_on(&volume));

    guest.verify(0..BLOCKS);
    cluster.world.run_for(30 * SECOND);
    assert!(runs_per_mib(&cluster, &volume) <= 2, "{:?}", cluster.report_on(&volume));
    guest.verify(0..BLOCKS);
}

#[test]
fn writes_trims_snapshots_and_crashes_at_any_step_of_arranging_lose_and_revive_nothing() {
    let mut interrupted = 0;
    for step in 0..6 {
        let (cluster, volume) = cluster_with_a_filled_volume(step.into(), 1024);
        let guest = cluster.attach(&volume, 0);
        let monday = cluster.snapshot(&volume, "monday");
        scatter(&guest, 1);
        cluster.delete_snapshot(&cluster.snapshot(&volume, "for-its-checkpoint"));
        cluster.world.run_for(9 * SECOND);
        wait_for_arranging(&cluster);
        cluster.world.run_for(step * 50 * MILLISECOND);
        interrupted += u32::from(runs_per_mib(&cluster, &volume) > 1);
        for first in (0..BLOCKS).step_by(500) {
            guest.write(first..first + 3);
            guest.trim(first + 10..first + 20);
        }
        match step % 3 {
            0 => cluster.process(Gateway(0)).crash(),
            1 => cluster.verify_snapshot(&cluster.snapshot(&volume, "tuesday"), 1),
            _ => cluster.delete_snapshot(&monday),
        }
        cluster.world.run_for(30 * SECOND);
        drop(guest);
        cluster.attach(&volume, 1).verify(0..BLOCKS);
    }
    assert!(interrupted >= 3, "only {interrupted} steps fell within the round");
}

#[test]
fn writes_that_need_a_checkpoint_do_not_wait_for_the_reads_of_arranging() {
    let shape = Shape {
        max_extent_slots: 8192,
        flash_bytes: 32 << 20,
        gateways: 1,
        ..Shape::of_mebibytes(&[2048; 4])
    };
    let (cluster, blocks) = (Cluster::new(1, shape), 1 << 15);
    replicated(&cluster, 2, 8);
    cluster.ask(&GrowVolume { name: "disk".into(), size_bytes: 64 << 30, seen: Default::default() }).unwrap();
    let (client, host) = (Rc::new(plain_client(&cluster, 0, "disk")), cluster.world.host());
    let write = |block: u64| client.write(block * 4096, vec![1; 4096].into());
    let scattered = stream::iter(0..blocks).map(|nth| write(nth * 7919 % blocks));
    cluster.world.block_on(scattered.buffer_unordered(64).for_each(async |done| done.unwrap()));
    cluster.world.run_for(5 * SECOND);
    wait_for_arranging(&cluster);

    // Reads leave background work little of the spindles.
    let reader = client.clone();
    let reads = stream::iter(0..).map(move |nth| reader.read(nth * 4001 % blocks * 4096, 4096));
    let (reads, reading) = abortable(reads.buffer_unordered(8).for_each(async |read| drop(read.unwrap())));
    host.spawn(reads.map(drop));
    let mut longest = Duration::ZERO;
    for leaf in 1000..3000 {
        let began = host.now();
        cluster.wait("a write", write(leaf * 256)).unwrap();
        longest = longest.max(host.now() - began);
    }
    assert!(longest < SECOND, "a write has waited for {longest:?}");
    assert_eq!(cluster.status().counters.cleaned_bytes, 0, "the round ended too soon to show anything");
    reading.abort();
    cluster.world.run_for(120 * SECOND);
    assert!(cluster.status().counters.cleaned_bytes >= blocks * 4096 / 2);
}

const ZONE_BLOCKS: u32 = 8192;
const STRAYS: u32 = 20;

/// Returns a volume with a snapshot, which has been read from end to end if it `is_backed_up`. Since then each leaf of its
/// first zone has had one small write, and those lie far apart in the log.
fn day_after_a_snapshot(seed: u64, is_backed_up: bool) -> (Cluster, Rc<Volume>, Rc<Snapshot>) {
    let shape = Shape { max_extent_slots: 2048, encode_after: 5 * SECOND, ..Shape::of_mebibytes(&[256; 7]) };
    let cluster = Cluster::new(seed, shape);
    let volume = cluster.create_volume("disk", 2 * ZONE_BLOCKS, Policy::with_usual_stripe(3).unwrap(), false);
    let guest = cluster.attach(&volume, 0);
    assert_eq!(guest.fill(BLOCKS), BLOCKS);
    let monday = cluster.snapshot(&volume, "monday");
    if is_backed_up {
        cluster.verify_snapshot(&monday, 1);
    }
    cluster.world.run_for(30 * SECOND);
    guest.write(ZONE_BLOCKS..ZONE_BLOCKS + 1024);
    for nth in 0..STRAYS {
        guest.write(nth * 256..nth * 256 + 4);
        guest.write(ZONE_BLOCKS + 1024 + nth * 40..ZONE_BLOCKS + 1024 + (nth + 1) * 40);
    }
    drop(guest);
    (cluster, volume, monday)
}

#[test]
fn only_a_volume_that_is_backed_up_has_its_own_blocks_sorted_and_none_of_its_snapshots() {
    let moved_blocks = |is_backed_up| {
        let (cluster, volume, _) = day_after_a_snapshot(1, is_backed_up);
        let guest = cluster.attach(&volume, 0);
        cluster.world.run_for(60 * SECOND);
        guest.verify(0..BLOCKS);
        cluster.status().counters.cleaned_bytes as u32 / BLOCK_BYTES as u32
    };
    let [without_backup, with_backup] = [false, true].map(moved_blocks);
    assert_eq!(without_backup, 0);
    // The cleaner may move some more afterwards.
    assert!((4 * STRAYS..BLOCKS / 2).contains(&with_backup), "{with_backup}");
}

#[test]
fn writes_trims_snapshots_and_crashes_at_any_step_of_sorting_lose_and_revive_nothing() {
    for step in 0..9 {
        let (cluster, volume, monday) = day_after_a_snapshot(step.into(), true);
        let guest = cluster.attach(&volume, 0);
        cluster.world.run_for(6 * SECOND);
        let opened = cluster.status().counters.extents_opened;
        let has_begun = |_| {
            cluster.world.run_for(10 * MILLISECOND);
            cluster.status().counters.extents_opened > opened
        };
        assert!((0..2000).any(has_begun));
        cluster.world.run_for(step * 8 * MILLISECOND);
        for first in (0..BLOCKS).step_by(512) {
            guest.write(first..first + 1);
            guest.trim(first + 2..first + 3);
        }
        match step % 3 {
            0 => cluster.process(Gateway(0)).crash(),
            1 => cluster.verify_snapshot(&cluster.snapshot(&volume, "tuesday"), 1),
            _ => cluster.delete_snapshot(&monday),
        }
        cluster.world.run_for(30 * SECOND);
        assert!(step % 3 < 2 || cluster.status().counters.cleaned_bytes > 0, "nothing was sorted");
        drop(guest);
        cluster.attach(&volume, 1).verify(0..BLOCKS);
    }
}

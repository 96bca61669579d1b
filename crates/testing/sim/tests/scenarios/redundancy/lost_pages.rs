//! A page of the map is lost with all of its copies.

use std::ops::Range;

use weir_commands::volumes::GrowVolume;
use weir_core::ExtentId;
use weir_sim::Machine::{Gateway, Node};
use weir_sim::{Cluster, Ledger, Shape};

use super::lost_slots::{NONE, until_whole, warns_of_loss};
use crate::requests::cold_reads::rot_slot;
use crate::{SECOND, copies, plain_client};

/// The volume ends within its second leaf.
const BLOCKS: u64 = 400;
const FIRST_LEAF: Range<u64> = 0..256;

fn cell(map_cache_bytes: u64) -> Cluster {
    Cluster::new(1, Shape { map_cache_bytes, ..Shape::roomy(8) })
}

/// The cell's first extent has blocks 0 to 39 and their leaf. The index page and the checkpoint are in a later one.
fn settled(cluster: &Cluster) -> (Ledger<'_>, ExtentId) {
    cluster.create_volume("disk", BLOCKS as u32, copies(2), false);
    let mut disk = Ledger::new(cluster, "disk", BLOCKS);
    for blocks in [0..40, 300..340] {
        disk.unreadable();
        disk.write(blocks);
        cluster.close_volumes();
    }
    (disk, cluster.first_extent().id)
}

/// Rots the slot that lies so many after the one with this block, wherever the node has that.
fn rot_after(cluster: &Cluster, disk: &Ledger, node: usize, (block, slots): (u64, u64)) {
    cluster.world.run_for(30 * SECOND);
    for drive in cluster.drives_of(node, "slow") {
        drive.find(&disk.contents(block)[..30]).into_iter().for_each(|at| drive.flip_bit(at + slots * 4112));
    }
}

/// One copy of the first leaf rots, and the node with the other dies. Returns that node.
fn lose_first_leaf(cluster: &Cluster, disk: &Ledger) -> usize {
    let nodes = cluster.first_extent_nodes();
    rot_after(cluster, disk, nodes[0], (39, 1));
    cluster.process(Node(nodes[1])).crash();
    until_whole(cluster);
    assert_eq!(disk.lost(), Vec::from_iter(FIRST_LEAF));
    nodes[1]
}

#[test]
fn the_blocks_of_a_lost_leaf_are_written_and_trimmed_for_good_and_its_garbage_is_freed() {
    let cluster = cell(1 << 20);
    let (mut disk, extent) = settled(&cluster);
    lose_first_leaf(&cluster, &disk);
    disk.write(0..10);
    disk.trim(20..256);
    (0..2).for_each(|gateway| cluster.restart(Gateway(gateway)));
    cluster.world.run_for(SECOND);
    assert_eq!(disk.lost(), Vec::from_iter(10..20));

    disk.trim(10..20);
    cluster.wait_until("the garbage to be freed", || {
        disk.write(300..302);
        cluster.first_extent().id != extent && !warns_of_loss(&cluster)
    });
    cluster.close_volumes();
    assert_eq!((disk.lost(), cluster.volumes()[0].stored_bytes), (vec![], 50 * 4096));
}

#[test]
fn a_lost_leaf_that_returns_brings_back_only_the_blocks_that_have_not_been_changed() {
    let cluster = cell(1 << 20);
    let (mut disk, extent) = settled(&cluster);
    let dead = lose_first_leaf(&cluster, &disk);
    disk.write(0..10);
    disk.trim(12..100);
    cluster.world.run_for(100 * SECOND);
    cluster.close_volumes();
    cluster.ensure_running(Node(dead));
    cluster.wait_until("the warning to end", || !warns_of_loss(&cluster));
    assert_eq!(disk.lost(), NONE);
    cluster.wait_until("the extent to be cleaned", || cluster.first_extent().id != extent);
    assert_eq!(disk.lost(), NONE);
}

#[test]
fn a_lost_index_page_takes_no_block_beyond_the_end_and_comes_back_with_its_leaves() {
    let cluster = cell(1);
    cluster.create_volume("disk", 700, copies(2), false);
    let mut disk = Ledger::new(&cluster, "disk", 1000);
    disk.write(0..40);
    cluster.close_volumes();
    let nodes = cluster.first_extent_nodes();
    rot_after(&cluster, &disk, nodes[0], (39, 2));
    cluster.process(Node(nodes[1])).crash();
    until_whole(&cluster);
    disk.trim(0..5);
    disk.write(300..301);
    cluster
        .ask(&GrowVolume { name: "disk".into(), size_bytes: 1000 * 4096, seen: Default::default() })
        .unwrap();
    cluster.close_volumes();
    assert_eq!(disk.lost(), Vec::from_iter((5..300).chain(301..700)));
    cluster.ensure_running(Node(nodes[1]));
    cluster.wait_until("the blocks to return", || disk.unreadable().is_empty());
    assert_eq!(disk.lost(), NONE);
}

#[test]
fn a_volume_with_a_lost_leaf_takes_snapshots_and_their_deletion_frees_its_extent() {
    let cluster = cell(1 << 20);
    let (mut disk, extent) = settled(&cluster);
    let volume = disk.handle(copies(2));
    let before = cluster.snapshot(&volume, "before");
    cluster.close_volumes();
    lose_first_leaf(&cluster, &disk);
    disk.write(0..10);
    let (after, old) = (cluster.snapshot(&volume, "after"), disk.copied_as("disk@after"));
    disk.trim(FIRST_LEAF);
    cluster.delete_snapshot(&before);
    cluster.world.run_for(100 * SECOND);
    assert_eq!((disk.lost(), old.lost()), (vec![], Vec::from_iter(10..256)));
    cluster.delete_snapshot(&after);
    cluster
        .wait_until("the extent to go", || cluster.first_extent().id != extent && !warns_of_loss(&cluster));
    assert_eq!(disk.lost(), NONE);
}

#[test]
fn a_snapshot_that_was_taken_while_a_leaf_was_lost_gets_its_blocks_back_too() {
    let cluster = cell(1 << 20);
    let (mut disk, _) = settled(&cluster);
    let dead = lose_first_leaf(&cluster, &disk);
    disk.write(0..10);
    let old = disk.copied_as(&cluster.snapshot(&disk.handle(copies(2)), "old").name);
    disk.trim(FIRST_LEAF);
    cluster.world.run_for(100 * SECOND);
    cluster.ensure_running(Node(dead));
    cluster.wait_until("the warning to end", || !warns_of_loss(&cluster));
    for _ in 0..3 {
        assert_eq!((disk.lost(), old.lost()), (vec![], vec![]));
        cluster.world.run_for(300 * SECOND);
        cluster.close_volumes();
    }
}

#[test]
fn blocks_that_a_snapshot_finds_without_their_lost_leaf_are_not_called_lost() {
    let cluster = cell(1 << 20);
    let (mut disk, _) = settled(&cluster);
    let nodes = cluster.first_extent_nodes();
    rot_after(&cluster, &disk, nodes[0], (39, 1));
    cluster.process(Node(nodes[1])).crash();
    // The leaf is only out of reach so far, so these blocks stay deferred.
    disk.write(0..10);
    let old = disk.copied_as(&cluster.snapshot(&disk.handle(copies(2)), "old").name);
    until_whole(&cluster);
    let lost = old.unreadable();
    assert_eq!(lost, Vec::from_iter(10..256));
    cluster.world.run_for(60 * SECOND);
    let named = old.named_by_status();
    assert!(lost.iter().all(|block| named.contains(block)), "status leaves out a lost block");
    assert!(named == lost, "status names blocks that can be read");
}

/// A snapshot's map is never stored again, so it goes on lacking a leaf that its volume has got back.
#[test]
fn a_volume_keeps_what_a_leaf_has_brought_back_when_its_snapshot_loses_that_leaf_for_good() {
    let cluster = Cluster::new(1, Shape { encode_after: 100 * SECOND, ..Shape::roomy(8) });
    let (mut disk, _) = settled(&cluster);
    let volume = disk.handle(copies(2));
    let earlier = cluster.snapshot(&volume, "earlier");
    cluster.close_volumes();
    let dead = lose_first_leaf(&cluster, &disk);
    [0..30, 300..330].into_iter().for_each(|blocks| disk.write(blocks));
    cluster.snapshot(&volume, "old");
    cluster.ensure_running(Node(dead));
    cluster.wait_until("the warning to end", || !warns_of_loss(&cluster));
    assert_eq!(disk.lost(), NONE);
    cluster.world.run_for(300 * SECOND);
    cluster.close_volumes();

    // The first run has two extents. Its leaves share a slot with its summary, so that slot has a twin.
    let mut cold =
        cluster.stored_extents().into_iter().filter_map(|(id, it)| Some((id, it.contents()?.shape)));
    let ((extent, _), (last, shape)) = (cold.next().unwrap(), cold.next().unwrap());
    let twinned = (0..shape.index_slots().start).filter_map(|slot| Some([slot, shape.twin_of(slot)?]));
    twinned.flatten().for_each(|slot| rot_slot(&cluster, last, slot));
    // The snapshot's owner then stays the one that has heard of the loss.
    let _reader = plain_client(&cluster, 0, "disk@old");
    cluster.scrub();
    cluster.wait_until("the second loss", || !disk.copied_as("disk@old").named_by_status().is_empty());
    assert_eq!((disk.unreadable(), cluster.first_extent().id), (vec![], extent));
    cluster.delete_snapshot(&earlier);
    cluster.wait_until("a merge", || cluster.extents().iter().all(|it| it.id != extent));
    cluster.close_volumes();
    assert_eq!(disk.unreadable(), NONE);
}

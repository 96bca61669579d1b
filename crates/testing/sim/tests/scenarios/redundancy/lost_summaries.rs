//! A lost slot costs nothing if it held a checkpoint's summary, or the bitmap of a squeezed extent.

use std::ops::RangeBounds;

use weir_admin::Client;
use weir_core::slot::SLOT_BYTES;
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Ledger, Shape};
use weir_wire::{ErrorCode, WarningCode};
use weir_world::Drive;

use super::lost_slots::{NONE, spare_bytes, until_whole, warns_of_loss};
use crate::snapshots::squeezed_extents::squeeze_blocks;
use crate::{SECOND, copies};

const BLOCKS: u64 = 48;
pub const SUMMARY_TAG: [u8; 5] = [4, 0, 0, 0, 0];
pub const BITMAP_TAG: [u8; 4] = [15, 0, 0, 0];

/// The log is never flushed for its age.
fn shape(checks_jobs: bool) -> Shape {
    Shape { checks_jobs, ..Shape::roomy(10) }
}

fn cell(checks_jobs: bool) -> Cluster {
    Cluster::new(1, shape(checks_jobs))
}

pub fn find_tags(drive: &Drive, tag: &[u8]) -> Vec<u64> {
    let is_of_a_slot = |at: &u64| at.is_multiple_of(16) && drive.read(at - 64, 64) == [0; 64];
    drive.find(tag).into_iter().filter(is_of_a_slot).collect()
}

/// The cell's first extent, of 2 copies, loses `some` of the slots whose tags begin so, counted in the order in which
/// they lie. Returns the node that has died.
fn lose_slots_tagged(cluster: &Cluster, tag: &[u8], some: impl RangeBounds<usize>) -> usize {
    cluster.world.run_for(30 * SECOND);
    let (nodes, mut count) = (cluster.first_extent_nodes(), 0);
    for drive in cluster.drives_of(nodes[0], "") {
        let tags = find_tags(&drive, tag);
        for run in tags.chunk_by(|one, next| next - one < 16 * SLOT_BYTES as u64) {
            for (_, at) in run.iter().enumerate().filter(|(nth, _)| some.contains(nth)) {
                drive.flip_bit(at - 1);
                count += 1;
            }
        }
    }
    assert_ne!(count, 0, "no such slot has been found");
    cluster.process(Node(nodes[1])).crash();
    nodes[1]
}

fn written(cluster: &Cluster) -> Ledger<'_> {
    cluster.create_volume("disk", BLOCKS as u32, copies(2), false);
    let mut disk = Ledger::new(cluster, "disk", BLOCKS);
    disk.write(0..BLOCKS);
    disk
}

#[test]
fn an_owner_replaces_a_summary_of_which_every_repeat_is_lost() {
    let cluster = cell(false);
    let disk = written(&cluster);
    cluster.close_volumes();
    let client = disk.connect();
    cluster.wait("a read", client.read(0, 4096)).unwrap();
    lose_slots_tagged(&cluster, &SUMMARY_TAG, ..);
    cluster.world.run_for(100 * SECOND);
    cluster.restart(Gateway(0));
    cluster.world.run_for(SECOND);
    assert_eq!(disk.lost(), NONE);
}

/// A bad sector takes two slots that lie side by side.
#[test]
fn a_bad_sector_in_the_summary_of_a_closed_volume_or_a_snapshot_costs_no_block() {
    for (checks_jobs, sector) in [(false, 0..2), (false, 1..3), (true, 0..2), (true, 1..3)] {
        for (is_snapshot, is_repaired_first) in [(false, false), (false, true), (true, false), (true, true)] {
            let cluster = cell(checks_jobs);
            let mut disk = written(&cluster);
            if is_snapshot {
                disk = disk.copied_as(&cluster.snapshot(&disk.handle(copies(2)), "old").name);
            }
            cluster.close_volumes();
            lose_slots_tagged(&cluster, &SUMMARY_TAG, sector.clone());
            if is_repaired_first {
                until_whole(&cluster);
            }
            assert_eq!(disk.unreadable(), NONE);
            until_whole(&cluster);
            cluster.wait_until("the loss to cost nothing", || !warns_of_loss(&cluster));
            cluster.close_volumes();
            assert_eq!(disk.lost(), NONE);
        }
    }
}

#[test]
fn a_volume_whose_summary_is_lost_in_every_repeat_is_served_again_when_the_node_returns() {
    let cluster = cell(false);
    let disk = written(&cluster);
    cluster.close_volumes();
    let dead = lose_slots_tagged(&cluster, &SUMMARY_TAG, ..);
    let read = cluster.world.try_block_on(100 * SECOND, disk.connect().read(0, 4096));
    assert!(!matches!(read, Some(Ok(_))), "a block is served without a map");
    cluster.ensure_running(Node(dead));
    cluster.wait_until("the blocks to return", || disk.unreadable().is_empty());
}

#[test]
fn a_squeezed_extent_is_read_and_repaired_whole_if_either_end_has_lost_the_bitmap() {
    for (checks_jobs, end) in [(false, 0..1), (false, 1..2), (true, 0..1), (true, 1..2)] {
        let cluster = Cluster::before_upgrade(1, shape(checks_jobs));
        let mut disk = written(&cluster);
        disk.trim(2..BLOCKS);
        let snapshot = cluster.snapshot(&disk.handle(copies(2)), "sparse");
        squeeze_blocks(&cluster, &snapshot.name, true, BLOCKS as u32, |block| block < 2);
        cluster.close_volumes();
        lose_slots_tagged(&cluster, &BITMAP_TAG, end);
        cluster.restart(Gateway(0));
        assert_eq!(disk.unreadable(), NONE);
        until_whole(&cluster);
        assert!(!warns_of_loss(&cluster));

        cluster.wait_until("the old pieces to go", || spare_bytes(&cluster) == 0);
        cluster.scrub();
        assert_eq!(cluster.status().scrub.damaged_pieces, 0);
        cluster.process(Node(cluster.first_extent_nodes()[0])).crash();
        cluster.restart(Gateway(0));
        assert_eq!(disk.lost(), NONE);
    }
}

/// Returns a snapshot of two blocks, whose extent has been squeezed.
fn squeezed(cluster: &Cluster) -> Ledger<'_> {
    let mut disk = written(cluster);
    disk.trim(2..BLOCKS);
    let name = &cluster.snapshot(&disk.handle(copies(2)), "sparse").name;
    squeeze_blocks(cluster, name, false, BLOCKS as u32, |block| block < 2);
    cluster.close_volumes();
    disk.copied_as(name)
}

fn has_fragile_data(cluster: &Cluster) -> bool {
    cluster.status().warnings.iter().any(|warning| warning.code == WarningCode::FragileData)
}

/// Finishes the upgrade while no gateway runs, and sees that status warns until they have rewritten the old data.
fn upgrade_and_refit(cluster: &Cluster) {
    let gateways = || (0..cluster.shape.gateways).map(Gateway);
    gateways().for_each(|gateway| cluster.process(gateway).crash());
    cluster.world.run_for(20 * SECOND);
    cluster.finish_upgrade();
    cluster.wait_until("a warning", || has_fragile_data(cluster));
    gateways().for_each(|gateway| cluster.ensure_running(gateway));
    cluster.wait_until("the refits", || !has_fragile_data(cluster));
}

#[test]
fn what_version_9_has_squeezed_is_salvaged_without_a_twin() {
    let cluster = Cluster::with_old_data(1, shape(true));
    let (snapshot, nodes) = (squeezed(&cluster), cluster.first_extent_nodes());
    cluster.world.run_for(30 * SECOND);
    snapshot.rot(nodes[0], 1);
    (0..cluster.shape.gateways).for_each(|gateway| cluster.process(Gateway(gateway)).crash());
    cluster.world.run_for(20 * SECOND);
    cluster.finish_upgrade();
    cluster.process(Node(nodes[1])).crash();
    until_whole(&cluster);
    assert!(has_fragile_data(&cluster));
    cluster.ensure_running(Gateway(0));
    assert_eq!(snapshot.unreadable(), [1]);
    cluster.wait_until("the refit", || !has_fragile_data(&cluster));
    assert_eq!(snapshot.unreadable(), [1]);
    cluster.ensure_running(Node(nodes[1]));
    cluster.wait_until("the block to return", || snapshot.unreadable().is_empty());
}

#[test]
fn a_lost_bitmap_of_version_9_does_not_stop_the_repair_of_its_extent() {
    for checks_jobs in [false, true] {
        let cluster = Cluster::with_old_data(1, shape(checks_jobs));
        let snapshot = squeezed(&cluster);
        upgrade_and_refit(&cluster);
        lose_slots_tagged(&cluster, &BITMAP_TAG, 0..1);
        cluster.world.run_for(100 * SECOND);
        assert_eq!(cluster.status().degraded_bytes, 0, "the extent is not repaired");
        assert_eq!(snapshot.lost(), NONE);
    }
}

#[test]
fn a_bad_sector_in_a_summary_of_version_9_costs_no_block() {
    fn snapshot(cluster: &Cluster) -> Ledger<'_> {
        let disk = written(cluster);
        disk.copied_as(&cluster.snapshot(&disk.handle(copies(2)), "old").name)
    }
    for (checks_jobs, sector) in [(false, 0..2), (false, 1..3), (true, 0..2)] {
        for make in [written, snapshot, squeezed] {
            let cluster = Cluster::with_old_data(1, shape(checks_jobs));
            let disk = make(&cluster);
            cluster.close_volumes();
            upgrade_and_refit(&cluster);
            lose_slots_tagged(&cluster, &SUMMARY_TAG, sector.clone());
            assert_eq!(disk.unreadable(), NONE);
            until_whole(&cluster);
            cluster.wait_until("the loss to cost nothing", || !warns_of_loss(&cluster));
            cluster.close_volumes();
            assert_eq!(disk.lost(), NONE);
        }
    }
}

/// The volume has been open since before the refit, and its snapshot takes over the checkpoint of version 9.
#[test]
fn a_flush_takes_a_summary_from_the_repeats_that_a_refit_has_added() {
    for checks_jobs in [false, true] {
        let cluster = Cluster::with_old_data(1, Shape { encode_after: 200 * SECOND, ..shape(checks_jobs) });
        let disk = written(&cluster);
        cluster.close_volumes();
        let client = disk.connect();
        cluster.wait("a read", client.read(0, 4096)).unwrap();
        cluster.finish_upgrade();
        cluster.world.run_for(SECOND);
        cluster.wait_until("the refit", || !has_fragile_data(&cluster));
        let snapshot = disk.copied_as(&cluster.snapshot(&disk.handle(copies(2)), "old").name);
        drop(client);
        cluster.close_volumes();
        lose_slots_tagged(&cluster, &SUMMARY_TAG, 0..2);
        until_whole(&cluster);
        assert_eq!(snapshot.unreadable(), NONE);
        cluster.world.run_for(cluster.shape.encode_after);
        cluster.wait_until("a flush", || cluster.extents().iter().all(|it| it.id.number.is_cold()));
        cluster.close_volumes();
        assert_eq!(snapshot.unreadable(), NONE);
    }
}

#[test]
fn a_reader_goes_on_through_a_refit_and_no_later_term_refits_again() {
    let cluster = Cluster::with_old_data(1, shape(true));
    let snapshot = squeezed(&cluster);
    let client = snapshot.connect();
    let read = || assert_eq!(cluster.wait("a read", client.read(4096, 4096)).unwrap(), snapshot.contents(1));
    read();
    cluster.finish_upgrade();
    cluster.world.run_for(30 * SECOND);
    read();
    let pieces = || (cluster.first_extent_nodes(), cluster.extents()[0].piece_bytes);
    let refitted = pieces();
    cluster.restart(Controller(0));
    cluster.world.run_for(30 * SECOND);
    assert_eq!((pieces(), has_fragile_data(&cluster), spare_bytes(&cluster)), (refitted, false, 0));
}

#[test]
fn fragile_data_counts_as_degraded_and_an_upgrade_is_not_finished_before_it_has_been_rewritten() {
    let cluster = Cluster::with_old_data(1, shape(false));
    let snapshot = squeezed(&cluster);
    let gateways = || (0..cluster.shape.gateways).map(Gateway);
    gateways().for_each(|gateway| cluster.process(gateway).crash());
    cluster.world.run_for(20 * SECOND);
    assert_eq!(cluster.status().degraded_bytes, 0, "a rolling upgrade would wait for ever");

    cluster.finish_upgrade();
    let client = Client::at(&cluster.world.host(), &cluster.shape.front_addresses());
    let refusal = cluster.wait("a refusal", client.await_fragile_data(drop)).unwrap_err();
    assert!(
        refusal.code == ErrorCode::UpgradeBlocked && refusal.to_string().contains("a gateway"),
        "{refusal}"
    );
    assert_ne!(cluster.status().degraded_bytes, 0);

    gateways().for_each(|gateway| cluster.ensure_running(gateway));
    cluster.wait("the rewrite", client.await_fragile_data(drop)).unwrap();
    assert!(!has_fragile_data(&cluster) && cluster.status().degraded_bytes == 0);
    lose_slots_tagged(&cluster, &BITMAP_TAG, 0..1);
    assert_eq!(snapshot.unreadable(), NONE);
}

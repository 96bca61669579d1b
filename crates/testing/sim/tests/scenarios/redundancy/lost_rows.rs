//! One lost row of a stripe never takes every instance of a summary or a bitmap.

use weir_core::slot::SLOT_BYTES;
use weir_core::{Policy, Stripe};
use weir_sim::Machine::{Gateway, Node};
use weir_sim::{Cluster, Ledger, Shape};

use super::lost_slots::{NONE, shape};
use super::lost_summaries::{BITMAP_TAG, SUMMARY_TAG, find_tags};
use crate::SECOND;
use crate::snapshots::squeezed_extents::squeeze_blocks;

/// Returns a snapshot that has the first `kept` of the `written` blocks and ends in a hole, once all background work has ended.
fn cold_snapshot(cluster: &Cluster, policy: Policy, written: u64, kept: u64) -> Ledger<'_> {
    let volume = cluster.create_volume("disk", written as u32 + 1, policy, false);
    let mut disk = Ledger::new(cluster, "disk", written + 1);
    disk.write(0..written);
    if kept < written {
        cluster.world.run_for(30 * SECOND);
        disk.trim(kept..written);
    }
    let snapshot = disk.copied_as(&cluster.snapshot(&volume, "old").name);
    cluster.world.run_for(100 * SECOND);
    cluster.close_volumes();
    snapshot
}

/// The first node gets a bad sector in the first of its slots that have this tag, and the others die.
fn lose_a_row(cluster: &Cluster, [worn, dead @ ..]: [usize; 3], tag: &[u8]) {
    for drive in cluster.drives_of(worn, "") {
        for run in find_tags(&drive, tag).chunk_by(|one, next| next - one < 16 * SLOT_BYTES as u64) {
            drive.spoil_sectors(run[0]..run[0] + 1);
        }
    }
    dead.into_iter().for_each(|node| cluster.process(Node(node)).crash());
}

/// Three blocks, two slots of the map and three summaries make one row of 8+2.
#[test]
fn a_snapshot_opens_although_the_row_with_its_three_summaries_is_lost() {
    for checks_jobs in [false, true] {
        let shape = Shape { checks_jobs, max_extent_slots: 16, encode_after: 3 * SECOND, ..Shape::roomy(13) };
        let cluster = Cluster::new(1, shape);
        let snapshot = cold_snapshot(&cluster, Policy::new(3, Stripe::new(8, 2).ok()).unwrap(), 3, 3);
        let [.., first, second, third, _, _] = cluster.first_extent_nodes()[..] else { panic!("no stripe") };
        lose_a_row(&cluster, [first, second, third], &SUMMARY_TAG);
        assert_eq!(snapshot.unreadable(), NONE);
    }
}

/// Under 4+2, the bitmap and its twin would begin the first and the third piece. The bad sector takes block 0 too.
#[test]
fn a_squeezed_extent_of_few_slots_keeps_one_of_its_bitmaps() {
    let cluster = Cluster::before_upgrade(1, shape(false));
    let snapshot = cold_snapshot(&cluster, Policy::with_usual_stripe(3).unwrap(), 64, 3);
    squeeze_blocks(&cluster, "disk@old", true, 64, |block| block < 3);
    cluster.world.run_for(20 * SECOND);
    cluster.close_volumes();
    let nodes = cluster.first_extent_nodes();
    lose_a_row(&cluster, [nodes[0], nodes[2], nodes[nodes.len() - 2]], &BITMAP_TAG);
    assert_eq!(snapshot.unreadable(), [0]);
}

/// Only a gateway can add repeats.
#[test]
fn an_extent_that_goes_cold_while_no_gateway_runs_is_striped_only_once_it_has_its_repeats() {
    for loses_a_row in [true, false] {
        let shape = Shape { max_extent_slots: 16, encode_after: 200 * SECOND, ..Shape::roomy(13) };
        let cluster = Cluster::new(1, shape);
        let snapshot = cold_snapshot(&cluster, Policy::new(3, Stripe::new(8, 2).ok()).unwrap(), 3, 3);
        let gateways = || (0..cluster.shape.gateways).map(Gateway);
        gateways().for_each(|it| cluster.process(it).crash());
        cluster.world.run_for(200 * SECOND);
        if loses_a_row {
            let nodes = cluster.first_extent_nodes();
            let ([first, second, third] | [.., first, second, third, _, _]) = nodes[..] else { panic!() };
            // A piece of the stripe has one slot, but a deleted copy may lie just before it.
            for drive in cluster.drives_of(first, "").iter().filter(|_| nodes.len() > 3) {
                find_tags(drive, &SUMMARY_TAG).into_iter().for_each(|at| drive.spoil_sectors(at..at + 1));
            }
            lose_a_row(&cluster, [first, second, third], &SUMMARY_TAG);
        }
        gateways().for_each(|it| cluster.ensure_running(it));
        assert_eq!(snapshot.unreadable(), NONE);
        cluster.world.run_for(30 * SECOND);
        assert!(loses_a_row || cluster.first_extent_nodes().len() == 10);
    }
}

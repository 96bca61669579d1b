//! A sector that gives read errors costs no more than one that holds wrong bytes.

use weir_sim::Machine::Node;
use weir_world::Rot;

use super::lost_slots::{BLOCKS, NONE, cell, settled, until_whole, with_each_policy};
use crate::{SECOND, copies};

#[test]
fn all_but_the_slot_on_a_bad_sector_is_repaired_and_survives_the_loss_of_that_disk() {
    with_each_policy(|cluster, policy| {
        let (disk, nodes) = (settled(cluster, policy), cluster.first_extent_nodes());
        disk.rot_as(Rot::DeadSector, nodes[0], 0);
        nodes[1..policy.copies().into()].iter().for_each(|&node| cluster.process(Node(node)).crash());
        until_whole(cluster);
        let lost = disk.lost();
        assert_eq!(lost.len(), policy.stripe().map_or(1, |stripe| stripe.parity() + 1));
        cluster.process(Node(nodes[0])).crash();
        until_whole(cluster);
        assert_eq!(disk.unreadable(), lost);
    });
}

#[test]
fn an_extent_is_salvaged_although_its_bad_sector_takes_longer_to_fail_than_a_job_waits() {
    with_each_policy(|cluster, policy| {
        let (disk, nodes) = (settled(cluster, policy), cluster.first_extent_nodes());
        disk.rot_as(Rot::DeadSector, nodes[0], 0);
        cluster.drives_of(nodes[0], "slow").iter().for_each(|drive| drive.linger_on_bad_sectors(31 * SECOND));
        nodes[1..policy.copies().into()].iter().for_each(|&node| cluster.process(Node(node)).crash());
        cluster.world.run_for(300 * SECOND);
        until_whole(cluster);
    });
}

#[test]
fn a_bad_sector_that_a_client_meets_is_repaired_at_once() {
    with_each_policy(|cluster, policy| {
        let (disk, nodes) = (settled(cluster, policy), cluster.first_extent_nodes());
        disk.rot_as(Rot::DeadSector, nodes[0], 0);
        // A reader of copies may prefer another, unless that is out of its reach.
        let others = &nodes[1..policy.copies().into()];
        others.iter().for_each(|&node| cluster.keep_from_node(0, node));
        cluster.world.try_block_on(SECOND, disk.connect().read(0, 4096));
        cluster.heal();
        cluster.world.run_for(10 * SECOND);
        others.iter().for_each(|&node| cluster.process(Node(node)).crash());
        assert_eq!(disk.unreadable(), NONE);
    });
}

#[test]
fn bad_sectors_in_different_blocks_of_every_copy_cost_nothing() {
    for (count, checks_jobs) in [(2, false), (2, true), (3, false), (3, true)] {
        let cluster = cell(checks_jobs);
        let (disk, nodes) = (settled(&cluster, copies(count)), cluster.first_extent_nodes());
        nodes.iter().zip([3, 13, 23]).for_each(|(&node, block)| disk.rot_as(Rot::DeadSector, node, block));
        let all = cluster.wait("a long read", disk.connect().read(0, BLOCKS as u32 * 4096)).unwrap();
        assert!(all == Vec::from_iter((0..BLOCKS).flat_map(|block| disk.contents(block))));
        until_whole(&cluster);
        cluster.scrub();
        until_whole(&cluster);
        cluster.first_extent_nodes()[1..].iter().for_each(|&node| cluster.process(Node(node)).crash());
        assert_eq!(disk.unreadable(), NONE);
    }
}

//! The old pieces of a stripe that has lost slots, when their nodes are drained or their disks given up.

use std::time::Duration;

use weir_core::Policy;
use weir_sim::Machine::{Controller, Node};
use weir_sim::{Cluster, Shape};
use weir_wire::disk::{DiskAction, Tier};
use weir_world::Drive;

use super::lost_slots::{cell, settled, shape, spare_bytes, until_whole};
use crate::SECOND;

fn until_drained(cluster: &Cluster, node: usize) {
    let name = Node(node).to_string();
    cluster.wait_until("the drain", || {
        cluster.status().nodes.iter().any(|it| it.name == name && it.used_bytes == 0)
    });
}

/// The piece that returns gives the slot only together with the others of its stripe.
#[test]
fn a_drain_moves_the_old_pieces_of_a_stripe_whose_lost_slot_then_still_comes_back() {
    for (checks_jobs, copies, drained) in [(false, 2, 0), (false, 3, 1), (true, 2, 1), (true, 3, 0)] {
        let cluster = cell(checks_jobs);
        let disk = settled(&cluster, Policy::with_usual_stripe(copies).unwrap());
        let nodes = cluster.first_extent_nodes();
        disk.rot(nodes[0], 0);
        nodes[4..].iter().for_each(|&node| cluster.process(Node(node)).crash());
        until_whole(&cluster);
        assert!(cluster.drain(nodes[drained]));
        cluster.restart(Controller(0));
        until_drained(&cluster, nodes[drained]);
        cluster.destroy(nodes[drained]);
        cluster.restart(Controller(0));
        assert_eq!(disk.lost(), [0]);

        cluster.ensure_running(Node(nodes[4]));
        cluster.wait_until("the block to return", || disk.unreadable().is_empty());
        cluster.wait_until("the former pieces to go", || spare_bytes(&cluster) == 0);
    }
}

#[test]
fn a_drain_waits_for_a_damaged_old_piece_that_another_s_lost_slot_needs() {
    for checks_jobs in [false, true] {
        let cluster = cell(checks_jobs);
        let disk = settled(&cluster, Policy::with_usual_stripe(2).unwrap());
        let nodes = cluster.first_extent_nodes();
        disk.rot(nodes[0], 0);
        disk.rot(nodes[1], 20);
        cluster.process(Node(nodes[4])).crash();
        until_whole(&cluster);
        assert!(cluster.drain(nodes[1]));
        cluster.world.run_for(90 * SECOND);
        assert_eq!(disk.lost(), [0, 20]);
        let (name, warnings) = (Node(nodes[1]).to_string(), format!("{:?}", cluster.status().warnings));

        cluster.ensure_running(Node(nodes[4]));
        cluster.wait_until("the blocks to return", || disk.unreadable().is_empty());
        assert!(warnings.contains(&format!("The drain of {name} waits")), "{warnings}");
        cluster.wait_until("the drain", || {
            cluster.status().nodes.iter().any(|it| it.name == name && it.used_bytes == 0)
        });
    }
}

#[test]
fn a_drain_does_not_wait_for_disks_that_a_rejoin_has_given_up() {
    let cluster = cell(false);
    let disk = settled(&cluster, Policy::with_usual_stripe(2).unwrap());
    let nodes = cluster.first_extent_nodes();
    disk.rot(nodes[0], 0);
    cluster.destroy(nodes[4]);
    until_whole(&cluster);
    assert!(cluster.drain(nodes[1]));
    cluster.ensure_running(Node(nodes[4]));
    until_drained(&cluster, nodes[1]);
    assert_eq!(disk.lost(), [0]);
}

/// Neither damaged piece can be moved, and the last node's own piece is counted although it is gone.
#[test]
fn no_drain_waits_for_a_given_up_disk_even_with_two_damaged_pieces_and_a_failover() {
    for (drained, fails_over) in [(1, false), (1, true), (4, false), (4, true)] {
        let cluster = cell(false);
        let disk = settled(&cluster, Policy::with_usual_stripe(2).unwrap());
        let nodes = cluster.first_extent_nodes();
        disk.rot(nodes[0], 0);
        disk.rot(nodes[1], 20);
        cluster.destroy(nodes[4]);
        until_whole(&cluster);
        cluster.ensure_running(Node(nodes[4]));
        cluster.world.run_for(30 * SECOND);
        if fails_over {
            cluster.restart(Controller(0));
            cluster.world.run_for(10 * SECOND);
        }
        assert!(cluster.drain(nodes[drained]));
        until_drained(&cluster, nodes[drained]);
        assert_eq!(disk.lost(), [0, 20]);
    }
}

#[test]
fn no_drain_waits_for_an_old_piece_whose_disk_was_given_up_after_it_had_been_read() {
    let cluster = cell(false);
    let disk = settled(&cluster, Policy::with_usual_stripe(2).unwrap());
    let nodes = cluster.first_extent_nodes();
    disk.rot(nodes[0], 0);
    cluster.process(Node(nodes[4])).crash();
    until_whole(&cluster);
    cluster.destroy(nodes[2]);
    until_whole(&cluster);
    cluster.ensure_running(Node(nodes[2]));
    cluster.world.run_for(30 * SECOND);
    assert!(cluster.drain(nodes[2]));
    until_drained(&cluster, nodes[2]);
}

#[test]
fn a_spindle_that_was_given_up_and_is_taken_back_brings_its_lost_block_back() {
    take_back_spindles(None, Duration::ZERO);
}

#[test]
fn a_drain_moves_sound_old_pieces_even_if_they_wait_only_for_a_given_up_spindle() {
    take_back_spindles(Some(2), SECOND);
}

#[test]
#[should_panic(expected = "could not be saved")]
fn spindles_are_taken_back_however_quickly_one_follows_another() {
    (0..40).for_each(|millis| take_back_spindles(Some(2), Duration::from_millis(millis)));
}

fn take_back_spindles(drained: Option<usize>, pause: Duration) {
    let cluster = Cluster::new(1, Shape { spindles: 3, ..shape(false) });
    let disk = settled(&cluster, Policy::with_usual_stripe(2).unwrap());
    let nodes = cluster.first_extent_nodes();
    disk.rot(nodes[0], 0);
    let spindles = cluster.drives_of(nodes[4], "slow");
    cluster.add_disk(nodes[4], "slow-9", 64 << 20).unwrap();
    cluster.process(Node(nodes[4])).crash();
    spindles.iter().for_each(Drive::unplug);
    cluster.ensure_running(Node(nodes[4]));
    cluster.world.run_for(60 * SECOND);
    assert_eq!(disk.lost(), [0]);

    let lacked = Vec::from_iter(cluster.disks_of(nodes[4]).into_iter().filter(|it| it.is_lacked()));
    lacked.iter().for_each(|it| cluster.give_up_disk(nodes[4], &it.path).unwrap());
    cluster.world.run_for(30 * SECOND);
    if let Some(drained) = drained {
        assert!(cluster.drain(nodes[drained]));
        until_drained(&cluster, nodes[drained]);
    }
    spindles.iter().for_each(Drive::revive);
    let addition = || DiskAction::Add { tier: Tier::Slow, file_bytes: None, overwrite: false };
    for disk in &lacked {
        cluster.command_disk(nodes[4], &disk.path, addition()).unwrap();
        cluster.world.run_for(pause);
    }
    cluster.wait_until("the block to return", || disk.unreadable().is_empty());
}

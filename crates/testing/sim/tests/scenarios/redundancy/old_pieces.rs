//! The old pieces of a stripe that has lost slots, when their nodes are drained or their disks given up.

use std::time::Duration;

use weir_commands::admin::{CommandDisk, DrainNode};
use weir_core::Policy;
use weir_core::compat::{Added, Gate};
use weir_rpc::Link;
use weir_sim::Machine::{Controller, Node};
use weir_sim::{Cluster, Ledger, Shape};
use weir_wire::node::InjectLatency;
use weir_wire::types::disk::{DiskAction, DiskCommand, Tier};
use weir_world::Drive;

use super::lost_slots::{cell, settled, shape, spare_bytes, until_whole};
use crate::{SECOND, give_up};

const ADDITION: DiskAction = DiskAction::Add { tier: Tier::Slow, file_bytes: None, overwrite: false };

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
    [false, true].into_iter().for_each(|rejoins| take_back_spindles(rejoins, None, Duration::ZERO));
}

#[test]
fn a_drain_moves_sound_old_pieces_even_if_they_wait_only_for_a_given_up_spindle() {
    [false, true].into_iter().for_each(|rejoins| take_back_spindles(rejoins, Some(2), SECOND));
}

#[test]
fn spindles_are_taken_back_however_quickly_one_follows_another() {
    (0..40).for_each(|millis| take_back_spindles(false, Some(2), Duration::from_millis(millis)));
}

fn take_back_spindles(rejoins: bool, drained: Option<usize>, pause: Duration) {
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
    if rejoins {
        cluster.rejoin(nodes[4], true).unwrap();
    }
    if let Some(drained) = drained {
        assert!(cluster.drain(nodes[drained]));
        until_drained(&cluster, nodes[drained]);
    }
    spindles.iter().for_each(Drive::revive);
    for disk in &lacked {
        cluster.command_disk(nodes[4], &disk.path, ADDITION).unwrap();
        cluster.world.run_for(pause);
    }
    cluster.wait_until("the block to return", || disk.unreadable().is_empty());
}

fn assert_drain_waits(cluster: &Cluster, node: usize, advice: &str) {
    let warnings = format!("{:?}", cluster.status().warnings);
    let waits = format!("The drain of {} waits", Node(node));
    assert!(warnings.contains(&waits) && warnings.contains(advice), "{warnings}");
}

/// Also returns the stripe's nodes, and the path of the last one's spindle.
fn with_two_damaged_pieces(cluster: &Cluster) -> (Ledger<'_>, Vec<usize>, String) {
    let disk = settled(cluster, Policy::with_usual_stripe(2).unwrap());
    let nodes = cluster.first_extent_nodes();
    disk.rot(nodes[0], 0);
    disk.rot(nodes[1], 20);
    let path = cluster.disks_of(nodes[4]).into_iter().find(|it| it.tier == Tier::Slow).unwrap().path;
    (disk, nodes, path)
}

#[test]
fn the_word_on_one_spindle_does_not_give_up_another_that_was_removed_without_it() {
    for drained in [1, 4] {
        let cluster = Cluster::new(1, Shape { spindles: 1, ..shape(false) });
        let (disk, nodes, path) = with_two_damaged_pieces(&cluster);
        ["slow-8", "slow-9"].into_iter().for_each(|it| cluster.add_disk(nodes[4], it, 64 << 20).unwrap());
        // The removal needs no such word as long as no repair has met the damage.
        let delay_repairs_by = |added_latency| {
            for &node in &nodes[..2] {
                let link = Link::new(&cluster.world.host(), &cluster.address_of(node));
                cluster.wait("a node", link.call(&InjectLatency { added_latency })).unwrap();
            }
        };
        delay_repairs_by(2 * SECOND);
        cluster.drives_of(nodes[4], &path)[0].fail();
        cluster.wait_until("the failure", || cluster.disks_of(nodes[4]).iter().any(|it| it.is_lacked()));
        cluster.command_disk(nodes[4], &path, DiskAction::Remove).unwrap();
        delay_repairs_by(Duration::ZERO);
        until_whole(&cluster);
        assert_eq!(disk.lost(), [0, 20]);

        cluster.drives_of(nodes[4], "slow-9")[0].fail();
        cluster.world.run_for(15 * SECOND);
        cluster.give_up_disk(nodes[4], "slow-9").unwrap();
        until_whole(&cluster);
        assert!(cluster.drain(nodes[drained]));
        cluster.world.run_for(90 * SECOND);
        cluster.drives_of(nodes[4], &path)[0].revive();
        cluster.command_disk(nodes[4], &path, ADDITION).unwrap();
        cluster.wait_until("the blocks to return", || disk.unreadable().is_empty());
    }
}

#[test]
fn a_drain_that_waits_for_a_replaced_spindle_ends_with_the_command_that_status_names() {
    for drained in [1, 4] {
        let cluster = Cluster::new(1, Shape { spindles: 1, ..shape(false) });
        let (disk, nodes, path) = with_two_damaged_pieces(&cluster);
        cluster.drives_of(nodes[4], &path)[0].fail();
        cluster.world.run_for(60 * SECOND);
        assert_eq!(disk.lost(), [0, 20]);
        cluster.disks[nodes[4]].insert(&path, 64 << 20);
        let (node, command) = (Node(nodes[4]).to_string(), DiskCommand { path, action: ADDITION });
        cluster
            .ask(&CommandDisk { node, command, even_with_last_copies: Added::new(Gate::early(), ()) })
            .unwrap();
        assert!(cluster.drain(nodes[drained]));
        cluster.world.run_for(90 * SECOND);
        assert_drain_waits(&cluster, nodes[drained], "`weir node rejoin`");
        cluster.rejoin(nodes[4], true).unwrap();
        until_drained(&cluster, nodes[drained]);
    }
}

/// Without that partner, nothing can prove the damaged piece needless.
#[test]
fn no_drain_waits_for_the_dead_partner_of_a_piece_that_has_been_given_up() {
    for is_forgotten in [true, false] {
        let cluster = cell(false);
        let disk = settled(&cluster, Policy::with_usual_stripe(2).unwrap());
        let nodes = cluster.first_extent_nodes();
        disk.rot(nodes[0], 0);
        for node in [nodes[4], nodes[2]] {
            cluster.destroy(node);
            until_whole(&cluster);
        }
        if is_forgotten {
            give_up(&cluster, nodes[2]);
        }
        assert!(cluster.drain(nodes[0]));
        cluster.world.run_for(90 * SECOND);
        assert_drain_waits(&cluster, nodes[0], "`weir node rejoin`");
        cluster.ensure_running(Node(nodes[4]));
        until_drained(&cluster, nodes[0]);
    }
}

#[test]
fn status_names_the_node_whose_failed_spindle_had_a_partner_that_a_drain_needs() {
    let cluster = Cluster::new(1, Shape { spindles: 1, ..shape(false) });
    let disk = settled(&cluster, Policy::with_usual_stripe(2).unwrap());
    let nodes = cluster.first_extent_nodes();
    disk.rot(nodes[0], 0);
    cluster.destroy(nodes[4]);
    until_whole(&cluster);
    cluster.ensure_running(Node(nodes[4]));
    let spindle = cluster.drives_of(nodes[2], "slow").remove(0);
    cluster.add_disk(nodes[2], "slow-9", 64 << 20).unwrap();
    spindle.fail();
    cluster.world.run_for(30 * SECOND);
    assert!(cluster.drain(nodes[0]));
    cluster.world.run_for(90 * SECOND);
    assert_drain_waits(&cluster, nodes[0], &format!("on {} cannot be read", Node(nodes[2])));
    cluster.rejoin(nodes[2], true).unwrap();
    for lacked in cluster.disks_of(nodes[2]).iter().filter(|it| it.is_lacked()) {
        cluster.give_up_disk(nodes[2], &lacked.path).unwrap();
    }
    until_drained(&cluster, nodes[0]);
}

/// The stripe's first piece is damaged, and its last is away. The second's machine is drained, after the only one outside it.
fn drain_two_machines_of_six(cluster: &Cluster) -> (Ledger<'_>, Vec<usize>) {
    let disk = settled(cluster, Policy::with_usual_stripe(2).unwrap());
    let (nodes, each) = (cluster.first_extent_nodes(), cluster.shape.nodes_per_machine);
    disk.rot(nodes[0], 0);
    (0..each).for_each(|nth| cluster.process(Node(nodes[4] / each * each + nth)).crash());
    until_whole(cluster);
    let is_kept = |node: usize| [0, 2, 3, 4].into_iter().any(|piece| nodes[piece] / each == node / each);
    let (own, outside): (Vec<_>, Vec<_>) =
        (0..6 * each).filter(|&it| !is_kept(it)).partition(|it| it / each == nodes[1] / each);
    for node in outside.into_iter().chain(own) {
        cluster.ask(&DrainNode { name: Node(node).to_string() }).unwrap();
    }
    cluster.world.run_for(90 * SECOND);
    (disk, nodes)
}

#[test]
fn an_old_piece_shares_a_failure_domain_if_a_drain_leaves_it_no_other() {
    let cluster =
        Cluster::new(1, Shape { nodes_per_machine: 2, encode_after: 3 * SECOND, ..Shape::roomy(12) });
    let (disk, nodes) = drain_two_machines_of_six(&cluster);
    for node in [nodes[1], nodes[1] ^ 1] {
        until_drained(&cluster, node);
        cluster.destroy(node);
    }
    cluster.restart(Controller(0));
    cluster.ensure_running(Node(nodes[4]));
    cluster.wait_until("the block to return", || disk.unreadable().is_empty());
}

#[test]
fn a_drain_that_leaves_an_old_piece_no_node_waits_only_until_its_stripe_is_given_up() {
    let cluster = Cluster::new(1, Shape { encode_after: 3 * SECOND, ..Shape::roomy(6) });
    let (disk, nodes) = drain_two_machines_of_six(&cluster);
    assert_drain_waits(&cluster, nodes[1], "needs another node");
    cluster.destroy(nodes[4]);
    cluster.ensure_running(Node(nodes[4]));
    until_drained(&cluster, nodes[1]);
    assert_eq!(disk.lost(), [0]);
}

#[test]
#[should_panic(expected = "for the drain")]
fn a_drain_ends_even_if_every_node_that_stays_has_an_old_piece() {
    let cluster = Cluster::new(1, Shape { encode_after: 3 * SECOND, ..Shape::roomy(6) });
    let (_disk, nodes) = drain_two_machines_of_six(&cluster);
    until_drained(&cluster, nodes[1]);
}

/// The controller does not know that this was the spindle with the piece.
#[test]
#[should_panic(expected = "for the drain")]
fn the_word_on_the_very_spindle_that_had_the_absent_piece_ends_a_drain_s_wait() {
    let cluster = Cluster::new(1, Shape { spindles: 1, ..shape(false) });
    let (_disk, nodes, path) = with_two_damaged_pieces(&cluster);
    cluster.add_disk(nodes[4], "slow-9", 64 << 20).unwrap();
    cluster.drives_of(nodes[4], &path)[0].fail();
    cluster.world.run_for(60 * SECOND);
    cluster.give_up_disk(nodes[4], &path).unwrap();
    assert!(cluster.drain(nodes[1]));
    until_drained(&cluster, nodes[1]);
}

//! A sector that gives read errors only for a while costs no block, even if its slot has been marked as lost meanwhile.

use weir_commands::admin::{DrainNode, ForgetNode};
use weir_core::Policy;
use weir_sim::Machine::{Controller, Node};
use weir_sim::{Cluster, Ledger, Shape};
use weir_wire::ErrorCode;
use weir_world::{Drive, Rot};

use super::lost_slots::{NONE, settled, spare_bytes, until_whole, with_each_policy};
use crate::{SECOND, give_up};

fn recover(cluster: &Cluster, node: usize) {
    cluster.drives_of(node, "").iter().for_each(Drive::recover_bad_sectors);
}

/// Block 0 has been lost for so long that the next try is minutes away, and has just become readable. Returns the
/// node that has it, and the dead ones.
fn recovered(cluster: &Cluster, policy: Policy) -> (Ledger<'_>, usize, Vec<usize>) {
    let disk = settled(cluster, policy);
    let nodes = cluster.first_extent_nodes();
    disk.rot_as(Rot::BadSector, nodes[0], 0);
    let dead = nodes[1..policy.copies().into()].to_vec();
    dead.iter().for_each(|&node| cluster.process(Node(node)).crash());
    until_whole(cluster);
    cluster.world.run_for(330 * SECOND);
    assert_ne!(disk.lost(), NONE);
    recover(cluster, nodes[0]);
    (disk, nodes[0], dead)
}

fn comes_back_after(step: impl Fn(&Cluster, usize, &[usize])) {
    with_each_policy(|cluster, policy| {
        let (disk, worn, dead) = recovered(cluster, policy);
        step(cluster, worn, &dead);
        cluster.world.run_for(20 * SECOND);
        assert_eq!(disk.lost(), NONE);
        assert_eq!(spare_bytes(cluster), 0);
    });
}

#[test]
fn its_block_comes_back_unasked_even_after_a_failover() {
    comes_back_after(|cluster, _, _| {
        cluster.restart(Controller(0));
        cluster.world.run_for(70 * SECOND);
    });
}

#[test]
fn a_scrub_brings_its_block_back() {
    comes_back_after(|cluster, _, _| cluster.scrub());
}

#[test]
fn it_is_read_once_more_before_a_drain_drops_it() {
    comes_back_after(|cluster, worn, _| {
        cluster.ask(&DrainNode { name: Node(worn).to_string() }).unwrap();
        // A piece of a stripe is moved instead.
        cluster.world.run_for(20 * SECOND);
        cluster.scrub();
    });
}

#[test]
#[should_panic(expected = "the block stays lost")]
fn a_sector_that_recovers_after_a_drain_gives_its_block_back() {
    let cluster = super::lost_slots::cell(false);
    let (disk, nodes) = (settled(&cluster, crate::copies(2)), cluster.first_extent_nodes());
    disk.rot_as(Rot::BadSector, nodes[0], 0);
    cluster.process(Node(nodes[1])).crash();
    until_whole(&cluster);
    cluster.ask(&DrainNode { name: Node(nodes[0]).to_string() }).unwrap();
    cluster.world.run_for(330 * SECOND);
    recover(&cluster, nodes[0]);
    cluster.scrub();
    cluster.world.run_for(20 * SECOND);
    assert_eq!(disk.lost(), NONE, "the block stays lost");
}

#[test]
fn it_is_read_once_more_when_the_dead_nodes_are_given_up() {
    comes_back_after(|cluster, _, dead| {
        dead.iter().for_each(|&node| give_up(cluster, node));
    });
}

#[test]
fn the_old_copies_are_kept_although_all_of_them_have_been_read() {
    let cluster = Cluster::new(1, Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(5) });
    let disk = settled(&cluster, crate::copies(2));
    let nodes = cluster.first_extent_nodes();
    nodes.iter().for_each(|&node| disk.rot_as(Rot::BadSector, node, 0));
    cluster.scrub();
    until_whole(&cluster);
    cluster.world.run_for(100 * SECOND);
    assert_eq!(disk.lost(), [0]);
    recover(&cluster, nodes[1]);
    cluster.world.run_for(300 * SECOND);
    assert_eq!(disk.lost(), NONE);
}

fn patient_cell() -> Cluster {
    Cluster::new(1, Shape { rebuild_after: 30 * SECOND, ..super::lost_slots::shape(false) })
}

/// The first piece has a bad sector under block 0, and the next node is dead. Returns the extent's former nodes.
fn long_lost(cluster: &Cluster, policy: Policy) -> (Ledger<'_>, Vec<usize>) {
    let disk = settled(cluster, policy);
    let nodes = cluster.first_extent_nodes();
    disk.rot_as(Rot::BadSector, nodes[0], 0);
    cluster.process(Node(nodes[1])).crash();
    cluster.world.run_for(400 * SECOND);
    assert_ne!(disk.lost(), NONE);
    (disk, nodes)
}

#[test]
fn a_drain_gives_it_as_long_to_recover_as_a_disk_gets() {
    for policy in [crate::copies(2), Policy::with_usual_stripe(2).unwrap()] {
        let cluster = patient_cell();
        let (disk, nodes) = long_lost(&cluster, policy);
        cluster.ask(&DrainNode { name: Node(nodes[0]).to_string() }).unwrap();
        cluster.world.run_for(20 * SECOND);
        recover(&cluster, nodes[0]);
        cluster.wait_until("the blocks to return", || disk.unreadable().is_empty());
    }
}

#[test]
fn a_drain_does_not_drop_it_while_its_node_is_merely_away() {
    let cluster = patient_cell();
    let (disk, nodes) = long_lost(&cluster, crate::copies(2));
    cluster.ask(&DrainNode { name: Node(nodes[0]).to_string() }).unwrap();
    cluster.world.run_for(20 * SECOND);
    cluster.process(Node(nodes[0])).crash();
    recover(&cluster, nodes[0]);
    cluster.world.run_for(20 * SECOND);
    cluster.ensure_running(Node(nodes[0]));
    cluster.wait_until("the blocks to return", || disk.unreadable().is_empty());
}

#[test]
fn a_returning_node_s_sector_gets_that_time_too() {
    let cluster = patient_cell();
    let (disk, nodes) = long_lost(&cluster, crate::copies(2));
    disk.rot_as(Rot::BadSector, nodes[1], 0);
    cluster.ensure_running(Node(nodes[1]));
    cluster.world.run_for(20 * SECOND);
    recover(&cluster, nodes[1]);
    cluster.wait_until("the blocks to return", || disk.unreadable().is_empty());
}

fn used_bytes(cluster: &Cluster, node: usize) -> u64 {
    cluster.status().nodes.iter().find(|it| it.name == Node(node).to_string()).unwrap().used_bytes
}

/// The worn node is being drained, and its sector has recovered. But the last reading has been unable to begin for a minute,
/// since a node of the present layout is away. Returns those two nodes.
fn with_last_reading_held_up(cluster: &Cluster) -> (Ledger<'_>, usize, usize) {
    let (disk, nodes) = long_lost(cluster, crate::copies(2));
    assert!(cluster.drain(nodes[0]));
    cluster.world.run_for(110 * SECOND);
    let away = cluster.first_extent_nodes()[0];
    cluster.process(Node(away)).crash();
    recover(cluster, nodes[0]);
    cluster.world.run_for(70 * SECOND);
    (disk, nodes[0], away)
}

fn very_patient_cell() -> Cluster {
    Cluster::new(1, Shape { rebuild_after: 120 * SECOND, ..super::lost_slots::shape(false) })
}

#[test]
fn a_drain_waits_for_the_last_reading_however_long_that_cannot_begin() {
    let cluster = very_patient_cell();
    let (disk, worn, away) = with_last_reading_held_up(&cluster);
    let warnings = format!("{:?}", cluster.status().warnings);
    cluster.ensure_running(Node(away));
    cluster.wait_until("the blocks to return", || disk.unreadable().is_empty());
    cluster.wait_until("the drain", || used_bytes(&cluster, worn) == 0);
    assert!(warnings.contains(&format!("on {} stay until they have been read", Node(worn))), "{warnings}");
}

#[test]
fn an_operator_s_word_ends_the_wait_for_the_last_reading() {
    let cluster = very_patient_cell();
    let (_disk, worn, _) = with_last_reading_held_up(&cluster);
    assert_ne!(used_bytes(&cluster, worn), 0);
    cluster.rejoin(worn, true).unwrap();
    cluster.world.run_for(10 * SECOND);
    assert_eq!(used_bytes(&cluster, worn), 0);
}

#[test]
fn an_old_piece_on_a_lost_node_is_kept_until_it_has_been_read_again() {
    for policy in [crate::copies(2), Policy::with_usual_stripe(2).unwrap()] {
        let cluster = patient_cell();
        let (disk, nodes) = long_lost(&cluster, policy);
        cluster.process(Node(nodes[0])).crash();
        give_up(&cluster, nodes[1]);
        cluster.world.run_for(200 * SECOND);
        recover(&cluster, nodes[0]);
        cluster.ensure_running(Node(nodes[0]));
        cluster.wait_until("the blocks to return", || disk.unreadable().is_empty());
    }
}

#[test]
fn a_worn_node_with_an_old_copy_is_not_forgotten_without_the_word() {
    let cluster = patient_cell();
    let (_disk, nodes) = long_lost(&cluster, crate::copies(2));
    cluster.process(Node(nodes[0])).crash();
    cluster.world.run_for(60 * SECOND);
    let forget = ForgetNode { name: Node(nodes[0]).to_string(), even_with_last_copies: Default::default() };
    assert_eq!(cluster.ask(&forget).map_err(|refusal| refusal.code), Err(ErrorCode::LastCopy));
}

//! Room that nothing can be placed in is neither free nor headroom.

use std::rc::Rc;

use weir_commands::admin::MaintainNode;
use weir_core::slot::BLOCK_BYTES;
use weir_sim::Machine::Node;
use weir_sim::{Cluster, Outcome, Shape, Volume};
use weir_wire::types::disk::DiskAction;

use crate::{SECOND, replicated};

const PLENTY_OF_BLOCKS: u32 = 65_536;

/// Returns eight equal nodes, and a volume.
fn cluster(copies: u8) -> (Cluster, Rc<Volume>) {
    let cluster = Cluster::new(1, Shape { max_extent_slots: 32, ..Shape::of_mebibytes(&[16; 8]) });
    let volume = replicated(&cluster, copies, PLENTY_OF_BLOCKS);
    (cluster, volume)
}

fn fail_flash(cluster: &Cluster, node: usize) {
    cluster.command_disk(node, "flash/journal", DiskAction::InjectFailure).unwrap();
    cluster.wait_until("the failure to be noticed", || {
        cluster.disks_of(node).iter().any(|disk| disk.state.is_lost())
    });
    cluster.world.run_for(10 * SECOND);
}

/// Returns how many bytes were taken, and the answer to the next write. That is None if none came in ten minutes.
fn fill(cluster: &Cluster, volume: &Rc<Volume>) -> (u64, Option<Outcome>) {
    let guest = cluster.attach(volume, 0);
    for first in (0..PLENTY_OF_BLOCKS).step_by(16) {
        match cluster.world.try_block_on(600 * SECOND, guest.begin_write(first..first + 16)) {
            Some(Outcome::Done) => {}
            other => return (u64::from(first) * BLOCK_BYTES as u64, other),
        }
    }
    panic!("the cluster never filled")
}

fn lose_a_node_and_expect_its_repair(cluster: &Cluster) {
    cluster.destroy(5);
    cluster.world.run_for(600 * SECOND);
    let status = cluster.status();
    assert_eq!(
        status.degraded_bytes, 0,
        "the loss is not repaired: {:?}, {:#?}",
        status.no_bound_reason, status.warnings
    );
}

#[test]
fn writes_that_are_taken_while_a_node_has_no_flash_leave_room_to_rebuild_another_node() {
    let (cluster, volume) = cluster(3);
    fail_flash(&cluster, 0);
    fill(&cluster, &volume);
    lose_a_node_and_expect_its_repair(&cluster);
}

#[test]
fn writes_that_are_taken_while_a_node_is_in_maintenance_leave_room_to_rebuild_another_node() {
    let (cluster, volume) = cluster(2);
    cluster.ask(&MaintainNode { name: "n0".into(), period: 24 * 3600 * SECOND }).unwrap();
    fill(&cluster, &volume);
    lose_a_node_and_expect_its_repair(&cluster);
}

#[test]
fn what_is_offered_while_two_nodes_have_no_flash_is_taken_and_then_writes_are_refused() {
    let (cluster, volume) = cluster(3);
    [0, 1].into_iter().for_each(|node| fail_flash(&cluster, node));
    let offered_bytes = cluster.status().free_bytes["3"];
    let ((taken_bytes, answer), status) = (fill(&cluster, &volume), cluster.status());
    assert!(
        taken_bytes >= offered_bytes && answer == Some(Outcome::NoSpace),
        "{taken_bytes} bytes of {offered_bytes} were taken, and the next write got {answer:?}, \
         while status offers {:?} and warns {:#?}",
        status.free_bytes,
        status.warnings
    );
}

#[test]
fn nothing_is_offered_with_three_copies_while_only_two_nodes_are_up() {
    let cluster = Cluster::new(1, Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(4) });
    replicated(&cluster, 3, 64);
    (0..2).for_each(|node| cluster.destroy(node));
    cluster.world.run_for(30 * SECOND);
    let offered_bytes = cluster.status().free_bytes["3"];
    assert!(offered_bytes == 0, "{offered_bytes} bytes are offered with three copies");
}

#[test]
fn what_is_offered_while_a_node_is_suspect_is_taken_once_it_is_lost() {
    for (mebibytes, copies) in [(&[16; 3][..], 2), (&[16; 4], 3), (&[16; 5], 2), (&[32, 16, 16, 8, 8], 3)] {
        let shape = Shape { rebuild_after: 60 * SECOND, ..Shape::of_mebibytes(mebibytes) };
        let cluster = Cluster::new(1, Shape { max_extent_slots: 32, ..shape });
        let volume = replicated(&cluster, copies, PLENTY_OF_BLOCKS);
        cluster.attach(&cluster.create_volume("old", 256, volume.policy, false), 0).write(0..256);
        cluster.process(Node(0)).lose_power();
        cluster.world.run_for(30 * SECOND);
        let offered_bytes = cluster.status().free_bytes[&copies.to_string()];
        assert!(offered_bytes > 0 || mebibytes.len() == usize::from(copies) + 1, "{mebibytes:?}");
        cluster.world.run_for(120 * SECOND);
        let (taken_bytes, _) = fill(&cluster, &volume);
        assert!(taken_bytes >= offered_bytes, "{mebibytes:?} took {taken_bytes} bytes of {offered_bytes}");
    }
}

#[test]
fn a_cell_whose_spindles_can_list_no_more_pieces_refuses_writes() {
    // Many volumes or snapshots with little in each make extents as small as these.
    let shape = Shape { max_extent_slots: 2, throttle: false, ..Shape::of_mebibytes(&[64; 4]) };
    let cluster = Cluster::new(1, shape);
    let (taken_bytes, answer) = fill(&cluster, &replicated(&cluster, 3, PLENTY_OF_BLOCKS));
    let offered_bytes = cluster.status().free_bytes["3"];
    assert!(
        answer == Some(Outcome::NoSpace),
        "the answer to the last write is {answer:?}, with {taken_bytes} bytes taken and {offered_bytes} offered"
    );
}

#[test]
fn a_cell_that_is_full_of_small_pieces_says_so_takes_overwrites_and_can_rebuild_a_node() {
    let shape = Shape { max_extent_slots: 2, throttle: false, ..Shape::of_mebibytes(&[64; 6]) };
    let cluster = Cluster::new(1, shape);
    let volume = replicated(&cluster, 3, PLENTY_OF_BLOCKS);
    assert_eq!(fill(&cluster, &volume).1, Some(Outcome::NoSpace));
    let status = cluster.status();
    assert!(status.free_bytes["3"] < 1 << 18, "{:?} bytes are offered", status.free_bytes);
    assert!(status.nodes.iter().all(|node| node.used_bytes < node.capacity_bytes / 2));
    assert!(status.warnings.iter().any(|it| it.message.contains("their tables")), "{:#?}", status.warnings);

    let guest = cluster.attach(&volume, 0);
    (0..1024).step_by(16).for_each(|first| guest.write(first..first + 16));
    lose_a_node_and_expect_its_repair(&cluster);
    guest.verify(0..2048);
}

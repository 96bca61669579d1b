//! Witnesses that answer, but whose disks can save nothing. While the others suffice, the cell goes on without an
//! operator.

use weir_sim::Machine::{Controller, Node};
use weir_sim::{Cluster, Outcome, Shape};

use crate::{SECOND, copies, replicated};

fn fail_disks_of(cluster: &Cluster, node: usize) {
    cluster.drives_of(node, "").iter().for_each(|drive| drive.fail());
}

#[test]
fn a_node_that_cannot_save_does_not_keep_the_others_of_its_machine_from_being_asked() {
    // Which node of a machine is asked first depends on the order in which they joined.
    for seed in 0..8 {
        let shape = Shape { nodes_per_machine: 2, rebuild_after: 3600 * SECOND, ..Shape::roomy(8) };
        let cluster = Cluster::new(seed, shape);
        let volume = replicated(&cluster, 3, 8);
        cluster.attach(&volume, 0).write(0..8);
        cluster.world.run_for(30 * SECOND);
        [seed as usize % 2, 2 + seed as usize / 2 % 2]
            .into_iter()
            .for_each(|node| fail_disks_of(&cluster, node));
        cluster.world.run_for(30 * SECOND);
        cluster.restart(Controller(0));
        cluster.attach(&volume, 0).write(0..8);
        cluster.create_volume("later", 8, volume.policy, false);
    }
}

#[test]
fn a_node_whose_disks_failed_long_ago_is_not_missed_when_another_dies() {
    let cluster = Cluster::new(1, Shape { rebuild_after: 60 * SECOND, ..Shape::roomy(4) });
    let volume = replicated(&cluster, 2, 8);
    cluster.attach(&volume, 0).write(0..8);
    fail_disks_of(&cluster, 0);
    cluster.world.run_for(120 * SECOND);
    cluster.process(Node(1)).lose_power();
    cluster.restart(Controller(0));
    cluster.attach(&volume, 0).write(0..8);
    cluster.delete_volume(&volume);
}

/// For the sake of the volume with 3 copies the lost node stays a witness, so a quorum takes all the others.
#[test]
fn a_node_whose_disks_hang_holds_up_no_write_although_another_was_lost_long_ago() {
    for node in 0..3 {
        let cluster = Cluster::new(1, Shape { rebuild_after: 60 * SECOND, ..Shape::roomy(4) });
        let volume = replicated(&cluster, 2, 8);
        cluster.create_volume("other", 8, copies(3), false);
        cluster.attach(&volume, 0).write(0..8);
        cluster.process(Node(3)).lose_power();
        cluster.world.run_for(120 * SECOND);
        cluster.drives_of(node, "").iter().for_each(|drive| drive.hang());
        let guest = cluster.attach(&volume, 0);
        let outcome = cluster.world.try_block_on(10 * SECOND, guest.begin_write(0..8));
        assert_eq!(outcome, Some(Outcome::Done), "node {node}");
    }
}

#[test]
fn nodes_without_flash_are_witnesses_like_any_other() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    let volume = replicated(&cluster, 2, 8);
    cluster.attach(&volume, 0).write(0..8);
    for node in 0..3 {
        cluster.drives_of(node, "flash").iter().for_each(|drive| drive.fail());
        cluster.world.run_for(60 * SECOND);
        cluster.attach(&volume, 0).write(0..8);
    }
    cluster.world.run_for(60 * SECOND);
    cluster.black_out();
    cluster.shape.machines().into_iter().for_each(|machine| cluster.ensure_running(machine));
    cluster.attach(&volume, 0).write(0..8);
    cluster.create_volume("later", 8, volume.policy, false);
}

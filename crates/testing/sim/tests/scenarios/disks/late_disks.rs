//! After a power cut, machines boot before their spindles have spun up.

use weir_sim::Machine::Node;
use weir_sim::{Cluster, Outcome, Shape};
use weir_wire::types::disk::DiskState;
use weir_world::Drive;

use crate::{SECOND, replicated};

/// A spindle that turns up costs its node an incarnation, and a node vouches only for its latest.
#[test]
fn a_volume_with_three_copies_serves_without_one_node_although_the_spindles_of_the_others_came_late() {
    weir_sim::give_word_in_advance();
    for spindles in [4, 12] {
        let shape = Shape { spindles, rebuild_after: 600 * SECOND, ..Shape::of_mebibytes(&[96; 5]) };
        let cluster = Cluster::new(1, shape);
        let volume = replicated(&cluster, 3, 64);
        cluster.attach(&volume, 0).write(0..16);
        let homes = cluster.first_extent_nodes();
        cluster.black_out();

        let late: Vec<_> = homes[1..].iter().flat_map(|&node| cluster.drives_of(node, "slow")).collect();
        late.iter().for_each(Drive::unplug);
        let others = cluster.shape.machines().into_iter().filter(|&machine| machine != Node(homes[0]));
        others.for_each(|machine| cluster.ensure_running(machine));
        cluster.world.run_for(3 * SECOND);
        late.iter().for_each(Drive::revive);
        cluster.world.run_for(120 * SECOND);

        let guest = cluster.attach(&volume, 0);
        let outcome = cluster.world.try_block_on(1200 * SECOND, guest.begin_read(0..16));
        assert_eq!(outcome, Some(Outcome::Done), "{spindles} spindles: {:?}", cluster.status().warnings);
    }
}

/// One holder stays off meanwhile, so that no controller can end the log before the starts are over.
#[test]
fn nodes_still_vouch_for_an_open_extent_after_more_starts_than_they_remember() {
    for has_controller in [false, true] {
        let cluster = Cluster::new(1, Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(5) });
        let volume = replicated(&cluster, 2, 64);
        cluster.attach(&volume, 0).write(0..16);
        let homes = cluster.first_extent_nodes();
        cluster.black_out();
        if has_controller {
            cluster.shape.controllers_of(0).for_each(|machine| cluster.ensure_running(machine));
            (0..5).filter(|node| !homes.contains(node)).for_each(|node| cluster.ensure_running(Node(node)));
        }
        for &node in &homes {
            for _ in 0..135 {
                cluster.ensure_running(Node(node));
                cluster.world.run_for(SECOND / 2);
                cluster.process(Node(node)).crash();
            }
        }
        cluster.heal();
        let outcome = cluster.world.try_block_on(60 * SECOND, cluster.attach(&volume, 0).begin_read(0..16));
        assert_eq!(outcome, Some(Outcome::Done), "{:?}", cluster.status().warnings);
    }
}

/// That would be a loss which the seeds do not count against the policy.
#[test]
fn the_simulated_operator_gives_up_no_late_disk_of_a_node_that_was_once_rolled_back() {
    for seed in 0..4 {
        let cluster = Cluster::new(seed, Shape::roomy(5));
        let _operator = cluster.keep_to_the_manual(Default::default());
        cluster.roll_back(0, &cluster.image_of(0));
        cluster.heal();
        cluster.adopt_blank_disks();

        cluster.process(Node(0)).lose_power();
        cluster.drives_of(0, "slow").iter().for_each(Drive::unmount);
        cluster.ensure_running(Node(0));
        cluster.world.run_for(5 * SECOND);
        let disks = cluster.disks_of(0);
        assert!(disks.iter().any(|disk| disk.state == DiskState::Missing), "{disks:?}");
    }
}

again_at_a_word! {
    a_volume_with_three_copies_serves_without_one_node_although_the_spindles_of_the_others_came_late,
}

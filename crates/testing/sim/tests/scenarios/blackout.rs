//! All power fails while a volume is being written, and a node that has a copy of its last writes does not come back.

use std::rc::Rc;

use weir_sim::Machine::Node;
use weir_sim::{Cluster, Machine, Outcome, Shape, Volume};

use crate::{MILLISECOND, SECOND, longest_wait, replicated};

/// Returns the volume, and the nodes of the extent that was being written.
fn black_out_under_load(cluster: &Cluster, copies: u8) -> (Rc<Volume>, Vec<usize>) {
    let volume = replicated(cluster, copies, 64);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..16);
    // The first extent has room for all of this.
    longest_wait(cluster, &guest, 0..64, SECOND / 5);
    let homes = cluster.first_extent_nodes();
    guest.leave_write(0..8);
    cluster.black_out();
    (volume, homes)
}

fn power_on_all_but(cluster: &Cluster, node: usize) {
    let others = cluster.shape.machines().into_iter().filter(|&machine| machine != Node(node));
    others.for_each(|machine: Machine| cluster.ensure_running(machine));
    cluster.world.run_for(10 * MILLISECOND);
}

fn shape_with_slow_loss(controllers: usize) -> Shape {
    Shape { controllers, rebuild_after: 600 * SECOND, ..Shape::roomy(5) }
}

#[test]
fn a_volume_with_three_copies_serves_within_fifteen_seconds_and_loses_nothing_when_the_node_returns() {
    for seed in 0..24 {
        let cluster = Cluster::new(seed, shape_with_slow_loss([1, 3][seed as usize % 2]));
        let (volume, homes) = black_out_under_load(&cluster, 3);
        let powered_on = cluster.world.elapsed();
        power_on_all_but(&cluster, homes[seed as usize % 3]);
        let guest = cluster.attach(&volume, seed as usize / 2 % 2);
        guest.verify(0..64);
        guest.write(8..16);
        let waited = cluster.world.elapsed() - powered_on;
        assert!(waited < 15 * SECOND, "seed {seed}: {waited:?}");

        cluster.heal();
        cluster.settle_and_scrub();
        cluster.read_back(&volume, 0);
    }
}

#[test]
fn a_volume_with_three_copies_serves_within_fifteen_seconds_when_every_node_returns_but_one_disk_does_not() {
    for (seed, path) in (0..12).zip(["slow/spindle-0", "slow/spindle-1", "flash/journal"].into_iter().cycle())
    {
        let cluster = Cluster::new(seed, Shape { spindles: 2, ..shape_with_slow_loss(1) });
        let (volume, homes) = black_out_under_load(&cluster, 3);
        let drive = cluster.disks[homes[seed as usize / 3 % 3]].get(path).unwrap();
        drive.unplug();
        let powered_on = cluster.world.elapsed();
        cluster.shape.machines().into_iter().for_each(|machine| cluster.ensure_running(machine));
        cluster.world.run_for(10 * MILLISECOND);
        let guest = cluster.attach(&volume, 0);
        guest.verify(0..64);
        guest.write(8..16);
        let waited = cluster.world.elapsed() - powered_on;
        assert!(waited < 15 * SECOND, "seed {seed}: {waited:?}");

        drive.revive();
        cluster.black_out();
        cluster.heal();
        cluster.settle_and_scrub();
        cluster.read_back(&volume, 0);
    }
}

#[test]
fn two_copies_that_are_rolled_back_unnoticed_lose_nothing_if_the_third_returns_with_them() {
    for seed in 0..24 {
        let cluster = Cluster::new(seed, shape_with_slow_loss([1, 3][seed as usize % 2]));
        let volume = replicated(&cluster, 3, 64);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..16);
        let mut homes = cluster.first_extent_nodes();
        homes.remove(seed as usize % 3);
        let images: Vec<_> = homes.iter().map(|&node| cluster.image_of(node)).collect();
        // The first extent has room for these too.
        guest.write(8..24);
        guest.leave_write(20..28);
        cluster.black_out();
        homes.iter().zip(&images).for_each(|(&node, image)| cluster.roll_back(node, image));
        cluster.heal();
        cluster.attach(&volume, seed as usize / 2 % 2).verify(0..64);

        cluster.settle_and_scrub();
        cluster.read_back(&volume, 0);
    }
}

#[test]
fn a_volume_waits_and_says_for_which_node_unless_two_copies_are_intact() {
    for copies in [2, 3] {
        let cluster = Cluster::new(1, shape_with_slow_loss(1));
        let (volume, homes) = black_out_under_load(&cluster, copies);
        homes.iter().skip(2).for_each(|&node| cluster.destroy(node));
        power_on_all_but(&cluster, homes[0]);
        cluster.world.run_for(5 * SECOND);
        // Having restarted with its new disk, it still knows that it is not the copy that was written.
        homes.iter().skip(2).for_each(|&node| cluster.restart(Node(node)));
        let guest = cluster.attach(&volume, 0);
        let mut read = Box::pin(guest.begin_read(0..16));
        assert_eq!(cluster.world.try_block_on(60 * SECOND, &mut read), None);
        let awaited = format!("without n{}", homes[0]);
        assert!(cluster.status().warnings.iter().any(|warning| warning.contains(&awaited)));
        cluster.heal();
        assert_eq!(cluster.wait("the read", read), Outcome::Done);
    }
}

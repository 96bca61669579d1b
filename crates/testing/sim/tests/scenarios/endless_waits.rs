//! With no more failures than the policy survives, every request is answered or refused in the end, and redundancy
//! returns, with no operator. Times are virtual.

use std::time::Duration;

use weir_sim::Machine::{self, Gateway, Node};
use weir_sim::{Cluster, Outcome, Shape};
use weir_wire::disk::DiskAction;

use crate::{SECOND, plain_client, replicated};

/// This is ten times the longest wait before a refusal, and 120 times the `rebuild_after` of these clusters.
const FOR_EVER: Duration = Duration::from_secs(600);

#[track_caller]
fn answer<T>(cluster: &Cluster, what: &str, request: impl Future<Output = T>) -> T {
    cluster.world.try_block_on(FOR_EVER, request).unwrap_or_else(|| {
        let status = cluster.status();
        let (free, warnings) = (status.free_bytes, status.warnings);
        panic!("{what} had no answer after {FOR_EVER:?}. Status offers {free:?}, and says {warnings:#?}")
    })
}

fn kill(cluster: &Cluster, machines: &[Machine]) {
    machines.iter().for_each(|&machine| cluster.process(machine).lose_power());
}

fn fail_flash(cluster: &Cluster, node: usize) {
    cluster.drives_of(node, "flash").iter().for_each(|drive| drive.fail());
}

// H5: a takeover serves nothing until the tail of the log has all its copies again.
#[test]
#[should_panic(expected = "a read had no answer")]
fn a_volume_with_three_copies_on_four_nodes_is_read_after_two_of_their_machines_have_died() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = replicated(&cluster, 3, 8);
    cluster.attach(&volume, 0).write(0..8);
    let homes = cluster.first_extent_nodes();
    // The gateway runs on the machine of one of the nodes.
    kill(&cluster, &[Gateway(0), Node(homes[0]), Node(homes[1])]);
    assert_eq!(answer(&cluster, "a read", cluster.attach(&volume, 1).begin_read(0..8)), Outcome::Done);
}

// H5: one copy of an open extent, on a node that has restarted, is not trusted to show where the log ends.
#[test]
#[should_panic(expected = "a read had no answer")]
fn a_volume_with_two_copies_is_read_and_repaired_after_a_blackout_that_one_node_does_not_survive() {
    let cluster = Cluster::new(1, Shape::roomy(7));
    let volume = replicated(&cluster, 2, 8);
    cluster.attach(&volume, 0).write(0..8);
    let dead = cluster.first_extent_nodes()[0];
    cluster.black_out();
    cluster.heal();
    cluster.process(Node(dead)).lose_power();
    assert_eq!(answer(&cluster, "a read", cluster.attach(&volume, 1).begin_read(0..8)), Outcome::Done);
    cluster.settle();
}

// H5: only a gateway can seal an open extent, and only a sealed one is repaired.
#[test]
#[should_panic(expected = "the last writes are not repaired")]
fn the_last_writes_of_a_dead_gateway_are_repaired_though_no_other_gateway_runs() {
    let cluster = Cluster::new(1, Shape { gateways: 1, ..Shape::roomy(7) });
    let volume = replicated(&cluster, 2, 8);
    cluster.attach(&volume, 0).write(0..8);
    let dead = cluster.first_extent_nodes()[0];
    kill(&cluster, &[Gateway(0), Node(dead)]);
    cluster.world.run_for(FOR_EVER);
    let status = cluster.status();
    assert_eq!(status.degraded_bytes, 0, "the last writes are not repaired: {:?}", status.no_bound_reason);
}

/// The drain would be refused if the volume existed already.
// H5: a new volume is not checked against the nodes that have no flash.
#[test]
#[should_panic(expected = "a read had no answer")]
fn a_volume_that_was_created_after_a_flash_was_drained_is_read_after_two_machines_have_died() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    cluster.command_disk(4, "flash/journal", DiskAction::Drain).unwrap();
    cluster.world.run_for(5 * SECOND);
    let volume = replicated(&cluster, 3, 8);
    cluster.attach(&volume, 0).write(0..8);
    let homes = cluster.first_extent_nodes();
    kill(&cluster, &[Gateway(0), Node(homes[0]), Node(homes[1])]);
    assert_eq!(answer(&cluster, "a read", cluster.attach(&volume, 1).begin_read(0..8)), Outcome::Done);
}

// H5: writes are admitted although too few nodes can append.
#[test]
#[should_panic(expected = "a write had no answer")]
fn a_write_is_answered_when_two_of_four_nodes_have_lost_their_flash() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = replicated(&cluster, 3, 16);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..8);
    cluster.world.run_for(30 * SECOND);
    (0..2).for_each(|node| fail_flash(&cluster, node));
    cluster.world.run_for(30 * SECOND);
    answer(&cluster, "a write", guest.begin_write(8..16));
}

// H5: a trim that cannot be placed is never refused.
#[test]
#[should_panic(expected = "a trim had no answer")]
fn a_trim_is_answered_after_two_of_four_nodes_are_lost() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = replicated(&cluster, 3, 64);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..64);
    (0..2).for_each(|node| cluster.destroy(node));
    cluster.world.run_for(30 * SECOND);
    assert_eq!(guest.try_write(8..16), Outcome::NoSpace);
    // Any answer will do, an error too.
    let _ = answer(&cluster, "a trim", plain_client(&cluster, 0, "disk").trim(0, 4096));
}

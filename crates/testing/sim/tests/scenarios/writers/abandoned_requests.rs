//! Clients that give up, and leave their requests behind.

use std::cell::Cell;
use std::rc::Rc;

use weir_core::Policy;
use weir_sim::Machine::Node;
use weir_sim::{Cluster, Guest, Outcome, Shape, Volume};
use weir_world::Latency;

use crate::{MILLISECOND, SECOND, replicated};

/// This is more than a volume's quota of connections. The scenario fails if one is refused.
const CONNECTIONS: usize = 1100;

fn keep_giving_up(cluster: &Cluster, volume: &Rc<Volume>, gateway: usize, request: impl Fn(&Guest)) {
    for _ in 0..CONNECTIONS {
        let guest = cluster.attach(volume, gateway);
        request(&guest);
        cluster.world.run_for(10 * MILLISECOND);
    }
}

#[test]
fn a_shared_volume_s_write_does_not_wait_in_line_behind_forwarded_ones_whose_clients_have_gone() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = cluster.create_volume("disk", 400, Policy::new(3, None).unwrap(), true);
    let patient = cluster.share(&volume, 0);
    patient.write(0..1);
    cluster.world.adjust(|world| world.disk_latency = Latency::between(10 * MILLISECOND, 10 * MILLISECOND));
    for _ in 0..10 {
        let impatient = cluster.attach(&volume, 1);
        (0..100).for_each(|_| impatient.leave_write(0..1));
        cluster.world.run_for(100 * MILLISECOND);
    }

    assert_eq!(cluster.world.try_block_on(SECOND, patient.begin_write(0..1)), Some(Outcome::Done));
    cluster.world.run_for(5 * SECOND);
    patient.verify(0..1);
}

#[test]
fn abandoned_reads_of_nodes_that_are_away_do_not_use_up_a_volume_s_connection_quota() {
    // A new client's requests reach the volume only while the leader reaches recorders.
    for are_stopped in [true, false] {
        let cluster = Cluster::new(1, Shape::roomy(4));
        let volume = replicated(&cluster, 3, 400);
        cluster.attach(&volume, 0).write(0..1);
        match are_stopped {
            true => (0..4).for_each(|node| cluster.process(Node(node)).crash()),
            false => (0..4).for_each(|node| cluster.partition(weir_sim::Machine::Gateway(0), Node(node))),
        }

        keep_giving_up(&cluster, &volume, 0, |guest| drop(guest.begin_read(0..1)));
        cluster.heal();
        cluster.attach(&volume, 0).verify(0..1);
    }
}

/// A client that keeps waiting has its write first in every queue. Those behind it wait in the log's queue, or for an
/// overlapping write.
#[test]
fn abandoned_writes_behind_one_that_is_held_up_do_not_use_up_a_volume_s_connection_quota() {
    for (gateway, blocks) in [(0, 0..1), (0, 1..2), (1, 0..1), (1, 1..2)] {
        let cluster = Cluster::new(1, Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(4) });
        let volume = cluster.create_volume("disk", 400, Policy::new(3, None).unwrap(), true);
        let patient = cluster.attach(&volume, 0);
        patient.verify(0..1);
        (0..2).for_each(|node| cluster.process(Node(node)).crash());
        cluster.world.run_for(3 * SECOND);
        let held_up = patient.begin_write(0..1);

        keep_giving_up(&cluster, &volume, gateway, |guest| guest.leave_write(blocks.clone()));
        cluster.heal();
        assert_eq!(cluster.wait("the patient write", held_up), Outcome::Done);
        patient.verify(0..2);
    }
}

/// Each trim is of another block, so they wait in the log's queue and not for an overlapping write.
#[test]
fn abandoned_trims_behind_one_that_is_held_up_do_not_use_up_a_volume_s_connection_quota() {
    let cluster = Cluster::new(1, Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(4) });
    let volume = cluster.create_volume("disk", 2000, Policy::new(3, None).unwrap(), true);
    let patient = cluster.attach(&volume, 0);
    patient.write(0..1);
    (0..2).for_each(|node| cluster.process(Node(node)).crash());
    cluster.world.run_for(30 * SECOND);
    let held_up = patient.begin_trim(0..1);

    let next = Cell::new(1);
    keep_giving_up(&cluster, &volume, 0, |guest| {
        let block = next.replace(next.get() + 1);
        drop(guest.begin_trim(block..block + 1));
    });
    cluster.heal();
    assert_eq!(cluster.wait("the patient trim", held_up), Outcome::Done);
    patient.verify(0..2);
}

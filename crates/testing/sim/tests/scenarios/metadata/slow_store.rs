//! The metadata store works, but every request to it takes a second.

use futures::future::join_all;
use weir_core::Policy;
use weir_sim::Machine::Node;
use weir_sim::{Cluster, Outcome, Shape};
use weir_wire::types::NodeState;

use crate::{SECOND, longest_wait, replicated};

fn slow_down(cluster: &Cluster) {
    cluster.stores[0].set_faults(|faults| faults.delay = SECOND);
}

#[test]
fn attached_volumes_wait_under_two_seconds_through_new_extents_checkpoints_and_renewals() {
    for (seed, controllers, max_extent_slots) in [(1, 3, 64), (2, 3, 256), (3, 1, 256), (4, 3, 16)] {
        let shape = Shape { controllers, max_extent_slots, encode_after: 2 * SECOND, ..Shape::roomy(6) };
        let cluster = Cluster::new(seed, shape);
        let (guest, before) = (cluster.attach(&replicated(&cluster, 3, 1024), 0), cluster.status());
        guest.write(0..1024);
        slow_down(&cluster);
        let waited = longest_wait(&cluster, &guest, 0..1024, 90 * SECOND);
        assert!(waited < 2 * SECOND, "seed {seed}: {waited:?}");
        let after = cluster.status();
        assert_eq!(after.term, before.term);
        assert!(after.counters.extents_opened > before.counters.extents_opened + 10);
        assert!(after.nodes.iter().all(|node| node.state == NodeState::Up));
    }
}

#[test]
fn a_burst_of_writes_that_fills_many_extents_waits_under_two_seconds_after_a_rest() {
    (0..40).for_each(burst_after_rests);
}

fn burst_after_rests(seed: u64) {
    let cluster = Cluster::new(seed, Shape { controllers: 3, encode_after: SECOND, ..Shape::roomy(6) });
    let volumes = [2, 3].map(|copies| {
        cluster.create_volume(&format!("v{copies}"), 512, Policy::new(copies, None).unwrap(), false)
    });
    let guests = volumes.each_ref().map(|volume| cluster.attach(volume, 0));
    guests.iter().for_each(|guest| guest.write(0..1));
    slow_down(&cluster);
    for (round, guest) in (0..8).zip(guests.iter().cycle()) {
        cluster.world.run_for(8 * SECOND + SECOND / 7 * round);
        let burst = join_all((0..512).step_by(16).map(|first| guest.begin_write(first..first + 16)));
        let outcomes = cluster
            .world
            .try_block_on(2 * SECOND, burst)
            .unwrap_or_else(|| panic!("seed {seed}, round {round}: the burst is not done in time"));
        assert!(outcomes.iter().all(|&outcome| outcome == Outcome::Done));
    }
}

#[test]
fn a_node_that_restarts_is_up_again_while_the_store_is_slow_and_busy() {
    let cluster = Cluster::new(1, Shape { controllers: 3, rebuild_after: 60 * SECOND, ..Shape::roomy(6) });
    let guest = cluster.attach(&replicated(&cluster, 3, 256), 0);
    guest.write(0..256);
    slow_down(&cluster);
    longest_wait(&cluster, &guest, 0..256, 5 * SECOND);
    cluster.restart(Node(0));
    let waited = longest_wait(&cluster, &guest, 0..256, 10 * SECOND);
    assert!(waited < 2 * SECOND, "{waited:?}");
    assert!(cluster.status().nodes.iter().all(|node| node.state == NodeState::Up));
}

/// Lets `trouble` happen before each of 300 reads in a minute, beside a busy volume. None may wait for a lease.
fn assert_lease_holds(seed: u64, trouble: impl Fn(&Cluster, u32)) {
    let cluster = Cluster::new(seed, Shape { controllers: 3, ..Shape::roomy(6) });
    let guest = cluster.attach(&replicated(&cluster, 3, 256), 0);
    guest.write(0..256);
    let busy = cluster.create_volume("busy", 256, Policy::new(3, None).unwrap(), false);
    let _load = cluster.multipath_client(&busy, &[0], 60 * SECOND);
    for nth in 0..300 {
        trouble(&cluster, nth);
        let read = cluster.world.try_block_on(SECOND / 10, guest.begin_read(0..1));
        assert_eq!(read, Some(Outcome::Done), "seed {seed}, at {:?}", cluster.world.elapsed());
        cluster.world.run_for(SECOND / 5);
    }
}

/// Each time a round is lost, and the later ones overtake it.
#[test]
fn a_slow_store_that_is_away_for_a_moment_every_five_seconds_does_not_let_a_lease_run_out() {
    for seed in 0..8 {
        assert_lease_holds(seed, |cluster, nth| {
            cluster.stores[0].set_faults(|faults| (faults.delay, faults.down) = (SECOND, nth % 25 == 24));
        });
    }
}

#[test]
fn a_slow_store_that_loses_one_request_in_twenty_does_not_let_a_lease_run_out() {
    for seed in 0..8 {
        assert_lease_holds(seed, |cluster, _| {
            cluster.stores[0].set_faults(|faults| {
                (faults.delay, faults.latency, faults.unknown_percent) = (SECOND * 9 / 10, SECOND / 20, 5);
            });
        });
    }
}

#[test]
fn requests_wait_under_two_seconds_while_a_slow_store_loses_one_request_in_twenty() {
    for seed in 0..8 {
        let cluster = Cluster::new(seed, Shape { controllers: 3, ..Shape::roomy(6) });
        let guest = cluster.attach(&replicated(&cluster, 3, 256), 0);
        guest.write(0..256);
        cluster.stores[0].set_faults(|faults| {
            (faults.delay, faults.latency, faults.unknown_percent) = (SECOND * 9 / 10, SECOND / 20, 5);
        });
        let waited = longest_wait(&cluster, &guest, 0..256, 60 * SECOND);
        assert!(waited < 2 * SECOND, "seed {seed}: {waited:?}");
    }
}

//! Disks, nodes and links that are slow or stalled, and what reads, writes and repair do about them.

use std::time::Duration;

use futures::future::join_all;
use weir_core::Policy;
use weir_sim::Machine::Node;
use weir_sim::{Cluster, Outcome, Shape};
use weir_world::Latency;

use crate::{MILLISECOND, SECOND, replicated};

fn set_disk_latency(cluster: &Cluster, latency: Duration) {
    cluster.world.adjust(|world| world.disk_latency = Latency::between(latency, latency));
}

#[test]
fn logs_stay_where_they_are_when_every_disk_stalls() {
    let cluster = Cluster::new(1, Shape::roomy(6));
    let policy = Policy::new(3, None).unwrap();
    let volumes: Vec<_> =
        (0..12).map(|nth| cluster.create_volume(&format!("v{nth}"), 256, policy, false)).collect();
    let guests: Vec<_> = volumes.iter().map(|volume| cluster.attach(volume, 0)).collect();
    guests.iter().for_each(|guest| guest.verify(0..1));

    // Reads still pass their probes, and a commit takes several times as long.
    set_disk_latency(&cluster, 45 * MILLISECOND);
    for block in 1..5 {
        let writes = join_all(guests.iter().map(|guest| guest.begin_write(block..block + 1)));
        assert!(cluster.wait("the writes", writes).iter().all(|outcome| *outcome == Outcome::Done));
    }
    set_disk_latency(&cluster, Duration::ZERO);
    cluster.world.run_for(SECOND);
    assert_eq!(cluster.status().counters.extents_opened, volumes.len() as u64);
}

#[test]
fn one_decode_brings_back_all_the_hot_granules_of_a_stretch() {
    let shape =
        Shape { encode_after: SECOND, max_extent_slots: 256, rebuild_after: 600 * SECOND, ..Shape::roomy(8) };
    let cluster = Cluster::new(1, shape);
    let volume = cluster.create_volume("disk", 1024, Policy::with_usual_stripe(3).unwrap(), false);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..512);
    cluster.world.run_for(10 * SECOND);
    let read_each_granule = || (0..512).step_by(8).for_each(|block| guest.verify(block..block + 1));
    (0..6).for_each(|_| read_each_granule());

    let (node, extents) = (cluster.first_extent_nodes()[0], cluster.extents().len() as u64);
    cluster.process(weir_sim::Machine::Node(node)).crash();
    read_each_granule();
    cluster.world.run_for(2 * SECOND);
    let decodes = cluster.status().counters.decoded_reads;
    assert!((1..=extents).contains(&decodes), "{decodes} decodes for {extents} extents");
}

#[test]
fn only_a_read_that_will_probably_miss_flash_is_sent_to_two_copies() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = replicated(&cluster, 3, 64);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..64);
    cluster.world.run_for(30 * SECOND);
    let requests_for = |reads| {
        let served = || {
            cluster.world.run_for(2 * SECOND);
            let counters = cluster.status().counters;
            counters.flash_hits + counters.flash_misses
        };
        let before = served();
        (0..reads).for_each(|_| guest.verify(0..1));
        served() - before
    };
    assert_eq!([requests_for(2), requests_for(10)], [4, 10]);
}

/// Both its ends are up, so the plan sends repairs across it. A client keeps them paced.
#[test]
fn one_dead_link_between_survivors_does_not_hold_a_rebuild_past_its_bound() {
    let cluster = Cluster::new(1, Shape { max_extent_slots: 16, ..Shape::roomy(5) });
    let volume = replicated(&cluster, 3, 4000);
    cluster.attach(&volume, 0).write(0..4000);
    cluster.world.run_for(20 * SECOND);
    let idle = cluster.create_volume("other", 8, volume.policy, false);
    let _client = cluster.multipath_client(&idle, &[0], 10 * SECOND);
    cluster.partition(Node(1), Node(2));
    cluster.process(Node(0)).lose_power();
    cluster.settle();
}

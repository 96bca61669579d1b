//! A slow request says where its time went.

use std::time::Duration;

use weir_commands::admin::ThrottleNode;
use weir_commands::volumes::CapVolume;
use weir_core::{Policy, Stripe};
use weir_sim::Machine::{Gateway, Node};
use weir_sim::{Cluster, Shape};
use weir_wire::types::slow::{SlowRequests, Stage};
use weir_wire::types::usage::Caps;
use weir_world::Latency;

use crate::{MILLISECOND, SECOND, replicated};

/// Returns the slow reads and the slow writes that `work` has caused, as status counts them.
fn slow_during(cluster: &Cluster, work: impl FnOnce()) -> [SlowRequests; 2] {
    cluster.world.run_for(2 * SECOND);
    let before = cluster.status().latencies;
    work();
    cluster.world.run_for(2 * SECOND);
    let added = cluster.status().latencies.since(&before);
    [added.slow_reads, added.slow_writes]
}

#[track_caller]
fn assert_mostly(stage: Stage, slow: SlowRequests) {
    assert!(slow.shares().first().is_some_and(|&(first, share)| first == stage && share > 0.6), "{slow:?}");
}

#[test]
fn slow_writes_tell_a_queue_from_slow_flash_and_from_a_slow_network_and_leave_out_a_cap() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let guest = cluster.attach(&replicated(&cluster, 3, 400), 0);
    let write_some = || (0..8).for_each(|block| guest.write(block..block + 1));
    write_some();
    assert_eq!(slow_during(&cluster, write_some), [SlowRequests::default(); 2]);

    let cap = |ops| CapVolume {
        seen: Default::default(),
        name: "disk".into(),
        caps: Caps { ops_per_second: std::num::NonZero::new(ops), ..Caps::default() },
    };
    cluster.ask(&cap(10)).unwrap();
    assert_eq!(slow_during(&cluster, write_some), [SlowRequests::default(); 2]);
    cluster.ask(&cap(0)).unwrap();

    // A log that has rested must wait for a new extent.
    cluster.world.run_for(15 * SECOND);
    cluster.stores[0].set_faults(|faults| faults.delay = 50 * MILLISECOND);
    assert_mostly(Stage::Queue, slow_during(&cluster, write_some)[1]);
    cluster.stores[0].set_faults(|faults| faults.delay = Duration::ZERO);

    let add_latency = |added_latency| {
        (0..4).for_each(|node| {
            cluster.ask(&ThrottleNode { name: Node(node).to_string(), added_latency }).unwrap()
        })
    };
    add_latency(15 * MILLISECOND);
    assert_mostly(Stage::Flash, slow_during(&cluster, write_some)[1]);
    add_latency(Duration::ZERO);

    cluster
        .world
        .adjust(|conditions| conditions.network_latency = Latency::between(6 * MILLISECOND, 7 * MILLISECOND));
    assert_mostly(Stage::Network, slow_during(&cluster, write_some)[1]);
}

#[test]
fn slow_reads_tell_a_spindle_from_a_decode() {
    let shape =
        Shape { encode_after: SECOND, rebuild_after: 600 * SECOND, flash_bytes: 1 << 20, ..Shape::roomy(4) };
    let cluster = Cluster::new(1, shape);
    let volume = cluster.create_volume("disk", 4000, Policy::new(2, Stripe::new(2, 1).ok()).unwrap(), false);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..4000);
    cluster.world.run_for(30 * SECOND);
    let read_some = |first| (first..4000).step_by(200).for_each(|block| guest.verify(block..block + 1));
    assert_mostly(Stage::Spindle, slow_during(&cluster, || read_some(0))[0]);

    cluster.process(Node(0)).crash();
    let [reads, _] = slow_during(&cluster, || read_some(100));
    assert!(reads.micros.of(Stage::Decode) > 0, "{reads:?}");
}

#[test]
fn a_read_that_waits_for_a_page_of_the_map_says_so() {
    // With room in its cache, the gateway would take in all the leaves with the first.
    let cluster = Cluster::new(1, Shape { flash_bytes: 1 << 20, map_cache_bytes: 4096, ..Shape::roomy(4) });
    let volume = replicated(&cluster, 2, 4000);
    cluster.attach(&volume, 0).write(0..4000);
    cluster.stop_gateway(0);
    cluster.world.run_for(60 * SECOND);
    cluster.ensure_running(Gateway(0));
    let guest = cluster.attach(&volume, 1);
    guest.verify(0..1);
    let [reads, _] =
        slow_during(&cluster, || (600..4000).step_by(600).for_each(|block| guest.verify(block..block + 1)));
    assert!(reads.micros.of(Stage::Map) > 0, "{reads:?}");
}

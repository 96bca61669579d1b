//! Requests that come together share their work, and none is the worse for that.

use futures::future::join_all;
use weir_commands::admin::ThrottleNode;
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Outcome, Shape};

use crate::{MILLISECOND, SECOND, longest_wait_in_streams, replicated};

fn with_read_cache() -> Cluster {
    Cluster::new(1, Shape { read_cache_bytes: 1 << 20, ..Shape::roomy(4) })
}

fn reads_from_memory(cluster: &Cluster) -> u64 {
    cluster.world.run_for(2 * SECOND);
    cluster.status().counters.reads_from_memory
}

#[test]
fn a_hot_block_is_read_from_memory_and_shows_every_kind_of_change() {
    let cluster = with_read_cache();
    let guest = cluster.attach(&replicated(&cluster, 2, 64), 0);
    let changes: [&dyn Fn(); 4] =
        [&|| guest.write(3..4), &|| guest.write_part(3, 1), &|| guest.trim_part(3, 0), &|| guest.trim(3..4)];
    for change in changes {
        guest.write(0..64);
        let before = reads_from_memory(&cluster);
        (0..6).for_each(|_| guest.verify(3..4));
        assert!(reads_from_memory(&cluster) >= before + 4);
        change();
        (0..3).for_each(|_| guest.verify(3..4));
    }
}

#[test]
fn a_gateway_whose_lease_has_run_out_answers_no_read_from_memory() {
    let cluster = with_read_cache();
    let volume = replicated(&cluster, 2, 64);
    let old = cluster.attach(&volume, 0);
    old.write(0..64);
    (0..6).for_each(|_| old.verify(3..4));
    assert!(reads_from_memory(&cluster) > 0);
    (0..cluster.shape.controllers).for_each(|nth| cluster.partition(Gateway(0), Controller(nth)));
    (0..4).for_each(|node| cluster.partition(Gateway(0), Node(node)));
    cluster.partition(Gateway(0), Gateway(1));
    cluster.attach(&volume, 1).write(3..4);
    let outcome = cluster.world.try_block_on(SECOND, old.begin_read(3..4));
    assert_ne!(outcome, Some(Outcome::Done));
}

#[test]
fn a_read_does_not_wait_behind_a_thousand_late_writes() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let guest = cluster.attach(&replicated(&cluster, 2, 1024), 0);
    guest.write(0..1);
    for node in 0..4 {
        cluster
            .ask(&ThrottleNode { name: Node(node).to_string(), added_latency: 300 * MILLISECOND })
            .unwrap();
    }
    let writes = Vec::from_iter((0..1000).map(|block| guest.begin_write(block..block + 1)));
    assert_eq!(
        cluster.world.try_block_on(100 * MILLISECOND, guest.begin_read(1020..1021)),
        Some(Outcome::Done)
    );
    assert_eq!(cluster.wait("the writes", join_all(writes)), [Outcome::Done; 1000]);
    guest.verify(0..1024);
}

#[test]
fn a_busy_log_does_not_wait_for_extents_that_fill_faster_than_one_is_opened() {
    let shape = Shape { throttle: false, max_extent_slots: 64, ..Shape::of_mebibytes(&[512; 8]) };
    let cluster = Cluster::new(1, shape);
    let guest = cluster.attach(&replicated(&cluster, 2, 256), 0);
    cluster.stores[0].set_faults(|faults| faults.delay = 30 * MILLISECOND);
    let load = || longest_wait_in_streams(&cluster, [&guest; 12], 0..256, 2 * SECOND, 4);
    load();
    load();
    let longest = load();
    assert!(longest < 20 * MILLISECOND, "{longest:?}");
}

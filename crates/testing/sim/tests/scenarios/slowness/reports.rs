//! Status says which volumes miss the goal for their latency and why, and a volume's report whether it is degraded.

use std::time::Duration;

use futures::future::join_all;
use weir_commands::admin::ThrottleNode;
use weir_commands::volumes::CapVolume;
use weir_core::Policy;
use weir_sim::Machine::Node;
use weir_sim::{Cluster, Outcome, Shape};
use weir_wire::WarningCode;
use weir_wire::types::usage::Caps;

use crate::{MILLISECOND, SECOND, longest_wait_in_streams, replicated};

fn said(cluster: &Cluster) -> String {
    let warnings = cluster.status().warnings.into_iter().filter(|it| it.code == WarningCode::VolumesSlow);
    Vec::from_iter(warnings.map(|it| it.message)).join("\n")
}

#[test]
fn a_volume_that_keeps_missing_flash_is_named_and_its_quick_neighbour_is_not() {
    let cluster = Cluster::new(1, Shape { flash_bytes: 1 << 20, ..Shape::roomy(4) });
    let [cold, hot] = [("archive", 4000), ("database", 4)].map(|(name, blocks)| {
        let guest =
            cluster.attach(&cluster.create_volume(name, blocks, Policy::new(2, None).unwrap(), false), 0);
        guest.write(0..blocks);
        (guest, blocks)
    });
    cluster.world.run_for(30 * SECOND);
    let host = cluster.world.host();
    let load = |streams: &[&(weir_sim::Guest, u32)], time| {
        let end = host.now() + time;
        let stream = async |(guest, blocks): &&(weir_sim::Guest, u32)| {
            while host.now() < end {
                let block = host.random() as u32 % blocks;
                assert_eq!(guest.begin_read(block..block + 1).await, Outcome::Done);
                host.sleep(10 * MILLISECOND).await;
            }
        };
        cluster.world.block_on(join_all(streams.iter().map(stream)));
        said(&cluster)
    };
    assert_eq!(load(&[&cold, &cold, &cold, &hot], 6 * SECOND), "");
    let words = load(&[&cold, &cold, &cold, &hot], 10 * SECOND);
    assert!(words.contains("to archive are slow") && words.contains("miss flash"), "{words}");
    assert_eq!(load(&[&hot], 8 * SECOND), "");
}

#[test]
fn an_idle_cell_that_reads_from_its_spindles_has_no_warning() {
    let cluster = Cluster::new(1, Shape { flash_bytes: 1 << 20, ..Shape::roomy(8) });
    let guest = cluster
        .attach(&cluster.create_volume("archive", 8000, Policy::with_usual_stripe(3).unwrap(), false), 0);
    guest.write(0..8000);
    cluster.world.run_for(30 * SECOND);
    let before = cluster.status().counters;
    for nth in 0..600 {
        let block = cluster.world.host().random() as u32 % 8000;
        guest.verify(block..block + 1);
        cluster.world.run_for(30 * MILLISECOND);
        assert!(nth % 25 != 0 || said(&cluster).is_empty(), "{}", said(&cluster));
    }
    assert!(cluster.status().counters.since(before).flash_misses > 300);
}

#[test]
fn slow_flash_is_named_as_the_cause_and_a_cap_is_no_cause_for_a_warning() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let guest = cluster.attach(&replicated(&cluster, 3, 8), 0);
    let load = || {
        longest_wait_in_streams(&cluster, [&guest; 4], 0..8, 15 * SECOND, 10);
        said(&cluster)
    };
    let cap = |ops| {
        let caps = Caps::new(std::num::NonZero::new(ops), None);
        cluster.ask(&CapVolume { seen: Default::default(), name: "disk".into(), caps }).unwrap();
    };
    cap(50);
    assert_eq!(load(), "");
    cap(0);
    for name in (0..4).map(|node| Node(node).to_string()) {
        cluster.ask(&ThrottleNode { name, added_latency: Duration::from_millis(15) }).unwrap();
    }
    let words = load();
    assert!(words.contains("to disk are slow") && words.contains("wait for flash"), "{words}");
}

#[test]
fn a_volume_is_degraded_only_while_data_of_its_own_lacks_a_piece() {
    let cluster =
        Cluster::new(1, Shape { encode_after: SECOND, rebuild_after: 10 * SECOND, ..Shape::roomy(8) });
    let [written, empty] = ["written", "empty"]
        .map(|name| cluster.create_volume(name, 1024, Policy::with_usual_stripe(3).unwrap(), false));
    cluster.attach(&written, 0).write(0..1024);
    cluster.world.run_for(20 * SECOND);
    let degraded = || [&written, &empty].map(|it| *cluster.report_on(it).is_degraded.get().unwrap());
    assert_eq!(degraded(), [false, false]);

    let stripe = cluster.extents().into_iter().find(|extent| extent.nodes.len() == 6).unwrap();
    cluster.process(Node(stripe.nodes[0][1..].parse().unwrap())).crash();
    cluster.world.run_for(5 * SECOND);
    assert_eq!(degraded(), [true, false]);
    cluster.wait_until("the repair", || cluster.status().degraded_bytes == 0);
    assert_eq!(degraded(), [false, false]);
}

//! Comparing two snapshots, each of which may be on any thread of any gateway.

use std::ops::Range;

use futures::future::{join, select};
use weir_commands::snapshots::DeleteSnapshots;
use weir_commands::volumes::GrowVolume;
use weir_gateway::Threads;
use weir_nbd::{Client, ClientError};
use weir_sim::Machine::Gateway;
use weir_sim::{Cluster, Shape};
use weir_wire::control::Lookup;

use crate::{MILLISECOND, SECOND, replicated};

/// The volume has 16 GiB, so that a comparison takes many steps.
const BLOCKS: u32 = 1 << 22;

/// Takes the snapshots `disk@a` and `disk@b`, and returns the bytes that differ between them.
fn two_snapshots(cluster: &Cluster) -> Vec<Range<u64>> {
    let volume = replicated(cluster, 3, 64);
    let grow =
        GrowVolume { name: "disk".into(), size_bytes: u64::from(BLOCKS) * 4096, seen: Default::default() };
    cluster.ask(&grow).unwrap();
    let client = connect(cluster, 0, "disk");
    let write = |offset| cluster.wait("a write", client.write(offset, vec![1; 4096].into())).unwrap();
    let offsets = (0..32).map(|nth| nth << 29);
    offsets.clone().for_each(write);
    cluster.snapshot(&volume, "a");
    offsets.clone().step_by(3).for_each(write);
    cluster.snapshot(&volume, "b");
    offsets.step_by(3).map(|offset| offset..offset + 4096).collect()
}

fn connect(cluster: &Cluster, gateway: usize, export: &str) -> Client {
    let (host, address) = (cluster.world.host(), Gateway(gateway).nbd_address());
    cluster.wait("a handshake", Client::connect(&host, &address, export)).unwrap()
}

async fn compare(cluster: &Cluster, gateway: usize) -> Result<Vec<Range<u64>>, ClientError> {
    Client::changed_ranges(&cluster.world.host(), &Gateway(gateway).nbd_address(), "disk@b", "a").await
}

#[test]
fn snapshots_that_keep_moving_between_threads_are_compared_through_two_gateways_at_once() {
    for seed in 0..3 {
        let gateway_threads = Threads::between(1, 3).unwrap();
        let cluster = Cluster::new(seed, Shape { gateway_threads, ..Shape::roomy(5) });
        let expected = Ok(two_snapshots(&cluster));
        cluster.world.adjust(|conditions| conditions.buggify_rate = 0.5);
        let end = cluster.world.elapsed() + 5 * SECOND;
        while cluster.world.elapsed() < end {
            let (one, other) = cluster.wait("comparisons", join(compare(&cluster, 0), compare(&cluster, 1)));
            assert_eq!((&one, &other), (&expected, &expected), "seed {seed}");
            cluster.world.run_for(10 * MILLISECOND);
        }
    }
}

#[test]
fn a_comparison_outlives_the_gateway_that_owns_its_base() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    let expected = two_snapshots(&cluster);
    let reader = connect(&cluster, 1, "disk@a");
    cluster.wait("a read", reader.read(0, 4096)).unwrap();
    cluster.process(Gateway(1)).crash();
    assert_eq!(cluster.wait("the comparison", compare(&cluster, 0)), Ok(expected));
}

#[test]
fn a_base_is_not_deleted_until_its_comparison_is_over() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    let expected = two_snapshots(&cluster);
    let base = cluster.ask(&Lookup::of("disk@a")).unwrap().info.id;
    let delete = DeleteSnapshots { snapshots: vec![base], force: false };

    (0..5).for_each(|node| cluster.keep_from_node(0, node));
    let mut comparison = Box::pin(compare(&cluster, 0));
    let host = cluster.world.host();
    cluster.wait("a moment", select(&mut comparison, Box::pin(host.sleep(SECOND))));
    let refusal = cluster.ask(&delete).unwrap_err();
    assert!(refusal.message.contains("a client that compares it with disk@b"), "{refusal}");
    cluster.heal();
    assert_eq!(cluster.wait("the comparison", comparison), Ok(expected));

    cluster.world.run_for(SECOND);
    assert_eq!(cluster.ask(&delete), Ok(()));
}

#[test]
fn scattered_changes_of_a_sparse_tebibyte_are_all_listed_by_a_gateway_with_no_page_in_memory() {
    let cluster = Cluster::new(1, Shape::roomy(7));
    let volume = replicated(&cluster, 3, 64);
    cluster.ask(&GrowVolume { name: "disk".into(), size_bytes: 1 << 40, seen: Default::default() }).unwrap();
    cluster.snapshot(&volume, "a");
    let client = connect(&cluster, 0, "disk");
    let changed = Vec::from_iter((0..1024u64).map(|nth| nth << 30).map(|offset| offset..offset + 4096));
    for some in changed.chunks(64) {
        let writes = some.iter().map(|range| client.write(range.start, vec![1; 4096].into()));
        cluster.wait("writes", futures::future::try_join_all(writes)).unwrap();
    }
    drop(client);
    cluster.snapshot(&volume, "b");
    cluster.world.run_for(30 * SECOND);
    cluster.restart(Gateway(0));
    cluster.world.run_for(20 * SECOND);
    for pages in ["stored", "in memory"] {
        let began = cluster.world.elapsed();
        assert_eq!(cluster.wait("the comparison", compare(&cluster, 0)).as_ref(), Ok(&changed));
        println!("pages {pages}: {:?}", cluster.world.elapsed() - began);
    }
}

#[test]
fn flushes_add_nothing_to_the_changes_between_two_snapshots() {
    let cluster = Cluster::new(1, Shape { encode_after: SECOND, ..Shape::roomy(5) });
    let expected = Ok(two_snapshots(&cluster));
    cluster.wait_until("the flushes", || cluster.extents().iter().all(|it| it.id.number.is_cold()));
    cluster.close_volumes();
    assert_eq!(cluster.wait("a comparison", compare(&cluster, 1)), expected);
}

#[test]
fn a_run_that_joins_the_births_of_two_ancestors_adds_nothing_to_the_changes() {
    let cluster = Cluster::new(1, Shape { encode_after: 10 * SECOND, ..Shape::roomy(5) });
    let volume = replicated(&cluster, 3, 64);
    let write = |blocks| cluster.attach(&volume, 0).write(blocks);
    write(0..16);
    let first = cluster.snapshot(&volume, "first");
    cluster.roll_back_to(&first);
    cluster.delete_snapshot(&first);
    write(16..17);
    let base = cluster.snapshot(&volume, "a");
    cluster.wait_until("the flushes", || cluster.extents().iter().all(|it| it.id.number.is_cold()));
    cluster.roll_back_to(&base);
    write(3..4);
    cluster.snapshot(&volume, "b");
    let changed = 3 * 4096..4 * 4096;
    assert_eq!(cluster.wait("a comparison", compare(&cluster, 1)), Ok(vec![changed]));
}

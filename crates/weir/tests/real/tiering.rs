//! Only the copy nearest its reader moves to flash.

use std::collections::BTreeSet;
use std::fs;

use rustix::process::Signal;
use serde_json::Value;

use crate::support::{Cluster, eventually, items, node, pattern, spec};

const NODES: [&str; 4] = ["n0", "n1", "n2", "n3"];

/// Node i has machine i and rack i. Gateway i shares that machine, and gateway 4 + i only that rack.
/// Gateway 8 is near none.
fn labelled() -> Cluster {
    let on = |i| format!("machine = \"m{i}\"\nrack = \"r{i}\"\n");
    let nodes = (0..4).map(|i| format!("[[nodes]]\ncapacity = \"256MiB\"\nflash = \"32MiB\"\n{}", on(i)));
    let beside = (0..4).map(|i| format!("[[gateways]]\n{}", on(i)));
    let nearby = (0..4).map(|i| format!("[[gateways]]\nmachine = \"host{i}\"\nrack = \"r{i}\"\n"));
    let tables: String = nodes.chain(beside).chain(nearby).chain(["[[gateways]]\n".into()]).collect();
    // A flush would move the block to other nodes.
    Cluster::start(&spec(&format!("encode_after = \"1h\"\n{tables}"), &[]))
}

fn caching(status: &Value) -> BTreeSet<&'static str> {
    NODES.into_iter().filter(|name| node(status, name)["load"]["cached_bytes"] != 0).collect()
}

/// If the nearest node stands still for a tenth of a second, the next copy is rightly promoted.
fn has_gone_around(cluster: &Cluster, gateway: &str, node: &str) -> bool {
    let log = fs::read_to_string(cluster.process(gateway)["log"].as_str().unwrap()).unwrap();
    log.lines().any(|line| line.contains("going around") && line.contains(&format!("node=\"{node}\"")))
}

#[test]
fn a_hot_block_is_on_the_flash_nearest_its_reader_and_follows_when_the_reader_moves() {
    let cluster = labelled();
    // A volume of 1 MiB would have it in four small extents, which the cleaner merges, on other nodes, whenever the
    // volume is idle.
    cluster.run("volume create hot --size 64MiB --copies 3 --stripe none");
    let written =
        cluster.attach("g8", "hot", async |client| client.write(0, pattern("hot", 0..1 << 16).into()).await);
    written.unwrap();
    let status = cluster.await_status("the journals are on the slow tier", |status| {
        let written = status["counters"]["slow_written_bytes"].as_u64().unwrap();
        written >= 3 << 16 && NODES.iter().all(|name| node(status, name)["load"]["undestaged_bytes"] == 0)
    });

    // The log's first extent has the first block.
    let extents = cluster.json("extents");
    let index_of = |name: &Value| NODES.iter().position(|node| name == node).unwrap();
    let holders: Vec<_> = items(&extents[0]["nodes"]).iter().map(index_of).collect();

    // What was written is kept by the copy that its writer would read, which is the first if none is near.
    let mut expected = BTreeSet::from([NODES[holders[0]]]);
    if has_gone_around(&cluster, "g8", NODES[holders[0]]) {
        expected.extend(holders.iter().map(|&holder| NODES[holder]));
    }
    assert!(caching(&status).is_subset(&expected), "{:?}", caching(&status));

    // These are the last two copies, because the first is the one that a reader without labels would choose.
    let mut owner = "g8".to_owned();
    for (holder, reader) in [(holders[2], holders[2]), (holders[1], 4 + holders[1])] {
        let reader = format!("g{reader}");
        if reader != owner {
            cluster.signal(&owner, Signal::TERM);
            eventually("the old reader has gone", || !cluster.is_alive(&owner));
            // Any gateway may adopt the volume meanwhile, and only a change would take it from there.
            cluster.attach(&reader, "hot", async |client| client.trim(32 << 20, 4096).await).unwrap();
        }
        let status = cluster.await_status("the nearest copy is promoted", |status| {
            read_again_and_again(&cluster, &reader);
            caching(status).contains(NODES[holder])
        });
        // The old reader's copy may stay until its room is needed.
        expected.insert(NODES[holder]);
        if has_gone_around(&cluster, &reader, NODES[holder]) {
            expected.extend(holders.iter().map(|&holder| NODES[holder]));
        }
        assert!(caching(&status).is_subset(&expected), "{:?} for {reader}", caching(&status));
        cluster.await_status("its flash serves the reads", |status| {
            read_again_and_again(&cluster, &reader);
            node(status, NODES[holder])["load"]["flash_hit_ratio"].as_f64().unwrap() > 0.5
        });
        owner = reader;
    }
}

/// A shorter read would be answered from the gateway's memory.
fn read_again_and_again(cluster: &Cluster, gateway: &str) {
    let read = cluster.attach(gateway, "hot", async |client| {
        for _ in 0..100 {
            assert!(client.read(0, 1 << 16).await? == pattern("hot", 0..1 << 16));
        }
        Ok(())
    });
    read.unwrap();
}

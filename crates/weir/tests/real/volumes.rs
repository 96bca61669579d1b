//! What operators do to volumes that are in use.

use std::process::Command;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use weir_core::size::MIB;
use weir_nbd::Client;

use crate::support::{Cluster, Load, eventually, items, pattern, refuse, spec, succeed};

#[test]
fn a_volume_grows_under_a_connection_that_goes_on_working() {
    let cluster = Cluster::start(&spec("gateways = 2", &[128; 4]));
    cluster.store("disk", 4, "--copies 2 --shared");
    let load = Load::start(&cluster, "--copies 2", "");
    let [owner, other] = ["g0", "g1"].map(|name| cluster.process(name)["nbd"].as_str().unwrap().to_owned());

    weir_linux::run(async |host| {
        let old = Client::connect(&host, &owner, "disk").await.unwrap();
        old.read(0, 4096).await.unwrap();
        cluster.run("volume grow disk --size 8MiB");
        cluster.run("volume grow load-0 --size 1TiB");

        // These are forwarded to an owner that has had no new connection to learn the size from.
        let new = Client::connect(&host, &other, "disk").await.unwrap();
        assert_eq!((old.size_bytes(), new.size_bytes()), (4 * MIB, 8 * MIB));
        assert!(new.read(7 * MIB, 4096).await.unwrap() == [0; 4096][..]);
        new.write(4 * MIB, pattern("disk", 4 * MIB..8 * MIB).into()).await.unwrap();
        old.write(0, pattern("disk", 0..MIB).into()).await.unwrap();
    })
    .unwrap();
    load.finish();

    assert!(refuse(&mut cluster.command("volume grow disk --size 4MiB")).contains("cannot shrink"));
    cluster.run("down");
    cluster.ensure_running();
    assert_eq!(cluster.json("volume show disk")["size_bytes"], 8 * MIB);
    cluster.verify("g1", "disk");
}

#[test]
fn sizes_mean_what_people_mean_by_them() {
    let cluster = Cluster::start(&spec("", &[64; 4]));
    let size_after = |line: &str| {
        cluster.run(line);
        cluster.json("volume show disk")["size_bytes"].as_u64().unwrap()
    };
    assert_eq!(size_after("volume create disk --size 1G"), 1 << 30);
    assert_eq!(size_after("volume grow disk --size +3GiB"), 4 << 30);
    assert_eq!(size_after("volume grow disk --size 10G"), 10 << 30);
    assert_eq!(size_after("volume grow disk --size 20GB"), 20_000_000_000u64.next_multiple_of(4096));
    assert!(refuse(&mut cluster.command("volume create other --size +1G")).contains("not a size"));
    assert!(refuse(&mut cluster.command("volume grow disk --size +16000PiB")).contains("up to 64"));
}

#[test]
fn a_volume_that_ends_within_a_block_keeps_its_last_sector_through_a_restart_a_clone_and_growth() {
    let cluster = Cluster::start(&spec("", &[64; 4]));
    let size = 8 * MIB + 512;
    cluster.run(&format!("volume create disk --size {size} --copies 2"));
    let written = cluster.attach("g0", "disk", async |client| {
        assert_eq!(client.size_bytes(), size);
        assert!(client.write(size, vec![1; 512].into()).await.is_err());
        client.write(7 * MIB, pattern("disk", 7 * MIB..size).into()).await
    });
    written.unwrap();
    cluster.run("snapshot create disk@then");
    cluster.run("volume clone disk@then copy");
    cluster.run("down");
    cluster.ensure_running();
    cluster.run("volume grow disk --size 9MiB");

    for (volume, zeros) in [("disk", MIB - 512), ("disk@then", 0), ("copy", 0)] {
        let end = cluster.attach("g0", volume, async |client| {
            client.read(7 * MIB, (client.size_bytes() - 7 * MIB) as u32).await
        });
        assert!(
            end.unwrap() == [pattern("disk", 7 * MIB..size), vec![0; zeros as usize]].concat(),
            "{volume}"
        );
        let map = succeed(Command::new("nbdinfo").args(["--map", "--json", &cluster.uri("g0", volume)]));
        let map: serde_json::Value = serde_json::from_str(&map).unwrap();
        let stored =
            items(&map).iter().filter(|run| run["type"] == 0).map(|run| run["length"].as_u64().unwrap());
        assert_eq!(stored.sum::<u64>(), MIB + (512 + zeros).min(4096), "{volume}");
    }
}

/// Returns how long `count` reads of `bytes` take when all are sent at once.
pub fn time_to_read(cluster: &Cluster, gateway: &str, count: usize, bytes: u64) -> Duration {
    let started = Instant::now();
    let reads = async |client: &Client| try_join_all((0..count).map(|_| client.read(0, bytes as u32))).await;
    cluster.attach(gateway, "disk", reads).unwrap();
    started.elapsed()
}

#[test]
fn caps_hold_through_any_gateway_and_after_a_restart() {
    let cluster = Cluster::start(&spec("gateways = 2", &[128; 4]));
    cluster.store("disk", 4, "--copies 2 --shared");
    let load = Load::start(&cluster, "--copies 2", "");

    cluster.run("volume cap disk --ops 100");
    assert!(time_to_read(&cluster, "g0", 120, 4096) >= Duration::from_secs(1));
    assert!(time_to_read(&cluster, "g1", 120, 4096) >= Duration::from_secs(1));
    load.finish();

    cluster.run("volume cap disk --bandwidth 4MiB --ops none");
    cluster.run("down");
    cluster.ensure_running();
    assert!(time_to_read(&cluster, "g1", 6, MIB) >= Duration::from_secs(1));
    assert!(refuse(&mut cluster.command("volume cap disk --bandwidth 0")).contains("zero"));
}

#[test]
fn lifting_a_cap_frees_the_requests_that_wait_for_it() {
    let cluster = Cluster::start(&spec("", &[64; 3]));
    cluster.store("disk", 4, "--copies 2");
    cluster.run("volume cap disk --ops 1");
    std::thread::scope(|scope| {
        // Under the cap, these would outlast the test's timeout.
        scope.spawn(|| time_to_read(&cluster, "g0", 1000, 4096));
        eventually("requests wait for the cap", || cluster.json("top disk")[0]["capped_share"] == 1.0);
        eventually("top says where the time went", || {
            cluster.run("top disk").contains("reads 100.0% (queue")
        });
        cluster.run("volume cap disk --none");
    });
}

#[test]
fn top_shows_the_volumes_that_are_in_use_and_no_others() {
    let cluster = Cluster::start(&spec("gateways = 2", &[128; 4]));
    cluster.run("volume create idle --size 4MiB");
    let load = Load::start(&cluster, "--copies 2", "");
    eventually("the loaded volumes are shown", || {
        let rows = cluster.json("top");
        assert!(items(&rows).iter().all(|row| row["name"] != "idle"), "{rows}");
        let traffic = items(&rows).iter().flat_map(|row| [&row["reads"], &row["writes"]]);
        let figures = traffic.flat_map(|traffic| {
            ["ops_per_second", "bytes_per_second", "p50_ms", "p99_ms"].map(|name| &traffic[name])
        });
        items(&rows).len() == 4 && figures.into_iter().all(|figure| figure.as_f64().unwrap() > 0.0)
    });
    assert_eq!(cluster.run("top --samples 2").matches("of 5 volumes in use").count(), 2);
    assert_eq!(cluster.json("top idle")[0]["reads"]["ops_per_second"], 0.0);

    load.finish();
    eventually("all are idle", || items(&cluster.json("top")).is_empty());
}

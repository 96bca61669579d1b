//! What volumes and tenants use, and the limits on it.

use std::fs;
use std::time::Duration;

use serde_json::json;
use weir_core::size::MIB;

use crate::catalogue::in_one_cell_and_in_two;
use crate::monitoring::{get, metric};
use crate::spares::named;
use crate::support::{Cluster, eventually, pattern, refuse, spec};
use crate::volumes::time_to_read;

fn of_volume(cluster: &Cluster, name: &str, volume: &str) -> f64 {
    metric(cluster, "c0", &format!("weir_volume_{name}{{volume=\"{volume}\",tenant=\"acme\"}}"))
}

/// Data that compresses would fill a cell only if it came faster than the cell flushes it.
fn noise(mib: u64) -> Vec<u8> {
    pattern("noise", mib * MIB..(mib + 1) * MIB)
}

fn of_tenant(cluster: &Cluster, name: &str) -> f64 {
    metric(cluster, "c0", &format!("weir_tenant_{name}{{tenant=\"acme\"}}"))
}

#[test]
fn every_request_is_counted_once_for_its_volume_and_its_tenant_through_any_gateway() {
    let cluster = Cluster::start(&spec("gateways = 2", &[128; 4]));
    cluster.store("a", 3, "--copies 2 --tenant acme");
    cluster.store("b", 5, "--copies 2 --tenant acme");
    cluster.verify("g1", "a");
    // The volume goes to the other gateway, before the first has made its next report.
    cluster.attach("g1", "a", async |client| client.write(0, vec![1; 4096].into()).await).unwrap();
    cluster.run("snapshot create b@s");
    cluster.attach("g0", "b@s", async |client| client.read(0, 512).await).unwrap();

    let (names, mib) = (["write_requests", "write_bytes", "read_requests", "read_bytes"], MIB as f64);
    let names = names.map(|name| format!("{name}_total"));
    let of_tenant_now = || names.each_ref().map(|name| of_tenant(&cluster, name));
    let expected = [9.0, 8.0 * mib + 4096.0, 4.0, 3.0 * mib + 512.0];
    eventually("the tenant has them all", || of_tenant_now() == expected);
    assert_eq!(
        names.each_ref().map(|name| of_volume(&cluster, name, "a")),
        [4.0, 3.0 * mib + 4096.0, 3.0, 3.0 * mib]
    );
    assert!(of_volume(&cluster, "write_seconds_total", "b") > 0.0);
    assert_eq!(
        [of_tenant(&cluster, "size_bytes"), of_volume(&cluster, "stored_bytes", "b")],
        [8.0 * mib, 5.0 * mib]
    );
    assert!(of_tenant(&cluster, "snapshot_raw_bytes") >= 10.0 * mib);

    cluster.run("volume delete a --force --yes");
    eventually("the volume is gone", || !get(&cluster, "c0", "/metrics").contains("volume=\"a\""));
    assert_eq!(of_tenant_now(), expected);
}

#[test]
fn waiting_for_a_cap_is_counted_apart_from_the_latency_of_the_cell_and_of_the_volume() {
    let cluster = Cluster::start(&spec("gateways = 2", &[128; 4]));
    cluster.store("disk", 4, "--copies 2 --tenant acme");
    cluster.run("volume cap disk --ops 20");
    for gateway in ["g0", "g1"] {
        time_to_read(&cluster, gateway, 100, 4096);
    }
    let of_cell = |name: &str| metric(&cluster, "c0", &format!("weir_cell_read_duration_seconds_{name}"));
    eventually("each is timed once", || {
        of_cell("count") == 200.0 && of_volume(&cluster, "read_requests_total", "disk") == 200.0
    });
    let waited = of_volume(&cluster, "capped_seconds_total", "disk");
    let queued =
        metric(&cluster, "c0", "weir_cell_slow_request_seconds_total{operation=\"read\",stage=\"queue\"}");
    for served in [of_cell("sum"), queued, of_volume(&cluster, "read_seconds_total", "disk")] {
        assert!(waited > 100.0 && served < waited / 2.0, "{served} s beside a wait of {waited} s");
    }
}

#[test]
fn setting_one_limit_leaves_the_others_and_none_lifts_it() {
    let cluster = Cluster::start(&spec("", &[64; 4]));
    cluster.run("volume create disk --size 1MiB");
    let after = |flags: &str| cluster.run(&format!("volume cap disk {flags}")).trim().to_owned();
    assert_eq!(after("--ops 500"), "Caps of disk: 500 op/s.");
    assert_eq!(after("--bandwidth 1MiB --burst 1m"), "Caps of disk: 500 op/s, 1.0 MiB/s, bursts of 1m.");
    assert_eq!(after("--ops none"), "Caps of disk: 1.0 MiB/s, bursts of 1m.");
    assert_eq!(after("--none"), "Caps of disk: none.");
    assert!(refuse(&mut cluster.command("volume cap disk --burst 2d")).contains("at most a day"));

    ["cap red --ops 7", "quota red --volumes 3", "quota red --size 1MiB"]
        .iter()
        .for_each(|line| drop(cluster.run(&format!("tenant {line}"))));
    assert_eq!(cluster.json("tenant list")[0]["quota"], json!({ "volumes": 3, "size_bytes": MIB }));
    cluster.run("tenant quota red --none");
    assert_eq!(cluster.json("tenant list")[0]["default_caps"]["ops_per_second"], 7);
    cluster.run("tenant cap red --none");
    assert_eq!(cluster.json("tenant list"), json!([]));
}

#[test]
fn a_tenants_default_caps_hold_for_its_old_new_cloned_and_given_volumes_unless_they_have_their_own() {
    in_one_cell_and_in_two("", |cluster| {
        cluster.store("old", 1, "--tenant acme");
        cluster.run("snapshot create old@s");
        cluster.run("tenant cap acme --ops 100 --bandwidth 9MiB");
        cluster.run("volume create new own left --size 1MiB --tenant acme");
        cluster.run("volume create given --size 1MiB");
        cluster.run("volume clone old@s disk");
        cluster.run("volume set-tenant given acme");
        cluster.run("volume set-tenant left --none");
        cluster.run("volume cap own --ops 5000");
        let ops_of =
            |name| cluster.json(&format!("volume show {name}"))["caps_in_force"]["ops_per_second"].as_u64();
        eventually("each has its caps", || {
            ["old", "new", "disk", "given", "own", "left"].map(ops_of)
                == [Some(100), Some(100), Some(100), Some(100), Some(5000), None]
        });
        assert!(cluster.run("volume show own").contains("5000 op/s, 9.0 MiB/s, with its tenant's defaults"));
        assert!(time_to_read(cluster, "g0", 120, 4096) >= Duration::from_secs(1));
        cluster.run("tenant cap acme --none");
        eventually("they are lifted", || ops_of("disk").is_none());
    });
}

#[test]
fn a_new_volume_may_burst_at_once_and_is_held_to_its_cap_when_that_is_spent() {
    let cluster = Cluster::start(&spec("gateways = 2", &[64; 4]));
    cluster.run("tenant cap acme --ops 2 --burst 300s");
    cluster.run("volume create disk --size 4MiB --tenant acme");
    // Without the burst, these would outlast the test's timeout.
    time_to_read(&cluster, "g0", 600, 4096);
    // Another gateway does not get a second burst.
    cluster.attach("g1", "disk", async |client| client.write(0, vec![1; 4096].into()).await).unwrap();
    assert!(time_to_read(&cluster, "g1", 12, 4096) >= Duration::from_secs(2));
}

#[test]
fn a_refused_write_is_logged_counted_and_named_in_status_until_its_volume_writes_again() {
    let cluster = Cluster::start(&spec("", &[64; 4]));
    cluster.store("ballast", 16, "--copies 2 --stripe none");
    cluster.run("volume create disk --size 1GiB --copies 2 --stripe none --tenant acme");
    let write =
        |mib: u64| cluster.attach("g0", "disk", async |it| it.write(mib * MIB, noise(mib).into()).await);
    let refused_at = (0..1024).find(|&mib| write(mib).is_err()).unwrap();
    let warned = |status: &serde_json::Value| named(status, "writes_were_refused", "volumes") == ["disk"];
    cluster.await_status("it is named", warned);
    eventually("it is counted", || {
        [
            of_volume(&cluster, "refused_writes_total", "disk"),
            metric(&cluster, "c0", "weir_cell_refused_writes_total"),
        ] == [1.0; 2]
    });
    let log = fs::read_to_string(cluster.process("g0")["log"].as_str().unwrap()).unwrap();
    assert!(log.lines().any(|line| line.contains("refusing a write") && line.contains("acme")), "{log}");

    cluster.run("volume delete ballast --yes");
    let status = cluster.await_status("there is room", |status| status["free_bytes"]["2"] != 0);
    assert!(warned(&status), "a paused guest still waits");
    cluster.await_status("it is over", |status| write(refused_at).is_ok() && !warned(status));
}

#[test]
fn a_guest_with_last_nights_snapshot_and_a_reservation_overwrites_its_disk_in_a_cell_that_another_has_filled()
{
    let cluster = Cluster::start(&spec("", &[128; 5]));
    ["safe", "plain"].into_iter().for_each(|name| cluster.store(name, 16, "--stripe none"));
    cluster.run("volume reserve safe --size 16MiB");
    cluster.run("snapshot create safe@night plain@night");
    cluster.run("volume create hog --size 1GiB --stripe none");
    assert!(refuse(&mut cluster.command("volume reserve safe --size 17MiB")).contains("has only"));
    assert!(refuse(&mut cluster.command("volume reserve hog --size 1GiB")).contains("the cell lacks"));
    let mib_written = |name: &str, most: u64| {
        let write =
            |mib: &u64| cluster.attach("g0", name, async |it| it.write(mib * MIB, noise(*mib).into()).await);
        (0..most).take_while(|mib| write(mib).is_ok()).count()
    };
    assert!(mib_written("hog", 1024) < 1024);
    cluster.run("down");
    cluster.ensure_running();
    assert!(mib_written("plain", 16) < 16);
    assert_eq!(mib_written("safe", 16), 16);
    assert_eq!(cluster.json("volume show safe")["reserved_bytes"], 16 * MIB);
}

//! Real processes are killed and frozen under load. It may cost time, but never a right answer.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::support::{Cluster, Load, eventually, items, node, refuse, spec};

const NODES: [u64; 6] = [256, 192, 128, 128, 96, 96];

fn start(settings: &str) -> Cluster {
    let cluster = Cluster::start(&spec(&format!("rebuild_after = \"2s\"\n{settings}"), &NODES));
    cluster.store("resting", 8, "--copies 3");
    cluster
}

#[test]
fn nodes_die_and_freeze_and_no_client_notices() {
    let cluster = start("");
    let load = Load::start(&cluster, "--copies 3", "--timeout 120s");

    cluster.kill(&["n0"]);
    load.await_progress();
    cluster.freeze("n1");
    load.await_progress();
    cluster.await_redundancy(&["n0", "n1"]);

    cluster.thaw("n1");
    cluster.ensure_running();
    cluster.await_redundancy(&[]);
    cluster.kill(&["n2", "n3"]);
    load.await_progress();

    assert_eq!(load.finish().reconnections, 0);
    cluster.verify("g0", "resting");
}

#[test]
fn a_node_that_returns_empty_is_filled_again() {
    let cluster = start("");
    let load = Load::start(&cluster, "--copies 2", "--timeout 120s");

    cluster.kill(&["n0"]);
    cluster.await_status("n0 is missed", |status| node(status, "n0")["state"] != "up");
    std::fs::remove_dir_all(cluster.directory("n0")).unwrap();
    cluster.ensure_running();
    cluster.await_redundancy(&[]);
    cluster.kill(&["n1"]);
    load.await_progress();

    assert_eq!(load.finish().reconnections, 0);
    cluster.verify("g0", "resting");
}

#[test]
fn giving_up_every_copy_of_the_last_writes_takes_a_flag_and_serving_without_them_takes_a_command() {
    let cluster = Cluster::start(&spec("", &[96; 9]));
    cluster.run("volume create disk --size 8MiB --copies 2");
    assert!(refuse(&mut cluster.command("volume accept-loss disk --yes")).contains("is not waiting"));
    let written = cluster.attach("g0", "disk", async |client| {
        client.write(0, vec![1; 4096].into()).await.map(|()| cluster.kill(&["g0"]))
    });
    written.unwrap();
    let extents = cluster.json("extents");
    // A slow node may have made the log move on, so there can be more than two.
    let homes = items(&extents).iter().flat_map(|extent| items(&extent["nodes"]));
    let homes = BTreeSet::from_iter(homes.map(|name| name.as_str().unwrap()));
    cluster.kill(&Vec::from_iter(homes.clone()));
    cluster.await_status("they are missed", |status| {
        homes.iter().all(|name| node(status, name)["state"] != "up")
    });
    for name in homes {
        assert!(refuse(&mut cluster.command(&format!("node forget {name} --yes"))).contains("--lose-data"));
        cluster.run(&format!("node forget {name} --yes --lose-data"));
    }

    cluster.run("up --detach g0");
    cluster
        .await_status("status advises", |status| status["warnings"].to_string().contains("accept-loss disk"));
    assert!(refuse(&mut cluster.command("volume accept-loss disk")).contains("--yes"));
    cluster.run("volume accept-loss disk --yes");
    assert_eq!(
        cluster.attach("g0", "disk", async |client| client.read(0, 4096).await).unwrap(),
        vec![0; 4096]
    );
}

#[test]
fn clients_of_a_dead_or_frozen_gateway_carry_on_through_another() {
    let cluster = start("gateways = 2");
    let load = Load::start(&cluster, "--copies 3", "--timeout 3s");
    let await_owner = |gateway: &str| {
        eventually("the other gateway owns the load's volumes", || {
            (0..4).all(|index| cluster.json(&format!("volume show load-{index}"))["owner"] == gateway)
        });
    };

    cluster.kill(&["g0"]);
    await_owner("g1");
    load.await_progress();
    cluster.ensure_running();

    cluster.freeze("g1");
    await_owner("g0");
    load.await_progress();
    // It wakes with requests in its sockets that their clients gave up on long ago.
    cluster.thaw("g1");
    load.await_progress();

    assert!(load.finish().reconnections > 0);
    cluster.verify("g1", "resting");
}

#[test]
fn losing_or_freezing_a_controller_or_an_etcd_member_drops_no_connection() {
    let cluster = start("metadata = \"etcd\"");
    let load = Load::start(&cluster, "--copies 3", "--timeout 120s");
    let active = || cluster.json("status")["active_controller"].as_str().unwrap().to_owned();

    cluster.kill(&[&active()]);
    load.await_progress();
    cluster.ensure_running();

    let frozen = active();
    cluster.freeze(&frozen);
    load.await_progress();
    assert_ne!(active(), frozen);
    cluster.thaw(&frozen);

    // One of them is etcd's leader.
    for member in ["e0", "e1", "e2"] {
        cluster.freeze(member);
        cluster.run(&format!("volume create without-{member} --size 1MiB"));
        load.await_progress();
        cluster.thaw(member);
    }
    cluster.kill(&["e0"]);
    cluster.run("volume create after-a-death --size 1MiB");
    load.await_progress();

    assert_eq!(load.finish().reconnections, 0);
    cluster.verify("g0", "resting");
}

#[test]
fn while_there_is_no_controller_requests_wait_and_then_carry_on() {
    let cluster = start("");
    let load = Load::start(&cluster, "--copies 3", "--timeout 120s");

    // A command gives up on a silent controller well after every lease has run out.
    cluster.freeze("c0");
    assert!(refuse(&mut cluster.command("status")).contains("no controller is active"));
    cluster.kill(&["c0"]);
    cluster.ensure_running();
    load.await_progress();

    assert_eq!(load.finish().reconnections, 0);
}

#[test]
fn killing_every_process_at_once_loses_nothing_that_was_acknowledged() {
    let cluster = start("");
    let load = Load::start(&cluster, "--copies 2", "");
    for _ in 0..2 {
        cluster.kill(&["g0", "c0", "n0", "n1", "n2", "n3", "n4", "n5"]);
        cluster.ensure_running();
        load.await_progress();
    }
    load.finish();
    cluster.verify("g0", "resting");
}

/// The spindles are slower than the bound assumes, so status may have to state a later one, or none.
#[test]
fn no_bound_that_status_has_stated_runs_out_unnoticed() {
    let cluster = start("");
    let load = Load::start(&cluster, "--copies 3", "--timeout 120s");
    ["n1", "n2"]
        .iter()
        .for_each(|name| drop(cluster.run(&format!("node throttle {name} --add-latency 100ms"))));
    cluster.kill(&["n0"]);

    let (clock, mut earliest_due, mut has_been_degraded) = (std::time::Instant::now(), None, false);
    eventually("redundancy is whole", || {
        let (asked, status, answered) = (clock.elapsed(), cluster.json("status"), clock.elapsed());
        let bound = Duration::from_secs(status["redundancy_bound_seconds"].as_u64().unwrap());
        let (is_degraded, is_withdrawn) =
            (status["degraded_bytes"] != 0, !status["no_bound_reason"].is_null());
        assert_eq!(is_withdrawn, bound.as_secs() == u64::from(u32::MAX), "{status}");
        assert_eq!(is_degraded, !bound.is_zero(), "{status}");
        if is_degraded && !is_withdrawn {
            assert!(earliest_due.is_none_or(|due| asked <= due), "it was due at {earliest_due:?}: {status}");
            earliest_due = Some(earliest_due.unwrap_or(Duration::MAX).min(answered + bound));
        } else {
            earliest_due = None;
        }
        has_been_degraded |= is_degraded;
        has_been_degraded && !is_degraded
    });
    cluster.await_redundancy(&["n0"]);
    load.finish();
    cluster.verify("g0", "resting");
}

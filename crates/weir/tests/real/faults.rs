//! Real processes are killed and frozen under load. It may cost time, but never a right answer.

use crate::support::{Cluster, Load, eventually, node, refuse, spec};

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

//! A fleet that changes under load: nodes come, get new disks and go away for a while, and everything restarts.

use std::fs;
use std::os::unix::process::CommandExt;
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use serde_json::Value;
use weir_core::size::MIB;

use crate::support::{Cluster, Load, TEST_TIMEOUT, eventually, items, node, refuse, spec};

fn free_bytes(status: &Value) -> u64 {
    status["free_bytes"]["3"].as_u64().unwrap()
}

/// Waits until the restart has a worker other than `earlier`, and returns it.
fn restart_worker(cluster: &Cluster, earlier: Option<Pid>) -> Pid {
    let deadline = Instant::now() + TEST_TIMEOUT;
    loop {
        assert!(Instant::now() < deadline, "no job has begun");
        let record = fs::read(cluster.path("cluster/run/jobs/restart")).unwrap_or_default();
        let record: Value = serde_json::from_slice(&record).unwrap_or_default();
        match record["worker"]["pid"].as_i64().and_then(|pid| Pid::from_raw(pid as i32)) {
            Some(pid) if Some(pid) != earlier => return pid,
            _ => std::thread::sleep(Duration::from_millis(1)),
        }
    }
}

/// Runs `work`, and looks at status all the while.
fn never_degraded(cluster: &Cluster, work: impl FnOnce() + Send) {
    std::thread::scope(|scope| {
        let worker = scope.spawn(work);
        while !worker.is_finished() {
            assert_eq!(cluster.json("status")["degraded_bytes"], 0);
        }
    });
}

#[test]
fn new_nodes_add_free_space_at_once_and_more_once_stranded_space_is_rebalanced() {
    let cluster = Cluster::start(&spec("", &[128; 4]));
    cluster.store("resting", 80, "--stripe none");
    let load = Load::start(&cluster, "--stripe none", "");
    let before = cluster.json("status");
    assert_eq!(before["rebalance"]["moved_bytes"], 0);
    assert!(refuse(&mut cluster.command("node add --capacity 1GiB --flash 1KiB")).contains("flash"));

    never_degraded(&cluster, || {
        let added = cluster.json("node add --count 2 --capacity 512MiB");
        assert_eq!(added["added"], serde_json::json!(["n4", "n5"]));
        assert!(free_bytes(&added) > free_bytes(&before) + 32 * MIB, "{added}");
        cluster.await_status("rebalancing is over", |status| {
            status["rebalance"]["moved_bytes"] != 0 && status["rebalance"]["gain_bytes"] == 0
        });
    });
    load.finish();

    // Without any move, the new nodes could take only half as much as the old have free: at most 128 MiB.
    cluster.run("volume delete load-0 load-1 load-2 load-3 --yes");
    cluster.await_status("the stranded space is free", |status| free_bytes(status) > 140 * MIB);
    cluster.store("more", 140, "--stripe none");
    cluster.kill(&["n0", "n4"]);
    cluster.verify("g0", "resting");
}

#[test]
fn a_disk_is_replaced_by_a_larger_one_with_nothing_degraded_though_the_command_is_interrupted() {
    let cluster = Cluster::start(&spec("", &[128; 5]));
    cluster.store("resting", 32, "--copies 2");
    let load = Load::start(&cluster, "--copies 2", "");
    assert!(refuse(&mut cluster.command("node replace n1 --capacity 256MiB")).contains("--yes"));
    assert_eq!(node(&cluster.json("status"), "n1")["draining"], false);

    never_degraded(&cluster, || {
        let replace = "node replace n1 --capacity 256MiB --yes";
        // While the cluster's lock is held, the job cannot get past the drain.
        let lock = fs::File::create(cluster.path("cluster/run/lock")).unwrap();
        lock.lock().unwrap();
        let mut command = cluster.command(replace).spawn().unwrap();
        cluster.await_status("the drain has begun", |status| node(status, "n1")["draining"] == true);
        command.kill().unwrap();
        command.wait().unwrap();
        assert!(
            refuse(&mut cluster.command("node replace n1 --yes"))
                .contains("a different replace-n1 is under way")
        );
        cluster.await_status("the drain goes on", |status| node(status, "n1")["used_bytes"] == 0);
        lock.unlock().unwrap();
        cluster.await_status("the swap follows", |status| node(status, "n1")["capacity_bytes"] == 256 * MIB);
        cluster.await_status("n1 takes data again", |status| node(status, "n1")["used_bytes"] != 0);
    });
    load.finish();

    cluster.run("down");
    cluster.ensure_running();
    cluster.await_redundancy(&[]);
    assert_eq!(node(&cluster.json("status"), "n1")["capacity_bytes"], 256 * MIB);
    cluster.kill(&["n0"]);
    cluster.verify("g0", "resting");
}

#[test]
fn a_drain_goes_on_when_its_command_is_killed() {
    let cluster = Cluster::start(&spec("", &[128; 5]));
    cluster.store("resting", 32, "");
    cluster.run("node throttle n1 --add-latency 100ms");
    let mut command = cluster.command("node drain n1 --wait").spawn().unwrap();
    cluster.await_status("the drain has begun", |status| node(status, "n1")["draining"] == true);
    command.kill().unwrap();
    command.wait().unwrap();
    cluster.await_status("the drain is over", |status| node(status, "n1")["used_bytes"] == 0);
}

#[test]
fn a_node_in_maintenance_is_not_rebuilt_until_its_time_is_up() {
    let cluster = Cluster::start(&spec("rebuild_after = \"3s\"", &[128; 5]));
    cluster.store("resting", 24, "");
    cluster.store("exposed", 16, "--copies 2");
    let load = Load::start(&cluster, "", "");
    let extents_on = |name: &str, volume: &str| {
        let prefix = format!("{}.", cluster.json(&format!("volume show {volume}"))["id"].as_str().unwrap());
        let is_there = |extent: &&Value| {
            extent["id"].as_str().unwrap().starts_with(&prefix)
                && items(&extent["nodes"]).contains(&name.into())
        };
        items(&cluster.json("extents")).iter().filter(is_there).count()
    };
    // A node that was slow while a volume was written may hold none of it.
    let share_of_both = |name: &&str| extents_on(name, "exposed").min(extents_on(name, "resting"));
    let name = ["n0", "n1", "n2", "n3", "n4"].into_iter().max_by_key(share_of_both).unwrap();
    assert!(share_of_both(&name) > 0);

    cluster.run(&format!("node maintain {name} --for 1h"));
    assert!(cluster.run("status").contains(&format!("{name} is in maintenance")));
    assert!(refuse(&mut cluster.command(&format!("node maintain {name} --for 25h"))).contains("24 hours"));
    cluster.kill(&[name]);
    // That happens after `rebuild_after`, when the node would have been lost.
    eventually("what has no redundancy left is rebuilt", || extents_on(name, "exposed") == 0);
    assert_eq!(node(&cluster.json("status"), name)["state"], "suspect");
    assert!(extents_on(name, "resting") > 0);

    cluster.ensure_running();
    cluster.await_redundancy(&[]);
    cluster.run(&format!("node resume {name}"));
    assert!(
        node(&cluster.json("status"), name)["maintenance_seconds"].is_null()
            && extents_on(name, "resting") > 0
    );

    cluster.run(&format!("node maintain {name} --for 5s"));
    cluster.kill(&[name]);
    cluster.await_redundancy(&[name]);
    load.finish();
    cluster.verify("g0", "exposed");
}

#[test]
fn every_process_restarts_in_turn_with_no_error_at_the_clients() {
    let cluster =
        Cluster::start(&spec("metadata = \"etcd\"\ngateways = 2\nencode_after = \"2s\"", &[128; 6]));
    cluster.store("resting", 16, "--copies 2");
    let load = Load::start(&cluster, "--copies 2", "");
    let names: Vec<_> = "e0 e1 e2 c0 c1 c2 n0 n1 n2 n3 n4 n5 g0 g1".split(' ').collect();
    let pids: Vec<Pid> = names.iter().map(|name| cluster.pid(name)).collect();

    std::thread::scope(|scope| {
        let restart = scope.spawn(|| cluster.run("restart"));
        while !restart.is_finished() {
            let status = cluster.json("status");
            assert!(items(&status["nodes"]).iter().all(|node| node["state"] != "lost"), "{status}");
        }
    });
    assert!(names.iter().zip(pids).all(|(name, old)| cluster.pid(name) != old && cluster.is_alive(name)));
    assert!(items(&cluster.json("status")["nodes"]).iter().all(|node| node["maintenance_seconds"].is_null()));
    load.await_progress();
    load.finish();
    cluster.verify("g1", "resting");
}

fn degraded_without_n0(nodes: usize, policy_flags: &str) -> Cluster {
    let cluster = Cluster::start(&spec("rebuild_after = \"1h\"\nencode_after = \"100ms\"", &vec![64; nodes]));
    cluster.store("resting", 16, policy_flags);
    // A later flush would move the data to the other nodes, and leave nothing degraded.
    cluster.await_status("the data is flushed, and n0 has some", |status| {
        status["counters"]["flushed_bytes"].as_u64() >= Some(16 * MIB)
            && node(status, "n0")["used_bytes"].as_u64() > Some(MIB / 2)
    });
    cluster.kill(&["n0"]);
    cluster.await_status("n0 is missed", |status| status["degraded_bytes"] != 0);
    cluster
}

#[test]
fn a_restart_waits_for_redundancy_and_when_called_off_leaves_nothing_down() {
    let cluster = degraded_without_n0(8, "--copies 2");
    let untouched = cluster.pid("c0");
    assert!(refuse(&mut cluster.command("restart --give-up-after 1s")).contains("lacks its full redundancy"));
    assert_eq!(cluster.pid("c0"), untouched);

    cluster.ensure_running();
    cluster.await_redundancy(&[]);
    let (first, earlier) = (cluster.pid("n0"), restart_worker(&cluster, None));
    let restart =
        cluster.command("restart n0 n1 n2 n3 n4 n5 n6 n7 g0").stderr(Stdio::piped()).spawn().unwrap();
    // The job cannot run ahead while we look.
    let worker = restart_worker(&cluster, Some(earlier));
    eventually("n0's turn has come", || {
        kill_process(worker, Signal::CONT).unwrap();
        std::thread::sleep(Duration::from_millis(5));
        kill_process(worker, Signal::STOP).unwrap();
        cluster.pid("n0") != first || !cluster.is_alive("n0")
    });
    [Signal::TERM, Signal::CONT].into_iter().for_each(|signal| kill_process(worker, signal).unwrap());
    let error_message = String::from_utf8(restart.wait_with_output().unwrap().stderr).unwrap();
    assert!(
        error_message.contains("called off. To go on: weir restart n") && error_message.ends_with("g0\n"),
        "{error_message}"
    );
    assert!(cluster.pid("n0") != first);
    cluster.await_redundancy(&[]);
}

/// n0 is down, so the restart of n1 and g0 has to wait. Returns once it has said so.
fn with_a_restart_that_waits() -> (Cluster, Child) {
    let cluster = degraded_without_n0(4, "");
    let command = cluster.command("restart n1 g0").stderr(Stdio::piped()).process_group(0).spawn().unwrap();
    eventually("the job reports", || {
        fs::read_to_string(cluster.path("cluster/logs/restart.log"))
            .is_ok_and(|log| log.contains("Restarting n1"))
    });
    (cluster, command)
}

#[test]
fn a_restart_goes_on_when_its_command_is_interrupted() {
    let (cluster, command) = with_a_restart_that_waits();
    let gateway = cluster.pid("g0");
    kill_process_group(Pid::from_child(&command), Signal::INT).unwrap();
    let error_message = String::from_utf8(command.wait_with_output().unwrap().stderr).unwrap();
    assert!(error_message.contains("the job goes on"), "{error_message}");
    assert!(refuse(&mut cluster.command("restart n2")).contains("a different restart is under way"));

    cluster.ensure_running();
    eventually("the last has had its turn", || cluster.pid("g0") != gateway);
    cluster.await_redundancy(&[]);
}

#[test]
fn the_same_command_follows_a_job_to_its_end_and_starts_no_other() {
    let (cluster, mut first) = with_a_restart_that_waits();
    let worker = restart_worker(&cluster, None);
    first.kill().unwrap();
    first.wait().unwrap();
    let second = cluster.command("restart n1 g0").stdout(Stdio::piped()).spawn().unwrap();
    eventually("it reads the job's log", || {
        let files = fs::read_dir(format!("/proc/{}/fd", second.id())).unwrap().flatten();
        files.filter_map(|file| fs::read_link(file.path()).ok()).any(|path| path.ends_with("restart.log"))
    });

    cluster.ensure_running();
    let output = second.wait_with_output().unwrap();
    assert!(output.status.success() && output.stdout.starts_with(b"Restarted"), "{output:?}");
    assert_eq!(restart_worker(&cluster, None), worker);
}

#[test]
fn a_restart_ends_when_it_is_called_off_or_the_cluster_is_stopped() {
    for (line, words) in [("restart --cancel", "To go on: weir restart n1 g0"), ("down", "cut short")] {
        let (cluster, command) = with_a_restart_that_waits();
        cluster.run(line);
        let error_message = String::from_utf8(command.wait_with_output().unwrap().stderr).unwrap();
        assert!(error_message.contains(words), "{error_message}");
        assert!(refuse(&mut cluster.command("restart --cancel")).contains("no restart is under way"));
    }
}

#[test]
fn a_restart_ends_the_maintenance_that_an_earlier_one_has_left() {
    let cluster = Cluster::start(&spec("", &[64; 4]));
    let is_any_held = |status: &serde_json::Value| {
        crate::support::items(&status["nodes"]).iter().any(|node| !node["maintenance_seconds"].is_null())
    };
    // The worker is caught during a node's turn only by luck.
    eventually("a restart has been cut short", || {
        let mut first = cluster.command("restart n0 n1 n2 n3").stderr(Stdio::null()).spawn().unwrap();
        cluster
            .await_status("it is a node's turn", |it| is_any_held(it) || first.try_wait().unwrap().is_some());
        cluster.run("down");
        first.wait().unwrap();
        cluster.ensure_running();
        is_any_held(&cluster.await_status("it is back", |_| true))
    });
    cluster.run("restart n0 n1 n2 n3");
    assert!(!is_any_held(&cluster.await_status("it answers", |_| true)));
}

#[test]
fn a_job_does_nothing_unless_it_is_on_record() {
    let cluster = Cluster::start(&spec("", &[64; 3]));
    let gateway = cluster.pid("g0");
    fs::create_dir_all(cluster.path("cluster/run/jobs/restart.draft")).unwrap();
    assert!(refuse(&mut cluster.command("restart g0")).contains("cannot write"));

    let log = || fs::read_to_string(cluster.path("cluster/logs/restart.log")).unwrap();
    eventually("the worker has spoken", || log().ends_with('\n'));
    assert!(log().contains("nothing was done"), "{}", log());
    assert_eq!(cluster.pid("g0"), gateway);
}

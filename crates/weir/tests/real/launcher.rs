//! `weir up` and `weir down`.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::process::Stdio;

use rustix::fs::{CWD, Mode, mkfifoat};
use rustix::process::{Pid, Signal, kill_process};

use crate::support::{Cluster, eventually, items, refuse, spec, succeed};

const ALL: [&str; 5] = ["c0", "n0", "n1", "n2", "g0"];

#[test]
fn up_starts_only_what_is_missing_or_named() {
    let cluster = Cluster::start(&spec("", &[64; 3]));
    let bystander = cluster.pid("n2");
    cluster.kill(&["n0", "n1"]);
    cluster.freeze("n2");

    cluster.run("up --detach n1");
    assert!(cluster.is_alive("n1") && !cluster.is_alive("n0"));
    cluster.ensure_running();
    assert!(cluster.is_alive("n0"));
    assert_eq!(cluster.pid("n2"), bystander);
    assert!(refuse(&mut cluster.command("up --detach n3")).contains("no process 'n3'"));
}

#[test]
fn down_ends_paused_processes_too_and_keeps_the_data_and_the_addresses() {
    let cluster = Cluster::start(&spec("", &[64; 3]));
    cluster.store("kept", 4, "--copies 2");
    let uri = cluster.uri("g0", "kept");
    cluster.freeze("n1");
    cluster.freeze("c0");

    cluster.run("down");
    assert!(ALL.iter().all(|name| !cluster.is_alive(name)));
    assert!(refuse(&mut cluster.command("status")).contains("weir up"));
    cluster.ensure_running();
    assert_eq!(cluster.uri("g0", "kept"), uri);
    cluster.verify("g0", "kept");
}

#[test]
fn no_process_panics_when_it_is_asked_to_stop() {
    let cluster = Cluster::start(&spec("", &[64; 3]));
    let logs =
        cluster.directory("n0").ancestors().map(|parent| parent.join("logs")).find(|logs| logs.is_dir());
    cluster.run("down");
    for name in ALL {
        let log = fs::read_to_string(logs.as_ref().unwrap().join(format!("{name}.log"))).unwrap();
        assert!(!log.contains("panicked"), "{log}");
    }
}

#[test]
fn in_the_foreground_ctrl_c_stops_everything() {
    let cluster = Cluster::unstarted(&spec("", &[64; 3]));
    let mut command = cluster.command("up --spec");
    let mut up = command.arg(cluster.path("spec.toml")).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(up.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("Ctrl-C")));
    cluster.run("volume create a --size 1MiB --copies 2");

    kill_process(Pid::from_child(&up), Signal::INT).unwrap();
    assert!(up.wait().unwrap().success());
    assert!(ALL.iter().all(|name| !cluster.is_alive(name)));
}

#[test]
fn a_launcher_that_is_killed_halfway_leaves_nothing_that_down_would_miss() {
    let cluster = Cluster::unstarted(&spec("", &[64; 3]));
    // Opening this log blocks, so the launcher gets no further than the last node.
    let snag = cluster.path("cluster/logs/g0.log");
    fs::create_dir_all(cluster.path("cluster/logs")).unwrap();
    mkfifoat(CWD, &snag, Mode::RWXU).unwrap();
    let root = cluster.path("cluster/").into_os_string().into_string().unwrap();
    let running = || {
        let processes = fs::read_dir("/proc").unwrap().flatten();
        let lines = processes.filter_map(|process| fs::read_to_string(process.path().join("cmdline")).ok());
        lines.filter(|line| line.contains(&root)).count()
    };

    let mut up = cluster.command("up --detach --spec").arg(cluster.path("spec.toml")).spawn().unwrap();
    eventually("the controller and the nodes have been started", || running() == 4);
    up.kill().unwrap();
    up.wait().unwrap();
    fs::remove_file(snag).unwrap();

    cluster.run("down");
    eventually("nothing of the cluster runs", || running() == 0);
    cluster.ensure_running();
}

#[test]
fn without_etcd_the_launcher_says_where_to_get_it() {
    let cluster = Cluster::unstarted(&spec("metadata = \"etcd\"", &[64; 3]));
    let mut up = cluster.command("up --detach --spec");
    let error = refuse(up.arg(cluster.path("spec.toml")).env("PATH", cluster.path("nowhere")));
    assert!(error.contains("etcd-server"), "{error}");
}

#[test]
fn a_process_that_cannot_start_is_named_with_its_reason() {
    let cluster = Cluster::start(&spec("", &[64; 3]));
    cluster.kill(&["n1"]);
    let _squatter = TcpListener::bind(cluster.process("n1")["address"].as_str().unwrap()).unwrap();
    let error = refuse(&mut cluster.command("up --detach"));
    assert!(error.contains("n1") && error.contains("in use"), "{error}");
}

#[test]
fn a_longer_spec_adds_nodes_and_free_space() {
    let cluster = Cluster::start(&spec("", &[64; 3]));
    let free_bytes = || cluster.json("status")["free_bytes"]["2"].as_u64().unwrap();
    let before = free_bytes();
    let up_with = |node_mib: &[u64]| {
        std::fs::write(cluster.path("spec.toml"), spec("", node_mib)).unwrap();
        let mut command = cluster.command("up --detach --spec");
        command.arg(cluster.path("spec.toml"));
        command
    };

    assert!(refuse(&mut up_with(&[128, 64, 64, 64])).contains("n0 exists with other disks"));
    succeed(&mut up_with(&[64; 4]));
    assert_eq!(items(&cluster.json("status")["nodes"]).len(), 4);
    assert!(free_bytes() > before);
}

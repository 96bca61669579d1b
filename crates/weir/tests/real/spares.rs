//! What guests do not notice until something else fails, and what operators are told of it.

use std::fs::{self, File};
use std::os::unix::net::UnixDatagram;
use std::process::{Child, Command, Stdio};

use rustix::process::Signal;
use serde_json::Value;

use crate::monitoring::{get, get_at};
use crate::support::{Cluster, TEST_TIMEOUT, eventually, items, refuse, spec, succeed};

/// Returns the names of one kind in all the warnings that have the code.
pub fn named<'a>(status: &'a Value, code: &str, kind: &str) -> Vec<&'a str> {
    let warnings = items(&status["warning_details"]).iter().filter(|warning| warning["code"] == code);
    let names = warnings.filter_map(|warning| warning["about"][kind].as_array()).flatten();
    names.map(|name| name.as_str().unwrap()).collect()
}

fn standbys_of(cluster: &Cluster) -> (String, Vec<&'static str>) {
    let active = cluster.json("status")["active_controller"].as_str().unwrap().to_owned();
    let standbys = ["c0", "c1", "c2"].into_iter().filter(|&name| name != active).collect();
    (active, standbys)
}

fn address_of(cluster: &Cluster, name: &str) -> String {
    cluster.process(name)["address"].as_str().unwrap().into()
}

/// A process that the test has started by hand.
struct Extra(Child);

impl Extra {
    fn start(cluster: &Cluster, mut command: Command) -> Self {
        Self(command.stderr(File::create(cluster.path("extra.log")).unwrap()).spawn().unwrap())
    }

    fn gateway(cluster: &Cluster, controllers: &str) -> Command {
        let mut command = cluster.named();
        command.args(
            "gateway --name g9 --listen 127.0.0.1:0 --advertise 127.0.0.1:1 --nbd 127.0.0.1:0".split(' '),
        );
        command.args(["--controllers", controllers]);
        command
    }
}

impl Drop for Extra {
    fn drop(&mut self) {
        let _unless_it_has_ended = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn a_dead_standby_and_etcd_member_are_named_until_they_return_and_a_lost_majority_is_explained() {
    let cluster = Cluster::start(&spec("metadata = \"etcd\"\ntls = true", &[64; 4]));
    let standby = standbys_of(&cluster).1[0];
    let address = address_of(&cluster, standby);
    cluster.kill(&[standby, "e2"]);
    cluster.await_status("both are named", |status| {
        named(status, "standby_down", "controllers").iter().any(|&name| name == standby || name == address)
            && named(status, "etcd_member_down", "etcd_members") == ["e2"]
    });
    let (active, _) = standbys_of(&cluster);
    let series = "weir_cell_warning{code=\"etcd_member_down\",about=\"e2\"} 1";
    eventually("the metrics have it", || get(&cluster, &active, "/metrics").contains(series));

    cluster.ensure_running();
    cluster.await_status("both are back", |status| {
        named(status, "standby_down", "controllers").is_empty()
            && named(status, "etcd_member_down", "etcd_members").is_empty()
    });

    cluster.kill(&["e1", "e2"]);
    eventually("no controller leads", || !cluster.command("status").output().unwrap().status.success());
    let said = refuse(&mut cluster.command("status"));
    assert!(said.contains("etcd at") && said.contains(&address_of(&cluster, "e1")), "{said}");
}

#[test]
fn a_gateway_that_has_only_the_leaders_address_right_is_named_with_the_standbys_that_it_would_miss() {
    let cluster = Cluster::start(&spec("metadata = \"etcd\"", &[64; 4]));
    let (active, standbys) = standbys_of(&cluster);
    let controllers = format!("{},127.0.0.1:1", address_of(&cluster, &active));
    let _gateway = Extra::start(&cluster, Extra::gateway(&cluster, &controllers));
    cluster.await_status("the typo and the standbys are named", |status| {
        named(status, "standby_down", "controllers") == ["127.0.0.1:1"]
            && named(status, "standby_unreached", "controllers") == standbys
            && named(status, "standby_unreached", "gateways") == ["g9"; 2]
            && named(status, "standby_unreached", "nodes").is_empty()
    });
}

#[test]
fn etcd_is_warned_of_before_its_own_quota_and_named_as_the_cause_once_that_is_reached() {
    let cluster = Cluster::unstarted(&spec("metadata = \"etcd\"\ntls = true", &[64; 4]));
    let real = succeed(Command::new("sh").args(["-c", "command -v etcd"]));
    fs::create_dir(cluster.path("bin")).unwrap();
    let script = format!("#!/bin/sh\nexec {} \"$@\" --quota-backend-bytes={}\n", real.trim(), 32 << 20);
    fs::write(cluster.path("etcd"), script).unwrap();
    succeed(Command::new("install").arg(cluster.path("etcd")).arg(cluster.path("bin")));
    let path = format!("{}:{}", cluster.path("bin").display(), std::env::var("PATH").unwrap());
    succeed(cluster.command("up --detach --spec").arg(cluster.path("spec.toml")).env("PATH", path));

    fs::write(cluster.path("filler"), vec![b'x'; 128 << 10]).unwrap();
    let (tls, endpoint) =
        (cluster.path("cluster/tls/operator"), format!("https://{}", address_of(&cluster, "e0")));
    let etcdctl = |line: &str| {
        let mut etcdctl = Command::new("etcdctl");
        for (flag, file) in
            [("--cacert", "ca-cert.pem"), ("--cert", "client-cert.pem"), ("--key", "client-key.pem")]
        {
            etcdctl.arg(flag).arg(tls.join(file));
        }
        etcdctl.args(["--endpoints", &endpoint]).args(line.split(' '));
        etcdctl.stdin(File::open(cluster.path("filler")).unwrap()).output().unwrap()
    };
    let mut puts = (0..1000).map(|key| etcdctl(&format!("put filler{key}")).status.success());
    let used_bytes = || {
        let status: Value = serde_json::from_slice(&etcdctl("endpoint status -w json").stdout).unwrap();
        status[0]["Status"]["dbSize"].as_u64().unwrap()
    };
    while used_bytes() < 23 << 20 {
        assert_eq!(puts.next(), Some(true));
    }
    let status = cluster
        .await_status("it is warned of", |it| !named(it, "etcd_nearly_full", "etcd_members").is_empty());
    assert!(status["warnings"].to_string().contains("of its quota of 32.0 MiB"), "{}", status["warnings"]);

    assert!(puts.any(|has_succeeded| !has_succeeded));
    eventually("no controller leads, and the command says why", || {
        let said = cluster.command("status").output().unwrap().stderr;
        String::from_utf8_lossy(&said).contains("database space exceeded")
    });
}

#[test]
fn a_gateway_that_has_an_attachment_is_named_while_it_is_frozen_and_one_that_has_none_is_not() {
    let cluster = Cluster::start(&spec("gateways = 2", &[64; 4]));
    cluster.run("volume create disk other --size 1MiB");
    cluster.run("volume attach disk --gateway g1");
    ["g0", "g1"].into_iter().for_each(|name| cluster.freeze(name));
    let status =
        cluster.await_status("it is named", |it| !named(it, "gateway_missing", "gateways").is_empty());
    assert_eq!(
        ["gateways", "volumes"].map(|kind| named(&status, "gateway_missing", kind)),
        [["g1"], ["disk"]]
    );
    ["g0", "g1"].into_iter().for_each(|name| cluster.thaw(name));
    cluster.await_status("it is back", |status| named(status, "gateway_missing", "gateways").is_empty());
}

/// Attaches `disk` at g0, and has a guest connected there during the `scene`.
fn with_a_guest(cluster: &Cluster, scene: impl FnOnce()) {
    cluster.run("volume create disk --size 1MiB");
    let attachment = cluster.json("volume attach disk --gateway g0");
    let uri = cluster.uri("g0", attachment["export"].as_str().unwrap());
    let mut guest = Command::new("qemu-io").args(["-f", "raw", &uri]).stdin(Stdio::piped()).spawn().unwrap();
    eventually("it has connected", || cluster.json("volume show disk")["clients"][0].is_string());
    scene();
    guest.kill().and_then(|()| guest.wait()).unwrap();
}

#[test]
fn a_guest_is_not_said_to_wait_when_the_target_of_its_migration_dies() {
    let cluster = Cluster::start(&spec("gateways = 2", &[64; 4]));
    with_a_guest(&cluster, || {
        cluster.run("volume attach disk --gateway g1 --migrate");
        cluster.kill(&["g1"]);
        let status = cluster
            .await_status("it is named", |it| named(it, "migration_gateway_missing", "gateways") == ["g1"]);
        assert!(!status["warnings"].to_string().contains("--force"), "{}", status["warnings"]);
        // An abort is refused if the target has died with its gateway.
        assert!(!status["warnings"].to_string().contains("--abort-migration"), "{}", status["warnings"]);
    });
}

#[test]
fn a_gateway_that_is_stopped_under_its_guest_is_named_among_several_cells() {
    let cluster = Cluster::start(&spec("gateways = 2\ncells = 2", &[64; 8]));
    with_a_guest(&cluster, || {
        cluster.signal("g0", Signal::TERM);
        eventually("it has stopped", || !cluster.is_alive("g0"));
        cluster.await_status("it is named", |it| named(it, "gateway_missing", "gateways") == ["g0"]);
    });
}

#[test]
fn either_of_an_attachments_two_gateways_is_a_missing_spare_until_both_are_gone() {
    let cluster = Cluster::start(&spec("gateways = 2\nnvme = true", &[64; 4]));
    cluster.run("volume create disk --size 1MiB");
    cluster.run("volume attach disk --gateway g0 --gateway g1");
    let await_named = |spares: &[&str], needed: &[&str]| {
        cluster.await_status(&format!("{spares:?} and {needed:?} are named"), |status| {
            ["spare_gateway_missing", "gateway_missing"].map(|code| named(status, code, "gateways"))
                == [spares, needed]
        });
    };
    cluster.freeze("g1");
    await_named(&["g1"], &[]);
    cluster.freeze("g0");
    await_named(&[], &["g0", "g1"]);
    cluster.thaw("g1");
    await_named(&["g0"], &[]);
    cluster.thaw("g0");
}

#[test]
fn an_idle_node_whose_disks_take_a_second_is_named_and_the_list_of_disks_shows_it() {
    let cluster = Cluster::start(&spec("", &[64; 4]));
    cluster.run("node throttle n2 --add-latency 1s");
    cluster.await_status("it is named", |status| named(status, "disk_slow", "nodes").contains(&"n2"));
    for disk in items(&cluster.json("disk list n2")[0]["disks"]) {
        assert!(disk["latency_seconds"].as_f64().unwrap() >= 0.9, "{disk}");
    }
    assert!(cluster.run("disk list").contains(" ms"));
}

#[test]
fn nodes_and_gateways_log_the_address_and_the_error_while_they_have_no_controller_and_say_when_that_ends() {
    let cluster = Cluster::start(&spec("", &[64; 3]));
    let error = format!("{}: cannot connect", address_of(&cluster, "c0"));
    let await_line = |words: [&str; 2]| {
        for name in ["n0", "g0"] {
            eventually(&format!("{name} logs {words:?}"), || {
                let log = fs::read_to_string(cluster.process(name)["log"].as_str().unwrap()).unwrap();
                log.lines().any(|line| words.iter().all(|words| line.contains(words)))
            });
        }
    };
    cluster.kill(&["c0"]);
    await_line(["WARN", &error]);
    eventually("readiness says it too", || {
        ["n0", "g0"].iter().all(|it| get(&cluster, it, "/ready").contains(&error))
    });
    cluster.ensure_running();
    await_line(["INFO", "this has ended: no active controller answers"]);
}

#[test]
fn a_new_node_that_has_never_reached_a_controller_gives_the_address_and_the_error_when_asked() {
    let cluster = Cluster::unstarted("");
    let mut node = cluster.named();
    node.args(
        "node --json --name n9 --listen 127.0.0.1:0 --advertise 127.0.0.1:1 --http 127.0.0.1:0".split(' '),
    );
    node.args("--controllers 127.0.0.1:1 --capacity 64MiB --flash 8MiB --dir".split(' '))
        .arg(cluster.path("n9"));
    let _node = Extra::start(&cluster, node);
    eventually("it says why it is not ready", || {
        let log = fs::read_to_string(cluster.path("extra.log")).unwrap();
        let mut lines = log.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
        lines.find(|line| line["message"] == "serving HTTP").is_some_and(|line| {
            get_at(line["address"].as_str().unwrap(), "/ready").contains("127.0.0.1:1: cannot connect")
        })
    });
}

#[test]
fn a_role_feeds_the_watchdog_of_its_unit_even_while_it_has_no_controller() {
    let cluster = Cluster::unstarted("");
    let systemd = UnixDatagram::bind(cluster.path("notify")).unwrap();
    systemd.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
    let mut gateway = Extra::gateway(&cluster, "127.0.0.1:1");
    gateway.env("NOTIFY_SOCKET", cluster.path("notify")).env("WATCHDOG_USEC", "200000");
    let (_gateway, mut message) = (Extra::start(&cluster, gateway), [0; 64]);
    for _ in 0..5 {
        let length = systemd.recv(&mut message).unwrap();
        assert_eq!(message[..length].trim_ascii(), b"WATCHDOG=1");
    }
    for role in ["api", "controller", "directory", "gateway", "node"] {
        let unit = format!("{}/../../deploy/systemd/weir-{role}.service", env!("CARGO_MANIFEST_DIR"));
        assert!(fs::read_to_string(unit).unwrap().contains("\nWatchdogSec="), "{role}");
    }
}

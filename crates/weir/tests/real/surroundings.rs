//! What a machine's other services do to Weir when they stall.

use std::fs;
use std::io::{self, BufRead, BufReader, Write};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::time::Duration;

use weir_nbd::Client;

use crate::support::{Cluster, TEST_TIMEOUT, eventually, node, spec, succeed, weir};

#[test]
fn a_name_that_is_found_only_after_a_silent_name_server_is_reached() {
    let cluster = Cluster::start(&spec("", &[64; 3]));
    let controller: SocketAddr = cluster.process("c0")["address"].as_str().unwrap().parse().unwrap();
    let (etc, ip) = (cluster.path("etc"), controller.ip());
    fs::create_dir(&etc).unwrap();
    fs::write(etc.join("resolv.conf"), format!("nameserver {ip}\noptions timeout:5 attempts:1\n")).unwrap();
    // The file takes the place of the second name server.
    fs::write(etc.join("nsswitch.conf"), "hosts: dns files\n").unwrap();
    fs::write(etc.join("hosts"), format!("{ip} controller.test\n")).unwrap();
    let mut status = Command::new("unshare");
    status.args(["--mount", "sh", "-ec", r#"mount --bind "$0" /etc; exec "$@""#]).arg(&etc);
    status
        .arg(weir().get_program())
        .env_remove("WEIR_CREDENTIALS")
        .env("WEIR_CLUSTER_NAME", cluster.name().unwrap());
    status.args(["status", "--cluster", &format!("controller.test:{}", controller.port())]);
    // While nobody listens, a query is refused at once.
    succeed(&mut status);

    let _silent = UdpSocket::bind((ip, 53)).unwrap();
    let outcome = status.output().unwrap();
    let said = String::from_utf8_lossy(&outcome.stderr);
    assert!(outcome.status.success(), "the controller is not reached: {said}");
}

#[test]
fn a_node_that_may_make_a_ring_but_not_run_it_serves_with_its_pool() {
    let cluster = Cluster::start(&spec("", &[64; 3]));
    cluster.store("disk", 4, "--copies 2");
    let pid = cluster.process("n0")["pid"].to_string();
    let line = fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap();
    let before = node(&cluster.json("status"), "n0")["incarnation"].clone();
    cluster.kill(&["n0"]);

    let mut strace = Command::new("strace");
    strace.args(["-D", "-f", "--seccomp-bpf", "-o/dev/null", "-etrace=io_uring_enter"]);
    let mut filtered =
        strace.arg("-einject=io_uring_enter:error=EPERM").args(line.split_terminator('\0')).spawn().unwrap();
    let filtered = scopeguard::guard(&mut filtered, |child| drop(child.kill().and_then(|()| child.wait())));
    cluster.await_status("the node is back", |status| {
        node(status, "n0")["incarnation"] != before && node(status, "n0")["state"] == "up"
    });
    cluster.kill(&["n1"]);
    cluster.verify("g0", "disk");
    drop(filtered);
}

/// Only later threads inherit the state. The test watches the calls, since it may itself lack the capability.
#[test]
fn a_gateway_asks_to_be_an_io_flusher_before_it_starts_a_thread() {
    // It gets no further than its credentials, which are missing.
    let scratch = tempfile::tempdir().unwrap();
    let mut strace = Command::new("strace");
    strace.arg("-etrace=prctl,clone,clone3").arg(weir().get_program());
    strace.args(["gateway", "--name", "g", "--listen", "127.0.0.1:1", "--controllers", "127.0.0.1:1"]);
    let calls = strace.arg("--credentials").arg(scratch.path()).output().unwrap().stderr;
    let calls = String::from_utf8_lossy(&calls);
    let (before_threads, _) = calls.split_once("clone").expect("it starts a thread");
    assert!(before_threads.contains("prctl(PR_SET_IO_FLUSHER, 1"), "{calls}");
    let unit = include_str!("../../../../deploy/systemd/weir-gateway.service");
    assert!(unit.lines().any(|line| line == "AmbientCapabilities=CAP_SYS_RESOURCE"));
}

#[test]
fn a_gateway_serves_while_nobody_reads_its_log() {
    let cluster = Cluster::start(&spec("gateways = 1", &[64; 3]));
    cluster.run("volume create disk --size 1MiB --copies 2");
    let [controller, listen, nbd] = [("c0", "address"), ("g0", "address"), ("g0", "nbd")]
        .map(|(name, kind)| cluster.process(name)[kind].as_str().unwrap().to_owned());
    cluster.kill(&["g0"]);

    let (mut reader, log) = full_log();
    let line = format!("gateway --name g1 --listen {listen} --nbd {nbd} --controllers {controller}");
    let mut gateway = cluster.named().args(line.split(' ')).stderr(OwnedFd::from(log)).spawn().unwrap();
    let serves_within = |limit| {
        let outcome = weir_linux::run(async |host| {
            let connect = async {
                while Client::connect(&host, &nbd, "disk").await.is_err() {
                    host.sleep(Duration::from_millis(50)).await;
                }
            };
            host.timeout(limit, connect).await
        });
        matches!(outcome, Ok(Ok(())))
    };

    let serves_unread = serves_within(Duration::from_secs(15));
    std::thread::spawn(move || io::copy(&mut reader, &mut io::sink()));
    let serves_at_all = serves_within(TEST_TIMEOUT);
    gateway.kill().unwrap();
    gateway.wait().unwrap();
    assert!(serves_at_all);
    assert!(serves_unread, "the gateway serves only once its log is read");
}

/// Returns the reader's end and the writer's.
fn full_log() -> (UnixStream, UnixStream) {
    let (reader, mut log) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(b"\n").is_ok() {}
    log.set_nonblocking(false).unwrap();
    (reader, log)
}

/// Runs a controller with this log until the result is dropped, and has it delete a volume.
fn delete_a_volume_under(cluster: &Cluster, log: UnixStream) -> impl Sized + use<> {
    cluster.run("volume create disk --size 1MiB --copies 2");
    let line = fs::read_to_string(format!("/proc/{}/cmdline", cluster.process("c0")["pid"])).unwrap();
    cluster.kill(&["c0"]);

    let controller =
        cluster.named().args(line.split_terminator('\0').skip(1)).stderr(OwnedFd::from(log)).spawn().unwrap();
    let controller =
        scopeguard::guard(controller, |mut child| drop(child.kill().and_then(|()| child.wait())));
    cluster.await_redundancy(&[]);
    cluster.run("volume delete disk --yes");
    controller
}

#[test]
fn a_change_is_logged_even_if_its_controller_dies_while_nobody_reads_the_log() {
    let (cluster, (_reader, log)) = (Cluster::start(&spec("", &[64; 3])), full_log());
    drop(delete_a_volume_under(&cluster, log));

    cluster.ensure_running();
    let log = cluster.path("cluster/logs/c0.log");
    eventually("the deletion is logged", || fs::read_to_string(&log).unwrap().contains("DeleteVolumes"));
}

#[test]
fn a_change_is_logged_once_the_log_has_stopped_giving_errors() {
    let (cluster, (reader, log)) = (Cluster::start(&spec("", &[64; 3])), full_log());
    log.set_nonblocking(true).unwrap();
    let _controller = delete_a_volume_under(&cluster, log);

    reader.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    let mut lines = BufReader::new(reader).lines().map_while(Result::ok);
    assert!(lines.any(|line| line.contains("DeleteVolumes")), "the deletion is not in the log");
}

//! Turning NVMe/TCP on, and Weir's own host on it. Linux is the host in `guest::nvme`.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::Stdio;

use crate::support::{Cluster, TEST_TIMEOUT, eventually, items, refuse, spec, succeed};

pub const GREETING: [u8; 8] = [0, 0, 128, 0, 128, 0, 0, 0];

/// Returns all that a gateway answers before it hangs up.
fn answer_to(portal: SocketAddr, sent: &[u8]) -> Vec<u8> {
    let (mut stream, mut answer) = (TcpStream::connect(portal).unwrap(), Vec::new());
    stream.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
    let _unless_reset = stream.write_all(sent).and_then(|()| stream.read_to_end(&mut answer));
    answer
}

#[test]
fn the_benchmark_moves_to_another_path_and_finds_every_read_right_and_no_garbage_harms_it() {
    let cluster = Cluster::start(&spec("gateways = 2\ntls = true\nnvme = true", &[256; 4]));
    cluster.run("volume create disk --size 16MiB --tenant red");
    let target = &cluster.json("volume attach disk --gateway g0 --gateway g1")["nvme"];
    assert_eq!(*target, cluster.json("volume show disk")["attachment"]["nvme"]);
    let (nqn, portals) = (target["nqn"].as_str().unwrap(), items(&target["portals"]));
    let [first, second] = [0, 1].map(|nth| portals[nth].as_str().unwrap());

    let too_long = [&GREETING[..], &[0; 120], &[4, 0, 72, 72, 0xff, 0xff, 0xff, 0xff], &[0; 64]].concat();
    for (garbage, fault) in [(&b"GET / HTTP/1.1\r\n\r\n"[..], 1), (&too_long, 5)] {
        let answer = answer_to(first.parse().unwrap(), garbage);
        assert!(
            matches!(answer.last_chunk::<24>(), Some(&[3, _, _, _, _, _, _, _, said, ..]) if said == fault)
        );
    }

    let line =
        format!("bench nvme://{first}/{nqn} --via {second} --sizes 4KiB:9,1MiB --warm-up 0s --read-back");
    let bench = cluster.command(&format!("{line} --duration 5s")).stdout(Stdio::piped()).spawn().unwrap();
    eventually("it writes", || cluster.run("volume show disk").contains("(writing)"));
    cluster.run("restart g0");
    let report = String::from_utf8(bench.wait_with_output().unwrap().stdout).unwrap();
    assert!(report.contains("Every read was checked, and was right."), "{report}");
    assert!(refuse(&mut cluster.command(&line)).contains("holds data"));
    cluster.run("volume detach disk");
    assert!(refuse(&mut cluster.command(&line)).contains("no such subsystem"));
}

#[test]
fn an_attachment_serves_only_the_host_that_it_names_and_shows_the_one_that_it_has_learned() {
    let cluster = Cluster::start(&spec("nvme = true", &[256; 4]));
    cluster.run("volume create disk --size 16MiB");
    let attach = |flags: &str| format!("volume attach disk --force --gateway g0 {flags}");
    let bench = |flags| {
        let target = &cluster.json(&attach(flags))["nvme"];
        let (portal, nqn) = (target["portals"][0].as_str().unwrap(), target["nqn"].as_str().unwrap());
        cluster.command(&format!("bench nvme://{portal}/{nqn} --warm-up 0s --duration 100ms"))
    };
    for flags in
        ["--host-nqn nqn.h1", "--host-id 6f1c2f0e-93b1-4c55-8a52-0d3c9e7b1a44", "--host-address 10.1.0.5"]
    {
        refuse(&mut bench(flags));
        assert!(cluster.run("volume show disk").contains(flags.split_once(' ').unwrap().1));
    }
    assert!(refuse(&mut cluster.command(&attach("--host-id 7"))).contains("is a UUID"));
    succeed(&mut bench(""));
    assert_eq!(cluster.json("volume show disk")["attachment"]["nvme"]["host_nqn"], "nqn.2027-01.weir:host");
}

/// Starts a gateway `h` by hand, and returns its portal and what stops it.
fn add_gateway(cluster: &Cluster, flags: &str) -> (SocketAddr, impl Drop + use<>) {
    let controller = cluster.process("c0")["address"].as_str().unwrap().to_owned();
    // Nothing else uses the cluster's own loopback address.
    let [portal, listen, nbd] =
        [4420, 4421, 4422].map(|port| SocketAddr::new(controller.parse::<SocketAddr>().unwrap().ip(), port));
    let line = format!(
        "gateway --name h --listen {listen} --nbd {nbd} --controllers {controller} --nvme {portal} {flags}"
    );
    let gateway = cluster.command(&line).stderr(Stdio::null()).spawn().unwrap();
    let gateway = scopeguard::guard(gateway, |mut gateway| _ = gateway.kill().and_then(|()| gateway.wait()));
    eventually("it has reported its portal", || {
        let attach = cluster.command("volume attach b --force --gateway h --gateway g0").output().unwrap();
        String::from_utf8_lossy(&attach.stderr).contains("'g0' is not running or serves no NVMe/TCP")
    });
    (portal, gateway)
}

#[test]
fn nvme_is_served_only_to_the_networks_that_are_named() {
    let cluster = Cluster::start(&spec("", &[64; 4]));
    cluster.run("volume create a b --size 4MiB");
    assert!(
        refuse(&mut cluster.command("volume attach a --gateway g0 --nvme-tls")).contains("serves no NVMe")
    );
    assert!(cluster.json("volume attach a --gateway g0")["nvme"].is_null());

    let (portal, _gateway) = add_gateway(&cluster, "--nvme-from 10.0.0.0/8");
    assert_eq!(cluster.json("volume attach b --force --gateway h")["nvme"]["portals"][0], portal.to_string());
    assert!(answer_to(portal, &[&GREETING[..], &[0; 120]].concat()).is_empty());
}

#[test]
fn a_gateway_that_trusts_no_network_serves_only_tls_and_each_of_its_attachments_gets_a_key() {
    let cluster = Cluster::start(&spec("", &[256; 4]));
    cluster.run("volume create b --size 4MiB");
    let (portal, _gateway) = add_gateway(&cluster, "");
    assert!(answer_to(portal, &[&GREETING[..], &[0; 120]].concat()).is_empty());

    let target = &cluster.json("volume attach b --force --gateway h")["nvme"];
    let (nqn, file) = (target["nqn"].as_str().unwrap(), cluster.path("key"));
    std::fs::write(&file, target["tls_key"].as_str().unwrap()).unwrap();
    let uri = format!("nvme://{portal}/{nqn}?key-file={}", file.display());
    let report = succeed(cluster.command("bench --rate 100 --warm-up 0s --duration 1s --read-back").arg(uri));
    assert!(report.contains("Every read was checked, and was right."), "{report}");
}

#[test]
fn a_growth_returns_only_once_a_silent_gateway_with_a_client_has_lost_its_lease() {
    let cluster = Cluster::start(&spec("gateways = 2", &[128; 4]));
    cluster.run("volume create disk --size 4MiB");
    let _vm = crate::migrations::Vm::start(&cluster, "disk", "g1", "");
    cluster.freeze("g1");
    cluster.run("volume grow disk --size 8MiB");
    cluster.run("volume create other --size 4MiB");
    // This is refused while any gateway that has a lease is silent.
    cluster.run("volume delete other --yes");
}

/// Linux connects no other disk until it has the answer.
#[test]
fn a_connect_is_answered_while_its_cell_is_down() {
    use weir_nvme::host::{Controller, HostError, Options};
    let cluster = Cluster::start(&spec("nvme = true", &[256; 4]));
    cluster.run("volume create disk --size 16MiB");
    let target = &cluster.json("volume attach disk --gateway g0")["nvme"];
    let (portal, nqn) = (target["portals"][0].as_str().unwrap(), target["nqn"].as_str().unwrap());
    cluster.kill(&["c0"]);
    let is_answered = crate::security::on_host(async |host| {
        let connect = Controller::connect(host, portal, nqn, Options::default());
        matches!(
            host.timeout(std::time::Duration::from_secs(15), connect).await,
            Ok(Err(HostError::Failed(_)))
        )
    });
    assert!(is_answered, "the Connect has had no answer");
}

//! Mistakes get one clear line, and change nothing.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;

use serde_json::Value;

use crate::support::{Cluster, TEST_TIMEOUT, items, refuse, spec, succeed, weir};

#[test]
fn a_bad_spec_is_refused_with_its_line_and_leaves_nothing_behind() {
    let cluster = Cluster::unstarted(&spec("gatways = 2", &[64; 3]));
    let error = refuse(cluster.command("up --detach --spec").arg(cluster.path("spec.toml")));
    assert!(error.contains("spec.toml: line 2: unknown field `gatways`"), "{error}");
    assert!(!cluster.path("cluster").exists());
}

#[test]
fn misuse_is_explained_in_one_line() {
    let cluster = Cluster::unstarted("");
    for (line, error_message) in [
        ("up", "there is no cluster in"),
        ("status", "there is no cluster in"),
        ("volume create a", "--size"),
        ("volume create a --size huge", "'huge' is not a size"),
        ("node throttle n0 --add-latency 5", "--add-latency"),
        ("down --cluster 127.0.0.1:1", "for a local cluster"),
        ("status --cluster 127.0.0.1:1", "no controller is active (127.0.0.1:1: cannot connect"),
        ("volume create a --size 1GiB --copies 1 --cluster 127.0.0.1:1", "2 or 3 copies, not 1"),
        ("volume create a --size 1GiB --copies 3 --stripe 4+1 --cluster 127.0.0.1:1", "survives only 1"),
    ] {
        let error = refuse(&mut cluster.command(line));
        assert!(error.contains(error_message), "{line}: {error}");
    }
    assert!(refuse(weir().arg("status")).contains("WEIR_CLUSTER"));
}

#[test]
fn a_paused_controller_that_speaks_tls_is_not_said_to_be_missing() {
    let cluster = Cluster::start(&spec("tls = true", &[64; 3]));
    cluster.freeze("c0");
    let error = refuse(&mut cluster.command("status"));
    assert!(error.contains("no controller is active"), "{error}");
}

#[test]
fn a_closed_standard_output_is_no_failure() {
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    succeed(weir().args(["completions", "bash"]).stdout(writer));
}

#[test]
fn a_plan_gives_the_water_filling_bound() {
    let plan: Value =
        serde_json::from_str(&succeed(weir().args(["plan", "48TB", "10x4TB", "--json"]))).unwrap();
    for (policy, gigabytes) in [("2", 20_000), ("3", 13_333), ("4+1", 32_000), ("4+2", 26_666)] {
        let bound_bytes = plan["bound_bytes"][policy].as_u64().unwrap();
        assert_eq!(bound_bytes / 1_000_000_000, gigabytes);
        assert!(plan["usable_bytes"][policy].as_u64().unwrap() < bound_bytes);
    }
}

#[test]
fn a_refused_creation_says_why_and_creates_nothing() {
    let cluster = Cluster::start(&spec("", &[64; 3]));
    cluster.run("volume create taken --size 1MiB --copies 2");
    for (line, error_message) in [
        ("fresh taken --size 1MiB --copies 2", "taken"),
        ("twin twin --size 1MiB --copies 2", "twin"),
        ("fresh --size 1MiB --copies 3", "4 failure domains"),
        ("fresh --size 65TiB --copies 2", "64"),
        ("fresh --size 0 --copies 2", "size"),
    ] {
        let error = refuse(&mut cluster.command(&format!("volume create {line}")));
        assert!(error.contains(error_message), "{line}: {error}");
    }
    assert_eq!(items(&cluster.json("volume list")).len(), 1);
}

#[test]
fn deleting_takes_consent_and_gives_the_space_back() {
    let cluster = Cluster::start(&spec("", &[64; 3]));
    cluster.store("doomed", 8, "--copies 2");
    assert!(refuse(&mut cluster.command("volume delete doomed")).contains("--yes"));
    assert!(refuse(&mut cluster.command("volume delete doomed typo --yes")).contains("no volume 'typo'"));
    cluster.verify("g0", "doomed");

    cluster.run("volume delete doomed --yes");
    assert!(refuse(&mut cluster.command("volume show doomed")).contains("no volume 'doomed'"));
    cluster.await_status("the space is back", |status| {
        items(&status["nodes"]).iter().all(|node| node["used_bytes"] == 0)
    });
}

#[test]
fn thousands_of_volumes_are_made_in_one_call_to_a_controllers_address() {
    let cluster = Cluster::start(&spec("", &[64; 3]));
    let address = cluster.process("c0")["address"].as_str().unwrap().to_owned();
    let names = (0..4000).map(|index| format!("vm-{index}"));
    succeed(
        cluster
            .named()
            .args(["volume", "create", "--size=1TiB", "--copies=2", "--cluster", &address])
            .args(names),
    );
    assert_eq!(items(&cluster.json("volume list")).len(), 4000);
    assert!(cluster.run("status").contains("4000 volumes"));
}

#[test]
fn garbage_on_an_internal_port_ends_only_that_connection() {
    let cluster = Cluster::start(&spec("", &[64; 3]));
    cluster.store("resting", 2, "--copies 2");
    for name in ["n0", "g0", "c0"] {
        for garbage in [b"GET / HTTP/1.1\r\n\r\n".repeat(8), vec![0; 4096], vec![0xff; 4096]] {
            let mut stream = TcpStream::connect(cluster.process(name)["address"].as_str().unwrap()).unwrap();
            stream.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
            stream.write_all(&garbage).unwrap();
            let ended = stream.read_to_end(&mut Vec::new());
            assert!(
                !ended.is_err_and(|error| error.kind() == ErrorKind::WouldBlock),
                "{name} kept listening"
            );
        }
        assert!(cluster.is_alive(name));
    }
    cluster.verify("g0", "resting");
}

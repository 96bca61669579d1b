//! What operators do to nodes.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Stdio;

use crate::support::{Cluster, Load, items, node, pattern, refuse, spec};

#[test]
fn a_drained_node_can_go_together_with_any_other() {
    let cluster = Cluster::start(&spec("", &[256, 128, 128, 128, 96]));
    cluster.store("resting", 24, "--copies 2");
    let load = Load::start(&cluster, "--copies 2", "");

    cluster.run("node drain n0 --wait");
    assert!(cluster.is_alive("n0"));
    assert!(
        items(&cluster.json("extents")).iter().all(|extent| !items(&extent["nodes"]).contains(&"n0".into()))
    );
    load.finish();

    cluster.kill(&["n0", "n1"]);
    cluster.verify("g0", "resting");
}

#[test]
fn a_drain_that_would_leave_no_headroom_is_refused_at_once() {
    let cluster = Cluster::start(&spec("", &[64; 3]));
    cluster.store("resting", 8, "--copies 2");
    refuse(&mut cluster.command("node drain n0 --wait"));
    assert_eq!(node(&cluster.json("status"), "n0")["draining"], false);
    assert!(refuse(&mut cluster.command("node drain n7")).contains("n7"));
}

#[test]
fn a_forgotten_node_is_rebuilt_without_waiting_for_it() {
    let cluster = Cluster::start(&spec("rebuild_after = \"1h\"", &[128; 4]));
    cluster.store("resting", 16, "--copies 2");
    cluster.kill(&["n0"]);
    cluster.await_status("n0 is missed", |status| node(status, "n0")["state"] == "suspect");

    assert!(refuse(&mut cluster.command("node forget n0")).contains("--yes"));
    cluster.run("node forget n0 --yes");
    cluster.await_status("n0 is gone", |status| items(&status["nodes"]).len() == 3);
    cluster.await_redundancy(&["n0"]);

    cluster.kill(&["n1"]);
    cluster.verify("g0", "resting");
}

#[test]
fn with_racks_as_failure_domains_a_whole_rack_can_fail() {
    let rack =
        |name| format!("[[nodes]]\ncount = 2\ncapacity = \"64MiB\"\nflash = \"8MiB\"\nrack = \"{name}\"\n");
    let racks: String = ["a", "b", "c"].map(rack).concat();
    let cluster = Cluster::start(&spec(&format!("failure_domain = \"rack\"\n{racks}"), &[]));
    assert!(refuse(&mut cluster.command("volume create v --size 1MiB --copies 3")).contains('4'));
    cluster.store("resting", 24, "--copies 2");

    let status = cluster.json("status");
    for extent in items(&cluster.json("extents")) {
        let domain = |name: &serde_json::Value| node(&status, name.as_str().unwrap())["domain"].to_string();
        assert_eq!(items(&extent["nodes"]).iter().map(domain).collect::<BTreeSet<_>>().len(), 2, "{extent}");
    }
    cluster.kill(&["n0", "n1"]);
    cluster.verify("g0", "resting");
}

#[test]
fn a_scrub_finds_damage_and_has_it_repaired() {
    let cluster = Cluster::start(&spec("encode_after = \"1s\"", &[64; 3]));
    cluster.store("resting", 16, "--copies 2 --stripe none");
    let rot = || {
        // Each mebibyte of the volume begins with one of these, and nothing else has them.
        let marks = Vec::from_iter((0..16).map(|mib| pattern("resting", mib << 20..(mib << 20) + 8)));
        let mut flipped = 0;
        for entry in fs::read_dir(cluster.directory("n0").join("slow")).unwrap() {
            let path = entry.unwrap().path();
            let (bytes, file) = (fs::read(&path).unwrap(), File::options().write(true).open(path).unwrap());
            // A flushed log has left its bytes behind, so the first place need not be the one that counts.
            for at in marks.iter().flat_map(|mark| memchr::memmem::find_iter(&bytes, mark)) {
                file.write_all_at(&[!bytes[at]], at as u64).unwrap();
                flipped += 1;
            }
        }
        flipped
    };
    cluster.await_status("n0's journal is on its slow tier", |status| {
        let written = status["counters"]["slow_written_bytes"].as_u64().unwrap();
        let flushed = status["counters"]["flushed_bytes"].as_u64().unwrap();
        written >= 32 << 20 && flushed >= 16 << 20 && node(status, "n0")["load"]["undestaged_bytes"] == 0
    });
    assert!(rot() > 0);

    assert_ne!(cluster.json("scrub --wait")["damaged_pieces"], 0);
    cluster.await_redundancy(&[]);
    cluster.kill(&["n1"]);
    cluster.verify("g0", "resting");
}

#[test]
fn a_scrub_does_not_vouch_for_a_node_that_it_has_left_out() {
    let cluster = Cluster::start(&spec("rebuild_after = \"1h\"", &[64; 4]));
    cluster.store("disk", 4, "--copies 3 --stripe none");
    cluster.run("restart g0");
    assert!(cluster.run("scrub --wait").contains("nothing is damaged"));
    let holder = cluster.json("extents")[0]["nodes"][0].as_str().unwrap().to_owned();
    cluster.kill(&[&holder]);
    cluster.await_status("the node is missed", |status| node(status, &holder)["state"] == "suspect");
    let scrub = cluster.command("scrub --wait").output().unwrap();
    let said = String::from_utf8_lossy(&scrub.stdout);
    assert!(!said.contains("nothing is damaged"), "a node was left out, and the scrub says: {said}");
    assert!(said.contains("left out the pieces of 1 node"), "{said}");
}

#[test]
fn waiting_for_a_scrub_outlasts_the_controller_that_began_it() {
    let cluster = Cluster::start(&spec("metadata = \"etcd\"\nencode_after = \"1s\"", &[64; 3]));
    cluster.store("resting", 16, "--copies 2 --stripe none");
    cluster.run("node throttle n0 --add-latency 2s");
    let mut scrub = cluster.command("scrub --wait").stdout(Stdio::null()).spawn().unwrap();
    let status = cluster.await_status("the scrub has begun", |status| status["scrub"]["total_bytes"] != 0);

    cluster.kill(&[status["active_controller"].as_str().unwrap()]);
    cluster.run("node throttle n0 --add-latency 0ms");
    assert!(scrub.wait().unwrap().success());
    assert_ne!(cluster.json("status")["scrub"]["finished_pass"], 0);
}

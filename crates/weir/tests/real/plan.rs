//! `weir plan`, with changes and on a live cluster.

use serde_json::Value;
use weir_core::size::MIB;

use crate::support::{Cluster, Load, refuse, spec, succeed, weir};

fn plan(line: &str) -> Value {
    serde_json::from_str(&succeed(weir().args(["plan", "--json"]).args(line.split(' ')))).unwrap()
}

#[test]
fn a_change_gives_the_plan_of_the_changed_nodes() {
    assert_eq!(plan("48TB 10x4TB --add 2x48TB --retire 4TB,n1")["after"], plan("3x48TB 8x4TB"));
    assert_eq!(plan("2x4TB@a 2x4TB@b 8TB")["bound_bytes"], plan("3x8TB")["bound_bytes"]);
    assert!(refuse(weir().args("plan 48TB 4x4TB --retire 48TB,48TB".split(' '))).contains("48TB"));
    assert!(refuse(weir().arg("plan")).contains("node sizes"));
}

#[test]
fn a_plan_gives_all_its_sizes_in_one_unit() {
    for (line, unit) in [("6x24GiB --add 2x48GiB", "GiB"), ("5x256MiB", "MiB"), ("5x300GB --add 48TB", "TB")]
    {
        let text = succeed(weir().arg("plan").args(line.split(' ')));
        let units = ["KiB", "MiB", "GiB", "TiB", "TB"];
        let rows = text.lines().filter(|line| !line.starts_with("With"));
        assert!(
            rows.flat_map(str::split_whitespace).filter(|word| units.contains(word)).all(|word| word == unit),
            "{text}"
        );
    }
}

#[test]
fn a_plan_is_what_an_empty_cluster_of_those_nodes_offers() {
    let cluster = Cluster::start(&spec("", &[512, 256, 256, 128, 128]));
    let offered = cluster.json("status")["free_bytes"].take();
    assert_eq!(cluster.json("plan")["free_bytes"], offered);
    let planned = plan("512MiB 2x256MiB 2x128MiB")["usable_bytes"].take();
    assert_eq!([&planned["2"], &planned["3"]], [&offered["2"], &offered["3"]]);
}

#[test]
fn a_live_plan_foretells_what_adding_and_draining_do() {
    let cluster = Cluster::start(&spec("", &[256, 128, 64, 64]));
    cluster.store("resting", 64, "--copies 2 --stripe none");
    let load = Load::start(&cluster, "--copies 2", "");
    assert_eq!(cluster.json("plan")["bound_bytes"], plan("256MiB 128MiB 2x64MiB")["bound_bytes"]);
    assert!(cluster.run("plan --retire n1").contains("n1 could not be drained"));
    refuse(&mut cluster.command("node drain n1"));
    load.finish();
    cluster.run("volume delete load-0 load-1 load-2 load-3 --yes");
    let free_bytes = |of: &Value| of["free_bytes"]["2"].as_u64().unwrap();
    let is_close = |a: &Value, b: &Value| free_bytes(a).abs_diff(free_bytes(b)) < 8 * MIB;
    cluster.await_status("the plan agrees with status", |status| is_close(status, &cluster.json("plan")));

    let foretold = cluster.json("plan --add 256MiB --retire n1")["after"].take();
    assert!(foretold.get("refused_because").is_none(), "{foretold}");
    cluster.run("node add --capacity 256MiB");
    cluster.run("node drain n1 --wait");
    cluster.await_status("as much is free as was foretold", |status| is_close(status, &foretold));
}

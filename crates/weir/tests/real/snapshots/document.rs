//! The lines of `docs/guide/snapshots.md`, exactly as they are written there.

use std::env;
use std::path::Path;
use std::process::Command;

use weir_core::size::MIB;

use super::start;
use crate::support::{Cluster, succeed};

const DOCUMENT: &str = include_str!("../../../../../docs/guide/snapshots.md");

#[track_caller]
fn run(cluster: &Cluster, script: &str) {
    let binaries = Path::new(env!("CARGO_BIN_EXE_weir")).parent().unwrap();
    let mut shell = Command::new("sh");
    shell.args(["-ec", script]).current_dir(cluster.path("")).env_remove("WEIR_CREDENTIALS");
    shell.env("PATH", format!("{}:{}", binaries.display(), env::var("PATH").unwrap()));
    shell.env("WEIR_CLUSTER", cluster.path("cluster"));
    succeed(shell.env("NBD", cluster.uri("g1", "").trim_end_matches('/')));
}

#[test]
fn every_example_works() {
    let scripts = DOCUMENT.split("```sh\n").skip(1).map(|rest| rest.split("```").next().unwrap());
    let [take, clone, roll_back, schedule, hold] = scripts.collect::<Vec<_>>()[..] else {
        panic!("the document has an example that this test does not run");
    };
    let cluster = start("");
    cluster.run("volume create disk logs --size 1GiB");
    cluster.write_pattern("disk", "first", [0..24 * MIB, 1000 * MIB..1008 * MIB]);
    let first = cluster.checksums("g0", "disk");

    run(&cluster, take);
    cluster.write_pattern("disk", "upgrade", [MIB..2 * MIB, 40 * MIB..41 * MIB]);
    run(&cluster, clone);
    run(&cluster, roll_back);
    run(&cluster, schedule);
    run(&cluster, hold);
    for volume in ["disk", "vm1", "vm2"] {
        assert!(cluster.checksums("g0", volume) == first, "{volume}");
    }
}

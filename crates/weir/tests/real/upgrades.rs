//! Upgrading a loaded cluster to the build of `samples/next-release.patch`, going back, and going forward for good.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

use serde_json::{Value, json};
use weir_core::compat::VERSION;

use crate::support::{Cluster, Load, eventually, items, refuse, spec, succeed};

const NEXT: u8 = VERSION + 1;
const THIS_RELEASE: Option<&Path> = None;
/// What the next release's nodes log when they first get its new field.
const NEW_APPENDS: &str = "appends say how many entries they have";

fn next_release() -> Option<&'static Path> {
    static BINARY: LazyLock<PathBuf> = LazyLock::new(|| {
        let mut build =
            Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/build-next-release"));
        // Some build scripts watch these, and would run again both now and at the next ordinary build.
        let describes_this_crate =
            |name: &String| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_");
        std::env::vars()
            .map(|(name, _)| name)
            .filter(describes_this_crate)
            .for_each(|name| _ = build.env_remove(name));
        succeed(build.args((!cfg!(debug_assertions)).then_some("--release"))).trim().into()
    });
    Some(&BINARY)
}

/// Restarts each process in turn with the release, and sees that writes go on in every mixture. So do reads of the
/// volume `old` through both gateways, one of which must forward them to the other.
fn roll(cluster: &Cluster, load: &Load, release: Option<&Path>, names: &str) {
    cluster.install(release);
    for name in names.split(' ') {
        cluster.run(&format!("restart {name}"));
        load.await_progress();
        ["g0", "g1"].into_iter().for_each(|gateway| cluster.verify(gateway, "old"));
    }
}

/// Waits until every process that is listed has the version.
fn await_all_at(cluster: &Cluster, version: u8, processes: usize) {
    eventually("all run one release", || {
        let listed = cluster.json("upgrade status")["processes"].take();
        items(&listed).len() == processes
            && items(&listed).iter().all(|it| it["software"]["version"] == version)
    });
}

fn cluster_version(cluster: &Cluster) -> Value {
    cluster.json("status")["upgrade"]["cluster_version"].take()
}

pub fn log_of(cluster: &Cluster, name: &str) -> String {
    fs::read_to_string(cluster.process(name)["log"].as_str().unwrap()).unwrap()
}

fn has_both_numbers(text: &str) -> bool {
    let has = |line: &str, version: u8| line.contains(&format!("version {version}"));
    text.lines().any(|line| has(line, VERSION) && has(line, NEXT) && line.contains("install a release"))
}

/// Starts a process that is down with this release, which must refuse to run.
fn assert_this_release_stops(cluster: &Cluster, name: &str) {
    cluster.install(THIS_RELEASE);
    // This may return before the process has read anything.
    cluster.command(&format!("up --detach {name}")).output().unwrap();
    eventually("it stops", || !cluster.is_alive(name));
    assert!(has_both_numbers(&log_of(cluster, name)), "{name}");
    cluster.install(next_release());
}

pub fn checksums_under(path: &Path) -> Vec<(PathBuf, u32)> {
    let Ok(entries) = fs::read_dir(path) else {
        return vec![(path.into(), weir_core::checksum(&fs::read(path).unwrap()))];
    };
    entries.flat_map(|entry| checksums_under(&entry.unwrap().path())).collect()
}

#[test]
fn a_loaded_cluster_goes_forward_back_and_forward_for_good_with_no_error_at_a_client() {
    let next = next_release();
    let cluster = Cluster::start(&spec(
        "metadata = \"etcd\"\ntls = true\ngateways = 2\nencode_after = \"2s\"",
        &[128; 5],
    ));
    cluster.store("old", 4, "");
    cluster.run("snapshot create old@before");
    let load = Load::start(&cluster, "", "");

    // Half way. The gateways are the first, although the documents have them last: any order must do.
    roll(&cluster, &load, next, "g0 n0 c0 n1 c1 n2");
    let shown = cluster.run("status");
    assert!(shown.contains(&format!("(version {NEXT}) runs on c0, c1, g0, n0, n1 and 1 more")), "{shown}");
    let refusal = refuse(&mut cluster.command("upgrade finish"));
    for behind in ["controller c2", "node n3", "node n4", "gateway g1"] {
        assert!(refusal.contains(&format!("{behind} (version {VERSION}")), "{refusal}");
    }
    roll(&cluster, &load, next, "c2 n3 n4 g1");
    await_all_at(&cluster, NEXT, 10);

    // All have the new release, and it is still not used. What it writes now, the old one reads.
    assert!(cluster.run("status").contains("`weir upgrade finish` switches"));
    assert!(refuse(&mut cluster.command("volume note old hello")).contains(&format!("needs version {NEXT}")));
    cluster.store("new", 4, "");
    cluster.run("snapshot create load-0@between");
    roll(&cluster, &load, THIS_RELEASE, "c0 c1 c2 n0 n1 n2 n3 n4 g0 g1");
    await_all_at(&cluster, VERSION, 10);
    ["old", "new"].into_iter().for_each(|volume| cluster.verify("g1", volume));

    // Forward again. Those that are away count too.
    roll(&cluster, &load, next, "c0 c1 c2 n0 n1 n2 n3 g0 g1");
    cluster.kill(&["n4"]);
    eventually("the node is named", || {
        refuse(&mut cluster.command("upgrade finish")).contains(&format!("node n4 (version {VERSION}, away)"))
    });
    cluster.ensure_running();
    let active = cluster.json("status")["active_controller"].take();
    let standby = ["c0", "c1"].into_iter().find(|&name| active != name).unwrap();
    cluster.kill(&[standby]);
    let address = cluster.process(standby)["address"].as_str().unwrap().to_owned();
    assert!(
        refuse(&mut cluster.command("upgrade finish")).contains(&format!("cannot tell what {address} runs"))
    );
    let nodes = ["n0", "n1", "n2", "n3", "n4"];
    assert!(nodes.iter().all(|node| !log_of(&cluster, node).contains(NEW_APPENDS)));
    assert_eq!(cluster_version(&cluster), VERSION);

    let finished = cluster.json(&format!("upgrade finish --without {address}"));
    assert_eq!(finished, json!({ "cluster_version": NEXT, "previous_version": VERSION }));
    cluster.run("volume note load-1 hello");
    eventually("the new field is sent", || {
        nodes.iter().any(|node| log_of(&cluster, node).contains(NEW_APPENDS))
    });

    // From now on the old release refuses, or is refused, and changes nothing.
    assert_this_release_stops(&cluster, standby);
    cluster.ensure_running();
    cluster.install(THIS_RELEASE);
    for line in ["status", "restart n0", "volume delete new --force"] {
        assert!(has_both_numbers(&refuse(&mut cluster.command(line))), "{line}");
    }
    cluster.install(next);
    // A node that has come back has heard of the version, and has had time to store it.
    roll(&cluster, &load, next, "n0 c0 c1 c2");
    cluster.kill(&["n0"]);
    let disks = checksums_under(&cluster.directory("n0"));
    assert_this_release_stops(&cluster, "n0");
    assert_eq!(checksums_under(&cluster.directory("n0")), disks);
    cluster.ensure_running();
    cluster.await_redundancy(&[]);

    assert_eq!(cluster.json("volume show load-1")["note"], "hello");
    assert_eq!(cluster_version(&cluster), NEXT);
    load.finish();
    ["old", "new"].into_iter().for_each(|volume| cluster.verify("g0", volume));
    cluster.run("snapshot rollback old@before --yes");
    cluster.verify("g1", "old");

    cluster.kill(&["g1"]);
    cluster.install(THIS_RELEASE);
    cluster.run("up --detach g1");
    eventually("the old gateway is refused", || has_both_numbers(&log_of(&cluster, "g1")));
}

#[test]
fn several_cells_and_their_directory_are_switched_on_together() {
    let next = next_release();
    let cluster = Cluster::start(&spec("cells = 2\ngateways = 2", &[128; 8]));
    cluster.store("old", 4, "--cell 0");
    let load = Load::start(&cluster, "", "");
    let others = "c0 n0 n1 n2 n3 n4 n5 n6 n7 g0 g1";

    roll(&cluster, &load, next, &format!("d0 {others}"));
    cluster.store("new", 4, "--cell 1");
    assert!(refuse(&mut cluster.command("upgrade finish")).contains("controller c1"));
    let one_cell = format!("upgrade finish --cluster {}", cluster.process("c0")["address"].as_str().unwrap());
    assert!(refuse(&mut cluster.command(&one_cell)).contains("ask the cluster's directory"));

    roll(&cluster, &load, THIS_RELEASE, "d0");
    roll(&cluster, &load, next, "c1");
    cluster.run("volume create mixed --size 1MiB");
    assert!(refuse(&mut cluster.command("upgrade finish")).contains("directory"));
    assert_eq!(cluster_version(&cluster), VERSION);

    roll(&cluster, &load, next, "d0");
    cluster.run("upgrade finish");
    assert!(cluster.run("upgrade finish").contains("already"));
    for volume in ["old", "new"] {
        cluster.run(&format!("volume note {volume} hello"));
    }
    cluster.kill(&["d0"]);
    assert_this_release_stops(&cluster, "d0");
    cluster.ensure_running();
    load.await_progress();
    load.finish();
    for volume in ["old", "new"] {
        cluster.verify("g1", volume);
        assert_eq!(cluster.json(&format!("volume show {volume}"))["note"], "hello");
    }
}

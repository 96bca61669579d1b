//! Upgrading a loaded cluster from the last release, going back, and going forward for good.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

use serde_json::{Value, json};
use weir_core::compat::VERSION;

use crate::support::{Cluster, Load, eventually, items, refuse, spec, succeed};

const LAST: u8 = VERSION - 1;
pub const THIS_RELEASE: Option<&Path> = None;

/// Without a commit, this is the last release.
pub fn program_of_release(commit: Option<&str>) -> PathBuf {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/last-release");
    succeed(Command::new(script).args(commit)).trim().into()
}

pub fn last_release() -> Option<&'static Path> {
    static BINARY: LazyLock<PathBuf> = LazyLock::new(|| program_of_release(None));
    Some(&BINARY)
}

pub fn start_with_last_release(spec: &str) -> Cluster {
    let cluster = Cluster::unstarted(spec);
    cluster.install(last_release());
    succeed(cluster.command("up --detach --spec").arg(cluster.path("spec.toml")));
    cluster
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
    text.lines().any(|line| has(line, LAST) && has(line, VERSION) && line.contains("install a release"))
}

/// Starts a process that is down with the last release, which must refuse to run.
fn assert_last_release_stops(cluster: &Cluster, name: &str) {
    cluster.install(last_release());
    // This may return before the process has read anything.
    cluster.command(&format!("up --detach {name}")).output().unwrap();
    eventually("it stops", || !cluster.is_alive(name));
    assert!(has_both_numbers(&log_of(cluster, name)), "{name}");
    cluster.install(THIS_RELEASE);
}

pub fn checksums_under(path: &Path) -> Vec<(PathBuf, u32)> {
    let Ok(entries) = fs::read_dir(path) else {
        return vec![(path.into(), weir_core::checksum(&fs::read(path).unwrap()))];
    };
    entries.flat_map(|entry| checksums_under(&entry.unwrap().path())).collect()
}

#[test]
fn a_loaded_cluster_goes_forward_back_and_forward_for_good_with_no_error_at_a_client() {
    let cluster = start_with_last_release(&spec(
        "metadata = \"etcd\"\ntls = true\ngateways = 2\nencode_after = \"2s\"",
        &[128; 5],
    ));
    cluster.store("old", 4, "");
    cluster.run("snapshot create old@before");
    let load = Load::start(&cluster, "", "");

    // Half way. The gateways are the first, although the documents have them last: any order must do.
    roll(&cluster, &load, THIS_RELEASE, "g0 n0 c0 n1 c1 n2");
    let shown = cluster.run("status");
    assert!(shown.contains(&format!("(version {VERSION}) runs on c0, c1, g0, n0, n1 and 1 more")), "{shown}");
    let refusal = refuse(&mut cluster.command("upgrade finish"));
    for behind in ["controller c2", "node n3", "node n4", "gateway g1"] {
        assert!(refusal.contains(&format!("{behind} (version {LAST}")), "{refusal}");
    }
    roll(&cluster, &load, THIS_RELEASE, "c2 n3 n4 g1");
    assert!(refuse(&mut cluster.command("upgrade finish")).contains(&format!("etcd e0 (version {LAST})")));
    roll(&cluster, &load, THIS_RELEASE, "e0 e1 e2");
    await_all_at(&cluster, VERSION, 13);

    // All have the new release, and it is still not used. What it writes now, the old one reads.
    assert!(cluster.run("status").contains("`weir upgrade finish` switches"));
    cluster.store("new", 4, "");
    cluster.run("snapshot create load-0@between");
    roll(&cluster, &load, last_release(), "c0 c1 c2 n0 n1 n2 n3 n4 g0 g1");
    await_all_at(&cluster, LAST, 10);
    ["old", "new"].into_iter().for_each(|volume| cluster.verify("g1", volume));

    // Forward again. Those that are away count too.
    roll(&cluster, &load, THIS_RELEASE, "c0 c1 c2 n0 n1 n2 n3 g0 g1");
    cluster.kill(&["n4"]);
    eventually("the node is named", || {
        refuse(&mut cluster.command("upgrade finish")).contains(&format!("node n4 (version {LAST}, away)"))
    });
    cluster.ensure_running();
    let active = cluster.json("status")["active_controller"].take();
    let standby = ["c0", "c1"].into_iter().find(|&name| active != name).unwrap();
    cluster.kill(&[standby]);
    let address = cluster.process(standby)["address"].as_str().unwrap().to_owned();
    assert!(
        refuse(&mut cluster.command("upgrade finish")).contains(&format!("cannot tell what {address} runs"))
    );
    assert_eq!(cluster_version(&cluster), LAST);

    let finished = cluster.json(&format!("upgrade finish --without {address}"));
    assert_eq!(finished, json!({ "cluster_version": VERSION, "previous_version": LAST }));
    cluster.store("newest", 4, "");

    // From now on the old release refuses, or is refused, and changes nothing.
    assert_last_release_stops(&cluster, standby);
    cluster.ensure_running();
    cluster.install(last_release());
    for line in ["status", "restart n0", "volume delete new --force"] {
        assert!(has_both_numbers(&refuse(&mut cluster.command(line))), "{line}");
    }
    cluster.install(THIS_RELEASE);
    // A node that has come back has heard of the version, and has had time to store it.
    roll(&cluster, &load, THIS_RELEASE, "n0 c0 c1 c2");
    cluster.kill(&["n0"]);
    let disks = checksums_under(&cluster.directory("n0"));
    assert_last_release_stops(&cluster, "n0");
    assert_eq!(checksums_under(&cluster.directory("n0")), disks);
    cluster.ensure_running();
    cluster.await_redundancy(&[]);

    assert_eq!(cluster_version(&cluster), VERSION);
    load.finish();
    ["old", "new", "newest"].into_iter().for_each(|volume| cluster.verify("g0", volume));
    cluster.run("snapshot rollback old@before --yes");
    cluster.verify("g1", "old");

    cluster.kill(&["g1"]);
    cluster.install(last_release());
    cluster.run("up --detach g1");
    eventually("the old gateway is refused", || has_both_numbers(&log_of(&cluster, "g1")));
}

#[test]
fn several_cells_and_their_directory_are_switched_on_together() {
    let cluster = start_with_last_release(&spec("cells = 2\ngateways = 2", &[128; 8]));
    cluster.store("old", 4, "--cell 0");
    let load = Load::start(&cluster, "", "");
    let others = "c0 n0 n1 n2 n3 n4 n5 n6 n7 g0 g1";

    roll(&cluster, &load, THIS_RELEASE, &format!("d0 {others}"));
    cluster.store("new", 4, "--cell 1");
    assert!(refuse(&mut cluster.command("upgrade finish")).contains("controller c1"));
    let one_cell = format!("upgrade finish --cluster {}", cluster.process("c0")["address"].as_str().unwrap());
    assert!(refuse(&mut cluster.command(&one_cell)).contains("ask the cluster's directory"));

    roll(&cluster, &load, last_release(), "d0");
    roll(&cluster, &load, THIS_RELEASE, "c1");
    cluster.run("volume create mixed --size 1MiB");
    assert!(refuse(&mut cluster.command("upgrade finish")).contains("directory"));
    assert_eq!(cluster_version(&cluster), LAST);

    roll(&cluster, &load, THIS_RELEASE, "d0");
    cluster.run("upgrade finish");
    assert!(cluster.run("upgrade finish").contains("already"));
    assert_eq!(cluster_version(&cluster), VERSION);
    cluster.store("newest", 4, "");
    cluster.kill(&["d0"]);
    assert_last_release_stops(&cluster, "d0");
    cluster.ensure_running();
    load.await_progress();
    load.finish();
    ["old", "new", "newest"].into_iter().for_each(|volume| cluster.verify("g1", volume));
}

#[test]
fn the_finish_waits_for_movers_and_api_servers() {
    let cluster = start_with_last_release(&spec("tls = true\nmovers = 2\napi_servers = 1", &[128; 3]));
    cluster.install(THIS_RELEASE);
    cluster.run("restart c0 n0 n1 n2 g0");
    // An API server of the last release calls the controller when it starts, and with each request.
    cluster.kill(&["a0"]);
    cluster.install(last_release());
    cluster.run("up --detach a0");
    cluster.install(THIS_RELEASE);
    let await_all_named = |names: &[String]| {
        eventually("those that are behind are named", || {
            let refusal = refuse(&mut cluster.command("upgrade finish"));
            names.iter().all(|it| refusal.contains(it))
        })
    };
    await_all_named(&["mover m0", "mover m1", "api a0"].map(|it| format!("{it} (version {LAST}")));
    assert!(refuse(&mut cluster.command("upgrade finish --without m1")).contains("mover m1"));

    cluster.run("restart m0 a0");
    cluster.kill(&["m1"]);
    await_all_named(&[format!("yet: mover m1 (version {LAST}, away). Upgrade them, or give --without m1")]);
    cluster.run("upgrade finish --without m1");
    assert_eq!(cluster_version(&cluster), VERSION);
}

#[test]
fn a_store_that_is_lost_before_the_finish_has_no_version_and_bars_no_way_back() {
    for (settings, controller, node) in [("tls = true", "c0", "n1"), ("cells = 2", "c1", "n9")] {
        let nodes = if controller == "c0" { 5 } else { 10 };
        let cluster = start_with_last_release(&spec(settings, &vec![128; nodes]));
        cluster.store("old", 4, &format!("--copies 3 --cell {}", &controller[1..]));
        cluster.install(THIS_RELEASE);
        cluster.run(if nodes == 5 { "restart c0" } else { "restart c0 c1 d0 g0 n0 n2 n4 n6 n8" });
        cluster.kill(&[node, controller]);
        fs::remove_dir_all(cluster.directory(controller)).unwrap();
        cluster.command(&format!("up --detach {controller}")).output().unwrap();
        eventually("status says so", || {
            let shown = cluster.command("upgrade status").output().unwrap().stdout;
            String::from_utf8_lossy(&shown).contains("It is not known which version is in use")
        });
        assert!(refuse(&mut cluster.command("upgrade finish")).contains("cannot tell which version"));

        cluster.install(last_release());
        cluster.run("upgrade status");
        cluster.run("down");
        cluster.ensure_running();
        cluster.run("metadata recover");
        cluster.verify("g0", "old");
        assert_eq!(cluster_version(&cluster), LAST);
    }
}

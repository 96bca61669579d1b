//! Runs the drivers' own tests against a cluster.

use std::process::Command;

use crate::support::{Cluster, spec, succeed};

const DRIVERS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../drivers");

/// The platform's credentials are in `cluster/tls/NAME`.
fn start_for(name: &str) -> Cluster {
    let cluster = Cluster::start(&spec("tls = true\napi_servers = 1\nnvme = true\ngateways = 2", &[4096; 4]));
    let mut issue = cluster.command(&format!("ca issue platform {name} --ca"));
    succeed(
        issue.arg(cluster.path("cluster/tls/ca")).arg("--out").arg(cluster.path("cluster/tls").join(name)),
    );
    cluster
}

#[test]
fn the_cinder_driver_passes_its_tests() {
    let cluster = start_for("cinder");
    let mut tests = Command::new("/usr/bin/python3");
    tests
        .current_dir(format!("{DRIVERS}/cinder"))
        .env_remove("WEIR_CREDENTIALS")
        .env_remove("WEIR_CLUSTER_NAME");
    tests.env("WEIR", env!("CARGO_BIN_EXE_weir")).env("WEIR_CLUSTER", cluster.path("cluster"));
    succeed(tests.args(["-B", "-m", "unittest", "discover", "--start-directory", "tests"]));
}
#[test]
fn the_proxmox_plugin_passes_its_tests_as_it_is_packaged() {
    let cluster = start_for("proxmox");
    let package = succeed(Command::new(format!("{DRIVERS}/proxmox/build-deb")).arg(cluster.path("deb")));
    succeed(Command::new("lintian").args(["--fail-on", "error,warning", package.trim()]));
    succeed(Command::new("dpkg").args(["-x", package.trim()]).arg(cluster.path("root")));
    let with_authority = |line: &str| {
        succeed(cluster.command(line).current_dir(cluster.path("cluster/tls")).args(["--ca", "ca"]))
    };
    with_authority("ca revoke api a0 --yes");
    with_authority("ca issue platform revoking --out revoking");
    let address = |process: &str, kind: &str| cluster.process(process)[kind].as_str().unwrap().to_owned();
    let mut tests = Command::new("perl");
    tests
        .args(["-T", "-I"])
        .arg(cluster.path("root/usr/share/perl5"))
        .arg(format!("{DRIVERS}/proxmox/t/plugin.t"));
    succeed(
        tests
            .arg(address("a0", "address"))
            .arg(cluster.path("cluster/tls/proxmox"))
            .arg(address("g0", "nbd"))
            .arg(cluster.process("g0")["pid"].to_string())
            .arg(cluster.path("cluster/tls/revoking")),
    );
}

#[test]
fn the_proxmox_plugin_keeps_a_nodes_disks_apart() {
    let root = tempfile::tempdir().unwrap();
    let mut tests = Command::new("unshare");
    tests.current_dir(format!("{DRIVERS}/proxmox"));
    succeed(tests.args(["--map-root-user", "perl", "-T", "-Ilib", "t/host.t"]).arg(root.path()));
}

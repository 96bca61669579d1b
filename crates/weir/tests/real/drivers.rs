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

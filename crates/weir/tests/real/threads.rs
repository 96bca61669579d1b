//! Roles with several threads.

use std::fs;

use crate::support::{Cluster, Load, spec};

#[test]
fn clients_are_served_by_as_many_threads_as_were_asked_for_with_and_without_tls() {
    for tls in [false, true] {
        let cluster = Cluster::start(&spec(&format!("gateway_threads = \"3\"\ntls = {tls}"), &[256; 4]));
        let load = Load::start(&cluster, "", "");
        let threads = fs::read_dir(format!("/proc/{}/task", cluster.process("g0")["pid"])).unwrap();
        let names = threads.filter_map(|thread| fs::read_to_string(thread.ok()?.path().join("comm")).ok());
        assert_eq!(names.filter(|name| name.starts_with("shard-")).count(), 3);
        load.finish();
    }
}

/// The kernel stops a thread for tens of milliseconds when it has to enlarge the table.
#[test]
fn every_role_begins_with_a_table_of_files_that_a_burst_of_connections_does_not_fill() {
    let cluster = Cluster::start(&spec("", &[256; 4]));
    for name in ["c0", "n0", "g0"] {
        let status = fs::read_to_string(format!("/proc/{}/status", cluster.process(name)["pid"])).unwrap();
        let size = status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap();
        assert!(size.trim().parse::<u32>().unwrap() >= 1024, "{name} has room for {size} files");
    }
}

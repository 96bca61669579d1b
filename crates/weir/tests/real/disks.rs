//! What operators do to the single disks of a local cluster.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use serde_json::Value;

use crate::support::{Cluster, Load, items, node, refuse, spec, succeed, weir};

fn disk<'a>(status: &'a Value, name: &str, number: usize) -> &'a Value {
    items(&node(status, name)["disks"]).get(number).unwrap_or(&Value::Null)
}

#[test]
fn disks_that_have_failed_and_disks_that_work_are_replaced_under_load_without_io_uring() {
    replace_disks_under_load(6, |cluster| drop(cluster.run("node replace n1 --disk flash")));
}

#[test]
fn five_nodes_replace_the_same_disks_but_refuse_to_drain_a_nodes_only_flash() {
    replace_disks_under_load(5, |cluster| {
        assert!(refuse(&mut cluster.command("node replace n1 --disk flash")).contains("only flash"));
    });
}

#[test]
fn a_disk_is_not_denied_just_after_a_failover() {
    let cluster = Cluster::start(&spec("", &[64; 4]));
    cluster.await_status("n0 has reported its disks", |status| !disk(status, "n0", 0).is_null());
    cluster.kill(&["n0", "c0"]);
    cluster.run("up --detach c0");
    cluster.await_status("there is a leader", |_| true);
    let said = refuse(&mut cluster.command("disk remove n0 0"));
    assert!(!said.contains("has no disk"), "a disk that exists is denied: {said}");
}

#[test]
fn a_drained_disk_that_is_added_again_is_not_said_to_be_in_service() {
    let cluster = Cluster::start(&spec("", &[64; 4]));
    let path = cluster.path("second").display().to_string();
    let add = || succeed(&mut cluster.command(&format!("disk add n0 {path} --size 32MiB")));
    assert!(add().contains("is in service"));
    cluster.run(&format!("disk drain n0 {path} --wait"));
    assert!(add().contains("is draining"));
}

/// Some RAID sets have their only signature there.
#[test]
fn a_disk_with_something_at_its_end_is_not_formatted_although_a_smaller_size_is_given() {
    let cluster = Cluster::start(&spec("", &[64; 4]));
    let add = |name: &str, end: &[u8]| {
        let file = fs::File::create(cluster.path(name)).unwrap();
        file.write_all_at(end, (64 << 20) - end.len() as u64).unwrap();
        cluster.command(&format!("disk add n0 {} --size 32MiB", cluster.path(name).display()))
    };
    assert!(refuse(&mut add("used", b"a signature")).contains("holds something else"));
    succeed(&mut add("blank", &[0]));
}

#[test]
fn a_file_with_something_at_its_end_is_not_formatted_although_a_larger_size_is_given() {
    let cluster = Cluster::start(&spec("", &[64; 4]));
    let add = |name: &str, end: &[u8]| {
        let file = fs::File::create(cluster.path(name)).unwrap();
        file.write_all_at(end, (16 << 20) - end.len() as u64).unwrap();
        cluster.command(&format!("disk add n0 {} --size 32MiB", cluster.path(name).display()))
    };
    assert!(refuse(&mut add("used", b"a signature")).contains("holds something else"));
    succeed(&mut add("blank", &[0]));
}

#[test]
fn a_blank_file_replaces_a_missing_one_only_on_the_mount_that_that_was_on() {
    let cluster = Cluster::start(&spec("rebuild_after = \"2s\"", &[64; 4]));
    let (point, own_disk) = (cluster.directory("n0").join("slow"), cluster.path("disk"));
    let start_mounted = || start_with_slow_disk(&cluster, "n0", &own_disk);
    cluster.kill(&["n0"]);
    fs::rename(&point, &own_disk).unwrap();
    fs::create_dir(&point).unwrap();
    start_mounted();
    cluster.await_redundancy(&[]);
    cluster.store("resting", 16, "--copies 3 --stripe none");

    cluster.kill(&["n0"]);
    cluster.run("up --detach n0");
    let is_missing = |status: &Value| disk(status, "n0", 0)["state"] == "missing";
    cluster.await_status("the disk is missed", is_missing);
    std::thread::sleep(Duration::from_secs(10));
    assert!(is_missing(&cluster.json("status")), "the file beneath the mount point has been taken");

    cluster.kill(&["n0"]);
    fs::remove_file(own_disk.join("spindle-0")).unwrap();
    start_mounted();
    cluster.await_status("the blank disk is taken", |status| disk(status, "n0", 0)["state"] == "active");
    cluster.await_redundancy(&[]);
    cluster.verify("g0", "resting");
}

/// This needs to mount too. Each new directory stands for a new file system.
#[test]
fn only_one_node_takes_a_blank_file_on_another_file_system_until_it_is_resumed() {
    let cluster = Cluster::start(&spec("rebuild_after = \"2s\"", &[64; 5]));
    let state = |status: &Value, name: &str| disk(status, name, 0)["state"].clone();
    for name in ["n0", "n1"] {
        let (point, own_disk) = (cluster.directory(name).join("slow"), cluster.path(name));
        cluster.kill(&[name]);
        fs::rename(&point, &own_disk).unwrap();
        fs::create_dir(&point).unwrap();
        let before = node(&cluster.json("status"), name)["incarnation"].clone();
        start_with_slow_disk(&cluster, name, &own_disk);
        cluster.await_status("the node is back", |status| {
            node(status, name)["incarnation"] != before && node(status, name)["state"] == "up"
        });
        cluster.store(&format!("after-{name}"), 16, "--copies 3 --stripe none");

        cluster.kill(&[name]);
        fs::rename(&own_disk, cluster.path(&format!("former-{name}"))).unwrap();
        fs::create_dir(&own_disk).unwrap();
        start_with_slow_disk(&cluster, name, &own_disk);
        cluster.await_status("the disk is missed", |status| state(status, name) == "missing");
        cluster.await_status("n0 has its new disk", |status| state(status, "n0") == "active");
    }
    cluster.await_status("status says why n1 waits", |status| status.to_string().contains("node resume n0"));
    std::thread::sleep(Duration::from_secs(10));
    assert_eq!(state(&cluster.json("status"), "n1"), "missing");

    cluster.run("node resume n0 --former-disks-gone");
    cluster.await_status("n1 has its new disk", |status| state(status, "n1") == "active");
    cluster.await_redundancy(&[]);
    cluster.verify("g0", "after-n0");
}

fn start_with_slow_disk(cluster: &Cluster, name: &str, directory: &Path) {
    let mut up = Command::new("unshare");
    up.args(["--mount", "sh", "-ec", r#"mount --bind "$0" "$1"; exec "$2" up --detach "$3""#]);
    up.arg(directory).arg(cluster.directory(name).join("slow")).arg(weir().get_program()).arg(name);
    succeed(up.env("WEIR_CLUSTER", cluster.path("cluster")).env_remove("WEIR_CREDENTIALS"));
}

fn replace_disks_under_load(nodes: usize, replace_working_flash: impl FnOnce(&Cluster)) {
    let nodes = format!("[[nodes]]\ncount = {nodes}\ncapacity = \"96MiB\"\nflash = \"8MiB\"\nspindles = 3\n");
    let cluster = Cluster::unstarted(&spec(&format!("rebuild_after = \"1h\"\n{nodes}"), &[]));
    succeed(
        cluster.command("up --detach --spec").arg(cluster.path("spec.toml")).env("WEIR_NO_IO_URING", "1"),
    );
    cluster.store("resting", 32, "--copies 3 --stripe none");
    let load = Load::start(&cluster, "--copies 3 --stripe none", "");
    let before = cluster.await_status("n0 has used its disks", |status| {
        disk(status, "n0", 1)["used_bytes"].as_u64() > Some(0)
    });

    assert!(refuse(&mut cluster.command("node throttle n0 --fail-disk 3")).contains("no disk '3'"));
    assert!(refuse(&mut cluster.command("disk remove n0 1")).contains("drain it first"));
    for (which, number) in [("1", 1), ("flash", 3)] {
        cluster.run(&format!("node throttle n0 --fail-disk {which}"));
        cluster.await_status("the disk has failed", |status| {
            disk(status, "n0", number)["state"]["failed"].is_string()
        });
        assert!(cluster.run("disk list n0").contains("failed"));
        cluster.run(&format!("node replace n0 --disk {which}"));
        cluster.await_redundancy(&[]);
    }
    cluster.run("node replace n1 --disk 0");
    replace_working_flash(&cluster);
    load.finish();

    cluster.await_redundancy(&[]);
    let after = cluster.json("status");
    for name in ["n0", "n1"] {
        assert!(items(&node(&after, name)["disks"]).iter().all(|disk| disk["state"] == "active"));
        for field in ["incarnation", "capacity_bytes", "flash_bytes"] {
            assert_eq!(node(&after, name)[field], node(&before, name)[field], "{field} of {name}");
        }
    }
    cluster.kill(&["n2", "n3"]);
    cluster.verify("g0", "resting");
}

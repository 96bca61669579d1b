//! What operators do to the single disks of a local cluster.

use std::fs;
use std::os::unix::fs::FileExt;

use serde_json::Value;

use crate::support::{Cluster, Load, items, node, refuse, spec, succeed};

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
fn up_lets_nodes_rejoin_whatever_has_been_removed_even_if_the_controller_comes_later() {
    let cluster = Cluster::start(&spec("rebuild_after = \"1h\"", &[64; 4]));
    cluster.store("resting", 16, "--copies 3 --stripe none");
    for (name, part) in [("n0", ""), ("n1", "slow"), ("n2", "flash")] {
        let before = node(&cluster.json("status"), name)["incarnation"].clone();
        cluster.kill(&[name, "c0"]);
        fs::remove_dir_all(cluster.directory(name).join(part)).unwrap();
        cluster.run(&format!("up --detach {name}"));
        cluster.run("up --detach c0");
        cluster.await_status("the node uses its blank disks", |status| {
            node(status, name)["incarnation"] != before
                && (0..2).all(|it| disk(status, name, it)["state"] == "active")
        });
        cluster.await_redundancy(&[]);
    }
    cluster.verify("g0", "resting");
}

/// A link stands in for a mount, which would need privileges.
#[test]
fn up_lets_no_node_rejoin_whose_directory_is_on_another_mount_than_it_was() {
    let cluster = Cluster::start(&spec("rebuild_after = \"1h\"", &[64; 4]));
    let (home, other) = (cluster.directory("n0"), cluster.path("other"));
    fs::create_dir(&other).unwrap();
    cluster.kill(&["n0"]);
    fs::rename(&home, cluster.path("hidden")).unwrap();
    std::os::unix::fs::symlink(other, &home).unwrap();
    // The second start finds the blank files that the first has made.
    for _ in 0..2 {
        cluster.run("up --detach");
        cluster.await_status("n0 waits", |status| status.to_string().contains("weir node rejoin n0"));
        std::thread::sleep(std::time::Duration::from_secs(3));
        assert!(cluster.json("status").to_string().contains("weir node rejoin n0"), "it has rejoined");
        cluster.kill(&["n0"]);
    }
    fs::remove_file(&home).unwrap();
    fs::rename(cluster.path("hidden"), &home).unwrap();
    cluster.run("up --detach");
    cluster.await_redundancy(&[]);
}

#[test]
fn up_gives_up_no_last_copies() {
    let (cluster, names) = (Cluster::start(&spec("", &[64; 3])), ["n0", "n1", "n2"]);
    cluster.store("resting", 16, "--copies 2 --stripe none");
    cluster.kill(&names);
    names.iter().for_each(|name| fs::rename(cluster.directory(name), cluster.path(name)).unwrap());
    cluster.run("up --detach");
    cluster.await_status("n0 waits", |status| status.to_string().contains("weir node rejoin n0"));
    assert!(refuse(&mut cluster.command("node rejoin n0")).contains("--lose-data"));
    for name in names {
        for file in ["flash/journal", "slow/spindle-0"] {
            fs::rename(cluster.path(name).join(file), cluster.directory(name).join(file)).unwrap();
        }
    }
    cluster.await_redundancy(&[]);
    cluster.verify("g0", "resting");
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

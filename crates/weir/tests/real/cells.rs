//! Clusters of several cells.

use std::fs;
use std::net::TcpStream;
use std::process::Stdio;

use crate::support::{Cluster, eventually, items, refuse, spec, succeed};

/// Two cells, with a full volume in each: `v0` in cell 0, and `v1` in cell 1.
///
/// These tests name the cell wherever it matters, since the directory's own choice passes over one that is slow just then.
fn two_cells(settings: &str) -> Cluster {
    let cluster = Cluster::start(&spec(&format!("cells = 2\ngateways = 2\n{settings}"), &[64; 10]));
    for (cell, volume) in ["v0", "v1"].into_iter().enumerate() {
        cluster.store(volume, 4, &format!("--cell {cell}"));
        assert_eq!(cluster.json(&format!("volume show {volume}"))["cell"], cell);
    }
    cluster
}

#[test]
fn every_command_works_across_cells() {
    let cluster = two_cells("");
    let names: Vec<_> = (0..1000).map(|index| format!("thin{index}")).collect();
    for (cell, names) in names.chunks(500).enumerate() {
        cluster.run(&format!("volume create {} --size 1GiB --cell {cell}", names.join(" ")));
    }
    assert!(refuse(&mut cluster.command("volume create new v1 --size 1GiB")).contains("'v1' exists"));
    let status = cluster.json("status");
    assert_eq!((items(&status["nodes"]).len(), &status["volumes"]), (10, &1002.into()));
    assert!(items(&status["cells"]).iter().all(|cell| cell["volumes"] == 501), "{status}");
    assert!(cluster.run("status").contains("only its own cell's space"));

    for extent in items(&cluster.json("extents")) {
        let cell = extent["id"].as_str().unwrap()[..1].parse::<u16>().unwrap();
        assert!(
            items(&extent["nodes"])
                .iter()
                .all(|node| cluster.process(node.as_str().unwrap())["cell"] == cell)
        );
    }
    cluster.run(&format!("volume delete --yes {}", names.join(" ")));
    cluster.run("volume create thin7 --size 1MiB");
    assert_eq!(items(&cluster.json("volume list")).len(), 3);
    cluster.run("volume create pinned --size 1GiB --cell 1");
    cluster.run("volume create pinned-too --size 1GiB --cell 1");
    assert_eq!(cluster.json("volume show pinned-too")["cell"], 1);
    assert!(refuse(&mut cluster.command("volume create lost --size 1GiB --cell 2")).contains("no cell 2"));
    cluster.run("node drain n1 --wait");
    cluster.run("scrub --wait");
    cluster.run(&format!("metadata backup --cell 1 {}", cluster.path("backup").display()));
    cluster.verify("g1", "v0");
    cluster.verify("g1", "v1");

    let at = |name: &str, line: &str| {
        let mut command = cluster.named();
        command.args(line.split(' ')).args(["--cluster", cluster.process(name)["address"].as_str().unwrap()]);
        command
    };
    assert!(succeed(&mut at("d0", "status")).contains("2 cells"));
    assert!(refuse(&mut at("c0", "volume create v1 --size 1MiB")).contains("ask the cluster's directory"));
}

#[test]
fn a_cell_that_is_down_affects_no_other() {
    let cluster = two_cells("metadata = \"etcd\"");
    cluster.kill(&["c0", "c1", "c2", "e0", "e1", "e2"]);

    cluster.verify("g1", "v1");
    cluster.store("new", 4, "");
    assert!(refuse(&mut cluster.command("volume create v0 --size 1MiB")).contains("'v0' exists"));
    let partial = cluster.command("status").output().unwrap();
    assert!(!partial.status.success() && String::from_utf8_lossy(&partial.stdout).contains("no answer"));
    cluster.ensure_running();
    cluster.verify("g1", "v0");
}

#[test]
fn deleted_volumes_and_tenants_are_within_reach_while_another_cell_is_down() {
    let cluster = Cluster::start(&spec("cells = 3\nkeep_deleted = \"1h\"", &[64; 12]));
    cluster.run("volume create disk junk --size 1MiB --copies 2 --cell 0");
    cluster.run("volume create own --size 1MiB --copies 2 --cell 0 --tenant blue");
    let id = cluster.json("volume show disk")["id"].as_str().unwrap().to_owned();
    cluster.run("volume delete disk junk --yes");
    cluster.kill(&["c2"]);

    let partial = |line: &str| {
        let output = cluster.command(line).output().unwrap();
        assert!(!output.status.success(), "`{line}` hides that a cell is down");
        String::from_utf8(output.stdout).unwrap()
    };
    assert!(partial("volume list --deleted").contains(&id));
    assert!(partial("tenant list").contains("blue"));
    assert!(partial("volume purge junk --yes").contains("Purged 1"));
    assert!(refuse(&mut cluster.command("volume undelete disk")).contains("give --id"));
    cluster.run(&format!("volume undelete disk --id {id}"));
}

#[test]
fn volumes_are_served_without_the_directory_and_it_can_lose_its_store() {
    let cluster = two_cells("");
    cluster.kill(&["d0"]);
    for (gateway, volume) in [("g0", "v0"), ("g1", "v0"), ("g1", "v1")] {
        cluster.verify(gateway, volume);
    }

    fs::remove_dir_all(cluster.directory("d0")).unwrap();
    cluster.ensure_running();
    assert!(refuse(&mut cluster.command("volume create v1 --size 1MiB")).contains("'v1' exists"));
}

#[test]
fn status_warns_of_a_directory_that_was_given_its_cells_in_the_wrong_order() {
    let cluster = two_cells("");
    assert!(!cluster.run("status").contains("The directory cannot use"));
    cluster.kill(&["d0"]);
    let address = |name| cluster.process(name)["address"].as_str().unwrap().to_owned();
    let [own, first, second] = ["d0", "c1", "c0"].map(address);
    let line =
        format!("directory --name d0 --listen {own} --controllers {first} --controllers {second} --dir");
    let mut directory =
        cluster.command(&line).arg(cluster.path("store")).stderr(Stdio::null()).spawn().unwrap();
    eventually("it listens", || TcpStream::connect(&own).is_ok());
    let status = cluster.named().args(["status", "--cluster", &own]).output().unwrap();
    directory.kill().unwrap();
    directory.wait().unwrap();
    let status = String::from_utf8(status.stdout).unwrap();
    assert!(status.contains("cannot use cell 0: c1 was not started with --cell 0"), "{status}");
}

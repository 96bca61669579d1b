//! A store that has lost its memory is refused, and a backup brings the cluster back.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use serde_json::Value;
use weir_nbd::Client;

use crate::support::{Cluster, eventually, items, refuse, spec, succeed};

fn start(settings: &str) -> Cluster {
    let cluster = Cluster::start(&spec(&format!("rebuild_after = \"1s\"\n{settings}"), &[64; 3]));
    cluster.store("early", 8, "--copies 2");
    cluster
}

fn copy_directory(from: &Path, to: &Path) {
    succeed(Command::new("cp").arg("-a").args([from, to]));
}

/// Neither a read nor a write is answered, in far longer than they take on a sound cluster.
#[track_caller]
fn assert_not_served(cluster: &Cluster) {
    let address = cluster.process("g0")["nbd"].as_str().unwrap().to_owned();
    for writes in [false, true] {
        let outcome = weir_linux::run(async |host| {
            let request = async {
                let client = Client::connect(&host, &address, "early").await?;
                match writes {
                    true => client.write(0, vec![1; 4096].into()).await,
                    false => client.read(0, 4096).await.map(drop),
                }
            };
            host.timeout(Duration::from_secs(2), request).await
        });
        assert!(!matches!(outcome.unwrap(), Ok(Ok(()))), "a store that is not current was believed");
    }
}

/// Starts everything on the store that `c0` has now, sees it refused, and then puts back the one in `true`.
fn assert_refused_and_harmless(cluster: &Cluster, diagnosis: &str) {
    let is_refused = |status: &Value| {
        items(&status["warnings"]).iter().any(|warning| warning.as_str().unwrap().contains(diagnosis))
            && items(&status["nodes"]).iter().all(|node| node["state"] != "up")
    };
    // The gateway remembers nothing, and asks before any node can speak up.
    cluster.run("up --detach c0 g0");
    assert_not_served(cluster);
    cluster.ensure_running();
    cluster.await_status("status says what is wrong, and counts on no node", is_refused);
    assert_not_served(cluster);
    assert!(is_refused(&cluster.json("status")), "the refusal did not last");

    cluster.run("down");
    fs::remove_dir_all(cluster.directory("c0")).unwrap();
    fs::rename(cluster.path("true"), cluster.directory("c0")).unwrap();
    cluster.ensure_running();
    cluster.await_redundancy(&[]);
    // Repair would hide the deletion of one copy.
    assert_eq!(cluster.json("status")["counters"]["pieces_rebuilt"], 0);
}

#[test]
fn an_emptied_store_is_refused_and_deletes_nothing() {
    let cluster = start("");
    cluster.run("down");
    fs::rename(cluster.directory("c0"), cluster.path("true")).unwrap();

    assert_refused_and_harmless(&cluster, "store is empty");
    cluster.verify("g0", "early");
}

#[test]
fn a_rolled_back_store_is_refused_and_deletes_nothing() {
    let cluster = start("");
    cluster.run("down");
    copy_directory(&cluster.directory("c0"), &cluster.path("old"));
    cluster.ensure_running();
    cluster.store("late", 8, "--copies 2");
    cluster.run("down");
    fs::rename(cluster.directory("c0"), cluster.path("true")).unwrap();
    fs::rename(cluster.path("old"), cluster.directory("c0")).unwrap();

    assert_refused_and_harmless(&cluster, "store is older");
    cluster.verify("g0", "early");
    cluster.verify("g0", "late");
}

/// Stops the cluster, erases the store of these `holders`, and starts it again on the backup.
fn restore_lost_store(cluster: &Cluster, holders: &[&str], backup: &str) {
    cluster.run("down");
    holders.iter().for_each(|name| fs::remove_dir_all(cluster.directory(name)).unwrap());
    if holders != ["c0"] {
        cluster.run(&format!("up --detach {}", holders.join(" ")));
    }

    assert!(refuse(&mut cluster.command(&format!("metadata restore {backup}"))).contains("--yes"));
    cluster.run(&format!("metadata restore {backup} --yes"));
    assert!(
        refuse(&mut cluster.command(&format!("metadata restore {backup} --yes"))).contains("--overwrite")
    );
    cluster.ensure_running();
    cluster.await_status("status names the loss", |status| {
        status["warnings"].to_string().contains("accept-loss")
    });
    assert_not_served(cluster);
    let volumes = cluster.json("volume list");
    let names = Vec::from_iter(items(&volumes).iter().map(|volume| volume["name"].as_str().unwrap()));
    cluster.run(&format!("volume accept-loss {} --yes", names.join(" ")));
    cluster.await_redundancy(&[]);
}

/// Nodes delete what a slow one has made the gateway give up, and can then vouch for no empty extent (P49). So this
/// backup has an open extent and no empty one, and [the other](survives_it_with_an_empty_extent) sees no deletion.
fn survives_the_loss_of_its_store(cluster: Cluster, holders: &[&str]) {
    let backup = cluster.path("backup").display().to_string();
    let opened = || cluster.json("status")["counters"]["extents_opened"].as_u64().unwrap();
    let mut busy = Vec::new();
    eventually("a backup has just one open extent", || {
        cluster.run("restart g0");
        let (before, name) = (opened(), format!("busy{}", busy.len()));
        cluster.run(&format!("volume create {name} --size 1MiB --copies 2"));
        cluster.attach("g0", &name, async |client| client.write(0, vec![7; 4096].into()).await).unwrap();
        busy.push(name);
        cluster.run(&format!("metadata backup {backup}"));
        opened() == before + 1
    });
    cluster.store("late", 8, "--copies 2");
    restore_lost_store(&cluster, holders, &backup);

    cluster.verify("g0", "early");
    for name in &busy {
        assert_eq!(
            cluster.attach("g0", name, async |client| client.read(0, 4096).await).unwrap(),
            vec![7; 4096]
        );
    }
    assert_eq!(items(&cluster.json("volume list")).len(), 1 + busy.len());
    // Its pieces must not be mistaken for those of the volume that the backup never knew.
    cluster.store("later", 8, "--copies 2");
    cluster.verify("g0", "later");
}

#[test]
fn a_backup_of_a_running_embedded_store_brings_back_what_it_knew() {
    survives_the_loss_of_its_store(start(""), &["c0"]);
}

#[test]
fn a_backup_of_etcd_brings_back_what_it_knew() {
    survives_the_loss_of_its_store(start("metadata = \"etcd\""), &["e0", "e1", "e2"]);
}

/// A log that has just been written has opened an extent in advance, and nothing has been checkpointed.
fn survives_it_with_an_empty_extent(settings: &str, holders: &[&str]) {
    let cluster = Cluster::start(&spec(settings, &[64; 3]));
    cluster.store("early", 8, "--copies 2");
    cluster.await_status("the nodes have nothing left to delete", |status| {
        let used = items(&status["nodes"]).iter().map(|node| node["used_bytes"].as_u64().unwrap());
        let extents = cluster.json("extents");
        let named = items(&extents).iter().map(|extent| 2 * extent["piece_bytes"].as_u64().unwrap());
        used.sum::<u64>() == named.sum::<u64>()
    });
    let backup = cluster.path("backup").display().to_string();
    cluster.run(&format!("metadata backup {backup}"));
    cluster.run("volume create late --size 8MiB --copies 2");
    cluster.kill(&["g0"]);
    restore_lost_store(&cluster, holders, &backup);

    cluster.verify("g0", "early");
    assert_eq!(items(&cluster.json("volume list")).len(), 1);
}

#[test]
fn a_backup_of_an_embedded_store_in_which_an_extent_is_empty_brings_back_what_it_knew() {
    survives_it_with_an_empty_extent("", &["c0"]);
}

#[test]
fn a_backup_of_etcd_in_which_an_extent_is_empty_brings_back_what_it_knew() {
    survives_it_with_an_empty_extent("metadata = \"etcd\"", &["e0", "e1", "e2"]);
}

#[test]
fn the_drain_of_a_disk_with_pieces_from_after_the_backup_ends_once_the_restore_is_finished() {
    let cluster = Cluster::start(&spec("", &[64; 4]));
    let backup = cluster.path("backup").display().to_string();
    cluster.run(&format!("metadata backup {backup}"));
    cluster.store("late", 8, "--copies 3");
    let node = cluster.json("extents")[0]["nodes"][0].as_str().unwrap().to_owned();
    cluster.run("down");
    cluster.run(&format!("metadata restore {backup} --overwrite --yes"));
    cluster.ensure_running();
    cluster.await_redundancy(&[]);
    let listed = cluster.json(&format!("disk list {node}"));
    let slow = items(&listed[0]["disks"]).iter().filter(|disk| disk["tier"] == "slow");
    let path = slow.max_by_key(|disk| disk["used_bytes"].as_u64()).unwrap()["path"].as_str().unwrap();

    let (drain, remove) = (format!("disk drain {node} {path} --wait"), format!("disk remove {node} {path}"));
    for line in [&drain, &remove] {
        assert!(refuse(&mut cluster.command(line)).contains("`weir metadata finish-restore`"));
    }
    assert!(refuse(&mut cluster.command("metadata finish-restore")).contains("--yes"));
    assert!(
        refuse(&mut cluster.command("metadata finish-restore --yes --cell 1")).contains("this is cell 0")
    );
    cluster.run("metadata finish-restore --yes");
    cluster.run(&drain);
    cluster.run(&remove);
}

#[test]
fn a_damaged_backup_is_refused_before_the_store_is_touched() {
    let cluster = start("");
    let backup = cluster.path("backup");
    succeed(cluster.command("metadata backup").arg(&backup));
    cluster.run("down");
    let mut bytes = fs::read(&backup).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(&backup, bytes).unwrap();

    assert!(
        refuse(cluster.command("metadata restore --overwrite --yes").arg(&backup)).contains("cannot read")
    );
    cluster.ensure_running();
    cluster.verify("g0", "early");
}

#[test]
fn a_backup_does_not_replace_one_of_a_store_that_has_been_lost_or_has_gone_back() {
    let cluster = start("");
    let (backup, store) = (cluster.path("backup"), cluster.directory("c0"));
    cluster.run("down");
    copy_directory(&store, &cluster.path("old"));
    cluster.ensure_running();
    cluster.store("late", 8, "--copies 2");
    (0..2).for_each(|_| _ = succeed(cluster.command("metadata backup").arg(&backup)));
    let good = fs::read(&backup).unwrap();

    cluster.run("down");
    fs::remove_dir_all(&store).unwrap();
    cluster.run("up --detach c0");
    cluster.await_status("the controller has made a new store", |_| true);
    assert!(refuse(cluster.command("metadata backup").arg(&backup)).contains("before it was lost"));

    cluster.run("down");
    fs::remove_dir_all(&store).unwrap();
    fs::rename(cluster.path("old"), &store).unwrap();
    assert!(refuse(cluster.command("metadata backup").arg(&backup)).contains("gone back"));
    assert_eq!(fs::read(&backup).unwrap(), good);
}

#[test]
fn a_backup_does_not_replace_a_later_one_while_an_older_one_is_being_tried() {
    let cluster = start("");
    let [older, latest] = ["older", "latest"].map(|name| cluster.path(name).display().to_string());
    cluster.run(&format!("metadata backup {older}"));
    cluster.run("volume create late --size 8MiB --copies 2");
    cluster.run("down");
    cluster.run(&format!("metadata backup {latest}"));
    let good = fs::read(&latest).unwrap();

    cluster.run(&format!("metadata restore {older} --overwrite --yes"));
    cluster.ensure_running();
    let back_up = || cluster.command(&format!("metadata backup {latest}"));
    assert!(refuse(&mut back_up()).contains("a restore that has not been finished"));
    assert_eq!(fs::read(&latest).unwrap(), good);
    (0..2).for_each(|_| _ = cluster.run(&format!("metadata backup {older}")));

    cluster.run("volume accept-loss early --yes");
    cluster.await_redundancy(&[]);
    cluster.run("metadata finish-restore --yes");
    succeed(&mut back_up());
}

#[test]
fn a_backup_of_another_cell_or_cluster_is_not_restored_over_a_store() {
    let (cluster, other) = (start(""), start(""));
    let backup = other.path("backup");
    succeed(other.command("metadata backup").arg(&backup));
    cluster.run("down");
    let restore = |flags: &str| {
        let mut command = cluster.command(&format!("metadata restore --overwrite --yes {flags}--dir"));
        refuse(command.arg(cluster.directory("c0")).arg(&backup))
    };
    assert!(restore("--cell 1 ").contains("this is a backup of cell 0"));
    assert!(restore("").contains("1 volume of another cell or cluster"));
    cluster.ensure_running();
    cluster.verify("g0", "early");
}

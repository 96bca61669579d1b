//! Backups, and the restore of one that the nodes cannot bring up to date.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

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
pub fn assert_not_served(cluster: &Cluster) {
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

/// Starts the cluster on a backup alone, and gives up the copies of the `nodes`.
fn go_on_from(cluster: &Cluster, backup: &str, nodes: &str) {
    cluster.run(&format!("metadata restore {backup} --overwrite --yes"));
    cluster.run("up --detach c0");
    cluster.run(&format!("metadata recover --without {nodes} --yes"));
    cluster.ensure_running();
}

#[test]
fn the_drain_of_a_disk_with_pieces_from_after_the_backup_ends_once_the_restore_is_finished() {
    let cluster = Cluster::start(&spec("", &[64; 4]));
    let backup = cluster.path("backup").display().to_string();
    eventually("the cell has recorders, which the backup must know of", || {
        fs::read_to_string(cluster.path("cluster/logs/c0.log")).unwrap().contains("now keep a copy")
    });
    cluster.run("metadata recover");
    cluster.run(&format!("metadata backup {backup}"));
    cluster.store("late", 8, "--copies 3");
    let node = cluster.json("extents")[0]["nodes"][0].as_str().unwrap().to_owned();
    cluster.run("down");
    go_on_from(&cluster, &backup, "n0,n1,n2,n3");
    cluster.await_redundancy(&[]);
    let listed = cluster.json(&format!("disk list {node}"));
    let slow = items(&listed[0]["disks"]).iter().filter(|disk| disk["tier"] == "slow");
    let path = slow.max_by_key(|disk| disk["used_bytes"].as_u64()).unwrap()["path"].as_str().unwrap();

    let (drain, remove) = (format!("disk drain {node} {path} --wait"), format!("disk remove {node} {path}"));
    for line in [&drain, &remove] {
        let refusal = refuse(&mut cluster.command(line));
        assert!(refusal.contains("`weir metadata finish-restore`"), "{refusal}");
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

    go_on_from(&cluster, &older, "n0,n1,n2");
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

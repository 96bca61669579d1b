//! What a machine's other users, and those who see the status, can get at.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use crate::support::{Cluster, eventually, items, spec, succeed};

#[test]
fn disks_locks_the_store_and_its_backups_are_private_and_older_ones_become_so() {
    let cluster = Cluster::start(&spec("", &[64; 4]));
    succeed(cluster.command("metadata backup").arg(cluster.path("backup")));
    let store = fs::read_dir(cluster.directory("c0")).unwrap().map(|entry| entry.unwrap().path());
    let others = ["n0/slow/spindle-0", "n0/flash/journal", "run/g0.lock", "run/lock"];
    let files: Vec<_> = others.iter().map(|name| cluster.path("cluster").join(name)).chain(store).collect();
    let mode_of = |path: &PathBuf| fs::metadata(path).unwrap().permissions().mode() & 0o777;
    let assert_private = |path: &PathBuf| assert_eq!(mode_of(path), 0o600, "{}", path.display());
    files.iter().chain([&cluster.path("backup")]).for_each(assert_private);

    cluster.run("down");
    files.iter().for_each(|path| fs::set_permissions(path, Permissions::from_mode(0o644)).unwrap());
    cluster.run("up --detach");
    // That may return before a node has opened its disks.
    eventually("all files are private again", || files.iter().all(|path| mode_of(path) == 0o600));
}

/// A guest that knew a device's identity could write blocks that pass for the frames of its journal.
#[test]
fn status_does_not_give_away_the_identity_that_marks_a_devices_frames() {
    let cluster = Cluster::start(&spec("", &[64; 4]));
    let status =
        cluster.await_status("the disks are listed", |it| items(&it["nodes"][0]["disks"]).len() == 2);
    let shown = format!("{status} {}", cluster.json("disk list"));
    for name in ["n0", "n1", "n2", "n3"] {
        let label = fs::read(cluster.directory(name).join("flash/journal")).unwrap();
        let identity = u64::from_le_bytes(label[20..28].try_into().unwrap());
        assert!(!shown.contains(&identity.to_string()), "{shown}");
    }
}

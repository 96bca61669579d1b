//! The commands, and what they refuse.

use serde_json::{Value, json};
use weir_core::size::MIB;
use weir_nbd::{ClientError, Errno};

use super::start;
use crate::support::{Cluster, eventually, items, refuse, spec};

fn names(listed: &Value) -> Vec<&str> {
    items(listed).iter().map(|item| item["name"].as_str().unwrap()).collect()
}

#[track_caller]
fn expect_refusals(cluster: &Cluster, refusals: &[(&str, &str)]) {
    for (line, error_message) in refusals {
        let error = refuse(&mut cluster.command(line));
        assert!(error.contains(error_message), "{line}: {error}");
    }
}

#[test]
fn a_mistake_gets_one_clear_line_and_changes_nothing() {
    let cluster = start("");
    cluster.store("disk", 1, "");
    cluster.run("snapshot create disk@a");
    expect_refusals(
        &cluster,
        &[
            ("snapshot create disk", "write VOLUME@NAME"),
            ("snapshot create disk@b@c", "write VOLUME@NAME"),
            ("snapshot create disk@b absent@b", "there is no volume 'absent'"),
            ("snapshot create disk@b disk@a", "'disk@a' exists"),
            ("snapshot create disk@b disk@b", "named twice"),
            ("snapshot list absent", "there is no volume 'absent'"),
            ("snapshot delete disk@a", "add --yes"),
            ("snapshot delete disk@a disk@b --yes", "there is no snapshot 'disk@b'"),
            ("snapshot rollback disk@a", "add --yes"),
            ("snapshot rollback disk@b --yes", "there is no snapshot 'disk@b'"),
            ("volume clone disk new", "write VOLUME@NAME"),
            ("volume clone disk@b new", "there is no snapshot 'disk@b'"),
            ("volume clone disk@a new disk", "'disk' exists"),
            ("volume clone disk@a new@a", "name"),
            ("volume create disk@b --size 1MiB", "name"),
            ("volume flatten absent", "there is no volume 'absent'"),
            ("volume delete disk --yes --force", "snapshot"),
            ("volume delete disk@a --yes", "is a snapshot"),
            ("volume flatten disk@a", "is a snapshot"),
            ("volume grow disk@a --size 1GiB", "is a snapshot"),
            ("volume attach disk@a --gateway g0", "is a snapshot"),
        ],
    );
    assert_eq!(names(&cluster.json("snapshot list")), ["disk@a"]);
    assert_eq!(names(&cluster.json("volume list")), ["disk"]);
    cluster.verify("g1", "disk");
}

#[test]
fn a_snapshot_is_read_only_and_what_is_in_use_is_neither_rolled_back_nor_deleted() {
    let cluster = start("");
    cluster.store("disk", 1, "");
    cluster.run("snapshot create disk@a");
    let written = cluster.attach("g1", "disk@a", async |client| {
        expect_refusals(&cluster, &[("snapshot delete disk@a --yes", "g1")]);
        client.write(0, "x".into()).await
    });
    assert!(matches!(written, Err(ClientError::Failed { errno: Errno::NotPermitted, .. })), "{written:?}");

    let in_use = [("snapshot rollback disk@a --yes", "g1")];
    let flushed = cluster.attach("g1", "disk", async |client| {
        expect_refusals(&cluster, &in_use);
        client.flush().await
    });
    flushed.unwrap();
    cluster.run("volume attach disk --gateway g1");
    expect_refusals(&cluster, &in_use);
    cluster.run("volume detach disk");
    cluster.run("snapshot rollback disk@a --yes");
    cluster.run("snapshot delete disk@a --yes");
    cluster.verify("g0", "disk");
}

#[test]
fn the_list_says_what_deleting_a_snapshot_frees_and_that_space_comes_back() {
    let cluster = start("");
    cluster.store("disk", 32, "--stripe none");
    cluster.run("snapshot create disk@old");
    cluster.write_pattern("disk", "new", Some(0..24 * MIB));
    cluster.run("snapshot create disk@new");
    cluster.run("volume clone disk@new copy");

    let listed = cluster.json("snapshot list disk");
    assert_eq!(names(&listed), ["disk@old", "disk@new"]);
    let mib = |value: &Value| value.as_u64().unwrap() / MIB;
    let facts =
        |it: &Value| (mib(&it["stored_bytes"]), mib(&it["frees_bytes"]), it["clones"].as_u64().unwrap());
    assert_eq!([facts(&listed[0]), facts(&listed[1])], [(32, 24, 0), (32, 0, 1)]);
    assert_eq!(cluster.json("volume show disk")["snapshots"], 2);
    assert_eq!(cluster.json("volume show copy")["origin"], "disk@new");
    assert!(
        cluster.run("volume list").contains("disk@new") && cluster.run("status").contains("Snapshots  2")
    );

    let before = cluster.checksums("g0", "disk");
    cluster.run("snapshot delete disk@old --yes");
    eventually("the space is back", || mib(&cluster.json("status")["snapshots"]["raw_bytes"]) < 3 * 40);

    assert_eq!(cluster.json("volume flatten copy --wait")["flattening"], false);
    let copy = cluster.json("volume show copy");
    assert_eq!((&copy["origin"], &copy["inherited_bytes"]), (&Value::Null, &json!(0)));
    cluster.run("snapshot delete disk@new --yes");
    cluster.run("volume delete disk --yes");
    assert_eq!(cluster.checksums("g1", "copy"), before);
}

#[test]
fn a_command_takes_the_snapshots_of_several_cells_or_none_and_clones_stay_in_their_cell() {
    let cluster = Cluster::start(&spec("cells = 2\ngateways = 2", &[128; 10]));
    cluster.store("v0", 2, "--cell 0");
    cluster.store("v1", 2, "--cell 1");
    let before = cluster.checksums("g0", "v1");
    cluster.run("snapshot create v1@a");
    cluster.run("volume clone v1@a copy");
    expect_refusals(
        &cluster,
        &[
            ("snapshot create v0@a v1@a", "'v1@a' exists"),
            ("snapshot create --together v0@b v1@b", "different cells"),
            ("snapshot create absent@b", "there is no volume 'absent'"),
            ("volume clone v1@a v0", "'v0' exists"),
            ("volume clone v1@b new", "there is no snapshot 'v1@b'"),
            ("volume create copy --size 1MiB --cell 0", "'copy' exists"),
        ],
    );
    assert_eq!(cluster.json("volume show copy")["cell"], 1);

    cluster.run("snapshot create v1@b v0@b");
    assert_eq!(names(&cluster.json("snapshot list")), ["v0@b", "v1@a", "v1@b"]);
    assert_eq!(cluster.json("status")["snapshots"]["count"], 3);
    for volume in ["v0", "v1"] {
        cluster.write_pattern(volume, "later", Some(0..MIB));
    }
    cluster.run("snapshot rollback v0@b v1@b --yes");
    assert_eq!(cluster.checksums("g1", "v1@b"), before);
    cluster.run("snapshot delete v0@b v1@a v1@b --yes");
    for volume in ["v0", "v1"] {
        cluster.verify("g1", volume);
    }
    cluster.run("volume delete v1 --yes");
    assert_eq!(cluster.checksums("g1", "copy"), before);
}

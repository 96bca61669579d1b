//! `qemu:dirty-bitmap`, as libnbd and QEMU read it.

use std::ops::Range;
use std::process::Command;

use serde_json::Value;
use weir_core::size::{GIB, MIB};

use super::start;
use crate::support::{Cluster, items, succeed};

const BLOCK: u64 = 4096;

/// Joins the spans of a JSON map that `is_changed` picks.
fn ranges(map: &str, offset_field: &str, is_changed: impl Fn(&Value) -> bool) -> Vec<Range<u64>> {
    let mut joined = Vec::<Range<u64>>::new();
    for span in items(&serde_json::from_str(map).unwrap()).iter().filter(|span| is_changed(span)) {
        let (start, length) = (span[offset_field].as_u64().unwrap(), span["length"].as_u64().unwrap());
        match joined.last_mut() {
            Some(last) if last.end == start => last.end += length,
            _ => joined.push(start..start + length),
        }
    }
    joined
}

/// Asks with both tools, through both gateways. QEMU asks for one span at a time, and shows a change as a hole.
#[track_caller]
fn changed(cluster: &Cluster, export: &str, base: &str) -> Vec<Range<u64>> {
    let context = format!("qemu:dirty-bitmap:{base}");
    let flags = ["--json", &format!("--map={context}"), &cluster.uri("g0", export)];
    let by_libnbd = ranges(&succeed(Command::new("nbdinfo").args(flags)), "offset", |span| span["type"] == 1);

    let address = cluster.process("g1")["nbd"].as_str().unwrap().replace(':', ",port=");
    let image = format!("driver=nbd,host={address},export={export},x-dirty-bitmap={context}");
    let map = succeed(Command::new("qemu-img").args(["map", "--output=json", "--image-opts", &image]));
    assert_eq!(ranges(&map, "start", |span| span["data"] == false), by_libnbd);
    by_libnbd
}

#[test]
fn changes_are_found_across_trims_deleted_snapshots_growth_rollbacks_and_clones() {
    let cluster = start("");
    cluster.run("volume create disk --size 5GiB");
    cluster.write_pattern("disk", "a", [0..8 * MIB, 3 * GIB..3 * GIB + MIB]);
    cluster.run("snapshot create disk@a disk@same");
    assert_eq!(changed(&cluster, "disk@same", "a"), []);

    cluster.write_pattern("disk", "between", [BLOCK..2 * BLOCK, 10 * BLOCK + 5..10 * BLOCK + 6]);
    cluster.run("snapshot create disk@between");
    cluster.attach("g0", "disk", async |client| client.trim(3 * GIB, MIB as u32).await).unwrap();
    cluster.run("volume grow disk --size 9GiB");
    cluster.write_pattern("disk", "b", Some(8 * GIB..8 * GIB + BLOCK));
    cluster.run("snapshot create disk@b");
    cluster.run("snapshot delete disk@between --yes");
    let in_b = [BLOCK..2 * BLOCK, 10 * BLOCK..11 * BLOCK, 3 * GIB..3 * GIB + MIB, 8 * GIB..8 * GIB + BLOCK];
    assert_eq!(changed(&cluster, "disk@b", "a"), in_b);
    assert_eq!(changed(&cluster, "disk@a", "b"), in_b[..3]);

    // The new head and the clone write the same block as the old head did, perhaps at the same numbers.
    cluster.run("snapshot rollback disk@same --yes");
    cluster.run("volume clone disk@same twin");
    for volume in ["disk", "twin"] {
        cluster.write_pattern(volume, volume, Some(BLOCK..2 * BLOCK));
    }
    cluster.run("snapshot create disk@c twin@c");
    assert_eq!(changed(&cluster, "disk@c", "b")[..3], in_b[..3]);
    assert_eq!(changed(&cluster, "twin@c", "disk@c"), in_b[..1]);
    assert_eq!(changed(&cluster, "twin@c", "disk@a"), in_b[..1]);
}

#[test]
fn a_snapshot_lists_its_bitmaps_and_a_missing_one_is_an_error() {
    let cluster = start("");
    cluster.store("disk", 1, "");
    for name in ["a", "b", "c"] {
        cluster.run(&format!("snapshot create disk@{name}"));
    }
    let contexts = |export| {
        let info = succeed(Command::new("nbdinfo").args(["--json", &cluster.uri("g0", export)]));
        serde_json::from_str::<Value>(&info).unwrap()["exports"][0]["contexts"].take()
    };
    assert_eq!(items(&contexts("disk@b")), ["base:allocation", "qemu:dirty-bitmap:a", "qemu:dirty-bitmap:c"]);
    assert_eq!(items(&contexts("disk")), ["base:allocation"]);

    for (export, base) in [("disk@b", "absent"), ("disk@b", "disk"), ("disk@b", "a/1"), ("disk", "a")] {
        let flags = [format!("--map=qemu:dirty-bitmap:{base}"), cluster.uri("g0", export)];
        assert!(!Command::new("nbdinfo").args(flags).output().unwrap().status.success(), "{export}, {base}");
    }
}

#[test]
fn the_anchor_of_a_live_volume_is_no_base_and_no_export_to_compare() {
    let cluster = start("");
    cluster.store("disk", 1, "");
    cluster.run("snapshot create disk@a disk@b");
    let shown = cluster.run("volume show disk");
    let anchor = shown.split_once("/disk/").unwrap().1.split_whitespace().next().unwrap();
    for (export, base) in [("disk@b".into(), format!("a/{anchor}")), (format!("disk@b/{anchor}"), "a".into())]
    {
        let flags = [format!("--map=qemu:dirty-bitmap:{base}"), cluster.uri("g0", &export)];
        assert!(!Command::new("nbdinfo").args(flags).output().unwrap().status.success(), "{export}, {base}");
        assert_eq!(changed(&cluster, "disk@b", "a"), []);
    }
}

#[test]
fn a_background_export_has_its_changed_blocks() {
    let cluster = start("");
    cluster.store("disk", 1, "");
    cluster.run("snapshot create disk@a");
    cluster.write_pattern("disk", "b", Some(BLOCK..2 * BLOCK));
    cluster.run("snapshot create disk@b");
    let flags = ["--json", "--map=qemu:dirty-bitmap:a", &cluster.uri("g0", "disk@b%3Fbackground")];
    let changes = ranges(&succeed(Command::new("nbdinfo").args(flags)), "offset", |span| span["type"] == 1);
    assert_eq!(changes, Vec::from_iter(Some(BLOCK..2 * BLOCK)));
}

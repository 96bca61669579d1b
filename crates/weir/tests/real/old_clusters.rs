//! Clusters that earlier releases have left on their disks. `scripts/store-old-cluster` made them, and says what they hold.

use std::fs;
use std::process::Command;

use serde_json::Value;
use weir_core::ExtentNumber;
use weir_core::size::MIB;

use crate::support::{Cluster, eventually, items, succeed};
use crate::upgrades::{THIS_RELEASE, checksums_under, log_of, program_of_release};

const SAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../samples");

/// Unpacks the cluster that 0.1.0 began, as it was at that version.
fn unpack(version: u8) -> Cluster {
    unpack_folder("old-cluster", &format!("version-{version}"))
}

/// The cluster is moved to a loopback address of its own.
fn unpack_folder(archive: &str, folder: &str) -> Cluster {
    let (cluster, archive) = (Cluster::unstarted(""), format!("{SAMPLES}/{archive}.tar.xz"));
    let mut tar = Command::new("tar");
    tar.args(["--extract", "--strip-components=1", "--no-same-owner", "--file", &archive, "--directory"]);
    succeed(tar.arg(cluster.path("")).arg(folder));
    let [a, b, c, _] = weir_core::checksum(cluster.path("").as_os_str().as_encoded_bytes()).to_le_bytes();
    change_manifest(&cluster, |manifest| {
        let address = format!("127.{}.{b}.{}", a.max(1), c.clamp(1, 254));
        *manifest = manifest.to_string().replace(manifest["ip"].as_str().unwrap(), &address).parse().unwrap();
    });
    cluster
}

/// Has release 0.3.1 switch the cluster of 0.2.0. No gateway runs meanwhile, so all data stays as it was written.
fn unpack_and_switch_to_version_10() -> Cluster {
    let cluster = unpack(9);
    cluster.install(Some(&program_of_release(Some("1f80aa91"))));
    cluster.run("up --detach c0 n0 n1 n2 n3 n4 n5 n6 n7");
    finish_upgrade(&cluster);
    // A node stores the new version when it next joins, at the latest.
    cluster.run("down");
    cluster.run("up --detach c0 n0 n1 n2 n3 n4 n5 n6 n7");
    cluster.await_status("every node is up", |status| {
        items(&status["nodes"]).iter().all(|it| it["state"] == "up")
    });
    cluster.run("scrub --wait");
    cluster.run("down");
    cluster.install(THIS_RELEASE);
    cluster
}

fn change_manifest(cluster: &Cluster, change: impl FnOnce(&mut Value)) {
    let path = cluster.path("cluster/cluster.json");
    let mut manifest: Value = fs::read_to_string(&path).unwrap().parse().unwrap();
    change(&mut manifest);
    fs::write(path, manifest.to_string()).unwrap();
}

fn assert_matches_its_images(cluster: &Cluster) {
    let images = Vec::from_iter(fs::read_dir(cluster.path("images")).unwrap().map(|it| it.unwrap().path()));
    assert_eq!(images.len(), 6 + usize::from(cluster.path("images/clone@third").exists()));
    for path in images {
        let (name, image) = (path.file_name().unwrap().to_str().unwrap(), fs::read(&path).unwrap());
        let read = cluster.attach("g1", name, async |client| {
            for (nth, expected) in (0..).zip(image.chunks(MIB as usize)) {
                assert!(
                    client.read(nth * MIB, MIB as u32).await? == expected,
                    "{name} is wrong in MiB {nth}"
                );
            }
            Ok(())
        });
        read.unwrap();
    }
}

fn finish_upgrade(cluster: &Cluster) {
    eventually("the upgrade is finished", || {
        cluster.command("upgrade finish").output().unwrap().status.success()
    });
}

#[test]
fn what_the_first_two_releases_wrote_opens_whole_and_outlasts_the_upgrade_and_a_loss() {
    let cluster = unpack_and_switch_to_version_10();
    cluster.run("up --detach");
    cluster.run("volume undelete deleted");
    assert_matches_its_images(&cluster);
    finish_upgrade(&cluster);
    assert_outlasts_a_crash_and_a_loss(&cluster);
}

#[test]
fn what_the_first_three_releases_wrote_opens_whole_with_its_store_or_from_the_nodes_copies() {
    for keeps_store in [true, false] {
        let cluster = unpack(10);
        if !keeps_store {
            fs::remove_dir_all(cluster.path("cluster/c0")).unwrap();
        }
        cluster.run("up --detach");
        cluster.run("volume undelete deleted");
        assert_matches_its_images(&cluster);
        assert_outlasts_a_crash_and_a_loss(&cluster);
    }
}

#[test]
fn a_cluster_that_0_3_1_began_keeps_its_data_its_settings_and_its_attachment_through_the_upgrade() {
    for keeps_store in [true, false] {
        let cluster = unpack_folder("cluster-of-0.3.1", "0.3.1");
        if !keeps_store {
            fs::remove_dir_all(cluster.path("cluster/c0")).unwrap();
        }
        cluster.run("up --detach");
        cluster.run("volume undelete deleted");
        assert_matches_its_images(&cluster);
        finish_upgrade(&cluster);
        cluster.await_status("all is in sorted runs", |status| status["unsorted_bytes"] == 0);

        let shown = |name: &str| cluster.json(&format!("volume show {name}"));
        assert_eq!(shown("mirrored")["caps"]["ops_per_second"], 5000);
        assert_eq!(shown("clone")["reserved_bytes"], 4 * MIB);
        assert_eq!(shown("attached")["tenant"], "acme");
        let export = fs::read_to_string(cluster.path("attachment")).unwrap();
        let read = cluster.attach("g0", &export, async |client| {
            client.write(0, vec![16; 512].into()).await?;
            client.read(0, 1024).await
        });
        assert!(read.unwrap() == [[16; 512], [15; 512]].concat());
        assert_outlasts_a_crash_and_a_loss(&cluster);
    }
}

fn assert_outlasts_a_crash_and_a_loss(cluster: &Cluster) {
    cluster.await_redundancy(&[]);
    assert_eq!(cluster.json("scrub --wait")["damaged_pieces"], 0);

    cluster.kill(&["c0", "g0", "g1", "n0", "n1", "n2", "n3", "n4", "n5", "n6", "n7"]);
    cluster.ensure_running();
    cluster.await_redundancy(&[]);
    assert_matches_its_images(cluster);
    cluster.kill(&["n0"]);
    assert_matches_its_images(cluster);
}

#[test]
fn what_the_first_two_releases_wrote_reads_the_same_once_it_has_been_converted() {
    assert_is_converted(&unpack_and_switch_to_version_10(), true);
}

#[test]
fn what_the_first_three_releases_wrote_reads_the_same_once_it_has_been_converted() {
    assert_is_converted(&unpack(10), false);
}

/// Nobody has any volume open, and one is kept as deleted.
fn assert_is_converted(cluster: &Cluster, has_fragile_data: bool) {
    let is_fragile =
        |status: &Value| items(&status["warning_details"]).iter().any(|it| it["code"] == "fragile_data");
    // Gateways would mend some of that at once.
    cluster.run("up --detach c0 n0 n1 n2 n3 n4 n5 n6 n7");
    if has_fragile_data {
        cluster.await_status("status tells of fragile data", is_fragile);
    }
    cluster.run("up --detach");
    finish_upgrade(cluster);
    let is_cold = |extent: &Value| {
        let (_, number) = extent["id"].as_str().unwrap().rsplit_once('.').unwrap();
        ExtentNumber(number.parse().unwrap()).is_cold()
    };
    cluster.await_status("all extents are sorted runs", |status| {
        items(&cluster.json("extents")).iter().all(is_cold)
            && status["unsorted_bytes"] == 0
            && !is_fragile(status)
    });
    cluster.run("down");
    cluster.run("up --detach");
    cluster.run("volume undelete deleted");
    assert_matches_its_images(cluster);
    assert_outlasts_a_crash_and_a_loss(cluster);
}

#[test]
fn what_the_first_two_releases_wrote_is_signed_once_the_cluster_has_credentials() {
    let cluster = unpack_and_switch_to_version_10();
    change_manifest(&cluster, |manifest| manifest["spec"]["tls"] = true.into());
    cluster.run("up --detach c0 n0 n1 n2 n3 n4 n5 n6 n7");
    let has_unsigned_data = |status: &Value| {
        items(&status["warnings"]).iter().any(|warning| warning.to_string().contains("no signatures yet"))
    };
    cluster.await_status("status tells of unsigned data", has_unsigned_data);
    cluster.run("up --detach");
    finish_upgrade(&cluster);
    cluster.await_status("all data is signed", |status| !has_unsigned_data(status));
    cluster.run("volume undelete deleted");
    assert_matches_its_images(&cluster);
    assert!(["g0", "g1"].iter().all(|gateway| !log_of(&cluster, gateway).contains("false slot")));
}

#[test]
fn a_cluster_that_has_skipped_a_release_is_told_which_to_install_and_keeps_its_disks_unchanged() {
    [8, 9].into_iter().for_each(assert_is_turned_away);
}

fn assert_is_turned_away(version: u8) {
    let cluster = unpack(version);
    let disks = || ["slow", "flash"].map(|tier| checksums_under(&cluster.path("cluster/n0").join(tier)));
    let before = disks();
    for name in ["c0", "n0"] {
        // This may return before the process has read anything.
        cluster.command(&format!("up --detach {name}")).output().unwrap();
        eventually("it stops", || !cluster.is_alive(name));
        let log = log_of(&cluster, name);
        assert!(log.contains(&format!("still at version {version}")), "{log}");
        assert!(log.contains(&format!("a release that has version {}", version + 1)), "{log}");
    }
    assert_eq!(disks(), before);
}

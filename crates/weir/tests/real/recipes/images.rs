//! The recipes that need no guest: importing, backing up, and keeping a copy at a second site.

use std::fs;

use weir_core::size::MIB;

use super::{Site, recipe};
use crate::support::{Cluster, items, pattern, spec};

pub const IMPORT: &str = "Importing an image";
pub const FULL_BACKUP: &str = "A full backup";
pub const INCREMENTAL_BACKUP: &str = "An incremental backup";
pub const SECOND_SITE: &str = "A copy at a second site";

#[test]
fn an_image_of_an_odd_size_is_imported_and_what_is_empty_in_it_takes_no_space() {
    let site = Site::start(1);
    let mut image = [pattern("start", 0..MIB), vec![0; 64 << 20], pattern("end", 0..1000)].concat();
    fs::write(site.path("web-1.raw"), &image).unwrap();
    site.run("qemu-img convert -f raw -O qcow2 web-1.raw web-1.qcow2");
    image.resize(image.len().next_multiple_of(512), 0);

    site.run(recipe(IMPORT));
    site.run(&recipe(IMPORT).replace("qcow2", "raw").replace("web-1", "raw").replace("raw.raw", "web-1.raw"));
    for volume in ["web-1", "raw"] {
        assert!(site.contents(volume) == image, "{volume}");
        let map = site.run(&format!(". ~/weir/env; nbdinfo --map --totals \"$(uri {volume})\" | grep data"));
        assert!(map.split_whitespace().next().unwrap().parse::<u64>().unwrap() < 2 * MIB, "{map}");
    }
}

#[test]
fn the_backup_role_makes_a_small_incremental_backup_that_restores_and_brings_a_second_site_up_to_date() {
    let (site, far) = (Site::start(1), Site::start(1));
    let cluster = &site.cluster;
    let send = |file| fs::copy(site.path(file), far.path(file)).unwrap();
    cluster.run("volume create web-1 --size 96MiB --tenant acme");
    cluster.write_pattern("web-1", "first", [0..24 * MIB, 80 * MIB..88 * MIB]);
    let monday = site.contents("web-1");
    site.run(recipe(FULL_BACKUP));
    send("monday.qcow2");
    far.run(&recipe(IMPORT).replace("web-1.qcow2", "monday.qcow2"));
    far.cluster.run("snapshot create web-1@monday");

    let size = 128 * MIB + 1536;
    cluster.run(&format!("volume grow web-1 --size {size}"));
    let scattered = (0..100).map(|n| n * 100_003..n * 100_003 + 700);
    cluster.write_pattern("web-1", "second", scattered.chain([30 * MIB..35 * MIB, 127 * MIB..size]));
    cluster.attach("g0", "web-1", async |client| client.trim(82 * MIB, 2 * MIB as u32).await).unwrap();
    let tuesday = site.contents("web-1");
    site.run(recipe(INCREMENTAL_BACKUP));
    assert!(fs::metadata(site.path("tuesday.qcow2")).unwrap().len() < 8 * MIB);

    cluster.run("snapshot delete web-1@backup-tuesday --yes");
    cluster.run("volume delete web-1 --yes");
    assert!(items(&cluster.json("snapshot list")).is_empty());
    site.run(&recipe(IMPORT).replace("web-1.qcow2", "tuesday.qcow2"));
    assert!(site.contents("web-1") == tuesday);

    send("tuesday.qcow2");
    let out_of_order = recipe(SECOND_SITE).replace("last=monday", "last=sunday");
    far.cluster.run("snapshot create web-1@sunday");
    assert!(!far.command(&out_of_order).output().unwrap().status.success());
    // This is what a run that was interrupted might have left.
    far.cluster.write_pattern("web-1", "stray", [50 * MIB..51 * MIB, 60 * MIB..61 * MIB]);
    far.run(recipe(SECOND_SITE));
    assert!(far.contents("web-1@monday") == monday && far.contents("web-1@tuesday") == tuesday);
}

#[test]
fn no_backup_builds_on_one_that_was_cut_short() {
    let site = Site::start(1);
    let cluster = &site.cluster;
    let fails = |script: &str| !site.command(script).output().unwrap().status.success();
    let (full, tuesday) = (recipe(FULL_BACKUP), recipe(INCREMENTAL_BACKUP));
    let wednesday = tuesday.replace("tuesday", "wednesday").replace("monday", "tuesday");
    // The disk of the backups takes no file of over 2 MiB.
    let cut_short = |script| assert!(fails(&format!("ulimit -f 4096\n{script}")));
    cluster.run("volume create web-1 --size 16MiB");
    cluster.write_pattern("web-1", "first", [0..8 * MIB, 9 * MIB..16 * MIB]);

    cut_short(full);
    assert!(fails(tuesday));
    cluster.run("snapshot delete web-1@backup-monday --yes");
    site.run(full);

    cluster.write_pattern("web-1", "second", [MIB..4 * MIB, 8 * MIB..12 * MIB]);
    cut_short(tuesday);
    assert!(fails(&wednesday));
    cluster.run("snapshot delete web-1@backup-tuesday --yes");
    site.run(tuesday);
    site.run(&wednesday);
    site.run(&recipe(IMPORT).replace("web-1.qcow2", "wednesday.qcow2").replace("web-1", "restored"));
    assert!(site.contents("restored") == site.contents("web-1"));

    // A week later, the old file must not pass for the backup of a new snapshot.
    cluster.write_pattern("web-1", "third", [0..MIB, 15 * MIB..16 * MIB]);
    cut_short(full);
    fs::remove_file(site.path("tuesday.qcow2")).unwrap();
    assert!(fails(tuesday));
}

#[test]
fn without_tls_a_sparse_gibibyte_is_backed_up_and_restored_with_the_settings_that_the_page_gives() {
    let site = Site { cluster: Cluster::start(&spec("gateways = 2", &[512; 4])) };
    let cluster = &site.cluster;
    fs::create_dir_all(site.path("weir")).unwrap();
    site.run(
        "cat > weir/env <<'END'
export WEIR_CLUSTER=s1:7000,s2:7000,s3:7000 WEIR_CLUSTER_NAME=example-east TLS=
image() { echo nbd://localhost:10809/$1; }
uri() { image $1; }
END",
    );
    cluster.run("volume create web-1 --size 1GiB");
    cluster.write_pattern("web-1", "first", [0..24 * MIB, 1000 * MIB..1008 * MIB]);
    cluster.run("snapshot create web-1@sunday");
    cluster.write_pattern("web-1", "undone", [20 * MIB..28 * MIB, 500 * MIB..501 * MIB]);
    cluster.run("snapshot rollback web-1@sunday --yes");
    cluster.run("snapshot delete web-1@sunday --yes");
    site.run(recipe(FULL_BACKUP));
    let scattered = (0..100).map(|n| n * 100_003..n * 100_003 + 700);
    cluster.write_pattern("web-1", "second", scattered.chain([300 * MIB..305 * MIB, 1023 * MIB..1024 * MIB]));
    cluster.attach("g0", "web-1", async |client| client.trim(1002 * MIB, 2 * MIB as u32).await).unwrap();
    let tuesday = cluster.checksums("g0", "web-1");
    site.run(recipe(INCREMENTAL_BACKUP));
    assert!(fs::metadata(site.path("tuesday.qcow2")).unwrap().len() < 8 * MIB);

    cluster.run("snapshot delete web-1@backup-tuesday --yes");
    cluster.run("volume delete web-1 --yes");
    site.run(&recipe(IMPORT).replace("web-1.qcow2", "tuesday.qcow2"));
    assert!(cluster.checksums("g0", "web-1") == tuesday);
}

#[test]
fn an_attachment_under_tls_says_what_to_give_qemu_in_place_of_its_uri() {
    let site = Site::start(1);
    site.cluster.run("volume create web-1 --size 1MiB");
    let printed = site.run(". weir/env; weir volume attach web-1 --gateway h1 2>&1 >/dev/null");
    let volume = site.cluster.json("volume show web-1");
    let export = volume["attachment"]["export"].as_str().unwrap();
    assert!(printed.contains(&format!("the export {export},")), "{printed}");
}

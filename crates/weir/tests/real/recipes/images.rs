//! The recipes that need no guest.

use std::fs;

use weir_core::size::MIB;

use super::{Site, recipe};
use crate::support::pattern;

pub const IMPORT: &str = "Importing an image";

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
fn the_backup_role_takes_two_snapshots_and_lists_what_has_changed_between_them() {
    let site = Site::start(1);
    let as_backup = |script: &str| site.run(&format!("key=nightly; . ~/weir/env; {script}"));
    site.run("cd weir; weir ca issue backup nightly --ca ca --out nightly");
    site.cluster.run("volume create web-1 --size 8MiB --tenant acme");
    as_backup("weir snapshot create web-1@backup-a");
    site.cluster.write_pattern("web-1", "new", [0..4096, MIB..2 * MIB]);
    as_backup("weir snapshot create web-1@backup-b");
    let map =
        as_backup("nbdinfo --map=qemu:dirty-bitmap:backup-a --totals \"$(uri web-1@backup-b)\" | grep dirty");
    assert_eq!(map.split_whitespace().next().unwrap().parse(), Ok(MIB + 4096), "{map}");
    as_backup("weir snapshot delete web-1@backup-a --yes");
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

//! The recipes for a running guest. It writes files throughout, and reads them all from its disk at the end.

use std::fs;

use serde_json::json;
use weir_core::size::MIB;

use super::libvirt::Libvirt;
use super::{Site, recipe};
use crate::support::pattern;

pub const IMPORT: &str = "Importing a running guest's disk";
pub const MIGRATE: &str = "Migrating a guest";
pub const GROW: &str = "Growing a running guest's disk";
pub const MOVE: &str = "Moving a volume to another cell";

#[test]
fn a_running_guests_disk_of_an_odd_size_is_imported_grown_and_moved_to_another_cell() {
    let site = Site::start(2);
    // The guest never writes beyond its file system, so only the copies can bring these bytes along.
    let (start, old) = (32 << 20, pattern("old", 0..MIB + 1536));
    fs::write(site.path("old.raw"), [vec![0; start], old.clone()].concat()).unwrap();
    site.run("/usr/sbin/mke2fs -q -t ext4 -O ^metadata_csum -E nodiscard old.raw 32M");
    let mut libvirt = Libvirt::start(&site, None);

    assert!(libvirt.follow(recipe(IMPORT)));
    libvirt.await_writes();

    assert!(libvirt.follow(&recipe(GROW).replace("+1GiB", "+16MiB")));
    assert_eq!(libvirt.disk_bytes(), (start + old.len()) as u64 + 16 * MIB);
    libvirt.await_writes();

    let other = 1 - site.cluster.json("volume show web-1")["cell"].as_u64().unwrap();
    assert!(libvirt.follow(&recipe(MOVE).replace("--cell 1", &format!("--cell {other}"))));
    assert_eq!(site.cluster.json("volume show web-1")["cell"], other);
    site.cluster.run("volume delete web-1.old --force --purge --yes");
    // It connects again by the name that the volume no longer has.
    site.cluster.run("volume evict web-1 --all");
    libvirt.await_writes();

    libvirt.guest.finish();
    assert!(site.contents("web-1")[start..] == [old, vec![0; 16 << 20]].concat());
}

#[test]
fn a_guest_keeps_its_disk_through_a_migration_that_fails_and_one_that_succeeds() {
    let site = Site::start(1);
    site.cluster.run("volume create web-1 --size 64MiB --tenant acme");
    let attached = site.cluster.json("volume attach web-1 --gateway g0");
    let mut libvirt = Libvirt::start(&site, attached["export"].as_str());

    for (fails, hypervisor) in [(true, "g0"), (false, "g1")] {
        libvirt.fails_migrations = fails;
        assert_eq!(libvirt.follow(recipe(MIGRATE)), !fails);
        assert_eq!(libvirt.hypervisor, hypervisor);
        let volume = site.cluster.json("volume show web-1");
        assert_eq!(
            (&volume["attachment"]["gateway"], &volume["migrations"]),
            (&json!(hypervisor), &json!([]))
        );
        libvirt.await_writes();
    }
    site.cluster.kill(&["g0"]);
    libvirt.guest.finish();
}

//! A shipment ends although its mover is broken or restarted, or its link is slow.

use std::rc::Rc;

use weir_admin::backups::Shipment;
use weir_sim::Machine::{Gateway, Mover};
use weir_sim::Shape;
use weir_sim::backups::{Disk, Site};
use weir_wire::WarningCode;

use super::{MIB, back_up, is_done_within, look_at, start_backup, start_mover, with_disk, write};
use crate::SECOND;
use crate::slow_link::slow_link;

#[test]
fn a_backup_passes_from_a_mover_whose_gateway_is_dead_to_a_sound_one() {
    let (site, disk) = with_disk(2);
    let cluster = &site.cluster;
    cluster.process(Gateway(0)).crash();
    let all_end = (0..3).all(|_| {
        cluster.process(Mover(1)).crash();
        let started = start_backup(&site, &disk.name);
        cluster.world.run_for(15 * SECOND);
        cluster.ensure_running(Mover(1));
        is_done_within(&site, &started, 60 * SECOND)
    });
    assert!(all_end, "a mover without a gateway has kept a backup");
}

/// Returns an instant restore that has fetched nothing. No mover is running.
fn restored_without_mover(movers: usize) -> (Site, Disk, Shipment) {
    let (site, source) = with_disk(movers);
    write(&site, &source, 33 * MIB, 4096);
    let backup = back_up(&site, &source).name;
    (1..movers).for_each(|nth| site.cluster.process(Mover(nth)).crash());
    site.cluster.world.run_for(12 * SECOND);
    let started = site.cluster.wait("a start", site.restore_instantly(&backup, "new")).unwrap();
    site.cluster.process(Mover(0)).crash();
    let disk = Disk::new("new", source.contents.take());
    assert!(!is_read_within(&site, &disk, 1));
    (site, disk, started)
}

fn is_read_within(site: &Site, disk: &Disk, seconds: u32) -> bool {
    let read = disk.check(site.client.host(), 33 * MIB..33 * MIB + 4096);
    site.cluster.world.try_block_on(seconds * SECOND, read).is_some()
}

#[test]
fn an_instant_restore_passes_from_a_mover_that_has_lost_its_mount_to_a_sound_one() {
    let (site, disk, _) = restored_without_mover(1);
    let (cluster, bare) = (&site.cluster, site.cluster.bucket.beneath());
    start_mover(cluster, Rc::new(move |_| Ok(Rc::new(bare.clone()))));
    cluster.world.run_for(15 * SECOND);
    cluster.ensure_running(Mover(0));
    let is_read = is_read_within(&site, &disk, 60);
    assert!(is_read, "a mover without the mount has kept an instant restore");
}

#[test]
fn a_hydrating_guest_goes_on_if_one_of_two_movers_cannot_reach_its_gateway() {
    let (site, disk, started) = restored_without_mover(2);
    let Site { cluster, client } = &site;
    write(&site, &disk, 0, 4096);
    let volume = cluster.wait("a report", client.volume(&"new".into())).unwrap();
    assert_eq!(volume.owner.as_deref(), Some("g1"));
    cluster.partition(Mover(0), Gateway(1));
    cluster.ensure_running(Mover(0));
    cluster.wait_until("a lease", || look_at(&site, &started).mover.as_deref() == Some("m0"));
    cluster.ensure_running(Mover(1));
    let is_read = is_read_within(&site, &disk, 60);
    assert!(is_read, "one dead link has stopped a guest beside a sound mover");
}

#[test]
fn a_restore_goes_on_from_where_it_was_if_its_mover_is_restarted_at_once() {
    const SECTIONS: u64 = 256;
    let site = Site::new(0, Shape { movers: 1, ..Shape::roomy(5) });
    let (Site { cluster, client }, disk) = (&site, site.create("disk", SECTIONS * 16 * MIB));
    (0..SECTIONS).for_each(|nth| write(&site, &disk, nth * 16 * MIB, 4096));
    let restore = Site::restoring(&back_up(&site, &disk).name, "new");
    cluster.bucket.slow_down(SECOND);
    let at_start = cluster.bucket.requests();
    let started = cluster.wait("a start", client.restore_backup(&client.new_request(), restore)).unwrap();
    cluster.wait_until("three quarters", || look_at(&site, &started).done_bytes >= SECTIONS * 12 * MIB);
    assert!(!is_done_within(&site, &started, 3 * SECOND));
    let at_restart = cluster.bucket.requests();
    cluster.restart(Mover(0));
    assert!(is_done_within(&site, &started, 120 * SECOND));
    let (before, after) = (at_restart - at_start, cluster.bucket.requests() - at_restart);
    site.check_holds(&Disk::new("new", disk.contents.take()));
    assert!(after < before / 2, "the restore has begun again: {before} requests, and then {after}");
}

#[test]
fn an_import_of_an_export_ends_on_a_slow_link() {
    let site = Site::new(0, Shape { movers: 1, ..Shape::roomy(5) });
    let (cluster, source) = (&site.cluster, site.create("disk", 6 * MIB));
    (0..6).for_each(|nth| write(&site, &source, nth * MIB, MIB));
    site.take_snapshot(&source, "v1");
    // The disk takes 42 s at this rate.
    let bytes_per_second = 150_000;
    let link = slow_link(cluster, Gateway(0).nbd_address(), bytes_per_second);
    let started = cluster.wait("a start", site.import(&format!("nbd://{link}/disk@v1"), "new")).unwrap();
    let is_done = is_done_within(&site, &started, 200 * SECOND);
    if is_done {
        site.check_holds(&Disk::new("new", source.contents.take()));
    }
    assert!(is_done, "an import over a slow link never ends");
}

#[test]
fn status_says_within_a_minute_that_the_only_mover_cannot_reach_a_hydrating_guest_s_gateway() {
    let (site, disk, _) = restored_without_mover(1);
    let cluster = &site.cluster;
    write(&site, &disk, 0, 4096);
    cluster.partition(Mover(0), Gateway(1));
    cluster.ensure_running(Mover(0));
    cluster.world.run_for(60 * SECOND);
    let status = cluster.status();
    let warning = status.warning(WarningCode::HydrationHeldUp).unwrap();
    assert!(warning.message.contains("cannot reach the volume's gateway"), "{warning:?}");
    cluster.heal();
    assert!(is_read_within(&site, &disk, 20));
}

#[test]
fn a_backup_passes_from_a_mover_whose_gateway_freezes_and_the_next_ones_pass_it_by() {
    let (site, disk) = with_disk(2);
    let cluster = &site.cluster;
    cluster.process(Mover(1)).crash();
    cluster.process(Gateway(0)).pause();
    let started = start_backup(&site, &disk.name);
    cluster.wait_until("a lease", || look_at(&site, &started).mover.as_deref() == Some("m0"));
    cluster.ensure_running(Mover(1));
    assert!(is_done_within(&site, &started, 60 * SECOND));
    for _ in 0..8 {
        cluster.world.run_for(20 * SECOND);
        assert!(is_done_within(&site, &start_backup(&site, &disk.name), 5 * SECOND));
    }
}

#[test]
fn a_command_is_answered_by_the_mover_that_has_the_mount() {
    let (site, disk) = with_disk(1);
    let (Site { cluster, client }, bare) = (&site, site.cluster.bucket.beneath());
    back_up(&site, &disk);
    start_mover(cluster, Rc::new(move |_| Ok(Rc::new(bare.clone()))));
    for _ in 0..8 {
        cluster.world.run_for(61 * SECOND);
        assert_eq!(cluster.wait("a list", client.list_backups(Site::TARGET, None)).unwrap().len(), 1);
    }
}

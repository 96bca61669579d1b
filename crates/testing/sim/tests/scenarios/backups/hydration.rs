//! Volumes that are used while they are being restored or imported.

use std::pin::pin;

use bytes::Bytes;
use futures::future::maybe_done;
use weir_admin::backups::{Restore, Shipment};
use weir_core::CellId;
use weir_nbd::{ClientError, Errno};
use weir_sim::Machine::{self, Controller, Gateway, Mover};
use weir_sim::backups::{Disk, Made, Site};
use weir_sim::{Cluster, Shape};
use weir_wire::{ErrorCode, WarningCode};

use super::{MIB, back_up, paths_with, with_disk, write};
use crate::{MILLISECOND, SECOND, plain_client};

const IMAGE: &str = "file:///vault/disk.raw";

fn restore(site: &Site, source: &Disk, backup: &str, name: &str) -> (Disk, Shipment) {
    let shipment = site.cluster.wait("a start", site.restore_instantly(backup, name)).unwrap();
    (Disk::new(name, source.contents.borrow().clone()), shipment)
}

pub fn end_of(site: &Site, shipment: &Shipment) -> Result<(), ErrorCode> {
    let end = site.client.await_shipments(vec![shipment.clone()], &|_, _| ());
    site.cluster.wait("the end", end).map(drop).map_err(|why| why.code)
}

pub fn await_whole(site: &Site, disk: &Disk) {
    let report = || {
        site.cluster.wait("a report", site.surely(async |_| site.client.volume(&(&disk.name).into()).await))
    };
    site.cluster.wait_until("the volume to be whole", || !report().unwrap().hydrating);
    site.check_holds(disk);
}

pub fn read(site: &Site, volume: &str, offset: u64) -> Result<Bytes, Errno> {
    match site.cluster.wait("a read", plain_client(&site.cluster, 1, volume).read(offset, 4096)) {
        Err(ClientError::Failed { errno, .. }) => Err(errno),
        outcome => Ok(outcome.unwrap()),
    }
}

fn use_in_first_sections(site: &Site, disk: &Disk, requests: usize) {
    let (host, mut rng) = (site.client.host(), site.client.host().rng());
    (0..requests).for_each(|_| site.cluster.wait("a request", disk.use_below(host, &mut rng, 32 * MIB)));
}

/// The volume stays unfinished, since the bucket lacks its last section. Returns that object too.
fn unfinished(site: &Site, source: &Disk) -> (Disk, Shipment, (String, Bytes)) {
    let (disk, (_, shipment), object) = unfinished_with_backup(site, source);
    (disk, shipment, object)
}

fn unfinished_with_backup(site: &Site, source: &Disk) -> (Disk, (Made, Shipment), (String, Bytes)) {
    write(site, source, 33 * MIB, 8192);
    let made = back_up(site, source);
    let path = paths_with(site, "/2-").remove(0);
    let pack = site.cluster.bucket.objects()[&path].clone();
    site.cluster.bucket.tamper(&path, None);
    let (disk, shipment) = restore(site, source, &made.name, "new");
    assert_eq!(end_of(site, &shipment), Err(ErrorCode::BackupDamaged));
    (disk, (made, shipment), (path, pack))
}

#[test]
fn a_guest_reads_the_end_of_a_large_volume_long_before_that_is_whole() {
    let site = Site::new(0, Shape { movers: 1, ..Shape::of_mebibytes(&[512; 5]) });
    let (cluster, host, source) = (&site.cluster, site.client.host(), site.create("disk", 1 << 40));
    let places = Vec::from_iter((0..2048).map(|nth| nth << 29));
    places.iter().for_each(|&at| write(&site, &source, at, 4096));
    let (disk, shipment) = restore(&site, &source, &back_up(&site, &source).name, "new");
    let (began, last) = (host.now(), places[2047]);
    cluster.wait("a read", disk.check(host, last - 100..last + 5000));
    assert!(host.now() - began < SECOND / 4, "{:?}", host.now() - began);
    assert!(cluster.wait("a look", site.client.shipment(shipment.id)).unwrap().done_bytes < last / 2);
    end_of(&site, &shipment).unwrap();
    cluster.process(Mover(0)).crash();
    site.check_holds(&disk);
}

#[test]
fn nothing_that_a_guest_has_written_or_trimmed_is_covered_by_the_source_whoever_takes_over() {
    let (site, source) = with_disk(1);
    (0..8).for_each(|nth| write(&site, &source, nth * 4 * MIB, MIB / 4));
    let (disk, _, (path, pack)) = unfinished(&site, &source);
    let (cluster, host) = (&site.cluster, site.client.host());
    for machine in [Gateway(1), Mover(0), Controller(0), Gateway(1)] {
        use_in_first_sections(&site, &disk, 60);
        let range = 4 * MIB + 512..13 * MIB - 512;
        cluster
            .wait("a trim", disk.write(host, range.clone(), vec![0; 9 * MIB as usize - 1024].into(), true));
        cluster.restart(machine);
        cluster.wait("a read", disk.check(host, 0..32 * MIB));
    }
    cluster.bucket.tamper(&path, Some(pack));
    await_whole(&site, &disk);
    assert!(!cluster.status().warns(WarningCode::HydrationHeldUp));
}

#[test]
fn it_ends_whenever_a_mover_a_gateway_or_a_controller_dies() {
    let (site, source) = with_disk(1);
    let (host, backup) = (site.client.host(), back_up(&site, &source).name);
    let strike = |machine: Machine, step: u32| {
        let (disk, shipment) = restore(&site, &source, &backup, &format!("{machine}-{step}"));
        let guest = async {
            for _ in 0..8 {
                disk.use_somewhere(host, &mut host.rng()).await;
            }
        };
        let end = site.client.await_shipments(vec![shipment], &|_, _| ());
        let mut work = pin!(futures::future::join(guest, end));
        let was_struck = site.cluster.world.try_block_on(step * 23 * MILLISECOND, &mut work).is_none();
        if was_struck {
            site.cluster.restart(machine);
            site.cluster.wait("the end", work).1.unwrap();
        }
        disk.disconnect();
        site.check_holds(&disk);
        site.cluster
            .wait("a deletion", site.client.ensure_deleted(&(&disk.name).into(), false, true, true))
            .unwrap();
        was_struck
    };
    for machine in [Mover(0), Gateway(0), Gateway(1), Controller(0)] {
        assert!((3..200).contains(&(0..200).take_while(|&step| strike(machine, step)).count()), "{machine}");
    }
}

#[test]
fn any_harm_to_any_object_gives_errors_and_never_zeros_until_it_is_mended() {
    let (site, source) = with_disk(1);
    [0, 16 * MIB, 33 * MIB].into_iter().for_each(|at| write(&site, &source, at, 8192));
    let (cluster, backup) = (&site.cluster, back_up(&site, &source).name);
    let objects = cluster.bucket.objects();
    for (nth, (path, object)) in objects.iter().filter(|(path, _)| path.starts_with("families/")).enumerate()
    {
        let flipped =
            |at| Bytes::from_iter(object.iter().enumerate().map(|(i, byte)| byte ^ u8::from(i == at)));
        let foreign = objects.values().find(|other| *other != object).cloned();
        let harms =
            [Some(flipped(0)), Some(flipped(object.len() - 1)), None, Some(object.slice(..40)), foreign];
        for (kind, harm) in harms.into_iter().enumerate() {
            cluster.bucket.tamper(path, harm);
            let name = format!("damaged-{nth}-{kind}");
            // Without its table a backup cannot be pinned, so no guest gets a volume.
            if path.contains("/tables/") {
                let refusal = cluster.wait("a start", site.restore_instantly(&backup, &name)).unwrap_err();
                assert_eq!(refusal.code, ErrorCode::BackupDamaged);
                assert!(cluster.wait("a report", site.client.volume(&(&name).into())).is_err());
                cluster.bucket.tamper(path, Some(object.clone()));
                await_whole(&site, &restore(&site, &source, &backup, &name).0);
                continue;
            }
            let (disk, shipment) = restore(&site, &source, &backup, &name);
            assert_eq!(end_of(&site, &shipment), Err(ErrorCode::BackupDamaged), "{path}");
            assert!(cluster.status().warns(WarningCode::HydrationHeldUp));
            let stored = source.contents.borrow().stored();
            let reads = stored
                .iter()
                .map(|(offset, data)| read(&site, &disk.name, *offset).map(|it| assert_eq!(it, data)));
            assert!(Vec::from_iter(reads).contains(&Err(Errno::Io)), "{path}");
            cluster.bucket.tamper(path, Some(object.clone()));
            await_whole(&site, &disk);
        }
    }
}

#[test]
fn a_volume_is_whole_once_its_guest_has_trimmed_all_that_the_backup_has_lost() {
    let (site, source) = with_disk(1);
    let (Site { cluster, client }, (disk, shipment, _)) = (&site, unfinished(&site, &source));
    assert_eq!(read(&site, "new", 33 * MIB), Err(Errno::Io));
    let guest = plain_client(cluster, 1, "new");
    cluster.wait("a write", guest.write(33 * MIB, vec![1; 512].into())).unwrap();
    assert_eq!(cluster.wait("a read", guest.read(33 * MIB, 512)).unwrap(), [1; 512][..]);
    assert!(cluster.wait("a read", guest.read(33 * MIB, 1024)).is_err());
    assert!(cluster.wait("a status", guest.status(0, 40 << 20)).unwrap().iter().all(|it| it.allocated));
    drop(guest);
    let take = weir_admin::snapshots::Take {
        names: vec!["new@a".into()],
        volumes: Vec::new(),
        together: false,
        unix_seconds: 0,
    };
    let refusal = cluster.wait("a snapshot", client.take_snapshots(&client.new_request(), take)).unwrap_err();
    assert!(refusal.message.contains("hydrating"), "{refusal}");
    assert_eq!(
        cluster.wait("a cancellation", client.cancel_shipment(shipment.id)).unwrap_err().code,
        ErrorCode::VolumeInUse
    );

    let zeros = vec![0; 8 * MIB as usize + 512].into();
    cluster.wait("a trim", disk.write(client.host(), 32 * MIB..40 * MIB + 512, zeros, true));
    await_whole(&site, &disk);
}

#[test]
fn a_write_just_past_the_source_s_end_keeps_the_start_of_its_block() {
    let (site, source) = with_disk(1);
    write(&site, &source, 40 * MIB, 512);
    let (disk, _) = restore(&site, &source, &back_up(&site, &source).name, "new");
    let (cluster, host) = (&site.cluster, site.client.host());
    cluster.process(Mover(0)).crash();
    site.grow(&disk, 1024);
    cluster.wait("a write", disk.write(host, 40 * MIB + 1024..40 * MIB + 1536, vec![7; 512].into(), false));
    let mut waiting = pin!(disk.check(host, 40 * MIB..40 * MIB + 1536));
    assert!(cluster.world.try_block_on(10 * SECOND, &mut waiting).is_none());
    cluster.heal();
    cluster.wait("a read", waiting);
    await_whole(&site, &disk);
}

#[test]
fn a_backup_that_another_cell_deletes_keeps_its_packs_until_the_volume_is_whole() {
    let site = Site::new(0, Shape { cells: 2, movers: 1, ..Shape::roomy(8) });
    let (Site { cluster, client }, source) =
        (&site, site.create_in(Some(CellId(0)), "disk", 40 * MIB, false));
    [0, 16 * MIB, 33 * MIB].into_iter().for_each(|at| write(&site, &source, at, 8192));
    let (made, path) = (back_up(&site, &source), paths_with(&site, "/2-").remove(0));
    let pack = cluster.bucket.objects()[&path].clone();
    cluster.bucket.tamper(&path, Some(pack.slice(1..)));
    let restore = Restore { is_instant: true, cell: Some(CellId(1)), ..Site::restoring(&made.name, "new") };
    let shipment = cluster.wait("a start", client.restore_backup(&client.new_request(), restore)).unwrap();
    assert_eq!(end_of(&site, &shipment), Err(ErrorCode::BackupDamaged));

    cluster.wait("a deletion", site.delete(&made));
    assert!(site.listed().is_empty() && paths_with(&site, "/packs/").len() == 3);
    cluster.bucket.tamper(&path, Some(pack));
    cluster.restart(Mover(0));
    await_whole(&site, &Disk::new("new", source.contents.borrow().clone()));
    cluster.wait_until("the packs to go", || {
        ["/packs/", "/pins/"].iter().all(|it| paths_with(&site, it).is_empty())
    });
}

#[test]
fn a_restore_that_meets_another_cell_s_deletion_leaves_a_whole_volume_or_none() {
    let site = Site::new(0, Shape { cells: 2, movers: 2, ..Shape::roomy(8) });
    let (Site { cluster, client }, source) =
        (&site, site.create_in(Some(CellId(0)), "disk", 40 * MIB, false));
    [0, 33 * MIB].into_iter().for_each(|at| write(&site, &source, at, 8192));
    let race = |step: u32| {
        let (made, name) = (back_up(&site, &source), format!("new-{step}"));
        cluster.process(Mover(1)).crash();
        let restore =
            Restore { is_instant: true, cell: Some(CellId(1)), ..Site::restoring(&made.name, &name) };
        let mut start =
            pin!(maybe_done(site.surely(async |it| client.restore_backup(it, restore.clone()).await)));
        let meanwhile = futures::future::join(&mut start, client.host().sleep(SECOND));
        cluster.world.try_block_on(step * 7 * MILLISECOND, meanwhile);
        cluster.process(Mover(0)).crash();
        cluster.restart(Mover(1));
        cluster.wait("a deletion", futures::future::join(&mut start, site.delete(&made)));
        cluster.heal();
        let outcome = start.take_output().unwrap();
        match &outcome {
            Ok(shipment) => {
                let disk = Disk::new(&name, source.contents.borrow().clone());
                write(&site, &disk, 4096, 4096);
                assert_eq!(end_of(&site, shipment), Ok(()), "{name}");
                site.check_holds(&disk);
            }
            Err(why) => {
                assert_eq!(why.code, ErrorCode::NoSuchBackup);
                assert!(cluster.wait("a report", client.volume(&(&name).into())).is_err());
            }
        }
        cluster.wait_until("the packs to go", || {
            ["/packs/", "/pins/"].iter().all(|it| paths_with(&site, it).is_empty())
        });
        outcome.is_ok()
    };
    let outcomes = Vec::from_iter((0..24).map(race));
    assert!(outcomes.contains(&true) && outcomes.contains(&false), "{outcomes:?}");
}

#[test]
fn a_command_that_is_paused_until_its_restore_has_been_given_up_makes_no_volume() {
    let (site, source) = with_disk(1);
    let (Site { cluster, client }, backup) = (&site, back_up(&site, &source).name);
    let shipments = || cluster.wait("a list", client.list_shipments()).unwrap();
    let mut restore = pin!(site.restore_instantly(&backup, "new"));
    while paths_with(&site, "/pins/").is_empty() {
        assert!(cluster.world.try_block_on(MILLISECOND / 10, &mut restore).is_none());
    }
    let started = shipments().into_iter().find(|it| it.volume.as_deref() == Some("new")).unwrap();
    cluster.world.run_for(SECOND);
    cluster.wait("a cancellation", client.cancel_shipment(started.id)).unwrap();
    cluster.wait("the restore", restore).unwrap_err();
    assert_eq!(cluster.volumes().len(), 1);
    cluster.wait_until("the pin to go", || paths_with(&site, "/pins/").is_empty());
}

#[test]
fn a_read_waits_for_a_mover_and_needs_no_controller() {
    let (site, source) = with_disk(1);
    let (cluster, host, (disk, ..)) = (&site.cluster, site.client.host(), unfinished(&site, &source));
    write(&site, &disk, 0, 4096);
    cluster.process(Mover(0)).crash();
    let mut waiting = pin!(disk.check(host, 7 * MIB..8 * MIB));
    assert!(cluster.world.try_block_on(15 * SECOND, &mut waiting).is_none());
    assert!(cluster.status().warns(WarningCode::HydrationHeldUp));
    cluster.heal();
    cluster.wait("a read", waiting);
    cluster.process(Controller(0)).crash();
    cluster.world.run_for(40 * SECOND);
    assert!(cluster.world.try_block_on(5 * SECOND, disk.check(host, 0..32 * MIB)).is_some());
}

#[test]
fn a_cell_that_has_no_room_for_the_source_still_serves_all_of_it() {
    let site = Site::new(0, Shape { movers: 1, ..Shape::of_mebibytes(&[32; 5]) });
    let (cluster, host, mut image) = (&site.cluster, site.client.host(), vec![0; 64 << 20]);
    rand::RngCore::fill_bytes(&mut host.rng(), &mut image);
    cluster.bucket.tamper("disk.raw", Some(image.clone().into()));
    let shipment = cluster.wait("a start", site.import(IMAGE, "new")).unwrap();
    assert_eq!(end_of(&site, &shipment), Err(ErrorCode::NoSpace));
    for at in (512..63 << 20).step_by(3 << 20) {
        assert_eq!(read(&site, "new", at as u64).unwrap(), image[at..at + 4096]);
    }
    // Each chunk is asked for again while the cell is still refusing it.
    let guest = plain_client(cluster, 1, "new");
    for at in (48 << 20..64 << 20).step_by(64 << 10) {
        assert_eq!(cluster.wait("a read", guest.read(at as u64, 4096)).unwrap(), image[at..at + 4096]);
    }
}

#[test]
fn a_deleted_volume_keeps_its_backup_until_its_purge_and_goes_on_if_it_is_brought_back() {
    let site = Site::new(0, Shape { movers: 1, keep_deleted: 86400 * SECOND, ..Shape::roomy(5) });
    let (Site { cluster, client }, source) = (&site, site.create("disk", 40 * MIB));
    site.scribble(&source, 20);
    let made = back_up(&site, &source);
    let delete = |name: &str| {
        let (disk, shipment) = restore(&site, &source, &made.name, name);
        cluster.process(Mover(0)).crash();
        write(&site, &disk, 4096, 4096);
        disk.disconnect();
        cluster.wait("a deletion", client.ensure_deleted(&name.into(), false, true, false)).unwrap();
        cluster.heal();
        assert_eq!(end_of(&site, &shipment), Err(ErrorCode::VolumeChanged));
        (disk, shipment)
    };
    let ((disk, shipment), _) = (delete("kept"), delete("purged"));
    cluster.restart(Controller(0));
    cluster.wait("a deletion", site.delete(&made));
    cluster.world.run_for(400 * SECOND);
    assert_eq!(paths_with(&site, "/pins/").len(), 2);
    let status = cluster.status();
    assert!(!status.warns(WarningCode::ShipmentStalled) && !status.warns(WarningCode::HydrationHeldUp));
    let refusal = cluster.wait("a cancellation", client.cancel_shipment(shipment.id)).unwrap_err();
    assert_eq!(refusal.code, ErrorCode::VolumeInUse);

    let undelete = weir_admin::volumes::Undelete { name: "kept".into(), id: None, new_name: None };
    cluster.wait("an undeletion", client.undelete_volume(&client.new_request(), undelete)).unwrap();
    cluster.wait("a read", disk.check(client.host(), 0..8 * MIB));
    await_whole(&site, &disk);
    let deleted = cluster.wait("a list", client.list_deleted(&[])).unwrap().items;
    cluster.wait("a purge", client.purge_volumes(&deleted)).unwrap();
    cluster.wait_until("the packs to go", || paths_with(&site, "/packs/").is_empty());
}

#[test]
fn an_instant_restore_goes_on_from_another_target_that_has_its_backup() {
    let (site, source) = with_disk(1);
    let (Site { cluster, client }, other) = (&site, back_up(&site, &source).name);
    let (disk, shipment, (path, pack)) = unfinished(&site, &source);
    let moved = weir_commands::shipments::Target { name: "moved".into(), ..Site::target() };
    cluster.wait("a target", client.add_target(moved)).unwrap();
    let again = |backup| cluster.wait("a source", client.restore_again(&"new".into(), "moved", backup));
    assert_eq!(again(&other).unwrap_err().code, ErrorCode::WrongSource);
    cluster.bucket.tamper(&path, Some(pack));
    assert_eq!(again(&shipment.name).unwrap().target, "moved");
    await_whole(&site, &disk);
    cluster.wait_until("the pin to go", || paths_with(&site, "/pins/").is_empty());
}

#[test]
fn an_instant_restore_is_not_sent_to_a_copy_that_cannot_protect_its_backup() {
    let (site @ Site { cluster, client }, source) = &with_disk(1);
    let (_, shipment, _) = unfinished(site, source);
    let copy = weir_commands::shipments::Target { name: "copy".into(), ..Site::target() };
    cluster.wait("a target", client.add_target(copy)).unwrap();
    paths_with(site, "/pins/").iter().for_each(|it| cluster.bucket.tamper(it, None));
    cluster.bucket.set_faults(weir_world::BucketFaults { is_read_only: true, ..Default::default() });
    let outcome = cluster.wait("a source", client.restore_again(&"new".into(), "copy", &shipment.name));
    assert_eq!(outcome.unwrap_err().code, ErrorCode::BucketUnavailable);
    assert_eq!(super::look_at(site, &shipment).target, Site::TARGET);
}

#[test]
fn status_warns_of_damage_as_soon_as_a_guest_has_met_it() {
    let site = Site::new(0, Shape { movers: 1, ..Shape::of_mebibytes(&[512; 5]) });
    let (cluster, source) = (&site.cluster, site.create("disk", 1 << 40));
    (0..2048).for_each(|nth| write(&site, &source, nth << 29, 4096));
    let backup = back_up(&site, &source).name;
    cluster.bucket.tamper(&paths_with(&site, &format!("/{}-", 2047 * 32)).remove(0), None);
    let (_, shipment) = restore(&site, &source, &backup, "new");
    assert_eq!(read(&site, "new", 2047 << 29), Err(Errno::Io));
    assert_eq!(end_of(&site, &shipment), Err(ErrorCode::BackupDamaged));
    assert!(cluster.status().warns(WarningCode::HydrationHeldUp));
    assert!(cluster.wait("a look", site.client.shipment(shipment.id)).unwrap().done_bytes < 1 << 39);
}

#[test]
fn a_write_of_one_sector_needs_no_mover() {
    let (site, source) = with_disk(1);
    write(&site, &source, 39 * MIB, 4096);
    let (disk, _) = restore(&site, &source, &back_up(&site, &source).name, "new");
    site.cluster.process(Mover(0)).crash();
    let sector = disk.write(site.client.host(), 39 * MIB..39 * MIB + 512, vec![7; 512].into(), false);
    assert!(site.cluster.world.try_block_on(10 * SECOND, sector).is_some(), "the write waits for a mover");
    let (cluster, host) = (&site.cluster, site.client.host());
    cluster.wait("a read of that sector", disk.check(host, 39 * MIB..39 * MIB + 512));
    // An idle volume fills out its blocks, and a new owner reads them from its log.
    cluster.world.run_for(10 * SECOND);
    cluster.restart(Gateway(1));
    let mut block = pin!(disk.check(host, 39 * MIB..39 * MIB + 4096));
    assert!(cluster.world.try_block_on(15 * SECOND, &mut block).is_none());
    cluster.heal();
    cluster.wait("a read of its block", block);
    await_whole(&site, &disk);
}

#[test]
fn sectors_beyond_the_room_for_fragments_wait_for_a_mover_and_keep_the_rest_of_their_blocks() {
    let (site, source) = with_disk(1);
    (32..36).for_each(|nth| write(&site, &source, nth * MIB, MIB));
    let (disk, _) = restore(&site, &source, &back_up(&site, &source).name, "new");
    let (cluster, host) = (&site.cluster, site.client.host());
    cluster.process(Mover(0)).crash();
    let mut writes = pin!(async {
        for at in (32 * MIB + 512..36 * MIB).step_by(4096) {
            disk.write(host, at..at + 1024, vec![7; 1024].into(), false).await;
        }
    });
    assert!(cluster.world.try_block_on(15 * SECOND, &mut writes).is_none());
    cluster.heal();
    cluster.wait("the writes", writes);
    await_whole(&site, &disk);
}

#[test]
fn until_the_upgrade_is_finished_a_write_of_one_sector_waits_for_the_rest_of_its_block() {
    let site = Site::without_target(Cluster::at_last_version(0, Shape { movers: 1, ..Shape::roomy(5) }));
    let (cluster, source) = (&site.cluster, site.create("disk", 40 * MIB));
    cluster.wait("a target", site.client.add_target(Site::target())).unwrap();
    write(&site, &source, 39 * MIB, 4096);
    let (disk, _) = restore(&site, &source, &back_up(&site, &source).name, "new");
    cluster.process(Mover(0)).crash();
    let mut sector =
        pin!(disk.write(site.client.host(), 39 * MIB..39 * MIB + 512, vec![7; 512].into(), false));
    assert!(cluster.world.try_block_on(5 * SECOND, &mut sector).is_none());
    cluster.heal();
    cluster.wait("a write", sector);
    await_whole(&site, &disk);
}

#[test]
fn a_source_that_could_change_or_is_no_raw_disk_is_refused_and_leaves_no_volume() {
    let (site, _) = with_disk(1);
    site.cluster.bucket.tamper("disk.qcow2", Some(b"QFI\xfb\0\0\0\x03 and so on"[..].into()));
    let gateway = Gateway(0).nbd_address();
    for (url, code, words) in [
        (IMAGE.into(), ErrorCode::WrongSource, "missing"),
        ("file:///vault/disk.qcow2".into(), ErrorCode::WrongSource, "qcow2 image"),
        (format!("nbd://{gateway}/disk"), ErrorCode::WrongSource, "read-only"),
        (format!("nbd://{gateway}/none"), ErrorCode::WrongSource, "no volume named"),
        ("disk.raw".into(), ErrorCode::InvalidRequest, "nbd://"),
    ] {
        let why = site.cluster.wait("a start", site.import(&url, "new")).unwrap_err();
        assert!(why.code == code && why.message.contains(words), "{url}: {why}");
    }
    assert_eq!(site.cluster.volumes().len(), 1);
}

#[test]
#[should_panic(expected = "what had been fetched gives errors")]
fn a_volume_whose_hydration_is_forgotten_with_the_metadata_outlasts_its_backup() {
    let (site, source) = with_disk(1);
    let (Site { cluster, client }, (disk, (made, _), (path, pack))) =
        (&site, unfinished_with_backup(&site, &source));
    let store = cluster.stores[0].image();
    // The rest goes to an extent that the image does not know.
    cluster.close_volumes();
    cluster.bucket.tamper(&path, Some(pack));
    cluster.restart(Mover(0));
    await_whole(&site, &disk);
    cluster.world.run_for(30 * SECOND);
    cluster.wait("a deletion", site.delete(&made));
    cluster.wait_until("the packs to go", || paths_with(&site, "/packs/").is_empty());

    cluster.black_out();
    cluster.stores[0].replace(store);
    cluster.restore_cell_from_itself(0);
    cluster.heal();
    cluster.world.run_for(30 * SECOND);
    let volume = cluster.wait("a report", client.volume(&"new".into())).unwrap();
    cluster.wait("an acceptance", client.accept_loss(&client.new_request(), &volume)).unwrap();
    read(&site, "new", 33 * MIB).expect("what had been fetched gives errors");
}

#[test]
fn after_a_restore_of_the_metadata_the_source_fills_whatever_has_been_lost() {
    let (site, source) = with_disk(1);
    let (Site { cluster, client }, (disk, _, (path, pack))) = (&site, unfinished(&site, &source));
    cluster.world.run_for(5 * SECOND);
    cluster.black_out();
    cluster.restore_cell_from_itself(0);
    cluster.bucket.tamper(&path, Some(pack));
    cluster.heal();
    cluster.world.run_for(30 * SECOND);
    let volume = cluster.wait("a report", client.volume(&"new".into())).unwrap();
    let requests = cluster.bucket.requests();
    cluster.wait("an acceptance", client.accept_loss(&client.new_request(), &volume)).unwrap();
    await_whole(&site, &disk);
    assert!(volume.hydrating && cluster.bucket.requests() >= requests + 3);
}

#[test]
fn a_guest_reads_on_after_its_target_has_failed_during_an_outage_of_the_controllers() {
    let (site, source) = with_disk(1);
    let (cluster, host, (disk, _, (path, pack))) =
        (&site.cluster, site.client.host(), unfinished(&site, &source));
    write(&site, &disk, 0, 4096);
    cluster.world.run_for(2 * SECOND);
    cluster.process(Controller(0)).crash();
    cluster.bucket.fail(1.0);
    cluster.world.run_for(30 * SECOND);
    cluster.bucket.tamper(&path, Some(pack));
    cluster.bucket.fail(0.0);
    assert!(cluster.world.try_block_on(19 * SECOND, disk.check(host, 33 * MIB..34 * MIB)).is_some());
}

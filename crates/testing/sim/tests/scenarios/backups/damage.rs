//! Objects that are damaged, missing or another's.

use bytes::Bytes;
use weir_admin::backups::Restore;
use weir_admin::snapshots::Take;
use weir_commands::shipments::{BackupKey, Target};
use weir_commands::volumes::AttachMode;
use weir_core::CellId;
use weir_host::bucket::Address;
use weir_sim::Shape;
use weir_sim::backups::{Contents, Site};
use weir_wire::{ErrorCode, WarningCode};
use weir_world::BucketFaults;

use super::{MIB, back_up, paths_with, with_disk, write};
use crate::SECOND;

fn verify(site: &Site, name: &str) -> Result<(), ErrorCode> {
    site.cluster.wait("a verification", site.try_verify(name)).map(drop).map_err(|why| why.code)
}

#[test]
fn any_harm_to_any_object_of_a_backup_gives_an_error() {
    let (site, disk) = with_disk(1);
    let (cluster, made) = (&site.cluster, back_up(&site, &disk));
    let mut objects = cluster.bucket.objects();
    objects.retain(|path, _| path.starts_with("backups/") || path.starts_with("families/"));
    assert!(objects.len() >= 5);
    for (nth, (path, object)) in objects.iter().enumerate() {
        let flipped =
            |at: usize| Bytes::from_iter(object.iter().enumerate().map(|(i, byte)| byte ^ u8::from(i == at)));
        let foreign = objects.values().find(|other| *other != object).cloned();
        let harms = [0, object.len() - 1].map(|at| Some(flipped(at)));
        let harms = harms.into_iter().chain([None, Some(object.slice(..object.len() - 1)), foreign]);
        for (kind, harm) in harms.enumerate() {
            let is_unlisted = harm.is_none() && path.starts_with("backups/");
            let expected = if is_unlisted { ErrorCode::NoSuchBackup } else { ErrorCode::BackupDamaged };
            cluster.bucket.tamper(path, harm);
            assert_eq!(verify(&site, &made.name), Err(expected), "{path}");
            let volume = format!("damaged-{nth}-{kind}");
            assert_eq!(
                cluster.wait("a restore", site.try_restore(&made.name, &volume)).unwrap_err().code,
                expected
            );
            assert!(cluster.wait("a handshake", Contents::of(site.client.host(), &volume)).is_err());
        }
        cluster.bucket.tamper(path, Some(object.clone()));
    }
    assert_eq!(verify(&site, &made.name), Ok(()));
}

#[test]
fn a_volume_whose_restore_has_failed_can_only_be_deleted() {
    let (site, disk) = with_disk(1);
    let (Site { cluster, client }, made) = (&site, back_up(&site, &disk));
    cluster.bucket.tamper(&paths_with(&site, "/2-")[0], None);
    cluster.wait("a restore", site.try_restore(&made.name, "half")).unwrap_err();
    cluster.restart(weir_sim::Machine::Controller(0));

    let (half, request) = ("half".into(), client.new_request());
    assert!(cluster.wait("a report", client.volume(&half)).unwrap().closed_for.is_some());
    assert!(cluster.status().warns(WarningCode::RestoreFailed));
    let take = Take { names: vec!["half@now".into()], volumes: Vec::new(), together: false, unix_seconds: 0 };
    for refusal in [
        cluster.wait("a snapshot", client.take_snapshots(&request, take)).map(drop),
        cluster
            .wait(
                "an attachment",
                client.attach(&request, crate::commands::attaching(&half, "vm", AttachMode::Force)),
            )
            .map(drop),
        cluster.wait("a backup", site.try_back_up("half")).map(drop),
    ] {
        assert_eq!(refusal.unwrap_err().code, ErrorCode::VolumeClosed);
    }
    let refused = cluster.wait("a handshake", Contents::of(client.host(), "half")).err().unwrap();
    assert!(refused.to_string().contains("restore"), "{refused}");
    cluster.wait("a deletion", client.ensure_deleted(&half, false, false, false)).unwrap();
    assert!(!cluster.status().warns(WarningCode::RestoreFailed));
}

#[test]
fn a_restore_leaves_a_volume_that_has_the_name_as_it_is() {
    let (site, disk) = with_disk(1);
    let (cluster, made) = (&site.cluster, back_up(&site, &disk));
    site.scribble(&disk, 5);
    assert_eq!(
        cluster.wait("a restore", site.try_restore(&made.name, "disk")).unwrap_err().code,
        ErrorCode::NameTaken
    );
    assert!(
        cluster.wait("a read", Contents::of(site.client.host(), "disk")).unwrap() == *disk.contents.borrow()
    );
    assert_eq!(cluster.status().backups.get().unwrap().shipments, 0);
}

#[test]
fn the_next_backup_does_without_a_pack_or_a_table_that_is_missing() {
    let (site, disk) = with_disk(1);
    for part in ["/1-", "/tables/"] {
        back_up(&site, &disk);
        paths_with(&site, part).iter().for_each(|path| site.cluster.bucket.tamper(path, None));
        site.check(&back_up(&site, &disk));
    }
}

#[test]
fn later_backups_find_and_replace_a_pack_that_has_rotted() {
    let (site, disk) = with_disk(1);
    back_up(&site, &disk);
    let path = &paths_with(&site, "/1-")[0];
    site.cluster
        .bucket
        .tamper(path, Some(site.cluster.bucket.objects()[path].iter().map(|byte| !byte).collect()));
    site.check(&(0..32).map(|_| back_up(&site, &disk)).last().unwrap());
}

#[test]
fn a_deletion_frees_nothing_while_it_cannot_read_what_another_backup_needs() {
    let (site, disk) = with_disk(1);
    let (cluster, first) = (&site.cluster, back_up(&site, &disk));
    let own = paths_with(&site, "/tables/");
    write(&site, &disk, MIB, 4096);
    let second = back_up(&site, &disk);
    let path = paths_with(&site, "/tables/").into_iter().find(|it| !own.contains(it)).unwrap();
    let table = cluster.bucket.objects()[&path].clone();
    cluster.bucket.tamper(&path, Some(table.slice(1..)));
    let deletion =
        site.ship(async |request| site.client.delete_backup(request, Site::TARGET, &first.name).await);
    assert_eq!(cluster.wait("a deletion", deletion).unwrap_err().code, ErrorCode::BackupDamaged);
    cluster.bucket.tamper(&path, Some(table));
    site.check(&second);
}

#[test]
fn another_key_or_a_bucket_that_has_lost_its_label_is_refused() {
    let (site, disk) = with_disk(1);
    let Site { cluster, client } = &site;
    back_up(&site, &disk);
    // The simulator's bucket is at every address, and the cell does not know this one.
    let address = Address::Folder("/same".into());
    let guess = Target { name: "guess".into(), address, key: BackupKey([8; 32]), ..Site::target() };
    let add = || cluster.wait("a target", client.add_target(guess.clone())).unwrap_err().code;
    assert_eq!(add(), ErrorCode::WrongBucket);
    cluster.bucket.tamper("weir", None);
    assert_eq!(add(), ErrorCode::WrongBucket);
    assert_eq!(
        cluster.wait("a list", client.list_backups(Site::TARGET, None)).unwrap_err().code,
        ErrorCode::BucketUnavailable
    );
}

fn rot(site: &Site, part: &str) {
    let (bucket, path) = (&site.cluster.bucket, &paths_with(site, part)[0]);
    bucket.tamper(path, Some(bucket.objects()[path].iter().map(|byte| !byte).collect()));
}

#[test]
fn damage_that_has_been_seen_is_inherited_by_no_volume_and_status_warns_until_there_is_a_sound_backup() {
    let (site, disk) = with_disk(1);
    [0, 16 * MIB, 33 * MIB].into_iter().for_each(|at| write(&site, &disk, at, 8192));
    let (cluster, clone) = (&site.cluster, site.clones_of(&disk, &["clone"]).remove(0));
    let first = back_up(&site, &disk);
    back_up(&site, &clone);
    rot(&site, "/1-");
    assert_eq!(verify(&site, &first.name), Err(ErrorCode::BackupDamaged));
    // Nobody sees this one, but where one pack has rotted, others may have.
    rot(&site, "/2-");
    cluster.restart(weir_sim::Machine::Controller(0));
    cluster.world.run_for(4000 * SECOND);

    let packs = paths_with(&site, "/packs/").len();
    site.check(&back_up(&site, &clone));
    assert_eq!(paths_with(&site, "/packs/").len(), packs + 2, "the sound section is no longer shared");
    assert!(cluster.status().warning(WarningCode::BackupDamaged).unwrap().message.contains(&first.name));
    site.check(&back_up(&site, &disk));
    assert!(!cluster.status().warns(WarningCode::BackupDamaged));
}

#[test]
fn damage_that_a_restore_or_a_hydration_sees_in_another_cell_is_not_inherited_either() {
    for is_instant in [false, true] {
        let site = Site::new(0, Shape { cells: 2, movers: 1, ..Shape::roomy(8) });
        let (Site { cluster, client }, disk) =
            (&site, site.create_in(Some(CellId(0)), "disk", 40 * MIB, false));
        [0, 16 * MIB].into_iter().for_each(|at| write(&site, &disk, at, 8192));
        let name = back_up(&site, &disk).name;
        rot(&site, "/1-");
        let restore = || Restore { is_instant, cell: Some(CellId(1)), ..Site::restoring(&name, "new") };
        let failure =
            cluster.wait("a restore", site.ship(async |it| client.restore_backup(it, restore()).await));
        assert_eq!(failure.unwrap_err().code, ErrorCode::BackupDamaged);
        cluster.world.run_for(60 * SECOND);
        let warns = || cluster.wait("status", client.status()).unwrap().warns(WarningCode::BackupDamaged);
        assert!(warns());
        site.check(&back_up(&site, &disk));
        cluster.wait_until("the warning to go", || !warns());
    }
}

#[test]
fn damage_in_a_bucket_that_takes_no_mark_is_not_inherited_by_its_volume() {
    let (site, disk) = with_disk(1);
    let name = back_up(&site, &disk).name;
    rot(&site, "/1-");
    site.cluster.bucket.set_faults(BucketFaults { is_read_only: true, ..Default::default() });
    assert_eq!(verify(&site, &name), Err(ErrorCode::BackupDamaged));
    site.cluster.bucket.set_faults(BucketFaults::default());
    site.check(&back_up(&site, &disk));
}

fn warns_of_damage(site: &Site) -> bool {
    site.cluster.wait("status", site.client.status()).unwrap().warns(WarningCode::BackupDamaged)
}

#[test]
fn damage_in_a_bucket_that_takes_no_mark_is_not_inherited_from_a_template() {
    let (site, disk) = with_disk(1);
    let clone = site.clones_of(&disk, &["clone"]).remove(0);
    back_up(&site, &disk);
    rot(&site, "/1-");
    let name = back_up(&site, &clone).name;
    site.cluster.bucket.set_faults(BucketFaults { is_read_only: true, ..Default::default() });
    assert_eq!(verify(&site, &name), Err(ErrorCode::BackupDamaged));
    site.cluster.bucket.set_faults(BucketFaults::default());
    let next = back_up(&site, &clone);
    assert!(!warns_of_damage(&site));
    site.check(&next);
}

#[test]
fn status_warns_for_as_long_as_another_cell_may_build_on_damage_without_a_mark() {
    let site = Site::new(0, Shape { cells: 2, movers: 1, ..Shape::roomy(8) });
    let (Site { cluster, client }, disk) = (&site, site.create_in(Some(CellId(0)), "disk", 40 * MIB, false));
    [0, 16 * MIB].into_iter().for_each(|at| write(&site, &disk, at, 8192));
    let name = back_up(&site, &disk).name;
    rot(&site, "/1-");
    cluster.bucket.set_faults(BucketFaults { is_read_only: true, ..Default::default() });
    let restore = || Restore { cell: Some(CellId(1)), ..Site::restoring(&name, "new") };
    cluster.wait("a restore", site.ship(async |it| client.restore_backup(it, restore()).await)).unwrap_err();
    cluster.bucket.set_faults(BucketFaults::default());
    cluster.world.run_for(5 * SECOND);
    back_up(&site, &disk);
    cluster.world.run_for(120 * SECOND);
    assert!(warns_of_damage(&site));
}

#[test]
fn a_backup_that_waits_at_a_full_bucket_does_not_pass_on_damage_that_could_not_be_marked() {
    let (site, disk) = with_disk(1);
    let (cluster, name) = (&site.cluster, back_up(&site, &disk).name);
    rot(&site, "/0-");
    write(&site, &disk, 33 * MIB, MIB);
    let room_bytes = Some(cluster.bucket.used_bytes() + MIB / 2);
    cluster.bucket.set_faults(BucketFaults { room_bytes, ..Default::default() });
    let waiting = super::start_backup(&site, "disk");
    cluster.world.run_for(5 * SECOND);
    cluster.bucket.set_faults(BucketFaults { room_bytes: Some(0), ..Default::default() });
    assert_eq!(verify(&site, &name), Err(ErrorCode::BackupDamaged));
    cluster.bucket.set_faults(BucketFaults::default());
    cluster.wait_until("its end", || super::look_at(&site, &waiting).state.has_ended());
    site.check(&back_up(&site, &disk));
    for later in site.listed().iter().filter(|it| **it != name) {
        assert_eq!(verify(&site, later), Ok(()));
    }
}

#[test]
fn damage_is_marked_once_the_bucket_takes_writes_again_and_another_cell_then_does_not_inherit_it() {
    let site = Site::new(0, Shape { cells: 2, movers: 1, ..Shape::roomy(8) });
    let (Site { cluster, client }, disk) = (&site, site.create_in(Some(CellId(0)), "disk", 40 * MIB, false));
    [0, 16 * MIB].into_iter().for_each(|at| write(&site, &disk, at, 8192));
    let name = back_up(&site, &disk).name;
    rot(&site, "/0-");
    cluster.bucket.set_faults(BucketFaults { is_read_only: true, ..Default::default() });
    let restore = || Restore { cell: Some(CellId(1)), ..Site::restoring(&name, "new") };
    cluster.wait("a restore", site.ship(async |it| client.restore_backup(it, restore()).await)).unwrap_err();
    cluster.world.run_for(60 * SECOND);
    cluster.restart(weir_sim::Machine::Controller(1));
    cluster.bucket.set_faults(BucketFaults::default());
    cluster.world.run_for(60 * SECOND);
    site.check(&back_up(&site, &disk));
    cluster.wait_until("the warning to end", || !warns_of_damage(&site));
}

#[test]
fn status_warns_of_a_backup_whose_entry_is_damaged() {
    let (site, disk) = with_disk(1);
    let name = back_up(&site, &disk).name;
    rot(&site, "backups/");
    assert_eq!(verify(&site, &name), Err(ErrorCode::BackupDamaged));
    site.cluster.world.run_for(60 * SECOND);
    assert!(warns_of_damage(&site), "status is silent");
    site.cluster.wait("a deletion", site.try_delete(&name)).unwrap();
    assert!(!warns_of_damage(&site));
}

#[test]
fn the_warning_outlasts_the_damaged_backup_of_another_cell_s_volume() {
    let site = Site::new(0, Shape { cells: 2, movers: 1, ..Shape::roomy(8) });
    let (Site { cluster, client }, disk) = (&site, site.create_in(Some(CellId(1)), "disk", 40 * MIB, false));
    [0, 16 * MIB].into_iter().for_each(|at| write(&site, &disk, at, 8192));
    back_up(&site, &disk);
    cluster.world.run_for(5 * SECOND);
    let newer = back_up(&site, &disk).name;
    rot(&site, "/1-");
    assert_eq!(verify(&site, &newer), Err(ErrorCode::BackupDamaged));
    let deletion = site.ship(async |request| client.delete_backup(request, Site::TARGET, &newer).await);
    cluster.wait("a deletion", deletion).unwrap();
    cluster.world.run_for(60 * SECOND);
    assert!(warns_of_damage(&site), "status is silent");
    site.listed().iter().for_each(|it| drop(cluster.wait("a deletion", site.try_delete(it)).unwrap()));
    cluster.wait_until("the warning to end", || !warns_of_damage(&site));
}

#[test]
fn a_pack_that_gives_errors_for_a_few_seconds_is_not_damaged() {
    let (site, disk) = with_disk(1);
    let (cluster, name) = (&site.cluster, back_up(&site, &disk).name);
    let unreadable = paths_with(&site, "/1-").into_iter().collect();
    cluster.bucket.set_faults(BucketFaults { unreadable, ..Default::default() });
    let mend = async {
        site.client.host().sleep(8 * SECOND).await;
        cluster.bucket.set_faults(BucketFaults::default());
    };
    cluster.wait("a restore", futures::future::join(site.try_restore(&name, "new"), mend)).0.unwrap();
    assert!(!warns_of_damage(&site));
}

#[test]
fn a_pack_that_gives_an_error_for_good_is_damaged_and_holds_up_no_backup() {
    let (site, disk) = with_disk(1);
    let first = back_up(&site, &disk);
    let unreadable = paths_with(&site, "/1-").into_iter().collect();
    site.cluster.bucket.set_faults(BucketFaults { unreadable, ..Default::default() });
    site.check(&(0..32).map(|_| back_up(&site, &disk)).last().unwrap());
    assert_eq!(verify(&site, &first.name), Err(ErrorCode::BackupDamaged));
}

#[test]
fn a_backup_is_deleted_although_its_entry_has_become_readable_again_meanwhile() {
    let (site, disk) = with_disk(1);
    let (Site { cluster, client }, name) = (&site, back_up(&site, &disk).name);
    let unreadable = paths_with(&site, "backups/").into_iter().collect();
    cluster.bucket.set_faults(BucketFaults { unreadable, ..Default::default() });
    let started = cluster.wait("a start", client.delete_backup(&client.new_request(), Site::TARGET, &name));
    cluster.bucket.set_faults(BucketFaults::default());
    assert!(super::is_done_within(&site, &started.unwrap(), 60 * SECOND));
    assert!(site.listed().is_empty() && paths_with(&site, "/packs/").is_empty());
}

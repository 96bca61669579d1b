//! Objects that are damaged, missing or another's.

use bytes::Bytes;
use weir_admin::snapshots::Take;
use weir_commands::shipments::{BackupKey, Target};
use weir_commands::volumes::AttachMode;
use weir_sim::backups::{Contents, Site};
use weir_wire::{ErrorCode, WarningCode};

use super::{MIB, back_up, paths_with, with_disk, write};

fn verify(site: &Site, name: &str) -> Result<(), ErrorCode> {
    let verification =
        site.ship(async |request| site.client.verify_backup(request, Site::TARGET, name).await);
    site.cluster.wait("a verification", verification).map(drop).map_err(|why| why.code)
}

#[test]
fn any_harm_to_any_object_of_a_backup_gives_an_error() {
    let (site, disk) = with_disk(1);
    let (cluster, made) = (&site.cluster, back_up(&site, &disk));
    let objects = cluster.bucket.objects();
    assert!(objects.len() >= 6);
    for (nth, (path, object)) in objects.iter().filter(|(path, _)| *path != "weir").enumerate() {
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
    let guess = Target { name: "guess".into(), key: BackupKey([8; 32]), ..Site::target() };
    let add = || cluster.wait("a target", client.add_target(guess.clone())).unwrap_err().code;
    assert_eq!(add(), ErrorCode::WrongBucket);
    cluster.bucket.tamper("weir", None);
    assert_eq!(add(), ErrorCode::WrongBucket);
    assert_eq!(
        cluster.wait("a list", client.list_backups(Site::TARGET, None)).unwrap_err().code,
        ErrorCode::BucketUnavailable
    );
}

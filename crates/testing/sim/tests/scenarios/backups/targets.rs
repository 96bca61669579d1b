//! A backup is done only once it is at its target, and no other place passes for that.

use weir_commands::schedules::Plan;
use weir_commands::shipments::Target;
use weir_core::CellId;
use weir_host::bucket::{AccessKey, Address};
use weir_sim::Shape;
use weir_sim::backups::{Made, Site};
use weir_wire::ErrorCode;
use weir_world::BucketFaults;

use super::{MIB, back_up, paths_with, start_backup, with_disk};
use crate::SECOND;

/// The backup must be held up for a while, and be whole once the bucket has been mended.
fn waits_until(site: &Site, disk: &weir_sim::backups::Disk, words: &str, mend: impl FnOnce()) {
    let Site { cluster, client } = site;
    let started = start_backup(site, &disk.name);
    cluster.world.run_for(10 * SECOND);
    let shipment = cluster.wait("a look", client.shipment(started.id)).unwrap();
    assert!(!shipment.state.has_ended(), "the backup is called done");
    assert!(shipment.setback.is_none_or(|it| it.contains(words)));
    mend();
    cluster.wait("the end", client.await_shipments(vec![started.clone()], &|_, _| ())).unwrap();
    site.check(&Made { name: started.name, states: vec![disk.contents.borrow().clone()] });
}

#[test]
fn a_backup_is_not_done_while_its_target_lacks_a_pack_that_it_has_confirmed() {
    let (site, disk) = with_disk(1);
    let bucket = &site.cluster.bucket;
    bucket.set_faults(BucketFaults { lost_pack_share: 1.0, ..Default::default() });
    waits_until(&site, &disk, "has lost a pack", || bucket.set_faults(BucketFaults::default()));
}

#[test]
fn a_bare_mount_point_is_not_labelled_when_its_target_is_added_again_under_any_name() {
    let (site, disk) = with_disk(1);
    let Site { cluster, client } = &site;
    for _before_and_after_it_has_an_identity in 0..2 {
        cluster.bucket.set_mounted(false);
        for name in [Site::TARGET, "other"] {
            let why =
                cluster.wait("a target", client.add_target(Target { name: name.into(), ..Site::target() }));
            assert!(why.unwrap_err().message.contains("not mounted"));
        }
        waits_until(&site, &disk, "not mounted", || cluster.bucket.set_mounted(true));
        cluster.world.run_for(70 * SECOND);
    }
    assert!(cluster.bucket.beneath().objects().is_empty());
}

#[test]
fn another_place_with_the_same_key_does_not_pass_for_the_target() {
    let (site, disk) = with_disk(1);
    let bucket = &site.cluster.bucket;
    back_up(&site, &disk);
    bucket.beneath().tamper("weir", Some(bucket.objects()["weir"].clone()));
    bucket.set_mounted(false);
    site.cluster.wait("a target", site.client.add_target(Site::target())).unwrap_err();
    waits_until(&site, &disk, "not mounted", || bucket.set_mounted(true));
    assert_eq!(bucket.beneath().objects().len(), 1);
}

#[test]
fn a_prefix_with_stray_characters_is_refused_unless_it_has_a_label_already() {
    let site = Site::without_target(weir_sim::Cluster::new(0, Shape { movers: 1, ..Shape::roomy(5) }));
    let add = |name: &str, prefix: &str| {
        let access = AccessKey { id: "id".into(), secret: "secret".into() };
        let (bucket, prefix, region) = ("vault".into(), prefix.into(), "here".into());
        let address = Address::S3 { bucket, prefix, endpoint: None, region, access };
        let target = Target { name: name.into(), address, ..Site::target() };
        site.cluster.wait("a target", site.client.add_target(target)).map(drop).map_err(|why| why.code)
    };
    for prefix in ["east ", "east\u{a0}", "east?region=x", "east#1"] {
        assert_eq!(add("stray", prefix), Err(ErrorCode::WrongBucket));
    }
    assert_eq!(paths_with(&site, ""), [""; 0]);
    assert_eq!((add("plain", "east"), add("older", "east ")), (Ok(()), Ok(())));
}

#[test]
fn a_removal_that_one_cell_refuses_takes_the_target_from_none() {
    let site = Site::new(0, Shape { cells: 2, movers: 1, ..Shape::roomy(8) });
    let (Site { cluster, client }, plan) = (&site, Plan { every_seconds: 86_400, keep: 2 });
    site.create_in(Some(CellId(1)), "second", MIB, false);
    cluster
        .wait("a schedule", client.set_backup_schedule(&"second".into(), Site::TARGET, Some(plan)))
        .unwrap();
    let refusal = cluster.wait("a removal", client.remove_target(Site::TARGET)).unwrap_err();
    assert_eq!(refusal.code, ErrorCode::TargetInUse);
    site.check(&back_up(&site, &site.create_in(Some(CellId(0)), "first", MIB, false)));
}

#[test]
fn a_server_that_ignores_conditions_is_refused_with_or_without_a_label() {
    let Site { cluster, client } =
        &Site::without_target(weir_sim::Cluster::new(0, Shape { movers: 1, ..Shape::roomy(5) }));
    let add = |name: &str, ignores_conditions| {
        cluster.bucket.set_faults(BucketFaults { ignores_conditions, ..Default::default() });
        let target =
            Target { name: name.into(), address: Address::Folder(format!("/{name}")), ..Site::target() };
        cluster.wait("a target", client.add_target(target)).map(drop).map_err(|why| why.code)
    };
    assert_eq!([add("new", true), add("new", true)], [Err(ErrorCode::WrongBucket); 2]);
    assert_eq!([add("sound", false), add("copied", true)], [Ok(()), Err(ErrorCode::WrongBucket)]);
}

//! Backups by a schedule, and the warning of their age.

use weir_admin::Named;
use weir_admin::backups::{BackupSchedule, NewBackupSchedule};
use weir_commands::schedules::Plan;
use weir_core::CellId;
use weir_sim::backups::{Made, Site};
use weir_sim::{Machine, Shape};
use weir_wire::{ErrorCode, WarningCode};

use super::{MIB, back_up, snapshots, with_disk};
use crate::SECOND;

fn schedule(Site { cluster, client }: &Site) -> BackupSchedule {
    cluster.wait("the schedules", client.list_backup_schedules()).unwrap().remove(0)
}

fn set(Site { cluster, client }: &Site, plan: Option<Plan>) {
    cluster.wait("a schedule", client.set_backup_schedule(&"disk".into(), Site::TARGET, plan)).unwrap();
}

#[test]
fn a_schedule_keeps_its_newest_backups_through_failovers_and_deletes_no_other() {
    let (site, disk) = with_disk(1);
    let (cluster, by_hand, mut made) = (&site.cluster, back_up(&site, &disk), Vec::<Made>::new());
    set(&site, Some(Plan { every_seconds: 60, keep: 2 }));
    for _ in 0..4 {
        cluster.wait_until("a backup", || schedule(&site).newest.as_ref() != made.last().map(|it| &it.name));
        made.push(Made {
            name: schedule(&site).newest.unwrap(),
            states: vec![disk.contents.borrow().clone()],
        });
        cluster.restart(Machine::Controller(0));
        site.scribble(&disk, 3);
    }
    set(&site, None);
    cluster.world.run_for(90 * SECOND);
    let mut kept = [&by_hand, &made[2], &made[3]];
    kept.sort_by_key(|it| &it.name);
    assert_eq!(site.listed(), kept.map(|it| it.name.clone()));
    assert_eq!(snapshots(&site).len(), 1);
    kept.into_iter().for_each(|it| site.check(it));
}

#[test]
fn status_warns_while_a_schedule_gets_nowhere_and_its_last_backup_stays() {
    let (site, _disk) = with_disk(1);
    let cluster = &site.cluster;
    set(&site, Some(Plan { every_seconds: 60, keep: 1 }));
    cluster.wait_until("a backup", || schedule(&site).newest.is_some());
    let (last, objects) = (schedule(&site).newest, cluster.bucket.objects());
    cluster.bucket.fail(1.0);
    cluster.world.run_for(300 * SECOND);
    assert!(!cluster.status().warns(WarningCode::BackupOverdue));
    cluster.world.run_for(80 * SECOND);
    let status = cluster.status();
    assert!(status.warning(WarningCode::BackupOverdue).unwrap().message.contains("503"));
    assert!(
        status.warns(WarningCode::ShipmentStalled) && status.backups.get().unwrap().overdue_schedules == 1
    );
    assert_eq!(
        (schedule(&site).newest, cluster.bucket.objects(), snapshots(&site).len()),
        (last, objects, 2)
    );

    cluster.bucket.fail(0.0);
    cluster.wait_until("the warning to go", || !cluster.status().warns(WarningCode::BackupOverdue));
}

#[test]
fn a_deleted_volume_s_schedule_goes_and_its_backups_stay() {
    let (site, disk) = with_disk(1);
    let Site { cluster, client } = &site;
    set(&site, Some(Plan { every_seconds: 60, keep: 1 }));
    cluster.wait_until("a backup", || schedule(&site).newest.is_some());
    let made = Made { name: schedule(&site).newest.unwrap(), states: vec![disk.contents.take()] };
    cluster.wait("a deletion", client.ensure_deleted(&"disk".into(), true, true, true)).unwrap();
    cluster.wait_until("the schedule to go", || cluster.status().backups.get().unwrap().schedules == 0);
    site.check(&made);
    cluster.wait("a removal", client.remove_target(Site::TARGET)).unwrap();
}

#[test]
fn the_age_of_the_newest_backup_includes_an_outage_and_the_next_is_not_put_off_by_it() {
    let (site, _disk) = with_disk(1);
    let cluster = &site.cluster;
    cluster.world.adjust(|it| it.knows_time_of_day = true);
    set(&site, Some(Plan { every_seconds: 300, keep: 2 }));
    cluster.wait_until("a backup", || schedule(&site).newest.is_some());
    let first = schedule(&site).newest;
    cluster.process(Machine::Controller(0)).crash();
    cluster.world.run_for(200 * SECOND);
    cluster.restart(Machine::Controller(0));
    cluster.world.run_for(5 * SECOND);
    assert!(schedule(&site).age_seconds >= 200);
    cluster.world.run_for(120 * SECOND);
    assert_ne!(schedule(&site).newest, first);
}

#[test]
fn a_deleted_backup_is_not_the_newest_even_if_its_volume_has_been_renamed_in_another_cell() {
    let site = Site::new(0, Shape { cells: 2, movers: 1, ..Shape::roomy(8) });
    let Site { cluster, client } = &site;
    cluster.world.adjust(|it| it.knows_time_of_day = true);
    site.create_in(Some(CellId(1)), "disk", MIB, false);
    set(&site, Some(Plan { every_seconds: 100, keep: 2 }));
    cluster.world.run_for(110 * SECOND);
    let newest = schedule(&site).newest.unwrap();
    cluster
        .wait("a rename", client.rename_volume(&client.new_request(), &"disk".into(), "old", true))
        .unwrap();
    cluster.wait("a deletion", client.delete_backup(&client.new_request(), Site::TARGET, &newest)).unwrap();
    cluster.process(Machine::Mover(0)).crash();
    let after = schedule(&site);
    assert!(after.newest.is_some_and(|it| it != newest) && after.age_seconds >= 100);
}

#[test]
fn a_plan_that_would_delete_snapshots_or_backups_says_how_many_and_needs_consent() {
    let (site, _disk) = with_disk(1);
    let (Site { cluster, client }, disk) = (&site, Named::from("disk"));
    let change = |every_seconds, keep, may_delete| {
        let plan = Some(Plan { every_seconds, keep });
        let new = NewBackupSchedule { target: Site::TARGET, plan, is_apart: false, may_delete };
        [
            cluster.wait("a schedule", client.replace_schedule(&disk, "auto", plan, may_delete)),
            cluster.wait("a schedule", client.set_backup_schedules(std::slice::from_ref(&disk), new)),
        ]
    };
    let counts = || (snapshots(&site).iter().filter(|it| it.contains("@auto-")).count(), site.listed().len());
    assert_eq!(change(100, 28, false), [Ok(()), Ok(())]);
    cluster.world.run_for(230 * SECOND);
    for (every_seconds, keep, words) in [(604_800, 1, "delete 2 of its"), (60, 28, "delete 3 of its")] {
        for why in change(every_seconds, keep, false).map(Result::unwrap_err) {
            assert!(why.code == ErrorCode::NotConfirmed && why.message.contains(words), "{why}");
        }
    }
    assert_eq!(change(100, 3, false), [Ok(()), Ok(())]);
    cluster.world.run_for(10 * SECOND);
    assert_eq!(counts(), (3, 3));
    assert_eq!(change(100, 1, true), [Ok(()), Ok(())]);
    cluster.wait_until("the older ones to go", || counts() == (1, 1));
}

#[test]
fn a_purged_volume_s_yearly_schedule_does_not_keep_its_target() {
    let (site, disk) = with_disk(1);
    let Site { cluster, client } = &site;
    set(&site, Some(Plan { every_seconds: 365 * 86_400, keep: 2 }));
    cluster.wait_until("a backup", || schedule(&site).newest.is_some());
    disk.disconnect();
    cluster.wait("a deletion", client.ensure_deleted(&"disk".into(), true, true, true)).unwrap();
    cluster.world.run_for(SECOND);
    cluster.wait("a removal", client.remove_target(Site::TARGET)).unwrap();
}

#[test]
fn a_schedule_does_not_count_a_backup_that_another_cluster_has_deleted() {
    let (site, _disk) = with_disk(1);
    let cluster = &site.cluster;
    set(&site, Some(Plan { every_seconds: 86_400, keep: 2 }));
    cluster.wait_until("a backup", || schedule(&site).newest.is_some());
    let newest = schedule(&site).newest;
    let path = newest.as_ref().unwrap().replace('@', "/");
    cluster.bucket.tamper(&format!("deleted/{path}"), Some(Default::default()));
    cluster.bucket.tamper(&format!("backups/{path}"), None);
    assert!(site.listed().is_empty());
    cluster.world.run_for(600 * SECOND);
    assert_ne!(schedule(&site).newest, newest, "the schedule counts on a backup that is gone");
}

//! Backups by a schedule, and the warning of their age.

use weir_admin::backups::BackupSchedule;
use weir_commands::schedules::Plan;
use weir_sim::Machine;
use weir_sim::backups::{Made, Site};
use weir_wire::WarningCode;

use super::{back_up, snapshots, with_disk};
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

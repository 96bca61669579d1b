//! The instant that a backup holds.

use std::cell::Cell;

use futures::future::join;
use weir_admin::Named;
use weir_admin::backups::NewBackupSchedule;
use weir_admin::snapshots::Take;
use weir_commands::schedules::Plan;
use weir_commands::shipments::Kind;
use weir_commands::snapshots::{RollBack, RollbackTarget};
use weir_core::CellId;
use weir_sim::backups::{Contents, Disk, Made, Site};
use weir_sim::{Cluster, Machine, Shape};
use weir_wire::{ErrorCode, WarningCode};

use super::{MIB, back_up, start_backup, with_disk};
use crate::SECOND;

fn pair() -> [Named; 2] {
    ["journal".into(), "data".into()]
}

fn with_pair() -> (Site, [Disk; 2]) {
    let site = Site::new(0, Shape { movers: 1, ..Shape::roomy(5) });
    let disks = pair().map(|it| site.create(&it.name, MIB));
    (site, disks)
}

/// A guest writes a rising number to the first disk, and then to the second, until the work is done.
fn while_counting<T>(site: &Site, disks: &[Disk; 2], work: impl Future<Output = T>) -> T {
    let (host, is_done) = (site.client.host(), Cell::new(false));
    let count = async {
        for number in (1u64..).take_while(|_| !is_done.get()) {
            for disk in disks {
                disk.write(host, 0..4096, number.to_be_bytes().repeat(512).into(), false).await;
            }
        }
    };
    let work = async { (work.await, is_done.set(true)).0 };
    site.cluster.wait("the backups", join(count, work)).1
}

fn check_are_of_one_instant(site: &Site, backups: &[String]) {
    let number_in = |backup: &String| {
        let volume = format!("check-{:x}", site.client.host().random());
        site.cluster.wait("a restore", site.try_restore(backup, &volume)).unwrap();
        let image = site.cluster.wait("a read", Contents::of(site.client.host(), &volume)).unwrap().image();
        i64::from_be_bytes(*image.first_chunk().unwrap())
    };
    let lead = number_in(&backups[0]) - number_in(&backups[1]);
    assert!((0..=1).contains(&lead), "the first disk is {lead} writes ahead of the second");
}

fn schedule_pair(Site { cluster, client }: &Site, keep: u32) -> weir_admin::Result<()> {
    let plan = Some(Plan { every_seconds: 60, keep });
    let new = NewBackupSchedule { target: Site::TARGET, plan, is_apart: false, may_delete: false };
    cluster.wait("a schedule", client.set_backup_schedules(&pair(), new))
}

/// Returns the first disk's and the second's.
fn newest_of_pair(Site { cluster, client }: &Site) -> Vec<String> {
    let schedules = cluster.wait("the schedules", client.list_backup_schedules()).unwrap();
    schedules.into_iter().rev().filter_map(|it| it.newest).collect()
}

#[test]
fn a_rollback_just_after_the_command_does_not_get_into_the_backup() {
    let (site, disk) = with_disk(1);
    let Site { cluster, client } = &site;
    site.clones_of(&disk, &["unused"]);
    site.scribble(&disk, 10);
    disk.disconnect();
    cluster.world.run_for(SECOND);
    let snapshot = cluster.wait("a report", client.snapshot(&"disk@v1".into(), 0)).unwrap().found();
    cluster.process(Machine::Mover(0)).pause();
    let started = start_backup(&site, "disk");
    let targets = vec![RollbackTarget { volume: snapshot.volume_id, snapshot: snapshot.id }];
    cluster.ask(&RollBack { request: 1, targets }).unwrap();
    cluster.process(Machine::Mover(0)).resume();
    let name =
        cluster.wait("the backup", client.await_shipments(vec![started], &|_, _| ())).unwrap().remove(0).name;
    site.check(&Made { name, states: vec![disk.contents.take()] });
}

#[test]
fn the_backup_of_a_hydrating_volume_is_refused_at_once() {
    let (site, disk) = with_disk(1);
    let (Site { cluster, client }, made) = (&site, back_up(&site, &disk));
    cluster.wait("a restore", site.restore_instantly(&made.name, "new")).unwrap();
    cluster.process(Machine::Mover(0)).pause();
    let refusal =
        cluster.wait("a backup", client.back_up(&client.new_request(), &"new".into(), Site::TARGET));
    assert!(refusal.unwrap_err().message.contains("still hydrating"));
}

#[test]
fn the_volumes_of_one_command_are_of_one_instant() {
    let (site, disks) = with_pair();
    let client = &site.client;
    for nth in 0..10 {
        let start = async {
            client.host().sleep(SECOND / 50).await;
            // The second disk is busy with another snapshot, so its turn comes later than the first's.
            let names = vec![format!("data@other-{nth}")];
            let (take, request) =
                (Take { names, volumes: Vec::new(), together: false, unix_seconds: 0 }, client.new_request());
            let backups = async {
                client.host().sleep(nth * SECOND / 2000).await;
                client.back_up_together(&request, &pair(), Site::TARGET).await.unwrap()
            };
            join(client.take_snapshots(&request, take), backups).await.1
        };
        let started = while_counting(&site, &disks, start);
        let made =
            site.cluster.wait("the backups", site.client.await_shipments(started, &|_, _| ())).unwrap();
        check_are_of_one_instant(&site, &Vec::from_iter(made.into_iter().map(|it| it.name)));
    }
}

#[test]
fn the_volumes_of_one_schedule_are_of_one_instant_and_keep_their_last_whole_pair() {
    let (site, disks) = with_pair();
    let Site { cluster, client } = &site;
    schedule_pair(&site, 1).unwrap();
    cluster.world.run_for(55 * SECOND);
    let first = newest_of_pair(&site);
    cluster.restart(Machine::Controller(0));
    while_counting(&site, &disks, client.host().sleep(15 * SECOND));
    let second = newest_of_pair(&site);
    assert!(second.len() == 2 && !second.iter().any(|it| first.contains(it)));
    check_are_of_one_instant(&site, &second);

    // Only one of the next two is made.
    cluster.process(Machine::Mover(0)).crash();
    let unended = || {
        cluster
            .wait("a list", client.list_shipments())
            .unwrap()
            .into_iter()
            .find(|it| it.kind == Kind::Backup && !it.state.has_ended())
    };
    cluster.wait_until("the next turn", || unended().is_some());
    cluster.wait("a cancellation", client.cancel_shipment(unended().unwrap().id)).unwrap();
    cluster.restart(Machine::Mover(0));
    cluster.world.run_for(30 * SECOND);
    let listed = site.listed();
    assert!(listed.len() == 3 && second.iter().all(|it| listed.contains(it)), "{listed:?}");
    assert!(cluster.status().warns(WarningCode::BackupFailed));
    cluster.world.run_for(60 * SECOND);
    assert!(site.listed().len() == 2 && !cluster.status().warns(WarningCode::BackupFailed));
}

#[test]
fn volumes_of_two_cells_are_not_taken_together_and_none_leaves_those_with_which_it_is() {
    let site = Site::new(0, Shape { cells: 2, movers: 1, ..Shape::roomy(8) });
    let Site { cluster, client } = &site;
    for (name, cell) in [("journal", 0), ("data", 0), ("far", 1)] {
        site.create_in(Some(CellId(cell)), name, MIB, false);
    }
    let apart = ["data".into(), "far".into()];
    let refusal =
        cluster.wait("a backup", client.back_up_together(&client.new_request(), &apart, Site::TARGET));
    assert_eq!(refusal.unwrap_err().code, ErrorCode::InvalidRequest);
    assert!(cluster.wait("a list", client.list_shipments()).unwrap().is_empty());

    schedule_pair(&site, 1).unwrap();
    cluster.world.run_for(10 * SECOND);
    let volume = cluster.wait("a report", client.volume(&"data".into())).unwrap().named().id.unwrap();
    let call = weir_commands::moves::StartMove {
        gate: weir_core::compat::Gate::early(),
        id: weir_commands::moves::MoveId(1),
        volume,
        to: CellId(1),
        is_for_drain: false,
    };
    assert!(cluster.ask_cell(0, &call).unwrap_err().message.contains("--apart"));
}

#[test]
fn status_warns_of_a_failed_backup_without_a_schedule_until_another_has_been_made() {
    let (site, disk) = with_disk(1);
    let Site { cluster, client } = &site;
    cluster.process(Machine::Mover(0)).crash();
    let started = start_backup(&site, "disk");
    // A name that has been deleted is never written again.
    cluster.bucket.tamper(&format!("deleted/{}", started.name.replace('@', "/")), Some(Default::default()));
    cluster.restart(Machine::Mover(0));
    cluster.wait("the backup", client.await_shipments(vec![started], &|_, _| ())).unwrap_err();
    cluster.world.run_for(3700 * SECOND);
    assert!(cluster.status().warns(WarningCode::BackupFailed));
    back_up(&site, &disk);
    assert!(!cluster.status().warns(WarningCode::BackupFailed));
}

#[test]
fn volumes_are_backed_up_together_before_an_upgrade_is_finished_but_are_scheduled_so_only_afterwards() {
    let site = Site::without_target(Cluster::at_last_version(0, Shape { movers: 1, ..Shape::roomy(5) }));
    let Site { cluster, client } = &site;
    cluster.wait("a target", client.add_target(Site::target())).unwrap();
    let (disks, request, volumes) =
        (pair().map(|it| site.create(&it.name, MIB)), client.new_request(), pair());
    let started = while_counting(&site, &disks, async {
        client.host().sleep(SECOND / 10).await;
        client.back_up_together(&request, &volumes, Site::TARGET).await.unwrap()
    });
    let made = cluster.wait("the backups", client.await_shipments(started, &|_, _| ())).unwrap();
    check_are_of_one_instant(&site, &Vec::from_iter(made.into_iter().map(|it| it.name)));
    assert!(schedule_pair(&site, 1).unwrap_err().message.contains("--apart"));
    cluster.finish_upgrade();
    schedule_pair(&site, 1).unwrap();
}

//! Snapshots that a cell takes and deletes by a schedule.

use std::collections::BTreeSet;

use weir_admin::volumes::Create;
use weir_commands::holds::HoldAction::{Place, Release};
use weir_commands::schedules::Plan;
use weir_commands::tenants::QuotaChange;
use weir_sim::Machine;
use weir_wire::{ErrorCode, WarningCode};

use super::desk::{Desk, MIB, creation};
use crate::{MILLISECOND, SECOND, copies};

fn schedule(Desk { cluster, client }: &Desk, volume: &str, keep: Option<u32>) {
    let plan = keep.map(|keep| Plan { every_seconds: 60, keep });
    cluster.wait("a schedule", client.changing(client.set_schedule(&volume.into(), "auto", plan))).unwrap();
}

/// Returns the snapshots' own names, from oldest to newest. The simulator has no time of day, so they count from one.
fn names(Desk { cluster, client }: &Desk, volume: &str) -> Vec<String> {
    let page = weir_commands::pages::Window { after: None, limit: 1000, tenant: None };
    let mut all =
        cluster.wait("a list", client.page_of_snapshots(Some((volume, "")), &page, 0)).unwrap().items;
    all.sort_by_key(|it| it.id);
    all.into_iter().map(|it| it.name.split_once('@').unwrap().1.into()).collect()
}

fn with_disk(cells: usize) -> Desk {
    let desk = Desk::new(cells);
    desk.cluster.wait("a volume", desk.client.ensure_volume(creation("disk".into(), None))).unwrap();
    desk
}

#[test]
fn a_schedule_deletes_only_its_own_older_snapshots_and_none_that_is_held_or_read() {
    let desk = with_disk(2);
    let Desk { cluster, client } = &desk;
    let pass = |seconds: u32| cluster.world.run_for(seconds * SECOND);
    cluster.wait("a snapshot", client.ensure_snapshot(&"disk".into(), "auto-1", 0)).unwrap();
    schedule(&desk, "disk", Some(1));
    pass(10);
    let held = cluster.wait("a lookup", client.find_snapshots(&["disk@auto-2".into()])).unwrap();
    cluster.wait("a hold", client.change_hold(&held, "audit", Place)).unwrap();
    pass(60);
    let (host, address) = (cluster.world.host(), Machine::Gateway(0).nbd_address());
    let reader =
        cluster.wait("a handshake", weir_nbd::Client::connect(&host, &address, "disk@auto-3")).unwrap();
    pass(120);
    assert_eq!(names(&desk, "disk"), ["auto-1", "auto-2", "auto-3", "auto-5"]);
    cluster.wait("a read", reader.read(0, 4096)).unwrap();

    drop(reader);
    cluster.wait("a release", client.change_hold(&held, "audit", Release)).unwrap();
    pass(20);
    assert_eq!(names(&desk, "disk"), ["auto-1", "auto-5"]);

    schedule(&desk, "disk", None);
    pass(70);
    assert_eq!(names(&desk, "disk"), ["auto-1", "auto-5"]);
    schedule(&desk, "disk", Some(1));
    pass(70);
    assert_eq!(names(&desk, "disk"), ["auto-1", "auto-5", "auto-3"]);
}

#[test]
fn a_schedule_goes_on_after_a_rename_and_a_rollback_but_not_in_a_clone() {
    let desk = with_disk(1);
    let Desk { cluster, client } = &desk;
    schedule(&desk, "disk", Some(2));
    cluster.world.run_for(10 * SECOND);
    cluster
        .wait("a rename", client.rename_volume(&client.new_request(), &"disk".into(), "new", true))
        .unwrap();
    let first = cluster.wait("a lookup", client.find_snapshots(&["new@auto-1".into()])).unwrap();
    cluster.wait("a rollback", client.roll_back(&client.new_request(), &first)).unwrap();
    let clone = weir_commands::snapshots::CloneSnapshot {
        request: 1,
        snapshot: "new@auto-1".into(),
        names: vec!["clone".into()],
        shared: false,
        tenant: None,
        seen: Default::default(),
        are_idle: Default::default(),
    };
    cluster.ask(&clone).unwrap();
    cluster.world.run_for(120 * SECOND);
    assert_eq!(names(&desk, "new"), ["auto-2", "auto-3"]);
    let listed = cluster.wait("a list", client.list_schedules()).unwrap();
    assert_eq!(Vec::from_iter(listed.iter().map(|it| &*it.volume)), ["new"]);
}

#[test]
fn a_failover_at_any_moment_of_a_busy_volume_s_turn_neither_skips_nor_doubles_its_snapshot() {
    let desk = Desk::new(1);
    let Desk { cluster, client } = &desk;
    let guest = cluster.attach(&cluster.create_volume("disk", 256, copies(3), false), 0);
    schedule(&desk, "disk", Some(100));
    cluster.world.run_for(10 * SECOND);
    let due_in = || cluster.wait("a list", client.list_schedules()).unwrap()[0].due_in_seconds;
    for round in 0..10u32 {
        while due_in() > 0 {
            guest.write(round..round + 8);
            cluster.world.run_for(200 * MILLISECOND);
        }
        cluster.world.run_for(round * 200 * MILLISECOND);
        cluster.restart(cluster.active_controller());
        cluster.world.run_for(30 * SECOND);
        assert_eq!(names(&desk, "disk"), Vec::from_iter((1..round + 3).map(|nth| format!("auto-{nth}"))));
    }
}

#[test]
fn a_schedule_that_a_quota_stops_deletes_nothing_is_warned_of_and_goes_on_by_itself() {
    let desk = Desk::new(1);
    let Desk { cluster, client } = &desk;
    let set_quota = |bytes| {
        let quota = QuotaChange { size_bytes: Some(Some(bytes)), volumes: Some(Some(1)) };
        cluster.wait("a quota", client.set_quota("red", quota)).unwrap();
    };
    set_quota(MIB);
    let volume = cluster.create_volume("disk", 256, copies(3), false);
    cluster.wait("a tenant", client.set_tenant(&"disk".into(), Some("red".into()))).unwrap();
    let guest = cluster.attach(&volume, 0);
    guest.write(0..256);
    schedule(&desk, "disk", Some(5));
    for _ in 0..9 {
        cluster.world.run_for(55 * SECOND);
        guest.write(0..256);
    }
    assert_eq!(names(&desk, "disk"), ["auto-1", "auto-2"]);
    assert!(cluster.status().warns(WarningCode::ScheduleOverdue));
    let failure = cluster.wait("a list", client.list_schedules()).unwrap().remove(0).failure.unwrap();
    assert!(failure.contains("red"), "{failure}");

    set_quota(10 * MIB);
    cluster.wait_until("the next snapshot", || names(&desk, "disk").len() == 3);
    assert!(!cluster.status().warns(WarningCode::ScheduleOverdue));
}

#[test]
fn hundreds_of_schedules_that_are_due_at_once_are_all_followed_and_listed_and_bad_ones_are_refused() {
    let desk = Desk::new(1);
    let Desk { cluster, client } = &desk;
    let volumes = Vec::from_iter((0..300).map(|nth| format!("v{nth}")));
    let create = Create { names: volumes.clone(), ..creation(String::new(), None) };
    cluster.wait("volumes", client.create_volumes(&client.new_request(), create)).unwrap();
    let set = async |volume: &str, name: &str, every_seconds, keep| {
        client
            .set_schedule(&volume.into(), name, Some(Plan { every_seconds, keep }))
            .await
            .map_err(|why| why.code)
    };
    for some in volumes.chunks(30) {
        let all = some.iter().map(|volume| set(volume, "auto", 3600, 2));
        cluster.wait("schedules", futures::future::try_join_all(all)).unwrap();
    }
    cluster.world.run_for(60 * SECOND);
    let listed = cluster.wait("a list", client.list_schedules()).unwrap();
    assert!(listed.iter().all(|it| it.due_in_seconds > 3000));
    assert_eq!(BTreeSet::from_iter(listed.into_iter().map(|it| it.volume)).len(), 300);
    assert!(volumes.iter().all(|volume| names(&desk, volume) == ["auto-1"]));

    for (name, every_seconds, keep, code) in [
        ("a", 59, 1, ErrorCode::InvalidRequest),
        ("a", u64::MAX, 1, ErrorCode::InvalidRequest),
        ("a", 60, 0, ErrorCode::InvalidRequest),
        ("a@b", 60, 1, ErrorCode::InvalidName),
    ] {
        assert_eq!(cluster.wait("a refusal", set("v0", name, every_seconds, keep)), Err(code));
    }
}

//! Snapshots' identities, and the holds that keep snapshots from being deleted.

use std::collections::BTreeSet;

use futures::future::join;
use weir_admin::snapshots::{Snapshot, Take};
use weir_commands::holds::ChangeHold;
use weir_commands::holds::HoldAction::{self, Place, Release};
use weir_commands::snapshots::{CreateSnapshots, Creation, DeleteSnapshots, ListSnapshots};
use weir_core::compat::Gate;
use weir_sim::{Cluster, Machine, Shape};
use weir_wire::{AdminError, ErrorCode};

use super::desk::{Desk, creation};
use crate::{MILLISECOND, SECOND, copies};

fn with_snapshots(cells: usize, names: &[&str]) -> Desk {
    let desk = Desk::new(cells);
    let Desk { cluster, client } = &desk;
    cluster.wait("a volume", client.ensure_volume(creation("disk".into(), None))).unwrap();
    let names = names.iter().map(|&name| name.into()).collect();
    let take = Take { names, volumes: Vec::new(), together: false, unix_seconds: 0 };
    cluster.wait("snapshots", client.take_snapshots(&client.new_request(), take)).unwrap();
    desk
}

fn show(Desk { cluster, client }: &Desk, name: &str) -> Snapshot {
    cluster.wait("a snapshot's report", client.snapshot(&name.into(), 0)).unwrap()
}

fn change(desk: &Desk, snapshot: &str, hold: &str, action: HoldAction) -> Result<(), AdminError> {
    let (found, client) = ([show(desk, snapshot).found()], &desk.client);
    desk.cluster.wait("a hold", client.changing(client.change_hold(&found, hold, action))).map(drop)
}

#[test]
fn no_deletion_takes_a_held_snapshot_or_disconnects_its_reader() {
    for cells in [1, 2] {
        let desk = with_snapshots(cells, &["disk@a", "disk@b"]);
        let Desk { cluster, client } = &desk;
        ["audit", "copy"].into_iter().for_each(|hold| change(&desk, "disk@b", hold, Place).unwrap());
        change(&desk, "disk@b", "copy", Release).unwrap();
        let (host, address) = (cluster.world.host(), Machine::Gateway(0).nbd_address());
        let both = ["disk@a", "disk@b"].map(|name| show(&desk, name).found());
        let is_refused = |force| {
            let mut refusals =
                vec![cluster.wait("a deletion", client.delete_snapshots(&both, force)).map(drop)];
            refusals.extend([false, true].map(|purge| {
                cluster.wait("a deletion", client.ensure_deleted(&"disk".into(), true, force, purge))
            }));
            for why in refusals.into_iter().map(Result::unwrap_err) {
                assert!(why.code == ErrorCode::SnapshotHeld && why.message.contains("'audit'"), "{why}");
            }
        };
        is_refused(false);
        let reader =
            cluster.wait("a handshake", weir_nbd::Client::connect(&host, &address, "disk@b")).unwrap();
        is_refused(true);
        cluster.wait("a read", reader.read(0, 4096)).unwrap();
        assert!(show(&desk, "disk@a").holds.is_empty());

        change(&desk, "disk@b", "audit", Release).unwrap();
        cluster.wait("a deletion", client.ensure_deleted(&"disk".into(), true, true, true)).unwrap();
    }
}

#[test]
fn an_identity_and_a_hold_outlast_a_failover_a_rename_and_a_rollback_and_pass_to_no_namesake() {
    let desk = with_snapshots(1, &["disk@a", "disk@b"]);
    let Desk { cluster, client } = &desk;
    change(&desk, "disk@a", "audit", Place).unwrap();
    let before = show(&desk, "disk@a");
    cluster.restart(cluster.active_controller());
    cluster.world.run_for(10 * SECOND);
    cluster
        .wait("a rename", client.rename_volume(&client.new_request(), &"disk".into(), "new", true))
        .unwrap();
    cluster
        .wait("a rollback", client.roll_back(&client.new_request(), &[show(&desk, "new@a").found()]))
        .unwrap();
    let after = show(&desk, "new@a");
    assert_eq!(
        (&after.identity, Vec::from_iter(after.holds.keys())),
        (&before.identity, vec![&"audit".into()])
    );

    let delete = |name: &str| cluster.wait("a deletion", client.ensure_snapshot_deleted(&name.into(), true));
    assert_eq!(delete("new@a").unwrap_err().code, ErrorCode::SnapshotHeld);
    let sibling = show(&desk, "new@b");
    delete("new@b").unwrap();
    cluster.wait("a snapshot", client.ensure_snapshot(&"new".into(), "b", 0)).unwrap();
    let namesake = show(&desk, "new@b");
    assert!(namesake.holds.is_empty());
    assert_eq!(BTreeSet::from([after, sibling, namesake].map(|it| it.identity.unwrap())).len(), 3);
}

#[test]
fn of_a_hold_and_a_forced_deletion_that_race_exactly_one_succeeds() {
    let names = Vec::from_iter((0..24).map(|nth| format!("disk@s{nth}")));
    let desk = with_snapshots(1, &Vec::from_iter(names.iter().map(String::as_str)));
    let Desk { cluster, client } = &desk;
    let (host, address) = (cluster.world.host(), Machine::Gateway(0).nbd_address());
    let mut outcomes = BTreeSet::new();
    for (nth, name) in (0u32..).zip(&names) {
        let found = [show(&desk, name).found()];
        let _reader = cluster.wait("a handshake", weir_nbd::Client::connect(&host, &address, name)).unwrap();
        let hold = async {
            host.sleep(nth * nth * MILLISECOND / 8).await;
            client.change_hold(&found, "late", Place).await
        };
        let delete = async {
            host.sleep(10 * MILLISECOND).await;
            client.delete_snapshots(&found, true).await
        };
        let (held, deleted) = cluster.wait("both", join(hold, delete));
        let is_there = cluster.wait("a report", client.snapshot(&name.as_str().into(), 0)).is_ok();
        assert!(held.is_ok() == is_there && deleted.is_err() == is_there, "{held:?}, {deleted:?}");
        outcomes.insert(is_there);
    }
    assert_eq!(outcomes.len(), 2);
}

#[test]
fn older_snapshots_get_identities_and_take_holds_once_the_upgrade_is_finished() {
    let cluster = Cluster::before_upgrade(1, Shape::roomy(5));
    cluster.create_volume("disk", 256, copies(3), false);
    let names = (0..150).map(|nth| format!("disk@s{nth}")).collect();
    let take =
        CreateSnapshots { request: 1, names, together: false, unix_seconds: 0, seen: Default::default() };
    cluster.wait_until("the snapshots", || cluster.ask(&take) == Ok(Creation::Done));
    let list = || cluster.ask(&ListSnapshots { volumes: Vec::new() }).unwrap();
    let identities = || BTreeSet::from_iter(list().iter().filter_map(|it| it.identity.get().copied()));
    let snapshots = vec![list()[0].info.id];
    let hold =
        ChangeHold { gate: Gate::early(), snapshots: snapshots.clone(), name: "h".into(), action: Place };
    assert_eq!(cluster.ask(&hold).unwrap_err().code, ErrorCode::NeedsUpgrade);
    assert!(identities().is_empty());

    cluster.finish_upgrade();
    cluster.wait_until("the identities", || identities().len() == 150);
    let given = identities();
    cluster.ask(&hold).unwrap();
    cluster.restart(cluster.active_controller());
    cluster.world.run_for(10 * SECOND);
    assert_eq!(identities(), given);
    assert_eq!(
        cluster.ask(&DeleteSnapshots { snapshots, force: true }).unwrap_err().code,
        ErrorCode::SnapshotHeld
    );
}

//! The directory has recorded what becomes of a name, and cannot tell the cell.

use weir_admin::Named;
use weir_admin::volumes::Delete;
use weir_commands::volumes::AttachMode;
use weir_core::CellId;
use weir_wire::ErrorCode;

use super::desk::{Command, Desk, attaching, creation};
use crate::SECOND;

fn cut_directory_off(desk: &Desk) {
    ["c0", "c1"].iter().for_each(|cell| desk.cluster.world.partition("d0", cell));
}

/// Gives the command up, and cuts the directory off, just after it has recorded the `name`.
fn leave_pending(desk: &Desk, name: &str, command: impl Future) {
    give_up_once_stored(desk, desk.cluster.shape.cells, &format!("n/{name}"), command);
}

fn give_up_once_stored(desk: &Desk, store: usize, key: &str, command: impl Future) {
    let cluster = &desk.cluster;
    let mut command = Box::pin(command);
    let has_key = |value: &[u8]| value.windows(key.len()).any(|it| it == key.as_bytes());
    while !cluster.stores[store].image().values().any(|value| has_key(value)) {
        assert!(cluster.world.try_block_on(SECOND / 100_000, &mut command).is_none());
    }
    cut_directory_off(desk);
}

#[test]
fn a_volume_that_is_yet_to_be_made_is_not_denied() {
    let desk = Desk::new(2);
    let (Desk { cluster, client }, _) = (&desk, desk.new_volume());
    leave_pending(&desk, "new", client.ensure_volume(creation("new".into(), Some(CellId(1)))));
    let (plain, mut guarded) = (Named::from("new"), Named::from("new"));
    guarded.revisions.attachments = Some(0);
    let answers = [
        cluster.wait("a purge", Command::Purge.give(client, &plain)),
        cluster.wait("a deletion", Command::Delete.give(client, &guarded)),
        cluster.wait("a snapshot", Command::Snapshot.give(client, &plain)),
        cluster.wait("a look", client.volume(&plain)).map(drop),
    ];
    assert_eq!(answers.map(|it| it.map_err(|why| why.code)), [Err(ErrorCode::Busy); 4]);
    cluster.heal();
    desk.settle(Command::Purge, &plain).unwrap();
    cluster.world.run_for(5 * SECOND);
    assert!(cluster.wait("a look", client.is_gone(&plain)).unwrap());
}

#[test]
fn a_forced_deletion_calls_off_a_creation_that_has_not_reached_its_cell() {
    let desk = Desk::new(2);
    let (Desk { cluster, client }, _) = (&desk, desk.new_volume());
    leave_pending(&desk, "new", client.ensure_volume(creation("new".into(), Some(CellId(1)))));
    let deleted = cluster.wait("a deletion", Command::Delete.give(client, &"new".into()));
    assert_eq!(deleted.map_err(|why| why.code), Err(ErrorCode::ChangePending));
    cluster.heal();
    cluster.world.run_for(10 * SECOND);
    assert!(cluster.wait("a look", client.is_gone(&"new".into())).unwrap());
}

#[test]
fn what_a_rename_is_yet_to_bring_is_not_denied() {
    let desk = Desk::new(2);
    let (Desk { cluster, client }, volume) = (&desk, desk.new_volume());
    desk.settle(Command::Snapshot, &volume).unwrap();
    let name = format!("{}-renamed", volume.name);
    leave_pending(&desk, &name, Command::Rename.give(client, &volume));
    let answers = [
        cluster.wait("a deletion", client.ensure_snapshot_deleted(&format!("{name}@now").into(), false)),
        cluster.wait("a detach", Command::Detach.give(client, &(&name).into())),
        cluster.wait("a list", client.list_snapshots(&[name], 0)).map(drop),
    ];
    assert_eq!(answers.map(|it| it.map_err(|why| why.code)), [Err(ErrorCode::Busy); 3]);
}

#[test]
fn no_setting_and_no_repeated_attach_is_confirmed_while_a_deletion_is_on_its_way() {
    let desk = Desk::new(2);
    let (Desk { cluster, client }, volume) = (&desk, desk.new_volume());
    cut_directory_off(&desk);
    let delete = Delete { volumes: vec![volume.clone()], force: true, purge: false };
    assert!(cluster.world.try_block_on(3 * SECOND, client.delete_volumes(delete)).is_none());
    let as_it_is = attaching(&volume, "first", AttachMode::Exclusive);
    let answers = [
        cluster.wait("an attach", client.ensure_attachment(as_it_is)).map(drop),
        cluster.wait("caps", Command::CapBandwidth.give(client, &volume)),
        cluster.wait("a policy", Command::Policy.give(client, &volume)),
        cluster.wait("a reservation", Command::Reserve.give(client, &volume)),
        cluster.wait("a growth", Command::Grow.give(client, &volume)),
    ];
    assert_eq!(answers.map(|it| it.map_err(|why| why.code)), [Err(ErrorCode::Busy); 5]);
}

#[test]
fn a_volume_that_is_purged_before_the_directory_has_seen_it_is_not_made_again() {
    let desk = Desk::new(2);
    let (Desk { cluster, client }, _) = (&desk, desk.new_volume());
    let create = client.ensure_volume(creation("newcomer".into(), Some(CellId(1))));
    give_up_once_stored(&desk, 1, "newcomer", create);
    let volume = Named::from("newcomer");
    let early = cluster.wait("a purge", Command::Purge.give(client, &volume));
    cluster.heal();
    early.or_else(|_| desk.settle(Command::Purge, &volume)).unwrap();
    cluster.world.run_for(10 * SECOND);
    assert!(cluster.wait("a look", client.is_gone(&volume)).unwrap());
}

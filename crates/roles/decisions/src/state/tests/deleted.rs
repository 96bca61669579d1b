//! Deleted volumes that the cell still keeps.

use std::time::Duration;

use weir_commands::names::UndeleteVolume;
use weir_core::{SessionId, VolumeId};
use weir_wire::control::{Claimed, Lookup, Notification, Purpose, Release};
use weir_wire::types::writers::ConnectionId;
use weir_wire::{AdminError, ErrorCode};

use super::rig::{Owned, Rig, copies};

/// It keeps deleted volumes for a minute, and `v` has two sealed extents.
fn rig() -> (Rig, SessionId, Owned) {
    let mut rig = Rig::new(&[64; 5]);
    rig.cell.cx.config.keep_deleted = Duration::from_secs(60);
    let (gateway, owned) = rig.attach(copies(3));
    rig.write(owned, 2);
    (rig, gateway, owned)
}

fn delete(rig: &mut Rig) {
    rig.cell.delete_volumes(&["v".into()]).unwrap();
    rig.flush();
}

fn undelete(rig: &mut Rig, request: u64, volume: VolumeId, name: &str) -> Result<(), AdminError> {
    rig.cell.undelete_volume(&UndeleteVolume { request, volume, name: name.into() })
}

#[test]
fn a_deleted_volume_keeps_its_space_for_the_whole_time_whatever_the_next_controller_is_set_to() {
    let (mut rig, _, owned) = rig();
    let before = rig.cell.status();
    delete(&mut rig);
    let after = rig.cell.status();
    assert_eq!(
        (after.volumes, after.deleted.volumes, after.deleted.raw_bytes),
        (0, 1, rig.cell.extents.raw_bytes())
    );
    assert_eq!(after.space["3"].stored_bytes, before.space["3"].stored_bytes);

    rig.run(35.0);
    rig.cell.cx.config.keep_deleted = Duration::ZERO;
    rig.fail_over();
    rig.run(25.0);
    assert_eq!(rig.cell.trash.ids().count(), 1);
    rig.run(10.0);
    assert!(rig.cell.volumes.iter().next().is_none() && rig.cell.extents.is_empty());
    assert!(undelete(&mut rig, 100, owned.volume, "v").is_err());
    rig.assert_at_rest();
}

#[test]
fn a_pause_of_the_leader_purges_no_deleted_volume() {
    let (mut rig, _, owned) = rig();
    delete(&mut rig);
    rig.cell.advance(rig.cell.cx.now + Duration::from_secs(3600), rig.store.metadata_version);
    rig.run(50.0);
    undelete(&mut rig, 100, owned.volume, "v").unwrap();
}

#[test]
fn a_deleted_volume_s_name_is_free_at_once_and_it_comes_back_only_under_a_free_name_and_only_once() {
    let (mut rig, _, owned) = rig();
    delete(&mut rig);
    rig.cell.delete_remaining(&[owned.volume]).unwrap();
    rig.create("v", copies(3)).unwrap();
    assert_eq!(undelete(&mut rig, 100, owned.volume, "v").unwrap_err().code, ErrorCode::NameTaken);
    (0..2).for_each(|_repeat| undelete(&mut rig, 100, owned.volume, "old").unwrap());
    assert!(undelete(&mut rig, 101, owned.volume, "again").is_err());
    assert_eq!(rig.cell.purge_volumes(&[owned.volume]).unwrap_err().code, ErrorCode::VolumeNotDeleted);
    rig.run(70.0);
    rig.fail_over();
    assert_eq!(rig.cell.describe_volume("old").unwrap().extents, 2);
}

#[test]
fn a_deleted_volume_s_owner_must_let_go_its_clients_are_shut_out_and_a_gateway_seals_what_was_left_open() {
    let (mut rig, gateway, owned @ Owned { volume, epoch }) = rig();
    let writer = Some(ConnectionId {
        fencing_token: rig.cell.lookup(&Lookup::of("v")).unwrap().fencing_token,
        attachment: None,
    });
    rig.open(owned, Purpose::Writes).unwrap();
    delete(&mut rig);
    rig.fail_over_without_grace_period();
    rig.run(0.5);
    assert!(
        rig.gateways[&gateway]
            .1
            .iter()
            .any(|notifications| matches!(notifications, Notification::HandOver(..)))
    );
    rig.cell.release(Release { volume, epoch });
    assert!(matches!(rig.claim(gateway, volume, None), Claimed::NoSuchVolume));

    rig.run(4.0);
    assert!(matches!(rig.claim(gateway, volume, writer), Claimed::NoSuchVolume));
    assert!(matches!(rig.claim(gateway, volume, None), Claimed::Granted(_)));
    undelete(&mut rig, 100, volume, "v").unwrap();
    assert!(matches!(rig.claim(gateway, volume, writer), Claimed::Refused(_)));
}

#[test]
fn a_full_cell_says_what_deleted_volumes_hold_and_purging_frees_it_at_once() {
    let (mut rig, _, owned) = rig();
    rig.fill(owned);
    delete(&mut rig);
    assert!(rig.warns("weir volume purge"));
    rig.cell.purge_volumes(&[owned.volume, owned.volume]).unwrap();
    rig.run(3.0);
    assert_eq!(rig.pieces_on_disks(), 0);
}

#[test]
fn time_in_which_no_volume_can_be_undeleted_does_not_count() {
    let (mut rig, _, owned) = rig();
    delete(&mut rig);
    (0..3).for_each(|node| rig.kill(node));
    rig.fail_over();
    rig.run(120.0);
    assert!(!rig.cell.takes_commands());
    (0..3).for_each(|node| rig.restart(node));
    rig.run(10.0);
    undelete(&mut rig, 100, owned.volume, "v").unwrap();
}

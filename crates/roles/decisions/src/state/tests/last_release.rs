//! What a controller of the last release finds in the store before the upgrade is finished, and what it leaves there.

use std::time::Duration;

use weir_core::compat::{self, Added, ClusterVersion};
use weir_core::{MetadataVersion, Restoration, SessionId, TermNonce, VolumeId};

use super::rig::{Rig, copies};
use crate::records::{CellRecord, DOUBTS, Key, RecordError, VolumeRecord, check_readable_at};

fn edit<T: serde::Serialize + serde::de::DeserializeOwned>(
    rig: &mut Rig,
    key: Key,
    change: impl FnOnce(&mut T),
) {
    let value = rig.store.records.get_mut(key.to_string().as_bytes()).unwrap();
    let mut record = compat::decode(value).unwrap();
    change(&mut record);
    *value = compat::encode(&record);
}

fn restored() -> (Rig, [VolumeId; 2]) {
    let mut rig = Rig::before_upgrade(&[64; 4]);
    let volumes = ["a", "b"].map(|name| rig.create(name, copies(2)).unwrap());
    rig.run(1.0);
    rig.restore(rig.store.records.clone());
    (rig, volumes)
}

fn doubts_of_next_term(rig: &mut Rig, volumes: [VolumeId; 2]) -> [bool; 2] {
    rig.fail_over();
    rig.run(2.0);
    assert!(rig.cell.is_validated());
    volumes.map(|id| rig.cell.volumes.is_in_doubt(id))
}

fn stops_last_release(rig: &Rig) -> bool {
    compat::decode::<CellRecord>(&rig.store.records[&b"cell"[..]]).unwrap().rolled_back.is_some()
}

#[test]
fn it_is_stopped_until_the_last_loss_has_been_accepted() {
    let (mut rig, volumes) = restored();
    for (id, doubts) in volumes.into_iter().zip([[true, true], [false, true]]) {
        assert_eq!(doubts_of_next_term(&mut rig, volumes), doubts);
        assert!(stops_last_release(&rig));
        rig.accept_loss(id);
        rig.flush();
    }
    assert!(!stops_last_release(&rig));
}

#[test]
fn it_is_stopped_for_as_long_as_it_could_undelete_a_doubted_volume() {
    let (mut rig, volumes) = restored();
    doubts_of_next_term(&mut rig, volumes);
    rig.cell.cx.config.keep_deleted = Duration::from_secs(60);
    rig.cell.delete_volumes(&["a".into()]).unwrap();
    rig.accept_loss(volumes[1]);
    rig.run(1.0);
    assert!(stops_last_release(&rig));
    rig.run(70.0);
    assert!(!stops_last_release(&rig));
}

#[test]
fn the_objections_that_have_stopped_it_give_way_to_the_doubts() {
    let (mut rig, volumes) = restored();
    edit(&mut rig, Key::Cell, |cell: &mut CellRecord| {
        *cell = cell.with_objections(vec!["n0".into(), "n1".into()])
    });
    assert_eq!(doubts_of_next_term(&mut rig, volumes), [true, true]);
    assert!(stops_last_release(&rig));
}

#[test]
fn a_late_objection_ends_only_if_its_node_shows_what_the_restore_has_given_up_and_no_more() {
    let (mut rig, volumes) = restored();
    let lost = rig.store.metadata_version;
    let backup = MetadataVersion { revision: lost.revision - 1, ..lost };
    doubts_of_next_term(&mut rig, volumes);
    volumes.into_iter().for_each(|id| rig.accept_loss(id));
    rig.flush();
    let first = rig.store.metadata_version;
    let unknown = MetadataVersion { revision: first.revision + 1000, term_nonce: TermNonce(999), ..first };
    rig.store.restoration = Some(Restoration { backup, first });
    edit(&mut rig, Key::Cell, |cell: &mut CellRecord| *cell = cell.with_objections(vec!["n3".into()]));
    rig.fail_over();

    let mut stands_after = |node: usize, seen, relayed| {
        let mut beat = rig.nodes[node].beat.clone();
        (beat.seen, beat.relayed) = (seen, relayed);
        let _or_refused = rig.cell.heartbeat(beat);
        rig.flush();
        stops_last_release(&rig)
    };
    assert!(stands_after(2, Some(lost), vec![]));
    assert!([None, Some(backup), Some(first)].into_iter().all(|seen| stands_after(3, seen, vec![])));
    assert!(stands_after(3, Some(lost), vec![unknown]));
    assert!(!stands_after(3, Some(lost), vec![]), "the cell stays stopped");
    assert_eq!(doubts_of_next_term(&mut rig, volumes), [false, false]);
}

#[test]
fn it_is_stopped_from_the_start_by_the_backup_of_a_store_that_had_been_restored_itself() {
    let (mut rig, volumes) = restored();
    assert!(!stops_last_release(&rig));
    rig.restore(rig.store.records.clone());
    assert!(stops_last_release(&rig));
    assert_eq!(doubts_of_next_term(&mut rig, volumes), [true, true]);
}

#[test]
fn a_dismissal_that_it_has_been_given_ends_the_doubts() {
    let (mut rig, volumes) = restored();
    edit(&mut rig, Key::Cell, |cell: &mut CellRecord| cell.dismissed = Added::always(vec![DOUBTS.into()]));
    assert_eq!(doubts_of_next_term(&mut rig, volumes), [false, false]);
}

#[test]
fn a_volume_that_it_has_served_is_not_doubted_afterwards_and_nor_is_any_once_it_has_finished_the_restore() {
    for is_finished in [false, true] {
        let (mut rig, volumes) = restored();
        edit(&mut rig, Key::Volume(volumes[0]), |volume: &mut VolumeRecord| {
            volume.owner = Some(SessionId(1))
        });
        if is_finished {
            edit(&mut rig, Key::Cell, |cell: &mut CellRecord| {
                cell.given_up_below = Added::always(cell.piece_floor)
            });
        }
        assert_eq!(doubts_of_next_term(&mut rig, volumes), [false, !is_finished]);
    }
}

#[test]
fn no_record_of_a_later_format_or_kind_may_be_written_or_deleted() {
    let check =
        |key: Key, value| check_readable_at(ClusterVersion::default(), key.to_string().as_bytes(), value);
    let [old, new] = [ClusterVersion::default(), ClusterVersion::OF_THIS_RELEASE]
        .map(|cluster_version| compat::encode(&CellRecord { cluster_version, ..CellRecord::default() }));
    assert_eq!(check(Key::Cell, Some(&old)), Ok(()));
    assert_eq!(check(Key::Cell, Some(&new)), Err(RecordError::TooEarly(Key::Cell)));
    assert_eq!(check(Key::Roster, None), Err(RecordError::TooEarly(Key::Roster)));
}

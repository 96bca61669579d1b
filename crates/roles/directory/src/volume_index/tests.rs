use weir_commands::directory::{Declined, Permit, VolumeList};
use weir_commands::tenants::TenantQuota;

use super::*;

const CELL: CellId = CellId(1);

fn call(request: u64) -> CreateVolumes {
    let policy = Policy::new(3, None).unwrap();
    CreateVolumes {
        request,
        names: vec!["a".into()],
        size_bytes: 4096,
        policy,
        shared: false,
        tenant: None,
        cell: None,
        stays_uncompressed: Default::default(),
        flash: Default::default(),
        filled_by: Default::default(),
    }
}

fn volume_list(names: &[&str]) -> VolumeList {
    VolumeList {
        held: Default::default(),
        moves: Default::default(),
        cluster_version: ClusterVersion::default(),
        permit: Permit(7),
        names: names.iter().map(|&name| name.into()).collect(),
        marked: Vec::new(),
        requests: Default::default(),
        tenants: Default::default(),
        directory: Default::default(),
        unsettled: Default::default(),
        quotas: Default::default(),
        mark: Default::default(),
        gone: Default::default(),
    }
}

fn after_a_crash(volume_index: VolumeIndex) -> VolumeIndex {
    let mut standby = Standby::default();
    volume_index.changes.iter().for_each(|(key, value)| standby.apply(key.as_bytes(), value.as_deref()));
    VolumeIndex { changes: volume_index.changes, ..standby.into_volume_index().unwrap() }
}

#[test]
fn formats_match_their_samples() {
    weir_samples::check("directory", |samples| {
        samples.of::<ClusterVersion>("c/CELL");
        samples.of::<super::held_names::HeldInCell>("h/CELL");
        samples.of::<Entry>("n/NAME");
        samples.of::<TenantQuota>("q/TENANT");
        samples.of::<CellStore>("s/CELL");
        samples.of::<weir_commands::spent::SpentRequest>("spent/NUMBER");
        samples.of::<Complete>("complete/names");
    });
}

#[test]
fn a_creation_that_was_recorded_is_finished_after_a_crash() {
    let mut volume_index = VolumeIndex::default();
    volume_index.create(&call(1), &[CELL]);
    let mut volume_index = after_a_crash(volume_index);
    assert_eq!(volume_index.has_recorded(1, &["a".into()]), Ok(true));
    assert!(volume_index.has_recorded(2, &["a".into()]).is_err());
    assert!(volume_index.reconcile(CellId(0), &volume_list(&[])).is_none());
    assert_eq!(volume_index.reconcile(CELL, &volume_list(&[])).unwrap().create[0].names, ["a"]);
    assert!(volume_index.reconcile(CELL, &volume_list(&["a"])).is_none());
    assert!(after_a_crash(volume_index).lagging_cells(&call(1).names).is_empty());
}

#[test]
fn a_name_is_free_only_once_its_cell_is_found_without_it() {
    let mut volume_index = VolumeIndex::default();
    volume_index.create(&call(1), &[CELL]);
    volume_index.delete(&call(1).names).unwrap();
    let mut volume_index = after_a_crash(volume_index);
    assert_eq!(volume_index.reconcile(CELL, &volume_list(&["a"])).unwrap().delete, ["a"]);
    assert!(volume_index.has_recorded(2, &["a".into()]).is_err());
    assert!(volume_index.reconcile(CELL, &volume_list(&[])).is_none());
    assert_eq!(after_a_crash(volume_index).has_recorded(2, &["a".into()]), Ok(false));
}

#[test]
fn a_name_that_is_only_held_is_given_or_freed_by_the_next_list() {
    for (listed, gone) in [("a", "b"), ("b", "a")] {
        let mut volume_index = VolumeIndex::default();
        volume_index.reconcile(CELL, &volume_list(&["a"]));
        let rename = RenameVolume {
            request: 2,
            from: "a".into(),
            to: "b".into(),
            seen: Seen::default(),
            force: Default::default(),
        };
        volume_index.hold_for_rename(CELL, &rename).unwrap();
        assert!(volume_index.delete(&["a".into()]).is_err());
        let mut volume_index = after_a_crash(volume_index);
        assert!(volume_index.has_recorded(3, &["b".into()]).is_err());
        assert!(volume_index.reconcile(CELL, &volume_list(&[listed])).is_none());
        assert_eq!((volume_index.cell_of(listed), volume_index.cell_of(gone)), (Some(CELL), None));
    }
}

#[test]
fn a_clone_is_made_after_a_crash_unless_its_snapshot_has_been_deleted() {
    let (mut volume_index, snapshot) = (VolumeIndex::default(), VolumeId { cell: CELL, serial: 3 });
    let stage =
        Stage::Cloning { snapshot, snapshot_name: "t@s".into(), size_bytes: 1, shared: false, tenant: None };
    volume_index.set("a", Some(Entry { cell: CELL, request: Some(1), stage }));
    let mut volume_index = after_a_crash(volume_index);
    let change_volumes = volume_index.reconcile(CELL, &volume_list(&[])).unwrap();
    assert_eq!((change_volumes.clone[0].0, change_volumes.clone[0].1.names.len()), (snapshot, 1));
    volume_index.withdraw(&Declined { missing: vec![snapshot], ..Declined::default() });
    assert!(volume_index.reconcile(CELL, &volume_list(&[])).is_none());
    assert_eq!(after_a_crash(volume_index).cell_of("a"), None);
}

#[test]
fn a_volume_that_turns_out_to_have_a_snapshot_is_spared() {
    let (mut volume_index, names) = (VolumeIndex::default(), call(1).names);
    volume_index.create(&call(1), &[CELL]);
    let targets = volume_index.identify(&names);
    volume_index.delete(&names).unwrap();
    volume_index.withdraw(&Declined { spared: names, ..Declined::default() });
    assert!(volume_index.reconcile(CELL, &volume_list(&["a"])).is_none());
    assert_eq!(after_a_crash(volume_index).first_not_deleted(&targets).as_deref(), Some("a"));
}

#[test]
fn both_names_of_a_renamed_volume_are_held_until_its_cell_is_seen_with_the_new_one() {
    let mut volume_index = VolumeIndex::default();
    volume_index.reconcile(CELL, &volume_list(&["a"]));
    volume_index
        .rename(&RenameVolume {
            request: 2,
            from: "a".into(),
            to: "b".into(),
            seen: Default::default(),
            force: Default::default(),
        })
        .unwrap();
    let mut volume_index = after_a_crash(volume_index);
    assert!(
        volume_index
            .rename(&RenameVolume {
                request: 3,
                from: "a".into(),
                to: "c".into(),
                seen: Default::default(),
                force: Default::default()
            })
            .is_err()
    );
    assert!(["a", "b"].iter().all(|&name| volume_index.delete(&[name.into()]).is_err()));
    assert_eq!(volume_index.reconcile(CELL, &volume_list(&["a"])).unwrap().rename[0].to, "b");
    assert!(volume_index.reconcile(CELL, &volume_list(&["b"])).is_none());
    assert_eq!(after_a_crash(volume_index).names(), ["b"]);
}

#[test]
fn an_empty_directory_learns_the_names_from_the_cells_and_deletes_nothing() {
    let mut volume_index = VolumeIndex::default();
    assert!(volume_index.reconcile(CELL, &volume_list(&["a"])).is_none());
    assert!(volume_index.reconcile(CellId(0), &volume_list(&["a"])).is_none());
    assert_eq!(after_a_crash(volume_index).cell_of("a"), Some(CELL));
}

#[test]
fn records_of_version_8_are_read_once_every_cell_has_version_10() {
    let mut standby = Standby::default();
    standby.apply(b"c/2", Some(&[8, 8]));
    standby.apply(b"n/a", Some(&[8, 2, 1, 9, 1]));
    assert!(matches!(
        standby.check_readable(),
        Err(Unreadable::Release(Mismatch::TooNew { cluster: 8, .. }))
    ));
    standby.apply(b"c/2", Some(&[10, 10]));
    let volume_index = standby.into_volume_index().unwrap();
    assert_eq!((volume_index.cells(), volume_index.cell_of("a")), (3, Some(CellId(2))));
    assert_eq!(volume_index.has_recorded(9, &["a".into()]), Ok(true));
}

#[test]
fn only_one_of_two_names_for_a_deleted_volume_is_sent_at_a_time_and_it_survives_the_other_s_refusal() {
    let (mut volume_index, volume) = (VolumeIndex::default(), VolumeId { cell: CELL, serial: 1 });
    for (request, name) in [(1, "a"), (2, "b")] {
        let stage = Stage::Undeleting { volume, size_bytes: 4096, tenant: None };
        volume_index.set(name, Some(Entry { cell: CELL, request: Some(request), stage }));
    }
    assert_eq!(volume_index.reconcile(CELL, &volume_list(&[])).unwrap().undelete.len(), 1);
    assert_eq!(volume_index.reconcile(CELL, &volume_list(&["a"])).unwrap().undelete.len(), 1);
    volume_index.withdraw(&Declined { missing: vec![volume], ..Declined::default() });
    assert!(volume_index.reconcile(CELL, &volume_list(&["a"])).is_none());
    assert_eq!((volume_index.cell_of("a"), volume_index.cell_of("b")), (Some(CELL), None));
}

fn changes(names: &[&str], gone: &[&str]) -> VolumeList {
    let gone = compat::Added::new(compat::Gate::early(), volume_list(gone).names);
    VolumeList { gone, ..volume_list(names) }
}

#[test]
fn a_list_of_changes_frees_only_the_names_that_it_calls_gone_and_what_is_pending_is_still_ordered() {
    let mut volume_index = VolumeIndex::default();
    volume_index.reconcile(CELL, &volume_list(&["doomed", "kept", "old"]));
    volume_index.create(&call(1), &[CELL]);
    volume_index.delete(&["doomed".into()]).unwrap();
    let rename = RenameVolume {
        request: 2,
        from: "old".into(),
        to: "new".into(),
        seen: Default::default(),
        force: Default::default(),
    };
    volume_index.rename(&rename).unwrap();
    for _ in 0..2 {
        let ordered = volume_index.reconcile(CELL, &changes(&[], &[])).unwrap();
        assert_eq!(
            [&ordered.create[0].names[0], &ordered.delete[0], &ordered.rename[0].to],
            ["a", "doomed", "new"]
        );
    }
    assert!(volume_index.reconcile(CELL, &changes(&["a", "new"], &["doomed", "old"])).is_none());
    assert_eq!(after_a_crash(volume_index).names(), ["a", "kept", "new"]);
}

#[test]
fn a_name_that_two_cells_have_is_not_forgotten_by_a_list_of_changes() {
    let mut volume_index = VolumeIndex::default();
    volume_index.reconcile(CellId(0), &volume_list(&["a"]));
    volume_index.reconcile(CELL, &volume_list(&["a"]));
    volume_index.reconcile(CELL, &changes(&[], &[]));
    volume_index.reconcile(CellId(0), &changes(&[], &["a"]));
    assert_eq!(volume_index.cell_of("a"), Some(CELL));
}

#[test]
fn a_purge_outlasts_a_crash_and_ends_with_its_deletion() {
    let (mut index, names) = (VolumeIndex::default(), ["a".to_owned()]);
    index.reconcile(CELL, &volume_list(&["a"]));
    index.delete(&names).unwrap();
    index.purge_too(&names);
    let mut index = after_a_crash(index);
    assert_eq!([index.to_purge_among(&names), index.names()], [&names; 2]);

    index.withdraw(&Declined { spared: names.to_vec(), ..Declined::default() });
    index.delete(&names).unwrap();
    assert!(index.to_purge_among(&names).is_empty());
    assert!(after_a_crash(index).to_purge_among(&names).is_empty());
}

//! Names, tenants and quotas.

use std::time::Duration;

use weir_commands::names::{RenameVolume, UndeleteVolume};
use weir_commands::tenants::{Allocation, SetQuota, SetTenant, TenantQuota};
use weir_commands::volumes::{AttachMode, AttachmentChange, ChangeAttachments, CreateVolumes, GrowVolume};
use weir_core::compat::{Added, Gate};
use weir_core::size::GIB;
use weir_wire::control::{Lookup, Release, Renew};
use weir_wire::types::usage::{Answered, Tallies, Tally};
use weir_wire::types::writers::{Attachment, AttachmentId};
use weir_wire::{AdminError, ErrorCode};

use super::rig::{Rig, copies};

/// The gateways confirm the change, and the owner releases the volume.
fn give(rig: &mut Rig, name: &str, tenant: &str) -> Result<(), AdminError> {
    begin_to_give(rig, name, tenant)?;
    rig.run(0.1);
    let record = &rig.cell.volumes.named(name).unwrap().record;
    rig.cell.release(Release { volume: record.info.id, epoch: record.epoch });
    rig.run(0.1);
    Ok(())
}

fn begin_to_give(rig: &mut Rig, name: &str, tenant: &str) -> Result<(), AdminError> {
    rig.cell.set_tenant(&SetTenant {
        name: name.into(),
        tenant: Some(tenant.into()),
        seen: Default::default(),
    })
}

#[test]
fn a_rename_takes_the_snapshots_along_and_leaves_the_owner_alone() {
    let mut rig = Rig::new(&[64; 5]);
    let (_, head) = rig.attach(copies(3));
    rig.snapshot(head, "v@a", &[]);
    rig.clone_of("v@a", &["v2"]).unwrap();
    let rename = |request, to: &str| RenameVolume {
        request,
        from: "v".into(),
        to: to.into(),
        seen: Default::default(),
        force: Default::default(),
    };
    assert!(["v2", "v", "a@b"].iter().all(|to| rig.cell.rename_volume(&rename(100, to)).is_err()));
    (0..2).for_each(|_repeat| rig.cell.rename_volume(&rename(100, "w")).unwrap());
    rig.write(head, 1);
    rig.fail_over();
    assert_eq!(rig.cell.volumes.names(), ["v2", "w"]);
    assert_eq!(
        (rig.cell.volumes.snapshot_names_of("v").len(), rig.cell.volumes.snapshot_names_of("w")),
        (0, vec!["w@a".into()])
    );
    assert_eq!(rig.cell.describe_volume("v2").unwrap().origin.as_deref(), Some("w@a"));
}

#[test]
fn a_volume_s_snapshots_change_tenant_with_it_and_its_clones_do_not() {
    let mut rig = Rig::new(&[64; 5]);
    let (session, head) = rig.attach(copies(3));
    give(&mut rig, "v", "red").unwrap();
    let head = rig.take_over(session, head.volume, None);
    rig.snapshot(head, "v@a", &[]);
    rig.clone_of("v@a", &["c"]).unwrap();
    give(&mut rig, "v", "blue").unwrap();
    rig.flush();
    rig.fail_over();
    let is_red_s =
        |name: &str| rig.cell.lookup(&Lookup { tenant: Some("red".into()), ..Lookup::of(name) }).is_some();
    assert_eq!(["v", "v@a", "c"].map(is_red_s), [false, false, true]);
}

#[test]
fn no_attachment_for_nvme_outlasts_a_change_of_tenant() {
    let rig = Rig::new(&[64; 5]);
    let portals = Added::new(Gate::open(rig.cell.cluster_version()).unwrap(), vec!["g:4420".into()]);
    check_outlasts_no_tenant(rig, Attachment { portals, ..plain_attachment() });
}

#[test]
fn with_credentials_no_attachment_at_all_outlasts_a_change_of_tenant() {
    let mut rig = Rig::new(&[64; 5]);
    rig.cell.cx.config.checks_jobs = true;
    check_outlasts_no_tenant(rig, plain_attachment());
}

fn plain_attachment() -> Attachment {
    Attachment::at(AttachmentId(1), "g".into(), "g:10809".into(), false)
}

fn check_outlasts_no_tenant(mut rig: Rig, new: Attachment) {
    let volume = rig.attach(copies(3)).1.volume;
    give(&mut rig, "v", "red").unwrap();
    let attach = || AttachmentChange::Attach(new.clone(), AttachMode::Exclusive);
    let change = |rig: &mut Rig, revision, change| {
        rig.cell.change_attachments(&ChangeAttachments { volume, revision, change }).map_err(|why| why.code)
    };
    change(&mut rig, 0, attach()).unwrap();
    assert_eq!(begin_to_give(&mut rig, "v", "blue").unwrap_err().code, ErrorCode::VolumeInUse);
    change(&mut rig, 1, AttachmentChange::Detach).unwrap();
    begin_to_give(&mut rig, "v", "blue").unwrap();
    assert_eq!(change(&mut rig, 2, attach()), Err(ErrorCode::Busy));
}

#[test]
fn nothing_takes_a_tenant_over_its_quota_and_a_refusal_changes_nothing() {
    let mut rig = Rig::new(&[64; 5]);
    rig.cell.cx.config.keep_deleted = Duration::from_secs(60);
    let (session, head) = rig.attach(copies(3));
    let [deleted, _] = ["d", "w"].map(|name| rig.create(name, copies(3)).unwrap());
    ["v", "d"].into_iter().for_each(|name| give(&mut rig, name, "red").unwrap());
    let head = rig.take_over(session, head.volume, None);
    rig.snapshot(head, "v@a", &[]);
    rig.cell.delete_remaining(&[deleted]).unwrap();
    let set = |rig: &mut Rig, volumes, size_bytes| {
        rig.cell
            .set_quota(SetQuota { tenant: "red".into(), quota: TenantQuota::new(volumes, size_bytes) })
            .unwrap();
        rig.flush();
    };
    let grow = |rig: &mut Rig, size_bytes| {
        rig.cell.grow_volume(GrowVolume { name: "v".into(), size_bytes, seen: Default::default() })
    };
    let create = CreateVolumes {
        request: 100,
        names: vec!["n".into()],
        size_bytes: GIB,
        policy: copies(3),
        shared: false,
        tenant: Some("red".into()),
        cell: None,
        stays_uncompressed: Default::default(),
        flash: Default::default(),
        filled_by: Default::default(),
    };
    let undelete = UndeleteVolume { request: 101, volume: deleted, name: "d".into() };
    for (volumes, size_bytes) in [(Some(1), None), (None, Some(2 * GIB - 1))] {
        set(&mut rig, volumes, size_bytes);
        rig.fail_over();
        rig.run(1.0);
        let outcomes = [
            rig.cell.create_volumes(create.clone()),
            rig.clone_of("v@a", &["c"]),
            give(&mut rig, "w", "red"),
            rig.cell.undelete_volume(&undelete),
        ];
        assert!(
            outcomes
                .iter()
                .all(|outcome| outcome.as_ref().is_err_and(|why| why.code == ErrorCode::QuotaExceeded)),
            "{outcomes:?}"
        );
        assert_eq!(rig.cell.volumes.allocations()["red"], Allocation::of(1, GIB));
    }
    assert!(grow(&mut rig, 2 * GIB).is_err());
    set(&mut rig, Some(0), Some(2 * GIB));
    grow(&mut rig, 2 * GIB).unwrap();
    set(&mut rig, None, None);
    rig.cell.create_volumes(create).unwrap();
}

fn finds(rig: &mut Rig, tenant: &str) -> [bool; 2] {
    ["v", "v@a"]
        .map(|name| rig.cell.lookup(&Lookup { tenant: Some(tenant.into()), ..Lookup::of(name) }).is_some())
}

#[test]
fn a_new_tenant_is_admitted_only_once_a_silent_gateway_s_session_has_ended_and_then_by_the_next_leader() {
    let mut rig = Rig::new(&[64; 5]);
    let (silent, head) = rig.attach(copies(3));
    give(&mut rig, "v", "red").unwrap();
    let head = rig.take_over(silent, head.volume, None);
    rig.snapshot(head, "v@a", &[]);
    rig.gateways.remove(&silent);
    begin_to_give(&mut rig, "v", "blue").unwrap();
    for _ in 0..2 {
        rig.run(2.0);
        assert_eq!([finds(&mut rig, "red"), finds(&mut rig, "blue")], [[false; 2]; 2]);
        assert_eq!(rig.cell.volumes.allocations()["blue"], Allocation::of(1, GIB));
        assert_eq!(begin_to_give(&mut rig, "v", "green").unwrap_err().code, ErrorCode::Busy);
        rig.fail_over();
    }
    rig.run(8.0);
    assert_eq!([finds(&mut rig, "red"), finds(&mut rig, "blue")], [[false; 2], [true; 2]]);
    assert!(rig.renew(silent).is_err());
}

/// Checks that a directory which listed the cell before the `step` is told of just these names, and needs no others.
#[track_caller]
fn changes_only(rig: &mut Rig, expected: &[&str], step: impl FnOnce(&mut Rig)) {
    let others = |rig: &Rig| {
        let names = rig.cell.volumes.names().into_iter().filter(|name| !expected.contains(&name.as_str()));
        Vec::from_iter(names.map(|name| (rig.cell.volumes.listed(&name), name)))
    };
    let (mark, before) = (rig.cell.volumes.list_mark(&mut rig.cell.cx, Gate::ALWAYS), others(rig));
    step(rig);
    assert_eq!(Vec::from_iter(rig.cell.volumes.names_changed_since(&mark).unwrap()), expected);
    assert_eq!(others(rig), before);
}

#[test]
fn the_directory_is_told_only_of_the_names_that_have_changed() {
    let rig = &mut Rig::new(&[64; 5]);
    rig.cell.cx.config.keep_deleted = Duration::from_secs(60);
    let (_, head) = rig.attach(copies(3));
    let volume = rig.create("d", copies(3)).unwrap();
    changes_only(rig, &[], |rig| _ = rig.write(head, 1));
    changes_only(rig, &["n"], |rig| _ = rig.create("n", copies(3)).unwrap());
    let rename = RenameVolume {
        request: 100,
        from: "n".into(),
        to: "m".into(),
        seen: Default::default(),
        force: Default::default(),
    };
    changes_only(rig, &["m", "n"], |rig| rig.cell.rename_volume(&rename).unwrap());
    changes_only(rig, &["m"], |rig| begin_to_give(rig, "m", "red").unwrap());
    changes_only(rig, &["m"], |rig| rig.run(1.0));
    changes_only(rig, &["d"], |rig| rig.cell.volumes.outlast_deletion(&mut rig.cell.cx, volume));
    changes_only(rig, &["d"], |rig| rig.cell.delete_remaining(&[volume]).unwrap());
}

#[test]
fn the_directory_is_told_all_names_after_a_failover_or_thousands_of_changes() {
    let mut rig = Rig::new(&[64; 5]);
    rig.create("v", copies(3)).unwrap();
    let take_mark = |rig: &mut Rig| rig.cell.volumes.list_mark(&mut rig.cell.cx, Gate::ALWAYS);
    let of_last_term = take_mark(&mut rig);
    rig.flush();
    rig.fail_over();
    let mark = take_mark(&mut rig);
    assert_eq!(rig.cell.volumes.names_changed_since(&of_last_term), None);
    for blocks in 1..5000 {
        let grow = GrowVolume { name: "v".into(), size_bytes: GIB + 4096 * blocks, seen: Default::default() };
        rig.cell.grow_volume(grow).unwrap();
    }
    assert_eq!(rig.cell.volumes.names_changed_since(&mark), None);
}

#[test]
fn a_command_that_has_waited_for_a_goodbye_does_not_act_on_a_volume_that_has_a_new_tenant() {
    let mut rig = Rig::new(&[64; 5]);
    let (_, head) = rig.attach(copies(3));
    give(&mut rig, "v", "red").unwrap();
    let before = rig.cell.infos_of(&[head.volume]);
    give(&mut rig, "v", "blue").unwrap();
    assert_eq!(rig.cell.check_same_tenants(&before).map_err(|why| why.code), Err(ErrorCode::VolumeChanged));
}

#[test]
fn the_last_requests_before_a_change_of_tenant_or_a_purge_count_for_the_tenant_that_made_them() {
    let mut rig = Rig::new(&[64; 4]);
    let (session, owned) = rig.attach(copies(2));
    let (volume, mut serials) = (owned.volume, 1..);
    let mut report = |rig: &mut Rig, requests| {
        let tally = Tally { reads: Answered { requests, ..Answered::default() }, ..Tally::default() };
        let tallies = Tallies { serial: serials.next().unwrap(), each: vec![(volume, tally)] };
        rig.cell.renew(Renew { tallies: Added::always(tallies), ..rig.renewal_call(session) }).unwrap();
    };
    give(&mut rig, "v", "blue").unwrap();
    rig.take_over(session, volume, None);
    give(&mut rig, "v", "red").unwrap();
    report(&mut rig, 1);
    rig.take_over(session, volume, None);
    rig.run(1.0);
    report(&mut rig, 10);
    rig.cell.delete_remaining(&[volume]).and_then(|()| rig.cell.purge_volumes(&[volume])).unwrap();
    report(&mut rig, 100);
    let tenants = rig.cell.usage_report().tenants;
    assert_eq!(
        ["blue", "red"].map(|name| tenants.get(name).map(|it| it.tally.reads.requests)),
        [Some(1), Some(110)]
    );
}

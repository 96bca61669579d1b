//! What goes with a volume, and what is refused.

use std::num::NonZeroU64;

use weir_admin::caps::CapsChange;
use weir_admin::volumes::Delete;
use weir_commands::admin::ListVolumes;
use weir_commands::holds::HoldAction;
use weir_commands::schedules::Plan;
use weir_sim::Machine::{Gateway, Mover};
use weir_sim::Shape;
use weir_sim::backups::{Contents, Site};
use weir_wire::{ErrorCode, WarningCode};

use super::{FIRST, MIB, SECOND_CELL, describe, fill, move_to, start, two_cells, write, written};
use crate::SECOND;

#[test]
fn snapshots_settings_and_changed_blocks_go_with_a_volume_and_come_back() {
    let site = two_cells();
    let (client, disk, v) = (&site.client, written(&site, "v"), "v".into());
    let old = site.take_snapshot(&disk, "old");
    site.grow(&disk, MIB);
    write(&site, &disk);
    let new = site.take_snapshot(&disk, "new");
    write(&site, &disk);
    let settings = async {
        let caps = CapsChange { ops_per_second: Some(NonZeroU64::new(5000)), ..CapsChange::LIFT_ALL };
        let plan = Some(Plan { every_seconds: 86_400, keep: 2 });
        client.set_tenant(&v, Some("red".into())).await?;
        client.cap_volume(&v, caps).await?;
        client.set_flash_class(&v, weir_core::FlashClass::Never).await?;
        client.set_compression(&v, false).await?;
        client.reserve_space(&v, 2 * MIB).await?;
        client.set_schedule(&v, "daily", plan).await?;
        client
            .change_hold(&client.find_snapshots(&["v@old".into()]).await?, "audit", HoldAction::Place)
            .await?;
        client.set_backup_schedule(&v, Site::TARGET, plan).await
    };
    site.cluster.wait("settings", settings).unwrap();
    let images = [&old, &new].map(|it| it.contents.borrow().image());
    let is_zeros_in_both = |at| images.iter().all(|it| it.iter().skip(at).take(4096).all(|&byte| byte == 0));
    let look = async || {
        let it = client.volume(&v).await.unwrap();
        let snapshots = client.list_snapshots(&[], 0).await.unwrap().items.into_iter();
        let snapshots = snapshots.filter(|it| ["v@old", "v@new"].contains(&&*it.name));
        let snapshots = Vec::from_iter(snapshots.map(|it| format!("{:?}", (it.name, it.identity, it.holds))));
        let schedules = (
            client.schedules_of(&v).await.unwrap().len(),
            client.list_backup_schedules().await.unwrap().len(),
        );
        let gateway = Gateway(0).nbd_address();
        let changed =
            weir_nbd::Client::changed_ranges(client.host(), &gateway, "v@new", "old").await.unwrap();
        // Zeros that were written into a hole count as a change, but a copy stores none.
        let changed = changed.into_iter().flat_map(|it| it.step_by(4096));
        let changed = Vec::from_iter(changed.filter(|&at| !is_zeros_in_both(at as usize)));
        (
            it.size_bytes,
            it.flash,
            it.compress,
            it.policy,
            it.tenant,
            it.caps,
            it.reserved_bytes,
            snapshots,
            schedules,
            changed,
        )
    };
    let before = site.cluster.wait("a look", look());
    for cell in [SECOND_CELL, FIRST] {
        move_to(&site, "v", cell);
        assert_eq!(site.cluster.wait("a look", look()), before);
        [&disk, &old, &new].into_iter().for_each(|it| site.check_holds(it));
        write(&site, &disk);
    }
    site.check_has_only(&["v"]);
    site.check(&site.cluster.wait("a backup", site.back_up(&disk)));
}

#[test]
fn a_template_is_copied_once_for_all_its_clones_and_goes_after_the_last() {
    let (site, names) = (two_cells(), ["a", "b", "c"]);
    let golden = written(&site, "golden");
    fill(&site, &golden, 4);
    let clones = site.clones_of(&golden, &names);
    clones.iter().for_each(|it| write(&site, it));
    site.cluster.wait(
        "two moves",
        futures::future::join(site.move_to("a", SECOND_CELL), site.move_to("b", SECOND_CELL)),
    );
    move_to(&site, "c", SECOND_CELL);
    clones.iter().for_each(|it| site.check_holds(it));
    let there = || site.cluster.ask_cell(1, &ListVolumes).len();
    site.cluster.world.run_for(70 * SECOND);
    assert_eq!(there(), 4);
    for it in names.map(|it| describe(&site, it)) {
        assert!(it.inherited_bytes > 3 * MIB && it.origin.as_deref() == Some("golden@v1"), "{it:?}");
    }
    names.into_iter().for_each(|it| move_to(&site, it, FIRST));
    site.cluster.wait_until("the copy to go", || there() == 0);
    assert_eq!(site.cluster.ask_cell(0, &ListVolumes).len(), 4);
    clones.iter().for_each(|it| site.check_holds(it));
}

#[test]
fn a_volume_with_a_client_stays_and_one_that_moves_takes_no_client_or_change_until_that_is_called_off() {
    let site = two_cells();
    let (client, disk, v) = (&site.client, written(&site, "v"), "v".into());
    site.scribble(&disk, 1);
    let refusal = site.cluster.wait("an order", client.move_volume(&v, SECOND_CELL)).err().unwrap();
    assert_eq!(refusal.code, ErrorCode::VolumeInUse);
    write(&site, &disk);
    site.cluster.process(Mover(0)).crash();
    let started = start(&site, "v");
    site.cluster.world.run_for(60 * SECOND);
    assert!(site.cluster.status().warns(WarningCode::MoveHeldUp));
    let changes = async {
        assert!(Contents::of(client.host(), "v").await.is_err());
        [
            client.grow_volume(&v, 64 * MIB).await.err(),
            client.set_tenant(&v, Some("red".into())).await.err(),
            client.cap_volume(&v, CapsChange::LIFT_ALL).await.err(),
            client.check_may_rename(&v).await.err(),
            client.set_schedule(&v, "daily", Some(Plan { every_seconds: 86_400, keep: 2 })).await.err(),
        ]
    };
    assert_eq!(
        site.cluster.wait("changes", changes).map(|it| it.map(|why| why.code)),
        [Some(ErrorCode::VolumeClosed); 5]
    );
    assert!(site.cluster.wait("a deletion", client.ensure_deleted(&v, true, true, true)).is_err());
    site.cluster.wait("a cancellation", client.cancel_move(&v)).unwrap();
    write(&site, &disk);
    assert!(site.cluster.wait("the end", client.await_move(&started, &|_, _| ())).is_err());
    site.check_has_only(&["v"]);
    site.check_holds(&disk);
}

#[test]
fn a_forced_rename_at_any_moment_either_calls_the_move_off_or_fails() {
    let mut outcomes = std::collections::BTreeSet::new();
    for step in 0..40 {
        let site = two_cells();
        let (client, mut disk) = (&site.client, written(&site, "v"));
        start(&site, "v");
        site.cluster.world.run_for(step * SECOND / 12);
        let rename = site.surely(async |request| client.rename_volume(request, &"v".into(), "w", true).await);
        match site.cluster.wait("a rename", rename) {
            Ok(_) => disk.name = "w".into(),
            Err(why) => assert_ne!(why.code, ErrorCode::NoSuchVolume, "step {step}"),
        }
        site.check_has_only(&[&disk.name]);
        site.check_holds(&disk);
        outcomes.insert(describe(&site, &disk.name).cell);
    }
    assert_eq!(outcomes.len(), 2);
}

#[test]
fn at_no_moment_of_a_move_is_a_volume_listed_twice_or_said_to_be_deleted_while_it_lives() {
    let site = Site::new(0, Shape { cells: 2, movers: 1, keep_deleted: 3600 * SECOND, ..Shape::roomy(8) });
    let Site { cluster, client } = &site;
    for step in 0..60 {
        let disk = site.create_in(Some(FIRST), &format!("v{step}"), MIB, false);
        let (name, old) = (&disk.name, describe(&site, &disk.name).named());
        start(&site, name);
        while site.moves_in(1).iter().all(|it| *it == weir_commands::moves::Stage::Copying) {}
        cluster.world.run_for(step * SECOND / 60);
        let count = || {
            cluster
                .wait("a list", client.list_volumes())
                .unwrap()
                .items
                .iter()
                .filter(|it| it.name == *name)
                .count()
        };
        assert_eq!(count(), 1, "step {step}");
        let volumes = vec![if step % 3 == 0 { old.clone() } else { name.into() }];
        let deletion = cluster.wait(
            "a deletion",
            client.delete_volumes(Delete { volumes, force: step % 2 == 0, purge: false }),
        );
        site.await_end_of_moves();
        assert_eq!(count(), usize::from(deletion.is_err()), "step {step}");
        if deletion.is_err() {
            let late = cluster.wait("a deletion", client.ensure_deleted(&old, true, true, true));
            assert_eq!(late.unwrap_err().code, ErrorCode::VolumeChanged);
            cluster.wait("a deletion", client.ensure_deleted(&name.into(), true, true, true)).unwrap();
            assert!(cluster.wait("a list", client.list_deleted(std::slice::from_ref(name))).is_err());
        }
    }
}

#[test]
fn a_drain_waits_for_clients_and_new_volumes_go_elsewhere() {
    let site = two_cells();
    let (client, golden) = (&site.client, written(&site, "golden"));
    let mut disks = site.clones_of(&golden, &["a", "b", "c", "d", "e"]);
    disks.push(golden);
    site.scribble(&disks[0], 3);
    site.cluster.wait("a drain", client.drain_cell(FIRST, true)).unwrap();
    assert!(site.cluster.wait("a drain", client.drain_cell(SECOND_CELL, true)).is_err());
    assert!(site.cluster.world.try_block_on(60 * SECOND, client.await_drain(FIRST, &|_, _| ())).is_none());
    assert_eq!(
        Vec::from_iter(
            site.cluster.volumes().into_iter().filter(|it| it.info.id.cell == FIRST).map(|it| it.info.name)
        ),
        ["a"]
    );
    write(&site, &disks[0]);
    site.cluster.wait("the end", client.await_drain(FIRST, &|_, _| ())).unwrap();
    disks.push(site.create("new", MIB));
    for disk in &disks {
        site.check_holds(disk);
        assert_eq!(describe(&site, &disk.name).cell, SECOND_CELL);
    }
    assert_eq!(
        site.cluster.wait("a move", site.try_move("a", FIRST)).unwrap_err().code,
        ErrorCode::CellDraining
    );
    site.cluster.wait("a cancellation", client.drain_cell(FIRST, false)).unwrap();
    move_to(&site, "a", FIRST);
}

#[test]
fn status_proposes_a_move_out_of_a_full_cell_and_a_full_one_takes_none() {
    let shape = Shape { cells: 2, ..Shape::roomy(10) };
    let sizes = Vec::from_iter((0..10).map(|it| if shape.cell_of(it) == 0 { 32 } else { 128 }));
    let site = Site::new(0, Shape { cells: 2, movers: 1, ..Shape::of_mebibytes(&sizes) });
    let [idle, hog, large] = [(FIRST, "idle"), (FIRST, "hog"), (SECOND_CELL, "large")]
        .map(|(cell, name)| site.create_in(Some(cell), name, 64 * MIB, false));
    fill(&site, &idle, 6);
    fill(&site, &large, 8);
    let (host, status) =
        (site.client.host(), || site.cluster.wait("a status", site.client.status()).unwrap());
    let warns = || format!("{:?}", status()).contains("weir volume move idle --cell 1");
    assert!(!warns());
    let guest = site
        .cluster
        .wait("a client", weir_nbd::Client::connect(host, &Gateway(0).nbd_address(), &hog.name))
        .unwrap();
    let hogging = async {
        for at in (0..).step_by(1 << 18) {
            let mut data = vec![0; 1 << 18];
            rand::RngCore::fill_bytes(&mut host.rng(), &mut data);
            if guest.write(at, data.into()).await.is_err() {
                break;
            }
        }
    };
    site.cluster.wait("a full cell", hogging);
    assert!(warns(), "{:?}", (status(), describe(&site, "idle")));
    assert_eq!(
        site.cluster.wait("a move", site.try_move("large", FIRST)).unwrap_err().code,
        ErrorCode::NoSpace
    );
    move_to(&site, "idle", SECOND_CELL);
    site.check_has_only(&["hog", "idle", "large"]);
    [&idle, &large].into_iter().for_each(|it| site.check_holds(it));
}

#[test]
fn a_volume_that_has_moved_and_been_renamed_is_not_said_to_be_deleted() {
    let site = two_cells();
    let Site { cluster, client } = &site;
    written(&site, "v");
    let old = describe(&site, "v").named();
    start(&site, "v");
    site.await_end_of_moves();
    let rename = site.surely(async |request| client.rename_volume(request, &"v".into(), "w", true).await);
    cluster.wait("a rename", rename).unwrap();

    let delete = |volume| cluster.wait("a deletion", client.ensure_deleted(volume, true, true, true));
    assert_eq!(delete(&old).unwrap_err().code, ErrorCode::VolumeChanged);
    let new = describe(&site, "w").named();
    delete(&new).unwrap();
    delete(&old).unwrap();
}

fn keeping_deleted() -> Site {
    Site::new(0, Shape { cells: 2, movers: 1, keep_deleted: 3600 * SECOND, ..Shape::roomy(8) })
}

fn kept(Site { cluster, client }: &Site) -> Vec<weir_admin::volumes::Kept> {
    cluster.wait("a list", client.list_deleted(&[])).unwrap().items
}

fn move_wholly(site: &Site, name: &str, to: weir_core::CellId) {
    move_to(site, name, to);
    site.await_end_of_moves();
}

#[test]
fn a_snapshot_that_has_moved_is_not_said_to_be_deleted() {
    let site = two_cells();
    let (Site { cluster, client }, disk) = (&site, written(&site, "v"));
    site.take_snapshot(&disk, "s");
    let named = |name: &str| {
        let found = cluster.wait("a search", client.find_snapshots(&[name.into()])).unwrap();
        weir_admin::Named::with_id(name, found[0].id)
    };
    let delete = |snapshot: &_| cluster.wait("a deletion", client.ensure_snapshot_deleted(snapshot, true));
    let old = named("v@s");
    move_wholly(&site, "v", SECOND_CELL);
    assert_eq!(delete(&old).unwrap_err().code, ErrorCode::VolumeChanged);
    let rename = site.surely(async |request| client.rename_volume(request, &"v".into(), "w", true).await);
    cluster.wait("a rename", rename).unwrap();
    assert_eq!(delete(&old).unwrap_err().code, ErrorCode::VolumeChanged);
    delete(&named("w@s")).unwrap();
    delete(&old).unwrap();
}

#[test]
fn a_purge_takes_the_old_copies_of_a_volume_however_often_it_has_moved() {
    let site = keeping_deleted();
    let Site { cluster, client } = &site;
    let delete = |it: &_, purge| cluster.wait("a deletion", client.ensure_deleted(it, true, true, purge));
    let [first, second] = ["v", "w"].map(|name| {
        site.create_in(Some(FIRST), name, MIB, false);
        describe(&site, name).named()
    });
    [SECOND_CELL, FIRST].into_iter().cycle().take(18).for_each(|to| move_wholly(&site, "v", to));
    move_wholly(&site, "w", SECOND_CELL);
    assert_eq!(delete(&first, false).unwrap_err().code, ErrorCode::VolumeChanged);
    delete(&"v".into(), true).unwrap();
    assert_eq!(kept(&site).len(), 1);

    delete(&"w".into(), false).unwrap();
    delete(&second, false).unwrap();
    assert_eq!(delete(&second, true).unwrap_err().code, ErrorCode::VolumeChanged);
    let moved = Vec::from_iter(kept(&site).into_iter().filter(|it| it.name == "w"));
    cluster.wait("a purge", client.purge_volumes(&moved)).unwrap();
    assert!(kept(&site).is_empty());
    delete(&second, true).unwrap();
}

#[test]
fn a_purge_that_dies_at_any_moment_leaves_no_old_copy_without_its_volume() {
    let site = keeping_deleted();
    let Site { cluster, client } = &site;
    for is_deleted_first in [false, true] {
        for moment in 0.. {
            let name = format!("v-{is_deleted_first}-{moment}");
            site.create_in(Some(FIRST), &name, MIB, false);
            move_wholly(&site, &name, SECOND_CELL);
            let volume = describe(&site, &name).named();
            let delete = |purge| client.ensure_deleted(&volume, true, true, purge);
            if is_deleted_first {
                cluster.wait("a deletion", delete(false)).unwrap();
            }
            // The old cell answers the command's first look, and then no more.
            let mut purge = Box::pin(delete(true));
            let mut outcome = cluster.world.try_block_on(crate::SECOND / 2000 * moment * moment, &mut purge);
            cluster.process(weir_sim::Machine::Controller(0)).pause();
            let has_ended = outcome.is_some();
            outcome = outcome.or_else(|| cluster.world.try_block_on(crate::SECOND / 2, &mut purge));
            drop(purge);
            cluster.heal();
            cluster.world.run_for(5 * crate::SECOND);
            cluster.wait("the repeat", delete(true)).unwrap();
            assert!(kept(&site).is_empty(), "{name}, after {outcome:?}: {:?}", kept(&site));
            if has_ended {
                break;
            }
        }
    }
}

#[test]
fn a_repeated_deletion_needs_another_cell_only_if_its_volume_has_moved() {
    let site = two_cells();
    let Site { cluster, client } = &site;
    let delete = |it: &_| cluster.wait("a deletion", client.ensure_deleted(it, true, true, true));
    let [staying, moving] = ["v", "w"].map(|name| {
        site.create_in(Some(FIRST), name, MIB, false);
        describe(&site, name).named()
    });
    move_wholly(&site, "w", SECOND_CELL);
    cluster.restart(weir_sim::Machine::Controller(0));
    cluster.world.run_for(20 * SECOND);
    delete(&staying).unwrap();
    cluster.process(weir_sim::Machine::Controller(1)).crash();
    delete(&staying).unwrap();
    delete(&moving).unwrap_err();
}

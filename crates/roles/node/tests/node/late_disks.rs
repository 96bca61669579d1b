//! A disk that is late, or not mounted yet, is waited for. Nothing takes its place unasked.

use weir_device::{DeviceConfig, LocalDisks, Tier};
use weir_node::DiskError;
use weir_wire::disk::{DiskAction, DiskState};
use weir_wire::node::{NodeError, RecordMetadataVersion};
use weir_world::{DiskFaults, Drive};

use crate::disks::{
    FLASH, OTHER_FLASH, SPINDLE, add, command, state_of, whole_pieces, with_two_flash_devices,
};
use crate::formats::refusal;
use crate::rig::*;

fn append_three_and_lose_power(rig: &Rig) {
    (0..3).for_each(|piece| rig.append(piece, 20, 0..10).unwrap());
    rig.process.lose_power();
}

fn drives_but(rig: &Rig, path: &str) -> Vec<Drive> {
    rig.drives.all().into_iter().filter(|(other, _)| other != path).map(|(_, drive)| drive).collect()
}

fn is_blank(drive: &Drive) -> bool {
    drive.used_bytes() == 0
}

#[test]
fn a_blank_file_where_a_disk_is_not_mounted_yet_replaces_nothing() {
    for (prefix, format_foreign) in [("slow", false), (SPINDLE, true), (FLASH, false)] {
        let mut rig = Rig::small(1);
        let (opened, drives) = (rig.incarnation(), rig.drives(prefix));
        append_three_and_lose_power(&rig);
        let images: Vec<_> = drives.iter().map(Drive::image).collect();
        drives.iter().for_each(Drive::wipe);
        rig.config.format_foreign = format_foreign;
        for _ in 0..2 {
            rig.restart();
            rig.world.run_for(20 * SECOND);
            let answers = [0, 1, 2].map(|piece| rig.fence(piece, opened).map(|it| it.slots));
            assert!(
                answers.iter().all(|it| [Ok(10), Err(NodeError::DiskFailed)].contains(it)),
                "{answers:?}"
            );
            assert!(drives.iter().all(is_blank));
        }

        drives.iter().zip(&images).for_each(|(drive, image)| drive.restore(image));
        rig.world.run_for(20 * SECOND);
        assert_eq!(whole_pieces(&rig), [0, 1, 2], "{prefix}");
    }
}

#[test]
fn a_blank_disk_that_appears_first_founds_no_new_node() {
    for tier in [Tier::Slow, Tier::Flash] {
        let mut rig = Rig::small(1);
        let old = rig.drives("");
        append_three_and_lose_power(&rig);
        rig.drives.insert("new", 8 << 20);
        rig.config.disks.push(DeviceConfig { path: "new".into(), tier, file_bytes: None, stand_in: None });
        rig.config.format_foreign = tier == Tier::Flash;
        old.iter().for_each(Drive::unplug);
        assert!(matches!(refusal(&rig), DiskError::Incomplete { .. }));

        old.iter().for_each(Drive::revive);
        rig.restart();
        assert_eq!((whole_pieces(&rig), state_of(&rig, "new")), (vec![0, 1, 2], DiskState::Active));
    }
}

/// It has the node's label, but no list of the node's disks.
#[test]
fn spare_flash_that_appears_first_does_not_pass_for_the_node() {
    let mut rig = with_two_flash_devices();
    let (identity, others) = (rig.next_heartbeat().disk, drives_but(&rig, OTHER_FLASH));
    append_three_and_lose_power(&rig);
    others.iter().for_each(Drive::unplug);
    assert!(matches!(refusal(&rig), DiskError::Incomplete { .. }));

    others.iter().for_each(Drive::revive);
    let images: Vec<_> = others.iter().map(Drive::image).collect();
    others.iter().for_each(Drive::wipe);
    rig.restart();
    assert_ne!(rig.next_heartbeat().disk, identity);

    rig.process.lose_power();
    others.iter().zip(&images).for_each(|(drive, image)| drive.restore(image));
    rig.restart();
    assert_eq!((rig.next_heartbeat().disk, whole_pieces(&rig)), (identity, vec![0, 1, 2]));
}

#[test]
fn starts_on_blank_files_leave_spare_flash_as_it_is_however_much_there_is() {
    let mut rig = Rig::small(1);
    let (identity, late) = (rig.next_heartbeat().disk, rig.drives(""));
    let spares = Vec::from_iter((0..=late.len()).map(|number| format!("spare-{number}")));
    for path in spares.iter().cloned() {
        rig.config.disks.push(DeviceConfig {
            path,
            tier: Tier::Flash,
            file_bytes: Some(1 << 20),
            stand_in: None,
        });
    }
    rig.restart();
    append_three_and_lose_power(&rig);
    late.iter().for_each(Drive::lift);
    let others = [(); 2].map(|()| {
        rig.restart();
        rig.next_heartbeat().disk
    });
    assert!(others[0] != identity && others[1] == others[0]);

    rig.process.lose_power();
    late.iter().for_each(Drive::revive);
    rig.restart();
    assert_eq!((rig.next_heartbeat().disk, whole_pieces(&rig)), (identity, vec![0, 1, 2]));
    assert!(spares.iter().all(|path| state_of(&rig, path) == DiskState::Active));
}

/// Returns a node with one spindle and one flash device, which has once started on the files beneath their mounts.
fn with_stray_files() -> Rig {
    let disks = LocalDisks { capacity_bytes: 16 << 20, spindles: 1, flash_bytes: 2 << 20 };
    let mut rig = Rig::new(1, config_of(disks, false));
    append_three_and_lose_power(&rig);
    rig.drives("").iter().for_each(Drive::lift);
    rig.restart();
    rig.world.run_for(10 * SECOND);
    rig.process.lose_power();
    rig.drives("").iter().for_each(Drive::revive);
    rig.restart();
    rig
}

#[test]
fn a_stray_flash_file_does_not_outvote_the_node_s_spindle() {
    let mut rig = with_stray_files();
    let identity = rig.next_heartbeat().disk;
    rig.process.lose_power();
    rig.flash().lift();
    rig.restart();
    assert_eq!(rig.next_heartbeat().disk, identity);
}

#[test]
fn a_node_that_started_between_its_own_disks_and_stray_files_takes_its_own_once_they_are_mounted() {
    for (late, format_foreign) in [("slow", false), ("slow", true), (FLASH, false), (FLASH, true)] {
        let mut rig = with_stray_files();
        let (identity, drives) = (rig.next_heartbeat().disk, rig.drives(late));
        rig.process.lose_power();
        drives.iter().for_each(Drive::lift);
        rig.config.format_foreign = format_foreign;
        rig.restart();
        rig.world.run_for(20 * SECOND);

        drives.iter().for_each(Drive::revive);
        rig.world.run_for(20 * SECOND);
        assert_eq!((rig.next_heartbeat().disk, whole_pieces(&rig)), (identity, vec![0, 1, 2]), "{late}");
        rig.append(3, 20, 0..10).unwrap();
    }
}

#[test]
fn a_node_keeps_its_own_disks_when_their_mount_goes() {
    let mut rig = with_stray_files();
    let identity = rig.next_heartbeat().disk;
    rig.process.lose_power();
    rig.flash().lift();
    rig.restart();
    rig.drives("slow").iter().for_each(Drive::lift);
    rig.world.run_for(20 * SECOND);
    assert_eq!(rig.next_heartbeat().disk, identity);
}

#[test]
fn a_node_takes_no_file_beneath_a_mount_that_has_gone_even_at_a_command() {
    let rig = with_stray_files();
    rig.world.run_for(20 * SECOND);
    rig.drives("slow").iter().for_each(Drive::lift);
    let path = rig.config.disks.iter().find(|disk| disk.tier == Tier::Slow).unwrap().path.clone();
    let add = DiskAction::Add { tier: Tier::Slow, file_bytes: None, overwrite: true };
    assert!(command(&rig, &path, add).is_err_and(|why| why.contains("bring its mount or link back")));
}

#[test]
fn no_disk_is_added_while_the_next_start_would_find_none_that_names_it() {
    let rig = Rig::small(1);
    rig.world.run_for(20 * SECOND);
    let drives = [rig.drives("slow"), rig.drives(FLASH)].concat();
    drives.iter().for_each(Drive::lift);
    let add =
        DiskAction::Add { tier: Tier::Slow, file_bytes: Some(drives[0].size_bytes()), overwrite: false };
    assert!(command(&rig, "slow/other", add).unwrap_err().contains("no longer leads"));
}

#[test]
fn an_added_disk_does_not_stay_active_while_the_next_start_would_find_none_that_names_it() {
    let rig = Rig::small(1);
    let drives = [rig.drives("slow"), rig.drives(FLASH)].concat();
    add(&rig, "other/spindle", Tier::Slow, drives[0].size_bytes());
    rig.world.run_for(20 * SECOND);
    drives.iter().for_each(Drive::lift);
    let add =
        DiskAction::Add { tier: Tier::Slow, file_bytes: Some(drives[0].size_bytes()), overwrite: false };
    assert!(command(&rig, "other/second", add).is_err_and(|why| why.contains("no longer leads")));
    assert_eq!(state_of(&rig, "other/spindle"), DiskState::Draining);
}

// L3: once the disks that the flags name have been removed, none of them is astray.
#[test]
#[should_panic(expected = "no start would find it")]
fn an_added_disk_that_the_next_start_would_not_find_is_not_active_again_once_the_others_have_been_removed() {
    let rig = Rig::small(1);
    let size_bytes = rig.drives(SPINDLE)[0].size_bytes();
    add(&rig, "other/spindle", Tier::Slow, size_bytes);
    add(&rig, "other/flash", Tier::Flash, rig.drives(FLASH)[0].size_bytes());
    for disk in &rig.config.disks {
        command(&rig, &disk.path, DiskAction::Drain).unwrap();
        rig.world.run_for(20 * SECOND);
        command(&rig, &disk.path, DiskAction::Remove).unwrap();
    }
    rig.world.run_for(20 * SECOND);
    assert_ne!(state_of(&rig, "other/spindle"), DiskState::Active, "no start would find it");
}

#[test]
fn a_disk_whose_mount_has_gone_is_replaced_by_one_at_a_new_path() {
    for (old, new, tier) in [(FLASH, OTHER_FLASH, Tier::Flash), (SPINDLE, "slow/other", Tier::Slow)] {
        let mut rig = Rig::small(1);
        let drive = rig.drives(old).remove(0);
        drive.lift();
        add(&rig, new, tier, drive.size_bytes());
        rig.world.run_for(20 * SECOND);
        command(&rig, old, DiskAction::Remove).unwrap();
        assert_eq!(state_of(&rig, new), DiskState::Active);
        (3..9).for_each(|piece| rig.append(piece, 20, 0..10).unwrap());
        rig.process.lose_power();
        rig.restart();
        (3..9).for_each(|piece| rig.read(piece, 0..10).unwrap());
    }
}

/// Returns a node that has started on a stray file for its dead spindle, and the path at which a blank disk now hides that.
fn with_hidden_spindle() -> (Rig, String) {
    let mut rig = with_stray_files();
    let spindle = rig.drives("slow").remove(0);
    rig.process.lose_power();
    spindle.lift();
    rig.restart();
    spindle.wipe();
    spindle.revive();
    rig.world.run_for(20 * SECOND);
    let path = rig.config.disks.iter().find(|disk| disk.tier == Tier::Slow).unwrap().path.clone();
    (rig, path)
}

#[test]
fn a_disk_that_is_added_over_a_file_in_service_takes_its_place() {
    let (mut rig, spindle) = with_hidden_spindle();
    let add =
        |path, tier, overwrite| command(&rig, path, DiskAction::Add { tier, file_bytes: None, overwrite });
    assert!(add(FLASH, Tier::Flash, true).is_err_and(|why| why.contains("no longer leads")));
    (0..2).for_each(|_| add(&spindle, Tier::Slow, false).unwrap());
    add(FLASH, Tier::Flash, true).unwrap();
    rig.put(7, 10).unwrap();
    rig.world.run_for(20 * SECOND);
    rig.restart();
    assert_eq!(whole_pieces(&rig), [7]);
    assert!(rig.next_heartbeat().disks.each.iter().all(|disk| disk.state == DiskState::Active));
}

#[test]
fn a_file_that_a_blank_mount_hides_is_not_reported_as_active() {
    let (rig, spindle) = with_hidden_spindle();
    assert_ne!(state_of(&rig, &spindle), DiskState::Active, "a hidden file is reported as active");
}

/// A disk that turns up makes the node open its store again, which must not forget what is hidden.
#[test]
fn a_hidden_disk_takes_nothing_that_the_next_start_will_miss() {
    for (path, is_reopened) in [(SPINDLE, false), (SPINDLE, true), (FLASH, false), (FLASH, true)] {
        let mut rig = Rig::small(1);
        let late = rig.drives("slow/spindle-2").remove(0);
        if is_reopened {
            late.unplug();
            rig.restart();
        }
        (0..3).for_each(|piece| rig.append(piece, 20, 0..10).unwrap());
        rig.drives.cover(path);
        rig.world.run_for(6 * SECOND);
        late.revive();
        let before = rig.incarnation();
        while is_reopened && rig.next_heartbeat().incarnation == before {}
        assert_eq!((state_of(&rig, path), whole_pieces(&rig)), (DiskState::Draining, vec![0, 1, 2]));

        let continued = Vec::from_iter((0..3).filter(|&piece| rig.append(piece, 20, 10..20).is_ok()));
        let appended = Vec::from_iter((3..9).filter(|&piece| rig.append(piece, 20, 0..10).is_ok()));
        (9..15).for_each(|piece| rig.put(piece, 10).unwrap());
        assert_eq!(appended.len(), if path == FLASH { 0 } else { 6 });
        rig.process.lose_power();
        rig.restart();
        continued.into_iter().for_each(|piece| rig.read(piece, 10..20).unwrap());
        appended.into_iter().chain(9..15).for_each(|piece| rig.read(piece, 0..10).unwrap());
    }
}

#[test]
fn a_hidden_disk_is_in_service_again_once_its_path_leads_to_it() {
    for path in [SPINDLE, FLASH] {
        let mut rig = Rig::small(1);
        let (before, hidden) = (rig.next_heartbeat(), rig.drives.cover(path));
        (0..3).for_each(|piece| rig.append(piece, 20, 0..10).unwrap());
        rig.world.run_for(20 * SECOND);
        let during = rig.next_heartbeat().disks;
        assert_eq!(
            (during.refuses_new_data, during.evacuating.len()),
            (path == FLASH, (path == SPINDLE).into())
        );

        rig.drives.uncover(path, hidden);
        rig.world.run_for(6 * SECOND);
        assert_eq!((rig.next_heartbeat().profile, state_of(&rig, path)), (before.profile, DiskState::Active));
        (3..6).for_each(|piece| rig.append(piece, 20, 0..10).unwrap());
        rig.process.lose_power();
        rig.restart();
        assert_eq!(whole_pieces(&rig), Vec::from_iter(0..6));
    }
}

fn full() -> DiskFaults {
    DiskFaults { capacity_bytes: Some(0), ..DiskFaults::default() }
}

/// Some slots are only in the journal, since their spindle takes no writes for a while.
#[test]
fn flash_that_is_added_over_a_full_or_read_only_journal_does_not_cost_its_slots() {
    let read_only = DiskFaults { write_failure_rate: 1.0, ..DiskFaults::default() };
    for faults in [full(), read_only] {
        let mut rig = Rig::small(1);
        rig.set_faults(SPINDLE, read_only);
        (0..6).for_each(|piece| rig.append(piece, 20, 0..10).unwrap());
        rig.set_faults(FLASH, faults);
        rig.append(6, 20, 0..10).unwrap_err();
        rig.world.run_for(SECOND);

        rig.drives.cover(FLASH);
        let add = DiskAction::Add { tier: Tier::Flash, file_bytes: None, overwrite: false };
        (0..2).for_each(|_| command(&rig, FLASH, add).unwrap());
        rig.world.run_for(20 * SECOND);
        rig.set_faults(SPINDLE, DiskFaults::default());
        rig.world.run_for(30 * SECOND);
        assert_eq!((whole_pieces(&rig), rig.next_heartbeat().trouble), (Vec::from_iter(0..6), None));
        rig.append(7, 20, 0..10).unwrap();
        rig.process.lose_power();
        rig.restart();
        assert_eq!(whole_pieces(&rig), [0, 1, 2, 3, 4, 5, 7]);
        assert!(rig.next_heartbeat().disks.each.iter().all(|disk| disk.state == DiskState::Active));
    }
}

#[test]
fn a_spindle_is_added_over_a_full_one_once_that_has_been_emptied() {
    let rig = Rig::small(1);
    rig.set_faults(SPINDLE, full());
    (0..6).for_each(|piece| rig.append(piece, 20, 0..10).unwrap());
    rig.world.run_for(5 * SECOND);
    rig.drives.cover(SPINDLE);
    let add =
        || command(&rig, SPINDLE, DiskAction::Add { tier: Tier::Slow, file_bytes: None, overwrite: false });
    assert!(add().is_err_and(|why| why.contains("its pieces are being moved")));

    let moved = Vec::from_iter(rig.next_heartbeat().disks.evacuating.iter().map(|piece| piece.0));
    rig.seal_and_delete(&[], &moved);
    add().unwrap();
    assert_eq!(state_of(&rig, SPINDLE), DiskState::Active);
}

#[test]
fn flash_that_once_had_the_journal_and_appears_first_does_not_get_it_back() {
    let mut rig = with_two_flash_devices();
    command(&rig, FLASH, DiskAction::Drain).unwrap();
    rig.world.run_for(SECOND);
    let (opened, others) = (rig.incarnation(), drives_but(&rig, FLASH));
    append_three_and_lose_power(&rig);
    others.iter().for_each(Drive::unplug);
    for _ in 0..5 {
        rig.restart();
        assert_eq!(rig.fence(0, opened), Err(NodeError::DiskFailed));
    }
    others.iter().for_each(Drive::revive);
    rig.restart();
    assert_eq!(whole_pieces(&rig), [0, 1, 2]);
}

#[test]
fn a_late_disk_is_found_under_another_name_while_a_blank_one_has_its_own() {
    let mut rig = Rig::small(1);
    append_three_and_lose_power(&rig);
    let (drive, path) = (rig.drives(SPINDLE).remove(0), "slow/renamed");
    let image = drive.image();
    drive.wipe();
    rig.config.disks.push(DeviceConfig {
        path: path.into(),
        tier: Tier::Slow,
        file_bytes: None,
        stand_in: None,
    });
    rig.restart();
    rig.drives.insert(path, drive.size_bytes()).restore(&image);
    rig.world.run_for(6 * SECOND);
    assert_eq!(whole_pieces(&rig), [0, 1, 2]);
}

#[test]
fn flash_that_is_added_beside_a_late_or_failed_journal_does_not_cost_its_slots() {
    for is_late in [true, false] {
        let mut rig = Rig::small(1);
        let journal = rig.flash();
        (0..3).for_each(|piece| rig.append(piece, 20, 0..10).unwrap());
        if is_late {
            journal.unplug();
            rig.restart();
        } else {
            journal.fail();
            rig.world.run_for(12 * SECOND);
        }
        add(&rig, OTHER_FLASH, Tier::Flash, 1 << 20);
        rig.world.run_for(20 * SECOND);
        journal.revive();
        rig.world.run_for(6 * SECOND);
        assert_eq!(whole_pieces(&rig), [0, 1, 2]);
    }
}

#[test]
fn a_node_vouches_for_its_pieces_although_its_spindles_came_one_by_one() {
    let disks = LocalDisks { capacity_bytes: 48 << 20, spindles: 24, flash_bytes: 2 << 20 };
    let mut rig = Rig::new(1, config_of(disks, false));
    let opened = rig.incarnation();
    append_three_and_lose_power(&rig);
    rig.drives("slow").iter().for_each(Drive::unplug);
    rig.restart();
    for spindle in rig.drives("slow") {
        spindle.revive();
        rig.world.run_for(6 * SECOND);
    }
    assert_eq!(rig.fence(0, opened).map(|it| (it.slots, it.intact)), Ok((10, true)));
}

/// A piece's record reaches its spindle's table seconds after the journal, so without the journal its pages look free.
#[test]
fn a_piece_that_arrives_while_the_journal_is_late_overwrites_none_that_only_the_journal_knows() {
    let mut rig = Rig::small(1);
    rig.world.run_for(10 * SECOND);
    (0..4).for_each(|piece| rig.put(piece, 10).unwrap());
    rig.process.lose_power();
    rig.flash().unplug();
    rig.restart();
    let accepted = Vec::from_iter((4..1000).take_while(|&piece| rig.put(piece, 10).is_ok()));

    rig.flash().revive();
    rig.world.run_for(20 * SECOND);
    assert_eq!(whole_pieces(&rig), Vec::from_iter((0..4).chain(accepted)));
    rig.put(1000, 10).unwrap();
}

#[test]
fn the_check_of_a_spindle_while_the_journal_is_late_overwrites_no_piece_that_only_the_journal_knows() {
    let mut rig = Rig::small(1);
    let pieces = Vec::from_iter((0..1000).take_while(|&piece| rig.put(piece, 10).is_ok()));
    rig.process.lose_power();
    rig.flash().unplug();
    rig.restart();
    for _ in 0..5 {
        rig.drives("slow").iter().for_each(Drive::fail);
        rig.world.run_for(20 * SECOND);
        rig.drives("slow").iter().for_each(Drive::revive);
        rig.world.run_for(20 * SECOND);
    }

    rig.flash().revive();
    rig.world.run_for(20 * SECOND);
    assert_eq!(whole_pieces(&rig), pieces);
}

/// The store goes back while the flash is late, which only the flash could show.
#[test]
fn a_version_that_only_a_late_journal_had_is_still_reported() {
    for is_running in [true, false] {
        let mut rig = Rig::small(1);
        rig.world.run_for(10 * SECOND);
        witness(&rig, 1000);
        rig.process.lose_power();
        rig.flash().unmount();
        rig.controller.changes.set(99);
        rig.restart();
        (100..120).for_each(|revision| witness(&rig, revision));
        if !is_running {
            rig.process.lose_power();
        }
        rig.flash().revive();
        if !is_running {
            rig.start();
        }
        rig.world.run_for(30 * SECOND);
        assert_eq!(rig.next_heartbeat().seen, Some(metadata_version(1000)));
    }
}

/// The journal has counted more changes than the tables, but they have the later version.
#[test]
fn a_version_that_was_saved_while_the_journal_was_late_is_still_reported() {
    let mut rig = Rig::small(1);
    rig.world.run_for(10 * SECOND);
    for revision in 2..50 {
        rig.call(&RecordMetadataVersion { metadata_version: metadata_version(revision) }).unwrap();
    }
    rig.process.lose_power();
    rig.flash().unmount();
    rig.restart();
    witness(&rig, 1000);
    rig.process.lose_power();
    rig.flash().revive();
    rig.controller.changes.set(99);
    rig.restart();
    assert_eq!(rig.next_heartbeat().seen, Some(metadata_version(1000)));
}

/// Most tables keep the versions that they got at the start, and flash those that it had when the journal left it.
#[test]
fn a_term_that_has_been_validated_is_not_reported_again_after_a_start() {
    for has_journal_moved in [false, true] {
        check_reports_no_old_term(with_two_flash_devices(), has_journal_moved, 2);
    }
}

#[test]
fn a_term_that_has_been_validated_is_not_reported_again_after_many_starts() {
    let rig = with_two_flash_devices();
    check_reports_no_old_term(rig, true, 130);
}

fn check_reports_no_old_term(mut rig: Rig, has_journal_moved: bool, starts: usize) {
    rig.world.run_for(10 * SECOND);
    rig.restart();
    if has_journal_moved {
        command(&rig, FLASH, DiskAction::Drain).unwrap();
    }
    rig.world.run_for(10 * SECOND);
    rig.controller.failovers.set(1);
    rig.controller.changes.set(10);
    rig.world.run_for(10 * SECOND);
    for _ in 0..starts {
        rig.process.lose_power();
        rig.controller.last_heartbeat.take();
        rig.start();
        rig.world.try_block_on(SECOND, async {
            while rig.controller.last_heartbeat.borrow().is_none() {
                rig.world.host().sleep(SECOND / 10_000).await;
            }
        });
        assert_eq!(rig.controller.last_heartbeat.take().unwrap().relayed, [], "an old term is reported");
    }
}

fn witness(rig: &Rig, revision: u64) {
    rig.controller.changes.set(revision - 1);
    rig.next_heartbeat();
    rig.call(&RecordMetadataVersion { metadata_version: metadata_version(revision) }).unwrap();
}

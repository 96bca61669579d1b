//! A disk that is late, or not mounted yet, is waited for. Nothing takes its place unasked.

use weir_device::{DeviceConfig, LocalDisks, Tier};
use weir_node::DiskError;
use weir_wire::control::rejoin::Leave;
use weir_wire::node::{NodeError, RecordMetadataVersion};
use weir_wire::types::disk::{DiskAction, DiskState};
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
        assert_eq!(whole_pieces(&rig), [0, 1, 2]);
        assert!(is_blank(&rig.drives("new")[0]));
    }
}

/// It has the node's label, but no list of the node's disks.
#[test]
fn spare_flash_that_appears_first_does_not_pass_for_the_node() {
    for hide in [Drive::unplug, Drive::unmount] {
        let mut rig = with_two_flash_devices();
        rig.record_disks();
        let others = drives_but(&rig, OTHER_FLASH);
        append_three_and_lose_power(&rig);
        others.iter().for_each(hide);
        rig.config.format_foreign = true;
        rig.start();
        rig.world.run_for(20 * SECOND);
        assert!(rig.controller.last_heartbeat.borrow().is_none());
        assert!(others.iter().all(|drive| drive.is_unplugged() || is_blank(&drive.at_its_path())));

        others.iter().for_each(Drive::revive);
        rig.next_heartbeat();
        assert_eq!((whole_pieces(&rig), state_of(&rig, OTHER_FLASH)), (vec![0, 1, 2], DiskState::Active));
    }
}

#[test]
fn a_node_that_may_rejoin_by_overwriting_formats_disks_that_hold_something_else() {
    let mut rig = Rig::small(1);
    rig.record_disks();
    rig.process.lose_power();
    rig.drives("").iter().for_each(|drive| drive.overwrite(0, &[7; 8192]));
    let are_untouched =
        |rig: &Rig| Vec::from_iter(rig.drives("").iter().map(|drive| drive.read(0, 512) == [7; 512]));
    rig.start();
    rig.world.run_for(20 * SECOND);
    assert!(!are_untouched(&rig).contains(&false));
    rig.controller.recorded.borrow_mut().as_mut().unwrap().leave = Some(Leave { overwrite: true });
    rig.world.run_for(2 * SECOND);
    assert!(!are_untouched(&rig).contains(&true));
}

/// Returns a node with one spindle and one flash device, which has once started on the files beneath their mounts.
fn with_stray_files() -> Rig {
    let disks = LocalDisks { capacity_bytes: 16 << 20, spindles: 1, flash_bytes: 2 << 20 };
    let mut rig = Rig::new(1, config_of(disks, false));
    append_three_and_lose_power(&rig);
    rig.drives("").iter().for_each(Drive::unmount);
    rig.restart();
    rig.world.run_for(10 * SECOND);
    rig.process.lose_power();
    rig.drives("").iter().for_each(Drive::revive);
    rig.restart();
    rig.record_disks();
    rig
}

#[test]
fn a_stray_flash_file_does_not_pass_for_the_node() {
    let mut rig = with_stray_files();
    let identity = rig.next_heartbeat().disk;
    rig.process.lose_power();
    rig.flash().unmount();
    rig.restart();
    assert_eq!(rig.next_heartbeat().disk, identity);
}

#[test]
fn a_node_that_started_between_its_own_disks_and_stray_files_takes_its_own_once_they_are_mounted() {
    for (late, format_foreign) in [("slow", false), ("slow", true), (FLASH, false), (FLASH, true)] {
        let mut rig = with_stray_files();
        let (identity, drives) = (rig.next_heartbeat().disk, rig.drives(late));
        rig.process.lose_power();
        drives.iter().for_each(Drive::unmount);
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
    rig.flash().unmount();
    rig.restart();
    rig.drives("slow").iter().for_each(Drive::unmount);
    rig.world.run_for(20 * SECOND);
    assert_eq!(rig.next_heartbeat().disk, identity);
}

#[test]
fn a_node_takes_no_file_beneath_a_mount_that_has_gone_even_at_a_command() {
    let rig = with_stray_files();
    rig.world.run_for(20 * SECOND);
    rig.drives("slow").iter().for_each(Drive::unmount);
    let path = rig.config.disks.iter().find(|disk| disk.tier == Tier::Slow).unwrap().path.clone();
    let add = DiskAction::Add { tier: Tier::Slow, file_bytes: None, overwrite: true };
    assert!(command(&rig, &path, add).is_err_and(|why| why.contains("bring its mount or link back")));
}

#[test]
fn a_disk_whose_mount_has_gone_is_replaced_by_one_at_a_new_path() {
    for (old, new, tier) in [(FLASH, OTHER_FLASH, Tier::Flash), (SPINDLE, "slow/other", Tier::Slow)] {
        let mut rig = Rig::small(1);
        let drive = rig.drives(old).remove(0);
        drive.unmount();
        add(&rig, new, tier, drive.size_bytes());
        command(&rig, old, DiskAction::Drain).unwrap();
        rig.world.run_for(20 * SECOND);
        command(&rig, old, DiskAction::Remove).unwrap();
        assert_eq!(state_of(&rig, new), DiskState::Active);
        (3..9).for_each(|piece| rig.append(piece, 20, 0..10).unwrap());
        rig.process.lose_power();
        rig.restart();
        (3..9).for_each(|piece| rig.read(piece, 0..10).unwrap());
    }
}

#[test]
fn a_hidden_disk_is_reported_until_its_path_leads_to_it_again_and_is_not_replaced() {
    for (path, tier) in [(SPINDLE, Tier::Slow), (FLASH, Tier::Flash)] {
        let mut rig = Rig::small(1);
        (0..3).for_each(|piece| rig.append(piece, 20, 0..10).unwrap());
        let hidden = rig.drives.cover(path);
        rig.world.run_for(6 * SECOND);
        assert_eq!(rig.next_heartbeat().disks.astray.get().unwrap(), &[path]);
        let add = DiskAction::Add { tier, file_bytes: None, overwrite: true };
        assert!(command(&rig, path, add).unwrap_err().contains("no longer leads"));

        rig.drives.uncover(path, hidden);
        rig.world.run_for(6 * SECOND);
        assert!(rig.next_heartbeat().disks.astray.get().unwrap().is_empty());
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
fn flash_that_is_added_for_a_hidden_full_or_read_only_journal_does_not_cost_its_slots() {
    let read_only = DiskFaults { write_failure_rate: 1.0, ..DiskFaults::default() };
    for faults in [full(), read_only] {
        let mut rig = Rig::small(1);
        rig.set_faults(SPINDLE, read_only);
        (0..6).for_each(|piece| rig.append(piece, 20, 0..10).unwrap());
        rig.set_faults(FLASH, faults);
        rig.append(6, 20, 0..10).unwrap_err();
        rig.world.run_for(SECOND);

        rig.drives.cover(FLASH);
        let addition = DiskAction::Add { tier: Tier::Flash, file_bytes: None, overwrite: false };
        assert!(command(&rig, FLASH, addition).unwrap_err().contains("no longer leads"));
        add(&rig, OTHER_FLASH, Tier::Flash, rig.flash().size_bytes());
        command(&rig, FLASH, DiskAction::Drain).unwrap();
        rig.world.run_for(20 * SECOND);
        rig.set_faults(SPINDLE, DiskFaults::default());
        rig.world.run_for(30 * SECOND);
        assert_eq!((whole_pieces(&rig), rig.next_heartbeat().trouble), (Vec::from_iter(0..6), None));
        command(&rig, FLASH, DiskAction::Remove).unwrap();
        rig.flash().unplug();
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
fn a_late_disk_is_found_at_a_path_that_an_added_one_has_left_even_after_a_restart() {
    for starts in [1, 2] {
        let (mut rig, added, free) = (Rig::small(1), "slow/added", "slow/free");
        let late = rig.drives(SPINDLE).remove(0);
        (0..3).for_each(|piece| rig.put(piece, 10).unwrap());
        add(&rig, added, Tier::Slow, late.size_bytes());
        rig.world.run_for(10 * SECOND);
        rig.process.lose_power();
        rig.config.disks.push(DeviceConfig {
            path: free.into(),
            tier: Tier::Slow,
            file_bytes: None,
            stand_in: None,
        });
        rig.drives.uncover(free, rig.drives.cover(added));
        rig.drives.uncover(added, rig.drives.cover(SPINDLE));
        late.unplug();
        for _ in 0..starts {
            rig.restart();
            rig.world.run_for(10 * SECOND);
        }
        late.revive();
        rig.world.run_for(20 * SECOND);
        assert_eq!(whole_pieces(&rig), [0, 1, 2], "the late disk is not found after {starts} starts");
    }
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

/// Starts a node with nine pieces again, after a page of one spindle has gone bad.
fn start_with_a_bad_page(page: u64, fails_after: std::time::Duration) -> Rig {
    let mut rig = Rig::small(1);
    (0..9).for_each(|piece| rig.put(piece, 10).unwrap());
    rig.restart();
    rig.process.lose_power();
    let drive = rig.drives(SPINDLE).remove(0);
    drive.spoil_sectors(page * 4096..(page + 1) * 4096);
    drive.linger_on_bad_sectors(fails_after);
    rig.start();
    rig.world.run_for(20 * SECOND);
    rig
}

/// A drive whose error recovery is limited takes 7 s over a bad sector.
#[test]
fn a_node_starts_without_a_spindle_that_lingers_on_bad_sectors_and_takes_it_back_later() {
    // The page with the table's snapshot takes its records along, however quickly it fails.
    assert_eq!(whole_pieces(&start_with_a_bad_page(3, SECOND / 1000)).len(), 6);
    for (place, page, kept) in [("label", 0, 9), ("spare page", 2, 9), ("snapshot", 3, 6), ("table", 9, 9)] {
        let rig = start_with_a_bad_page(page, 7 * SECOND);
        assert!(rig.controller.last_heartbeat.borrow().is_some(), "the node waits for one spindle's {place}");
        assert!(state_of(&rig, SPINDLE).is_lost(), "{place}");
        assert_eq!(whole_pieces(&rig).len(), 6, "{place}");
        rig.append(9, 20, 0..10).unwrap();

        rig.world.run_for(600 * SECOND);
        assert_eq!(
            (state_of(&rig, SPINDLE), whole_pieces(&rig).len()),
            (DiskState::Active, kept + 1),
            "{place}"
        );
    }
}

#[test]
fn a_node_waits_for_a_slow_spindle_that_it_cannot_start_without() {
    let mut rig = Rig::small(1);
    (0..9).for_each(|piece| rig.put(piece, 10).unwrap());
    rig.restart();
    rig.record_disks();
    rig.process.lose_power();
    drives_but(&rig, SPINDLE).iter().for_each(Drive::fail);
    let drive = rig.drives(SPINDLE).remove(0);
    drive.spoil_sectors(0..512);
    drive.linger_on_bad_sectors(12 * SECOND);
    rig.start();
    rig.world.run_for(600 * SECOND);
    assert_eq!(state_of(&rig, SPINDLE), DiskState::Active);
}

/// The recovery of the store may wait for the node's copy of the metadata.
#[test]
fn disks_that_an_old_store_has_turned_away_are_offered_again_once_that_is_erased() {
    let rig = Rig::small(1);
    rig.record_disks();
    let identity = rig.next_heartbeat().disk;
    rig.controller.recorded.borrow_mut().as_mut().unwrap().identity.0 += 1;
    rig.world.run_for(10 * SECOND);
    rig.controller.is_erased.set(true);
    rig.controller.recorded.take();
    assert_eq!(rig.next_heartbeat().disk, identity);
}

#[test]
fn a_node_whose_flash_has_another_identity_offers_its_spindles_while_the_store_is_erased() {
    let (mut rig, other) = (Rig::small(1), Rig::small(2));
    let identity = rig.next_heartbeat().disk;
    rig.process.lose_power();
    rig.flash().restore(&other.flash().image());
    rig.controller.is_erased.set(true);
    rig.controller.recorded.take();
    rig.start();
    rig.world.run_for(10 * SECOND);
    assert_eq!(rig.controller.last_heartbeat.borrow().as_ref().map(|it| it.disk), Some(identity));
    assert!(rig.flash().image() == other.flash().image());
}

/// Starts a node of six spindles again, after a page of each of these disks has gone bad.
fn start_with_lingering(paths: &[&str]) -> Rig {
    let disks = LocalDisks { capacity_bytes: 32 << 20, spindles: 6, flash_bytes: 2 << 20 };
    let mut rig = Rig::new(1, config_of(disks, false));
    (0..12).for_each(|piece| rig.put(piece, 10).unwrap());
    rig.restart();
    rig.process.lose_power();
    for drive in paths.iter().flat_map(|path| rig.drives(path)) {
        drive.spoil_sectors(0..4096);
        drive.linger_on_bad_sectors(7 * SECOND);
    }
    rig.start();
    rig.world.run_for(20 * SECOND);
    assert!(rig.controller.last_heartbeat.borrow().is_some(), "the node waits for {paths:?}");
    rig
}

#[test]
fn a_node_starts_without_half_of_its_spindles_if_they_linger_and_takes_them_back_later() {
    let rig = start_with_lingering(&["slow/spindle-0", SPINDLE, "slow/spindle-4"]);
    assert_eq!(whole_pieces(&rig).len(), 6);
    rig.world.run_for(900 * SECOND);
    assert_eq!(whole_pieces(&rig).len(), 12);
}

#[test]
#[should_panic(expected = "the node waits for")]
fn a_node_starts_although_its_flash_lingers_on_bad_sectors() {
    start_with_lingering(&[FLASH]);
}

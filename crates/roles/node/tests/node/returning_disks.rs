//! What answers after a failure, as the same open device, may be empty, somebody else's or old.

use weir_core::PieceId;
use weir_core::spindle::SpindleGeometry;
use weir_device::Tier;
use weir_wire::node::NodeError;
use weir_wire::types::disk::{DiskAction, DiskState};
use weir_world::{DiskFaults, DriveImage, Rot};

use crate::disks::{FLASH, SPINDLE, command, state_of, whole_pieces};
use crate::rig::*;

fn fail(rig: &Rig, prefix: &str) {
    rig.drives(prefix).iter().for_each(|drive| drive.fail());
    rig.world.run_for(12 * SECOND);
}

fn revive(rig: &Rig, path: &str, image: &DriveImage) {
    rig.drives(path)[0].revive_with(image);
    rig.world.run_for(12 * SECOND);
}

#[test]
fn a_disk_that_returns_empty_or_as_anothers_is_left_alone_and_costs_nothing_once_the_right_one_is_back() {
    for path in [SPINDLE, FLASH] {
        for other in [DriveImage::default(), Rig::small(2).drives(path)[0].image()] {
            let rig = Rig::small(1);
            (0..9).for_each(|piece| rig.put(piece, 10).unwrap());
            rig.append(9, 20, 0..10).unwrap();
            fail(&rig, path);
            let (own, left) = (rig.drives(path)[0].image(), whole_pieces(&rig));
            revive(&rig, path, &other);
            assert!(state_of(&rig, path).is_lost());
            assert_eq!(whole_pieces(&rig), left);
            for piece in (0..10).filter(|piece| !left.contains(piece)) {
                assert_eq!(rig.read(piece, 0..10), Err(NodeError::DiskFailed));
            }
            assert!(rig.drives(path)[0].image() == other, "{path} has been written");

            revive(&rig, path, &own);
            assert_eq!((state_of(&rig, path), whole_pieces(&rig).len()), (DiskState::Active, 10));
            assert_eq!(rig.next_heartbeat().damaged, []);
        }
    }
}

#[test]
fn a_disk_that_is_emptied_without_an_error_leaves_service_until_it_is_added() {
    for (path, tier) in [(SPINDLE, Tier::Slow), (FLASH, Tier::Flash)] {
        let mut rig = Rig::small(1);
        (0..9).for_each(|piece| rig.put(piece, 10).unwrap());
        rig.world.run_for(10 * SECOND);
        revive(&rig, path, &DriveImage::default());
        assert!(state_of(&rig, path).is_lost());
        command(&rig, path, DiskAction::Add { tier, file_bytes: None, overwrite: false }).unwrap();
        rig.restart();
        assert_eq!(state_of(&rig, path), DiskState::Active);
    }
}

#[test]
fn a_spindle_that_has_lost_only_its_label_is_read_until_its_pieces_have_moved() {
    let rig = Rig::small(1);
    (0..9).for_each(|piece| rig.put(piece, 10).unwrap());
    rig.drives(SPINDLE)[0].overwrite(0, &[0; 8192]);
    rig.world.run_for(12 * SECOND);
    assert!(state_of(&rig, SPINDLE).is_lost());
    assert_eq!((whole_pieces(&rig).len(), rig.next_heartbeat().disks.evacuating.len()), (9, 3));
}

#[test]
fn the_pieces_that_an_old_spindle_lacks_are_reported_before_anybody_reads_them() {
    for settled_for in [SECOND / 100, 10 * SECOND] {
        let rig = Rig::small(1);
        (0..9).for_each(|piece| rig.put(piece, 10).unwrap());
        let old = rig.drives(SPINDLE)[0].image();
        (9..18).for_each(|piece| rig.put(piece, 10).unwrap());
        rig.world.run_for(settled_for);
        fail(&rig, SPINDLE);
        revive(&rig, SPINDLE, &old);
        let reported = rig.next_heartbeat().damaged;
        assert_eq!(reported.len(), 3);
        assert_eq!(reported, Vec::from_iter((0..18).filter(|&it| rig.read(it, 0..10).is_err()).map(PieceId)));
    }
}

#[test]
fn the_pieces_that_a_spindle_loses_by_going_back_with_no_error_are_reported_before_anybody_reads_them() {
    for (is_busy, moment) in [false, true].into_iter().flat_map(|it| (0..5).map(move |moment| (it, moment))) {
        let mut rig = Rig::small(1);
        (0..9).for_each(|piece| rig.put(piece, 10).unwrap());
        let old = rig.drives(SPINDLE)[0].image();
        (9..18).for_each(|piece| rig.put(piece, 10).unwrap());
        rig.world.run_for((15 + moment) * SECOND);
        rig.drives(SPINDLE)[0].revive_with(&old);
        for piece in 18..30 {
            is_busy.then(|| rig.put(piece, 1).unwrap());
            rig.world.run_for(SECOND);
        }
        let reported = rig.next_heartbeat().damaged;
        assert_eq!(reported.len(), 3, "busy: {is_busy}, at {moment}");
        assert_eq!(reported, Vec::from_iter((0..18).filter(|&it| rig.read(it, 0..10).is_err()).map(PieceId)));
        rig.restart();
        (18..30).filter(|_| is_busy).for_each(|piece| rig.read(piece, 0..1).unwrap());
    }
}

#[test]
fn a_node_whose_flash_returns_old_does_not_vouch_for_a_short_copy() {
    for prefix in [FLASH, ""] {
        let mut rig = Rig::small(1);
        let opened = rig.incarnation();
        rig.append(1, 40, 0..10).unwrap();
        let old = Vec::from_iter(rig.drives(prefix).into_iter().map(|drive| (drive.image(), drive)));
        rig.append(1, 40, 10..20).unwrap();
        fail(&rig, prefix);
        old.iter().for_each(|(image, drive)| drive.revive_with(image));
        rig.world.run_for(20 * SECOND);
        for _ in 0..2 {
            let fenced = rig.fence(1, opened).unwrap();
            assert_eq!((fenced.slots, fenced.intact, fenced.is_authoritative), (10, false, false));
            assert_eq!(state_of(&rig, FLASH), DiskState::Active);
            rig.restart();
        }
    }
}

#[test]
fn a_bad_first_sector_keeps_no_disk_from_passing_its_check() {
    for path in [SPINDLE, FLASH] {
        let rig = Rig::small(1);
        rig.drives(path)[0].spoil_sectors(0..512);
        fail(&rig, path);
        rig.drives(path)[0].revive();
        rig.world.run_for(12 * SECOND);
        assert_eq!(state_of(&rig, path), DiskState::Active);
    }
}

#[test]
fn a_label_outlives_bad_sectors_in_one_page_after_the_other() {
    let mut rig = Rig::small(1);
    for page in [0, 4096] {
        (page..page + 4096).step_by(512).for_each(|at| rig.flash().rot(at, Rot::BadSector));
        rig.world.run_for(12 * SECOND);
    }
    rig.restart();
    assert_eq!(state_of(&rig, FLASH), DiskState::Active);
}

#[test]
fn flash_on_a_full_file_system_fails_alone_until_there_is_room() {
    let rig = Rig::small(1);
    rig.set_faults(FLASH, DiskFaults { capacity_bytes: Some(0), ..DiskFaults::default() });
    rig.append(1, 20, 0..10).unwrap_err();
    rig.world.run_for(5 * SECOND);
    assert_eq!((rig.next_heartbeat().trouble, state_of(&rig, FLASH).is_lost()), (None, true));
    rig.put(2, 10).unwrap();
    rig.set_faults(FLASH, DiskFaults::default());
    rig.world.run_for(2 * SECOND);
    rig.append(3, 20, 0..10).unwrap();
}

#[test]
fn many_bad_pages_behind_a_table_cost_no_piece() {
    let mut rig = Rig::new(1, config(768, 2048, false));
    (0..9).for_each(|piece| rig.put(piece, 10).unwrap());
    rig.process.crash();
    let spindle = rig.drives(SPINDLE).remove(0);
    let table = SpindleGeometry::of(spindle.size_bytes()).unwrap().table_offset(0);
    spindle.spoil_sectors(table + 12 * 4096..table + 28 * 4096);
    rig.restart();
    assert_eq!(whole_pieces(&rig).len(), 9);
}

#[test]
fn a_disk_that_is_exchanged_without_an_error_is_not_written_to() {
    for (path, idle_for) in [SPINDLE, FLASH].into_iter().flat_map(|path| (20..25).map(move |it| (path, it))) {
        let (rig, other) = (Rig::small(1), Rig::small(2).drives(path)[0].image());
        rig.world.run_for(idle_for * SECOND);
        rig.drives(path)[0].revive_with(&other);
        (0..9).for_each(|piece| _ = rig.put(piece, 10));
        rig.world.run_for(12 * SECOND);
        assert!(rig.drives(path)[0].image() == other, "{path} has been written");
        assert!(state_of(&rig, path).is_lost());
    }
}

#[test]
fn a_label_outlives_one_dead_sector_in_each_of_its_pages() {
    let mut rig = Rig::small(1);
    (0..9).for_each(|piece| rig.put(piece, 10).unwrap());
    [0, 4096].into_iter().for_each(|at| rig.drives(SPINDLE)[0].rot(at, Rot::DeadSector));
    for _ in 0..2 {
        rig.world.run_for(12 * SECOND);
        assert_eq!((state_of(&rig, SPINDLE), whole_pieces(&rig).len()), (DiskState::Active, 9));
        rig.restart();
    }
}

/// Another disk takes the place of one that has just been written to, with no error, and only while `meanwhile` runs.
fn exchange_during(rig: &mut Rig, path: &str, meanwhile: impl FnOnce(&Rig)) {
    let (drive, other) = (rig.drives(path).remove(0), Rig::small(2).drives(path)[0].image());
    (100..103).for_each(|piece| rig.put(piece, 1).unwrap());
    let own = drive.image();
    drive.revive_with(&other);
    meanwhile(rig);
    drive.revive_with(&own);
    rig.world.run_for(20 * SECOND);
    rig.process.lose_power();
    rig.restart();
}

#[test]
fn no_piece_is_acknowledged_that_went_to_another_spindle() {
    let (mut rig, mut acknowledged) = (Rig::small(1), Vec::new());
    exchange_during(&mut rig, SPINDLE, |rig| {
        acknowledged.extend((0..9).filter(|&it| rig.put(it, 10).is_ok()))
    });
    assert!(acknowledged.len() >= 6);
    acknowledged.into_iter().for_each(|piece| rig.read(piece, 0..10).expect("an acknowledged piece is lost"));
}

#[test]
fn the_journal_keeps_what_was_destaged_to_another_spindle() {
    let mut rig = Rig::small(1);
    (0..3).for_each(|piece| rig.append(piece, 10, 0..9).unwrap());
    exchange_during(&mut rig, SPINDLE, |rig| {
        (0..3).for_each(|piece| rig.append(piece, 10, 9..10).unwrap());
        (3..30).for_each(|piece| _ = rig.append(piece, 10, 0..10));
    });
    (0..3).for_each(|piece| rig.read(piece, 0..10).expect("a destaged slot is lost"));
}

#[test]
fn no_append_is_acknowledged_that_went_to_other_flash() {
    let (mut rig, mut is_acknowledged) = (Rig::small(1), false);
    exchange_during(&mut rig, FLASH, |rig| {
        is_acknowledged = rig.append(0, 20, 0..10).is_ok();
        rig.process.lose_power();
    });
    assert!(!is_acknowledged || rig.read(0, 0..10).is_ok(), "an acknowledged append is lost");
}

/// The write that meets the exchange cannot be held back, but the look after it ends all writing.
#[test]
fn a_disk_that_is_exchanged_in_an_instant_is_written_to_only_until_the_next_sync() {
    for path in [SPINDLE, FLASH] {
        exchange_during(&mut Rig::small(1), path, |rig| {
            (0..3).for_each(|piece| _ = rig.put(piece, 10));
            let after_one_sync = rig.drives(path)[0].image();
            (3..12).for_each(|piece| _ = rig.put(piece, 10));
            _ = rig.append(12, 20, 0..10);
            rig.world.run_for(12 * SECOND);
            assert!(rig.drives(path)[0].image() == after_one_sync, "{path} has been written again");
        });
    }
}

#[test]
fn no_small_append_is_acknowledged_that_went_to_other_flash_with_its_twin() {
    exchange_during(&mut Rig::small(1), FLASH, |rig| {
        assert_eq!(rig.append(0, 20, 0..1).map(drop), Err(NodeError::DiskFailed));
    });
}

#[test]
fn no_piece_is_acknowledged_whose_only_record_went_to_other_flash() {
    let mut rig = Rig::small(1);
    exchange_during(&mut rig, FLASH, |rig| {
        rig.put(0, 10).unwrap();
        rig.process.lose_power();
    });
    rig.read(0, 0..10).expect("an acknowledged piece is lost");
}

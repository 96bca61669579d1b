//! A disk fails alone, and is added, drained and replaced while its node runs.

use weir_device::{DeviceConfig, Tier};
use weir_wire::node::{Fenced, InjectLatency, NodeError};
use weir_wire::types::disk::{DiskAction, DiskCommand, DiskState};
use weir_world::{DiskFaults, Drive};

use crate::rig::*;

pub const SPINDLE: &str = "slow/spindle-1";
pub const FLASH: &str = "flash/journal";
pub const OTHER_FLASH: &str = "flash/other";

pub fn command(rig: &Rig, path: &str, action: DiskAction) -> Result<(), String> {
    rig.call(&DiskCommand { path: path.into(), action })
}

pub fn add(rig: &Rig, path: &str, tier: Tier, size_bytes: u64) {
    rig.drives.insert(path, size_bytes);
    command(rig, path, DiskAction::Add { tier, file_bytes: None, overwrite: false }).unwrap();
}

pub fn state_of(rig: &Rig, path: &str) -> DiskState {
    rig.next_heartbeat().disks.each.into_iter().find(|disk| disk.path == path).unwrap().state
}

/// The pieces that are listed with all of their ten slots, each of which must be readable.
pub fn whole_pieces(rig: &Rig) -> Vec<u64> {
    let whole = rig.piece_list().into_iter().filter(|&(_, slots, _)| slots == 10).map(|(piece, ..)| piece);
    whole.inspect(|&piece| rig.read(piece, 0..10).unwrap()).collect()
}

fn with_nine_pieces(rig: Rig) -> Rig {
    (0..9).for_each(|piece| rig.put(piece, 10).unwrap());
    rig
}

pub fn with_two_flash_devices() -> Rig {
    let mut config = config(16, 2048, false);
    config.disks.push(DeviceConfig {
        path: OTHER_FLASH.into(),
        tier: Tier::Flash,
        file_bytes: Some(1 << 20),
        stand_in: None,
    });
    Rig::new(1, config)
}

#[test]
fn a_dead_spindle_costs_only_its_pieces_and_its_room_and_both_come_back_with_it() {
    let rig = with_nine_pieces(Rig::small(1));
    let before = rig.next_heartbeat();
    rig.drives(SPINDLE)[0].fail();
    assert_eq!((0..9).filter(|&piece| rig.read(piece, 0..10) == Err(NodeError::DiskFailed)).count(), 3);
    rig.world.run_for(SECOND / 10);
    let after = rig.controller.last_heartbeat.borrow().clone().unwrap();
    assert_eq!((after.incarnation, after.trouble, after.profile.spindles), (before.incarnation, None, 2));
    assert!(after.profile.usable_bytes <= before.profile.usable_bytes / 3 * 2 + 4096);
    assert_ne!(after.disks.inventory_version, before.disks.inventory_version);
    assert_eq!(whole_pieces(&rig).len(), 6);
    (10..16).for_each(|piece| rig.append(piece, 10, 0..10).unwrap());

    rig.drives(SPINDLE)[0].revive();
    rig.world.run_for(2 * SECOND);
    assert_eq!((rig.next_heartbeat().profile, whole_pieces(&rig).len()), (before.profile, 15));
}

#[test]
fn a_copy_on_a_missing_disk_is_out_of_reach_and_not_short_until_the_disk_is_given_up() {
    for path in [SPINDLE, FLASH] {
        let mut rig = Rig::small(1);
        let opened = rig.incarnation();
        (0..3).for_each(|piece| rig.append(piece, 20, 0..10).unwrap());
        let fences =
            |rig: &Rig| [0, 1, 2].map(|piece| rig.fence(piece, opened).map(|it| (it.slots, it.intact)));
        rig.process.lose_power();
        rig.drives(path)[0].unplug();
        for _ in 0..2 {
            rig.restart();
            assert_eq!(state_of(&rig, path), DiskState::Missing);
            let answers = fences(&rig);
            assert!(
                answers.iter().all(|it| [Ok((10, true)), Err(NodeError::DiskFailed)].contains(it)),
                "{answers:?}"
            );
            assert!(answers.iter().any(Result::is_err));
            assert_eq!(rig.read(9, 0..1), Err(NodeError::Unknown));
            rig.world.run_for(20 * SECOND);
        }
        rig.drives(path)[0].revive();
        rig.restart();
        assert_eq!(fences(&rig), [Ok((10, true)); 3]);
        assert_eq!(whole_pieces(&rig), [0, 1, 2]);

        rig.process.crash();
        rig.drives(path)[0].unplug();
        rig.restart();
        command(&rig, path, DiskAction::Remove).unwrap();
        assert!(fences(&rig).iter().all(|it| matches!(it, Ok((_, false)))), "{:?}", fences(&rig));
    }
}

#[test]
fn an_open_copy_that_was_lost_with_a_replaced_spindle_is_not_authoritative() {
    let rig = Rig::small(1);
    (0..3).for_each(|piece| rig.append(piece, 20, 0..10).unwrap());
    rig.drives(SPINDLE)[0].fail();
    rig.world.run_for(6 * SECOND);
    add(&rig, SPINDLE, Tier::Slow, 8 << 20);
    let mut answers = [0, 1, 2]
        .map(|piece| rig.fence(piece, rig.incarnation()).map(|it| (it.slots, it.is_authoritative)).unwrap());
    answers.sort_unstable();
    assert_eq!(answers, [(0, false), (10, true), (10, true)]);
}

#[test]
fn copies_that_are_opened_after_a_spindle_was_replaced_are_intact_once_the_lost_ones_are_listed_or_sealed() {
    for (is_upgraded, is_sealed) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut rig =
            if is_upgraded { Rig::small(1) } else { Rig::before_upgrade(1, config(16, 2048, false)) };
        let opened = rig.incarnation();
        (0..3).for_each(|piece| rig.append(piece, 20, 0..10).unwrap());
        rig.drives(SPINDLE)[0].fail();
        rig.world.run_for(6 * SECOND);
        add(&rig, SPINDLE, Tier::Slow, 8 << 20);
        if is_sealed {
            rig.seal_and_delete(&[(0, 10), (1, 10), (2, 10)], &[]);
        }
        rig.world.run_for(4 * SECOND);
        rig.append(3, 20, 0..10).unwrap();
        rig.process.lose_power();
        rig.restart();
        assert_eq!(rig.fence(3, opened).unwrap().intact, is_sealed || is_upgraded);
        let mut earlier =
            [0, 1, 2].map(|piece| rig.fence(piece, opened).map(|it| (it.slots, it.intact)).unwrap());
        earlier.sort_unstable();
        assert!(is_sealed || earlier == [(0, false), (10, is_upgraded), (10, is_upgraded)], "{earlier:?}");
    }
}

#[test]
fn dead_flash_costs_only_what_had_not_left_it_and_the_node_goes_on_storing_whole_pieces() {
    let mut rig = with_nine_pieces(Rig::small(1));
    rig.append(9, 10, 0..10).unwrap();
    rig.world.run_for(SECOND);
    rig.append(20, 20, 0..10).unwrap();
    rig.flash().fail();
    assert_eq!(rig.append(20, 20, 10..11), Err(NodeError::DiskFailed));
    let heartbeat = rig.next_heartbeat();
    assert_eq!((heartbeat.trouble, heartbeat.disks.refuses_new_data), (None, true));
    assert_eq!(rig.fence(20, rig.incarnation()), Err(NodeError::DiskFailed));

    rig.put(10, 10).unwrap();
    rig.seal_and_delete(&[], &[0]);
    rig.process.lose_power();
    rig.restart();
    assert_eq!(whole_pieces(&rig), Vec::from_iter(1..=10));

    add(&rig, FLASH, Tier::Flash, 1 << 20);
    assert!(matches!(rig.fence(20, heartbeat.incarnation), Ok(Fenced { slots: 0, intact: false, .. })));
    rig.append(11, 20, 0..10).unwrap();
    rig.process.lose_power();
    rig.restart();
    assert_eq!(whole_pieces(&rig), Vec::from_iter(1..=11));
}

#[test]
fn emptied_flash_keeps_the_node_its_identity_its_metadata_versions_and_the_pieces_on_its_spindles() {
    let mut rig = with_nine_pieces(Rig::small(1));
    rig.world.run_for(4 * SECOND);
    let before = rig.next_heartbeat();
    rig.process.lose_power();
    rig.flash().wipe();
    rig.restart();
    let after = rig.controller.last_heartbeat.borrow().clone().unwrap();
    assert_eq!((after.disk, after.seen), (before.disk, before.seen));
    assert_eq!(whole_pieces(&rig).len(), 9);
}

#[test]
fn the_journal_moves_to_other_flash_when_its_own_dies() {
    let mut rig = with_two_flash_devices();
    rig.append(1, 20, 0..10).unwrap();
    rig.drives(FLASH)[0].fail();
    assert_eq!(rig.append(1, 20, 10..11), Err(NodeError::DiskFailed));
    // The slots may be the last copies, so the journal stays until the controller has deleted their piece.
    rig.world.run_for(60 * SECOND);
    assert_eq!(rig.piece_list(), [(1, 0, 20)]);
    assert_eq!(rig.fence(1, rig.incarnation()), Err(NodeError::DiskFailed));
    assert_eq!(rig.append(2, 20, 0..10), Err(NodeError::DiskFailed));
    rig.seal_and_delete(&[], &[1]);
    rig.world.run_for(SECOND);
    assert!(!rig.fence(1, rig.incarnation()).unwrap().is_authoritative);
    rig.append(2, 20, 0..10).unwrap();
    rig.process.lose_power();
    rig.drives(FLASH)[0].revive();
    rig.restart();
    assert_eq!(whole_pieces(&rig), [2]);
}

#[test]
fn flash_that_is_drained_hands_the_journal_over_and_loses_nothing() {
    let mut rig = with_two_flash_devices();
    let opened = rig.incarnation();
    rig.append(1, 20, 0..10).unwrap();
    assert!(command(&rig, FLASH, DiskAction::Remove).is_err());
    command(&rig, FLASH, DiskAction::Drain).unwrap();
    rig.world.run_for(SECOND);
    command(&rig, FLASH, DiskAction::Remove).unwrap();
    rig.drives(FLASH)[0].unplug();
    rig.append(2, 20, 0..10).unwrap();
    rig.process.lose_power();
    rig.restart();
    assert_eq!(whole_pieces(&rig), [1, 2]);
    assert!(rig.fence(1, opened).unwrap().intact);
}

#[test]
fn giving_up_a_spindle_that_was_missing_at_the_start_casts_doubt_only_on_copies_from_before_that() {
    let mut rig = with_nine_pieces(Rig::small(1));
    let earlier = rig.incarnation();
    rig.process.lose_power();
    rig.drives(SPINDLE)[0].unplug();
    rig.restart();
    let opened = rig.incarnation();
    rig.append(10, 20, 0..10).unwrap();
    command(&rig, SPINDLE, DiskAction::Remove).unwrap();
    rig.append(11, 20, 0..10).unwrap();
    rig.process.lose_power();
    rig.restart();
    for piece in [10, 11] {
        assert_eq!(rig.fence(piece, opened).map(|it| (it.slots, it.intact)), Ok((10, true)));
    }
    assert!((0..9).all(|piece| !rig.fence(piece, earlier).unwrap().intact));
}

#[test]
fn a_copy_that_was_written_after_a_spindle_was_given_up_is_intact_although_the_node_had_not_recorded_that() {
    let mut rig = with_nine_pieces(Rig::small(1));
    let opened = rig.incarnation();
    rig.drives(SPINDLE)[0].fail();
    assert!((0..9).any(|piece| rig.read(piece, 0..10).is_err()));
    rig.world.run_for(5 * SECOND);
    command(&rig, SPINDLE, DiskAction::Remove).unwrap();
    rig.append(10, 20, 0..10).unwrap();
    rig.process.lose_power();
    rig.restart();
    let copy = rig.fence(10, opened).unwrap();
    assert_eq!(copy.slots, 10);
    assert!(copy.intact, "a copy that has lost nothing is not intact");
}

/// Piece 1 is open, and loses its slots with the disk that has them.
fn lose_power_after_giving_up_an_open_piece(prefix: &str, tier: Tier) {
    let mut rig = Rig::small(1);
    let opened = rig.incarnation();
    rig.append(1, 20, 0..10).unwrap();
    rig.drives(prefix).iter().for_each(|drive| drive.fail());
    rig.world.run_for(12 * SECOND);
    add(&rig, "added", tier, 16 << 20);
    for disk in rig.config.disks.iter().filter(|disk| disk.tier == tier) {
        command(&rig, &disk.path, DiskAction::Remove).unwrap();
    }
    rig.append(2, 20, 0..10).unwrap();
    rig.process.lose_power();
    rig.restart();
    let [harmed, whole] = [1, 2].map(|piece| rig.fence(piece, opened).unwrap());
    assert_eq!((harmed.slots, harmed.intact, whole.slots), (0, false, 10));
    assert!(whole.intact, "a copy that has lost nothing is not intact");
}

#[test]
fn giving_up_a_journal_casts_no_doubt_on_a_copy_that_is_written_just_afterwards() {
    lose_power_after_giving_up_an_open_piece(FLASH, Tier::Flash);
}

#[test]
fn giving_up_a_spindle_with_an_open_piece_casts_no_doubt_on_a_copy_that_is_written_just_afterwards() {
    lose_power_after_giving_up_an_open_piece("slow", Tier::Slow);
}

/// Opens so many pieces, and gives up all spindles with them. Returns the incarnation that took them.
fn give_up_open_pieces(rig: &Rig, pieces: u64) -> weir_core::Incarnation {
    let opened = rig.incarnation();
    (1..=pieces).for_each(|piece| rig.append(piece, 20, 0..10).unwrap());
    rig.world.run_for(5 * SECOND);
    rig.drives("slow").iter().for_each(Drive::fail);
    rig.world.run_for(12 * SECOND);
    add(rig, "added", Tier::Slow, 16 << 20);
    for disk in rig.config.disks.iter().filter(|disk| disk.tier == Tier::Slow) {
        command(rig, &disk.path, DiskAction::Remove).unwrap();
    }
    opened
}

#[test]
fn an_open_piece_that_was_given_up_is_not_intact_and_is_reported_through_any_restarts_until_it_is_deleted() {
    let mut rig = Rig::small(1);
    let opened = give_up_open_pieces(&rig, 3);
    for _ in 0..3 {
        rig.process.lose_power();
        rig.restart();
        rig.world.run_for(5 * SECOND);
        assert!((1..=3).all(|piece| !rig.fence(piece, opened).unwrap().intact));
        assert_eq!(rig.piece_list(), [(1, 0, 0), (2, 0, 0), (3, 0, 0)]);
    }
    rig.seal_and_delete(&[(1, 10)], &[2]);
    rig.process.lose_power();
    rig.restart();
    assert_eq!(rig.piece_list(), [(3, 0, 0)]);
    assert!(!rig.fence(3, opened).unwrap().intact);
}

/// The list of members has room for 64 of them.
#[test]
#[should_panic(expected = "a copy that has lost nothing is not intact")]
fn giving_up_very_many_open_pieces_casts_no_doubt_on_a_copy_that_is_written_just_afterwards() {
    let mut rig = Rig::small(1);
    let opened = give_up_open_pieces(&rig, 65);
    rig.append(99, 20, 0..10).unwrap();
    rig.process.lose_power();
    rig.restart();
    assert!(rig.fence(99, opened).unwrap().intact, "a copy that has lost nothing is not intact");
}

#[test]
fn an_open_piece_that_comes_back_with_its_spindle_is_not_intact() {
    let pieces_back_with = |spindle: &str| {
        let mut rig = Rig::small(1);
        let opened = give_up_open_pieces(&rig, 3);
        rig.drives(spindle)[0].revive();
        command(&rig, spindle, DiskAction::Add { tier: Tier::Slow, file_bytes: None, overwrite: false })
            .unwrap();
        [(); 2].map(|()| {
            rig.world.run_for(10 * SECOND);
            let back = rig.piece_list().iter().filter(|&&(_, _, reserved_slots)| reserved_slots > 0).count();
            assert!((1..=3).all(|piece| !rig.fence(piece, opened).unwrap().intact));
            rig.process.lose_power();
            rig.restart();
            back
        })
    };
    // A piece that has been given up need not come back, and which ones do depends on the seed.
    let back = [0, 1, 2].map(|nth| pieces_back_with(&format!("slow/spindle-{nth}")));
    assert!(back.contains(&[1, 1]) && back.iter().all(|[first, second]| first == second), "{back:?}");
}

#[test]
fn open_pieces_that_cannot_be_listed_as_lost_are_not_intact_either() {
    let roomy = || config(64, 4096, false);
    for (mut rig, pieces) in [(Rig::new(1, roomy()), 70), (Rig::before_upgrade(1, roomy()), 3)] {
        let opened = give_up_open_pieces(&rig, pieces);
        rig.process.lose_power();
        rig.restart();
        assert!((1..=pieces).all(|piece| !rig.fence(piece, opened).unwrap().intact));
    }
}

fn lose_power_after_a_drain_of_flash(rig: &Rig) {
    rig.append(1, 20, 0..10).unwrap();
    command(rig, FLASH, DiskAction::Drain).unwrap();
    rig.world.run_for(SECOND);
    rig.process.lose_power();
}

#[test]
fn a_node_whose_only_flash_has_been_drained_still_vouches_for_its_copies_after_a_restart() {
    let mut rig = Rig::small(1);
    let opened = rig.incarnation();
    lose_power_after_a_drain_of_flash(&rig);
    rig.restart();
    assert_eq!(rig.fence(1, opened).map(|it| (it.slots, it.intact)), Ok((10, true)));
}

#[test]
fn a_node_whose_only_flash_has_been_drained_still_vouches_for_its_copies_once_a_spindle_has_come_late() {
    let mut rig = Rig::small(1);
    let opened = rig.incarnation();
    lose_power_after_a_drain_of_flash(&rig);
    rig.drives(SPINDLE)[0].unplug();
    rig.restart();
    assert_eq!(rig.fence(1, opened), Err(NodeError::DiskFailed));
    rig.drives(SPINDLE)[0].revive();
    rig.world.run_for(10 * SECOND);
    assert_eq!(rig.fence(1, opened).map(|it| (it.slots, it.intact)), Ok((10, true)));
}

#[test]
fn a_spindle_that_is_draining_or_cannot_be_written_gets_no_pieces_and_asks_for_its_own_to_be_moved() {
    for is_drained in [true, false] {
        let mut rig = with_nine_pieces(Rig::small(1));
        if is_drained {
            command(&rig, SPINDLE, DiskAction::Drain).unwrap();
        } else {
            rig.set_faults(SPINDLE, DiskFaults { write_failure_rate: 1.0, ..DiskFaults::default() });
        }
        rig.restart();
        (9..15).for_each(|piece| rig.put(piece, 10).unwrap());
        let evacuating: Vec<_> = rig.next_heartbeat().disks.evacuating.iter().map(|piece| piece.0).collect();
        assert_eq!((evacuating.len(), whole_pieces(&rig).len()), (3, 15));
        assert!(!is_drained || command(&rig, SPINDLE, DiskAction::Remove).is_err());
        rig.seal_and_delete(&[], &evacuating);
        command(&rig, SPINDLE, DiskAction::Remove).unwrap();
        assert_eq!(whole_pieces(&rig).len(), 12);
    }
}

#[test]
fn a_disk_that_is_being_checked_after_one_error_is_not_removed_with_its_pieces() {
    let rig = with_nine_pieces(Rig::small(1));
    let spindle = rig.drives(SPINDLE).remove(0);
    spindle.set_faults(DiskFaults { write_failure_rate: 1.0, ..DiskFaults::default() });
    rig.call(&InjectLatency { added_latency: SECOND / 2 });
    (9..12).find(|&piece| rig.put(piece, 10).is_err()).unwrap();
    spindle.set_faults(DiskFaults::default());

    assert!(command(&rig, SPINDLE, DiskAction::Remove).is_err(), "the disk has been given up");
    rig.call(&InjectLatency { added_latency: Default::default() });
    rig.world.run_for(10 * SECOND);
    assert_eq!(state_of(&rig, SPINDLE), DiskState::Active);
    assert_eq!(whole_pieces(&rig)[..9], Vec::from_iter(0..9));
}

#[test]
fn adding_a_disk_that_has_grown_is_refused_with_steps_that_give_it_its_new_size() {
    let mut rig = Rig::small(1);
    let spindle = rig.drives(SPINDLE).remove(0);
    rig.process.crash();
    rig.drives.insert(SPINDLE, spindle.size_bytes() * 2).restore(&spindle.image());
    rig.restart();
    let usable_bytes = rig.next_heartbeat().profile.usable_bytes;
    let add =
        || command(&rig, SPINDLE, DiskAction::Add { tier: Tier::Slow, file_bytes: None, overwrite: false });
    assert!(format!("{:?}", add().unwrap_err()).contains("To use the rest"));

    command(&rig, SPINDLE, DiskAction::Drain).unwrap();
    rig.world.run_for(10 * SECOND);
    command(&rig, SPINDLE, DiskAction::Remove).unwrap();
    rig.drives.insert(SPINDLE, spindle.size_bytes() * 2);
    add().unwrap();
    rig.world.run_for(10 * SECOND);
    assert!(rig.next_heartbeat().profile.usable_bytes > usable_bytes + spindle.size_bytes() / 2);
}

#[test]
fn a_spindle_that_can_still_be_read_or_a_disk_whose_file_system_is_full_is_not_removed_with_its_pieces() {
    let full = DiskFaults { capacity_bytes: Some(0), ..DiskFaults::default() };
    let read_only = DiskFaults { write_failure_rate: 1.0, ..DiskFaults::default() };
    for (path, faults) in [(FLASH, full), (SPINDLE, full), (SPINDLE, read_only)] {
        let rig = with_nine_pieces(Rig::small(1));
        if path == FLASH {
            // Otherwise its slots would leave it, and then it may be removed.
            rig.set_faults(SPINDLE, read_only);
            (30..33).for_each(|piece| rig.append(piece, 20, 0..10).unwrap());
        }
        rig.set_faults(path, faults);
        let is_refused = |piece| match path {
            FLASH => rig.append(piece, 20, 0..10).is_err(),
            _ => rig.put(piece, 10).is_err(),
        };
        (9..30).find(|&piece| is_refused(piece)).unwrap();
        rig.world.run_for(10 * SECOND);

        assert!(command(&rig, path, DiskAction::Remove).is_err(), "{path} has been given up: {faults:?}");
        if path == SPINDLE {
            let add = DiskAction::Add { tier: Tier::Slow, file_bytes: None, overwrite: false };
            assert!(command(&rig, path, add).is_err(), "{path} has been closed or replaced: {faults:?}");
        }
        assert_eq!(whole_pieces(&rig)[..9], Vec::from_iter(0..9));
        rig.drives(path)[0].fail();
        rig.world.run_for(10 * SECOND);
        command(&rig, path, DiskAction::Remove).unwrap();
    }
}

/// Piece 0 has five slots on its spindle, which end within a page, and five only on flash that takes no more writes.
fn with_slots_on_worn_flash(spindles: DiskFaults) -> Rig {
    let rig = Rig::small(1);
    rig.append(0, 20, 0..5).unwrap();
    while rig.drives("slow").iter().all(|drive| drive.find(needle(0, 4).as_bytes()).is_empty()) {
        rig.world.run_for(SECOND);
    }
    rig.world.run_for(SECOND);
    rig.append(0, 20, 5..10).unwrap();
    rig.set_faults("slow", spindles);
    rig.set_faults(FLASH, DiskFaults { write_failure_rate: 1.0, ..DiskFaults::default() });
    assert!(rig.append(0, 20, 10..11).is_err());
    rig.world.run_for(120 * SECOND);
    rig
}

#[test]
fn flash_that_takes_no_writes_is_emptied_and_then_removed_with_no_loss() {
    let mut rig = with_slots_on_worn_flash(DiskFaults::default());
    command(&rig, FLASH, DiskAction::Remove).unwrap();
    rig.process.lose_power();
    rig.restart();
    rig.read(0, 0..10).unwrap();
}

#[test]
fn flash_that_can_still_be_read_is_not_removed_or_replaced_with_slots_that_only_it_has() {
    let rig = with_slots_on_worn_flash(DiskFaults { write_failure_rate: 1.0, ..DiskFaults::default() });
    for action in
        [DiskAction::Remove, DiskAction::Add { tier: Tier::Flash, file_bytes: None, overwrite: true }]
    {
        assert!(command(&rig, FLASH, action).is_err_and(|why| why.contains("can still be read")));
        rig.read(0, 0..10).unwrap();
    }
}

#[test]
fn a_spindle_with_a_part_that_takes_no_writes_stays_out_of_service_until_that_part_does() {
    let rig = with_nine_pieces(Rig::small(1));
    let spindle = rig.drives(SPINDLE).remove(0);
    let last_used = (0..9).flat_map(|piece| spindle.find(needle(piece, 9).as_bytes())).max().unwrap();
    spindle.refuse_writes_to(last_used + (16 << 10)..last_used + (20 << 10));
    assert_eq!((9..12).filter(|&piece| rig.put(piece, 10).is_err()).count(), 1);
    for _ in 0..30 {
        rig.world.run_for(SECOND);
        assert!(state_of(&rig, SPINDLE).is_lost());
    }
    assert!(rig.next_heartbeat().disks.evacuating.len() >= 3);
    (12..18).for_each(|piece| rig.put(piece, 10).unwrap());

    spindle.refuse_writes_to(0..0);
    rig.world.run_for(2 * SECOND);
    assert_eq!((state_of(&rig, SPINDLE), whole_pieces(&rig).len()), (DiskState::Active, 17));
}

/// The write that failed began in the page in which a destaged slot ends. Only the journal had a copy of that slot.
#[test]
fn a_power_cut_during_the_check_of_a_spindle_costs_no_destaged_slot_although_the_flash_has_died() {
    for seed in 0..60 {
        let mut rig = Rig::small(seed);
        rig.append(1, 20, 0..10).unwrap();
        rig.world.run_for(120 * SECOND);
        let with_end = |drive: Drive| Some((*drive.find(needle(1, 9).as_bytes()).first()?, drive));
        let (offset, spindle) = rig.drives("slow").into_iter().find_map(with_end).unwrap();
        spindle.refuse_writes_to(offset + (16 << 10)..offset + (20 << 10));
        rig.append(1, 20, 10..20).unwrap();
        rig.world.run_for(120 * SECOND);
        rig.flash().fail();
        spindle.refuse_writes_to(0..0);
        // What the check writes now stays in the drive's cache, so the power cut finds it under way.
        spindle.set_faults(DiskFaults { sync_failure_rate: 1.0, ..DiskFaults::default() });
        rig.world.run_for(3 * SECOND);
        rig.process.lose_power();
        spindle.set_faults(DiskFaults::default());
        rig.restart();
        assert_eq!(rig.read(1, 0..10), Ok(()), "seed {seed}");
    }
}

/// Linux gives it a new device, and the one that is open stays dead.
#[test]
fn a_disk_that_drops_off_its_bus_and_returns_is_used_again_but_a_blank_one_is_not() {
    for path in [SPINDLE, FLASH] {
        let rig = Rig::small(1);
        (0..3).for_each(|piece| rig.append(piece, 20, 0..10).unwrap());
        let old = rig.drives(path).remove(0);
        let blank = rig.drives.insert(path, old.size_bytes());
        rig.world.run_for(30 * SECOND);
        assert!(state_of(&rig, path).is_lost() && blank.used_bytes() == 0);

        rig.drives.insert(path, old.size_bytes()).restore(&old.image());
        rig.world.run_for(6 * SECOND);
        assert_eq!((state_of(&rig, path), whole_pieces(&rig)), (DiskState::Active, vec![0, 1, 2]));
    }
}

#[test]
fn spindles_of_unequal_size_fill_together() {
    let rig = Rig::small(1);
    add(&rig, "slow/large", Tier::Slow, 16 << 20);
    (0..100).for_each(|piece| rig.put(piece, 40).unwrap());
    for disk in rig.next_heartbeat().disks.each.iter().filter(|disk| disk.tier == Tier::Slow) {
        assert!((0.45..0.58).contains(&(disk.used_bytes as f64 / disk.size_bytes as f64)), "{disk:?}");
    }
}

#[test]
fn a_disk_that_could_not_be_read_at_the_start_is_taken_back_once_it_can() {
    for path in [SPINDLE, FLASH] {
        let mut rig = with_nine_pieces(Rig::small(1));
        rig.process.crash();
        rig.drives(path).iter().for_each(Drive::fail);
        rig.restart();
        assert!(state_of(&rig, path).is_lost() && whole_pieces(&rig).len() < 9);
        rig.drives(path).iter().for_each(Drive::revive);
        let (first, revived) = (rig.incarnation(), rig.world.elapsed());
        let back = std::iter::repeat_with(|| rig.next_heartbeat())
            .take(20)
            .find(|it| it.incarnation != first)
            .unwrap();
        assert!(rig.world.elapsed() - revived <= 3 * SECOND);
        assert!(back.disks.each.iter().all(|disk| disk.state == DiskState::Active), "{:?}", back.disks);
        assert_eq!((state_of(&rig, path), whole_pieces(&rig).len()), (DiskState::Active, 9));
    }
}

/// The label can then be read from the drive's cache, and nothing that the node writes later flushes that.
#[test]
fn a_node_that_is_killed_while_it_formats_its_disks_loses_nothing_in_a_later_power_cut() {
    for seed in 0..60 {
        let mut rig = Rig::small(seed);
        rig.process.lose_power();
        rig.drives.restore(&Default::default());
        rig.start();
        let is_labelled = |drive: &Drive| drive.used_bytes() > 0;
        while !rig.drives(["flash", "slow"][seed as usize % 2]).iter().any(is_labelled) {
            rig.world.run_for(SECOND / 1_000_000);
        }
        rig.restart();

        rig.append(1, 10, 0..10).unwrap();
        rig.process.lose_power();
        rig.restart();
        assert_eq!(rig.read(1, 0..10), Ok(()), "seed {seed}");
    }
}

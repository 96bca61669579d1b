//! Whatever is done to its disks, a node starts and is never wrong.

use weir_core::{Heat, PieceId};
use weir_wire::node::{NodeError, Scrub};
use weir_world::{DiskFaults, Drive};

use crate::disks::add;
use crate::old_journal::take_secret_away;
use crate::rig::*;

fn scrub(rig: &Rig) -> Vec<u64> {
    let (mut after, mut damaged) = (None, Vec::new());
    loop {
        let scrubbed = rig.call(&Scrub { after, budget_bytes: 200_000 }).unwrap();
        damaged.extend(scrubbed.damaged.iter().map(|piece| piece.0));
        after = scrubbed.resume_after;
        if after.is_none() {
            return damaged;
        }
    }
}

#[test]
fn a_scrub_finds_a_damaged_slot_and_its_neighbours_are_still_served() {
    let mut rig = Rig::small(1);
    (1..=9).for_each(|piece| rig.put(piece, 20).unwrap());
    rig.flip("slow", 7, 5);
    assert_eq!(scrub(&rig), [7]);
    assert_eq!(rig.read(7, 0..20), Err(NodeError::Damaged { at: 5 }));
    rig.read(7, 6..20).unwrap();
    assert_eq!(rig.seal_and_delete(&[(7, 20)], &[]), [7]);
    rig.restart();
    assert_eq!(rig.next_heartbeat().damaged, [PieceId(7)]);
    rig.seal_and_delete(&[], &[7]);
    assert_eq!(rig.next_heartbeat().damaged, []);
}

#[test]
fn no_damage_to_a_table_outlives_a_scrub() {
    let with_pieces = || {
        let rig = Rig::new(1, config(16, 512, false));
        for piece in 1..=9 {
            rig.put(piece, 5).unwrap();
            rig.world.run_for(10 * SECOND);
        }
        let spindle = rig.drives("slow").remove(0);
        (rig, spindle)
    };
    let spindle = with_pieces().1;
    let tables =
        (3 * 4096..spindle.find(b"<slot 0 of").into_iter().min().unwrap() / 4096 * 4096).step_by(4096);
    let frames = Vec::from_iter(tables.filter(|&at| spindle.read(at, 8) != [0; 8]));
    assert!(frames.len() > 1);
    for at in frames {
        let (mut rig, spindle) = with_pieces();
        spindle.overwrite(at, &[0xff; 512]);
        assert_eq!(scrub(&rig), [0; 0]);
        rig.restart();
        assert_eq!(rig.piece_list().len(), 9, "the sector at {at}");
    }
}

#[test]
fn a_copy_that_is_damaged_in_the_journal_vouches_for_its_length_until_it_comes_back_short() {
    let mut rig = Rig::small(1);
    rig.append(1, 20, 0..10).unwrap();
    rig.flip("flash", 1, 4);
    assert_eq!(rig.read(1, 0..10), Err(NodeError::Damaged { at: 4 }));
    let opened = rig.incarnation();
    assert!(rig.fence(1, opened).is_ok_and(|copy| copy.is_authoritative && copy.slots == 10));
    for _ in 0..2 {
        rig.restart();
        assert_eq!(rig.piece_list(), [(1, 4, 20)]);
        assert!(rig.fence(1, opened).is_ok_and(|copy| !copy.is_authoritative && !copy.intact));
    }
}

#[test]
fn flipped_bits_anywhere_cost_only_the_pieces_that_they_hit() {
    for seed in 0..40 {
        let mut rig = Rig::new(seed, config(16, 512, false));
        for piece in 0..100 {
            if piece % 2 == 0 { rig.put(piece, 5) } else { rig.append(piece, 8, 0..5) }.unwrap();
        }
        let disk = rig.next_heartbeat().disk;
        rig.process.crash();
        let (flash, spindles) = (rig.flash(), rig.drives("slow"));
        // The labels, and then the first frames.
        for offset in [seed * 25, 8192 + seed * 7] {
            [&flash, &spindles[0]].iter().for_each(|drive| drive.flip_bit(offset));
        }
        spindles.iter().cycle().take(10).chain([&flash; 10]).for_each(Drive::flip_random_bit);
        rig.restart();

        assert_eq!(rig.next_heartbeat().disk, disk);
        let damaged = scrub(&rig);
        let lost: Vec<_> = (0..100).filter(|&piece| rig.read(piece, 0..5).is_err()).collect();
        assert!((1..=21).contains(&lost.len()), "seed {seed}: {lost:?}");
        let whole =
            rig.piece_list().into_iter().filter(|&(piece, slots, _)| slots == 5 && !damaged.contains(&piece));
        assert_eq!(whole.count(), 100 - lost.len(), "seed {seed}");
    }
}

#[test]
fn a_node_whose_spindles_are_emptied_is_empty_and_works() {
    for prefix in ["slow", ""] {
        let mut rig = Rig::small(1);
        rig.put(1, 10).unwrap();
        rig.process.crash();
        rig.drives(prefix).iter().for_each(Drive::wipe);
        rig.restart();
        // Beside the node's own flash, blank spindles are taken only on the operator's word.
        for disk in rig.next_heartbeat().disks.each.into_iter().filter(|disk| disk.state.is_lost()) {
            add(&rig, &disk.path, disk.tier, rig.drives(&disk.path)[0].size_bytes());
        }
        for _ in 0..2 {
            rig.restart();
            assert_eq!(rig.piece_list(), []);
        }
        rig.assert_is_empty();
    }
}

#[test]
fn an_older_journal_never_serves_the_bytes_of_a_later_occupant() {
    for checkpointed in [false, true] {
        let mut rig = Rig::small(1);
        (1..=3).for_each(|piece| rig.put(piece, 10).unwrap());
        let older = rig.flash().image();
        rig.seal_and_delete(&[], &[1, 2, 3]);
        (4..=6).for_each(|piece| rig.put(piece, 10).unwrap());
        rig.world.run_for(SECOND * 4 * checkpointed.into());
        rig.process.crash();
        rig.flash().restore(&older);
        rig.restart();
        let expected = match checkpointed {
            false => [Err(NodeError::Damaged { at: 0 }), Err(NodeError::Absent)],
            true => [Err(NodeError::Absent), Ok(())],
        };
        assert_eq!([1, 4].map(|piece| rig.read(piece, 0..10)), expected);
    }
}

#[test]
fn a_disk_that_is_older_than_the_others_is_noticed_and_lists_only_what_it_has() {
    for prefix in ["slow/spindle-1", "flash"] {
        let mut rig = Rig::small(1);
        (1..=6).for_each(|piece| rig.put(piece, 10).unwrap());
        rig.world.run_for(4 * SECOND);
        rig.process.crash();
        let (drive, older) = (rig.drives(prefix).remove(0), rig.drives(prefix)[0].image());
        rig.restart();
        let before = rig.incarnation();
        (7..=12).for_each(|piece| rig.put(piece, 10).unwrap());
        rig.append(13, 10, 0..5).unwrap();
        rig.process.crash();
        drive.restore(&older);
        rig.restart();

        assert!(!rig.fence(13, before).unwrap().intact);
        let held = rig.piece_list();
        assert!(held.len() < 13 && held[5].0 == 6, "{held:?}");
        held.into_iter().for_each(|(piece, slots, _)| rig.read(piece, 0..slots).unwrap());
    }
}

#[test]
fn a_spindle_that_has_lost_only_the_last_moments_is_found_out_without_a_scrub() {
    let mut rig = Rig::small(1);
    let spindles = rig.drives("slow");
    let older: Vec<_> = spindles.iter().map(Drive::image).collect();
    (1..=3).for_each(|piece| rig.put(piece, 10).unwrap());
    rig.process.crash();
    spindles.iter().zip(&older).for_each(|(spindle, image)| spindle.restore(image));
    rig.restart();
    assert_eq!(rig.next_heartbeat().damaged, [1, 2, 3].map(PieceId));
}

#[test]
fn a_full_file_system_stops_writes_until_there_is_room() {
    let rig = Rig::small(1);
    let before = rig.incarnation();
    rig.append(1, 20, 0..10).unwrap();
    for drive in rig.drives("slow") {
        drive.set_faults(DiskFaults { capacity_bytes: Some(drive.used_bytes()), ..DiskFaults::default() });
    }
    // Each spindle finds out at its own next write.
    for piece in 10..13 {
        assert_eq!(rig.put(piece, 10), Err(NodeError::DiskFailed));
        rig.world.run_for(10 * SECOND);
    }
    assert!(rig.next_heartbeat().trouble.is_some());
    assert_eq!(rig.append(1, 20, 10..11), Err(NodeError::DiskFailed));
    assert!(!rig.fence(1, before).unwrap().is_authoritative);
    rig.read(1, 0..10).unwrap();

    rig.set_faults("slow", DiskFaults::default());
    rig.world.run_for(2 * SECOND);
    assert_eq!(rig.next_heartbeat().trouble, None);
    rig.put(3, 10).unwrap();
    rig.read(1, 0..10).unwrap();
}

#[test]
fn a_node_whose_disk_fails_under_several_rounds_of_destaging_serves_again_once_it_works() {
    for seed in 0..20 {
        let rig = Rig::small(seed);
        (1..=40).for_each(|piece| rig.append(piece, 20, 0..1).unwrap());
        rig.set_faults("slow", DiskFaults { sync_failure_rate: 1.0, ..DiskFaults::default() });
        rig.world.run_for(120 * SECOND);
        assert!(rig.next_heartbeat().trouble.is_some());

        rig.set_faults("slow", DiskFaults::default());
        rig.world.run_for(3 * SECOND);
        assert_eq!(rig.next_heartbeat().trouble, None, "seed {seed}");
        (1..=40).for_each(|piece| rig.read(piece, 0..1).unwrap());
    }
}

#[test]
fn without_a_receipt_a_copy_whose_end_has_rotted_is_not_intact_but_one_whose_end_may_be_torn_is() {
    for (flipped_bits, is_confirmed, is_intact) in [(1, false, false), (512, true, false), (512, false, true)]
    {
        let mut rig = Rig::small(1);
        let opened = rig.incarnation();
        rig.append(1, 20, 0..4).unwrap();
        rig.append(1, 20, 4..5).unwrap();
        if is_confirmed {
            rig.append(2, 20, 0..1).unwrap();
        }
        rig.process.crash();
        take_secret_away(&rig);
        let offset = rig.flash().find(needle(1, 4).as_bytes())[0];
        (offset..offset + flipped_bits).for_each(|offset| rig.flash().flip_bit(offset));
        // The frames of a later start do not make the torn one count as rotten.
        for _ in 0..20 {
            rig.restart();
            assert_eq!(rig.fence(1, opened).map(|it| (it.slots, it.intact)), Ok((4, is_intact)));
        }
    }
}

#[test]
fn a_copy_is_not_intact_whichever_sector_of_its_last_acknowledged_append_has_rotted() {
    for (sector, is_last_commit) in (0..9).flat_map(|sector| [(sector, true), (sector, false)]) {
        let mut rig = Rig::small(1);
        let opened = rig.incarnation();
        rig.append(1, 20, 0..1).unwrap();
        // A last commit that was small would have a twin, which mends it.
        rig.append(1, 20, 1..if is_last_commit { 10 } else { 2 }).unwrap();
        if !is_last_commit {
            rig.seal_and_delete(&[], &[9]);
            rig.call(&weir_wire::node::Probe::Append).unwrap();
        }
        rig.process.lose_power();
        // The first sector has both copies of the frame's header.
        let frame = rig.flash().find(needle(1, 1).as_bytes())[0] / 4096 * 4096;
        rig.flash().overwrite(frame + 512 * sector, &[0xee; 512]);
        for _ in 0..3 {
            rig.restart();
            assert_eq!(rig.fence(1, opened).map(|it| (it.slots, it.intact)), Ok((1, false)), "{sector}");
        }

        let opened = rig.incarnation();
        rig.append(2, 20, 0..1).unwrap();
        rig.restart();
        assert_eq!(rig.fence(2, opened).map(|it| (it.slots, it.intact)), Ok((1, true)));
    }
}

/// Spoils both copies of the header of each frame that starts with this slot. A twin lies in another place.
fn spoil_frames_of(rig: &Rig, piece: u64, index: u32) {
    let copies = rig.flash().find(needle(piece, index).as_bytes());
    for offset in copies.into_iter().filter(|&offset| offset < rig.flash().size_bytes() / 2) {
        rig.flash().overwrite(offset / 4096 * 4096, &[0xee; 512]);
    }
}

/// Appends to each of many pieces, lets `then` happen, and cuts the power. Then it spoils the header of each frame in turn.
fn assert_no_lost_frame_goes_unnoticed(flash_kib: u64, then: fn(&mut Rig)) {
    const PIECES: u64 = 60;
    let mut rig = Rig::new(1, config(16, flash_kib, false));
    let opened = rig.incarnation();
    for (index, piece) in (0..2).flat_map(|index| (0..PIECES).map(move |piece| (index, piece))) {
        rig.append(piece, 20, index..index + 1).unwrap();
    }
    then(&mut rig);
    rig.process.lose_power();
    let (drives, mut unnoticed, mut shortened) = (rig.drives(""), Vec::new(), 0);
    let images: Vec<_> = drives.iter().map(Drive::image).collect();
    for piece in 0..PIECES {
        rig.process.lose_power();
        drives.iter().zip(&images).for_each(|(drive, image)| drive.restore(image));
        spoil_frames_of(&rig, piece, 1);
        for _ in 0..2 {
            rig.restart();
            let copies = (0..PIECES).map(|piece| rig.fence(piece, opened).unwrap());
            let short: Vec<_> = copies.filter(|copy| copy.slots < 2).collect();
            shortened += short.len();
            unnoticed.extend(short.iter().any(|copy| copy.intact).then_some(piece));
        }
    }
    assert!(shortened > 0, "the damage shows nothing");
    assert!(unnoticed.is_empty(), "with {flash_kib} KiB, copies vouch for too little without {unnoticed:?}");
}

/// The larger journal's segments have summaries.
#[test]
fn a_copy_that_has_lost_any_frame_from_before_the_last_start_is_not_intact() {
    for flash_kib in [16 << 10, 52 << 10] {
        assert_no_lost_frame_goes_unnoticed(flash_kib, |rig| {
            // That keeps the slots in the journal, as a busy spindle would.
            rig.set_faults("slow", DiskFaults { write_failure_rate: 1.0, ..DiskFaults::default() });
            (0..2).for_each(|_| rig.restart());
            rig.set_faults("slow", DiskFaults::default());
        });
    }
}

#[test]
fn a_copy_that_has_lost_any_frame_of_an_older_segment_is_not_intact() {
    for flash_kib in [52 << 10, 16 << 10] {
        assert_no_lost_frame_goes_unnoticed(flash_kib, |rig| rig.world.run_for(SECOND / 100));
    }
}

/// The summary of the segment before, or the lengths that replace it, are written only after that commit.
#[test]
fn a_copy_that_has_lost_a_frame_is_not_intact_after_a_power_cut_just_as_a_segment_is_begun() {
    for (flash_kib, frames) in [(16 << 10, 12), (52 << 10, 34)] {
        for (pieces, step) in (2..frames).flat_map(|pieces| (0..12).map(move |step| (pieces, step))) {
            let mut rig = Rig::new(step.into(), config(16, flash_kib, false));
            let (opened, spoiled) = (rig.incarnation(), pieces - 1 - u64::from(step % 2));
            (0..pieces).for_each(|piece| rig.append(piece, 20, 0..1).unwrap());
            let _unanswered = rig.send_append(pieces, 20, 0..1, Heat::COLD);
            rig.world.run_for(step * SECOND / 20_000);
            rig.process.lose_power();
            spoil_frames_of(&rig, spoiled, 0);
            rig.restart();
            let copy = rig.fence(spoiled, opened).unwrap();
            assert!(copy.slots == 1 || !copy.intact, "{flash_kib} KiB, {pieces} pieces, step {step}");
        }
    }
}

/// That commit leaves a gap in the sequence, as a start does.
#[test]
fn a_copy_that_has_lost_a_frame_from_before_a_failed_commit_is_not_intact() {
    assert_no_lost_frame_goes_unnoticed(52 << 10, |rig| {
        rig.set_faults("", DiskFaults { write_failure_rate: 1.0, ..DiskFaults::default() });
        rig.append(99, 20, 0..1).unwrap_err();
        rig.set_faults("flash", DiskFaults::default());
        rig.world.run_for(2 * SECOND);
        rig.call(&weir_wire::node::Probe::Append).unwrap();
        rig.set_faults("slow", DiskFaults::default());
    });
}

#[test]
fn a_copy_that_has_lost_a_frame_is_not_intact_although_the_power_cut_has_torn_the_receipt() {
    for flash_kib in [16 << 10, 52 << 10] {
        for (pieces, back) in (3..40).flat_map(|pieces| [(pieces, 2), (pieces, 3)]) {
            let mut rig = Rig::new(1, config(16, flash_kib, false));
            let opened = rig.incarnation();
            // The last of these counts as unanswered, since it keeps neither a twin nor a receipt.
            (0..pieces).for_each(|piece| rig.append(piece, 20, 0..1).unwrap());
            rig.process.lose_power();
            rig.flash().overwrite(rig.flash().size_bytes() - 20 * 4096, &[0xee; 20 * 4096]);
            spoil_frames_of(&rig, pieces - back, 0);
            rig.restart();
            let copy = rig.fence(pieces - back, opened).unwrap();
            assert!(copy.slots == 1 || !copy.intact, "{flash_kib} KiB, {back} before the end of {pieces}");
        }
    }
}

/// Their slots are on the spindle, and no table knows them yet. Meanwhile another piece takes the journal round a few times.
#[test]
fn idle_copies_outlast_any_lost_frame_while_the_segments_with_their_records_are_reused() {
    const IDLE: u64 = 8;
    const JOURNAL_PAGES: u64 = 96;
    for appends in (20..130).step_by(7) {
        let mut rig = Rig::new(1, config(16, 2 << 10, false));
        let opened = rig.incarnation();
        for piece in 0..IDLE {
            rig.append(piece, 20, 0..2).unwrap();
        }
        (0..appends).for_each(|index| rig.append(IDLE, 200, index..index + 1).unwrap());
        rig.process.lose_power();
        let (drives, mark) = (rig.drives(""), rig.flash().read(8192, 8));
        let images: Vec<_> = drives.iter().map(Drive::image).collect();
        let pages = (2..2 + JOURNAL_PAGES).map(|page| page * 4096);
        let frames = Vec::from_iter(pages.filter(|&at| rig.flash().read(at, 8) == mark));
        assert!(frames.len() > 20);
        for frame in frames {
            rig.process.lose_power();
            drives.iter().zip(&images).for_each(|(drive, image)| drive.restore(image));
            rig.flash().overwrite(frame, &[0xee; 512]);
            rig.restart();
            for piece in 0..IDLE {
                let copy = rig.fence(piece, opened).unwrap();
                assert!(copy.slots == 2 || !copy.intact, "piece {piece} after {appends}, without {frame}");
            }
        }
    }
}

//! Whatever is done to its disks, a node starts and is never wrong.

use weir_core::{Heat, PieceId};
use weir_wire::node::{NodeError, Scrub};
use weir_world::{Disk, DiskFaults};

use crate::rig::*;

fn flip(disk: &Disk, piece: u64, index: u32) {
    let places = disk.find(needle(piece, index).as_bytes());
    assert!(!places.is_empty());
    places.iter().for_each(|(file, offset)| disk.flip_bit(file, offset + 100));
}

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
    flip(&rig.slow, 7, 5);
    assert_eq!(scrub(&rig), [7]);
    assert_eq!(rig.read(7, 0..20), Err(NodeError::Damaged { at: 5 }));
    rig.read(7, 6..20).unwrap();
    assert_eq!(rig.settle(&[(7, 20)], &[]), [7]);
    rig.restart();
    assert_eq!(rig.next_heartbeat().damaged, [PieceId(7)]);
    rig.settle(&[], &[7]);
    assert_eq!(rig.next_heartbeat().damaged, []);
}

#[test]
fn a_copy_that_rots_in_the_journal_is_no_witness_and_comes_back_short() {
    let mut rig = Rig::small(1);
    rig.append(1, 20, 0..10).unwrap();
    flip(&rig.flash, 1, 4);
    assert_eq!(rig.read(1, 0..10), Err(NodeError::Damaged { at: 4 }));
    assert!(!rig.fence(1, rig.incarnation()).unwrap().witness);
    rig.restart();
    assert_eq!(rig.holdings(), [(1, 4, 20)]);
}

#[test]
fn large_appends_are_drained_as_they_arrived_and_not_as_the_journal_has_them() {
    let mut rig = Rig::new(1, config(16, 8192, false));
    rig.append(1, 100, 0..20).unwrap();
    rig.wait(rig.send_append(1, 100, 20..50, Heat(9))).unwrap();
    flip(&rig.flash, 1, 4);
    assert!(rig.settle(&[(1, 45)], &[]).is_empty());
    rig.world.run_for(SECOND);
    let before = rig.next_heartbeat().counters;
    rig.read(1, 20..45).unwrap();
    assert_eq!(rig.next_heartbeat().counters.flash_hits, before.flash_hits + 1);
    rig.restart();
    rig.read(1, 0..45).unwrap();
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
        rig.flash.flip_bit("journal", seed * 25);
        rig.slow.flip_bit("spindle-0", seed * 25);
        rig.flash.flip_bit("journal", 4096 + seed * 77);
        (0..10).for_each(|_| [&rig.slow, &rig.flash].into_iter().for_each(Disk::flip_random_bit));
        rig.restart();

        assert_eq!(rig.next_heartbeat().disk, disk);
        let damaged = scrub(&rig);
        let lost: Vec<_> = (0..100).filter(|&piece| rig.read(piece, 0..5).is_err()).collect();
        assert!((1..=21).contains(&lost.len()), "seed {seed}: {lost:?}");
        let whole =
            rig.holdings().into_iter().filter(|&(piece, slots, _)| slots == 5 && !damaged.contains(&piece));
        assert_eq!(whole.count(), 100 - lost.len(), "seed {seed}");
    }
}

#[test]
fn an_emptied_tier_leaves_an_empty_node_that_works() {
    for (slow, flash) in [(true, false), (false, true), (true, true)] {
        let mut rig = Rig::small(1);
        rig.put(1, 10).unwrap();
        rig.process.crash();
        [(slow, &rig.slow), (flash, &rig.flash)].iter().filter(|tier| tier.0).for_each(|tier| tier.1.wipe());
        for _ in 0..2 {
            rig.restart();
            assert_eq!(rig.holdings(), []);
        }
        rig.append(2, rig.usable_slots(), 0..10).unwrap();
    }
}

#[test]
fn an_older_table_never_serves_the_bytes_of_a_later_occupant() {
    let mut rig = Rig::small(1);
    (1..=3).for_each(|piece| rig.put(piece, 10).unwrap());
    let older = rig.flash.image();
    rig.settle(&[], &[1, 2, 3]);
    (4..=6).for_each(|piece| rig.put(piece, 10).unwrap());
    rig.process.crash();
    rig.flash.restore(&older);
    rig.restart();
    assert_eq!(rig.read(1, 0..10), Err(NodeError::Damaged { at: 0 }));
    assert_eq!(rig.read(4, 0..10), Err(NodeError::Absent));
}

#[test]
fn a_full_file_system_stops_writes_until_there_is_room_and_then_a_new_incarnation_serves() {
    let rig = Rig::small(1);
    let before = rig.incarnation();
    rig.append(1, 20, 0..10).unwrap();
    rig.slow.set_faults(DiskFaults { capacity_bytes: Some(rig.slow.used_bytes()), ..DiskFaults::default() });
    assert_eq!(rig.put(2, 10), Err(NodeError::DiskFailed));
    rig.world.run_for(10 * SECOND);
    assert!(rig.next_heartbeat().trouble.is_some());
    assert_eq!(rig.append(1, 20, 10..11), Err(NodeError::DiskFailed));
    assert!(!rig.fence(1, before).unwrap().witness);
    rig.read(1, 0..10).unwrap();

    rig.slow.set_faults(DiskFaults::default());
    rig.world.run_for(2 * SECOND);
    assert_eq!(rig.next_heartbeat().trouble, None);
    assert_ne!(rig.incarnation(), before);
    rig.put(3, 10).unwrap();
    rig.read(1, 0..10).unwrap();
}

#[test]
fn a_node_whose_disk_fails_under_several_rounds_of_draining_serves_again_once_it_works() {
    for seed in 0..20 {
        let rig = Rig::small(seed);
        (1..=40).for_each(|piece| rig.append(piece, 20, 0..1).unwrap());
        rig.slow.set_faults(DiskFaults { sync_failure_rate: 1.0, ..DiskFaults::default() });
        rig.world.run_for(120 * SECOND);
        assert!(rig.next_heartbeat().trouble.is_some());

        rig.slow.set_faults(DiskFaults::default());
        rig.world.run_for(3 * SECOND);
        assert_eq!(rig.next_heartbeat().trouble, None, "seed {seed}");
        (1..=40).for_each(|piece| rig.read(piece, 0..1).unwrap());
    }
}

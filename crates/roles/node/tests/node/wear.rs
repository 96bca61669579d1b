//! What a busy node writes to flash for each slot that it is given.

use std::time::Duration;

use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use weir_core::Heat;
use weir_device::LocalDisks;
use weir_wire::control::Heartbeat;

use crate::rig::*;

const VOLUMES: usize = 36;
const EXTENT_SLOTS: u32 = 1024;

/// Sends 2,100 appends a second, of these sizes, and measures once the journal has gone round.
fn pages_for_each_slot(sizes: &[u32]) -> f64 {
    let disks = LocalDisks { capacity_bytes: 2 << 30, spindles: 12, flash_bytes: 368 << 20 };
    let (rig, mut rng) = (Rig::new(1, config_of(disks, true)), SmallRng::seed_from_u64(1));
    let volumes = WeightedIndex::new((1..=VOLUMES).map(|rank| 1.0 / rank as f64)).unwrap();
    let mut logs = Vec::from_iter((0..VOLUMES as u64).map(|piece| (piece, 0)));
    let mut written_bytes_after = |slots: u32| {
        let (mut calls, mut left) = (Vec::new(), slots);
        while left > 0 {
            let ((piece, length), count) =
                (&mut logs[rng.sample(&volumes)], sizes[rng.random_range(0..sizes.len())].min(left));
            if *length + count > EXTENT_SLOTS {
                (*piece, *length) = (*piece + VOLUMES as u64, 0);
            }
            calls.push(rig.send_append(*piece, EXTENT_SLOTS, *length..*length + count, Heat::UNREAD));
            (*length, left) = (*length + count, left - count);
            rig.world.run_for(Duration::from_micros(rng.random_range(0..952)));
        }
        calls.into_iter().for_each(|call| _ = rig.wait(call).unwrap());
        rig.next_heartbeat().counters.flash_written_bytes
    };
    let [before, after] = [30_000; 2].map(&mut written_bytes_after);
    let pages = (after - before) as f64 / 4096.0 / 30_000.0;
    println!("{pages} pages");
    pages
}

#[test]
fn three_copies_of_small_writes_take_under_five_times_their_size() {
    assert!(3.0 * pages_for_each_slot(&[1]) < 5.0);
}

#[test]
fn three_copies_of_mixed_writes_take_under_three_and_a_half_times_their_size() {
    assert!(3.0 * pages_for_each_slot(&[[1; 10].as_slice(), &[4; 7], &[16; 3]].concat()) < 3.5);
}

#[test]
fn a_log_that_is_deleted_within_seconds_never_reaches_a_spindle_and_one_that_stays_does() {
    let rig = Rig::new(1, config(256, 256 << 10, false));
    let is_on_spindle =
        |piece| rig.drives("slow").iter().any(|it| !it.find(needle(piece, 1199).as_bytes()).is_empty());
    for first in (0..1200).step_by(40) {
        (1..=2).for_each(|piece| rig.append(piece, 1200, first..first + 40).unwrap());
        rig.world.run_for(SECOND / 20);
    }
    rig.seal_and_delete(&[(1, 1200), (2, 1200)], &[]);
    rig.world.run_for(5 * SECOND);
    rig.read(1, 100..1100).unwrap();
    rig.seal_and_delete(&[], &[1]);
    rig.world.run_for(10 * SECOND);
    assert_eq!([1, 2].map(is_on_spindle), [false, true]);
}

/// A small node of the main job gets 50 MB/s of logs, in pieces of 5 MiB. Their transfers take a tenth of its spindles' time.
#[test]
fn a_journal_that_is_filled_within_a_second_is_destaged_in_long_steps_and_hardly_compacted() {
    const PIECE_SLOTS: u32 = 1280;
    const LOGS: u64 = 6;
    let (rig, mut rng) = (Rig::new(1, config(1024, 320 << 10, true)), SmallRng::seed_from_u64(1));
    let mut logs = Vec::from_iter((0..LOGS).map(|piece| (piece, 0)));
    let mut after_appends = |count| {
        let mut calls = Vec::new();
        for _ in 0..count {
            let (piece, length) = &mut logs[rng.random_range(0..LOGS as usize)];
            if *length == PIECE_SLOTS {
                (*piece, *length) = (*piece + LOGS, 0);
            }
            calls.push(rig.send_append(*piece, PIECE_SLOTS, *length..*length + 16, Heat::COLD));
            *length += 16;
            rig.world.run_for(Duration::from_micros(1300));
        }
        calls.into_iter().for_each(|call| _ = rig.wait(call).unwrap());
        rig.controller.last_heartbeat.borrow().clone().unwrap()
    };
    let Heartbeat { load, counters, .. } = after_appends(5400);
    let written = counters.flash_written_bytes as f64 / f64::from(5400 * 16 * 4096);
    assert!(load.spindle_busy_share < 0.23, "the spindles are {} busy", load.spindle_busy_share);
    assert!(written < 1.2, "flash is given {written} bytes for each");
}

//! What the journal costs the devices, and what it spares them.

use std::collections::VecDeque;

use futures::FutureExt;
use rand::Rng;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use weir_core::{Heat, slot};
use weir_device::LocalDisks;
use weir_world::DiskFaults;

use crate::rig::*;

const PIECE_SLOTS: u32 = 256;

/// Appends single slots to many pieces at uneven rates, and returns how busy the spindles were.
fn trickle(seed: u64, disks: LocalDisks, streams: usize, per_second: u32, seconds: u32) -> f32 {
    let rig = Rig::new(seed, config_of(disks, true));
    let rates = WeightedIndex::new((1..=streams).map(|rank| (rank as f64).powf(-1.3).min(0.002))).unwrap();
    let (mut rng, mut written, mut calls, mut most_waiting) =
        (rig.world.host().rng(), vec![0; streams], Vec::new(), 0);
    for _ in 0..seconds * per_second {
        let stream = rates.sample(&mut rng);
        let (piece, at) =
            (stream * 1000 + (written[stream] / PIECE_SLOTS) as usize, written[stream] % PIECE_SLOTS);
        written[stream] += 1;
        calls.push(rig.send_append(piece as u64, PIECE_SLOTS, at..at + 1, Heat::COLD));
        rig.world.run_for(SECOND / per_second);
        calls.retain_mut(|call| {
            call.now_or_never().inspect(|reply| assert!(matches!(reply, Ok((Ok(_), _))))).is_none()
        });
        most_waiting = most_waiting.max(calls.len());
    }
    let heartbeat = rig.controller.last_heartbeat.borrow().clone().unwrap();
    let amplification =
        heartbeat.counters.flash_written_bytes as f32 / slot::bytes_of(seconds * per_second) as f32;
    println!(
        "{:?}\nflash wrote {amplification:.2} times the slots, and {most_waiting} appends waited at most",
        heartbeat.load
    );
    assert!(most_waiting < per_second as usize / 100, "appends have waited 10 ms for the journal");
    heartbeat.load.spindle_busy_share
}

/// One run's share is a matter of chance by more than the limit lies above the mean.
#[test]
fn hundreds_of_trickling_pieces_leave_the_spindles_mostly_to_readers() {
    let disks = LocalDisks { capacity_bytes: 2918 << 20, spindles: 12, flash_bytes: 154 << 20 };
    let shares = [1, 2, 3, 4].map(|seed| trickle(seed, disks, 270, 8000, 8));
    assert!(shares.iter().sum::<f32>() / 4.0 < 0.33, "{shares:?}");
}

/// The fastest pieces would fill the journal in a quarter of a second, so they must not wait for a long round of slow ones.
#[test]
fn one_spindle_with_a_small_journal_keeps_up_with_fast_and_slow_pieces_together() {
    let rig = Rig::new(
        1,
        config_of(LocalDisks { capacity_bytes: 972 << 20, spindles: 1, flash_bytes: 13 << 20 }, true),
    );
    let rates = WeightedIndex::new([600, 400, 200, 100].into_iter().chain([4; 24])).unwrap();
    let (mut rng, mut written, mut calls, mut waiting) = (rig.world.host().rng(), [0; 28], Vec::new(), 0);
    for _ in 0..20_000 {
        let stream = rates.sample(&mut rng);
        let (piece, at) =
            (stream as u64 * 1000 + u64::from(written[stream] / PIECE_SLOTS), written[stream] % PIECE_SLOTS);
        written[stream] += 1;
        calls.push(rig.send_append(piece, PIECE_SLOTS, at..at + 1, Heat::COLD));
        rig.world.run_for(SECOND / 1400);
        calls.retain_mut(|call| call.now_or_never().is_none());
        waiting += u32::from(calls.len() > 28);
    }
    assert!(waiting < 10, "{waiting} appends found others that had waited 20 ms");
}

#[test]
fn a_small_journal_takes_appends_to_more_pieces_than_it_has_slots() {
    let mut rig = Rig::new(1, config(64, 512, false));
    for at in 0..5 {
        (0..300).for_each(|piece| rig.append(piece, 8, at..at + 1).unwrap());
    }
    rig.process.lose_power();
    rig.restart();
    (0..300).for_each(|piece| rig.read(piece, 0..5).unwrap());
}

#[test]
fn a_journal_that_is_kept_full_never_stops() {
    for seed in 0..60 {
        let rig = Rig::new(seed, config(256, [512, 4 << 10, 13 << 10][seed as usize % 3], seed % 2 == 0));
        let (mut rng, mut calls) = (rig.world.host().rng(), VecDeque::new());
        let (mut written, most_slots) =
            (vec![0; rng.random_range(1..200)], [1, 3, 30][rng.random_range(0..3)]);
        for _ in 0..600 {
            let piece = rng.random_range(0..written.len());
            let indices = written[piece]..PIECE_SLOTS.min(written[piece] + rng.random_range(1..=most_slots));
            written[piece] = indices.end;
            calls.push_back(rig.send_append(piece as u64, PIECE_SLOTS, indices, Heat::COLD));
            if calls.len() > 50 {
                let reply = rig.world.try_block_on(2 * SECOND, calls.pop_front().unwrap());
                assert!(matches!(reply, Some(Ok((Ok(_), _)))), "seed {seed}: {reply:?}");
            }
        }
    }
}

#[test]
fn a_lone_append_costs_flash_two_pages_and_their_twins_and_the_spindles_nothing() {
    let rig = Rig::small(1);
    rig.append(1, 20, 0..1).unwrap();
    let before = rig.next_heartbeat().counters;
    (1..5).for_each(|at| rig.append(1, 20, at..at + 1).unwrap());
    let cost = rig.next_heartbeat().counters.since(before);
    // One more page may have saved a new metadata version.
    assert_eq!((cost.flash_written_bytes / (4 * 4096), cost.slow_written_bytes), (4, 0));
}

#[test]
fn in_a_large_journal_what_is_deleted_soon_never_reaches_a_spindle() {
    let mut rig = Rig::new(1, config(256, 500 << 20, false));
    for piece in 0..20 {
        rig.append(piece, PIECE_SLOTS, 0..PIECE_SLOTS).unwrap();
        rig.seal_and_delete(&[(piece, PIECE_SLOTS)], &[]);
    }
    rig.world.run_for(5 * SECOND);
    rig.seal_and_delete(&[], &(1..20).collect::<Vec<_>>());
    assert!(rig.next_heartbeat().counters.slow_written_bytes < slot::bytes_of(PIECE_SLOTS));
    rig.process.lose_power();
    rig.restart();
    rig.world.run_for(60 * SECOND);
    assert_eq!(rig.next_heartbeat().load.undestaged_bytes, 0);
    rig.read(0, 0..PIECE_SLOTS).unwrap();
}

/// The second destage of a piece writes again the page in which the first ended.
#[test]
fn a_page_that_is_torn_while_it_is_written_again_loses_no_slot() {
    for seed in 0..60 {
        let mut rig = Rig::small(seed);
        rig.append(1, 20, 0..3).unwrap();
        rig.world.run_for(15 * SECOND);
        rig.append(1, 20, 3..6).unwrap();
        // No sync succeeds, so the page is sure not to be durable when it is torn.
        rig.set_faults("slow", DiskFaults { sync_failure_rate: 1.0, ..DiskFaults::default() });
        let _seal = rig.send_seal_and_delete(&[(1, 6)], &[]);
        let spindle =
            rig.drives("slow").into_iter().find(|it| !it.find(needle(1, 0).as_bytes()).is_empty()).unwrap();
        let shared_page = loop {
            rig.world.run_for(SECOND / 50_000);
            if let Some(offset) = spindle.find(needle(1, 3).as_bytes()).pop() {
                break offset - offset % 4096;
            }
        };
        rig.process.lose_power();
        rig.set_faults("slow", DiskFaults::default());
        spindle.overwrite(shared_page, &[0xee; 4096]);
        for _ in 0..2 {
            rig.restart();
            rig.read(1, 0..6).unwrap();
            rig.world.run_for(15 * SECOND);
        }
    }
}

/// Only the label's format tells a device that an earlier release has formatted from a new one.
#[test]
fn a_large_flash_device_keeps_the_journal_that_it_was_formatted_with() {
    const FORMAT_AT: usize = 8;
    let fill_with = |format: u8| {
        let mut rig = Rig::new(1, config(256, 64 << 20, false));
        rig.process.lose_power();
        let mut label = rig.flash().read(0, 508);
        assert_eq!(label[FORMAT_AT], 7);
        label[FORMAT_AT] = format;
        label.extend(weir_core::checksum(&label).to_le_bytes());
        rig.flash().overwrite(0, &label.repeat(16));
        rig.restart();
        (0..16).for_each(|piece| rig.append(piece, 1024, 0..1024).unwrap());
        let fill = (0..3).filter_map(|_| rig.next_heartbeat().load.journal_fill.get().copied()).last();
        rig.process.lose_power();
        rig.restart();
        (0..16).for_each(|piece| rig.read(piece, 0..1024).unwrap());
        assert_eq!(rig.flash().read(0, 508)[FORMAT_AT], format);
        fill.unwrap()
    };
    let growth = fill_with(6) / fill_with(7);
    assert!((1.3..1.5).contains(&growth), "a journal of 2.5% is {growth} times as long");
}

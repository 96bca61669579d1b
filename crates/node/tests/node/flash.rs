//! What is on flash, and what the journal costs the spindles.

use std::ops::Range;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use weir_core::slot::bytes_of;
use weir_core::{Heat, PieceId};
use weir_wire::node::*;

use crate::rig::*;

fn throttled() -> Rig {
    Rig::new(1, config(16, 2048, true))
}

fn granule(first: u32, members: u32) -> Option<Granule> {
    Some(Granule { heat: Heat(5), first, members })
}

/// No spindle positions itself in under 2 ms.
fn is_on_flash(rig: &Rig, piece: u64, indices: Range<u32>) -> bool {
    rig.world.run_for(SECOND / 10);
    let started = rig.world.elapsed();
    rig.read(piece, indices).unwrap();
    rig.world.elapsed() - started < Duration::from_millis(2)
}

#[test]
fn a_miss_brings_its_granules_members_to_flash_and_no_others() {
    let rig = throttled();
    rig.put(1, 64).unwrap();
    rig.read_with(1, 10..11, granule(8, 0b1100_0011)).unwrap();
    assert!(is_on_flash(&rig, 1, 8..11) && is_on_flash(&rig, 1, 14..16));
    assert!(!is_on_flash(&rig, 1, 12..13));
    assert_eq!(rig.next_heartbeat().counters.promoted_bytes, bytes_of(5));
}

#[test]
fn misses_of_one_granule_share_one_seek_and_background_reads_promote_nothing() {
    let rig = throttled();
    rig.put(1, 64).unwrap();
    let read = |at, class| Read { piece: PieceId(1), at, count: 1, class, granule: granule(0, !0) };
    rig.call(&read(3, Class::Upkeep)).unwrap();
    assert_eq!(rig.next_heartbeat().load.cached_bytes, 0);

    let started = rig.world.elapsed();
    rig.world.block_on(join_all((0..32).rev().map(|at| rig.link.call(&read(at, Class::Client)))));
    assert!(rig.world.elapsed() - started < Duration::from_millis(17));
}

#[test]
fn a_slot_that_is_written_warm_or_read_hot_stays_on_flash_unless_it_is_cooled() {
    let rig = throttled();
    rig.wait(rig.send_append(1, 8, 0..2, Heat(9))).unwrap();
    rig.append(1, 8, 2..6).unwrap();
    rig.read_with(1, 4..5, granule(4, 0)).unwrap();
    rig.call(&Cool { slots: vec![(PieceId(1), 1)] });
    rig.settle(&[(1, 6)], &[]);
    rig.world.run_for(SECOND);
    assert_eq!(rig.next_heartbeat().load.undrained_bytes, 0);
    assert_eq!(rig.call(&TakeHeat { piece: PieceId(1) }), [(0, Heat(9)), (4, Heat(5))]);
    assert!(is_on_flash(&rig, 1, 4..5));
    rig.settle(&[], &[1]);
    assert_eq!(rig.next_heartbeat().load.cached_bytes, 0);
}

#[test]
fn flash_stands_in_for_a_piece_that_is_elsewhere() {
    let rig = throttled();
    rig.wait(rig.link.call_with(&Warm { piece: PieceId(1), at: 5, heat: Heat(9) }, slots(1, 5..7)));
    rig.read(1, 5..7).unwrap();
    assert_eq!(rig.read(1, 6..8), Err(NodeError::Absent));
}

#[test]
fn a_damaged_flash_copy_costs_only_time() {
    let rig = throttled();
    rig.put(1, 8).unwrap();
    rig.read_with(1, 0..8, granule(0, 0)).unwrap();
    assert!(is_on_flash(&rig, 1, 0..8));
    rig.flash.flip_bit("cache", 5000);
    assert!(!is_on_flash(&rig, 1, 0..8));
    assert_eq!(rig.next_heartbeat().damaged, []);
}

/// A node of Harrowgate's largest kind at 1/16,384 of its size, with its share of the peak's writes.
#[test]
fn hundreds_of_trickling_pieces_leave_the_spindles_mostly_to_readers() {
    const PIECES: usize = 270;
    const PIECE_SLOTS: u32 = 256;
    let rig = Rig::new(1, weir_node::Config { spindles: 12, ..config(2918, 154 << 10, true) });
    let rates = WeightedIndex::new((1..=PIECES).map(|rank| (rank as f64).powf(-1.3).min(0.002))).unwrap();
    let (mut rng, mut written) = (rig.world.host().rng(), [0; PIECES]);
    let mut calls = Vec::new();
    for _ in 0..8 * 8000 {
        let stream = rates.sample(&mut rng);
        let (piece, at) =
            (stream * 1000 + (written[stream] / PIECE_SLOTS) as usize, written[stream] % PIECE_SLOTS);
        written[stream] += 1;
        calls.push(rig.send_append(piece as u64, PIECE_SLOTS, at..at + 1, Heat::COLD));
        rig.world.run_for(SECOND / 8000);
        calls.retain_mut(|call| {
            call.now_or_never().inspect(|reply| assert!(matches!(reply, Ok((Ok(_), _))))).is_none()
        });
        assert!(calls.len() < 80, "appends have waited 10 ms for the journal");
    }
    let load = rig.controller.last_heartbeat.borrow().as_ref().unwrap().load;
    println!("{load:?}");
    assert!(load.spindle_busy_share < 0.33, "{load:?}");
}

//! Several reads in one call.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use weir_core::{Heat, PieceId, Promotion};
use weir_wire::node::*;

use crate::rig::*;

/// Returns how long it took. Panics on a wrong answer. Without heat, it promotes nothing.
fn gather(rig: &Rig, wanted: &[(u64, Range<u32>)], heat: Option<Heat>) -> Result<Duration, NodeError> {
    let read = |(piece, indices): &(u64, Range<u32>)| Read {
        flow: Default::default(),
        piece: PieceId(*piece),
        at: indices.start,
        count: indices.len() as u32,
        class: Class::Client,
        promotion: heat.map(|heat| Promotion {
            after: 0b11,
            granule_reach: (0, 2),
            ..Promotion::alone(heat)
        }),
    };
    let (call, started) = (Gather { reads: wanted.iter().map(read).collect() }, rig.world.elapsed());
    let (outcome, got) = rig.world.block_on(rig.link.call_with(&call, Bytes::new())).unwrap();
    outcome?;
    let expected: Vec<_> = wanted.iter().map(|(piece, indices)| slots(*piece, indices.clone())).collect();
    assert!(got == expected.concat(), "{wanted:?} are wrong");
    Ok(rig.world.elapsed() - started)
}

#[test]
fn slots_come_in_the_order_asked_from_wherever_they_are() {
    let rig = Rig::small(1);
    rig.put(1, 200).unwrap();
    rig.put(2, 20).unwrap();
    rig.append(3, 64, 0..10).unwrap();
    rig.read_with(1, 12..14, Some(Promotion::alone(Heat::of_reads(5)))).unwrap();
    let wanted = [(1, 150..152), (3, 7..9), (1, 13..20), (2, 0..20), (1, 12..13), (1, 5..15), (3, 0..1)];
    for heat in [None, Some(Heat::of_reads(5)), None] {
        gather(&rig, &wanted, heat).unwrap();
    }
}

#[test]
fn misses_that_lie_close_share_one_seek_and_are_promoted_with_their_granules() {
    let rig = Rig::new(1, config(16, 2048, true));
    rig.put(1, 128).unwrap();
    let every_eighth = |skipped| Vec::from_iter((skipped..128).step_by(8).map(|at| (1, at..at + 1)));
    // A seek takes 2 to 14 ms, and there are sixteen reads.
    assert!(gather(&rig, &every_eighth(0), Some(Heat::of_reads(5))).unwrap() < Duration::from_millis(20));
    rig.world.run_for(SECOND / 10);
    assert!(gather(&rig, &every_eighth(2), None).unwrap() < Duration::from_millis(2));
    assert_eq!(rig.next_heartbeat().counters.promoted_bytes, weir_core::slot::bytes_of(48));
}

#[test]
fn damage_fails_a_call_only_if_no_place_has_a_slot_that_it_wants() {
    let rig = Rig::small(1);
    rig.put(1, 20).unwrap();
    gather(&rig, &[(1, 10..11)], Some(Heat::of_reads(5))).unwrap();
    rig.world.run_for(SECOND / 10);
    rig.flip("flash", 1, 10);
    rig.flip("slow", 1, 2);
    gather(&rig, &[(1, 0..2), (1, 3..5), (1, 10..11)], None).unwrap();
    assert_eq!(gather(&rig, &[(1, 0..1), (1, 2..3)], None), Err(NodeError::Damaged { at: 2 }));
}

#[test]
fn numbers_out_of_range_get_errors() {
    let rig = Rig::small(1);
    rig.put(1, 8).unwrap();
    let max = u32::MAX;
    for wanted in [&[][..], &[(1, 0..0)], &[(1, max - 1..max)], &[(1, 0..max), (1, 0..2)]] {
        assert_eq!(gather(&rig, wanted, None), Err(NodeError::Invalid));
    }
    assert_eq!(gather(&rig, &[(1, 0..1), (1, 7..9)], None), Err(NodeError::Short { slots: 8 }));
    assert_eq!(gather(&rig, &[(1, 0..1), (2, 0..1)], None), Err(NodeError::Absent));
}

#[test]
fn separate_reads_that_wait_for_a_spindle_share_seeks_and_are_charged_for_the_gaps() {
    let rig = Rig::new(1, config(16, 2048, true));
    rig.put(1, 400).unwrap();
    let started = rig.world.elapsed();
    let send = |at| {
        let read = Read {
            piece: PieceId(1),
            at,
            count: 2,
            class: Class::Client,
            flow: Default::default(),
            promotion: None,
        };
        (at, rig.link.call_with(&read, Bytes::new()))
    };
    for (at, answer) in (0..40).rev().map(|nth| send(nth * 10)).collect::<Vec<_>>() {
        let (outcome, got) = rig.world.block_on(answer).unwrap();
        assert!(outcome.is_ok() && got == slots(1, at..at + 2), "slot {at} is wrong");
    }
    // Forty seeks would take 80 ms at the least. Passing over the whole piece takes nine.
    let took = (rig.world.elapsed() - started).as_millis();
    assert!((11..60).contains(&took), "{took} ms");
}

#[test]
fn gaps_are_read_only_until_the_device_has_shown_that_it_does_not_seek() {
    let finds_damage_in_a_gap = |earlier_reads: u32| {
        let rig = Rig::new(1, config(16, 2048, false));
        rig.put(1, 400).unwrap();
        (0..earlier_reads).map(|nth| nth * 37 % 400).for_each(|at| rig.read(1, at..at + 1).unwrap());
        rig.flip("slow", 1, 5);
        gather(&rig, &[(1, 0..1), (1, 10..11)], None).unwrap();
        !rig.next_heartbeat().damaged.is_empty()
    };
    assert_eq!([0, 200].map(finds_damage_in_a_gap), [true, false]);
}

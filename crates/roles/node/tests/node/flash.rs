//! What is on flash, and that it is still there after a crash.

use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use weir_core::slot::bytes_of;
use weir_core::{Heat, PieceId, Promotion, Scheme};
use weir_device::DeviceConfig;
use weir_wire::node::*;

use crate::recorder::record;
use crate::rig::*;

const HOT: Heat = Heat::of_reads(5);

fn throttled() -> Rig {
    Rig::new(1, config(32, 2048, true))
}

/// No spindle positions itself in under 2 ms.
fn is_on_flash(rig: &Rig, piece: u64, indices: Range<u32>) -> bool {
    rig.world.run_for(SECOND / 10);
    let started = rig.world.elapsed();
    rig.read(piece, indices).unwrap();
    rig.world.elapsed() - started < Duration::from_millis(2)
}

fn promote(rig: &Rig, piece: u64, indices: Range<u32>) {
    rig.read_with(piece, indices, Some(Promotion::alone(HOT))).unwrap();
}

#[test]
fn a_miss_brings_the_neighbours_that_it_names_to_flash_and_no_others() {
    let rig = throttled();
    rig.put(1, 64).unwrap();
    let promotion =
        Promotion { before: 0b11, after: 0b1_1000, granule_reach: (2, 5), ..Promotion::alone(HOT) };
    rig.read_with(1, 10..11, Some(promotion)).unwrap();
    assert!(is_on_flash(&rig, 1, 8..11) && is_on_flash(&rig, 1, 14..16));
    assert!(!is_on_flash(&rig, 1, 12..13));
    assert_eq!(rig.next_heartbeat().counters.promoted_bytes, bytes_of(5));
}

#[test]
fn a_client_does_not_wait_for_what_is_prefetched_and_it_costs_no_second_seek() {
    let rig = throttled();
    for piece in 0..40 {
        rig.put(piece, 160).unwrap();
        let started = rig.world.elapsed();
        rig.read_with(piece, 31..32, Some(Promotion { after: !0, ..Promotion::alone(HOT) })).unwrap();
        let answered = rig.world.elapsed();
        assert!(answered - started < Duration::from_micros(14_900));
        rig.read(piece, 159..160).unwrap();
        // The spindle takes 2.9 ms for these slots, flash 1 ms and the network up to 2. A seek would add 8.
        let prefetched = rig.world.elapsed() - answered;
        assert!(prefetched < Duration::from_millis(7), "{prefetched:?}");
        rig.seal_and_delete(&[], &[piece]);
    }
}

#[test]
fn everything_that_is_prefetched_reaches_flash_wherever_the_read_ends() {
    let rig = throttled();
    for end in 25..36 {
        rig.put(end.into(), 80).unwrap();
        rig.read_with(end.into(), end - 1..end, Some(Promotion { after: !0, ..Promotion::alone(HOT) }))
            .unwrap();
        assert!(is_on_flash(&rig, end.into(), end..end + 24), "after slot {end}");
        rig.seal_and_delete(&[], &[end.into()]);
    }
}

#[test]
fn misses_of_one_granule_share_one_seek_and_background_reads_promote_nothing() {
    let rig = throttled();
    rig.put(1, 64).unwrap();
    let promotion = Promotion { before: !0, after: 0xff, granule_reach: (8, 8), ..Promotion::alone(HOT) };
    let read = |at, class| Read {
        piece: PieceId(1),
        at,
        count: 1,
        class,
        flow: Default::default(),
        promotion: Some(promotion),
    };
    rig.call(&read(3, Class::Background)).unwrap();
    assert_eq!(rig.next_heartbeat().load.cached_bytes, 0);

    let started = rig.world.elapsed();
    rig.world.block_on(join_all((0..32).rev().map(|at| rig.link.call(&read(at, Class::Client)))));
    assert!(rig.world.elapsed() - started < Duration::from_millis(17));
}

#[test]
fn a_slot_that_is_written_warm_or_read_hot_stays_on_flash_unless_it_is_invalidated() {
    let rig = throttled();
    rig.wait(rig.send_append(1, 8, 0..2, Heat::of_reads(9))).unwrap();
    rig.append(1, 8, 2..6).unwrap();
    rig.wait(rig.send_append(1, 8, 6..7, Heat::UNREAD)).unwrap();
    promote(&rig, 1, 4..5);
    let ranges = vec![(PieceId(1), 1..2), (PieceId(1), 2..3)];
    assert_eq!(rig.call(&Invalidate { ranges }), [Heat::of_reads(9), Heat::COLD]);
    rig.seal_and_delete(&[(1, 7)], &[]);
    rig.world.run_for(30 * SECOND);
    assert_eq!(rig.next_heartbeat().load.undestaged_bytes, 0);
    let listed = rig.call(&ListHeat { piece: PieceId(1) });
    assert_eq!(listed, [(0, Heat::of_reads(9)), (4, HOT), (6, Heat::UNREAD)]);
    assert!(is_on_flash(&rig, 1, 4..5) && is_on_flash(&rig, 1, 6..7));
    rig.seal_and_delete(&[], &[1]);
    assert_eq!(rig.next_heartbeat().load.cached_bytes, 0);
}

fn put_other_copy(rig: &Rig) {
    let put = Put {
        piece: PieceId(2),
        capacity_slots: 16,
        at: 0,
        last: true,
        class: Class::Background,
        heat: Vec::new(),
        is_urgent: Default::default(),
    };
    rig.wait(rig.link.call_with(&put, slots(1, 0..16))).unwrap();
}

/// Asks for slot 5 of a piece that is unreachable, whose only other copy is piece 2 on this very node.
fn rewarm(rig: &Rig, hot: Range<u32>) -> (Result<(), JobError>, bytes::Bytes) {
    let pieces = vec![(PieceId(1), None), (PieceId(2), Some("node:1".into()))];
    let source = Source {
        scheme: Scheme::Copies(2),
        slots: 16,
        pieces,
        nodes: Default::default(),
        relays: Vec::new(),
    };
    let promotion = Some(Promotion { after: 1, granule_reach: (0, 1), ..Promotion::alone(HOT) });
    let read = Read {
        piece: PieceId(1),
        at: 5,
        count: 1,
        class: Class::Client,
        flow: Flow { id: 1, ..Default::default() },
        promotion,
    };
    let call = Rewarm { read, hot: vec![HotRun { slots: hot, heat: HOT }], source };
    rig.world.block_on(rig.link.call_with(&call, bytes::Bytes::new())).unwrap()
}

#[test]
fn flash_caches_a_piece_of_an_unreachable_node() {
    let rig = throttled();
    put_other_copy(&rig);
    assert_eq!(rewarm(&rig, 13..15), (Ok(()), slots(1, 5..6)));
    assert!(is_on_flash(&rig, 1, 5..7) && is_on_flash(&rig, 1, 13..15));
    assert_eq!(rig.read(1, 6..8), Err(NodeError::Absent));
}

/// After a loss, other nodes become recorders just as they have become substitutes.
#[test]
fn what_a_substitute_keeps_stays_on_flash_when_the_metadata_takes_part_of_its_cache() {
    let rig = Rig::new(1, config(32, 32 << 10, true));
    put_other_copy(&rig);
    assert_eq!(rewarm(&rig, 13..15).0, Ok(()));
    rig.world.run_for(2 * SECOND);
    record(&rig, 1, 0..500_000, 2).unwrap();
    rig.world.run_for(SECOND);
    assert_eq!(rig.read(1, 13..15), Ok(()));
}

#[test]
fn a_rewarming_that_fails_or_is_malformed_keeps_no_room() {
    let rig = throttled();
    assert_eq!(rewarm(&rig, 13..15).0, Err(JobError::Unreadable { at: 5 }));
    assert_eq!(rewarm(&rig, 13..u32::MAX).0, Err(NodeError::Invalid.into()));
    assert_eq!(rig.next_heartbeat().load.cached_bytes, 0);
}

#[test]
fn a_damaged_flash_copy_costs_only_time() {
    let rig = throttled();
    rig.put(1, 8).unwrap();
    promote(&rig, 1, 0..8);
    assert!(is_on_flash(&rig, 1, 0..8));
    rig.flip("flash", 1, 1);
    assert!(!is_on_flash(&rig, 1, 0..8));
    assert_eq!(rig.next_heartbeat().damaged, []);
}

#[test]
fn writing_a_slot_spares_the_slots_that_share_its_pages() {
    let rig = throttled();
    rig.put(1, 100).unwrap();
    (0..50).for_each(|index| promote(&rig, 1, index..index + 1));
    rig.call(&Invalidate { ranges: (0..25).map(|nth| (PieceId(1), 2 * nth..2 * nth + 1)).collect() });
    (50..75).for_each(|index| promote(&rig, 1, index..index + 1));
    assert!((1..50).step_by(2).chain(50..75).all(|index| is_on_flash(&rig, 1, index..index + 1)));
}

#[test]
fn flash_is_still_warm_after_a_crash() {
    let mut rig = throttled();
    rig.put(1, 64).unwrap();
    rig.put(2, 64).unwrap();
    promote(&rig, 1, 8..24);
    promote(&rig, 2, 0..8);
    rig.world.run_for(SECOND);
    rig.seal_and_delete(&[], &[2]);
    rig.restart();
    assert!(is_on_flash(&rig, 1, 8..24) && !is_on_flash(&rig, 1, 24..25));
    assert_eq!(rig.next_heartbeat().load.cached_bytes, bytes_of(16));
    assert_eq!(rig.read(2, 0..8), Err(NodeError::Absent));
}

#[test]
fn a_saved_index_that_is_out_of_date_gives_no_wrong_answer() {
    let mut rig = throttled();
    rig.put(1, 64).unwrap();
    promote(&rig, 1, 0..8);
    rig.world.run_for(SECOND);
    // Other slots of the same piece take the same addresses, and the node dies before it has saved that.
    rig.call(&Invalidate { ranges: vec![(PieceId(1), 0..8)] });
    promote(&rig, 1, 8..16);
    assert!(is_on_flash(&rig, 1, 8..16));
    rig.restart();
    assert_eq!(rig.next_heartbeat().load.cached_bytes, bytes_of(8));
    assert!(!is_on_flash(&rig, 1, 0..8));
    assert_eq!(rig.next_heartbeat().load.cached_bytes, 0);
}

#[test]
fn two_flash_devices_share_the_pieces_and_one_that_fails_costs_only_its_share() {
    let mut config = config(32, 2048, true);
    let first = config.disks.last().unwrap().clone();
    config.disks.push(DeviceConfig { path: "flash/second".into(), ..first });
    let rig = Rig::new(1, config);
    let pieces_on_flash = || (0..40).filter(|&piece| is_on_flash(&rig, piece, 0..4)).count();
    for piece in 0..40 {
        rig.put(piece, 4).unwrap();
        promote(&rig, piece, 0..4);
    }
    assert_eq!(pieces_on_flash(), 40);
    rig.drives.get("flash/second").unwrap().fail();
    assert!((10..30).contains(&pieces_on_flash()));
    rig.world.run_for(5 * SECOND);
    (0..40).for_each(|piece| promote(&rig, piece, 0..4));
    assert_eq!(pieces_on_flash(), 40);
}

#[test]
fn a_prefetch_brings_the_slots_that_it_names_to_flash_as_far_as_the_piece_goes() {
    let rig = throttled();
    rig.put(1, 16).unwrap();
    rig.call(&Prefetch { piece: PieceId(1), first: 8, after: !0b10 });
    assert!(is_on_flash(&rig, 1, 8..10) && is_on_flash(&rig, 1, 11..16) && !is_on_flash(&rig, 1, 10..11));
    for (piece, first) in [(1, u32::MAX), (2, 0)] {
        rig.call(&Prefetch { piece: PieceId(piece), first, after: !0 });
    }
}

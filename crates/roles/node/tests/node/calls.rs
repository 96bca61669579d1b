//! What each call promises, on healthy disks.

use std::time::Duration;

use weir_core::compat::{Added, Gate};
use weir_core::{Heat, Incarnation, MetadataVersion, PieceId, Promotion, StoreId, slot};
use weir_wire::node::*;

use crate::rig::*;

#[test]
fn appends_must_continue_their_piece_under_the_same_incarnation() {
    let mut rig = Rig::small(1);
    assert_eq!(rig.append(1, 10, 1..2), Err(NodeError::Closed));
    rig.append(1, 10, 0..4).unwrap();
    assert_eq!(rig.append(1, 10, 5..6), Err(NodeError::Closed));
    assert_eq!(rig.append(1, 10, 4..11), Err(NodeError::Invalid));
    assert_eq!(rig.read(1, 0..5), Err(NodeError::Short { slots: 4 }));
    rig.restart();
    assert_eq!(rig.append(1, 10, 4..5), Err(NodeError::Closed));
    rig.read(1, 0..4).unwrap();
}

#[test]
fn a_slot_that_was_damaged_on_its_way_is_not_stored() {
    let rig = Rig::small(1);
    let mut payload = slots(1, 0..3).to_vec();
    payload[5000] ^= 1;
    let catch_up = CatchUp { piece: PieceId(1), capacity_slots: 3, at: 0 };
    assert_eq!(rig.wait(rig.link.call_with(&catch_up, payload.into())), Err(NodeError::Damaged { at: 1 }));
    assert_eq!(rig.piece_list(), []);
}

#[test]
fn only_a_finished_piece_of_the_right_length_has_a_digest() {
    let rig = Rig::small(1);
    let gate = Gate::ALWAYS;
    let digest = |piece, slots| {
        rig.call(&DigestPiece { gate, piece: PieceId(piece), slots, class: Class::Background })
    };
    rig.wait(rig.send_put(1, 4, 0..4, false)).unwrap();
    assert_eq!(digest(1, 4), Err(NodeError::Absent));
    [2, 3].into_iter().for_each(|piece| rig.put(piece, 4).unwrap());
    assert_eq!(digest(2, 3), Err(NodeError::Short { slots: 4 }));
    assert_ne!(digest(2, 4).unwrap(), digest(3, 4).unwrap());
}

#[test]
fn a_fence_waits_for_appends_under_way_and_stops_the_rest() {
    let rig = Rig::small(1);
    let appends = [0..200, 200..256].map(|indices| rig.send_append(1, 300, indices, Heat::COLD));
    let fenced = rig.fence(1, rig.incarnation());
    assert_eq!(
        fenced,
        Ok(Fenced {
            slots: 256,
            acknowledged_slots: 200,
            is_authoritative: true,
            intact: true,
            recalls_deletion: Added::default(),
            asked_for: Default::default(),
            is_sealed: Added::always(false),
        })
    );
    assert_eq!(appends.map(|append| rig.wait(append).map(drop)), [Ok(()), Ok(())]);
    assert_eq!(rig.append(1, 300, 256..257), Err(NodeError::Closed));
}

#[test]
fn a_late_first_append_finds_its_piece_fenced_or_deleted() {
    let rig = Rig::small(1);
    assert_eq!(
        rig.fence(1, rig.incarnation()),
        Ok(Fenced {
            slots: 0,
            acknowledged_slots: 0,
            is_authoritative: true,
            intact: true,
            recalls_deletion: Added::default(),
            asked_for: Default::default(),
            is_sealed: Added::always(false),
        })
    );
    rig.seal_and_delete(&[], &[2]);
    assert_eq!([1, 2].map(|piece| rig.append(piece, 4, 0..1)), [Err(NodeError::Closed); 2]);
    assert_eq!([1, 2].map(|piece| rig.catch_up(piece, 4, 0..1)), [Ok(()), Err(NodeError::Closed)]);
}

#[test]
fn a_restarted_node_is_not_authoritative_and_reports_no_piece_absent_until_reconciled() {
    let mut rig = Rig::small(1);
    let before = rig.incarnation();
    rig.append(1, 10, 0..4).unwrap();
    rig.controller.holds_back.set(true);
    rig.restart();
    rig.read(1, 0..4).unwrap();
    assert_eq!(rig.read(2, 0..1), Err(NodeError::Unknown));
    assert_eq!(rig.fence(2, before), Err(NodeError::Unknown));

    rig.controller.holds_back.set(false);
    rig.next_heartbeat();
    assert_eq!(rig.read(2, 0..1), Err(NodeError::Absent));
    assert_eq!(rig.append(2, 4, 0..1), Err(NodeError::Closed));
    assert_eq!(
        rig.fence(1, before),
        Ok(Fenced {
            slots: 4,
            acknowledged_slots: 0,
            is_authoritative: false,
            intact: true,
            recalls_deletion: Added::default(),
            asked_for: Default::default(),
            is_sealed: Added::always(false),
        })
    );
}

#[test]
fn a_mend_skips_what_is_there_and_leaves_no_gap() {
    let rig = Rig::small(1);
    rig.append(1, 10, 0..4).unwrap();
    assert_eq!(rig.catch_up(1, 10, 5..8), Err(NodeError::Short { slots: 4 }));
    rig.catch_up(1, 10, 2..8).unwrap();
    rig.catch_up(1, 10, 0..3).unwrap();
    rig.read(1, 0..8).unwrap();
}

#[test]
fn sealing_cuts_gives_back_and_can_be_repeated() {
    let mut rig = Rig::small(1);
    (1..=3).for_each(|piece| rig.append(piece, 100, 0..10).unwrap());
    for _ in 0..2 {
        assert_eq!(rig.seal_and_delete(&[(1, 10), (2, 6), (3, 11), (4, 1)], &[]), [3, 4]);
        assert_eq!(rig.piece_list(), [(1, 10, 10), (2, 6, 6), (3, 10, 10)]);
        assert_eq!(rig.read(2, 6..7), Err(NodeError::Short { slots: 6 }));
        rig.restart();
    }
}

/// Long parts are checked on other threads, which finish in any order.
#[test]
fn parts_of_a_put_that_are_sent_together_keep_their_order_and_a_damaged_one_is_refused() {
    for seed in 0..8 {
        let rig = Rig::new(seed, config(64, 2048, false));
        let parts = [0..300, 300..301, 301..400, 400..500].map(|part| rig.send_put(1, 700, part, false));
        let mut damaged = slots(1, 500..700).to_vec();
        damaged[150 * slot::SLOT_BYTES] ^= 1;
        let (piece, class, heat, is_urgent) = (PieceId(1), Class::Background, Vec::new(), Default::default());
        let last = Put { piece, capacity_slots: 700, at: 500, last: true, class, heat, is_urgent };
        let [bad, good] = [damaged.into(), slots(1, 500..700)].map(|slots| rig.link.call_with(&last, slots));
        assert_eq!(parts.map(|part| rig.wait(part)), [Ok(()); 4]);
        assert_eq!([bad, good].map(|part| rig.wait(part)), [Err(NodeError::Damaged { at: 650 }), Ok(())]);
        rig.read(1, 0..700).unwrap();
    }
}

#[test]
fn an_unfinished_put_is_listed_but_does_not_survive_a_restart() {
    let mut rig = Rig::small(1);
    let parts = [
        rig.send_put(1, 30, 0..10, false),
        rig.send_put(1, 30, 10..20, true),
        rig.send_put(2, 30, 0..10, false),
    ];
    assert_eq!(parts.map(|part| rig.wait(part)), [Ok(()); 3]);
    assert_eq!(rig.piece_list(), [(1, 20, 20), (2, 0, 30)]);
    rig.process.lose_power();
    rig.restart();
    assert_eq!(rig.piece_list(), [(1, 20, 20)]);
    rig.read(1, 0..20).unwrap();
}

#[test]
fn whatever_the_controller_would_admit_fits_however_space_is_fragmented() {
    const LARGEST_SLOTS: u32 = 200;
    let mut rig = Rig::small(1);
    // The controller counts one largest piece less for each further spindle.
    let mut room_bytes = rig.next_heartbeat().profile.usable_bytes - 2 * slot::piece_bytes(LARGEST_SLOTS);
    let pieces = room_bytes / slot::piece_bytes(3);
    (0..pieces).for_each(|piece| rig.put(piece, 3).unwrap());
    let deleted: Vec<_> = (0..pieces).filter(|piece| piece / 9 % 2 == 0).collect();
    rig.seal_and_delete(&[], &deleted);

    room_bytes -= (pieces - deleted.len() as u64) * slot::piece_bytes(3);
    let large = 9000..9000 + room_bytes / slot::piece_bytes(LARGEST_SLOTS);
    for piece in large.clone() {
        (0..LARGEST_SLOTS).step_by(50).for_each(|at| rig.append(piece, LARGEST_SLOTS, at..at + 50).unwrap());
    }
    assert_eq!(rig.append(9999, 3 * LARGEST_SLOTS + 1, 0..1), Err(NodeError::Full));
    rig.restart();
    large.for_each(|piece| rig.read(piece, 0..LARGEST_SLOTS).unwrap());
}

#[test]
fn a_full_journal_holds_up_appends_but_not_deletions() {
    let rig = Rig::new(1, config(64, 1024, true));
    rig.put(1, 10).unwrap();
    let started = rig.world.elapsed();
    let flood = rig.send_append(2, 1024, 0..1024, Heat::COLD);
    rig.read(1, 0..1).unwrap();
    let asked = rig.world.elapsed();
    rig.seal_and_delete(&[], &[1]);
    let deleted_in = rig.world.elapsed() - asked;
    rig.wait(flood).unwrap();
    assert!(deleted_in * 20 < rig.world.elapsed() - started, "{deleted_in:?}");
    rig.read(2, 0..1024).unwrap();
}

#[test]
fn a_store_that_is_foreign_or_older_than_one_that_deleted_is_refused_even_after_a_power_loss() {
    let mut rig = Rig::small(1);
    (1..=2).for_each(|piece| rig.put(piece, 1).unwrap());
    let delete = |metadata_version, piece| SealAndDelete {
        restoration: Default::default(),
        provenances: Default::default(),
        metadata_version,
        seal: Vec::new(),
        delete: vec![PieceId(piece)],
    };
    rig.call(&delete(metadata_version(9), 1)).unwrap();
    rig.process.lose_power();
    rig.restart();
    for stale in [metadata_version(8), MetadataVersion { store: StoreId(2), ..metadata_version(10) }] {
        assert_eq!(rig.call(&delete(stale, 2)), Err(NodeError::StaleStore));
        assert_eq!(
            rig.call(&Inventory { metadata_version: stale, open_incarnations: Default::default() }).err(),
            Some(NodeError::StaleStore)
        );
    }
    assert_eq!(rig.next_heartbeat().seen, Some(metadata_version(9)));
    assert_eq!(rig.read(1, 0..1), Err(NodeError::Unknown));
    rig.read(2, 0..1).unwrap();
}

#[test]
fn injected_latency_slows_an_unthrottled_node_until_it_is_removed() {
    let rig = Rig::small(1);
    for added_latency in [SECOND, Duration::ZERO] {
        rig.call(&InjectLatency { added_latency });
        let started = rig.world.elapsed();
        rig.call(&Probe::Append).unwrap();
        // It is a write, and then a look at the label.
        assert_eq!((rig.world.elapsed() - started).as_secs(), 2 * added_latency.as_secs());
    }
}

#[test]
fn numbers_out_of_range_get_errors() {
    let rig = Rig::small(1);
    rig.put(1, 8).unwrap();
    let (piece, max) = (PieceId(1), u32::MAX);
    let read = |at, count| Read {
        piece,
        at,
        count,
        class: Class::Client,
        flow: Default::default(),
        promotion: None,
    };
    assert_eq!([read(max, 1), read(0, max)].map(|read| rig.call(&read)), [Err(NodeError::Invalid); 2]);
    assert_eq!(rig.append(2, max, 0..1), Err(NodeError::Invalid));
    assert_eq!(rig.call(&CatchUp { piece, capacity_slots: max, at: max }), Err(NodeError::Invalid));
    rig.read_with(
        1,
        0..1,
        Some(Promotion {
            before: max,
            after: !0,
            granule_reach: (255, 255),
            ..Promotion::alone(Heat::HOTTEST)
        }),
    )
    .unwrap();
    rig.call(&Invalidate { ranges: vec![(piece, max - 1..max), (piece, max..max), (piece, 0..max)] });
    assert_eq!(rig.seal_and_delete(&[(1, max)], &[]), [1]);
    assert!(!rig.fence(1, Incarnation(0)).unwrap().is_authoritative);
}

#[test]
fn a_copy_that_is_shorter_than_its_seal_is_not_intact() {
    let mut rig = Rig::small(1);
    let incarnation = rig.incarnation();
    rig.append(1, 10, 0..4).unwrap();
    rig.seal_and_delete(&[(1, 8)], &[]);
    rig.restart();
    assert_eq!(rig.fence(1, incarnation).map(|it| (it.slots, it.intact)), Ok((4, false)));
}

#[test]
fn a_sealed_copy_is_intact_only_if_the_node_knows_that_the_seal_cut_nothing_off() {
    let mut rig = Rig::small(1);
    let incarnation = rig.incarnation();
    (1..=2).for_each(|piece| rig.append(piece, 10, 0..4).unwrap());
    rig.seal_and_delete(&[(1, 4), (2, 3)], &[]);
    let are_intact = |rig: &Rig| [1, 2].map(|piece| rig.fence(piece, incarnation).unwrap().intact);
    assert_eq!(are_intact(&rig), [true, false]);
    rig.restart();
    assert_eq!(are_intact(&rig), [true, false]);
}

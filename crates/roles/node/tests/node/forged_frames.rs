//! A guest's blocks never pass for a node's own frames.

use bytes::BytesMut;
use weir_core::{Heat, PieceId, checksum, slot};
use weir_rpc::Pending;
use weir_wire::node::Append;

use crate::old_journal::{change_marks, identity, secret, take_secret_away};
use crate::rig::*;

/// This stands for the device's identity in forgeries from before the secret, until the journal has been read without one.
const DISGUISE: &[u8] = b"disguise";

/// Leaves the node as it was when it heard of version 9: running on an old journal, and about to use its secret.
fn begin_switch(rig: &mut Rig) {
    rig.process.crash();
    take_secret_away(rig);
    rig.start();
    while secret(rig) == [0; 8] {
        rig.world.run_for(SECOND / 500_000);
    }
    change_marks(rig, DISGUISE, &identity(rig));
}

fn switch(rig: &mut Rig) {
    begin_switch(rig);
    rig.next_heartbeat();
}

/// Appends a guest's blocks that look like frames of a later release.
fn send_forgery(rig: &Rig, mark: &[u8], piece: u64) -> Pending<Append> {
    let header = [0xff];
    let mut prefix = [mark, &1u32.to_le_bytes(), &checksum(&header).to_le_bytes(), &[0; 4]].concat();
    prefix.extend(checksum(&prefix).to_le_bytes());
    let frame = [&prefix[..], &prefix, &header, &header, &[0; 14]].concat();
    let mut forged = BytesMut::new();
    for _ in 0..6 {
        slot::push(&mut forged, frame.repeat(64)[..].try_into().unwrap(), [7; slot::TAG_BYTES]);
    }
    let append = Append {
        flow: Default::default(),
        piece: PieceId(piece),
        incarnation: rig.incarnation(),
        capacity_slots: 6,
        at: 0,
        acknowledged_slots: 0,
        opened: None,
        heat: vec![Heat::COLD; 6],
    };
    rig.link.call_with(&append, forged.freeze())
}

fn forge_frames(rig: &Rig, mark: &[u8]) {
    for piece in 0..100 {
        rig.wait(send_forgery(rig, mark, piece)).unwrap();
    }
}

/// Release 0.1.0 showed the identities of devices in status, and a device keeps its own until it is formatted again.
#[test]
fn a_guest_that_knows_a_devices_identity_cannot_forge_its_frames() {
    let mut rig = Rig::small(1);
    forge_frames(&rig, &identity(&rig));
    // Shorter frames leave the guest's older blocks behind them.
    for piece in 100..110 {
        rig.append(piece, 1, 0..1).unwrap();
        rig.restart();
    }
}

#[test]
fn frames_that_a_guest_has_forged_before_the_secret_do_not_count_after_it() {
    for pieces in 1..10 {
        let mut rig = Rig::small(1);
        forge_frames(&rig, DISGUISE);
        (0..pieces).for_each(|nth| rig.append(100 + nth, 1, 0..1).unwrap());
        switch(&mut rig);
        rig.append(110, 1, 0..1).unwrap();
        rig.restart();
    }
}

#[test]
fn a_power_cut_while_the_journal_gets_its_secret_loses_nothing() {
    for seed in 0..100 {
        let mut rig = Rig::small(seed);
        rig.append(1, 20, 0..10).unwrap();
        begin_switch(&mut rig);
        rig.world.run_for(seed as u32 * SECOND / 50_000);
        if seed % 2 == 0 {
            rig.process.lose_power()
        } else {
            rig.process.crash()
        }
        for piece in 3..5 {
            rig.restart();
            rig.append(piece, 20, 0..10).unwrap();
            rig.process.lose_power();
        }
        rig.restart();
        [1, 3, 4].into_iter().for_each(|piece| rig.read(piece, 0..10).unwrap());
    }
}

/// Whether a segment begins with a frame that the secret marks, and whose header is longer than an end mark's.
fn uses_secret(rig: &Rig) -> bool {
    let secret = secret(rig);
    let mut starts = (0..12).map(|segment| rig.flash().read((2 + 8 * segment) * 4096, 12));
    starts.any(|start| start[..8] == secret && u32::from_le_bytes(start[8..].try_into().unwrap()) > 64)
}

/// The old segments have not been erased yet.
#[test]
fn no_forged_frame_counts_after_a_crash_at_the_first_frame_with_the_secret() {
    for pieces in 1..10 {
        let mut rig = Rig::small(1);
        forge_frames(&rig, DISGUISE);
        (0..pieces).for_each(|nth| rig.append(100 + nth, 1, 0..1).unwrap());
        begin_switch(&mut rig);
        while !uses_secret(&rig) {
            rig.world.run_for(SECOND / 50_000);
        }
        assert!(segments_marked_by_identity(&rig) > 0);
        rig.restart();
        (0..pieces).for_each(|nth| rig.read(100 + nth, 0..1).unwrap());
    }
}

/// A small journal has 12 segments of 8 pages, behind a label of two.
fn segments_marked_by_identity(rig: &Rig) -> usize {
    let identity = identity(rig);
    (0..12).filter(|segment| rig.flash().read((2 + 8 * segment) * 4096, 8) == identity).count()
}

/// Damage to a frame's header has recovery search that frame's slots.
#[test]
fn an_idle_node_empties_and_erases_the_segments_from_before_the_secret_even_across_a_restart() {
    for restarts in [false, true] {
        let mut rig = Rig::small(1);
        forge_frames(&rig, DISGUISE);
        (100..110).for_each(|piece| rig.append(piece, 20, 0..2).unwrap());
        begin_switch(&mut rig);
        assert!(segments_marked_by_identity(&rig) > 0);
        rig.next_heartbeat();
        rig.append(110, 1, 0..1).unwrap();
        if restarts {
            rig.process.lose_power();
            rig.restart();
        }
        rig.world.run_for(SECOND);
        assert_eq!(segments_marked_by_identity(&rig), 0);
        rig.process.lose_power();
        rig.restart();
        (100..110).for_each(|piece| rig.read(piece, 0..2).unwrap());
    }
}

/// Cuts the power again and again, from before the switch until the old segments have been used anew.
fn cut_the_power_around_the_switch(mut rig: Rig, seed: u64, is_attacked: bool) {
    let first_incarnation = rig.incarnation();
    if is_attacked {
        forge_frames(&rig, DISGUISE);
    }
    let (slots, mut written) = (if is_attacked { 2 } else { 60 }, Vec::new());
    for piece in 100..110 + seed % 7 {
        rig.append(piece, 100, 0..slots).unwrap();
        written.push(piece);
    }
    switch(&mut rig);
    if is_attacked {
        rig.append(199, 1, 0..1).unwrap();
    }
    for round in 0..8 {
        let _unanswered = match is_attacked {
            true => send_forgery(&rig, &identity(&rig), 200 + round),
            false => rig.send_append(200 + round, 20, 0..10, Heat::COLD),
        };
        let moment = checksum(&(seed * 8 + round).to_le_bytes()) % (100 << round);
        rig.world.run_for(moment * SECOND / 500_000);
        rig.process.lose_power();
        rig.restart();
        if round % 3 == 2 {
            rig.append(300 + round, 100, 0..slots).unwrap();
            written.push(300 + round);
        }
    }
    written.into_iter().for_each(|piece| rig.read(piece, 0..slots).unwrap());
    assert!(rig.fence(100, first_incarnation).unwrap().intact, "seed {seed}");
}

#[test]
fn no_forged_frame_counts_after_a_power_cut_that_follows_the_switch() {
    (0..100).for_each(|seed| cut_the_power_around_the_switch(Rig::small(seed), seed, true));
}

#[test]
fn power_cuts_while_the_old_segments_are_emptied_and_erased_lose_nothing() {
    for seed in 0..100 {
        let flash_kib = if seed % 2 == 0 { 8 << 10 } else { 64 << 10 };
        cut_the_power_around_the_switch(Rig::new(seed, config(64, flash_kib, false)), seed, false);
    }
}

//! What becomes of a volume whose notes of credit cannot be taken.

use weir_core::compat::Gate;
use weir_core::{ExtentNumber, NodeId, Panel, PieceId, Roster, SessionId, VolumeId, slot};
use weir_wire::control::{Garbage, Purpose, Refusal, Seal};
use weir_wire::types::credit::{Credit, Group, HandIn, Note};

use super::rig::*;
use crate::records::CreditRecord;

const CREDIT: PieceId = PieceId(1 << 50);

fn give_credit(rig: &mut Rig, session: SessionId) {
    let (cell, nodes) = (&mut rig.cell, Vec::from_iter((0..3).map(NodeId)));
    let credit = Credit {
        gate: Gate::ALWAYS,
        id: CREDIT,
        holders: Roster { present: Panel::new(nodes.clone(), 1), next: None },
        incarnations: nodes.iter().map(|&id| (id, cell.nodes[id].record.incarnation)).collect(),
        groups: vec![Group { nodes, piece_bytes: slot::piece_bytes(64) }],
        notes: 0,
        most_notes: 4,
        widened: Vec::new(),
        key: None,
    };
    let record = CreditRecord {
        credit,
        share_bytes: 0,
        is_ending: false,
        given_up: Vec::new(),
        sequel: Default::default(),
    };
    let ticket = cell.ask_to_save();
    cell.credits.give(&mut cell.cx, &mut cell.sessions, session, record, CREDIT, ticket);
}

fn hand_in(rig: &mut Rig, session: SessionId, volume: VolumeId, slots: u32) {
    let (gate, seen) = (Gate::ALWAYS, Some(rig.cell.cx.metadata_version));
    let notes = vec![Note {
        gate,
        volume,
        number: ExtentNumber(100),
        group: 0,
        copies: 2,
        key: Default::default(),
        slots,
    }];
    rig.cell.hand_in(HandIn { gate, session, seen, credit: CREDIT, first: 0, notes }).unwrap();
}

#[test]
fn a_volume_with_a_rejected_note_is_in_doubt_and_takes_no_checkpoint() {
    let mut rig = Rig::new(&[64; 5]);
    let (session, owned) = rig.attach(copies(2));
    give_credit(&mut rig, session);
    let (extent, _) = rig.open(owned, Purpose::Growth).unwrap();
    hand_in(&mut rig, session, owned.volume, 65);
    let Owned { volume, epoch } = owned;
    rig.cell
        .seal(Seal { volume, epoch, lengths: vec![(extent.number, 1)], garbage: Garbage::exactly(0) })
        .unwrap();
    assert!(rig.cell.volumes.is_in_doubt(volume));
    let commit = rig.commit_call(owned, Vec::new());
    assert_eq!(rig.cell.commit(commit).err(), Some(Refusal::NotOwner));
}

#[test]
fn a_note_casts_no_doubt_on_the_volume_of_another_gateway() {
    let mut rig = Rig::new(&[64; 5]);
    let ((_, owned), other) = (rig.attach(copies(2)), rig.join("g1"));
    give_credit(&mut rig, other);
    hand_in(&mut rig, other, owned.volume, 16);
    assert!(!rig.cell.volumes.is_in_doubt(owned.volume) && rig.cell.extents.is_empty());
}

#[test]
fn a_gateway_that_is_just_back_gets_to_hand_in_the_notes_that_the_holders_have_lost() {
    let mut rig = Rig::new(&[64; 5]);
    let (session, owned) = rig.attach(copies(2));
    give_credit(&mut rig, session);
    (0..3).for_each(|node| rig.cell.credits.give_up_holder(&mut rig.cell.cx, session, NodeId(node)));
    rig.cell.end_credit(session, "its holders are gone");
    hand_in(&mut rig, session, owned.volume, 16);
    assert_eq!(rig.cell.extents.len(), 1);
    rig.run(10.0);
    assert!(rig.cell.credits.values().all(|it| it.record.credit.id != CREDIT));
    assert!(!rig.cell.volumes.is_in_doubt(owned.volume));
}

/// 0.3.0 does the same, so no second credit can be filed under such a session.
#[test]
fn a_credit_without_a_session_opens_no_extent_of_a_volume_that_has_an_owner() {
    let mut rig = Rig::new(&[64; 5]);
    let ((_, owned), nobody) = (rig.attach(copies(2)), SessionId(u64::MAX));
    give_credit(&mut rig, nobody);
    hand_in(&mut rig, nobody, owned.volume, 16);
    assert!(rig.cell.extents.is_empty());
}

#[test]
fn credits_that_do_not_fit_together_are_all_made_smaller_so_that_none_is_left_out() {
    let mut rig = Rig::new(&[4096; 7]);
    rig.attach(copies(3));
    rig.run(1.0);
    let cell = &mut rig.cell;
    let wanted = [(3, cell.space.bytes_for_credit(&cell.volumes)); 4];
    let placed = cell.space.place_credits(&cell.cx, (&cell.nodes, &cell.volumes), [].iter(), &wanted);
    assert_eq!(placed.iter().filter(|groups| !groups.is_empty()).count(), 4);
}

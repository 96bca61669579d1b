use weir_core::{NodeId, Scheme};

use super::rig::*;
use crate::membership::PieceFault;

const MISDEEDS: [Misdeed; 4] =
    [Misdeed::BuildsNothing, Misdeed::BuildsFalsePieces, Misdeed::ExpectsFalsePieces, Misdeed::ChecksNothing];

/// Every piece that a layout has on an honest node is there, and is true.
#[track_caller]
fn assert_only_its_own_pieces_are_spoiled(rig: &Rig, rogue: usize, misdeed: Misdeed) {
    let pieces = rig.cell.extents.values().flat_map(|extent| extent.layout.pieces());
    for piece in pieces.filter(|piece| piece.node.0 as usize != rogue) {
        let node = &rig.nodes[piece.node.0 as usize];
        let is_true =
            node.is_alive && node.pieces.contains_key(&piece.id) && !node.forged.contains(&piece.id);
        assert!(is_true, "n{rogue} has spoiled {piece:?}, since it {misdeed:?}");
    }
}

#[test]
fn a_node_that_only_claims_to_have_encoded_an_extent_cannot_have_its_copies_deleted() {
    let mut rig = Rig::with_keys_before_upgrade(&[64; 8]);
    let (_, owned) = rig.attach(striped(3));
    rig.write(owned, 1);
    rig.hold_builds = true;
    rig.run(14.0);
    let (_, job, _) = rig.builds.pop().expect("the extent is being encoded");
    rig.cell.job_ended(job, Some(Ok(())));
    rig.run(5.0);
    assert!(rig.pieces_on_disks() >= 2, "the copies on other nodes were deleted");
}

#[test]
fn every_extent_is_encoded_with_true_pieces_whatever_one_node_does() {
    for (rogue, misdeed) in (0..8).flat_map(|rogue| MISDEEDS.map(|misdeed| (rogue, misdeed))) {
        let mut rig = Rig::with_keys_before_upgrade(&[64; 8]);
        let (_, owned) = rig.attach(striped(3));
        rig.write(owned, 20);
        rig.nodes[rogue].misdeed = Some(misdeed);
        rig.run(60.0);
        assert_only_its_own_pieces_are_spoiled(&rig, rogue, misdeed);
        let mut schemes = rig.cell.extents.values().map(|extent| extent.layout.scheme());
        assert!(schemes.all(|scheme| matches!(scheme, Scheme::Stripe(_))), "n{rogue} {misdeed:?}");
    }
}

#[test]
fn a_repair_of_two_pieces_ends_with_true_ones_whatever_one_node_does() {
    for (rogue, misdeed) in (2..7).flat_map(|rogue| MISDEEDS.map(|misdeed| (rogue, misdeed))) {
        let mut rig = Rig::new(&[64; 7]);
        let (_, owned) = rig.attach(copies(3));
        rig.write(owned, 40);
        rig.nodes[rogue].misdeed = Some(misdeed);
        rig.kill(0);
        rig.kill(1);
        rig.run(60.0);
        assert_only_its_own_pieces_are_spoiled(&rig, rogue, misdeed);
    }
}

#[test]
fn status_names_the_worker_of_a_job_whose_pieces_are_false() {
    let mut rig = Rig::with_keys_before_upgrade(&[64; 8]);
    let (_, owned) = rig.attach(striped(3));
    rig.write(owned, 1);
    rig.hold_builds = true;
    rig.run(14.0);
    let NodeId(worker) = rig.builds[0].0;
    rig.nodes[worker as usize].misdeed = Some(Misdeed::BuildsFalsePieces);
    rig.hold_builds = false;
    rig.run(30.0);
    assert!(rig.warns(&format!("what n{worker} has built")));
    rig.assert_at_rest();
    rig.run(600.0);
    assert!(!rig.warns("has failed its check"));
}

#[test]
fn a_node_that_calls_its_copy_damaged_is_no_source_for_the_move_of_the_other() {
    let mut rig = Rig::new(&[64; 5]);
    let (_, owned) = rig.attach(copies(2));
    let [honest, rogue] = *rig.write(owned, 1)[0].layout.pieces() else { panic!("it has two copies") };
    rig.hold_builds = true;
    rig.cell.mark_faulty(rogue.node, rogue.id, PieceFault::Damaged);
    rig.cell.drain_node(&format!("n{}", honest.node.0)).unwrap();
    rig.run(2.0);
    let (.., build) = rig.builds.last().unwrap();
    assert_eq!(build.targets.len(), 2);
    assert!(build.source.pieces.contains(&(rogue.id, None)));
}

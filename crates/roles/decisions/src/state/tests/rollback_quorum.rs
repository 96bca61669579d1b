use weir_commands::recovery::RecoverMetadata;
use weir_core::compat::Gate;
use weir_core::{NodeId, SessionId, VolumeId};
use weir_wire::control::Claimed;

use super::rig::*;
use crate::recording::Unverified;
use crate::state::RecorderEvent;

/// A cell that has run for a while, with a volume that nobody owns.
fn mature(nodes: usize) -> (Rig, SessionId, VolumeId) {
    let mut rig = Rig::new(&vec![64; nodes]);
    let (session, volume) = (rig.join("g0"), rig.create("v", copies(nodes.min(4) as u8 - 1)).unwrap());
    rig.run(10.0);
    (rig, session, volume)
}

/// The result is exact to a tenth of a second.
fn seconds_until_granted(rig: &mut Rig, session: SessionId, volume: VolumeId) -> f64 {
    let is_granted = |_: &u32| {
        rig.run(0.1);
        matches!(rig.claim(session, volume, None), Claimed::Granted(_))
    };
    f64::from((1..100).find(is_granted).expect("granted in the end")) / 10.0
}

#[test]
fn the_grace_period_ends_at_once_unless_the_silent_nodes_could_be_a_quorum() {
    for (nodes, quorum) in [(3, 1), (4, 2), (6, 2), (7, 3), (20, 3)] {
        for silent in 0..=quorum.min(2) {
            let (mut rig, session, volume) = mature(nodes);
            (0..silent).for_each(|node| rig.kill(node));
            rig.fail_over();
            let expected = if silent < quorum { 0.1 } else { 6.5 };
            assert_eq!(seconds_until_granted(&mut rig, session, volume), expected, "{silent} of {nodes}");
        }
    }
}

#[test]
fn nodes_that_have_just_restarted_cannot_end_the_grace_period_however_often_the_controller_changes() {
    let (mut rig, session, volume) = mature(4);
    (0..2).for_each(|node| rig.restart(node));
    for _ in 0..6 {
        rig.fail_over();
        rig.run(1.0);
        assert!(matches!(rig.claim(session, volume, None), Claimed::Wait));
        assert!(rig.warns("too few nodes have vouched"));
    }
    assert_eq!(seconds_until_granted(&mut rig, session, volume), 0.5);
}

#[test]
fn a_heartbeat_from_before_the_term_validates_nothing() {
    let (mut rig, session, volume) = mature(4);
    rig.fail_over();
    rig.nodes.iter().for_each(|node| _ = rig.cell.heartbeat(node.beat.clone()).unwrap());
    assert!(matches!(rig.claim(session, volume, None), Claimed::Wait));
    rig.hear_nodes();
    assert!(matches!(rig.claim(session, volume, None), Claimed::Granted(_)));
}

#[test]
fn a_restored_store_waits_a_whole_lease_whatever_the_nodes_say() {
    let (mut rig, _, volume) = mature(4);
    rig.restore(rig.store.records.clone());
    rig.gateways.clear();
    rig.fail_over();
    rig.accept_loss(volume);
    let session = rig.join("g1");
    assert_eq!(seconds_until_granted(&mut rig, session, volume), 6.5);
}

#[test]
fn a_new_node_is_in_no_quorum_until_older_nodes_know_that_it_has_joined() {
    let (mut rig, ..) = mature(3);
    (0..3).for_each(|node| rig.kill(node));
    (0..3).for_each(|_| rig.add_node(64));
    rig.run(0.1);
    // A real reply to a heartbeat has the metadata version from after its commit.
    rig.nodes[3..].iter_mut().for_each(|node| node.beat.seen = Some(rig.store.metadata_version));
    rig.run(1.0);
    let revision = rig.store.metadata_version.revision + 1;
    (3..6).for_each(|node| rig.cell.note_recorded(NodeId(node), revision));
    assert!(!rig.cell.nodes.is_recorded_by_quorum(revision));

    rig.restart(0);
    rig.run(1.0);
    rig.kill(0);
    let revision = rig.store.metadata_version.revision + 1;
    (3..5).for_each(|node| rig.cell.note_recorded(NodeId(node), revision));
    assert!(rig.cell.nodes.is_recorded_by_quorum(revision));
}

#[test]
fn a_new_node_whose_membership_may_have_been_rolled_back_must_validate_the_store_too() {
    let (mut rig, session, volume) = mature(4);
    rig.add_node(64);
    rig.hear_nodes();
    rig.flush();
    [0, 4].into_iter().for_each(|node| rig.kill(node));
    rig.fail_over();
    assert_eq!(seconds_until_granted(&mut rig, session, volume), 6.5);
}

#[test]
fn a_heartbeat_from_before_the_term_does_not_count_as_its_nodes_word_on_the_last_writes() {
    let (mut rig, session, volume) = mature(7);
    (0..3).for_each(|node| rig.kill(node));
    rig.fail_over();
    rig.cell.heartbeat(rig.nodes[0].beat.clone()).unwrap();
    rig.run(20.0);
    assert!(matches!(rig.claim(session, volume, None), Claimed::Wait));
}

#[test]
fn a_session_that_a_rollback_has_lost_is_not_given_out_again() {
    let (mut rig, ..) = mature(4);
    let old = rig.store.clone();
    let lost = rig.join("g1");
    rig.store = old;
    rig.fail_over();
    assert_ne!(rig.join("g2"), lost);
}

#[test]
fn unsealed_copies_are_named_as_such_and_nobody_is_told_to_give_them_up() {
    let (mut rig, ..) = mature(3);
    rig.fail_over();
    rig.cell
        .note_recorder("n0", RecorderEvent::Verified(Some(Unverified::Unsealed(rig.store.metadata_version))));
    let call = RecoverMetadata { gate: Gate::early(), without: Vec::new() };
    let words = "the copies on n0 are from before the cell had credentials";
    assert!(rig.cell.recover_metadata(call).to_string().contains(words));
    assert!(rig.warns(words) && !rig.warns("dismiss"));
}

#[test]
fn unsealed_copies_are_believed_only_if_three_nodes_have_current_ones_and_none_has_a_sealed_one() {
    let (mut rig, ..) = mature(5);
    let old = rig.store.metadata_version;
    rig.fail_over();
    rig.run(2.0);
    rig.create("later", copies(2)).unwrap();
    rig.run(1.0);
    let last = rig.store.metadata_version;
    let [old, current] = [old, last].map(Unverified::Unsealed);
    rig.fail_over();
    rig.cell.cell.validate_store(&mut rig.cell.cx, "n2", Some(last)).unwrap();
    rig.run(2.0);
    let shown =
        [("n0", current), ("n1", current), ("n2", old), ("n3", current), ("n4", Unverified::OtherSecret)];
    let believed = shown.map(|(name, why)| {
        rig.cell.note_recorder(name, RecorderEvent::Verified(Some(why)));
        rig.cell.has_never_sealed_copies()
    });
    assert_eq!(believed, [false, false, false, true, false]);
}

#[test]
fn status_names_a_node_that_is_up_and_keeps_failing_to_take_a_copy() {
    let (mut rig, ..) = mature(5);
    let warned =
        [true, false, false, false, false, true, true, true, true, false, false, false].map(|fails| {
            for second in 0..6 {
                rig.cell.nodes.recording.reports.note_caller(rig.cell.cx.now, "n0", "n0:1", false);
                if fails && second == 0 {
                    rig.cell.note_recorder("n0", RecorderEvent::FailedToRecord);
                }
                rig.run(1.0);
            }
            rig.warns("cannot be copied to n0")
        });
    assert_eq!(Vec::from_iter((0..warned.len()).filter(|&nth| warned[nth])), [8, 9, 10]);
}

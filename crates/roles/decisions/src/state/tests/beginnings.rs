//! What a term waits for before it believes its store, and what a new cell waits for before it confirms anything.

use weir_commands::recovery::RecoverMetadata;
use weir_core::compat::Gate;
use weir_core::{SessionId, VolumeId};
use weir_wire::control::Claimed;
use weir_wire::control::Lookup;
use weir_wire::recorder::{Canvass, Recorder};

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
fn the_grace_period_ends_at_once_unless_the_silent_recorders_could_know_of_a_leader_that_ran_ahead() {
    for (nodes, quorum) in [(3, 2), (4, 2), (5, 3), (6, 3), (7, 3), (20, 3)] {
        for silent in 0..=quorum.min(nodes - quorum) {
            let (mut rig, session, volume) = mature(nodes);
            let recorders =
                Vec::from_iter(rig.cell.recording().members().iter().map(|name| name[1..].parse().unwrap()));
            recorders[..silent].iter().for_each(|&node| rig.kill(node));
            rig.fail_over();
            let seconds = seconds_until_granted(&mut rig, session, volume);
            assert!(
                if silent < quorum { seconds == 0.1 } else { seconds >= 6.4 },
                "{silent} of {nodes}: {seconds} s"
            );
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
    // They vouch once a lease has passed, when they are next called.
    assert_eq!(seconds_until_granted(&mut rig, session, volume), 1.1);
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
    let call = RecoverMetadata { gate: Gate::ALWAYS, without: Vec::new() };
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
    rig.are_recorders_reachable = false;
    rig.cell.cell.validate_store(&mut rig.cell.cx, "n2", Some(last)).unwrap();
    rig.run(2.0);
    for name in ["n0", "n1", "n2", "n3", "n4"] {
        let (errand, blank) = (
            rig.cell.errand_to(name),
            Recorder::new(Default::default())
                .canvass(rig.cell.cx.now, &Canvass { gate: Gate::ALWAYS, mandate: None }),
        );
        rig.cell.note_recorder(name, RecorderEvent::Answered(errand, blank.unwrap()));
    }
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
    rig.are_recorders_reachable = false;
    let warned =
        [true, false, false, false, false, true, true, true, true, false, false, false].map(|fails| {
            for second in 0..6 {
                rig.cell.nodes.recording.reports.note_caller(rig.cell.cx.now, "n0", "n0:1", false, None);
                if fails && second == 0 {
                    rig.cell.note_recorder("n0", RecorderEvent::FailedToRecord);
                }
                rig.run(1.0);
            }
            rig.warns("cannot be copied to n0")
        });
    assert_eq!(Vec::from_iter((0..warned.len()).filter(|&nth| warned[nth])), [8, 9, 10]);
}

/// Its nodes have joined, but none has taken a copy.
fn without_recorders(nodes: usize) -> Rig {
    let mut rig = Rig::new(&[]);
    rig.are_recorders_reachable = false;
    (0..nodes).for_each(|_| rig.add_node(64));
    rig.run(10.0);
    rig
}

#[test]
fn a_new_cell_takes_no_command_and_saves_nothing_until_it_has_recorders() {
    let mut rig = without_recorders(4);
    let ticket = rig.cell.ask_to_save();
    rig.run(10.0);
    assert!(rig.cell.is_validated() && !rig.cell.takes_commands() && !rig.cell.nodes.is_saved(ticket));
    assert!(!rig.cell.may_open_extents() && !rig.cell.answers_lookup(&Lookup::of("v")));
    assert!(rig.warns("no node has taken a copy"));
    rig.are_recorders_reachable = true;
    rig.run(1.0);
    assert!(rig.cell.takes_commands() && rig.cell.nodes.is_saved(ticket));
    rig.cell.begin_cell().unwrap();
    assert_eq!(rig.cell.status().warnings, []);
}

#[test]
fn a_store_without_recorders_is_validated_only_once_every_node_has_been_heard_or_forgotten() {
    for is_forgotten in [false, true] {
        let mut rig = without_recorders(8);
        rig.kill(7);
        rig.fail_over();
        rig.are_recorders_reachable = true;
        rig.run(60.0);
        assert!(!rig.cell.is_validated() && rig.warns("Start n7,"));
        assert!(rig.nodes.iter().all(|node| node.recorder.kept().label.is_none()));
        match is_forgotten {
            true => rig.cell.forget_node("n7", false).unwrap(),
            false => rig.restart(7),
        }
        rig.run(1.0);
        assert!(rig.cell.takes_commands());
    }
}

/// Release 0.3 went on confirming changes between the switch to version 10 and the first roster.
#[test]
fn a_cell_with_volumes_and_no_recorders_gets_them_and_serves_unless_one_node_has_seen_more() {
    for has_seen_more in [false, true] {
        let (mut rig, session, volume) = mature(8);
        rig.store.records.remove(&b"roster"[..]).unwrap();
        (0..8).for_each(|node| {
            rig.nodes[node].recorder = FakeRecorder::start(Default::default(), 1, rig.cell.cx.now)
        });
        rig.nodes[7].beat.seen.as_mut().unwrap().revision += 100 * u64::from(has_seen_more);
        rig.kill(7);
        rig.fail_over();
        rig.run(30.0);
        assert!(matches!(rig.claim(session, volume, None), Claimed::Wait) && !rig.cell.may_rely_on(1));
        rig.restart(7);
        rig.run(1.0);
        assert_eq!(rig.cell.nodes.has_recorders(), !has_seen_more);
        assert_eq!(matches!(rig.claim(session, volume, None), Claimed::Granted(_)), !has_seen_more);
    }
}

//! Run with `--nocapture` to see the sizes of the searches, and the steps that expose each planted bug.

use stateright::{Checker, HasDiscoveries, Model};
use weir_model::{Bug, KEEPS_ACKNOWLEDGED, NOTHING_ACKNOWLEDGED_LATER, SEALED_SLOTS_SURVIVE, Takeover};

const SIZES: [(usize, u8); 2] = [(2, 3), (3, 2)];

fn search_all(copies: usize, slots: u8, bug: Option<Bug>) -> impl Checker<Takeover> {
    let checker = Takeover { copies, slots, bug }.checker().threads(4).spawn_bfs().join();
    println!("{copies} copies of {slots} slots, bug {bug:?}: {} states", checker.unique_state_count());
    checker
}

fn assert_breaks(bug: Bug, promise: &'static str) {
    assert_breaks_at(&SIZES, bug, promise);
}

fn assert_breaks_at(sizes: &[(usize, u8)], bug: Bug, promise: &'static str) {
    for &(copies, slots) in sizes {
        let checker = Takeover { copies, slots, bug: Some(bug) }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyOf([promise].into())).spawn_bfs().join();
        println!("{bug:?}, {copies} copies: {:?}", checker.assert_any_discovery(promise).into_actions());
    }
}

#[test]
fn no_interleaving_of_takeovers_and_tolerated_faults_breaks_a_promise() {
    for (copies, slots) in SIZES {
        search_all(copies, slots, None).assert_properties();
    }
}

#[test]
fn sealing_at_the_shortest_copy_loses_acknowledged_writes() {
    assert_breaks(Bug::SealAtShortestCopy, KEEPS_ACKNOWLEDGED);
}

#[test]
fn appends_after_a_restart_let_a_deposed_owner_acknowledge_beyond_the_seal() {
    assert_breaks(Bug::AppendAfterRestart, NOTHING_ACKNOWLEDGED_LATER);
}

#[test]
fn one_failure_more_than_the_policy_tolerates_loses_acknowledged_writes() {
    assert_breaks(Bug::EveryCopyMayFail, KEEPS_ACKNOWLEDGED);
}

#[test]
fn failures_that_the_nodes_know_of_never_shorten_the_log_however_many_they_are() {
    search_all(2, 3, Some(Bug::EveryCopyMayFailNoticeably)).assert_no_discovery(KEEPS_ACKNOWLEDGED);
    assert_breaks(Bug::EndWithoutAnIntactCopy, KEEPS_ACKNOWLEDGED);
    assert_breaks(Bug::CutAnywhere, KEEPS_ACKNOWLEDGED);
}

#[test]
fn passing_over_a_silent_copy_loses_writes_if_both_others_were_rolled_back_unnoticed() {
    assert_breaks_at(&[(3, 2)], Bug::PassOverASlowNode, KEEPS_ACKNOWLEDGED);
}

#[test]
fn copies_that_have_come_back_empty_must_not_stand_in_for_a_silent_one() {
    assert_breaks_at(&[(3, 2)], Bug::TrustEmptiedCopies, KEEPS_ACKNOWLEDGED);
}

#[test]
fn one_restarted_copy_must_not_stand_in_for_a_silent_one() {
    assert_breaks(Bug::TrustOneCopy, KEEPS_ACKNOWLEDGED);
}

/// A successor that will not wait for a silent copy must give the tail its full count somewhere else.
#[test]
fn leaving_a_silent_copy_short_risks_the_unacknowledged_tail_and_nothing_more() {
    for (copies, slots) in SIZES {
        let checker = search_all(copies, slots, Some(Bug::LeaveSilentCopiesShort));
        checker.assert_no_discovery(KEEPS_ACKNOWLEDGED);
        checker.assert_no_discovery(NOTHING_ACKNOWLEDGED_LATER);
        println!("{:?}", checker.assert_any_discovery(SEALED_SLOTS_SURVIVE).into_actions());
    }
}

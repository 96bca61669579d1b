//! Run with `--nocapture` to see the size of each search, and the steps that expose each flaw.

use stateright::{Checker, HasDiscoveries, Model};
use weir_model::leases::{ENDS_FOR_GOOD, Flaw, Leasing};

fn three() -> Leasing {
    Leasing::new(&[0, 1, 2], None)
}

/// The first panel's quorum shares no recorder with some who recall a lease in the second.
fn changing() -> Leasing {
    Leasing::new(&[0, 1], Some(&[1, 2]))
}

fn sparing() -> Leasing {
    let mut model = changing();
    (model.may_spare, model.has_restart) = (true, false);
    model
}

fn forgetting_a_quorum() -> Leasing {
    let mut model = three();
    (model.forgotten, model.has_restart) = (vec![0, 1], false);
    model
}

fn assert_holds(model: Leasing) {
    let checker = model.checker().threads(4).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn a_session_that_has_ended_has_no_lease_through_a_failover_and_an_old_disk() {
    assert_holds(three());
}

#[test]
fn a_session_that_has_ended_has_no_lease_from_a_quorum_that_was_forgotten_while_it_ran() {
    assert_holds(forgetting_a_quorum());
}

#[test]
fn a_change_of_recorders_may_be_called_off_without_a_wait() {
    assert_holds(changing().called_off());
}

#[test]
fn a_session_that_has_ended_has_no_lease_among_four_recorders() {
    let mut model = Leasing::new(&[0, 1, 2, 3], None);
    model.has_restart = false;
    assert_holds(model);
}

#[test]
fn a_session_that_has_ended_has_no_lease_through_a_failover_an_old_disk_and_a_change_of_recorders() {
    assert_holds(changing());
}

#[test]
fn a_session_that_has_ended_has_no_lease_although_recorders_spare_their_former_rolls() {
    assert_holds(sparing());
    assert_holds(sparing().called_off());
}

#[test]
fn every_planted_flaw_leaves_an_ended_session_its_lease() {
    use Flaw::*;
    let in_one_panel = [
        ConcludesFromSilence,
        DoesNotWaitOut,
        CountsAnEarlierRecall,
        RecallsAtOneRecorderTooFew,
        ARestartForgetsLeases,
        RecordersTakeLowerBallots,
        GivesARollUnconfirmed,
    ];
    let in_a_change = [DropsTheOldPanelEarly, RecordersIgnoreTheRoster].map(|flaw| (flaw, changing()));
    let in_a_change = in_a_change.into_iter().chain([(CountsASparedRoll, sparing())]);
    let stranding = [DoesNotWaitForAStrandedGateway, NeverNeedsAll].map(|flaw| (flaw, forgetting_a_quorum()));
    for (flaw, mut model) in
        in_one_panel.map(|flaw| (flaw, three())).into_iter().chain(in_a_change).chain(stranding)
    {
        model.flaw = Some(flaw);
        let checker = model.checker().finish_when(HasDiscoveries::AnyFailures);
        let path = checker.spawn_bfs().join().discovery(ENDS_FOR_GOOD);
        println!("{flaw:?}: {:?}", path.unwrap_or_else(|| panic!("{flaw:?} does no harm")).into_actions());
    }
}

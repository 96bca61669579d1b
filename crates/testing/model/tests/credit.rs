//! Run with `--nocapture` to see the size of each search, and the steps that expose each flaw.

use stateright::{Checker, HasDiscoveries, Model};
use weir_model::credit::{Crediting, Flaw, REPLAYS_ALL};
use weir_model::credit_revision::{ALWAYS_HAS_CREDIT, NOTES_ARE_FOUND, Revising};

fn two_extents() -> Crediting {
    Crediting::new(&[&[0, 1]], 2)
}

fn changing() -> Crediting {
    Crediting::new(&[&[0, 1, 2], &[2, 3, 4]], 1)
}

fn assert_holds(model: Crediting) {
    let checker = model.checker().threads(4).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn no_extent_is_lost_whichever_of_two_is_opened_on_credit() {
    assert_holds(two_extents());
}

#[test]
fn no_extent_is_lost_among_four_holders() {
    assert_holds(Crediting::new(&[&[0, 1, 2, 3]], 1));
}

#[test]
fn a_cold_start_loses_no_extent_while_one_holder_has_its_note_unless_it_goes_on() {
    let mut model = Crediting::new(&[&[0, 1, 2, 3]], 1);
    model.has_blackout = true;
    assert_holds(model.clone());
    model.flaw = Some(Flaw::GoesOnAfterABlackout);
    model
        .checker()
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_bfs()
        .join()
        .assert_any_discovery(REPLAYS_ALL);
}

#[test]
fn no_extent_is_lost_when_a_credit_with_other_holders_follows() {
    assert_holds(changing());
}

#[test]
fn every_planted_flaw_loses_an_extent() {
    use Flaw::*;
    for flaw in [
        WritesBeforeAQuorumHasTheNote,
        EndsTheSessionBeforeTheCredit,
        ReadsWithoutAFence,
        HearsOneHolderTooFew,
        TrustsARestartedHolder,
        BelievesAWipedHolder,
        HoldersIgnoreTheirIncarnation,
        AsksThePresentRecorders,
        OpensBeforeHandingIn,
        TakesCarriedNotesLast,
        ReleasesBeforeHandingIn,
        ConfirmsAnUnsavedHandIn,
        ShowsAnUnsavedCredit,
        TakesAnOvertakenGrant,
    ] {
        let mut model = if matches!(flaw, OpensBeforeHandingIn | TakesCarriedNotesLast) {
            two_extents()
        } else {
            changing()
        };
        model.flaw = Some(flaw);
        let checker = model.checker().finish_when(HasDiscoveries::AnyFailures);
        let path = checker.spawn_bfs().join().discovery(REPLAYS_ALL);
        println!("{flaw:?}: {:?}", path.unwrap_or_else(|| panic!("{flaw:?} does no harm")).into_actions());
    }
}

#[test]
fn a_credit_can_be_drawn_on_throughout_its_revisions_and_loses_no_note() {
    let checker = Revising::new(None).checker().threads(4).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn every_planted_flaw_of_a_revision_does_harm() {
    use weir_model::credit_revision::Flaw::*;
    for (flaw, broken) in [
        (RecordsBeforeTheAcceptance, NOTES_ARE_FOUND),
        (TakesAnEarlierOffersAcceptance, NOTES_ARE_FOUND),
        (ShowsAnUnsavedEdition, NOTES_ARE_FOUND),
        (GatewayGoesByTheOfferAlone, NOTES_ARE_FOUND),
        (GatewayGoesByTheRecordAlone, NOTES_ARE_FOUND),
        (SkipsTheMixedEdition, ALWAYS_HAS_CREDIT),
    ] {
        let checker = Revising::new(Some(flaw)).checker().finish_when(HasDiscoveries::AnyFailures);
        assert!(checker.spawn_bfs().join().discovery(broken).is_some(), "{flaw:?} does no harm");
    }
}

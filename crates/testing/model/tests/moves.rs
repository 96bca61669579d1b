use stateright::{Checker, Model};
use weir_model::moves::{Flaw, Moves, NEVER_BEHIND, NEVER_DOUBTED, NEVER_STALE, ONE_WRITER};

#[test]
fn a_volume_is_never_served_by_two_cells_and_never_lost() {
    let checked = Moves { restores: 2, flaw: None }.checker().spawn_bfs().join();
    println!("{} states", checked.unique_state_count());
    checked.assert_properties();
}

#[test]
fn every_planted_flaw_breaks_a_promise() {
    use Flaw::*;
    for (flaw, restores, broken) in [
        (LooksInAnyOrder, 0, ONE_WRITER),
        (CancelsAfterDeparting, 0, ONE_WRITER),
        (ArrivesWithoutDeparture, 0, ONE_WRITER),
        (StepsIgnoreTheStage, 0, ONE_WRITER),
        (RestoredSourceGoesOn, 1, NEVER_STALE),
        (NamesAreComparedBesideAnArrival, 1, ONE_WRITER),
        (ReopensWithoutDoubt, 1, NEVER_BEHIND),
        (RefusalForgetsItsAttempt, 0, NEVER_DOUBTED),
        (TakesBackAfterAnyRefusal, 1, NEVER_BEHIND),
    ] {
        let checked = Moves { restores, flaw: Some(flaw) }.checker().spawn_bfs().join();
        assert!(checked.discovery(broken).is_some(), "{flaw:?} does no harm");
    }
}

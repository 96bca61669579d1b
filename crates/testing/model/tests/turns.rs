use stateright::{Checker, Model};
use weir_model::turns::{Flaw, NONE_LANDS_LATE, Turning};

#[test]
fn no_request_lands_after_a_later_one_through_failovers_and_any_delay() {
    Turning { flaw: None }.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn every_planted_flaw_lets_a_request_land_late() {
    use Flaw::*;
    for flaw in [
        ServerTakesItsOwnTag,
        TurnIsCheckedOnlyOnce,
        TurnIsCheckedBeforeTheStamp,
        TagsOutliveTheTerm,
        LookVoidsNoStamp,
    ] {
        let checker = Turning { flaw: Some(flaw) }.checker().spawn_bfs().join();
        assert!(checker.discovery(NONE_LANDS_LATE).is_some(), "{flaw:?} does no harm");
    }
}

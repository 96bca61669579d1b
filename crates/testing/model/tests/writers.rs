//! Run with `--nocapture` to see the size of the search, and the steps that expose each flaw.

use stateright::{Checker, HasDiscoveries, Model};
use weir_model::writers::{Flaw, NO_LATE_WRITE, Writing};

#[test]
fn no_write_lands_late_whoever_claims_ahead_or_gives_way() {
    let checker = Writing(None).checker().threads(4).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn every_planted_flaw_lets_a_write_land_late() {
    use Flaw::*;
    for flaw in [
        NoClaimAfterAnOpening,
        WritesAfterGivingWay,
        GivesWayWithAWriteUnderWay,
        TakesAnOvertakenClaimAhead,
        APermitOutlastsItsEpoch,
    ] {
        let checker = Writing(Some(flaw)).checker().finish_when(HasDiscoveries::AnyFailures);
        let path = checker.spawn_bfs().join().discovery(NO_LATE_WRITE);
        println!("{flaw:?}: {:?}", path.unwrap_or_else(|| panic!("{flaw:?} does no harm")).into_actions());
    }
}

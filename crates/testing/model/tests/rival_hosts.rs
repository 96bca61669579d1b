//! Run with `--nocapture` to see the size of the search, and the steps that expose each flaw.

use stateright::{Checker, HasDiscoveries, Model};
use weir_model::rival_hosts::{Flaw, KEEPS_ITS_DISK, Rivalry};

#[test]
fn the_host_that_has_written_keeps_the_disk() {
    let checker = Rivalry { flaw: None }.checker().threads(4).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn every_planted_flaw_costs_a_host_its_disk() {
    use Flaw::*;
    for flaw in [
        TakesSilenceForAbsence,
        DoesNotWait,
        TakesAbsenceForACrash,
        IgnoresALookupDuringThePoll,
        AClaimAheadNotesNoHost,
        ClaimsAheadForAnotherHost,
        AnAdmittedReaderStaysAReader,
    ] {
        let checker = Rivalry { flaw: Some(flaw) }.checker().finish_when(HasDiscoveries::AnyFailures);
        let path = checker.spawn_bfs().join().discovery(KEEPS_ITS_DISK);
        println!("{flaw:?}: {:?}", path.unwrap_or_else(|| panic!("{flaw:?} does no harm")).into_actions());
    }
}

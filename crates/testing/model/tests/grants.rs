use stateright::{Checker, Model};
use weir_model::grants::{Flaw, Granting, PAGES_FIT};

#[test]
fn the_pages_of_a_grant_fit_together_through_takeovers_and_a_lost_store() {
    Granting { flaw: None }.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn every_planted_flaw_gives_pages_that_do_not_fit() {
    for flaw in [Flaw::PagesIgnoreTheEpoch, Flaw::PagesIgnoreTheVersion, Flaw::AFormerOwnerCommits] {
        let checker = Granting { flaw: Some(flaw) }.checker().spawn_bfs().join();
        assert!(checker.discovery(PAGES_FIT).is_some(), "{flaw:?} does no harm");
    }
}

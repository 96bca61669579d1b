use stateright::{Checker, Model};
use weir_model::uses::{Flaw, NOBODY_IS_SURPRISED, Using};

#[test]
fn a_volume_is_unused_only_once_each_client_has_said_goodbye_or_has_been_overtaken() {
    Using { flaw: None }.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn every_planted_flaw_frees_a_volume_under_a_client() {
    for flaw in [
        Flaw::LetInBeforeItIsRecorded,
        Flaw::AHangUpIsAGoodbye,
        Flaw::ARestartEndsUses,
        Flaw::AVisitTakesOver,
        Flaw::ATakeoverEndsLaterUses,
        Flaw::TheOldestAbsenceIsKept,
    ] {
        let checker = Using { flaw: Some(flaw) }.checker().spawn_bfs().join();
        assert!(checker.discovery(NOBODY_IS_SURPRISED).is_some(), "{flaw:?} does no harm");
    }
}

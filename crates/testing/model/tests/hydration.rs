use stateright::{Checker, Model};
use weir_model::hydration::{Flaw, Hydration, READS_ARE_RIGHT};

#[test]
fn a_hydrating_volume_gives_neither_zeros_for_its_source_nor_its_source_for_a_write() {
    Hydration { flaw: None }.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn every_planted_flaw_breaks_a_promise() {
    use Flaw::*;
    for flaw in [
        SuppliesWithoutTheLock,
        TrimsMakeHolesOnceSupplied,
        SuppliesAfterTheEnd,
        KeepsTheCursorAfterALoss,
        ShowsAnUnsavedEnd,
        SuppliesWithoutTheFragment,
        FillsOutAHoleWithZeros,
    ] {
        let checked = Hydration { flaw: Some(flaw) }.checker().spawn_bfs().join();
        assert!(checked.discovery(READS_ARE_RIGHT).is_some(), "{flaw:?} does no harm");
    }
}

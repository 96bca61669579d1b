use stateright::{Checker, Model};
use weir_model::vault::{BASE, Flaw, LISTED_IS_WHOLE, NEW, SIBLING, Vault};

fn scenes(flaw: Option<Flaw>) -> [Vault; 2] {
    [[BASE, SIBLING], [BASE, NEW]].map(|deleted| Vault { movers: 2, deleted, flaw })
}

#[test]
fn no_deletion_and_no_late_mover_harms_a_backup() {
    scenes(None).into_iter().for_each(|scene| scene.checker().spawn_bfs().join().assert_properties());
}

#[test]
fn every_planted_flaw_harms_one() {
    use Flaw::*;
    for flaw in [
        BaseIsNotLookedAtAfterThePin,
        PinKeepsOnlyWhatIsInherited,
        TableIsOverwritten,
        NameIsFreedAtOnce,
        TablesAreListedBeforePins,
        StampIsIgnored,
    ] {
        let harms = |scene: Vault| scene.checker().spawn_bfs().join().discovery(LISTED_IS_WHOLE).is_some();
        assert!(scenes(Some(flaw)).into_iter().any(harms), "{flaw:?} does no harm");
    }
}

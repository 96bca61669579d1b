use stateright::{Checker, Model};
use weir_model::mirrors::{
    FAILBACK_KEEPS_ALL, Flaw, Mirrors, ONE_WRITER, PROMOTION_LACKS_NOTHING, SWITCH_LOSES_NOTHING,
};

fn scenes(flaw: Option<Flaw>) -> [Mirrors; 3] {
    [
        Mirrors { demotions: 3, cuts: 3, writes: 2, forces: 0, restores: 0, flaw },
        Mirrors { demotions: 2, cuts: 2, writes: 0, forces: 0, restores: 2, flaw },
        Mirrors { demotions: 1, cuts: 2, writes: 2, forces: 2, restores: 0, flaw },
    ]
}

#[test]
fn one_site_writes_and_no_switch_or_failback_loses_a_write() {
    for scene in scenes(None) {
        let checked = scene.checker().spawn_bfs().join();
        println!("{} states", checked.unique_state_count());
        checked.assert_properties();
    }
}

#[test]
fn every_planted_flaw_breaks_a_promise() {
    use Flaw::*;
    for (flaw, scene, promise) in [
        (PromotesOnSeeingDemoted, 0, ONE_WRITER),
        (AnyStateIsLast, 0, SWITCH_LOSES_NOTHING),
        (LastOutlivesItsDemotion, 0, SWITCH_LOSES_NOTHING),
        (RestoredPrimaryServes, 1, ONE_WRITER),
        (UnsureTrustsAClaimant, 1, ONE_WRITER),
        (UnsureTrustsALetter, 1, ONE_WRITER),
        (OldRepliesCount, 1, ONE_WRITER),
        (FailbackKeepsNothing, 2, FAILBACK_KEEPS_ALL),
        (StalePrimaryIsPromoted, 2, PROMOTION_LACKS_NOTHING),
    ] {
        let enough = stateright::HasDiscoveries::AnyOf([promise].into());
        let checked = scenes(Some(flaw))[scene].checker().finish_when(enough).spawn_bfs().join();
        assert!(checked.discovery(promise).is_some(), "{flaw:?} does no harm");
    }
}

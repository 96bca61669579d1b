//! Run with `--nocapture` to see the sizes of the searches, and the steps that expose each planted bug.

use stateright::{Checker, HasDiscoveries, Model};
use weir_model::versions::{Budget, Bug, LEAKS_NOTHING, READS_TRUE, Versions};

const LITTLE_OF_ALL: Budget =
    Budget { writes: 1, snapshots: 1, branches: 1, cleanings: 1, checkpoints: 1, takeovers: 1 };
const ONLY_VERSIONS: Budget =
    Budget { writes: 1, snapshots: 2, branches: 2, cleanings: 0, checkpoints: 0, takeovers: 0 };

fn search_all(budget: Budget) {
    let checker = Versions { budget, bug: None }.checker().threads(4).spawn_dfs().join();
    println!("{budget:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_breaks(bug: Bug, promise: &'static str) {
    let checker = Versions { budget: Budget { checkpoints: 2, ..LITTLE_OF_ALL }, bug: Some(bug) }.checker();
    let checker = checker.finish_when(HasDiscoveries::AnyOf([promise].into())).spawn_bfs().join();
    println!("{bug:?}: {:?}", checker.assert_any_discovery(promise).into_actions());
}

#[test]
fn no_order_of_snapshots_clones_and_deletions_loses_or_leaks_a_slot() {
    search_all(LITTLE_OF_ALL);
    search_all(ONLY_VERSIONS);
    search_all(Budget { snapshots: 2, branches: 0, ..LITTLE_OF_ALL });
}

#[test]
#[ignore = "it takes ten minutes of processor time"]
fn no_longer_history_of_snapshots_clones_and_deletions_loses_or_leaks_a_slot() {
    search_all(Budget { snapshots: 2, ..LITTLE_OF_ALL });
    search_all(Budget { writes: 2, snapshots: 2, branches: 0, ..LITTLE_OF_ALL });
    search_all(Budget { snapshots: 3, ..ONLY_VERSIONS });
}

#[test]
fn an_extent_that_straddles_the_cut_loses_data() {
    assert_breaks(Bug::ExtentStraddlesTheCut, READS_TRUE);
}

#[test]
fn cleaning_that_straddles_the_cut_loses_data() {
    assert_breaks(Bug::CleaningStraddlesTheCut, READS_TRUE);
}

#[test]
fn handing_extents_to_one_of_several_children_loses_the_data_of_the_others() {
    assert_breaks(Bug::OneOfSeveralChildrenInherits, READS_TRUE);
}

#[test]
fn a_squeeze_must_spare_the_summary() {
    assert_breaks(Bug::SummaryLooksUnused, READS_TRUE);
}

#[test]
fn a_replay_must_not_begin_in_a_frozen_extent() {
    assert_breaks(Bug::ReplayBeginsBelowTheCut, READS_TRUE);
}

#[test]
fn a_checkpoint_must_not_be_committed_ahead_of_a_cut() {
    assert_breaks(Bug::CheckpointOvertakesTheCut, READS_TRUE);
}

#[test]
fn a_review_that_misses_a_second_inheritance_leaks_it() {
    assert_breaks(Bug::AnyReviewCounts, LEAKS_NOTHING);
}

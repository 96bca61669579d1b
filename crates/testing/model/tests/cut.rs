//! Run with `--nocapture` to see the size of the search, and the steps that defeat each earlier rule.

use stateright::{Checker, HasDiscoveries, Model};
use weir_model::{Cut, KEEPS_BLOCKS, KEEPS_CHECKPOINT, Spares};

fn assert_breaks(spares: Spares, promise: &'static str) {
    let checker =
        Cut { spares }.checker().finish_when(HasDiscoveries::AnyOf([promise].into())).spawn_bfs().join();
    println!("{spares:?}: {:?}", checker.assert_any_discovery(promise).into_actions());
}

#[test]
fn no_takeover_cuts_off_what_a_checkpoint_needs_wherever_under_replication_begins() {
    let checker = Cut { spares: Spares::AllUpToTheSummary }.checker().threads(4).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn cutting_what_was_not_replayed_loses_blocks() {
    assert_breaks(Spares::TheSummary, KEEPS_BLOCKS);
}

#[test]
fn cutting_between_the_replay_point_and_the_summary_loses_the_pages_of_the_map() {
    assert_breaks(Spares::TheSummaryAndWhatIsNotReplayed, KEEPS_CHECKPOINT);
}

//! Run with `--nocapture` to see the size of each search, and the steps that expose each flaw.

use stateright::{Checker, Model};
use weir_model::fences::Command::{Deletion, Detach, Eviction};
use weir_model::fences::{Fencing, Flaw, NOTHING_LANDS_LATER};

#[test]
fn no_write_lands_once_the_end_of_its_right_has_been_confirmed() {
    for command in [Detach, Eviction, Deletion] {
        let checker = Fencing { command, flaw: None }.checker().spawn_bfs().join();
        println!("{command:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn every_planted_flaw_lets_a_write_land_later() {
    use Flaw::*;
    for (command, flaw) in [
        (Detach, OneFencedCopyWillDo),
        (Detach, DoesNotWaitForTheOwner),
        (Detach, AFailoverForgetsTheFence),
        (Eviction, AFailoverForgetsWhatWasInherited),
        (Eviction, AClosedOwnerAnswersBeforeItsRelease),
        (Deletion, DeletesBeforeTheFence),
    ] {
        let path =
            Fencing { command, flaw: Some(flaw) }.checker().spawn_bfs().join().discovery(NOTHING_LANDS_LATER);
        println!("{flaw:?}: {:?}", path.unwrap_or_else(|| panic!("{flaw:?} does no harm")).into_actions());
    }
}

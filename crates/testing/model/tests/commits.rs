//! Run with `--nocapture` to see the size of the search, and the steps that defeat each shortcut.

use stateright::{Checker, HasDiscoveries, Model};
use weir_model::commits::{Commits, NEEDS_NO_OPERATOR, NO_SILENT_LOSS, Shortcut};

#[test]
fn twins_and_receipts_hide_no_loss_and_need_no_operator_after_a_blackout() {
    let checker = Commits { shortcut: None }.checker().threads(2).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn every_shortcut_breaks_a_promise() {
    for (shortcut, promise) in [
        (Shortcut::AnswerBeforeTheReceipt, NO_SILENT_LOSS),
        (Shortcut::AnswerBeforeTheTwin, NO_SILENT_LOSS),
        (Shortcut::NeverRestore, NEEDS_NO_OPERATOR),
        (Shortcut::RestoreDespiteLaterFrames, NEEDS_NO_OPERATOR),
        (Shortcut::OnePlaceForTwins, NO_SILENT_LOSS),
        (Shortcut::OnePlaceForReceipts, NO_SILENT_LOSS),
        (Shortcut::StartAtTheFirstPlace, NO_SILENT_LOSS),
    ] {
        let search = Commits { shortcut: Some(shortcut) }.checker();
        let checker = search.finish_when(HasDiscoveries::AnyOf([promise].into())).spawn_bfs().join();
        println!("{shortcut:?}: {:?}", checker.assert_any_discovery(promise).into_actions());
    }
}

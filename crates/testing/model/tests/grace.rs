//! Run with `--nocapture` to see the size of the search.

use stateright::{Checker, Model};
use weir_model::grace::{Flaw, Grace, HAS_NO_LOST_GRANT, HAS_NO_RIVAL};

#[test]
fn a_roll_from_the_grace_period_lets_no_two_gateways_serve_one_volume() {
    let checker = Grace { flaw: None }.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_flaw_is_caught() {
    for (flaw, broken) in [
        (Flaw::TheRollHoldsAtOnce, HAS_NO_RIVAL),
        (Flaw::LaterOrdersEndTheWait, HAS_NO_RIVAL),
        (Flaw::ListsAnyThatRenews, HAS_NO_LOST_GRANT),
    ] {
        Grace { flaw: Some(flaw) }.checker().spawn_bfs().join().assert_any_discovery(broken);
    }
}

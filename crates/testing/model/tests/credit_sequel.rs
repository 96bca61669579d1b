//! Run with `--nocapture` to see the size of the search.

use stateright::{Checker, Model};
use weir_model::credit_sequel::{Flaw, NOTES_ARE_TAKEN, ROOM_IS_SHARED, Sequel};

#[test]
fn no_note_is_missed_when_a_gateway_turns_to_a_sequel() {
    let checker = Sequel { flaw: None }.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_flaw_is_caught() {
    for (flaw, broken) in [
        (Flaw::ShowsAnUnsavedSequel, NOTES_ARE_TAKEN),
        (Flaw::TurnsBeforeItHasHandedIn, NOTES_ARE_TAKEN),
        (Flaw::TurnsAfterFurtherNotes, ROOM_IS_SHARED),
        (Flaw::EndsWithoutTheSequel, NOTES_ARE_TAKEN),
    ] {
        Sequel { flaw: Some(flaw) }.checker().spawn_bfs().join().assert_any_discovery(broken);
    }
}

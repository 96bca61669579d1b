use stateright::{Checker, Model};
use weir_model::running_ahead::{
    COMMANDS_HOLD, OUTPUTS, Output, RunningAhead, TENANTS_STAY_APART, WRITES_LAST,
};

#[test]
fn what_the_leader_lets_run_ahead_breaks_no_promise() {
    RunningAhead { flaw: None }.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn everything_that_must_wait_breaks_a_promise_if_it_does_not() {
    let harms = [
        (Output::Confirmation, COMMANDS_HOLD),
        (Output::NewIdentifier, TENANTS_STAY_APART),
        (Output::Growth, WRITES_LAST),
        (Output::NewExtent, WRITES_LAST),
        (Output::DeletionOfPieces, WRITES_LAST),
    ];
    assert!(OUTPUTS.into_iter().filter(|it| !it.may_run_ahead()).eq(harms.map(|(output, _)| output)));
    for (output, promise) in harms {
        let checker = RunningAhead { flaw: Some(output) }.checker().spawn_bfs().join();
        assert!(checker.discovery(promise).is_some(), "{output:?} does no harm");
    }
}

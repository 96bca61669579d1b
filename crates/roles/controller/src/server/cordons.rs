//! The commands that take a node out of service, or put it back.

use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use weir_commands::admin::DrainNode;
use weir_decisions::space::BeforeDrain;
use weir_decisions::state::ControllerState;
use weir_wire::AdminError;
use weir_wire::types::{Answer, NotActive, Outcome};

use super::leader::Leader;

const RECORDERS_CHANGE_WITHIN: Duration = Duration::from_secs(1);
const HOLD_FOR_TRIAL: Duration = Duration::from_secs(1);

/// While a dry run is under way, the caller asks again.
pub fn drain(leader: Rc<Leader>, DrainNode { name }: DrainNode) -> impl Future<Output = Outcome<()>> {
    match leader.decide(|state| state.prepare_drain(&name)) {
        BeforeDrain::Nothing => return withdraw(leader, move |state| state.drain_node(&name)).left_future(),
        BeforeDrain::AwaitTrial => {}
        BeforeDrain::Try(trial) => {
            let trying = leader.clone();
            leader.host.spawn(async move {
                let outcome = trying.host.offload_if_large(usize::MAX, move || trial.run()).await;
                trying.decide(|state| state.note_drain_outcome(outcome));
            });
        }
    }
    async move {
        let has_ended = leader.wake.until(|| !leader.look(ControllerState::is_trying_a_drain));
        let _ = leader.host.timeout(HOLD_FOR_TRIAL, has_ended).await;
        Err(NotActive)
    }
    .right_future()
}

/// Takes a node out of use. While the check in `step` would lack facts, the caller asks again.
pub fn withdraw(
    leader: Rc<Leader>,
    step: impl FnOnce(&mut ControllerState) -> Result<(), AdminError>,
) -> impl Future<Output = Outcome<()>> {
    let outcome = leader.decide(|state| (!state.nodes().awaits_facts(state.now())).then(|| step(state)));
    let outcome = once_recorders_have_followed(leader, outcome);
    async move { outcome.await?.ok_or(NotActive) }
}

/// Confirms a change in which nodes are in service. A node may be stopped as soon as that is answered, so the recorders
/// first get a moment to change.
pub fn once_recorders_have_followed<T: 'static>(
    leader: Rc<Leader>,
    outcome: T,
) -> impl Future<Output = Answer<T>> {
    leader.decide(ControllerState::watch_recorders);
    let outcome = leader.confirmed(outcome);
    async move {
        let has_changed = leader.wake.until(|| !leader.look(|state| state.recording().is_changing()));
        let _ = leader.host.timeout(RECORDERS_CHANGE_WITHIN, has_changed).await;
        outcome.await
    }
}

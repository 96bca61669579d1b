//! The command that gives a volume a new policy.

use std::rc::Rc;
use std::time::Duration;

use weir_commands::volumes::ChangePolicy;
use weir_decisions::state::{BeforePolicy, ControllerState};
use weir_wire::refusal;
use weir_wire::types::{NotActive, Outcome};

use super::leader::Leader;

/// This outlasts the lease of an owner that does not answer, and is within a command's time-out.
const HOLD_FOR_NEW_POLICY: Duration = Duration::from_secs(10);
/// While a long check is under way, the caller asks again.
const HOLD_FOR_CHECK: Duration = Duration::from_secs(1);
const BETWEEN_SLICES: Duration = Duration::from_millis(1);

/// The change is confirmed only once it is in force, and as safe from a rollback of the store as a fence is.
pub async fn change_policy(leader: Rc<Leader>, call: ChangePolicy) -> Outcome<()> {
    let before = leader.decide(|state| state.prepare_policy_change(&call));
    if before == BeforePolicy::Check {
        leader.host.spawn(check(leader.clone()));
    }
    if before != BeforePolicy::Nothing {
        let has_ended = leader.wake.until(|| !leader.look(ControllerState::is_checking_a_policy));
        let _ = leader.host.timeout(HOLD_FOR_CHECK, has_ended).await;
        return Err(NotActive);
    }
    let (name, policy) = (call.name.clone(), call.policy);
    let change =
        |state: &mut ControllerState| state.change_policy(call).and_then(|()| state.volumes().find(&name));
    let volume = match leader.confirmed(leader.decide(change)).await? {
        Ok(volume) => volume,
        Err(refusal) => return Ok(Err(refusal)),
    };
    let in_force = async {
        let is_in_force =
            |state: &mut ControllerState| state.is_policy_in_force(volume) && !state.wait_for_grace_period();
        leader.wake.until(|| leader.decide(is_in_force)).await;
        leader.durable(()).await?;
        leader.recorded_by_quorum().await;
        Ok(())
    };
    let is_in_force = leader.host.timeout(HOLD_FOR_NEW_POLICY, in_force).await.ok().transpose()?;
    let not_yet = || {
        refusal!(ChangePending, "'{name}' has been given {policy}, but may still be written under its old policy: see `weir status`, and \
             repeat this command"
        ).volume(&name)
    };
    leader.confirmed(is_in_force.ok_or_else(not_yet)).await
}

async fn check(leader: Rc<Leader>) {
    let trial = loop {
        match leader.decide(ControllerState::go_on_checking_policy) {
            Some(trial) => break trial,
            None => leader.host.sleep(BETWEEN_SLICES).await,
        }
    };
    let has_room = leader.host.offload_if_large(usize::MAX, trial).await;
    leader.decide(|state| state.note_policy_trial(has_room));
}

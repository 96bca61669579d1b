//! The calls that change attachments, and wait for the fence.

use std::rc::Rc;
use std::time::Duration;

use weir_commands::admin::Fence;
use weir_commands::guarded::DetachOthers;
use weir_commands::turns::Turn;
use weir_commands::volumes::ChangeAttachments;
use weir_core::VolumeId;
use weir_decisions::state::ControllerState;
use weir_wire::AdminError;
use weir_wire::types::Outcome;

use super::uses::once_unused;
use crate::server::leader::Leader;

/// A fence that takes longer is reported as pending, and the caller asks again.
const HOLD_FOR_FENCE: Duration = Duration::from_secs(1);

pub async fn change_attachments(leader: Rc<Leader>, call: ChangeAttachments) -> Outcome<Fence> {
    let outcome = leader.confirmed(leader.decide(|state| state.change_attachments(&call))).await?;
    fence_after(leader, call.volume, outcome).await
}

pub async fn detach_others(leader: Rc<Leader>, call: DetachOthers) -> Outcome<Fence> {
    let outcome = leader.confirmed(leader.decide(|state| state.detach_others(&call))).await?;
    fence_after(leader, call.volume, outcome).await
}

pub async fn detach_if_unused(leader: Rc<Leader>, turn: Rc<Turn>, call: ChangeAttachments) -> Outcome<Fence> {
    let check = |state: &ControllerState| state.check_may_detach(&call);
    let outcome =
        once_unused(&leader, Some(&turn), &[call.volume], check, |state| state.change_attachments(&call))
            .await?;
    fence_after(leader, call.volume, outcome).await
}

/// As with a grant, nodes must know of the change, so that a rollback of the store cannot undo it unnoticed. And a new
/// leader must wait for the owners that its store may have forgotten.
pub(super) async fn fence_after(
    leader: Rc<Leader>,
    volume: VolumeId,
    change: Result<(), AdminError>,
) -> Outcome<Fence> {
    if let Err(refusal) = change {
        return Ok(Err(refusal));
    }
    let fenced = async {
        leader.wake.until(|| leader.look(|state| state.is_fenced(volume))).await;
        // It is too late to call off a change of tenant that has begun, so it must not seem to come after this.
        leader.wake.until(|| leader.look(|state| state.volumes().next_tenant_of(volume).is_none())).await;
    };
    if leader.host.timeout(HOLD_FOR_FENCE, fenced).await.is_err() {
        return Ok(Ok(Fence::Pending));
    }
    // The waits for the store have no limit, since each try would begin them anew.
    leader.durable(()).await?;
    if leader.host.timeout(HOLD_FOR_FENCE, leader.recorded_by_quorum()).await.is_err() {
        return Ok(Ok(Fence::Pending));
    }
    leader.confirmed(()).await?;
    Ok(Ok(if leader.decide(ControllerState::wait_for_grace_period) {
        Fence::Pending
    } else {
        Fence::Complete
    }))
}

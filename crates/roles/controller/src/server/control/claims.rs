//! Claims of volumes, and what a grant waits for before its gateway may rely on it.

use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use weir_core::compat::Added;
use weir_decisions::state::ControllerState;
use weir_wire::control::{Claim, ClaimAhead, Claimed, Refusal};
use weir_wire::types::Answer;

use super::is_saved_in_time;
use crate::server::leader::Leader;
use crate::server::nvme_hosts::{await_gateways, stop_other_host};

/// A claim waits this long for a release, or for the owner's lease to run out.
const HOLD_CLAIM: Duration = Duration::from_millis(250);
/// This is long enough for nodes that cannot be called to learn of a grant by their heartbeats.
const HOLD_GRANT: Duration = Duration::from_secs(1);

pub fn claim_for_judged_host(
    leader: Rc<Leader>,
    call: Claim,
) -> impl Future<Output = Answer<Result<Claimed, Refusal>>> {
    let Some(id) = leader.look(|state| state.volumes().unjudged_attachment_of(state.sessions(), &call))
    else {
        return claim(leader, call).left_future();
    };
    async move {
        match stop_other_host(&leader, &call, id).await? {
            Some(answer) => Ok(Ok(answer)),
            None => claim(leader, call).await,
        }
    }
    .boxed_local()
    .right_future()
}

fn claim(leader: Rc<Leader>, claim: Claim) -> impl Future<Output = Answer<Result<Claimed, Refusal>>> {
    let mut reply = leader.decide(|state| state.claim(claim));
    let waited_for = leader.look(|state| state.live_owner_of(claim.volume));
    async move {
        let owner = || leader.look(|state| state.live_owner_of(claim.volume));
        if let Ok(Claimed::Wait) = reply {
            let released = leader.wake.until(|| owner() != waited_for);
            // If the volume has come to this session by another call, claiming it again would end that epoch.
            if leader.host.timeout(HOLD_CLAIM, released).await.is_ok() && owner().is_none() {
                reply = leader.decide(|state| state.claim(claim));
            }
        }
        confirm_claim(leader, claim, reply).await
    }
}

pub async fn claim_ahead(leader: Rc<Leader>, call: ClaimAhead) -> Answer<bool> {
    let Some(poll) = leader.decide(|state| state.begin_poll_for_claim_ahead(&call)) else { return Ok(false) };
    await_gateways(&leader, poll).await;
    let Some((claim, reply)) = leader.decide(|state| state.claim_ahead(&call, poll)) else {
        return Ok(false);
    };
    Ok(matches!(confirm_claim(leader, claim, reply).await?, Ok(Claimed::Kept | Claimed::Elsewhere { .. })))
}

/// Holds the `reply` to a claim back until its gateway may rely on it.
async fn confirm_claim(
    leader: Rc<Leader>,
    claim: Claim,
    mut reply: Result<Claimed, Refusal>,
) -> Answer<Result<Claimed, Refusal>> {
    let mut granted_in = None;
    if let Ok(Claimed::Granted(_)) = reply {
        leader.durable(()).await?;
        granted_in = Some(leader.leadership.metadata_version());
        if leader.host.timeout(HOLD_GRANT, leader.recorded_by_quorum()).await.is_err() {
            reply = Ok(Claimed::Wait);
        }
    }
    if let Ok(Claimed::Granted(_) | Claimed::Kept) = reply {
        let may_serve = || leader.look(|state| state.may_serve(claim.volume));
        if !may_serve() && leader.host.timeout(HOLD_CLAIM, leader.wake.until(may_serve)).await.is_err() {
            reply = Ok(Claimed::Wait);
        }
    }
    if let Ok(Claimed::Granted(grant)) = &mut reply {
        leader.look(|state| state.undo_unsaved_growth(&mut grant.info));
    }
    let ticket = leader.look(|state| state.ticket_for_writes(claim.volume));
    let mut reply = leader.confirmed(reply).await?;
    let has_writer = claim.writer.is_some() && matches!(reply, Ok(Claimed::Kept | Claimed::Elsewhere { .. }));
    if has_writer && let Some(refusal) = leader.decide(|state| state.refusal_of_unsaved_writer(claim.volume))
    {
        return Ok(Ok(refusal));
    }
    if has_writer && !is_saved_in_time(&leader, ticket).await {
        return Ok(Ok(Claimed::Wait));
    }
    if let Ok(Claimed::Granted(attachment)) = &mut reply {
        // The confirmation may have begun the grace period again.
        if leader.decide(ControllerState::wait_for_grace_period) {
            return Ok(Ok(Claimed::Wait));
        }
        attachment.metadata_version = leader.shown_version();
        attachment.unsaved_version = leader.look(|state| {
            let recording = state.recording();
            let unsaved = granted_in.filter(|it| !recording.is_saved(it.revision));
            Added::always(unsaved)
        });
    }
    Ok(reply)
}

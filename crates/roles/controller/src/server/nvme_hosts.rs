//! Tells a gateway whether an NVMe host is the one that its attachment belongs to.

use std::rc::Rc;
use std::time::Duration;

use weir_core::VolumeId;
use weir_wire::control::{AdmitHost, BindHost, Claim, Claimed, PollId, RivalHost};
use weir_wire::types::nvme_hosts::{OtherHost, Sighting};
use weir_wire::types::writers::{AttachmentId, ClientList, WriteRefusal};
use weir_wire::types::{Answer, NotActive};

use super::leader::Leader;

/// A host must be able to leave a gateway that has died, so one that takes longer counts as silent.
const ANSWERED_WITHIN: Duration = Duration::from_millis(900);
/// The caller has asked again by then.
const SAVED_WITHIN: Duration = Duration::from_secs(5);

/// Waits briefly for the answers to a poll for a connection's rivals.
pub async fn await_gateways(leader: &Leader, poll: PollId) {
    let is_answered = || leader.look(|state| state.volumes().is_client_poll_answered(state.sessions(), poll));
    let _ = leader.host.timeout(ANSWERED_WITHIN, leader.wake.until(is_answered)).await;
}

pub async fn bind_host(leader: Rc<Leader>, call: BindHost) -> Answer<Result<(), OtherHost>> {
    let attachment = (call.volume, call.attachment);
    if leader.look(|state| state.volumes().may_have_unseen_host(call.volume, call.attachment)) {
        list_clients(&leader, attachment).await.ok_or(NotActive)?;
    }
    let was_open_to_all = leader.look(|state| state.volumes().has_no_host_address(attachment));
    let verdict = judge(&leader, attachment, &call.seen).await;
    if was_open_to_all && let Some(poll) = leader.decide(|state| state.evict_nbd_clients(attachment)) {
        await_gateways(&leader, poll).await;
        leader.decide(|state| state.end_client_poll(poll));
    }
    verdict
}

/// A gateway of 0.3.1 asks this before a host's claim. It does not know which networks a host has, and would turn a refusal into
/// an error for the guest. So another host's writes only wait.
pub async fn admit_host(leader: Rc<Leader>, call: AdmitHost) -> Answer<Option<RivalHost>> {
    let attachment = (call.volume, call.attachment);
    let list = list_clients(&leader, attachment).await;
    let own =
        list.iter().flat_map(|it| &it.clients).find(|(_, it)| it.fencing_token == Some(call.fencing_token));
    Ok(match own {
        None => Some(RivalHost::Awaited("a host at a gateway that does not answer".into())),
        Some((gateway, _)) => {
            let verdict = judge(&leader, attachment, &Sighting::of_client(&call.name, gateway)).await?;
            verdict.err().map(|why| RivalHost::Awaited(why.to_string()))
        }
    })
}

/// Returns the answer to a claim that must not be made, since its gateway is of 0.3.0 and its client may be another host.
pub async fn stop_other_host(
    leader: &Rc<Leader>,
    claim: &Claim,
    id: AttachmentId,
) -> Answer<Option<Claimed>> {
    let (attachment, token) = ((claim.volume, id), claim.writer.map(|it| it.fencing_token));
    let list = list_clients(leader, attachment).await;
    let own = list.iter().flat_map(|it| &it.clients).find(|(_, it)| it.fencing_token == token);
    let Some((gateway, client)) = own else { return Ok(Some(Claimed::Wait)) };
    let verdict = judge(leader, attachment, &Sighting::of_client(&client.name, gateway)).await?;
    Ok(verdict.err().map(|_| Claimed::Refused(WriteRefusal::Attached("another host".into()))))
}

/// An attachment that has no host yet gets the one that is using it.
async fn list_clients(leader: &Rc<Leader>, attachment: (VolumeId, AttachmentId)) -> Option<ClientList> {
    let poll = leader.decide(|state| state.begin_client_poll(vec![attachment.0]));
    await_gateways(leader, poll).await;
    leader.decide(|state| state.bind_unseen_host(attachment, poll))
}

/// A store that lacked the verdict would give the attachment to a second host.
async fn judge(
    leader: &Rc<Leader>,
    attachment: (VolumeId, AttachmentId),
    seen: &Sighting,
) -> Answer<Result<(), OtherHost>> {
    let verdict = leader.confirmed(leader.decide(|state| state.admit_host(attachment, seen))).await?;
    leader.host.timeout(SAVED_WITHIN, leader.saved(verdict)).await.or(Err(NotActive))?
}

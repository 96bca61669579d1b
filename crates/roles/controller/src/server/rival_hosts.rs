//! Tells a gateway whether another NVMe host is writing through an attachment.

use std::rc::Rc;
use std::time::Duration;

use weir_wire::control::{Answer, FindRivalHost, PollId, RivalHost};
use weir_wire::writers::{is_nvme_host, name_of_nvme_host};

use super::leader::Leader;

/// A host must be able to leave a gateway that has died, so the writer of one that takes longer is taken over from.
const ANSWERED_WITHIN: Duration = Duration::from_millis(900);

/// Waits briefly for the answers to a poll for a connection's rivals.
pub async fn await_gateways(leader: &Leader, poll: PollId) {
    let is_answered = || leader.look(|state| state.volumes().is_client_poll_answered(state.sessions(), poll));
    let _ = leader.host.timeout(ANSWERED_WITHIN, leader.wake.until(is_answered)).await;
}

pub async fn find_rival_host(leader: Rc<Leader>, call: FindRivalHost) -> Answer<Option<RivalHost>> {
    let Some((poll, writer)) = leader.decide(|state| state.begin_poll_for_writer(&call)) else {
        return Ok(None);
    };
    await_gateways(&leader, poll).await;
    let clients = leader.decide(|state| state.end_client_poll(poll)).clients.into_iter();
    // The source of a migration may use the same gateways.
    let mut clients = clients.filter(|(_, it)| it.attachment.get() == Some(&Some(call.attachment)));
    let has_written_since = leader.look(|state| {
        state
            .volumes()
            .get(call.volume)
            .is_some_and(|it| it.record.writers.has_claimed_since(writer, call.fencing_token))
    });
    let was_unwritten = leader.look(|state| state.volumes().was_claimed_unwritten(call.volume, writer));
    let writer = clients.find(|(_, it)| it.fencing_token == Some(writer) && (it.is_writer || !was_unwritten));
    let own_name = name_of_nvme_host(&call.host_nqn);
    let rival =
        writer.filter(|(_, client)| is_nvme_host(&client.name) && !client.name.starts_with(&own_name));
    Ok(rival.map(|(gateway, client)| RivalHost {
        name: format!("{} at {gateway}", client.name),
        has_written_since,
    }))
}

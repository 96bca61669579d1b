//! Tells a gateway whether another NVMe host is writing through an attachment.

use std::rc::Rc;
use std::time::Duration;

use weir_wire::control::{AdmitHost, PollId, ReportShutdown, RivalHost};
use weir_wire::types::Answer;

use super::leader::Leader;

/// A host must be able to leave a gateway that has died, so one that takes longer counts as silent.
const ANSWERED_WITHIN: Duration = Duration::from_millis(900);

/// Waits briefly for the answers to a poll for a connection's rivals.
pub async fn await_gateways(leader: &Leader, poll: PollId) {
    let is_answered = || leader.look(|state| state.volumes().is_client_poll_answered(state.sessions(), poll));
    let _ = leader.host.timeout(ANSWERED_WITHIN, leader.wake.until(is_answered)).await;
}

pub async fn admit_host(leader: Rc<Leader>, call: AdmitHost) -> Answer<Option<RivalHost>> {
    let poll = leader.decide(|state| state.begin_poll_of_users(call.volume));
    await_gateways(&leader, poll).await;
    match leader.decide(|state| state.admit_host(&call, poll)) {
        (rival, true) => leader.durable(rival).await,
        (rival, false) => Ok(rival),
    }
}

pub async fn note_shutdown(leader: Rc<Leader>, call: ReportShutdown) -> Answer<bool> {
    let poll = leader.decide(|state| state.begin_poll_of_users(call.volume));
    await_gateways(&leader, poll).await;
    leader.durable(leader.decide(|state| state.note_shutdown(&call, poll))).await
}

//! The calls that ask the gateways who has a volume open.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select;
use weir_commands::admin::{EvictClients, ListClients};
use weir_commands::scope::Scope;
use weir_core::VolumeId;
use weir_decisions::state::ControllerState;
use weir_wire::control::PollId;
use weir_wire::refusal;
use weir_wire::types::writers::ClientList;
use weir_wire::types::{Answer, NotActive, Outcome};

use crate::server::leader::Leader;

/// A gateway that takes longer to say who its clients are is reported as silent.
const CLIENTS_LISTED_WITHIN: Duration = Duration::from_secs(1);

/// Asks the gateways who has the volumes open, and then takes a `step` that ends the poll.
async fn after_client_poll<T>(
    leader: &Rc<Leader>,
    volumes: Vec<VolumeId>,
    step: impl FnOnce(&mut ControllerState, PollId) -> T,
) -> Answer<T> {
    let poll = leader.decide(|state| state.begin_client_poll(volumes));
    after_answers(leader, poll, step).await
}

async fn after_answers<T>(
    leader: &Rc<Leader>,
    poll: PollId,
    step: impl FnOnce(&mut ControllerState, PollId) -> T,
) -> Answer<T> {
    let answered = leader
        .wake
        .until(|| leader.look(|state| state.volumes().is_client_poll_answered(state.sessions(), poll)));
    // The question goes out with a renewal, which waits for the store. A slow store must not make gateways seem silent.
    let overdue = leader.confirmed(()).then(|_| leader.host.sleep(CLIENTS_LISTED_WITHIN));
    select(pin!(answered), pin!(overdue)).await;
    leader.confirmed(leader.decide(|state| step(state, poll))).await
}

pub async fn list_clients(leader: Rc<Leader>, mut call: ListClients, scope: Scope) -> Answer<ClientList> {
    if scope.tenant().is_some() {
        let is_seen = |state: &ControllerState, id| {
            state.volumes().get(id).is_some_and(|it| scope.sees(&it.record.info))
        };
        leader.look(|state| call.volumes.retain(|&id| is_seen(state, id)));
    }
    let list = |state: &mut ControllerState, poll| scope.clients(state.list_clients(poll, &call.volumes));
    after_client_poll(&leader, call.volumes.clone(), list).await
}

/// A gateway takes its notifications in order, so one that has answered the poll has heard the announcement. One without a
/// lease loses its session, since a renewal may revive a lease before it has brought the notifications.
pub async fn announce(leader: Rc<Leader>, volume: VolumeId) -> Outcome<Vec<String>> {
    let Some(told) = leader
        .decide(|state| state.speaks_for_cell().then(|| state.announce_volume(volume)))
        .ok_or(NotActive)?
    else {
        return leader.confirmed(Err(refusal!(VolumeChanged, "the volume has been deleted"))).await;
    };
    if told.is_empty() {
        return leader.confirmed(Ok(Vec::new())).await;
    }
    let unconfirmed = |state: &mut ControllerState, poll| {
        let silent = state.list_clients(poll, &[volume]).silent_gateways;
        state.end_if_lapsed(&told);
        let leased = told.iter().filter_map(|id| state.sessions().get(id));
        Ok(leased.map(|session| session.record.name.clone()).filter(|name| silent.contains(name)).collect())
    };
    after_client_poll(&leader, vec![volume], unconfirmed).await
}

pub async fn evict_clients(leader: Rc<Leader>, call: EvictClients) -> Answer<ClientList> {
    let poll = leader.decide(|state| state.begin_eviction(call.volumes.clone(), call.whom.clone()));
    after_answers(&leader, poll, |state, poll| state.end_eviction(poll, &call)).await
}

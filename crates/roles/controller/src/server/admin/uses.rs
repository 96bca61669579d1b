//! Lets a command that needs volumes unused wait for the goodbye of a client that has just left.

use std::pin::pin;
use std::rc::Rc;

use futures::FutureExt;
use futures::future::select;
use weir_commands::turns::Turn;
use weir_core::VolumeId;
use weir_decisions::state::ControllerState;
use weir_wire::AdminError;
use weir_wire::types::Outcome;

use crate::server::leader::Leader;

/// Takes the `step` together with a `check` of the volumes' uses that has passed, unless a later command than the one whose `turn`
/// it is has begun meanwhile.
pub async fn once_unused<T>(
    leader: &Rc<Leader>,
    turn: Option<&Turn>,
    ids: &[VolumeId],
    check: impl Fn(&ControllerState) -> Result<(), AdminError>,
    step: impl FnOnce(&mut ControllerState) -> Result<T, AdminError>,
) -> Outcome<T> {
    let before = leader.look(|state| state.infos_of(ids));
    let patience = || leader.look(|state| state.patience_for(ids).filter(|_| check(state).is_err()));
    if let Some(limit) = patience() {
        // A slow store holds up the gateways' reports too.
        let overdue = leader.confirmed(()).then(|_| leader.host.sleep(limit));
        select(pin!(leader.wake.until(|| patience().is_none())), pin!(overdue)).await;
        turn.map_or(Ok(()), Turn::check)?;
    }
    let outcome =
        leader.decide(|state| state.check_same_tenants(&before).and(check(state)).and_then(|()| step(state)));
    leader.confirmed(outcome).await
}

pub async fn check_name_unused(leader: Rc<Leader>, volume: VolumeId) -> Outcome<()> {
    let ids = leader.look(|state| state.renamed_with(volume));
    once_unused(&leader, None, &ids, |state| state.check_name_unused(volume), |_| Ok(())).await
}

//! The calls that delete volumes.

use std::collections::BTreeMap;
use std::rc::Rc;

use weir_commands::directory::{MarkForDeletion, Marking};
use weir_commands::guarded::RemoveVolumes;
use weir_commands::seen::no_longer_the_same;
use weir_commands::turns::Turn;
use weir_decisions::state::ControllerState;
use weir_wire::refusal;
use weir_wire::types::{NotActive, Outcome};

use super::uses::once_unused;
use crate::server::evictions::{hold_for_fences, once_vacated};
use crate::server::leader::Leader;

const OR_FORCE: &str = ", or give --force";

pub async fn delete_volumes(leader: Rc<Leader>, turn: Rc<Turn>, call: RemoveVolumes) -> Outcome<()> {
    match leader.look(ControllerState::check_stands_alone) {
        Ok(()) => remove_volumes(leader, turn, call).await,
        Err(refusal) => leader.confirmed(Err(refusal)).await,
    }
}

/// The check and the deletion are one step, so no use can begin between them.
pub async fn remove_volumes(leader: Rc<Leader>, turn: Rc<Turn>, call: RemoveVolumes) -> Outcome<()> {
    let find = |state: &ControllerState| {
        let with_tenant = |id| (id, state.volumes()[id].record.info.tenant.clone());
        state.find_to_remove(&call).map(|ids| BTreeMap::from_iter(ids.into_iter().map(with_tenant)))
    };
    let checked = match leader.look(find) {
        Ok(found) => found,
        Err(why) if call.deletion.force => {
            let ids = leader.look(|state| state.named_by(&call));
            return leader
                .confirmed(Err(leader.decide(|state| state.refuse_forced_deletion(&ids, why))))
                .await;
        }
        Err(refusal) => return leader.confirmed(Err(refusal)).await,
    };
    let remove = |state: &mut ControllerState| {
        // The check of the uses and that of the caller's scope hold only for what was there when they began.
        let other = find(state)?.into_iter().find(|(id, tenant)| checked.get(id) != Some(tenant));
        match other.map(|(id, _)| &state.volumes()[id].record.info) {
            Some(new) if new.is_snapshot => {
                Err(refusal!(Busy, "{} has just been taken", new.title()).volume(&new.name))
            }
            Some(other) => Err(no_longer_the_same(&other.name)),
            None => state.remove_volumes(&call),
        }
    };
    let ids = Vec::from_iter(checked.keys().copied());
    if call.deletion.force {
        return once_vacated(&leader, &turn, ids, call.purge, remove).await;
    }
    let remove_if_fenced = |state: &mut ControllerState| {
        find(state)?;
        if !call.with_snapshots {
            state.volumes().check_have_no_snapshots(&ids)?;
        }
        let is_fenced = call.purge || state.fence_for_deletion(&ids)?;
        is_fenced.then(|| remove(state)).transpose()
    };
    let attempt = async || {
        let check = |state: &ControllerState| state.check_unused(&ids, OR_FORCE);
        once_unused(&leader, Some(&turn), &ids, check, remove_if_fenced).await.map(Result::transpose)
    };
    if let Some(outcome) = attempt().await? {
        return Ok(outcome);
    }
    hold_for_fences(&leader, &ids).await;
    attempt().await?.ok_or(NotActive)
}

pub async fn mark_for_deletion(leader: Rc<Leader>, call: MarkForDeletion) -> Outcome<Marking> {
    let MarkForDeletion { permit, names } = call;
    let volumes = leader.look(|state| state.volumes().existing(&names));
    let check = |state: &ControllerState| state.check_unused(&volumes, OR_FORCE);
    once_unused(&leader, None, &volumes, check, |state| state.mark_for_deletion(&volumes, permit)).await
}

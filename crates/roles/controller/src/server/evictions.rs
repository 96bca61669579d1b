//! The calls that are carried out only once a volume's old clients are gone.
//!
//! That may take as long as a lease. So each is held for a while, and then answered as a standby would answer it, which
//! makes every caller ask again.

use std::ops::ControlFlow;
use std::rc::Rc;
use std::time::Duration;

use weir_commands::directory::{ChangeVolumes, Checked, Declined, Marking, Permit};
use weir_commands::guarded::Revisions;
use weir_commands::names::UndeleteVolume;
use weir_commands::tenants::SetTenant;
use weir_commands::turns::Turn;
use weir_core::VolumeId;
use weir_decisions::state::ControllerState;
use weir_wire::types::{NotActive, Outcome};
use weir_wire::{AdminError, refusal};

use super::leader::Leader;

const HOLD_FOR_EVICTION: Duration = Duration::from_millis(500);

pub async fn set_tenant(
    leader: Rc<Leader>,
    call: SetTenant,
    guard: Option<(VolumeId, Revisions)>,
) -> Outcome<()> {
    let outcome = change_tenant(leader.clone(), call, None, guard).await?;
    Ok(outcome.and_then(|marking| match marking {
        Marking::Done => Ok(()),
        Marking::TryAgain => leader.look(ControllerState::check_stands_alone),
    }))
}

pub async fn change_tenant(
    leader: Rc<Leader>,
    call: SetTenant,
    admitted: Option<(Permit, Checked)>,
    guard: Option<(VolumeId, Revisions)>,
) -> Outcome<Marking> {
    let (permit, checked) = admitted.unzip();
    let set = |state: &mut ControllerState| {
        if !state.permits_change_of_tenant(&call, permit) {
            return Ok(ControlFlow::Break(Marking::TryAgain));
        }
        // An earlier try may have passed the guard, and begun the change.
        if let Some((volume, revisions)) = guard.filter(|_| !state.has_or_awaits_tenant(&call)) {
            state.check_unchanged(volume, revisions)?;
        }
        checked.iter().try_for_each(|checked| state.check_admitted_tenant(&call, checked))?;
        state.set_tenant(&call)?;
        let id = state.volumes().find(&call.name)?;
        let is_pending = state.volumes().next_tenant_of(id).is_some();
        Ok(if is_pending { ControlFlow::Continue(id) } else { ControlFlow::Break(Marking::Done) })
    };
    let mut outcome = leader.decide(set);
    if let Ok(ControlFlow::Continue(id)) = outcome {
        hold_while(&leader, |state| state.volumes().next_tenant_of(id).is_some()).await;
        outcome = leader.decide(set).map_err(AdminError::in_part);
    }
    match outcome {
        Ok(ControlFlow::Continue(id)) => put_off(&leader, id).await,
        Ok(ControlFlow::Break(marking)) => leader.confirmed(Ok(marking)).await,
        Err(refusal) => leader.confirmed(Err(refusal)).await,
    }
}

pub async fn undelete_volume(leader: Rc<Leader>, call: UndeleteVolume) -> Outcome<()> {
    if let Err(refusal) = leader.look(ControllerState::check_stands_alone) {
        return leader.confirmed(Err(refusal)).await;
    }
    prepare_to_undelete(&leader, std::slice::from_ref(&call)).await;
    match leader.look(|state| state.must_wait_to_undelete(call.volume)) {
        true => put_off(&leader, call.volume).await,
        false => leader.confirmed(leader.decide(|state| state.undelete_volume(&call))).await,
    }
}

/// Takes the step that deletes these volumes and snapshots by force, once they have no clients.
pub async fn once_vacated(
    leader: &Rc<Leader>,
    turn: &Turn,
    mut ids: Vec<VolumeId>,
    purges: bool,
    delete: impl FnOnce(&mut ControllerState) -> Result<(), AdminError>,
) -> Outcome<()> {
    let mut vacate = || {
        leader.decide(|state| {
            ids.retain(|&id| state.volumes().get(id).is_some_and(|volume| volume.record.is_listed));
            let is_ready = state.vacate(&ids)? && (purges || state.fence_for_deletion(&ids)?);
            Ok((!is_ready).then(|| ids.clone()))
        })
    };
    let mut awaited = vacate();
    if let Ok(Some(ids)) = awaited {
        hold_while(leader, |state| !state.are_vacated(&ids)).await;
        turn.check()?;
        awaited = vacate();
    }
    if let Ok(Some(ids)) = awaited {
        hold_for_fences(leader, &ids).await;
        turn.check()?;
        awaited = vacate();
    }
    let outcome = match awaited {
        Ok(Some(_)) => return Err(NotActive),
        Ok(None) => leader.decide(delete),
        Err(refusal) => Err(refusal),
    };
    let refuse = |why| leader.decide(|state| state.refuse_forced_deletion(&ids, why));
    leader.confirmed(outcome.map_err(refuse)).await
}

/// A deletion or an undeletion that is not ready is left out, so that it does not hold up the directory's other changes.
pub async fn change_volumes(
    leader: Rc<Leader>,
    call: ChangeVolumes,
    purge: Vec<String>,
) -> Outcome<Declined> {
    if leader.look(|state| state.check_permit(call.permit)).is_ok() {
        let prepare = || Vec::from_iter(leader.decide(|state| state.prepare_for_directory(&call.delete)));
        let unready = prepare();
        hold_while(&leader, |state| !unready.iter().all(|&id| state.is_left_to_directory(id))).await;
        if leader.look(|state| state.check_permit(call.permit)).is_ok() {
            hold_for_fences(&leader, &prepare()).await;
        }
    }
    prepare_to_undelete(&leader, &call.undelete).await;
    hold_while(&leader, |state| call.rename.iter().any(|it| state.must_wait_to_rename(it))).await;
    leader.confirmed(leader.decide(|state| state.change_and_purge(call, &purge))).await
}

pub async fn hold_for_fences(leader: &Rc<Leader>, deleted: &[VolumeId]) {
    hold_while(leader, |state| state.awaited_for_deletion(deleted).is_some()).await
}

async fn prepare_to_undelete(leader: &Rc<Leader>, calls: &[UndeleteVolume]) {
    leader.decide(|state| calls.iter().for_each(|call| state.evict_for_undeletion(call.volume)));
    hold_while(leader, |state| calls.iter().any(|call| state.must_wait_to_undelete(call.volume))).await;
}

async fn hold_while(leader: &Rc<Leader>, is_waiting: impl Fn(&ControllerState) -> bool) {
    let _ = leader.host.timeout(HOLD_FOR_EVICTION, leader.wake.until(|| !leader.look(&is_waiting))).await;
}

/// Has the caller ask again, unless it is time to tell an operator why the call takes so long.
async fn put_off<T>(leader: &Rc<Leader>, volume: VolumeId) -> Outcome<T> {
    let why = leader.look(|state| state.overdue_eviction(volume)).ok_or(NotActive)?;
    leader.confirmed(Err(refusal!(ChangePending, "{why}"))).await
}

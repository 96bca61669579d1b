//! The calls that take and delete snapshots, and roll volumes back to them.

use std::rc::Rc;
use std::time::Duration;

use weir_commands::guarded::{CheckRollBack, Revisions};
use weir_commands::scope::Scope;
use weir_commands::snapshots::{CreateSnapshots, Creation, DeleteSnapshots, RollBack};
use weir_commands::turns::Turn;
use weir_core::VolumeId;
use weir_decisions::state::ControllerState;
use weir_wire::AdminError;
use weir_wire::types::Outcome;

use super::uses::once_unused;
use crate::server::evictions::once_vacated;
use crate::server::leader::Leader;

/// A call waits this long for its cuts. Its caller then asks again, whether they have been made or not.
const HOLD_FOR_SNAPSHOTS: Duration = Duration::from_secs(1);
/// The answer to a deletion waits this long for the heirs' reviews, so that the space is usually on its way back.
const HOLD_FOR_REVIEWS: Duration = Duration::from_millis(500);
const OR_FORCE: &str = ", or give --force";

pub async fn create_snapshots(
    leader: Rc<Leader>,
    turn: Rc<Turn>,
    call: CreateSnapshots,
    revisions: Revisions,
) -> Outcome<Creation> {
    // A command of 0.3.0 has no stamp.
    let wanted_at = turn.stamped_at().unwrap_or(leader.host.now());
    let outcome = leader.decide(|state| state.create_snapshots_if(&call, revisions, wanted_at));
    if outcome == Ok(Creation::Pending) {
        let ended = leader.wake.until(|| !leader.look(|state| state.versions().awaits_cuts(call.request)));
        let _ = leader.host.timeout(HOLD_FOR_SNAPSHOTS, ended).await;
    }
    leader.confirmed(outcome).await
}

pub async fn delete_snapshots(
    leader: Rc<Leader>,
    turn: Rc<Turn>,
    DeleteSnapshots { snapshots, force }: DeleteSnapshots,
) -> Outcome<()> {
    // A repeat must not be refused because of a hidden snapshot's owner.
    let is_listed = |id: &VolumeId| leader.look(|state| state.volumes().listed_snapshot(*id).is_some());
    let listed = Vec::from_iter(snapshots.iter().copied().filter(is_listed));
    let outcome = if force {
        once_vacated(&leader, &turn, listed, true, |state| state.delete_snapshots(&snapshots)).await?
    } else {
        let check = |state: &ControllerState| state.check_unused(&listed, OR_FORCE);
        once_unused(&leader, Some(&turn), &listed, check, |state| state.delete_snapshots(&snapshots)).await?
    };
    if outcome.is_ok() {
        let reviewed = leader.wake.until(|| leader.look(ControllerState::are_all_measured));
        let _ = leader.host.timeout(HOLD_FOR_REVIEWS, reviewed).await;
    }
    Ok(outcome)
}

pub async fn roll_back(
    leader: Rc<Leader>,
    turn: Rc<Turn>,
    call: RollBack,
    revisions: Revisions,
    keeps_size: bool,
    scope: Scope,
) -> Outcome<()> {
    let volumes = Vec::from_iter(call.targets.iter().map(|target| target.volume));
    let roll_back = |state: &mut ControllerState| {
        // A repeat finds none of them.
        let mut remaining = volumes.iter().filter(|&&id| state.volumes().get(id).is_some());
        remaining.try_for_each(|&id| state.check_unchanged(id, revisions))?;
        check_quota(state, &scope, &call)?;
        state.roll_back(&call, keeps_size)
    };
    once_unused(&leader, Some(&turn), &volumes, |state| state.check_unused(&volumes, ""), roll_back).await
}

pub async fn check_roll_back(leader: Rc<Leader>, call: CheckRollBack, scope: Scope) -> Outcome<()> {
    let (volume, rollback) = (call.target.volume, call.rollback());
    let check_uses =
        |state: &ControllerState| state.check_unused_after_detach(volume, call.leaving.as_deref());
    let check_rest = |state: &mut ControllerState| {
        state.check_unchanged(volume, Revisions::default())?;
        check_quota(state, &scope, &rollback)?;
        state.check_roll_back(&rollback).map(drop)
    };
    once_unused(&leader, None, &[volume], check_uses, check_rest).await
}

fn check_quota(state: &ControllerState, scope: &Scope, call: &RollBack) -> Result<(), AdminError> {
    scope.tenant().map_or(Ok(()), |tenant| state.check_quota_for_rollback(tenant, call))
}

//! The calls about shipments, mirrors and moves that are held until there is something to say.

use std::rc::Rc;
use std::time::Duration;

use weir_commands::admin::Fence;
use weir_commands::mirrors::{ChangeMirror, Letter, MirrorChange, Reply};
use weir_commands::moves::{MoveId, StartMove};
use weir_commands::shipments::{ClaimShipments, Order, Orders, ShipmentReport, StartBackups, StartShipment};
use weir_commands::turns::Turn;
use weir_core::compat::Gate;
use weir_decisions::state::ControllerState;
use weir_host::Instant;
use weir_wire::AdminError;
use weir_wire::types::{NotActive, Outcome};

use super::attachments::fence_after;
use super::uses::once_unused;
use crate::server::leader::Leader;

const HOLD: Duration = Duration::from_secs(1);

pub async fn start_backups(
    leader: Rc<Leader>,
    turn: Rc<Turn>,
    call: StartBackups,
) -> Outcome<Option<Vec<ShipmentReport>>> {
    ask_for_cuts(&leader, &call, turn.stamped_at().unwrap_or(leader.host.now())).await
}

async fn ask_for_cuts(
    leader: &Rc<Leader>,
    call: &StartBackups,
    wanted_at: Instant,
) -> Outcome<Option<Vec<ShipmentReport>>> {
    let unix_seconds = leader.host.unix_time().as_secs();
    let outcome = leader.decide(|state| state.start_backups(call, wanted_at, unix_seconds));
    if matches!(outcome, Ok(None)) {
        let cut = leader.wake.until(|| !leader.look(|state| state.versions().awaits_cuts(call.attempt)));
        let _ = leader.host.timeout(HOLD, cut).await;
    }
    leader.confirmed(outcome).await
}

/// An API server of the last release asks for a backup this way during an upgrade, and only once.
pub async fn start_shipment(leader: Rc<Leader>, call: StartShipment) -> Outcome<ShipmentReport> {
    let Order::BackUp(volume) = call.order else {
        return leader.confirmed(leader.decide(|state| state.start_shipment(call))).await;
    };
    let (attempt, backups) = (leader.host.random(), vec![(call.id, volume)]);
    let call = StartBackups { gate: Gate::early(), attempt, target: call.target, backups };
    loop {
        if let Some(outcome) = ask_for_cuts(&leader, &call, leader.host.now()).await?.transpose() {
            return Ok(outcome.map(|mut reports| reports.remove(0)));
        }
    }
}

pub async fn claim_shipments(leader: Rc<Leader>, call: ClaimShipments) -> Outcome<Orders> {
    let claim = || {
        leader.decide(|state| state.takes_commands().then(|| state.claim_shipments(&call))).ok_or(NotActive)
    };
    let mut orders = claim()?;
    if orders.as_ref().is_ok_and(|it| it.are_known_to(&call)) {
        let seen = leader.look(ControllerState::news_for_movers);
        let news = leader.wake.until(|| leader.look(ControllerState::news_for_movers) != seen);
        let _ = leader.host.timeout(HOLD, news).await;
        orders = claim()?;
    }
    leader.confirmed(orders).await
}

pub async fn inquire<T: 'static>(
    leader: Rc<Leader>,
    number: u64,
    ask: impl Fn(&mut ControllerState) -> Result<Option<T>, AdminError>,
) -> Outcome<Option<T>> {
    let inquire = || leader.decide(|state| state.takes_commands().then(|| ask(state))).ok_or(NotActive);
    let mut finding = inquire()?;
    if matches!(finding, Ok(None)) {
        let found = leader.wake.until(|| leader.look(|state| state.has_finding(number)));
        let _ = leader.host.timeout(HOLD, found).await;
        finding = inquire()?;
    }
    leader.confirmed(finding).await
}

pub async fn answer_letter(leader: Rc<Leader>, letter: Letter) -> Outcome<Reply> {
    let answer = || {
        let is_sure = |state: &mut ControllerState| state.takes_commands() && state.knows_all_names();
        leader.decide(|state| is_sure(state).then(|| state.answer_letter(&letter))).ok_or(NotActive)
    };
    let mut reply = answer()?;
    if reply.as_ref().is_ok_and(|it| it.is_cutting) {
        let cut = leader.wake.until(|| !leader.look(|state| state.is_cutting_for(letter.mirror)));
        let _ = leader.host.timeout(HOLD, cut).await;
        reply = answer()?;
    }
    leader.confirmed(reply).await
}

/// A wish is not taken up again after the wait, since a later command may have come meanwhile.
pub async fn change_mirror(leader: Rc<Leader>, call: ChangeMirror) -> Outcome<bool> {
    let outcome = leader.confirmed(leader.decide(|state| state.change_mirror(&call))).await?;
    if outcome == Ok(false) {
        let settled = leader.wake.until(|| !leader.look(|state| state.is_pending_at(call.mirror)));
        let _ = leader.host.timeout(HOLD, settled).await;
    } else if outcome.is_ok() && call.change == MirrorChange::Demote {
        for volume in leader.look(|state| state.heads_of_mirror(call.mirror)) {
            if fence_after(leader.clone(), volume, Ok(())).await? != Ok(Fence::Complete) {
                return Ok(Ok(false));
            }
        }
    }
    Ok(outcome)
}

pub async fn start_move(leader: Rc<Leader>, call: StartMove) -> Outcome<MoveId> {
    let ids = leader.look(|state| state.to_be_vacated_for(&call));
    let check = |state: &ControllerState| state.check_has_no_client_to_move(&ids);
    once_unused(&leader, None, &ids, check, |state| state.start_move(call)).await
}

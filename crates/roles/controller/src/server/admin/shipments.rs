//! The two calls about shipments that are held until there is something to say.

use std::rc::Rc;
use std::time::Duration;

use weir_commands::shipments::{ClaimShipments, Finding, Orders};
use weir_decisions::state::ControllerState;
use weir_wire::AdminError;
use weir_wire::types::{NotActive, Outcome};

use crate::server::leader::Leader;

const HOLD: Duration = Duration::from_secs(1);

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

pub async fn inquire(
    leader: Rc<Leader>,
    number: u64,
    ask: impl Fn(&mut ControllerState) -> Result<Option<Finding>, AdminError>,
) -> Outcome<Option<Finding>> {
    let inquire = || leader.decide(|state| state.takes_commands().then(|| ask(state))).ok_or(NotActive);
    let mut finding = inquire()?;
    if matches!(finding, Ok(None)) {
        let found = leader.wake.until(|| leader.look(|state| state.has_finding(number)));
        let _ = leader.host.timeout(HOLD, found).await;
        finding = inquire()?;
    }
    leader.confirmed(finding).await
}

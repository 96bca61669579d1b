//! Being in a cell for as long as there is a reason to.
//!
//! To leave is to give back every volume and let the session run out, so it ends as any session may. The [`CellClient`]
//! guards, with the newest stamp that we have seen: a store that is rolled back in our absence is still refused.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all, select};
use weir_wire::control::WantsGateway;

use super::keep_lease;
use super::renewal::end_session;
use crate::Gateway;
use crate::cell::CellClient;
use crate::read::rewarm;

/// Longer than a guest takes to restart.
const LINGER: Duration = Duration::from_secs(120);
const LOOK_EVERY: Duration = Duration::from_secs(10);
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

/// The gateway is in the cell for as long as this is held, and for a while after.
pub struct SessionGuard {
    pub cell: Rc<CellClient>,
}

impl SessionGuard {
    pub(super) fn begin(gateway: &Rc<Gateway>, cell: Rc<CellClient>) -> Self {
        let membership = &cell.membership;
        membership.guards.update(|guards| guards + 1);
        if !membership.is_joined.replace(true) {
            let duties = gateway.shared.host.spawn_scoped(run_session(gateway.clone(), cell.clone()));
            membership.duties.replace(Some(duties));
        }
        Self { cell }
    }
}

impl Drop for SessionGuard {
    fn drop(&mut self) {
        self.cell.membership.guards.update(|guards| guards - 1);
        self.cell.membership.last_guard_dropped.set(self.cell.latency.read_clock());
    }
}

async fn run_session(gateway: Rc<Gateway>, cell: Rc<CellClient>) {
    let duties = join(keep_lease(gateway.clone(), cell.clone()), keep_warm(gateway.clone(), cell.clone()));
    select(pin!(duties), pin!(close_when_idle(&gateway, &cell))).await;
    tracing::info!("leaving a cell in which this gateway has nothing to do");
    end_session(&gateway, &cell);
    cell.nodes.dismiss();
    cell.membership.is_joined.set(false);
}

/// Brings the hot blocks of each node that goes down back to flash elsewhere.
async fn keep_warm(gateway: Rc<Gateway>, cell: Rc<CellClient>) {
    loop {
        let down = cell.nodes.next_newly_down().await;
        if !down.is_empty() {
            let readers = gateway.routes.owned_within(&cell).into_iter().map(|volume| volume.reader.clone());
            gateway.shared.host.spawn(rewarm(readers.collect(), down));
        }
    }
}

/// Returns at an instant when we own nothing in the cell, and nobody here wants anything of it.
async fn close_when_idle(gateway: &Gateway, cell: &Rc<CellClient>) {
    let host = &gateway.shared.host;
    loop {
        host.sleep(LOOK_EVERY).await;
        let linger =
            if is_needless(gateway, cell, Duration::ZERO) && host.nudge() { Duration::ZERO } else { LINGER };
        if !is_needless(gateway, cell, linger) {
            continue;
        }
        let is_wanted =
            cell.controllers.try_each(&WantsGateway { besides: cell.session() }, ANSWER_WITHIN).await;
        if matches!(is_wanted, Ok(false)) && is_needless(gateway, cell, linger) {
            join_all(gateway.routes.within(cell).iter().map(|route| route.give_back())).await;
            if is_needless(gateway, cell, linger) && gateway.routes.owned_within(cell).is_empty() {
                return;
            }
        }
    }
}

/// A gateway that is in no cell would be missing from status, and count as unhealthy.
fn is_needless(gateway: &Gateway, cell: &Rc<CellClient>, linger: Duration) -> bool {
    let is_alternative =
        |other: &Rc<CellClient>| !Rc::ptr_eq(other, cell) && other.leased_session().is_some();
    cell.membership.guards.get() == 0
        && gateway.shared.host.now() - cell.membership.last_guard_dropped.get() >= linger
        && gateway.locator.cells().iter().any(is_alternative)
        && gateway.routes.owned_within(cell).iter().all(|volume| volume.has_been_idle_for(linger))
}

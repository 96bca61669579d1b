//! Being in a cell for as long as there is a reason to.
//!
//! To leave is to give back every volume and let the session run out, so it ends as any session may. The [`Cell`]
//! stays, with the newest stamp that we have seen: a store that is rolled back in our absence is still refused.

use std::cell::{self, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all, select};
use weir_host::{Instant, Task};
use weir_wire::control::WantsGateway;

use super::{Cell, keep_lease};
use crate::Gateway;
use crate::read::keep_warm;

/// Longer than a guest takes to restart.
const LINGER: Duration = Duration::from_secs(120);
const LOOK_EVERY: Duration = Duration::from_secs(10);
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Membership {
    is_joined: cell::Cell<bool>,
    duties: RefCell<Option<Task>>,
    stays: cell::Cell<usize>,
    last_stay_ended: cell::Cell<Instant>,
}

/// The gateway is in the cell for as long as this is held, and for a while after.
pub struct Stay {
    pub cell: Rc<Cell>,
}

impl Stay {
    pub(super) fn begin(gateway: &Rc<Gateway>, cell: Rc<Cell>) -> Self {
        let membership = &cell.membership;
        membership.stays.update(|stays| stays + 1);
        if !membership.is_joined.replace(true) {
            let duties = gateway.shared.host.spawn_scoped(attend(gateway.clone(), cell.clone()));
            membership.duties.replace(Some(duties));
        }
        Self { cell }
    }
}

impl Drop for Stay {
    fn drop(&mut self) {
        self.cell.membership.stays.update(|stays| stays - 1);
        self.cell.membership.last_stay_ended.set(self.cell.meter.read_clock());
    }
}

impl Cell {
    pub fn is_joined(&self) -> bool {
        self.membership.is_joined.get()
    }

    /// The gateway is stopping.
    pub(super) fn stop_duties(&self) {
        self.membership.duties.take();
    }
}

async fn attend(gateway: Rc<Gateway>, cell: Rc<Cell>) {
    let duties = join(keep_lease(gateway.clone(), cell.clone()), keep_warm(gateway.clone(), cell.clone()));
    select(pin!(duties), pin!(wind_up(&gateway, &cell))).await;
    tracing::info!("leaving a cell in which this gateway has nothing to do");
    cell.note_session_ended(&gateway);
    cell.nodes.dismiss();
    cell.membership.is_joined.set(false);
}

/// Returns at an instant when we own nothing in the cell, and nobody here wants anything of it.
async fn wind_up(gateway: &Gateway, cell: &Rc<Cell>) {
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
fn is_needless(gateway: &Gateway, cell: &Rc<Cell>, linger: Duration) -> bool {
    let is_alternative = |other: &Rc<Cell>| !Rc::ptr_eq(other, cell) && other.leased_session().is_some();
    cell.membership.stays.get() == 0
        && gateway.shared.host.now() - cell.membership.last_stay_ended.get() >= linger
        && gateway.atlas.cells().iter().any(is_alternative)
        && gateway.routes.owned_within(cell).iter().all(|volume| volume.has_been_idle_for(linger))
}

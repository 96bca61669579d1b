//! Admits a client whose handshake has chosen a volume, and takes its queues to that volume's thread.

use std::net::IpAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use weir_core::Identity;
use weir_engine::budget::{CellBudgets, InboxRoom, SharedBudget};
use weir_host::Instant;
use weir_host::net::Stream;
use weir_wire::forward::Payment;
use weir_wire::types::writers::ConnectionId;

use super::tenure::Tenure;
use super::{Join, Session};
use crate::changes::Base;
use crate::discovery::{Conduct, SessionGuard, Use};
use crate::front::Front;
use crate::front::exports::{self, Destination, Export};
use crate::front::quota::Permit;
use crate::route::Opened;

const LOOK_FOR_HANG_UP_EVERY: Duration = Duration::from_secs(1);

/// What a client has been granted. It holds for its session on every thread.
#[derive(Clone)]
pub struct Admission {
    pub(super) id: ConnectionId,
    /// A session cannot write without this.
    pub(super) opened: Option<Opened>,
    pub(super) needs_attachment: bool,
    pub(super) is_background: bool,
    /// What its NBD requests owe the volume's caps.
    pub payment: Payment,
    pub identity: Option<Identity>,
    pub origin: Option<IpAddr>,
    pub opened_at: Instant,
    /// The snapshots that the client compares its own with.
    pub bases: Vec<Base>,
    pub principal_budget: Arc<SharedBudget>,
    pub gateway_budget: Arc<SharedBudget>,
    pub cell_budgets: CellBudgets,
    pub inbox_room: Arc<InboxRoom>,
    /// There is one for the volume and one for each base.
    pub(super) conduct: Vec<Arc<Conduct>>,
    /// The session has [ended](Admitted::ended) once every copy of this has been dropped.
    _is_open: Arc<oneshot::Sender<()>>,
}

/// The main thread's handle to a session. It counts the client against its quota, and keeps the gateway in its cell, so it
/// must be kept until the session has [ended](Self::ended).
pub struct Admitted {
    id: ConnectionId,
    destination: Destination,
    /// This goes with the first queue.
    admission: Option<Admission>,
    ended: oneshot::Receiver<()>,
    uses: Vec<Use>,
    _tenure: Option<Rc<Tenure>>,
    _held: Vec<(SessionGuard, Permit)>,
}

/// Admits the client that has opened `export` over `stream`, unless it goes or is evicted first. The first queue must be
/// added before anything else is awaited, since no eviction would find the client in between.
pub async fn admit(
    front: &Front,
    mut export: Export,
    mut bases: Vec<Export>,
    stream: &dyn Stream,
) -> Option<Admitted> {
    for opened in bases.iter_mut().chain([&mut export]) {
        let mut recorded = Box::pin(async {
            opened.find_session().await;
            opened.begin_use(stream.origin());
            opened.usage.iter().for_each(|usage| usage.conduct.note_let_in());
            opened.is_recorded().await
        });
        let is_recorded = loop {
            match front.host.timeout(LOOK_FOR_HANG_UP_EVERY, &mut recorded).await {
                Ok(is_recorded) => break is_recorded,
                Err(_) if stream.peer_has_closed() => return None,
                Err(_) => {}
            }
        };
        if !is_recorded {
            return None;
        }
    }
    let uses = Vec::from_iter(bases.iter_mut().chain([&mut export]).filter_map(|it| it.usage.take()));
    if bases.iter().chain([&export]).any(Export::is_evicted) {
        tracing::warn!(volume = export.info.name, "an operator has evicted a client that was connecting");
        uses.iter().for_each(|it| it.conduct.note_final());
        return None;
    }
    let (id, destination, (is_open, ended)) = (export.connection, export.destination(), oneshot::channel());
    let cell_budgets = CellBudgets::new(&export.quota.budget, &front.budget, export.info.id.cell);
    let admission = Admission {
        id,
        opened: export.opened,
        needs_attachment: export.needs_attachment,
        is_background: export.is_background,
        payment: if export.is_for_mover(stream.peer()) { Payment::Made } else { Payment::Due },
        identity: stream.peer().cloned(),
        origin: stream.origin(),
        opened_at: export.opened_at,
        bases: bases.iter().map(|base| exports::read_as_base(front, base, &export)).collect(),
        principal_budget: export.quota.budget.clone(),
        gateway_budget: front.budget.clone(),
        cell_budgets: cell_budgets.clone(),
        inbox_room: Arc::new(InboxRoom::new(export.quota.budget.clone(), front.budget.clone(), cell_budgets)),
        conduct: uses.iter().map(|it| it.conduct.clone()).collect(),
        _is_open: Arc::new(is_open),
    };
    let _tenure = front.tenures.watch(&front.locator, &export);
    let _held = bases.into_iter().chain([export]).map(|opened| (opened.guard, opened.quota)).collect();
    Some(Admitted { id, destination, admission: Some(admission), ended, uses, _tenure, _held })
}

impl Admitted {
    /// Has the volume's thread run `join`. It is dropped instead if the session is over.
    pub fn add_queue(&mut self, front: &Front, join: Join) {
        let (admission, fencing_token) = (self.admission.take(), self.id.fencing_token);
        self.destination.with_route(front, move |route| match admission {
            Some(admission) => join(Session::open(route, admission)),
            None => Session::find(&route, fencing_token).map_or((), join),
        });
    }

    pub fn note_goodbye(&mut self) {
        self.uses.drain(..).for_each(|it| it.conduct.note_final());
    }

    pub async fn ended(&mut self) {
        let _ = (&mut self.ended).await;
    }
}

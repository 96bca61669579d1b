//! Keeps the gateway in a cell for as long as it has work there.
//!
//! To leave is to give back every volume and let the session run out, so it ends as any session may, only sooner. The
//! [`Membership`] stays, with the newest metadata version that we have seen: a store that is rolled back in our
//! absence is still refused.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use weir_core::compat::{Added, Gate};
use weir_core::{CellId, Roster, SessionId, VolumeId};
use weir_engine::cell::{ControllerProxy, Lease, SharedCell};
use weir_host::{Host, Instant, Signal, Task};
use weir_wire::Controllers;
use weir_wire::control::{
    FindEndedAttachments, Leave, ListSnapshotNames, LookedUp, Lookup, NodeView, WantsGateway,
};
use weir_wire::types::LEASE;
use weir_wire::types::writers::AttachmentId;

use super::CellLocator;
use super::renewal::keep_lease;
use super::uses::UseReports;
use crate::dispatch::Dispatcher;
use crate::shard::{CellState, Shard};

/// The gateway stays in an idle cell for this long, which is longer than a guest takes to restart.
const LINGER: Duration = Duration::from_secs(120);
const LOOK_EVERY: Duration = Duration::from_secs(10);
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

/// The gateway's one session in a cell, and who needs it.
pub struct Membership {
    pub(super) host: Host,
    pub(super) dispatcher: Rc<Dispatcher>,
    pub shared: Arc<SharedCell>,
    pub(super) controllers: Rc<Controllers>,
    pub uses: Rc<UseReports>,
    /// How many gateways the cell had at the last renewal.
    pub(super) gateways: Cell<u32>,
    state: RefCell<CellState>,
    /// The recorders, as the last renewal has them.
    /// Each roster that a renewal has named lately, and when one last did.
    recorders: RefCell<Vec<(Roster<String>, Instant)>>,
    /// Whether the controller has refused this gateway since its state last changed.
    is_refused: Cell<bool>,
    state_changed: Signal,
    is_joined: Cell<bool>,
    session_task: RefCell<Option<Task>>,
    guards: Cell<usize>,
    last_guard_dropped: Cell<Instant>,
}

impl Membership {
    pub(super) fn new(
        host: &Host,
        gateway: &str,
        dispatcher: Rc<Dispatcher>,
        id: CellId,
        addresses: &[String],
    ) -> Self {
        let controllers = Rc::new(Controllers::new(host, addresses));
        let shared = Arc::new(SharedCell::new(id, ControllerProxy(host.share(controllers.clone()))));
        let state = CellState {
            shared: shared.clone(),
            lease: None,
            settings_and_space: None,
            nodes: None,
            nodes_as_of: Default::default(),
            gaps: 0,
        };
        dispatcher.update_cell(&state);
        Self {
            host: host.clone(),
            dispatcher,
            shared,
            uses: UseReports::new(host, gateway, controllers.clone()),
            controllers,
            gateways: Cell::default(),
            state: state.into(),
            recorders: RefCell::default(),
            is_refused: Cell::default(),
            state_changed: Signal::default(),
            is_joined: Cell::default(),
            session_task: RefCell::default(),
            guards: Cell::default(),
            last_guard_dropped: Cell::default(),
        }
    }

    /// Looks a volume up, and returns it with the one session under which its client may be served. That session is
    /// older than the lookup, so the controller asks it about the client, or ends it, before it relies on there being none.
    ///
    /// There is no session while the controller refuses this gateway. The lookup must then be repeated once there is.
    pub async fn look_up(&self, lookup: &Lookup) -> Option<(Option<SessionId>, LookedUp)> {
        loop {
            let (session, asked_at) = (self.session(), self.host.now());
            // No controller answers under a session that it does not know.
            let (call, has_ended) =
                (self.under(session, lookup), || session.is_some() && self.session() != session);
            let volume =
                match select(pin!(self.controllers.call(&call)), pin!(self.state_changed.until(has_ended)))
                    .await
                {
                    Either::Left((volume, _)) => volume?,
                    Either::Right(_) => continue,
                };
            if let Some((session, &version)) = session.zip(volume.unsaved_version.get()) {
                self.shared.unsaved_grants().add(session, version);
                let is_named = || !self.shared.unsaved_grants().awaits_renewal(session, version);
                self.state_changed.until(|| self.session() != Some(session) || is_named()).await;
            }
            self.state_changed.until(|| self.session().is_some() || self.is_refused.get()).await;
            if self.session() == session {
                // A client now depends on the session's store. But one without nodes is empty, and must not be kept to.
                let has_nodes = self.state.borrow().nodes.as_ref().is_some_and(|nodes| !nodes.is_empty());
                if let Some(store) = self.shared.store().filter(|_| session.is_some() && has_nodes) {
                    self.controllers.keep_to_cell_of(store);
                }
                self.dispatcher.show_record(&volume.info, asked_at);
                return Some((session, volume));
            }
        }
    }

    fn under(&self, session: Option<SessionId>, lookup: &Lookup) -> Lookup {
        let will_report = self.uses.gate().map(|gate| Added::new(gate, ())).unwrap_or_default();
        Lookup { session: session.map(Added::always).unwrap_or_default(), will_report, ..lookup.clone() }
    }

    pub async fn until_in_session(&self) {
        self.state_changed.until(|| self.session().is_some()).await;
    }

    pub(super) fn note_refusal(&self) {
        self.is_refused.set(true);
        self.state_changed.raise();
    }

    /// Returns the full names of a volume's snapshots, oldest first.
    pub async fn snapshot_names(&self, volume: &str) -> Vec<String> {
        self.controllers.call(&ListSnapshotNames { volume: volume.into() }).await
    }

    /// Returns those of the attachments that have ended. It is none if the cell cannot say just now.
    pub async fn ended_among(&self, among: Vec<(VolumeId, AttachmentId)>) -> Vec<AttachmentId> {
        if self.cluster_version().is_none() {
            return Vec::new();
        }
        self.controllers
            .try_each(&FindEndedAttachments { gate: Gate::ALWAYS, among }, ANSWER_WITHIN)
            .await
            .unwrap_or_default()
    }

    /// Changes the gateway's state in the cell, and tells every shard.
    pub(super) fn update(&self, change: impl FnOnce(&mut CellState)) {
        change(&mut self.state.borrow_mut());
        self.dispatcher.update_cell(&self.state.borrow());
        self.cluster_version().into_iter().for_each(|version| self.uses.note_version(version));
        self.is_refused.set(false);
        self.state_changed.raise();
    }

    pub fn cluster_version(&self) -> Option<weir_core::compat::ClusterVersion> {
        self.state.borrow().settings_and_space.map(|(settings, _)| settings.cluster_version)
    }

    /// A controller that refuses this gateway still does so.
    pub(super) fn extend_lease(&self, session: SessionId, end: Instant) {
        if let Some(lease) = self.lease().filter(|lease| lease.session == session) {
            self.state.borrow_mut().lease = Some(lease.extended(end));
            self.dispatcher.update_cell(&self.state.borrow());
        }
    }

    pub(super) fn nodes(&self) -> Option<Arc<[NodeView]>> {
        self.state.borrow().nodes.clone()
    }

    /// Returns the rosters under which the recorders may extend the lease. Just after a change they may still go by an earlier one.
    pub(super) fn recorders(&self) -> Option<(Gate<10>, Vec<Roster<String>>)> {
        let rosters = self.recorders.borrow().iter().map(|(roster, _)| roster.clone()).collect();
        self.cluster_version().map(|_| (Gate::ALWAYS, rosters))
    }

    pub(super) fn set_recorders(&self, roster: Option<Roster<String>>) {
        let (now, mut rosters) = (self.host.now(), self.recorders.borrow_mut());
        // The leader could not recall a lease from the recorders that have been given up.
        let keeps_former = roster.as_ref().is_none_or(Roster::recalls_every_lease);
        rosters.retain(|(known, named_at)| {
            keeps_former && Some(known) != roster.as_ref() && now - *named_at < LEASE
        });
        rosters.extend(roster.map(|roster| (roster, now)));
    }

    pub(super) fn lease(&self) -> Option<Lease> {
        self.state.borrow().lease
    }

    /// Returns the session that has not ended as far as we know, though its lease may have run out.
    pub(super) fn session(&self) -> Option<SessionId> {
        self.lease().map(|lease| lease.session)
    }

    pub fn has_lease(&self) -> bool {
        self.lease().is_some_and(|lease| lease.holds_at(self.host.now()))
    }

    pub(super) fn is_joined(&self) -> bool {
        self.is_joined.get()
    }

    /// Returns what to tell the controller once nothing is served under the present session any more. A session that just
    /// fell silent would hold up deletions until its lease had run out.
    pub fn farewell(&self) -> impl Future<Output = ()> + use<> {
        let (controllers, uses) = (self.controllers.clone(), self.uses.clone());
        let call = self.session().map(|session| Leave { gate: Gate::ALWAYS, session });
        async move {
            if let Some(call) = call {
                let _unless_unreachable = controllers.try_each(&call, ANSWER_WITHIN).await;
            }
            uses.until_all_are_sent().await;
        }
    }

    /// Stops renewing the lease, because the gateway is stopping.
    pub(super) fn stop_renewing(&self) {
        self.session_task.take();
    }
}

/// The gateway is in the cell for as long as this is held, and for a while after.
pub struct SessionGuard {
    pub cell: Rc<Membership>,
}

impl SessionGuard {
    pub(super) fn begin(locator: &Rc<CellLocator>, cell: Rc<Membership>) -> Self {
        cell.guards.update(|guards| guards + 1);
        if !cell.is_joined.replace(true) {
            cell.session_task
                .replace(Some(cell.host.spawn_scoped(run_session(locator.clone(), cell.clone()))));
        }
        Self { cell }
    }
}

impl Drop for SessionGuard {
    fn drop(&mut self) {
        self.cell.guards.update(|guards| guards - 1);
        self.cell.last_guard_dropped.set(self.cell.host.now());
    }
}

async fn run_session(locator: Rc<CellLocator>, cell: Rc<Membership>) {
    select(pin!(keep_lease(&locator.config, &cell)), pin!(close_when_idle(&locator, &cell))).await;
    tracing::info!("leaving a cell in which this gateway has nothing to do");
    let (farewell, dispatcher) = (cell.farewell(), cell.dispatcher.clone());
    cell.update(|state| (state.lease, state.nodes) = (None, None));
    cell.is_joined.set(false);
    cell.host.spawn(async move {
        // Once a shard has answered, it knows that the session is over.
        dispatcher.call_all(async |_| ()).await;
        farewell.await;
    });
}

/// Returns when the shards have given back all that they owned in the cell, and nobody here wants anything of it.
async fn close_when_idle(locator: &CellLocator, cell: &Rc<Membership>) {
    let (host, id) = (&cell.host, cell.shared.id);
    let is_needless = async |linger| {
        let is_idle = async move |shard: Rc<Shard>| shard.has_been_idle_in(id, linger);
        is_unwanted(locator, cell, linger)
            && !cell.dispatcher.call_all(is_idle).await.contains(&false)
            && is_unwanted(locator, cell, linger)
    };
    loop {
        host.sleep(LOOK_EVERY).await;
        let linger =
            if is_needless(Duration::ZERO).await && host.buggify() { Duration::ZERO } else { LINGER };
        if !is_needless(linger).await {
            continue;
        }
        let is_wanted =
            cell.controllers.try_each(&WantsGateway { besides: cell.session() }, ANSWER_WITHIN).await;
        if matches!(is_wanted, Ok(false)) && is_needless(linger).await {
            let own_nothing =
                cell.dispatcher.call_all(async move |shard| shard.give_back_all(id).await).await;
            if !own_nothing.contains(&false) && is_needless(linger).await {
                return;
            }
        }
    }
}

/// A gateway that is in no cell would be missing from status, and count as unhealthy.
fn is_unwanted(locator: &CellLocator, cell: &Rc<Membership>, linger: Duration) -> bool {
    cell.guards.get() == 0
        && cell.host.now() - cell.last_guard_dropped.get() >= linger
        && locator.cells().iter().any(|other| !Rc::ptr_eq(other, cell) && other.has_lease())
        && !cell.dispatcher.is_moving_volumes()
}

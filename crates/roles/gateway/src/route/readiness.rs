//! Gets a resting connection its [permit](super::permit) ahead of its next write, which may find no controller.
//!
//! A client does not say whether it means to write, and a claim shuts out every other connection that is open. So the
//! controller makes such a claim only if it shuts out nobody.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use weir_core::compat::Gate;
use weir_core::{Epoch, FencingToken};
use weir_host::{Backoff, Instant};
use weir_wire::control::ClaimAhead;
use weir_wire::types::writers::ConnectionId;

use super::Route;
use super::permit::{Openings, WritePermit};

/// Most clients write sooner, or leave. A connection in the way may end at any time, and nobody need tell us.
const BETWEEN_CLAIMS_AHEAD: Backoff =
    Backoff { first: Duration::from_secs(2), longest: Duration::from_secs(16) };

#[derive(Default)]
pub(super) struct Readiness {
    /// The connections that have been opened for writing, and whether each has sent a write.
    writable: RefCell<BTreeMap<FencingToken, (ConnectionId, bool)>>,
    need: RefCell<Need>,
    tries: Cell<u32>,
    waits_since: Cell<Instant>,
    is_asking: Cell<bool>,
}

/// Who lacks a permit, and on what terms. The pauses begin anew when this changes.
#[derive(Default, PartialEq)]
struct Need(Vec<ConnectionId>, Option<Epoch>, Openings);

impl Readiness {
    pub fn note(&self, id: ConnectionId, has_written: bool) {
        self.writable.borrow_mut().insert(id.fencing_token, (id, has_written));
    }

    /// Returns whether the connection had sent a write.
    pub fn forget(&self, fencing_token: FencingToken) -> bool {
        self.writable.borrow_mut().remove(&fencing_token).is_some_and(|(_, has_written)| has_written)
    }

    pub fn has_written(&self, fencing_token: FencingToken) -> bool {
        self.writable.borrow().get(&fencing_token).is_some_and(|&(_, has_written)| has_written)
    }

    pub fn writers(&self) -> Vec<ConnectionId> {
        self.writable.borrow().values().filter_map(|&(id, has_written)| has_written.then_some(id)).collect()
    }

    /// Those of the `writers` that have come here from another thread have written there.
    pub fn inherit(&self, writers: &[ConnectionId]) {
        self.writable
            .borrow_mut()
            .values_mut()
            .for_each(|(id, has_written)| *has_written |= writers.contains(id));
    }
}

impl Route {
    /// This is called a few times a second.
    pub fn keep_writers_ready(self: &Rc<Self>) {
        let (Readiness { need, tries, waits_since, is_asking, .. }, now) = (&self.readiness, self.host.now());
        let present = Need(self.unready_writers(), self.writable_epoch(), self.permits.all_openings());
        if *need.borrow() != present {
            need.replace(present);
            tries.set(0);
            waits_since.set(now);
        } else if !present.0.is_empty()
            && now - waits_since.get() >= BETWEEN_CLAIMS_AHEAD.after(tries.get())
            && self.cell.is_controller_prompt()
            && !is_asking.replace(true)
        {
            tries.update(|tries| tries.saturating_add(1));
            waits_since.set(now);
            let route = self.clone();
            self.host.spawn(async move {
                route.make_writers_ready().await;
                route.readiness.is_asking.set(false);
            });
        }
    }

    pub(super) async fn make_writers_ready(&self) {
        for writer in self.unready_writers() {
            self.claim_ahead(writer).await;
        }
    }

    /// Of the connections that compete for one permit, the writer is the newest that has written, or else the only one.
    fn unready_writers(&self) -> Vec<ConnectionId> {
        let mut rivals = BTreeMap::<_, Vec<_>>::new();
        for &(id, has_written) in self.readiness.writable.borrow().values() {
            if !self.info.shared || id.attachment.is_some() {
                rivals.entry(self.sharer_of(id)).or_default().push((id, has_written));
            }
        }
        let writers = rivals.values().filter_map(|all| all.iter().rfind(|it| it.1 || all.len() == 1));
        writers.map(|it| it.0).filter(|&id| self.permit_of(id, self.permits.openings()).is_none()).collect()
    }

    /// A write must not wait for this, so the lock for claims is not held while it asks. Its answer counts only if no
    /// claim has been made meanwhile.
    async fn claim_ahead(&self, writer: ConnectionId) -> Option<()> {
        let token = writer.fencing_token;
        let client = self.clients.borrow().iter().find(|client| client.fencing_token() == token)?.clone();
        let terms = async || {
            let _claiming = self.claiming.lock().await;
            let is_there = !client.has_hung_up() && client.fencing_token() == token && !self.is_shut.get();
            let terms = (self.cell.leased_session()?, self.writable_epoch()?, self.claims_of_writers.get());
            is_there.then_some(terms)
        };
        let before @ (session, epoch, _) = terms().await?;
        let claimed_after = self.permits.all_openings();
        let call = ClaimAhead {
            gate: Gate::early(),
            session,
            volume: self.info.id,
            epoch,
            writer,
            has_written: self.readiness.has_written(token),
            host_nqn: client.nvme_host().and_then(|host| host.nqn.clone()),
            seen: self.cell.seen(),
        };
        if self.cell.controllers.call_if_known(call).await? && terms().await? == before {
            let permit = WritePermit::new(client.clone(), epoch, session, claimed_after);
            self.permits.replace(self.sharer_of(writer), Some(permit));
        }
        Some(())
    }
}

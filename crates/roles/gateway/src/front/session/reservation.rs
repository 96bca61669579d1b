//! One request's part of the budgets of its session, its principal and the gateway.

use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, pending, select};
use weir_engine::budget::{SharedBudget, SpareRoom, UNRESERVED_REPLY_BYTES};

use super::{Peer, Queue, Session};
use crate::route::Client;

/// How long a client may take over one write or reply while others lack the room that it holds.
const TIMEOUT_WHEN_SHORT: Duration = Duration::from_secs(15);

/// Room in the budgets for one request. It is given back when this is dropped.
pub struct Reservation {
    pub session: Rc<Session>,
    bytes: u64,
    /// This takes the place of its part of the shared budgets.
    spare: Option<SpareRoom>,
}

impl Session {
    fn has_own_room(&self, bytes: u64) -> bool {
        self.peer.budget.admits(bytes, || self.volume.route().limits.is_capped())
    }

    /// Whether a read may leave the line for spare room. Where it is only the connection's own budget that is full, small reads
    /// would keep a large one waiting for good.
    fn may_overtake(&self, bytes: u64) -> bool {
        let [principal, all] = shared_budgets(&self.peer);
        self.has_own_room(bytes) && all.is_short_for(principal)
    }

    fn gateway_has_room(&self, bytes: u64) -> bool {
        let [principal, all] = shared_budgets(&self.peer);
        all.admits_from(principal, &self.peer.admission.cell_budgets, &self.peer.budget, bytes)
    }
}

impl Reservation {
    pub fn at_once(session: &Rc<Session>, bytes: u64) -> Option<Self> {
        (session.peer.line_for_room.is_empty()
            && session.has_own_room(bytes)
            && session.gateway_has_room(bytes))
        .then(|| Self::take(session, bytes))
    }

    /// Does the same for a read, which goes on although writes have filled the shared budgets.
    pub fn at_once_to_read(session: &Rc<Session>, bytes: u64) -> Option<Self> {
        Self::at_once(session, bytes).or_else(|| {
            (session.may_overtake(bytes) && SpareRoom::is_free(shared_budgets(&session.peer), bytes))
                .then(|| Self::take_spare(session, bytes))
        })
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Waits for room, or until the session is disconnected. A queue that is not read does not come to its end, so it
    /// must look for a `hang_up` meanwhile.
    pub async fn wait_for(
        session: &Rc<Session>,
        bytes: u64,
        is_read: bool,
        hang_up: impl Future<Output = ()>,
    ) -> Self {
        let (peer, [principal, all]) = (&session.peer, shared_budgets(&session.peer));
        let waits_for_itself =
            || principal.has_used_its_share() && !peer.admission.cell_budgets.is_used_lightly();
        let gateway_has_room = || session.gateway_has_room(bytes) || peer.is_disconnected();
        let room = async {
            peer.budget.eased.until(|| session.has_own_room(bytes) || peer.is_disconnected()).await;
            // A principal that is waiting for itself is not woken by every request of the others.
            while !gateway_has_room() {
                let is_own_fault = waits_for_itself();
                let eased = if is_own_fault { &principal.eased } else { &all.eased };
                eased.until(|| gateway_has_room() || waits_for_itself() != is_own_fault).await;
            }
        };
        let spare_room = async {
            if !is_read {
                return pending().await;
            }
            let is_free = || SpareRoom::is_free([principal, all], bytes);
            let may_go = || session.may_overtake(bytes) && is_free();
            while !may_go() {
                peer.budget.eased.until(|| session.has_own_room(bytes)).await;
                all.eased.until(|| may_go() || !session.has_own_room(bytes)).await;
            }
        };
        let (room, spare_room) = (pin!(peer.line_for_room.go_through(room)), pin!(spare_room));
        match select(select(room, spare_room), pin!(hang_up)).await {
            Either::Left((Either::Left(_), _)) => {}
            Either::Left((Either::Right(_), _)) => return Self::take_spare(session, bytes),
            Either::Right(_) => peer.disconnect(),
        }
        Self::take(session, bytes)
    }

    fn take_spare(session: &Rc<Session>, bytes: u64) -> Self {
        session.peer.budget.take(bytes);
        let spare = Some(SpareRoom::take(shared_budgets(&session.peer), bytes));
        Self { session: session.clone(), bytes, spare }
    }

    fn take(session: &Rc<Session>, bytes: u64) -> Self {
        let peer = &session.peer;
        peer.budget.take(bytes);
        peer.admission.cell_budgets.take(bytes);
        let [principal, all] = shared_budgets(peer);
        let was_short = all.is_short_for(principal);
        [principal, all].into_iter().for_each(|budget| budget.take(bytes));
        // Reads that wait in a line may leave it from now on.
        if !was_short && all.is_short_for(principal) {
            all.eased.raise();
        }
        Self { session: session.clone(), bytes, spare: None }
    }

    /// Ends the reservation for a write that has been read in part, so that the session can move. Its room is kept.
    pub fn pause(self) {
        self.session.peer.admission.inbox_room.keep_for_paused_write(self.bytes);
    }

    /// Takes up the room of a write that was paused, if there is one.
    pub fn resume(session: &Rc<Session>, bytes: u64) -> Option<Self> {
        let room = &session.peer.admission.inbox_room;
        let reservation = (room.paused_write_bytes() >= bytes).then(|| Self::take(session, bytes))?;
        room.give_back_for_paused_write(bytes);
        Some(reservation)
    }

    /// Keeps the room until the answer, which has been given to `queue`, has left.
    pub fn hold_until_sent(self, queue: Rc<dyn Queue>) {
        if queue.unsent_bytes() > UNRESERVED_REPLY_BYTES {
            let sent = queue.flushed();
            self.session
                .host()
                .clone()
                .spawn(async move { _ = self.unless_stalled(Duration::ZERO, sent).await });
        }
    }

    /// Waits for what only the client can bring about. A paused VM may take as long as it likes, unless room is
    /// short: then it is disconnected. It has `spent` some of its time already.
    pub async fn unless_stalled<T>(&self, spent: Duration, progress: impl Future<Output = T>) -> Option<T> {
        let (peer, mut progress) = (&self.session.peer, pin!(progress));
        let mut time = TIMEOUT_WHEN_SHORT.saturating_sub(spent);
        loop {
            if let Ok(done) = self.session.host().timeout(time, &mut progress).await {
                return Some(done);
            }
            time = TIMEOUT_WHEN_SHORT;
            let [principal, all] = shared_budgets(peer);
            if all.is_short_for(principal) {
                tracing::warn!(
                    client = peer.name(),
                    "dropping a client that has stalled while memory is short"
                );
                peer.disconnect();
                return None;
            }
        }
    }
}

/// Returns the principal's budget and then the gateway's.
fn shared_budgets(peer: &Peer) -> [&Arc<SharedBudget>; 2] {
    [&peer.admission.principal_budget, &peer.admission.gateway_budget]
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let peer = &self.session.peer;
        peer.budget.give_back(self.bytes);
        if self.spare.is_none() {
            peer.admission.cell_budgets.give_back(self.bytes);
            shared_budgets(peer).into_iter().for_each(|budget| budget.give_back(self.bytes));
        }
    }
}

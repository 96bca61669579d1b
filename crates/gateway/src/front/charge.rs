//! One request's part of the budgets of its connection, its party and the gateway.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use super::Budget;
use super::client::Client;
use crate::Gateway;
use crate::route::Route;

/// While a client has no more than this unread, a reply is as good as gone once it is queued.
const UNCHARGED_REPLY_BYTES: usize = 256 << 10;
/// How long a client may take over one write or reply while others lack the room that it holds.
const PATIENCE_WHEN_SHORT: Duration = Duration::from_secs(15);

/// Given back when dropped.
pub struct Charge {
    pub gateway: Rc<Gateway>,
    pub client: Rc<Client>,
    bytes: u64,
}

impl Charge {
    pub async fn wait_for(gateway: &Rc<Gateway>, route: &Route, client: &Rc<Client>, bytes: u64) -> Self {
        let (own, party) = (&client.budget, &client.account.budget);
        let has_own_room =
            || own.admits(bytes, route.limits.is_capped()) || client.replies.outbox.is_closed();
        let gateway_has_room =
            || gateway.budget.admits_from(party, own, bytes) || client.replies.outbox.is_closed();
        if !(has_own_room() && gateway_has_room()) {
            client.note_held_back();
            own.eased.until(has_own_room).await;
            gateway.budget.eased.until(gateway_has_room).await;
        }
        let charge = Self { gateway: gateway.clone(), client: client.clone(), bytes };
        charge.budgets().into_iter().for_each(|budget| budget.take(bytes));
        charge
    }

    /// Holds the charge until the reply, which has been queued, has left.
    pub async fn settle(self) {
        if self.client.replies.outbox.queued_bytes() > UNCHARGED_REPLY_BYTES {
            Box::pin(self.unless_stalled(self.client.replies.outbox.flushed())).await;
        }
    }

    /// Waits for what only the client can bring about. A paused VM may take as long as it likes, unless room is
    /// short: then its connection is closed.
    pub async fn unless_stalled<T>(&self, progress: impl Future<Output = T>) -> Option<T> {
        let mut progress = pin!(progress);
        loop {
            if let Ok(done) = self.gateway.shared.host.timeout(PATIENCE_WHEN_SHORT, &mut progress).await {
                return Some(done);
            }
            if self.gateway.budget.is_short_for(&self.client.account.budget) {
                let who = self.client.stream.peer().map(ToString::to_string);
                tracing::warn!(client = who, "dropping a client that has stalled while memory is short");
                self.client.close();
                return None;
            }
        }
    }

    fn budgets(&self) -> [&Budget; 3] {
        [&self.client.budget, &self.client.account.budget, &self.gateway.budget]
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.budgets().into_iter().for_each(|budget| budget.give_back(self.bytes));
    }
}

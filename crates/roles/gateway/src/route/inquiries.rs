//! Asks who owns a volume, without giving up what is known. Only a controller could name an owner again.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use weir_core::{Epoch, ExtentId, ExtentNumber};
use weir_engine::volume::IoError;
use weir_host::Host;
use weir_rpc::Link;
use weir_wire::control::Describe;
use weir_wire::types::writers::ConnectionId;

use super::{Owner, Route};

/// While an owner elsewhere is silent, the controller is asked this often whether it still is the owner.
const BETWEEN_INQUIRIES: Duration = Duration::from_millis(200);
/// A guest that is starting sends its first request sooner, so the volume goes to its gateway and not to a standby.
const CLAIMED_AFTER: Duration = Duration::from_secs(2);
/// Each standby of an NVMe host asks this often.
const OWNER_CHECKED_EVERY: Duration = Duration::from_secs(15);
/// A gateway that has been turned away has heard of any other owner by then.
const STILL_NAMED_AFTER: Duration = Duration::from_secs(1);
/// The gateway that a volume has been given back for asks again several times meanwhile.
const LEFT_TO_OTHERS_FOR: Duration = Duration::from_secs(1);

impl Route {
    /// Waits for an answer from the owner. Returns `None` if the owner has been replaced while it was silent. A link
    /// takes up to 6 s to give up on a dead peer, and may begin that count just before the lease ends.
    pub(super) async fn while_owner<T>(
        &self,
        link: &Link,
        epoch: Epoch,
        answer: impl Future<Output = T>,
    ) -> Result<Option<T>, IoError> {
        let (host, mut answer) = (self.routes()?.host.clone(), pin!(answer));
        loop {
            let times_heard = link.times_heard();
            match host.timeout(BETWEEN_INQUIRIES, &mut answer).await {
                Ok(answer) => return Ok(Some(answer)),
                Err(_) if link.times_heard() != times_heard => {}
                Err(_) if self.has_owner_other_than(epoch) => return Ok(None),
                Err(_) => self.inquire(&host)?,
            }
        }
    }

    /// Asks the controller who the owner is. That runs in a task of its own, since a grant must not be dropped with
    /// the request that led to it.
    fn inquire(&self, host: &Host) -> Result<(), IoError> {
        if let Some(route) = self.routes()?.get(self.info.id)
            && host.now() >= self.inquire_again_at.get()
        {
            self.inquire_again_at.set(host.now() + BETWEEN_INQUIRIES / 2);
            host.spawn(async move { route.adopt().await });
        }
        Ok(())
    }

    /// Whether other gateways go on forwarding under an epoch that we do not serve. They ask the controller after each refusal,
    /// so any later epoch that we know of has probably been lost with the store.
    pub(super) fn is_still_named_for(&self, epoch: Epoch) -> bool {
        let now = self.host.now();
        let since = self.refusing.get().filter(|it| it.0 == epoch).map_or(now, |it| it.1);
        let is_still_named = now - since >= STILL_NAMED_AFTER;
        self.refusing.set((!is_still_named).then_some((epoch, since)));
        is_still_named
    }

    /// Call this when the owner under that epoch has not taken a request. It may only be busy, so it is forgotten only
    /// if a controller that gives leases does not name it. Its epoch and its lease make it safe to go on trying it.
    ///
    /// The owner also turns away a `writer` that has been superseded, which only that writer's claim brings to light.
    pub(super) async fn doubt_owner(self: &Rc<Self>, failed: Epoch, writer: Option<ConnectionId>) {
        if !self.is_owner_elsewhere(failed) {
            return;
        }
        self.owner_trusted_until.take();
        if !self.doubts_owner.replace(true) {
            let route = self.clone();
            self.host.spawn(async move {
                let _claiming = route.claiming.lock().await;
                if route.is_owner_elsewhere(failed) {
                    match route.claim_for_request(writer).await {
                        Ok(Some(_)) => {}
                        Ok(None) if !route.cell.is_controller_prompt() => {}
                        Ok(None) | Err(_) => route.forget_owner(failed),
                    }
                }
                route.doubts_owner.set(false);
                route.owner_named.raise();
            });
        }
        if self.cell.is_controller_prompt() {
            let _ = self
                .host
                .timeout(BETWEEN_INQUIRIES, self.owner_named.until(|| !self.doubts_owner.get()))
                .await;
        }
    }

    /// Whether a controller answers now. A volume that is closed before that is known may be served by nobody for a whole
    /// outage.
    pub(super) async fn could_pass_on(&self) -> bool {
        let call = Describe { extent: ExtentId { volume: self.info.id, number: ExtentNumber(0) } };
        let mut answer = pin!(async { self.cell.controllers.call(&call).await });
        while self.cell.is_controller_prompt() {
            if self.host.timeout(BETWEEN_INQUIRIES, &mut answer).await.is_ok() {
                return true;
            }
        }
        false
    }

    /// Lets another gateway have the volume, if that one's requests wait here while no node is in reach. The writer of a volume
    /// that is not shared does not lose its connection for a reader's sake.
    pub fn give_back_if_cut_off(self: &Rc<Self>) {
        if self.cell.nodes.are_out_of_reach()
            && self.cell.is_controller_prompt()
            && self.forwarded.try_write().is_err()
            && self.claiming.try_lock().is_ok()
            && (self.info.shared || self.writes_under_way.writers().is_empty())
        {
            tracing::warn!(
                volume = self.info.name,
                "giving a volume to another gateway, since no node is in reach"
            );
            let route = self.clone();
            self.host.spawn(async move {
                route.give_back().await;
                route.ask_again_at.set(route.host.now() + LEFT_TO_OTHERS_FOR);
                route.told_to_wait.set(None);
            });
        }
    }

    /// Sees to it that a volume whose clients rest has an owner, and that we know it. Their next request may find no
    /// controller. This is called a few times a second.
    pub fn keep_owner_known(self: &Rc<Self>) {
        let now = self.host.now();
        // A claim is under way, or a move to another thread, which must not put the inquiry off.
        if self.claiming.try_lock().is_err() {
            return;
        }
        if self.owned().is_some() || !self.has_clients() || self.has_heard_from_owner(now) {
            return self.unsure_since.set(None);
        }
        let since = self.unsure_since.get().unwrap_or(now);
        self.unsure_since.set(Some(since));
        let patience = match self.usable_owner() {
            Owner::Elsewhere(..) => OWNER_CHECKED_EVERY,
            Owner::Here(_) | Owner::Unknown => CLAIMED_AFTER,
        };
        if now - since >= patience && self.cell.is_controller_prompt() {
            self.unsure_since.set(None);
            let route = self.clone();
            self.host.spawn(async move { route.adopt().await });
        }
    }
}

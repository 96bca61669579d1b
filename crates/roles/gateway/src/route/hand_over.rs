//! Gives a volume up: for another gateway's sake, because this one is stopping, or because its session has ended.

use std::time::Duration;

use weir_core::Epoch;
use weir_wire::control::Release;

use super::claims::Claims;
use super::{Owner, Route};

/// A write may have to wait for several commits of a slow store.
const WRITES_END_WITHIN: Duration = Duration::from_secs(20);

impl Route {
    /// Gives up `epoch`, and any earlier one that we hold.
    pub async fn hand_over(&self, epoch: Epoch) {
        let released_before = self.released.get();
        let _claiming = self.claiming.lock().await;
        let holds_later =
            matches!(&*self.owner.borrow(), Owner::Here(volume) if volume.ownership.epoch > epoch);
        match self.owned() {
            // However many asked while the volume was leaving, one release answers them all.
            _ if self.released.get() == Some(epoch) && released_before != Some(epoch) => return,
            // Even if that volume has closed, the controller takes us for its owner, so its claim is not settled.
            _ if holds_later => return,
            Some(volume) => {
                // A write that is cut short costs its client the connection, and a new policy is no reason for that.
                let patience =
                    if volume.is_wanted_for_new_policy() { WRITES_END_WITHIN } else { Duration::ZERO };
                self.permits.let_run_out(&self.host, patience).await;
                volume.leave().await;
                self.owner.replace(Owner::Unknown);
            }
            None => {}
        }
        self.cell.call_about(self.info.id, &Release { volume: self.info.id, epoch }).await;
        self.released.set(Some(epoch));
        self.claims.update(Claims::after_loss);
    }

    /// Gives up the epoch that we hold, if any.
    pub async fn give_back(&self) {
        if let Some(volume) = self.owned() {
            self.hand_over(volume.ownership.epoch).await;
        }
    }

    /// Returns once the controller has heard of the end of any epoch that has closed here. Only then does it fence that log.
    pub async fn release_if_closed(&self) {
        while self.owned().is_none() && !matches!(*self.owner.borrow(), Owner::Elsewhere(..)) {
            // A release or a claim may be under way.
            drop(self.claiming.lock().await);
            let epoch = match &*self.owner.borrow() {
                Owner::Here(volume) if volume.ownership.is_closed() => volume.ownership.epoch,
                _ => return,
            };
            if self.released.get() == Some(epoch) {
                return;
            }
            self.hand_over(epoch).await;
        }
    }

    /// Disconnects the clients and hands the volume back, because the gateway is stopping.
    pub async fn leave(&self) {
        self.is_shut.set(true);
        self.disconnect_clients();
        if let Some(volume) = self.owned() {
            volume.leave_for_shutdown().await;
            self.hand_over(volume.ownership.epoch).await;
        }
    }

    /// Closes the volume and disconnects its clients, because the gateway's session has ended. What they had queued
    /// may have been overtaken elsewhere.
    pub fn revoke(&self) {
        if let Owner::Here(volume) = self.owner.replace(Owner::Unknown) {
            volume.ownership.close();
        }
        self.last_writers.borrow_mut().forget_eviction();
        self.released.take();
        self.disconnect_clients();
    }

    pub(super) fn shut(&self) {
        self.is_shut.set(true);
        self.revoke();
    }
}

//! Asks who owns a volume, without giving up what is known. Only a controller could name an owner again.

use std::rc::Rc;

use weir_core::Epoch;

use super::{BETWEEN_INQUIRIES, Route};

impl Route {
    /// Call this when the owner under that epoch has not taken a request. It may only be busy, so it is forgotten only
    /// if a controller that gives leases does not name it. Its epoch and its lease make it safe to go on trying it.
    pub(super) async fn doubt_owner(self: &Rc<Self>, failed: Epoch) {
        if !self.is_owner_elsewhere(failed) {
            return;
        }
        self.owner_trusted_until.take();
        if !self.doubts_owner.replace(true) {
            let route = self.clone();
            self.host.spawn(async move {
                let _claiming = route.claiming.lock().await;
                if route.is_owner_elsewhere(failed) {
                    match route.claim_for_request(None).await {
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
}

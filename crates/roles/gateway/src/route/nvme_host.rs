//! Keeps a second NVMe host from writing through an attachment whose writer is still connected.
//!
//! The controller is asked after a session has got its fencing token, and before it claims. If another host becomes the writer
//! in between, the claim is refused for that reason, and the session needs a new token. So the answer cannot be out of date.

use std::cell::Cell;

use weir_core::FencingToken;
use weir_core::compat::Gate;
use weir_wire::control::FindRivalHost;
use weir_wire::writers::ConnectionId;

use super::Route;

/// The host at the other end of one session.
#[derive(Clone)]
pub struct NvmeHost {
    pub nqn: String,
    cleared_for: Cell<Option<FencingToken>>,
    has_met_rival: Cell<bool>,
}

impl NvmeHost {
    pub fn new(nqn: String) -> Self {
        Self { nqn, cleared_for: Cell::default(), has_met_rival: Cell::default() }
    }

    /// This lasts even when the rival has gone, since what this host has read may be out of date.
    pub fn has_met_rival(&self) -> bool {
        self.has_met_rival.get()
    }

    pub(super) async fn look_for_rival(&self, route: &Route, id: ConnectionId) {
        let is_known = self.has_met_rival() || self.cleared_for.get() == Some(id.fencing_token);
        let Some(attachment) = id.attachment.filter(|_| !is_known) else { return };
        let call = FindRivalHost {
            gate: Gate::early(),
            volume: route.info.id,
            attachment,
            host_nqn: self.nqn.clone(),
        };
        let Some(rival) = route.cell.controllers.call_if_known(call).await.flatten() else {
            return self.cleared_for.set(Some(id.fencing_token));
        };
        tracing::warn!(volume = route.info.name, host = ?self.nqn, rival, "refusing the writes of an attachment's second host");
        self.has_met_rival.set(true);
    }
}

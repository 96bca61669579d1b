//! Keeps a second NVMe host from writing through an attachment whose writer is still connected.
//!
//! The controller is asked after a session has got its fencing token, and before it claims. If another host becomes the writer
//! in between, the claim is refused for that reason, and the session needs a new token. So the answer cannot be out of date.

use std::cell::Cell;
use std::time::Duration;

use weir_core::FencingToken;
use weir_core::compat::Gate;
use weir_wire::control::FindRivalHost;
use weir_wire::writers::ConnectionId;

use super::{Client, Route};

/// A rival that writes nothing may have crashed. This outlasts its usual keep-alive, and is less than Linux waits for a write.
const IDLE_RIVAL_AWAITED_FOR: Duration = Duration::from_secs(20);
const ASK_EVERY: Duration = Duration::from_millis(250);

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

    pub(super) async fn look_for_rival(&self, route: &Route, id: ConnectionId, client: &dyn Client) {
        let is_known = self.has_met_rival() || self.cleared_for.get() == Some(id.fencing_token);
        let Some(attachment) = id.attachment.filter(|_| !is_known) else { return };
        let call = FindRivalHost {
            gate: Gate::early(),
            volume: route.info.id,
            attachment,
            fencing_token: id.fencing_token,
            host_nqn: self.nqn.clone(),
        };
        let deadline = route.host.now() + IDLE_RIVAL_AWAITED_FOR;
        let rival = loop {
            match route.cell.controllers.call_if_known(call.clone()).await.flatten() {
                None => return self.cleared_for.set(Some(id.fencing_token)),
                Some(rival)
                    if rival.has_written_since || route.host.now() >= deadline || client.has_hung_up() =>
                {
                    break rival.name;
                }
                Some(_) => route.host.sleep(ASK_EVERY).await,
            }
        };
        tracing::warn!(volume = route.info.name, host = ?self.nqn, rival, "refusing the writes of an attachment's second host");
        self.has_met_rival.set(true);
    }
}

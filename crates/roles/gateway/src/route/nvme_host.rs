//! Keeps a second NVMe host from writing through an attachment whose writer may still be there.
//!
//! The controller is asked after a session has got its fencing token, and before it claims. If another host becomes the writer
//! in between, the claim is refused for that reason, and the session needs a new token. So the answer cannot be out of date.

use std::cell::Cell;
use std::time::Duration;

use weir_core::FencingToken;
use weir_core::compat::Gate;
use weir_nvme::target::Connect;
use weir_wire::control::{AdmitHost, RivalHost, WantsGateway};
use weir_wire::types::writers::{ConnectionId, WriteRefusal, name_of_nvme_host};

use super::{Client, Route};

/// A rival that writes nothing may have crashed. This outlasts its usual keep-alive, and is less than Linux waits for a write.
const IDLE_RIVAL_AWAITED_FOR: Duration = Duration::from_secs(20);
/// A write that waits is sent back to its host within 20 s, and then begins to wait anew.
const SHOWN_IN_STATUS_AFTER: Duration = Duration::from_secs(5);
const ASK_EVERY: Duration = Duration::from_millis(250);

/// The host at the other end of one session.
#[derive(Clone)]
pub struct NvmeHost {
    pub nqn: String,
    pub name: String,
    cleared_for: Cell<Option<FencingToken>>,
    has_met_rival: Cell<bool>,
}

impl NvmeHost {
    pub fn new(Connect { host, host_id, .. }: &Connect) -> Self {
        let name = format!("{} with the id {host_id}", name_of_nvme_host(host));
        Self { nqn: host.clone(), name, cleared_for: Cell::default(), has_met_rival: Cell::default() }
    }

    /// This lasts even when the rival has gone, since what this host has read may be out of date.
    pub fn has_met_rival(&self) -> bool {
        self.has_met_rival.get()
    }

    pub(super) async fn look_for_rival(&self, route: &Route, id: ConnectionId, client: &dyn Client) {
        let is_known = self.has_met_rival() || self.cleared_for.get() == Some(id.fencing_token);
        let Some(attachment) = id.attachment.filter(|_| !is_known) else { return };
        let call = AdmitHost {
            gate: Gate::early(),
            volume: route.info.id,
            attachment,
            fencing_token: id.fencing_token,
            name: client.name(),
        };
        let (mut patience, mut awaited, began) = (IDLE_RIVAL_AWAITED_FOR, None, route.host.now());
        let rival = loop {
            let asked_at = route.host.now();
            let is_idle = match ask_leader(route, &call).await {
                None => return self.cleared_for.set(Some(id.fencing_token)),
                Some(RivalHost::Idle(_)) if !patience.is_zero() && !client.has_hung_up() => true,
                Some(RivalHost::Awaited(rival)) if !client.has_hung_up() => {
                    if awaited.replace(rival.clone()).as_ref() != Some(&rival) {
                        tracing::warn!(volume = route.info.name, host = ?self.nqn, rival, "a new host's writes wait for the attachment's last one");
                    }
                    if asked_at - began >= SHOWN_IN_STATUS_AFTER {
                        route.shut_outs.borrow_mut().note(
                            asked_at,
                            client.name(),
                            WriteRefusal::OF_SECOND_HOST,
                        );
                    }
                    false
                }
                Some(RivalHost::Writing(rival) | RivalHost::Idle(rival) | RivalHost::Awaited(rival)) => {
                    break rival;
                }
            };
            route.host.sleep(ASK_EVERY).await;
            if is_idle {
                patience = patience.saturating_sub(route.host.now() - asked_at);
            }
        };
        tracing::warn!(volume = route.info.name, host = ?self.nqn, rival, "refusing the writes of an attachment's second host");
        self.has_met_rival.set(true);
    }
}

/// A leader of an earlier release admits every host. While there is no leader, a standby of one looks the same.
async fn ask_leader(route: &Route, call: &AdmitHost) -> Option<RivalHost> {
    let controllers = &route.cell.controllers;
    if let Some(answer) = controllers.call_if_known(call.clone()).await {
        return answer;
    }
    // Only a leader answers this, of whatever release.
    controllers.call(&WantsGateway { besides: None }).await;
    controllers.call_if_known(call.clone()).await.flatten()
}

//! Lets in only the [host](weir_wire::types::nvme_hosts) that an attachment belongs to, and has the first one recorded as that.

use std::future::pending;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use weir_core::compat::Gate;
use weir_engine::cell::ControllerProxy;
use weir_host::Host;
use weir_nvme::target::Connect;
use weir_rpc::Call;
use weir_wire::control::{AdmitHost, BindHost, RivalHost, WantsGateway};
use weir_wire::types::Answer;
use weir_wire::types::nvme_hosts::Sighting;
use weir_wire::types::writers::AttachmentId;

use super::Nvme;
use super::refusal::Refusal;
use crate::front::exports::Export;

const LOOK_FOR_THE_SWITCH_EVERY: Duration = Duration::from_secs(1);

impl Nvme {
    pub(super) fn sighting_of(&self, connect: &Connect, address: IpAddr) -> Sighting {
        let portal = self.config.advertise.parse::<SocketAddr>().ok().map(|it| it.ip());
        let shared = self
            .config
            .networks
            .iter()
            .filter(|it| portal.is_some_and(|portal| it.contains(&portal)))
            .chain(&self.config.subnet);
        Sighting {
            nqn: Some(connect.host.clone()),
            id: Some(connect.host_id.to_string()),
            address,
            gateway: self.front.locator.config.name.clone(),
            network_bits: shared.filter(|it| it.contains(&address)).map(|it| it.prefix_len()).max(),
        }
    }
}

/// Returns once the cell has saved that this is the attachment's host. If the cell is still at version 10, it also returns a
/// wait that ends if the host turns out at the switch to be another. An earlier release may have let in two.
pub async fn bind(
    host: &Host,
    export: &Export,
    attachment: AttachmentId,
    seen: &Sighting,
) -> Result<impl Future<Output = ()> + use<>, Refusal> {
    let cell = export.guard.cell.clone();
    let known = export.attachment.as_ref().and_then(|it| it.host.get());
    let is_switched_on = {
        let cell = cell.clone();
        move || cell.cluster_version().is_some_and(|it| Gate::<11>::open(it).is_ok())
    };
    let is_final = known.is_some() || is_switched_on();
    let seen = &Sighting { network_bits: seen.network_bits.filter(|_| !is_final), ..seen.clone() };
    let call = BindHost { gate: Gate::early(), volume: export.info.id, attachment, seen: seen.clone() };
    match known {
        Some(known) if known.admitting(seen).as_ref() == Ok(known) => {}
        _ if is_final => cell.shared.controllers.call(&call).await?,
        _ => match ask_leader(&cell.shared.controllers, &call).await {
            Some(verdict) => verdict?,
            None => ask_last_release(export, attachment, seen).await?,
        },
    }
    let host = host.clone();
    Ok(async move {
        while !is_final && !is_switched_on() {
            host.sleep(LOOK_FOR_THE_SWITCH_EVERY).await;
        }
        if is_final || cell.shared.controllers.call(&call).await.is_ok() {
            pending().await
        }
    })
}

/// A leader of 0.3.1 has rules of its own, and one of 0.3.0 has none.
async fn ask_last_release(export: &Export, attachment: AttachmentId, seen: &Sighting) -> Result<(), Refusal> {
    let (volume, fencing_token) = (export.info.id, export.connection.fencing_token);
    let call = AdmitHost { gate: Gate::ALWAYS, volume, attachment, name: seen.name(), fencing_token };
    match ask_leader(&export.guard.cell.shared.controllers, &call).await.flatten() {
        None => Ok(()),
        Some(RivalHost::Writing(it) | RivalHost::Idle(it) | RivalHost::Awaited(it)) => {
            Err(Refusal::Rival(it))
        }
    }
}

/// Returns `None` if the leader's release lacks the call. While there is no leader, a standby of that release looks the same.
async fn ask_leader<C: Call<Reply = Answer<T>> + Clone + Send, T: Send + 'static>(
    controllers: &ControllerProxy,
    call: &C,
) -> Option<T> {
    if let Some(answer) = controllers.call_if_known(call.clone()).await {
        return Some(answer);
    }
    // Only a leader answers this, of whatever release.
    controllers.call(&WantsGateway { besides: None }).await;
    controllers.call_if_known(call.clone()).await
}

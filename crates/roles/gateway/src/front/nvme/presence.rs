//! Tells a cell before version 11 that an NVMe host has a path, and that it has shut it down.
//!
//! Any other end of a path says nothing. A connection is also closed by a host that is about to connect again, or by a network
//! that has cut it off.

use std::time::Duration;

use futures::channel::oneshot;
use weir_core::compat::Gate;
use weir_host::Host;
use weir_wire::control::{ReportGuestGone, ReportShutdown};
use weir_wire::types::nvme_hosts::name_of_nvme_host;
use weir_wire::types::writers::AttachmentId;

use crate::front::exports::Export;

/// Linux waits 5 s for a shutdown.
const SHUTDOWN_HELD_FOR: Duration = Duration::from_secs(1);
/// If a gateway is silent, or clients keep connecting, for all this time, the host stays noted.
const MAX_REPORTS: usize = 20;
const BETWEEN_REPORTS: Duration = Duration::from_millis(250);

pub struct Presence {
    shutdown: oneshot::Sender<()>,
    reported: oneshot::Receiver<()>,
}

impl Presence {
    pub fn report(host: &Host, export: &Export, attachment: AttachmentId, nqn: &str) -> Self {
        let (gate, volume, name) = (Gate::early(), export.info.id, name_of_nvme_host(nqn));
        let departure = ReportShutdown { gate, volume, attachment, name: name.clone() };
        let fencing_token = export.connection.fencing_token;
        let arrival = ReportGuestGone { gate, volume, attachment, name, fencing_token, fell_silent: true };
        let ((shutdown, is_shut_down), (done, reported)) = (oneshot::channel(), oneshot::channel());
        let (controllers, clock) = (export.guard.cell.shared.controllers.clone(), host.clone());
        host.spawn(async move {
            let is_noted = controllers.call_if_known(arrival.clone()).await.is_some();
            if is_shut_down.await.is_err() {
                // The leader may have been upgraded since.
                if !is_noted {
                    controllers.call_if_known(arrival).await;
                }
                return;
            }
            for _ in 0..MAX_REPORTS {
                if controllers.call_if_known(departure.clone()).await != Some(false) {
                    break;
                }
                clock.sleep(BETWEEN_REPORTS).await;
            }
            let _ = done.send(());
        });
        Self { shutdown, reported }
    }

    /// Waits briefly for the report, so that a detach which follows the shutdown finds the attachment unused.
    pub async fn end(self, host: &Host) {
        let _ = self.shutdown.send(());
        let _ = host.timeout(SHUTDOWN_HELD_FOR, self.reported).await;
    }
}

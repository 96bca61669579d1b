//! Notes that an NVMe host has shut its last path down.

use weir_core::VolumeId;
use weir_wire::control::{PollId, ReportShutdown};
use weir_wire::types::nvme_hosts::is_nvme_host;
use weir_wire::types::writers::{ClientList, HostDigest, OpenClient};

use super::{Sessions, Volumes};
use crate::context::Context;
use crate::records::Writers;

impl Volumes {
    /// Ends the `poll` of the volume's users. Returns false if the host may have a path that the poll has not shown.
    pub fn note_shutdown(
        &mut self,
        cx: &mut Context,
        sessions: &Sessions,
        call: &ReportShutdown,
        poll: PollId,
    ) -> bool {
        let (host, is_outdated) = (HostDigest::of(&call.name), self.is_poll_outdated(poll));
        let ClientList { clients, silent_gateways, .. } = self.end_client_poll(sessions, poll);
        // A gateway of 0.3.0 does not say which host a client is.
        let is_own = |it: &OpenClient| {
            it.attachment.get() == Some(&Some(call.attachment))
                && (HostDigest::of(&it.name) == host || !is_nvme_host(&it.name))
        };
        if clients.iter().any(|(_, it)| is_own(it)) {
            return true;
        }
        let attachment =
            self.get(call.volume).and_then(|it| it.record.writers.attachments.get(call.attachment));
        let mut unheard = silent_gateways.iter().chain(sessions.missing_gateways_of(cx.now, call.volume));
        let may_have_path = unheard.any(|gateway| {
            attachment.is_some_and(|it| it.rank_of(gateway).is_some())
                && sessions.is_used_at(gateway, call.volume)
        });
        let is_certain =
            !is_outdated && !may_have_path && clients.iter().all(|(_, it)| it.fencing_token.is_some());
        if is_certain {
            self.note_hosts(cx, call.volume, |it| it.after_shutdown(call.attachment, host));
        }
        is_certain
    }

    /// Changes what a volume's record says of its hosts, if it exists.
    pub fn note_hosts(&mut self, cx: &mut Context, id: VolumeId, change: impl FnOnce(&Writers) -> Writers) {
        let Some(before) = self.get(id).map(|volume| &volume.record.writers) else { return };
        self.save_writers(cx, id, Some(change(before)).filter(|after| after != before));
    }
}

//! Decides whether a connection may become the writer before it has sent a write.
//!
//! That is an ordinary claim, so it is safe at any time. But the client may never write, so it must cost nobody
//! anything: it ends no attachment, and whoever could write before it still can.

use std::time::Duration;

use weir_core::compat::ClusterVersion;
use weir_wire::control::{ClaimAhead, PollId};
use weir_wire::types::nvme_hosts::{Sighting, is_nvme_host};
use weir_wire::types::writers::{ConnectionId, OpenClient};

use super::{Sessions, Volumes};
use crate::context::Context;
use crate::records::Writers;

/// A gateway that has looked a volume up without a session has joined by then, and can be asked for its clients.
const JOINED_WITHIN: Duration = Duration::from_secs(1);

impl Volumes {
    /// Returns `None` if the claim must not be made, whatever other clients there are.
    pub fn writers_after(&self, cx: &Context, sessions: &Sessions, call: &ClaimAhead) -> Option<Writers> {
        let (volume, gateway) = (self.get(call.volume)?, &sessions.get(&call.session)?.record.name);
        let (record, owner) = (&volume.record, self.live_owner_of(cx.now, sessions, call.volume)?);
        let after = record.writers.taken_over_by(call.writer, gateway, self.next_fencing_token(cx)).ok()?;
        (record.epoch == call.epoch
            && (owner == call.session || record.info.shared)
            && after.attachments == record.writers.attachments
            && volume.looked_up_at.is_none_or(|time| cx.now - time >= JOINED_WITHIN))
        .then_some(after)
    }

    /// Ends the `poll` of the volume's users. If the claim may be made, that must be done in the same step.
    pub fn allow_claim_ahead(
        &mut self,
        cx: &mut Context,
        version: ClusterVersion,
        sessions: &Sessions,
        call: &ClaimAhead,
        poll: PollId,
    ) -> bool {
        let clients = self.end_poll_of_users(sessions, poll, call.volume);
        let Some((clients, after)) = clients.zip(self.writers_after(cx, sessions, call)) else {
            return false;
        };
        let is_unharmed = |(gateway, client): &(String, OpenClient)| {
            let (Some(fencing_token), Some(&attachment)) = (client.fencing_token, client.attachment.get())
            else {
                return client.fencing_token == Some(call.writer.fencing_token);
            };
            let (id, next) = (ConnectionId { fencing_token, attachment }, self.next_fencing_token(cx));
            let may_write = |writers: &Writers| writers.taken_over_by(id, gateway, next).is_ok();
            // A host's other paths are closed anyway when it turns to them, once this one has written. Only the owner's is the one in use.
            let is_own_path = attachment == call.writer.attachment
                && !client.is_writer
                && !self[call.volume].record.info.shared
                && call.host_nqn.is_some()
                && is_nvme_host(&client.name);
            is_own_path || may_write(&after) || !may_write(&self[call.volume].record.writers)
        };
        let own = clients.iter().find(|(_, it)| it.fencing_token == Some(call.writer.fencing_token));
        clients.iter().all(is_unharmed)
            // A gateway of 0.3.1 has not asked about a host that has yet to write.
            && call.writer.attachment.filter(|_| call.host_nqn.is_some()).is_none_or(|id| {
                own.is_some_and(|(gateway, client)| {
                    self.admit_host(cx, version, (call.volume, id), &Sighting::of_client(&client.name, gateway)).is_ok()
                })
            })
    }
}

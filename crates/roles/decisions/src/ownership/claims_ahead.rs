//! Decides whether a connection may become the writer before it has sent a write.
//!
//! That is an ordinary claim, so it is safe at any time. But the client may never write, so it must cost nobody
//! anything: it ends no attachment, and whoever could write before it still can.

use std::time::Duration;

use weir_core::{FencingToken, VolumeId};
use weir_wire::control::{ClaimAhead, PollId};
use weir_wire::types::writers::{AttachmentId, ConnectionId, HostDigest, OpenClient, name_of_nvme_host};

use super::rival_hosts::origin_among;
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
        sessions: &Sessions,
        call: &ClaimAhead,
        poll: PollId,
    ) -> bool {
        let clients = self.end_poll_of_users(sessions, poll, call.volume);
        let Some((clients, after)) = clients.zip(self.writers_after(cx, sessions, call)) else {
            return false;
        };
        let mut recorded = None;
        if let Some((attachment, own)) = call.writer.attachment.zip(host_of(call)) {
            self.forget_host_if_gone(cx, sessions, call.volume, attachment, &clients);
            recorded = self[call.volume].record.writers.host_of(attachment);
            if recorded.is_some_and(|host| host != own) {
                return false;
            }
        }
        let own_host = call.host_nqn.as_deref().map(name_of_nvme_host);
        let is_unharmed = |(gateway, client): &(String, OpenClient)| {
            let (Some(fencing_token), Some(&attachment)) = (client.fencing_token, client.attachment.get())
            else {
                return client.fencing_token == Some(call.writer.fencing_token);
            };
            let (id, next) = (ConnectionId { fencing_token, attachment }, self.next_fencing_token(cx));
            let may_write = |writers: &Writers| writers.taken_over_by(id, gateway, next).is_ok();
            // A host's other paths are reopened in place when it turns to them. Only the owner's is the one in use.
            let is_own_path = attachment == call.writer.attachment
                && !client.is_writer
                && !self[call.volume].record.info.shared
                && own_host.as_ref().is_some_and(|name| client.name.starts_with(name));
            is_own_path || may_write(&after) || !may_write(&self[call.volume].record.writers)
        };
        let is_allowed = clients.iter().all(is_unharmed);
        if let Some((attachment, host)) = call.writer.attachment.zip(host_of(call)).filter(|_| is_allowed) {
            let token = call.writer.fencing_token;
            // A host that has connected again is still the one that has written.
            let last = recorded.and(self[call.volume].record.writers.last_writer_for(attachment));
            let is_unwritten = !call.has_written
                && last
                    .is_none_or(|it| it == token && self.was_claimed_unwritten(call.volume, attachment, it));
            self.note_hosts(cx, call.volume, |writers| {
                let claim = is_unwritten.then_some((call.epoch, token));
                writers
                    .with_host(attachment, host, token)
                    .with_unwritten_claim(attachment, claim)
                    .with_origin(attachment, host, origin_among(&clients, token))
            });
        }
        is_allowed
    }

    /// Whether the connection had not written when it was made the writer in this epoch. Its gateway knows if it has since.
    pub fn was_claimed_unwritten(
        &self,
        volume: VolumeId,
        attachment: AttachmentId,
        writer: FencingToken,
    ) -> bool {
        let record = &self[volume].record;
        record.writers.unwritten_claim(attachment) == Some((record.epoch, writer))
    }
}

fn host_of(call: &ClaimAhead) -> Option<HostDigest> {
    Some(HostDigest::of(&name_of_nvme_host(call.host_nqn.as_ref()?)))
}

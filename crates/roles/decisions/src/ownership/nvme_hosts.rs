//! Binds each attachment to its NVMe host, and keeps other hosts out.
//!
//! A gateway asks before it answers a Connect. One of an earlier release does not, so during an upgrade its clients are judged
//! before they may write, by the names under which it lists them.

use weir_core::VolumeId;
use weir_core::compat::ClusterVersion;
use weir_host::Instant;
use weir_wire::control::Claim;
use weir_wire::types::nvme_hosts::{OtherHost, Sighting};
use weir_wire::types::writers::{Attachment, AttachmentId, ClientList, OpenClient};
use weir_wire::{AdminError, refusal};

use super::{Sessions, Volumes};
use crate::context::Context;

/// Its gateways neither ask about a host nor name it, and report only its address.
const BLIND_RELEASE: &str = "0.3.0";

/// The last host that a volume has turned away.
pub struct RefusedHost {
    pub at: Instant,
    pub seen: Sighting,
    pub why: OtherHost,
}

impl Sessions {
    fn is_blind_to_hosts(&self, now: Instant, gateway: &str) -> bool {
        let mut leased = self.values().filter(|it| !it.lease.has_run_out(now));
        leased.any(|it| it.record.name == gateway && it.record.software.release == BLIND_RELEASE)
    }

    pub(super) fn check_tell_hosts_apart(&self, now: Instant, new: &Attachment) -> Result<(), AdminError> {
        let blind = new.gateways().find(|it| new.serves_nvme() && self.is_blind_to_hosts(now, it));
        blind.map_or(Ok(()), |gateway| {
            Err(refusal!(
                NeedsUpgrade,
                "gateway '{gateway}' runs {BLIND_RELEASE}, which cannot tell NVMe hosts apart: upgrade it, or name another"
            )
            .gateway(gateway))
        })
    }
}

impl Volumes {
    /// Whether the attachment may have a host that has connected unseen, under an earlier release.
    pub fn may_have_unseen_host(&self, volume: VolumeId, id: AttachmentId) -> bool {
        let writers = self.get(volume).map(|it| &it.record.writers);
        writers.is_some_and(|it| it.attachments.has(id) && it.host_of(id).is_none())
    }

    pub fn has_no_host_address(&self, (volume, id): (VolumeId, AttachmentId)) -> bool {
        self.get(volume).and_then(|it| it.record.writers.host_of(id)).is_none_or(|it| it.addresses.is_empty())
    }

    /// Returns the attachment of a claim whose host nobody has judged.
    pub fn unjudged_attachment_of(&self, sessions: &Sessions, claim: &Claim) -> Option<AttachmentId> {
        sessions.get(&claim.session).filter(|it| it.record.software.release == BLIND_RELEASE)?;
        let (writer, writers) = (claim.writer?, &self.get(claim.volume)?.record.writers);
        let id = writers.attachments.get(writer.attachment?).filter(|it| it.serves_nvme())?.id;
        (writers.last_writer_for(id) != Some(writer.fencing_token)).then_some(id)
    }

    /// Gives an attachment that has no host yet to the one that writes through it, or else to the one that connected first.
    /// Returns false if a gateway that may be serving that host has not answered.
    pub fn bind_unseen_host(
        &mut self,
        cx: &mut Context,
        version: ClusterVersion,
        sessions: &Sessions,
        (volume, id): (VolumeId, AttachmentId),
        list: &ClientList,
    ) -> bool {
        if !self.may_have_unseen_host(volume, id) {
            return true;
        }
        let writers = &self[volume].record.writers;
        let is_its =
            |gateway: &str| writers.attachments.get(id).is_some_and(|it| it.rank_of(gateway).is_some());
        let mut leased =
            sessions.values().filter(|it| !it.lease.has_run_out(cx.now)).map(|it| &it.record.name);
        if leased.any(|gateway| is_its(gateway) && list.silent_gateways.contains(gateway)) {
            return false;
        }
        let is_on_it = |client: &OpenClient| client.attachment.get() == Some(&Some(id));
        let hosts = list.clients.iter().filter(|(_, it)| is_on_it(it)).filter_map(|(gateway, client)| {
            let (token, seen) = (client.fencing_token?, Sighting::of_client(&client.name, gateway));
            let is_host = seen.nqn.is_some() || sessions.is_blind_to_hosts(cx.now, gateway);
            let after = writers.admitting(id, &seen, version).ok().filter(|_| is_host)?;
            Some(((Some(token) != writers.last_writer_for(id), token), after))
        });
        let first = hosts.min_by_key(|(precedence, _)| *precedence);
        self.save_writers(cx, volume, first.map(|(_, after)| after));
        true
    }

    /// Returns whether the volume's record has changed.
    pub fn admit_host(
        &mut self,
        cx: &mut Context,
        version: ClusterVersion,
        (volume, id): (VolumeId, AttachmentId),
        seen: &Sighting,
    ) -> Result<bool, OtherHost> {
        let Some(before) = self.get(volume).map(|it| &it.record.writers) else { return Ok(false) };
        if before.attachments.get(id).is_none_or(|it| it.rank_of(&seen.gateway).is_none()) {
            return Ok(false);
        }
        match before.admitting(id, seen, version) {
            Ok(after) if after == *before => Ok(false),
            Ok(after) => {
                self.save_writers(cx, volume, Some(after));
                Ok(true)
            }
            Err(why) => {
                self.volume_mut(volume).refused_host =
                    Some(RefusedHost { at: cx.now, seen: seen.clone(), why }.into());
                Err(why)
            }
        }
    }
}

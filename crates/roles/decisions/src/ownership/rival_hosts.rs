//! Decides whether an NVMe host may write through an attachment that another may be using.
//!
//! The volume's record names the host that was last let in. Another follows it only if that one is connected and has not
//! written, or if it has left and every gateway has been saying for a while that it is not there. A host has left once it has
//! shut its last path down, or an operator has given it up. No length of absence shows that. But a host that reboots may draw
//! a new NQN, so one from the same address follows without that word. `weir_model::rival_hosts` has these rules.

use std::time::Duration;

use weir_core::{FencingToken, VolumeId};
use weir_host::Instant;
use weir_wire::control::{AdmitHost, PollId, ReportShutdown, RivalHost};
use weir_wire::types::writers::{
    AttachmentId, ClientList, HostDigest, OpenClient, id_and_address_in, is_nvme_host,
};

use super::uses::RECONNECTED_WITHIN;
use super::{Sessions, Volumes};
use crate::context::Context;
use crate::records::Writers;

/// A host may have come and gone between two looks that are further apart. Claims ahead are tried more often.
const LOOKED_FOR_EVERY: Duration = Duration::from_secs(19);

/// What a poll has shown of an attachment's hosts.
pub struct HostSighting<'a> {
    pub writers: &'a Writers,
    /// The volume's clients, each with its gateway.
    pub clients: &'a [(String, OpenClient)],
    /// One of the attachment's gateways that may have a client, and has not answered.
    pub silent_gateway: Option<&'a str>,
    /// Whether a client may have come since the poll began.
    pub is_outdated: bool,
    /// Whether the last claim was made ahead, for a host that had not written.
    pub was_claimed_unwritten: bool,
}

impl HostSighting<'_> {
    /// `has_waited` says whether the recorded host has been absent for longer than it takes to connect again.
    pub fn rival_of(&self, call: &AdmitHost, has_waited: bool) -> Option<RivalHost> {
        let (own, last) = (HostDigest::of(&call.name), self.writers.last_writer_for(call.attachment));
        // The source of a migration may use the same gateways.
        let hosts = self
            .clients
            .iter()
            .filter(|(_, it)| it.attachment.get() == Some(&Some(call.attachment)) && is_nvme_host(&it.name));
        let describe = |(gateway, client): &(String, OpenClient)| format!("{} at {gateway}", client.name);
        let claimant = hosts.clone().find(|(_, it)| it.fencing_token == last);
        let recorded = self.writers.host_of(call.attachment).filter(|&host| host != own);
        match claimant.zip(last) {
            Some(((_, reader), _)) if self.was_claimed_unwritten && !reader.is_writer => {
                recorded.filter(|&host| host != HostDigest::of(&reader.name))?;
            }
            Some((writer, token)) => {
                let name = &writer.1.name;
                if HostDigest::of(name) != own || are_namesakes(hosts.clone(), [name, &call.name]) {
                    return Some(match self.writers.has_claimed_since(token, call.fencing_token) {
                        true => RivalHost::Writing(describe(writer)),
                        false => RivalHost::Idle(describe(writer)),
                    });
                }
            }
            None => {}
        }
        let recorded = recorded?;
        let mut own_paths = hosts.clone().filter(|(_, it)| HostDigest::of(&it.name) == own);
        let has_rebooted =
            own_paths.any(|it| self.writers.has_come_from(call.attachment, recorded, origin_of(it)));
        match (hosts.clone().find(|(_, it)| HostDigest::of(&it.name) == recorded), self.silent_gateway) {
            (Some(connected), _) => Some(RivalHost::Idle(describe(connected))),
            (None, Some(gateway)) => {
                Some(RivalHost::Awaited(format!("a host that may be waiting for {gateway}")))
            }
            (None, None) if self.writers.may_host_return(call.attachment) && !has_rebooted => {
                Some(RivalHost::Awaited(
                    "a host that has not disconnected. If it has crashed, run `weir volume evict --all`"
                        .into(),
                ))
            }
            (None, None) if has_waited && !self.is_outdated => None,
            (None, None) => Some(RivalHost::Awaited("a host that may be between connections".into())),
        }
    }
}

/// Returns a client's address, or its gateway's name if it is on that machine.
fn origin_of((gateway, client): &(String, OpenClient)) -> &str {
    id_and_address_in(&client.name).1.unwrap_or(gateway)
}

pub(super) fn origin_among(clients: &[(String, OpenClient)], connection: FencingToken) -> Option<&str> {
    clients.iter().find(|(_, it)| it.fencing_token == Some(connection)).map(origin_of)
}

/// Whether two clients with one NQN are two hosts. Their identifiers alone do not show that, since Linux before 6.5 draws one
/// for each path unless it is given one. But it has only one path to each gateway, and keeps its address when it reboots.
fn are_namesakes<'a>(
    hosts: impl Iterator<Item = &'a (String, OpenClient)> + Clone,
    names: [&str; 2],
) -> bool {
    let ids = names.map(|name| id_and_address_in(name).0);
    let paths_with = |id| {
        let with_nqn = hosts.clone().filter(|(_, it)| HostDigest::of(&it.name) == HostDigest::of(names[0]));
        let paths = with_nqn.map(|(gateway, it)| (gateway, id_and_address_in(&it.name)));
        paths.filter(move |(_, (its_id, _))| *its_id == id).map(|(gateway, (_, address))| (gateway, address))
    };
    ids[0] != ids[1]
        && paths_with(ids[0]).any(|(gateway, address)| {
            paths_with(ids[1]).any(|other| other.0 == gateway && (address.is_none() || other.1 != address))
        })
}

/// For how long an attachment's recorded host has been looked for in vain.
pub(super) struct Absence {
    attachment: AttachmentId,
    since: Instant,
    until: Instant,
}

impl Volumes {
    /// Ends the `poll` of the volume's users.
    pub fn admit_host(
        &mut self,
        cx: &mut Context,
        sessions: &Sessions,
        call: &AdmitHost,
        poll: PollId,
    ) -> Option<RivalHost> {
        let (id, is_outdated) = (call.volume, self.is_poll_outdated(poll));
        let list = self.end_client_poll(sessions, poll);
        let writers = self.get(id)?.record.writers.clone();
        if !writers.attachments.has(call.attachment) {
            return None;
        }
        let last = writers.last_writer_for(call.attachment);
        let sighting = HostSighting {
            writers: &writers,
            clients: &list.clients,
            silent_gateway: self.silent_gateway_of(
                cx.now,
                sessions,
                (id, call.attachment),
                &list.silent_gateways,
            ),
            is_outdated: is_outdated || list.clients.iter().any(|(_, it)| it.fencing_token.is_none()),
            was_claimed_unwritten: last.is_some_and(|it| self.was_claimed_unwritten(id, call.attachment, it)),
        };
        let is_absent = sighting.silent_gateway.is_none()
            && matches!(sighting.rival_of(call, false), Some(RivalHost::Awaited(_)));
        let rival = sighting.rival_of(call, self.has_stayed_away(cx.now, id, call.attachment, is_absent));
        if rival.is_none() {
            self.volume_mut(id).absences.retain(|it| it.attachment != call.attachment);
            let (host, origin) =
                (HostDigest::of(&call.name), origin_among(&list.clients, call.fencing_token));
            self.note_hosts(cx, id, |it| {
                it.with_host(call.attachment, host, call.fencing_token).with_origin(
                    call.attachment,
                    host,
                    origin,
                )
            });
        }
        rival
    }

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
        let silent =
            self.silent_gateway_of(cx.now, sessions, (call.volume, call.attachment), &silent_gateways);
        let is_certain =
            !is_outdated && silent.is_none() && clients.iter().all(|(_, it)| it.fencing_token.is_some());
        if is_certain {
            self.note_hosts(cx, call.volume, |it| it.after_shutdown(call.attachment, host));
        }
        is_certain
    }

    /// Returns one of the attachment's gateways that may have a client, and is missing or among the `silent`.
    fn silent_gateway_of<'a>(
        &self,
        now: Instant,
        sessions: &'a Sessions,
        (id, attachment): (VolumeId, AttachmentId),
        silent: &'a [String],
    ) -> Option<&'a str> {
        let attachment = self.get(id)?.record.writers.attachments.all().find(|it| it.id == attachment)?;
        let mut unheard = silent.iter().chain(sessions.missing_gateways_of(now, id));
        unheard.find(|it| attachment.rank_of(it).is_some() && sessions.is_used_at(it, id)).map(|it| &**it)
    }

    /// Looks for the recorded host among all the volume's `clients`, so that a successor that rests does not have to wait for it later.
    pub(super) fn forget_host_if_gone(
        &mut self,
        cx: &mut Context,
        sessions: &Sessions,
        id: VolumeId,
        attachment: AttachmentId,
        clients: &[(String, OpenClient)],
    ) {
        let is_absent = self[id].record.writers.host_of(attachment).is_some_and(|host| {
            clients.iter().all(|(_, it)| it.fencing_token.is_some() && HostDigest::of(&it.name) != host)
                && sessions.missing_gateways_of(cx.now, id).next().is_none()
        });
        if self.has_stayed_away(cx.now, id, attachment, is_absent)
            && !self[id].record.writers.may_host_return(attachment)
        {
            self.volume_mut(id).absences.retain(|it| it.attachment != attachment);
            self.note_hosts(cx, id, |it| it.without_host(attachment));
        }
    }

    /// Notes a look for the recorded host, and returns whether that has had the time to connect again.
    fn has_stayed_away(
        &mut self,
        now: Instant,
        id: VolumeId,
        attachment: AttachmentId,
        is_absent: bool,
    ) -> bool {
        let absences = &mut self.volume_mut(id).absences;
        absences.retain(|it| now - it.until <= LOOKED_FOR_EVERY);
        let since =
            absences.extract_if(.., |it| it.attachment == attachment).next().map_or(now, |it| it.since);
        absences.extend(is_absent.then_some(Absence { attachment, since, until: now }));
        is_absent && now - since >= RECONNECTED_WITHIN
    }

    /// Changes what a volume's record says of its hosts, if it exists.
    pub fn note_hosts(&mut self, cx: &mut Context, id: VolumeId, change: impl FnOnce(&Writers) -> Writers) {
        let Some(before) = self.get(id).map(|volume| &volume.record.writers) else { return };
        self.save_writers(cx, id, Some(change(before)).filter(|after| after != before));
    }
}

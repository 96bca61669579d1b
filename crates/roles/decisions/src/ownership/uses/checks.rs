//! What commands ask of the record of uses. No gateway is asked, so an answer holds for the step in which it is given.

use std::time::Duration;

use weir_core::compat::Added;
use weir_core::{SessionId, VolumeId};
use weir_host::Instant;
use weir_wire::types::VolumeInfo;
use weir_wire::types::uses::{Access, User};
use weir_wire::types::writers::{Attachment, AttachmentId, OpenClient};
use weir_wire::{AdminError, refusal};

use crate::ownership::{Sessions, Volumes};
use crate::records::Use;

/// A client does not wait for its goodbye to be recorded, so the command that follows it may come first.
const GOODBYE_HEARD_WITHIN: Duration = Duration::from_secs(1);
/// Only the renewals that follow show that an unreported client has gone.
const SIGHTING_ENDS_WITHIN: Duration = Duration::from_millis(2700);

/// One reason why a volume is in use.
struct Hindrance<'a> {
    gateway: &'a String,
    /// This is `None` for a client from before version 11.
    user: Option<&'a User>,
    is_connected: bool,
}

impl Hindrance<'_> {
    fn in_words(&self) -> String {
        let who = format!("{} at {}", self.user.map_or("a client", |it| &it.name), self.gateway);
        if self.is_connected { who } else { format!("{who}, which has not said goodbye and may come back") }
    }

    fn remedy(&self, name: &str) -> String {
        match self.is_connected {
            true => "end that use".into(),
            false => format!("if it is gone for good, run `weir volume evict {name} --all`"),
        }
    }
}

impl Sessions {
    /// Returns for how long a command should wait before it refuses these volumes, if a client may be just leaving.
    pub fn patience_for(&self, volume: VolumeId) -> Option<Duration> {
        let has_unreported = self.unreported_uses(volume).any(|(id, _)| self.contains_key(&id));
        let has_reported = || self.uses_of(volume).any(|it| self.serves(it));
        has_unreported
            .then_some(SIGHTING_ENDS_WITHIN)
            .or_else(|| has_reported().then_some(GOODBYE_HEARD_WITHIN))
    }

    fn is_leased(&self, now: Instant, id: SessionId) -> bool {
        self.get(&id).is_some_and(|it| !it.lease.has_run_out(now))
    }

    /// The connected clients come first.
    fn hindrances(
        &self,
        now: Instant,
        volume: VolumeId,
        counts: impl Fn(&Use) -> bool,
    ) -> Vec<Hindrance<'_>> {
        let is_leased = |id| self.is_leased(now, id);
        let reported = self.uses_of(volume).filter(|it| counts(it)).map(|it| Hindrance {
            gateway: &it.gateway,
            user: Some(&it.user),
            is_connected: it.session.is_some_and(is_leased),
        });
        let unreported = self.unreported_uses(volume);
        let unreported =
            unreported.map(|(id, gateway)| Hindrance { gateway, user: None, is_connected: is_leased(id) });
        let mut all = Vec::from_iter(reported.chain(unreported));
        all.sort_by_key(|it| !it.is_connected);
        all
    }

    /// Returns the clients that have gone without a goodbye, each with its gateway.
    pub fn absent_clients(&self, now: Instant, volume: VolumeId) -> Vec<(String, OpenClient)> {
        let absent = self.hindrances(now, volume, |_| true).into_iter().filter(|it| !it.is_connected);
        let describe = |Hindrance { gateway, user, .. }: Hindrance| {
            let client = OpenClient {
                volume,
                name: user.map_or("a client".into(), |it| it.name.clone()),
                is_writer: false,
                fencing_token: None,
                tenant: user.and_then(|it| it.tenant.clone()),
                open_for: None,
                attachment: user.map(|it| Added::always(it.id.attachment)).unwrap_or_default(),
            };
            (gateway.clone(), client)
        };
        absent.map(describe).collect()
    }
}

impl Volumes {
    /// Fails if one of the volumes is attached or in use, other than by an attachment that is `leaving`. The error ends with the `advice`.
    ///
    /// An absent client that could only read has nothing to lose but the volume's name, which is [held](crate::ownership::held_names).
    pub fn check_unused(
        &self,
        now: Instant,
        sessions: &Sessions,
        ids: &[VolumeId],
        leaving: Option<AttachmentId>,
        advice: &str,
    ) -> Result<(), AdminError> {
        let mut in_use = ids.iter().filter_map(|&id| {
            let record = &self.get(id)?.record;
            let counts = |it: &Use| match it.user.id.attachment {
                Some(id) if Some(id) == leaving => false,
                Some(id) if !record.writers.attachments.has(id) => {
                    it.session.is_some_and(|it| sessions.is_leased(now, it))
                }
                _ => it.session.is_some() || it.user.access != Access::ReadOnly,
            };
            let first = sessions.hindrances(now, id, counts).into_iter().next();
            let attached = record
                .writers
                .attachments
                .all()
                .find(|it| Some(it.id) != leaving)
                .map(|it| format!("attached at {}", it.gateway));
            let remedy = first.as_ref().filter(|_| attached.is_none()).map(|it| it.remedy(&record.info.name));
            let used = first.as_ref().map(|it| format!("used by {}", it.in_words()));
            let how =
                attached.into_iter().chain(used).reduce(|attached, used| format!("{attached} and {used}"))?;
            Some((&record.info, how, remedy, first.map(|it| it.gateway)))
        });
        let Some((info, how, remedy, gateway)) = in_use.next() else { return Ok(()) };
        let others = Vec::from_iter(in_use.map(|(info, ..)| &info.name));
        let more = match others.len() {
            0 => String::new(),
            count => format!(", and {count} more are in use"),
        };
        let remedy = remedy.unwrap_or_else(|| "end that use".into());
        let why = refusal!(VolumeInUse, "{} is {how}{more}: {remedy}{advice}", info.title());
        Err(gateway
            .into_iter()
            .fold(why.volumes([&info.name].into_iter().chain(others)), AdminError::gateway))
    }

    pub fn check_attachment_unused(
        &self,
        now: Instant,
        sessions: &Sessions,
        volume: &VolumeInfo,
        attachment: &Attachment,
    ) -> Result<(), AdminError> {
        let mut all = sessions.hindrances(now, volume.id, |it| it.user.id.attachment == Some(attachment.id));
        // Before version 11, the volume's record notes whether an NVMe host has shut down.
        let may_be_its = |it: &Hindrance| {
            attachment.rank_of(it.gateway).is_some()
                && (it.is_connected || attachment.portals.get().is_none())
        };
        all.retain(|it| it.user.is_some() || may_be_its(it));
        if self[volume.id].record.writers.may_have_waiting_guest(attachment.id) {
            all.push(Hindrance { gateway: &attachment.gateway, user: None, is_connected: false });
        }
        let Some(first) = all.first() else { return Ok(()) };
        let (name, host) = (&volume.name, attachment.hypervisor());
        let why = refusal!(
            VolumeInUse,
            "the attachment of '{name}' for {host} stays, since it is used by {}: {}",
            first.in_words(),
            first.remedy(name)
        );
        Err(why.volume(name).gateway(first.gateway))
    }

    /// Returns a client that knows the volume or the snapshot by its name alone.
    fn bare_user_of<'a>(&self, now: Instant, sessions: &'a Sessions, id: VolumeId) -> Option<Hindrance<'a>> {
        let is_attached = self[id].record.writers.attachments.holder.is_some();
        let all =
            sessions.hindrances(now, id, |it| it.user.bare_name.as_ref() == Some(&self[id].record.info.name));
        all.into_iter().find(|it| it.user.is_some() || !is_attached)
    }

    pub(in crate::ownership) fn is_known_by_name(
        &self,
        now: Instant,
        sessions: &Sessions,
        id: VolumeId,
    ) -> bool {
        self.bare_user_of(now, sessions, id).is_some()
    }

    /// Fails if a client would not find one of these volumes and snapshots after a rename.
    pub fn check_names_unused(
        &self,
        now: Instant,
        sessions: &Sessions,
        ids: &[VolumeId],
    ) -> Result<(), AdminError> {
        let mut used = ids
            .iter()
            .filter_map(|&id| Some((&self.get(id)?.record.info, self.bare_user_of(now, sessions, id)?)));
        used.next().map_or(Ok(()), |(info, user)| {
            let why = refusal!(
                VolumeInUse,
                "{} has been opened by its name alone, by {}. That client would lose it in a rename: {}, or give --force",
                info.title(),
                user.in_words(),
                user.remedy(&info.name)
            );
            Err(why.volume(&info.name))
        })
    }
}

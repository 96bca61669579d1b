//! Asking the gateways who has some volumes open.
//!
//! They are asked when an operator wants to know. Reports that came with each renewal would be out of date just when
//! it matters, which is right after a client has connected or left.
//!
//! Any gateway may have a client of any volume, so silence never means that it has none. A gateway serves a client only
//! under the session that admitted it, and only while that has a lease. So whatever relies on a poll needs an answer from
//! each session, or else its end, which is durable.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_commands::seen::no_longer_the_same;
use weir_core::{SessionId, VolumeId};
use weir_host::Instant;
use weir_wire::control::{Notification, PollId, ReportClients};
use weir_wire::types::VolumeInfo;
use weir_wire::types::writers::{Attachment, ClientList, OpenClient, Whom};
use weir_wire::{AdminError, refusal};

use super::{Sessions, Volumes};
use crate::context::Context;

/// This is enough to tell an operator who uses a volume, and small enough for one message.
const MAX_CLIENTS_LISTED: usize = 10_000;
const SURVEY_EVERY: Duration = Duration::from_secs(5);

pub struct ClientPoll {
    volumes: BTreeSet<VolumeId>,
    /// The sessions that have not answered. One that has joined since can have only clients that were looked up since.
    silent: BTreeSet<SessionId>,
    /// Those of them that were renewing, so that an answer is worth waiting for.
    awaited: BTreeSet<SessionId>,
    list: ClientList,
    /// The volumes that have been looked up since the poll began. A gateway may have answered before that.
    opened_meanwhile: BTreeSet<VolumeId>,
    /// The name of one that has got another tenant since. The caller's scope was checked before that.
    given_away: Option<String>,
}

impl ClientPoll {
    fn check_tenants(&self) -> Result<&Self, AdminError> {
        self.given_away.as_ref().map_or(Ok(self), |name| Err(no_longer_the_same(name)))
    }
}

impl Volumes {
    /// The poll is kept until [`Self::end_client_poll`] is called.
    pub fn begin_client_poll(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        volumes: Vec<VolumeId>,
    ) -> PollId {
        self.begin_poll(cx, sessions, volumes, None, |_| true)
    }

    /// Begins a poll that the gateways answer once they have disconnected `whom`.
    pub fn begin_eviction(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        volumes: Vec<VolumeId>,
        whom: Whom,
    ) -> PollId {
        self.begin_poll(cx, sessions, volumes, Some(whom), |_| true)
    }

    /// Keeps finding out which gateways serve volumes only for attachments, since one that has died cannot be asked.
    pub fn survey_uses(&mut self, cx: &mut Context, sessions: &mut Sessions) {
        if cx.now < self.survey.1 {
            return;
        }
        self.survey.0.map(|last| self.client_polls.remove(&last));
        let (volumes, gateways): (Vec<_>, BTreeSet<_>) = sessions.uses_that_may_be_plain(self).unzip();
        let poll = (!volumes.is_empty())
            .then(|| self.begin_poll(cx, sessions, volumes, None, |it| gateways.contains(it)));
        self.survey = (poll, cx.now + SURVEY_EVERY);
    }

    /// Begins a poll of the gateways at which the volume is known to be in use.
    pub fn begin_poll_of_users(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        volume: VolumeId,
    ) -> PollId {
        let users = sessions.users_of(volume).filter_map(|id| Some(sessions.get(&id)?.record.name.clone()));
        let users = BTreeSet::from_iter(users);
        self.begin_poll(cx, sessions, vec![volume], None, |name| users.contains(name))
    }

    /// Returns the volume's clients, unless there may be others.
    pub(super) fn end_poll_of_users(
        &mut self,
        sessions: &Sessions,
        id: PollId,
        volume: VolumeId,
    ) -> Option<Vec<(String, OpenClient)>> {
        let poll = self.client_polls.remove(&id).expect("a poll is ended once");
        let is_silent = |user| poll.silent.contains(&user) && sessions.contains_key(&user);
        (poll.opened_meanwhile.is_empty() && !sessions.users_of(volume).any(is_silent))
            .then_some(poll.list.clients)
    }

    fn begin_poll(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        ids: Vec<VolumeId>,
        evicted: Option<Whom>,
        is_awaited: impl Fn(&str) -> bool,
    ) -> PollId {
        let id = PollId(self.issue_fencing_token(cx).0);
        let renewing = sessions
            .iter()
            .filter(|(_, session)| is_awaited(&session.record.name))
            .filter(|(_, session)| session.steady_for(cx.now).is_some() || session.is_expected(cx.now));
        let awaited: BTreeSet<SessionId> = renewing.map(|(&session, _)| session).collect();
        let ids = BTreeSet::from_iter(ids);
        let info_of = |id: &VolumeId| Some(self.all.get(id)?.record.info.clone());
        let infos: Vec<_> = ids.iter().filter_map(info_of).collect();
        let silent: BTreeSet<SessionId> = sessions.keys().copied().collect();
        // A gateway that is silent now hears of an eviction with the renewal that revives its lease.
        for &session in if evicted.is_some() { &silent } else { &awaited } {
            sessions.tell(cx, session, Notification::ListClients(id, infos.clone(), evicted.clone()));
        }
        let poll = ClientPoll {
            volumes: ids,
            silent,
            awaited,
            list: ClientList::default(),
            opened_meanwhile: BTreeSet::new(),
            given_away: None,
        };
        self.client_polls.insert(id, poll);
        id
    }

    pub fn note_clients(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        ReportClients { session, poll, clients }: ReportClients,
    ) {
        self.confirm_eviction(cx, session, poll);
        if let Some(poll) = self.client_polls.get_mut(&poll)
            && let Some(gateway) = sessions.get(&session).map(|session| session.record.name.clone())
            && poll.silent.remove(&session)
        {
            let unattached = clients.iter().filter(|it| it.attachment.get().is_none_or(Option::is_none));
            let doubtful = BTreeSet::from_iter(
                unattached.map(|it| it.volume).chain(poll.opened_meanwhile.iter().copied()),
            );
            let only_attached = Vec::from_iter(poll.volumes.difference(&doubtful).copied());
            let plain = clients.iter().filter(|it| it.attachment.get() == Some(&None)).map(|it| it.volume);
            let plain = BTreeSet::from_iter(plain.filter(|id| poll.volumes.contains(id)));
            let asked_for = clients.into_iter().filter(|client| poll.volumes.contains(&client.volume));
            poll.list.clients.extend(asked_for.map(|client| (gateway.clone(), client)));
            poll.list.clients.truncate(MAX_CLIENTS_LISTED);
            poll.awaited.remove(&session);
            for id in only_attached {
                sessions.note_only_attached_clients(session, id);
                self.note_plain_clients(cx, id, &gateway, false);
            }
            plain.into_iter().for_each(|id| self.note_plain_clients(cx, id, &gateway, true));
            cx.wake();
        }
    }

    pub fn note_plain_clients(&mut self, cx: &mut Context, id: VolumeId, gateway: &str, has_any: bool) {
        self.note_hosts(cx, id, |it| {
            it.with_plain_clients(|name, has| if name == gateway { has_any } else { has })
        });
    }

    pub(super) fn note_lookup(&mut self, volume: VolumeId) {
        for poll in self.client_polls.values_mut().filter(|poll| poll.volumes.contains(&volume)) {
            poll.opened_meanwhile.insert(volume);
        }
    }

    pub fn note_new_tenant(&mut self, volume: VolumeId) {
        for poll in self.client_polls.values_mut().filter(|poll| poll.volumes.contains(&volume)) {
            poll.given_away = Some(self.all[&volume].record.info.name.clone());
        }
    }

    /// Whether one of its volumes has been looked up since it began.
    pub(super) fn is_poll_outdated(&self, id: PollId) -> bool {
        !self.client_polls[&id].opened_meanwhile.is_empty()
    }

    pub fn is_client_poll_answered(&self, sessions: &Sessions, id: PollId) -> bool {
        !self.client_polls[&id].awaited.iter().any(|session| sessions.contains_key(session))
    }

    pub fn end_client_poll(&mut self, sessions: &Sessions, id: PollId) -> ClientList {
        let ClientPoll { volumes, silent, mut list, .. } =
            self.client_polls.remove(&id).expect("a poll is ended once");
        let name_of = |id: &SessionId| Some(sessions.get(id)?.record.name.clone());
        for volume in volumes {
            let owner = self.owner_of(sessions, volume).filter(|owner| silent.contains(owner));
            list.silent_owners.extend(owner.as_ref().and_then(name_of).map(|name| (name, volume)));
        }
        list.silent_gateways = silent.iter().filter_map(name_of).collect();
        list
    }

    /// Ends the sessions that have neither answered the poll nor a lease. A renewal would revive them with their clients.
    pub fn end_lapsed_sessions(&mut self, cx: &mut Context, sessions: &mut Sessions, id: PollId) {
        sessions.end_if_lapsed(cx, self, &self.client_polls[&id].silent.clone());
    }

    /// Fails if an attachment of the poll's `volume` has a client at this instant, or may have one.
    pub fn check_attachment_unused(
        &self,
        now: Instant,
        sessions: &Sessions,
        poll: PollId,
        volume: &VolumeInfo,
        attachment: &Attachment,
    ) -> Result<(), AdminError> {
        let (ClientPoll { silent, list, opened_meanwhile, .. }, name) =
            (self.client_polls[&poll].check_tenants()?, &volume.name);
        let is_its = |gateway: &&String| attachment.rank_of(gateway).is_some();
        let leased = silent.iter().filter_map(|id| sessions.get(id)).filter(|it| !it.lease.has_run_out(now));
        let why = if list.is_any_on(attachment) {
            refusal!(VolumeInUse, "it has a client")
        } else if self[volume.id].record.writers.may_have_waiting_guest(attachment.id) {
            refusal!(
                VolumeInUse,
                "its client has not disconnected, and may only be cut off. If it has crashed, give it up with \
                 `weir volume evict {name} --all`"
            )
        } else if let Some(gateway) = sessions.missing_gateways_of(now, volume.id).find(is_its) {
            refusal!(VolumeInUse, "a client may be waiting for {gateway}, which has lost its lease")
                .gateway(gateway)
        } else if let Some(gateway) = sessions.gateways_expecting_clients_of(now, volume.id).find(is_its) {
            refusal!(
                VolumeInUse,
                "a client may be coming back to {gateway}, since that or the controller has just started"
            )
            .gateway(gateway)
        } else if let Some(gateway) = leased.map(|session| &session.record.name).find(is_its) {
            refusal!(GatewaySilent, "it may have a client at {gateway}, which does not answer")
                .gateway(gateway)
        } else if opened_meanwhile.contains(&volume.id) {
            refusal!(Busy, "a client is connecting")
        } else {
            return Ok(());
        };
        let host = attachment.hypervisor();
        Err(why.reworded(|why| format!("the attachment of '{name}' for {host} stays: {why}")).volume(name))
    }

    /// Fails if one of the poll's volumes is in use at this instant, or may be. Every use begins with an attachment or
    /// a lookup. A gateway lists a client from before its lookup, and a later lookup is noted here. The
    /// error ends with the `advice`.
    ///
    /// Whoever acts on a success must call [`Self::end_lapsed_sessions`] in the same step.
    pub fn check_unused(
        &self,
        now: Instant,
        sessions: &Sessions,
        poll: PollId,
        advice: &str,
    ) -> Result<(), AdminError> {
        let ClientPoll { volumes, silent, list, opened_meanwhile, .. } =
            self.client_polls[&poll].check_tenants()?;
        let mut users: BTreeMap<VolumeId, String> =
            opened_meanwhile.iter().map(|&id| (id, "a client that is connecting".into())).collect();
        users.extend(list.in_words());
        let uses = volumes.iter().filter_map(|id| {
            let record = &self.all.get(id)?.record;
            let attachment = record.writers.attachments.all().next();
            let attached = attachment.map(|attachment| format!("attached at {}", attachment.gateway));
            let used = users.get(id).map(|user| format!("used by {user}"));
            let how =
                attached.into_iter().chain(used).reduce(|attached, used| format!("{attached} and {used}"))?;
            Some((&record.info.name, format!("{} is {how}", record.info.title())))
        });
        let (names, uses): (Vec<_>, Vec<_>) = uses.unzip();
        match (uses.first(), uses.len().saturating_sub(1)) {
            (None, _) => {}
            (Some(only), 0) => {
                return Err(refusal!(VolumeInUse, "{only}: end that use{advice}").volumes(names));
            }
            (Some(first), more) => {
                return Err(refusal!(
                    VolumeInUse,
                    "{first}, and {more} more are in use: end those uses{advice}"
                )
                .volumes(names));
            }
        }
        for info in volumes.iter().filter_map(|id| self.all.get(id)).map(|volume| &volume.record.info) {
            if let Some(gateway) = sessions.missing_gateways_of(now, info.id).next() {
                return Err(refusal!(
                    VolumeInUse,
                    "{} may have clients that are waiting for {gateway}, which has lost its lease: \
                     give them up with `weir volume evict {} --all`{advice}",
                    info.title(),
                    info.name
                )
                .volume(&info.name)
                .gateway(gateway));
            }
        }
        let leased = silent.iter().filter_map(|id| sessions.get(id)).find(|it| !it.lease.has_run_out(now));
        match leased.zip(volumes.iter().find_map(|id| self.all.get(id))) {
            None => Ok(()),
            Some((session, volume)) => Err(refusal!(
                GatewaySilent,
                "{} may be used by clients of {}, which does not answer: try again when it does{advice}",
                volume.record.info.title(),
                session.record.name
            )
            .volume(&volume.record.info.name)
            .gateway(&session.record.name)),
        }
    }
}

//! Asking the gateways who has some volumes open.
//!
//! They are asked when an operator wants to know. Reports that came with each renewal would be out of date just when
//! it matters, which is right after a client has connected or left.

use std::collections::{BTreeMap, BTreeSet};

use weir_core::{SessionId, VolumeId};
use weir_host::Instant;
use weir_wire::control::{Notification, PollId, ReportClients};
use weir_wire::writers::{ClientList, Whom};

use super::sessions::Session;
use super::{Sessions, Volumes};
use crate::context::Context;

/// This is enough to tell an operator who uses a volume, and small enough for one message.
const MAX_CLIENTS_LISTED: usize = 10_000;

pub struct ClientPoll {
    volumes: BTreeSet<VolumeId>,
    awaited: BTreeSet<SessionId>,
    answered: BTreeSet<SessionId>,
    list: ClientList,
    /// The volumes that have been looked up since the poll began. A gateway may have answered before that.
    opened_meanwhile: BTreeSet<VolumeId>,
}

impl Volumes {
    /// The poll is kept until [`Self::end_client_poll`] is called.
    pub fn begin_client_poll(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        volumes: Vec<VolumeId>,
    ) -> PollId {
        self.begin_poll(cx, sessions, volumes, None)
    }

    /// Begins a poll that the gateways answer once they have disconnected `whom`.
    pub fn begin_eviction(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        volumes: Vec<VolumeId>,
        whom: Whom,
    ) -> PollId {
        self.begin_poll(cx, sessions, volumes, Some(whom))
    }

    fn begin_poll(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        ids: Vec<VolumeId>,
        evicted: Option<Whom>,
    ) -> PollId {
        let id = PollId(self.issue_fencing_token(cx).0);
        let renewing = sessions
            .iter()
            .filter(|(_, session)| session.steady_for(cx.now).is_some() || session.is_expected(cx.now));
        let awaited: BTreeSet<SessionId> = renewing.map(|(&session, _)| session).collect();
        let info_of = |id: &VolumeId| Some(self.all.get(id)?.record.info.clone());
        let infos: Vec<_> = ids.iter().filter_map(info_of).collect();
        // A gateway that is silent now hears of an eviction with the renewal that revives its lease.
        let told = sessions.keys().copied().filter(|id| evicted.is_some() || awaited.contains(id));
        for session in told.collect::<Vec<_>>() {
            sessions.tell(cx, session, Notification::ListClients(id, infos.clone(), evicted.clone()));
        }
        let poll = ClientPoll {
            volumes: ids.into_iter().collect(),
            awaited,
            answered: BTreeSet::new(),
            list: ClientList::default(),
            opened_meanwhile: BTreeSet::new(),
        };
        self.client_polls.insert(id, poll);
        id
    }

    pub fn note_clients(
        &mut self,
        cx: &mut Context,
        sessions: &Sessions,
        ReportClients { session, poll, clients }: ReportClients,
    ) {
        if let Some(poll) = self.client_polls.get_mut(&poll)
            && let Some(gateway) = sessions.get(&session).map(|session| &session.record.name)
            && poll.awaited.remove(&session)
        {
            let asked_for = clients.into_iter().filter(|client| poll.volumes.contains(&client.volume));
            poll.list.clients.extend(asked_for.map(|client| (gateway.clone(), client)));
            poll.list.clients.truncate(MAX_CLIENTS_LISTED);
            poll.answered.insert(session);
            cx.wake();
        }
    }

    pub(super) fn note_lookup(&mut self, volume: VolumeId) {
        for poll in self.client_polls.values_mut().filter(|poll| poll.volumes.contains(&volume)) {
            poll.opened_meanwhile.insert(volume);
        }
    }

    pub fn is_client_poll_answered(&self, id: PollId) -> bool {
        self.client_polls[&id].awaited.is_empty()
    }

    pub fn end_client_poll(&mut self, now: Instant, sessions: &Sessions, id: PollId) -> ClientList {
        let mut poll = self.client_polls.remove(&id).expect("a poll is ended once");
        for &volume in &poll.volumes {
            if let Some(owner) =
                self.live_owner_of(now, sessions, volume).filter(|owner| !poll.answered.contains(owner))
            {
                poll.list.silent_owners.push((sessions[&owner].record.name.clone(), volume));
            }
        }
        let is_silent =
            |id, session: &Session| !poll.answered.contains(id) && !session.lease.has_run_out(now);
        let silent = sessions.iter().filter(|(id, session)| is_silent(*id, session));
        poll.list.silent_gateways = silent.map(|(_, session)| session.record.name.clone()).collect();
        poll.list
    }

    /// Ends the poll, and fails if one of its volumes is in use at this instant. Every use begins with an attachment or
    /// a lookup. A gateway lists a client from before its lookup, and a later lookup is noted here. The
    /// error ends with the `advice`.
    pub fn check_unused(
        &mut self,
        now: Instant,
        sessions: &Sessions,
        poll: PollId,
        advice: &str,
    ) -> Result<(), String> {
        let ClientPoll { volumes, opened_meanwhile, .. } = &self.client_polls[&poll];
        let (volumes, opened_meanwhile) = (volumes.clone(), opened_meanwhile.clone());
        let mut users: BTreeMap<VolumeId, String> =
            opened_meanwhile.into_iter().map(|id| (id, "a client that is connecting".into())).collect();
        users.extend(self.end_client_poll(now, sessions, poll).in_words());
        let mut uses = volumes.iter().filter_map(|id| {
            let record = &self.all.get(id)?.record;
            let attachment = record.writers.attachments.all().next();
            let attached = attachment.map(|attachment| format!("attached at {}", attachment.gateway));
            let used = users.get(id).map(|user| format!("used by {user}"));
            let how =
                attached.into_iter().chain(used).reduce(|attached, used| format!("{attached} and {used}"))?;
            Some(format!("{} is {how}", record.info.title()))
        });
        match (uses.next(), uses.count()) {
            (None, _) => Ok(()),
            (Some(only), 0) => Err(format!("{only}: end that use{advice}")),
            (Some(first), more) => {
                Err(format!("{first}, and {more} more are in use: end those uses{advice}"))
            }
        }
    }
}

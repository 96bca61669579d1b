//! Asking the gateways who has some volumes open.
//!
//! They are asked when an operator wants to know. Reports that came with each renewal would be out of date just when
//! it matters, which is right after a client has connected or left.
//!
//! A gateway serves a client only under the session that admitted it, and only while that has a lease. So an eviction needs an
//! answer from each session, or else its end, which is durable. Whether a volume is in use is [on record](super::uses).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use weir_core::{FencingToken, SessionId, VolumeId};
use weir_wire::control::{Notification, PollId, ReportClients};
use weir_wire::types::writers::{ClientList, OpenClient, Whom};

use super::{Sessions, Volumes};
use crate::context::Context;

/// This is enough to tell an operator who uses a volume, and small enough for one message.
const MAX_CLIENTS_LISTED: usize = 10_000;

/// Thousands may be under way while thousands of clients connect, so a lookup finds its own by the volume.
#[derive(Default)]
pub struct ClientPolls {
    all: BTreeMap<PollId, ClientPoll>,
    by_volume: BTreeSet<(VolumeId, PollId)>,
}

impl Deref for ClientPolls {
    type Target = BTreeMap<PollId, ClientPoll>;

    fn deref(&self) -> &Self::Target {
        &self.all
    }
}

impl ClientPolls {
    fn begin(&mut self, id: PollId, poll: ClientPoll) {
        self.by_volume.extend(poll.volumes.iter().map(|&volume| (volume, id)));
        self.all.insert(id, poll);
    }

    fn end(&mut self, id: PollId) -> ClientPoll {
        let poll = self.all.remove(&id).expect("a poll is ended once");
        poll.volumes.iter().for_each(|&volume| _ = self.by_volume.remove(&(volume, id)));
        poll
    }
}

pub struct ClientPoll {
    volumes: BTreeSet<VolumeId>,
    /// The sessions that have not answered. One that has joined since can have only clients that were looked up since.
    silent: BTreeSet<SessionId>,
    /// Those of them that were renewing, so that an answer is worth waiting for.
    awaited: BTreeSet<SessionId>,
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
        let poll = self.client_polls.end(id);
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
        };
        self.client_polls.begin(id, poll);
        id
    }

    pub fn note_clients(
        &mut self,
        cx: &mut Context,
        sessions: &Sessions,
        ReportClients { session, poll, clients }: ReportClients,
    ) {
        self.confirm_eviction(cx, session, poll);
        if let Some(poll) = self.client_polls.all.get_mut(&poll)
            && let Some(gateway) = sessions.get(&session).map(|session| session.record.name.clone())
            && poll.silent.remove(&session)
        {
            let asked_for = clients.into_iter().filter(|client| poll.volumes.contains(&client.volume));
            poll.list.clients.extend(asked_for.map(|client| (gateway.clone(), client)));
            poll.list.clients.truncate(MAX_CLIENTS_LISTED);
            poll.awaited.remove(&session);
            cx.wake();
        }
    }

    pub(super) fn note_lookup(&mut self, volume: VolumeId) {
        let ClientPolls { all, by_volume } = &mut self.client_polls;
        for (_, id) in by_volume.range((volume, PollId(0))..=(volume, PollId(u64::MAX))) {
            all.get_mut(id).expect("it is under way").opened_meanwhile.insert(volume);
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
        let ClientPoll { volumes, silent, mut list, .. } = self.client_polls.end(id);
        let name_of = |id: &SessionId| Some(sessions.get(id)?.record.name.clone());
        for volume in volumes {
            let owner = self.owner_of(sessions, volume).filter(|owner| silent.contains(owner));
            list.silent_owners.extend(owner.as_ref().and_then(name_of).map(|name| (name, volume)));
        }
        list.silent_gateways = silent.iter().filter_map(name_of).collect();
        list
    }

    /// Ends the uses of the clients that the eviction is meant for, and that no gateway has.
    pub fn give_up_clients(&self, cx: &mut Context, sessions: &mut Sessions, id: PollId, whom: &Whom) {
        let ClientPoll { volumes, silent, list, .. } = &self.client_polls[&id];
        for &volume in volumes {
            let may_be = |token| {
                let mut clients = list.clients.iter().filter(|(_, it)| it.volume == volume);
                list.clients.len() == MAX_CLIENTS_LISTED
                    || clients.any(|(_, it)| it.fencing_token.is_none_or(|it| it == token))
            };
            // A poll's number is a fencing token too, so a connection with a lower one was there to be listed.
            let is_unknown =
                |session, token: FencingToken| token.0 < id.0 && !silent.contains(&session) && !may_be(token);
            sessions.give_up_clients(cx, volume, whom, is_unknown);
        }
    }

    /// Ends the sessions that have neither answered the poll nor a lease. A renewal would revive them with their clients.
    pub fn end_lapsed_sessions(&mut self, cx: &mut Context, sessions: &mut Sessions, id: PollId) {
        sessions.end_if_lapsed(cx, self, &self.client_polls[&id].silent.clone());
    }
}

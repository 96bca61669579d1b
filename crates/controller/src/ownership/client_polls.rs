//! Asking the gateways who has some volumes open.
//!
//! They are asked when an operator wants to know. Reports that came with each renewal would be out of date just when
//! it matters, which is right after a client has connected or left.

use std::collections::BTreeSet;

use weir_core::{SessionId, VolumeId};
use weir_wire::control::{News, PollId, ReportClients};
use weir_wire::writers::ClientList;

use crate::cell::Cell;

/// Enough to tell an operator who uses a volume, and small enough for one message.
const MAX_CLIENTS_LISTED: usize = 10_000;

pub struct ClientPoll {
    volumes: BTreeSet<VolumeId>,
    awaited: BTreeSet<SessionId>,
    answered: BTreeSet<SessionId>,
    list: ClientList,
}

impl Cell {
    /// The poll is kept until [`Self::end_client_poll`] is called.
    pub fn begin_client_poll(&mut self, volumes: Vec<VolumeId>) -> PollId {
        let id = PollId(self.issue_ticket().0);
        let renewing = self
            .sessions
            .iter()
            .filter(|(_, session)| session.steady_for(self.now).is_some() || session.is_expected(self.now));
        let awaited: BTreeSet<SessionId> = renewing.map(|(&session, _)| session).collect();
        awaited.iter().for_each(|&session| self.tell(session, News::ListClients(id, volumes.clone())));
        let poll = ClientPoll {
            volumes: volumes.into_iter().collect(),
            awaited,
            answered: BTreeSet::new(),
            list: ClientList::default(),
        };
        self.volumes.client_polls.insert(id, poll);
        id
    }

    pub fn note_clients(&mut self, ReportClients { session, poll, clients }: ReportClients) {
        if let Some(poll) = self.volumes.client_polls.get_mut(&poll)
            && let Some(gateway) = self.sessions.get(&session).map(|session| &session.record.name)
            && poll.awaited.remove(&session)
        {
            let asked_for = clients.into_iter().filter(|client| poll.volumes.contains(&client.volume));
            poll.list.clients.extend(asked_for.map(|client| (gateway.clone(), client)));
            poll.list.clients.truncate(MAX_CLIENTS_LISTED);
            poll.answered.insert(session);
            self.stirred = true;
        }
    }

    pub fn is_client_poll_answered(&self, id: PollId) -> bool {
        self.volumes.client_polls[&id].awaited.is_empty()
    }

    pub fn end_client_poll(&mut self, id: PollId) -> ClientList {
        let mut poll = self.volumes.client_polls.remove(&id).expect("a poll is ended once");
        for &volume in &poll.volumes {
            if let Some(owner) = self.live_owner_of(volume).filter(|owner| !poll.answered.contains(owner)) {
                poll.list.silent_owners.push((self.sessions[&owner].record.name.clone(), volume));
            }
        }
        poll.list
    }
}

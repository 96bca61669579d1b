//! What gateways are told, in the answers to their renewals.

use std::collections::VecDeque;

use weir_core::{SessionId, VolumeId};
use weir_wire::control::{Cursor, LeaseGrant, Notification, Refusal, Renewal, WriteAdmission};

use crate::cell::Cell;

/// News is only hints, so a gateway that is this far behind loses the oldest.
const MAX_QUEUED: usize = 16_384;
const MAX_PER_RENEWAL: usize = 2048;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    Quiet,
    /// Worth an answer, once more has had a moment to gather.
    Soon,
    Now,
}

/// A session's unconfirmed news. Items are numbered from zero in each term.
#[derive(Default)]
pub struct Mailbox {
    queue: VecDeque<Notification>,
    first: u64,
    /// One past the last item that somebody is waiting on.
    urgent_end: u64,
    told: Option<([WriteAdmission; 2], bool)>,
    terms: LeaseGrant,
    /// Than the gateway has been told. It may be waiting for them.
    has_better_terms: bool,
}

impl Mailbox {
    /// One past the last item.
    pub fn end(&self) -> u64 {
        self.first + self.queue.len() as u64
    }

    pub fn has_confirmed(&self, end: u64) -> bool {
        self.first >= end
    }

    pub(super) fn note_terms(&mut self, terms: LeaseGrant) {
        self.has_better_terms = terms > std::mem::replace(&mut self.terms, terms);
    }

    pub(super) fn confirm(&mut self, end: u64) {
        while self.first < end && self.queue.pop_front().is_some() {
            self.first += 1;
        }
    }
}

impl Cell {
    pub fn tell(&mut self, session: SessionId, notifications: Notification) {
        let Some(mailbox) = self.sessions.get_mut(&session).map(|session| &mut session.mailbox) else {
            return;
        };
        if mailbox.queue.len() == MAX_QUEUED {
            mailbox.confirm(mailbox.first + 1);
        }
        let is_urgent = matches!(
            notifications,
            Notification::HandOver(..) | Notification::ListClients(..) | Notification::Cut(..)
        );
        self.stirred |= is_urgent || mailbox.queue.is_empty();
        mailbox.queue.push_back(notifications);
        if is_urgent {
            mailbox.urgent_end = mailbox.end();
        }
    }

    pub fn tell_owner(&mut self, volume: VolumeId, notifications: Notification) {
        if let Some(owner) = self.owner_of(volume) {
            self.tell(owner, notifications);
        }
    }

    /// How soon a renewal that came with `cursor` should be answered.
    pub fn urgency(&self, id: SessionId, cursor: Option<Cursor>) -> Urgency {
        let cursor = cursor.filter(|cursor| cursor.term == self.term);
        let (Some(session), Some(cursor)) = (self.sessions.get(&id), cursor) else {
            return Urgency::Now;
        };
        let (mailbox, space) = (&session.mailbox, self.room.space);
        let is_held_back = session.lease.awaits_renewal() || self.may_lift_limit(id);
        if !mailbox.has_confirmed(mailbox.urgent_end) || mailbox.has_better_terms || is_held_back {
            Urgency::Now
        } else if !mailbox.queue.is_empty()
            || cursor.nodes != self.nodes.version
            || mailbox.told != Some((space.write_admission, space.under_pressure))
        {
            Urgency::Soon
        } else {
            Urgency::Quiet
        }
    }

    pub fn renewal(
        &mut self,
        session: SessionId,
        cursor: Option<Cursor>,
        lease: LeaseGrant,
    ) -> Result<Renewal, Refusal> {
        let mailbox = &mut self.sessions.get_mut(&session).ok_or(Refusal::SessionEnded)?.mailbox;
        let space = self.room.space;
        mailbox.told = Some((space.write_admission, space.under_pressure));
        let notifications: Vec<Notification> = mailbox.queue.iter().take(MAX_PER_RENEWAL).cloned().collect();
        let next = Cursor {
            term: self.term,
            notifications: mailbox.first + notifications.len() as u64,
            nodes: self.nodes.version,
        };
        let knows_nodes = cursor.is_some_and(|cursor| (cursor.term, cursor.nodes) == (next.term, next.nodes));
        Ok(Renewal {
            lease,
            cell: self.record.id,
            metadata_version: self.metadata_version,
            cursor: next,
            settings: self.room.settings,
            space,
            nodes: (!knows_nodes).then(|| self.nodes.views()),
            notifications,
        })
    }
}

//! What gateways are told, in the answers to their renewals.

use std::collections::VecDeque;

use weir_core::{PieceId, SessionId, VolumeId};
use weir_host::Instant;
use weir_wire::control::{Cursor, LeaseGrant, Notification, Space, WriteAdmission};

use super::{Sessions, Volumes};
use crate::context::Context;
use crate::membership::Membership;

/// Notifications are only hints, so a gateway that is this far behind loses the oldest.
const MAX_QUEUED: usize = 16_384;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    Quiet,
    /// There is something to tell, once more has had a moment to gather.
    Soon,
    Now,
}

/// Stands for what a gateway needs in order to go on without controllers. It cannot do that with an earlier state of them.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Provisions {
    /// Its origin, and how many revisions of it have been begun.
    pub credit: Option<(PieceId, u32)>,
    pub roster_serial: u64,
}

/// The notifications that a session has not confirmed. They are numbered from zero in each term.
#[derive(Default)]
pub struct NotificationQueue {
    items: VecDeque<Notification>,
    first: u64,
    /// The number after that of the last notification that somebody is waiting on.
    urgent_end: u64,
    told: Option<([WriteAdmission; 2], bool, bool)>,
    provisions: Provisions,
    /// The serial of the roster that the gateway had been told of before it last renewed.
    heard_roster: u64,
    lease: LeaseGrant,
    /// Whether the lease is better than the one that the gateway has been told of. The gateway may be waiting for that.
    has_better_lease: bool,
}

impl NotificationQueue {
    /// Returns the number after that of the last notification.
    pub fn end(&self) -> u64 {
        self.first + self.items.len() as u64
    }

    pub fn has_confirmed(&self, end: u64) -> bool {
        self.first >= end
    }

    /// That a credit has ended is no reason to hurry, since another usually follows.
    fn lacks(&self, Provisions { credit, roster_serial }: Provisions) -> bool {
        self.provisions != Provisions { credit: credit.or(self.provisions.credit), roster_serial }
    }

    pub(super) fn note_renewal(&mut self, lease: LeaseGrant) {
        self.heard_roster = self.provisions.roster_serial;
        self.has_better_lease = lease > std::mem::replace(&mut self.lease, lease);
    }

    pub(super) fn confirm(&mut self, end: u64) {
        while self.first < end && self.items.pop_front().is_some() {
            self.first += 1;
        }
    }
}

impl Sessions {
    pub fn tell(&mut self, cx: &mut Context, session: SessionId, notification: Notification) {
        let Some(notifications) = self.all.get_mut(&session).map(|session| &mut session.notifications) else {
            return;
        };
        if notifications.items.len() == MAX_QUEUED {
            notifications.confirm(notifications.first + 1);
        }
        let is_urgent = matches!(
            notification,
            Notification::HandOver(..) | Notification::ListClients(..) | Notification::Cut(..)
        );
        cx.wake_if(is_urgent || notifications.items.is_empty());
        notifications.items.push_back(notification);
        if is_urgent {
            notifications.urgent_end = notifications.end();
        }
    }

    pub(super) fn has_heard_of_roster(&self, now: Instant, id: SessionId, serial: u64) -> bool {
        self[&id].steady_for(now).is_some() && self[&id].notifications.heard_roster == serial
    }

    /// Only the gateways that are renewing count.
    pub fn have_all_heard_of_roster(&self, now: Instant, serial: u64) -> bool {
        self.values().all(|it| it.steady_for(now).is_none() || it.notifications.heard_roster == serial)
    }

    pub fn tell_owner(
        &mut self,
        cx: &mut Context,
        volumes: &Volumes,
        volume: VolumeId,
        notification: Notification,
    ) {
        if let Some(owner) = volumes.owner_of(self, volume) {
            self.tell(cx, owner, notification);
        }
    }

    /// Returns how soon a renewal that came with `cursor` should be answered.
    pub fn priority(
        &self,
        cx: &Context,
        nodes: &Membership,
        space: Space,
        id: SessionId,
        cursor: Option<Cursor>,
        provisions: Provisions,
    ) -> Priority {
        let cursor = cursor.filter(|cursor| cursor.term == cx.term_identity);
        let (Some(session), Some(cursor)) = (self.get(&id), cursor) else {
            return Priority::Now;
        };
        let notifications = &session.notifications;
        let is_held_back = session.lease.awaits_renewal() || self.may_lift_limit(nodes, id);
        if !notifications.has_confirmed(notifications.urgent_end)
            || notifications.has_better_lease
            || notifications.lacks(provisions)
            || is_held_back
        {
            Priority::Now
        } else if !notifications.items.is_empty()
            || cursor.nodes != nodes.version()
            || notifications.told != Some(space.urgent_part())
        {
            Priority::Soon
        } else {
            Priority::Quiet
        }
    }

    /// Returns the notifications for the answer to a renewal, and the number of the one after them. The answer also
    /// has this `summary` of space, and these `provisions`.
    pub fn next_notifications(
        &mut self,
        id: SessionId,
        summary: Space,
        provisions: Provisions,
    ) -> Option<(Vec<Notification>, u64)> {
        let queue = &mut self.all.get_mut(&id)?.notifications;
        (queue.told, queue.provisions) = (Some(summary.urgent_part()), provisions);
        let notifications: Vec<Notification> = queue.items.iter().take(Cursor::MAX_STEP).cloned().collect();
        let end = queue.first + notifications.len() as u64;
        Some((notifications, end))
    }
}

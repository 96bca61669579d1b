//! Sessions whose leases a forgotten quorum of recorders may still be extending.
//!
//! The recorders that are left cannot recall such a lease, and an operator cannot tell a dead node from one that is cut off. So the
//! session lasts until its gateway has heard of the change, is known to have stopped, or has been silent for so long that it needs
//! a recorder that is left.

use std::time::Duration;

use weir_core::compat::{Added, Gate};
use weir_core::{Roster, SessionId};
use weir_host::Instant;
use weir_wire::recorder::UNANIMOUS_AFTER;
use weir_wire::types::{LEASE, LEASE_MARGIN};

use super::Sessions;
use super::lease::Extension;
use super::sessions::Session;
use crate::context::{Context, LONGEST_LEASE};
use crate::recording::Recording;
use crate::records::{Key, Stranded};

/// The two clocks may differ by one margin in each lease.
const STRANDED_FOR: Duration = UNANIMOUS_AFTER
    .saturating_add(LEASE_MARGIN.saturating_mul((UNANIMOUS_AFTER.as_secs() / LEASE.as_secs()) as u32))
    .saturating_add(LONGEST_LEASE);

impl Session {
    pub(super) fn may_be_stranded(&self, now: Instant) -> bool {
        self.record
            .stranded
            .get()
            .is_some_and(|&it| it == Stranded::ForGood || self.silent_for(now) < STRANDED_FOR)
    }
}

impl Sessions {
    /// Call this whenever a recorder that may be running has been given up.
    pub fn note_given_up_recorders(&mut self, cx: &mut Context, gate: Gate<11>, roster: &Roster<String>) {
        let stranded = match roster.panels().all(|panel| panel.members().next().is_some()) {
            _ if roster.recalls_every_lease() => return,
            true => Stranded::ForAWhile,
            false => Stranded::ForGood,
        };
        for (&id, session) in
            self.all.iter_mut().filter(|(_, it)| it.lease.extension != Extension::Impossible)
        {
            session.record.stranded = Added::new(gate, stranded);
            cx.put(Key::Session(id), &session.record);
        }
    }

    /// A gateway drops its former rosters at once if it hears that a quorum has been given up, and otherwise after a lease.
    pub fn review_stranded(&mut self, cx: &mut Context, recording: &Recording) {
        let drops_at_once = recording.roster().is_some_and(|roster| !roster.recalls_every_lease());
        let needed = if drops_at_once { 2 * LEASE_MARGIN } else { 2 * LEASE };
        let has_heard = |(&id, session): (&SessionId, &Session)| {
            session.record.stranded.get()?;
            let has_heard = self.has_heard_of_roster(cx.now, id, recording.roster_serial());
            (has_heard && session.steady_for(cx.now)? >= needed).then_some(id)
        };
        Vec::from_iter(self.iter().filter_map(has_heard))
            .into_iter()
            .for_each(|id| self.end_stranding(cx, id));
    }

    /// Returns the silent gateways whose volumes wait for that reason.
    pub fn stranded_gateways(&self, now: Instant) -> impl Iterator<Item = (SessionId, &String)> {
        let waits = move |it: &Session| {
            it.may_be_stranded(now)
                && it.steady_for(now).is_none()
                && !it.is_expected(now)
                && !it.has_died(now)
        };
        self.iter().filter(move |(_, it)| waits(it)).map(|(&id, it)| (id, &it.record.name))
    }

    pub fn end_stranding(&mut self, cx: &mut Context, id: SessionId) {
        if let Some(session) = self.all.get_mut(&id) {
            session.record.stranded = Added::default();
            cx.put(Key::Session(id), &session.record);
        }
    }
}

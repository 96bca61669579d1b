//! Ending a session before its lease has run out, because its gateway has left, or has been started again on the same
//! machine.
//!
//! The new run names those that it knows to be dead. That is a fact about the past, so it does no harm if it arrives
//! late or twice. It is not recorded, but each new leader is told again.
//!
//! A machine that was cloned with its memory has a copy of the run, which may die while the original serves. So the
//! session must also have fallen silent or hung up, and one that goes on renewing is taken to be alive.

use std::time::Duration;

use weir_core::SessionId;
use weir_host::Instant;
use weir_wire::control::{HEARTBEAT_INTERVAL, RunId};

use super::sessions::Session;
use super::{Sessions, Volumes};
use crate::context::Context;

/// A gateway that is alive sends a renewal as soon as the last has been answered, which takes one heartbeat interval at
/// most.
const SILENT_AFTER: Duration = HEARTBEAT_INTERVAL.saturating_add(Duration::from_millis(150));
/// What a run sent before it died has arrived by then.
const STRAGGLERS_WITHIN: Duration = Duration::from_secs(1);

impl Session {
    /// Whether the session may be ended before its lease has run out.
    pub(super) fn is_surely_dead(&self, now: Instant) -> bool {
        self.has_died(now) && !self.lease.has_credit
    }

    pub(super) fn has_died(&self, now: Instant) -> bool {
        self.reported_dead_at.is_some() && (self.has_hung_up || self.silent_for(now) > SILENT_AFTER)
    }

    /// Call this when the session has just renewed.
    pub(super) fn withdraw_report_of_death(&mut self, now: Instant) {
        if self.reported_dead_at.take_if(|at| now - *at > STRAGGLERS_WITHIN).is_some() {
            let gateway = &self.record.name;
            tracing::warn!(
                gateway,
                "a gateway that was reported dead is alive: has its machine been cloned?"
            );
        }
    }
}

impl Sessions {
    /// Takes a gateway's own word that it has stopped serving, as it would a successor's.
    pub fn note_departure(&mut self, now: Instant, id: SessionId) {
        let Some(session) = self.all.get_mut(&id) else { return };
        session.reported_dead_at.get_or_insert(now);
    }

    pub(super) fn note_dead_runs(&mut self, now: Instant, gateway: &str, dead_runs: &[RunId]) {
        for session in self.all.values_mut().filter(|session| session.record.name == gateway) {
            if session.record.run.is_some_and(|run| dead_runs.contains(&run)) {
                tracing::info!(gateway, "a gateway reports that its predecessor is dead");
                session.reported_dead_at.get_or_insert(now);
            }
        }
    }

    pub fn end_if_dead(&mut self, cx: &mut Context, volumes: &mut Volumes, id: SessionId) {
        if self.get(&id).is_some_and(|session| session.is_surely_dead(cx.now)) {
            self.end_session(cx, volumes, id);
        }
    }

    /// Ends the sessions that have been reported dead, if they `have_hung_up`.
    pub fn end_dead_sessions(
        &mut self,
        cx: &mut Context,
        volumes: &mut Volumes,
        have_hung_up: impl Fn(SessionId) -> bool,
    ) {
        let reported = self.all.iter_mut().filter(|(_, session)| session.reported_dead_at.is_some());
        let dead = reported.filter_map(|(&id, session)| {
            session.has_hung_up = have_hung_up(id);
            session.is_surely_dead(cx.now).then_some(id)
        });
        Vec::from_iter(dead).into_iter().for_each(|id| self.end_session(cx, volumes, id));
    }
}

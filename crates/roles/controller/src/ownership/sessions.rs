//! Sessions, and what follows when their leases run out.
//!
//! A lease that has run out ends its session only once somebody wants one of its volumes. Until then a renewal
//! revives it, so a gateway that was merely cut off from the controllers drops no connection.

use std::collections::BTreeSet;
use std::time::Duration;

use weir_core::{MetadataVersion, Policy, SessionId, VolumeId};
use weir_host::Instant;
use weir_wire::control::{Join, LeaseGrant, Refusal, Renew};
use weir_wire::status::Counters;
use weir_wire::writers::ShutOuts;

use super::Lease;
use super::notifications::NotificationQueue;
use crate::membership::SUSPECT_AFTER;
use crate::records::{self, Key, SessionRecord};
use crate::state::ControllerState;
use crate::status::Traffic;

/// A session whose lease ran out this long ago is ended even though nobody has asked.
const ABANDONED_AFTER: Duration = Duration::from_secs(600);
const MAX_SESSIONS: usize = 16_384;
const MAX_TEXT_BYTES: usize = 255;
const MAX_WAITS: usize = 16;

pub struct Session {
    pub record: SessionRecord,
    pub lease: Lease,
    /// Its last renewal, or the start of the term. The controller's own pauses move it on.
    renewed: Instant,
    /// Since when its renewals have come without a break. None before the first of this term.
    steady_since: Option<Instant>,
    /// Since when its renewals have come through a standby.
    pub relayed_since: Option<Instant>,
    /// Whether its volumes have been put up for adoption since it last renewed.
    has_expired: bool,
    /// When a [successor](super::succession) said that its process had ended.
    pub(super) reported_dead_at: Option<Instant>,
    pub volumes: BTreeSet<VolumeId>,
    pub notifications: NotificationQueue,
    counters: Counters,
    pub traffic: Traffic,
    pub waits: Vec<String>,
    pub shut_outs: Vec<ShutOuts>,
}

impl Session {
    pub fn new(record: SessionRecord, lease: Lease, now: Instant) -> Self {
        Self {
            record,
            lease,
            renewed: now,
            steady_since: None,
            relayed_since: None,
            has_expired: false,
            reported_dead_at: None,
            volumes: BTreeSet::new(),
            notifications: NotificationQueue::default(),
            counters: Counters::default(),
            traffic: Traffic::default(),
            waits: Vec::new(),
            shut_outs: Vec::new(),
        }
    }

    /// For how long it has been renewing, if it still is.
    pub fn steady_for(&self, now: Instant) -> Option<Duration> {
        self.steady_since.filter(|_| now - self.renewed < SUSPECT_AFTER).map(|since| now - since)
    }

    /// Whether its first renewal of this term is still to come, and not late.
    pub fn is_expected(&self, now: Instant) -> bool {
        self.steady_since.is_none() && now - self.renewed < SUSPECT_AFTER
    }

    /// The controller's own pauses do not count.
    pub(super) fn silent_for(&self, now: Instant) -> Duration {
        now - self.renewed
    }

    pub fn discount_pause(&mut self, pause: Duration) {
        self.renewed += pause;
    }
}

impl ControllerState {
    pub fn join(&mut self, join: Join) -> Result<SessionId, Refusal> {
        self.admit_software(&join.software).map_err(Refusal::Invalid)?;
        self.validate_store(&join.name, join.seen)?;
        if [&join.name, &join.address, &join.client_address].iter().any(|text| text.len() > MAX_TEXT_BYTES) {
            return Err(Refusal::Invalid(format!("a name or address has at most {MAX_TEXT_BYTES} bytes")));
        }
        if self.sessions.len() >= MAX_SESSIONS {
            return Err(Refusal::Invalid(format!("the cell has {MAX_SESSIONS} sessions already")));
        }
        self.note_dead_runs(&join);
        self.record.next_session += 1;
        self.save_cell();
        let id = SessionId(self.record.next_session);
        let record = SessionRecord {
            software: join.software,
            name: join.name,
            address: join.address,
            client_address: join.client_address,
            run: join.succession.run,
        };
        self.changes.push(records::put(Key::Session(id), &record));
        self.sessions.insert(id, Session::new(record, Lease::new(self.now), self.now));
        Ok(id)
    }

    /// Returns where clients reach the gateway of that name, as its newest session has it.
    pub fn client_address_of(&self, gateway: &str) -> Option<String> {
        let newest = self.sessions.values().rfind(|session| session.record.name == gateway)?;
        Some(newest.record.client_address.clone())
    }

    /// Takes a renewal's arrival. The term must be confirmed after this, and before [`Self::renewal`] goes out.
    pub fn renew(&mut self, mut renew: Renew) -> Result<LeaseGrant, Refusal> {
        let id = renew.session;
        self.validate_store_for(id, renew.seen)?;
        let is_recorded_by_quorum = self.may_lift_limit(id);
        let revives = Policy::COPIES.map(|copies| self.is_surely_not_replaced(id, copies));
        let session = self.sessions.get_mut(&id).ok_or(Refusal::SessionEnded)?;
        if session.steady_for(self.now).is_none() {
            session.steady_since = Some(self.now);
        }
        session.renewed = session.renewed.max(self.now);
        if is_recorded_by_quorum {
            session.lease.lift_limit();
        }
        if session.lease.renew(self.now) {
            self.changes.push(records::delete(Key::Lease(id)));
        }
        let lease = LeaseGrant { lasts: session.lease.lasts(), revives };
        session.notifications.note_lease(lease);
        session.has_expired = false;
        session.withdraw_report_of_death(self.now);
        if let Some(cursor) = renew.cursor.filter(|cursor| cursor.term == self.term) {
            session.notifications.confirm(cursor.notifications);
        }
        Self::add_counters(&mut self.counters, &mut session.counters, renew.counters);
        let timed = session.traffic.hear(self.now, &renew.latencies, session.counters);
        self.latencies = self.latencies.plus(&timed);
        renew.waits.truncate(MAX_WAITS);
        session.waits = renew.waits;
        renew.shut_outs.truncate(ShutOuts::MAX_REPORTED);
        session.shut_outs = renew.shut_outs;

        for (volume, garbage) in renew.garbage {
            if self.owner_of(volume) == Some(id) {
                self.set_garbage(volume, garbage);
            }
        }
        for activity in renew.activity {
            if self.owner_of(activity.volume) == Some(id) {
                self.note_activity(activity);
            }
        }
        for extent in renew.dying {
            if self.versions.tree().keeper_of(extent).and_then(|keeper| self.owner_of(keeper)) == Some(id) {
                self.withdraw_from_encoding(extent);
            }
        }
        Ok(lease)
    }

    /// A store that has lost the session is stale too, so this comes before asking whether it has ended.
    pub(super) fn validate_store_for(
        &mut self,
        id: SessionId,
        seen: Option<MetadataVersion>,
    ) -> Result<(), Refusal> {
        let name = self.sessions.get(&id).map_or("a gateway", |session| &session.record.name).to_owned();
        self.validate_store(&name, seen)
    }

    /// Returns the `lease` that it was given on arrival, unless the confirmation has cast doubt on them.
    pub fn confirm_renewal(&mut self, id: SessionId, arrived: Instant, lease: LeaseGrant) -> LeaseGrant {
        let Some(session) = self.sessions.get_mut(&id) else { return lease };
        session.lease.note_confirmed(arrived, self.metadata_version.revision);
        let lasts = lease.lasts.min(session.lease.lasts());
        if session.lease.awaited_revision().is_some() {
            self.ask_quorum_to_record();
        }
        LeaseGrant { lasts, ..lease }
    }

    pub(super) fn may_lift_limit(&self, id: SessionId) -> bool {
        let awaited = self.sessions.get(&id).and_then(|session| session.lease.awaited_revision());
        awaited.is_some_and(|revision| self.is_recorded_by_quorum(revision))
    }

    /// A rollback may have forgotten a successor, and what it wrote. So this takes all that a grant does.
    fn is_surely_not_replaced(&self, id: SessionId, copies: u8) -> bool {
        let mut volumes = self.sessions.get(&id).into_iter().flat_map(|session| &session.volumes);
        let may_have_these_copies = |id: &VolumeId| {
            let record = &self.volumes[*id].record;
            record.info.policy.copies() == copies || record.has_new_policy
        };
        self.stale_store().is_none()
            && (self.has_heard_enough_nodes(copies) || !volumes.any(may_have_these_copies))
    }

    pub fn watch_sessions(&mut self) {
        let mut abandoned = Vec::new();
        for (&id, session) in &mut self.sessions {
            if session.is_surely_dead(self.now) {
                abandoned.push(id);
                continue;
            }
            let left = session.lease.run_down(self.now, self.now - session.renewed);
            self.changes.extend(left.map(|left| records::put(Key::Lease(id), &left)));
            if !session.lease.has_run_out(self.now) {
                continue;
            }
            if !std::mem::replace(&mut session.has_expired, true) {
                session.volumes.iter().for_each(|&volume| self.volumes.put_up_for_adoption(volume, self.now));
            }
            if session.volumes.is_empty() || self.now - session.lease.end() > ABANDONED_AFTER {
                abandoned.push(id);
            }
        }
        abandoned.into_iter().for_each(|id| self.end_session(id));
    }

    /// From here on no renewal of it succeeds. Its lease must have run out, unless its gateway is dead.
    pub fn end_session(&mut self, id: SessionId) {
        let Some(session) = self.sessions.remove(&id) else { return };
        let has_stopped = session.lease.has_run_out(self.now) || session.is_surely_dead(self.now);
        assert!(has_stopped, "a session ends only once its gateway has stopped serving");
        tracing::info!(gateway = session.record.name, volumes = session.volumes.len(), "a session has ended");
        self.changes.extend([Key::Session(id), Key::Lease(id)].map(records::delete));
        session.volumes.into_iter().for_each(|volume| self.volumes.put_up_for_adoption(volume, self.now));
        self.wake = true;
    }
}

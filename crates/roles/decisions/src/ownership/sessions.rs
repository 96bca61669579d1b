//! Sessions, and what follows when their leases run out.
//!
//! A lease that has run out ends its session only once somebody wants one of its volumes, or must be rid of a client
//! that it may have. Until then a renewal revives it, so a gateway that was merely cut off from the controllers drops no
//! connection.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::time::Duration;

use weir_core::{SessionId, VolumeId};
use weir_host::Instant;
use weir_wire::Warning;
use weir_wire::control::{Join, LeaseGrant, Refusal, Renew};
use weir_wire::types::latency::Latencies;
use weir_wire::types::writers::ShutOuts;
use weir_wire::types::{Counters, LEASE, Portal};

use super::Volumes;
use super::lease::Lease;
use super::notifications::NotificationQueue;
use super::sightings::Sightings;
use super::traffic::Traffic;
use crate::cell_info::CellInfo;
use crate::context::Context;
use crate::counters::add_reported;
use crate::membership::{Membership, SUSPECT_AFTER};
use crate::ownership::uses::Register;
use crate::records::{Key, SessionRecord};

/// A session whose lease ran out this long ago is ended even though nobody has asked.
const ABANDONED_AFTER: Duration = Duration::from_secs(600);
const MAX_SESSIONS: usize = 16_384;
const MAX_TEXT_BYTES: usize = 255;
const MAX_WAITS: usize = 16;

pub struct Session {
    pub record: SessionRecord,
    pub lease: Lease,
    /// The time of its last renewal, or of the start of the term. The controller's own pauses are added to it.
    renewed: Instant,
    /// Since when its renewals have come without a break. It is None before the first of this term.
    steady_since: Option<Instant>,
    /// Whether a renewal or a claim has checked the store against what the gateway has seen.
    pub has_shown_version: bool,
    /// It is from an earlier term, and no renewal has yet said which unsaved versions it relies on.
    pub may_rely_on_lost_term: bool,
    /// It has been given a lease with no reservation but the grace period, since the store was validated and since any recall.
    pub(super) is_vouched_for: bool,
    /// The store's revision when it was found silent.
    pub(super) found_silent_at: Option<u64>,
    /// The connection of its last renewal has ended.
    pub(super) has_hung_up: bool,
    /// Since when its renewals have come through a standby.
    pub relayed_since: Option<Instant>,
    /// Whether its volumes have been put up for adoption since it last renewed.
    has_expired: bool,
    /// When a [successor](super::succession) said that its process had ended, or it said that it had left.
    pub(super) reported_dead_at: Option<Instant>,
    pub volumes: BTreeSet<VolumeId>,
    pub notifications: NotificationQueue,
    counters: Counters,
    /// The serial of the last batch of tallies that has been counted.
    tallied_up_to: u64,
    /// The serial of the last report of uses that has named it in this term.
    pub(super) last_report: u64,
    pub traffic: Traffic,
    pub waits: Vec<Warning>,
    pub shut_outs: Vec<ShutOuts>,
    portal: Portal,
}

impl Session {
    fn new(record: SessionRecord, lease: Lease, now: Instant) -> Self {
        Self {
            record,
            is_vouched_for: false,
            found_silent_at: lease.is_recorded().then_some(0),
            has_hung_up: false,
            lease,
            renewed: now,
            steady_since: None,
            has_shown_version: false,
            may_rely_on_lost_term: true,
            relayed_since: None,
            has_expired: false,
            reported_dead_at: None,
            volumes: BTreeSet::new(),
            notifications: NotificationQueue::default(),
            counters: Counters::default(),
            tallied_up_to: 0,
            last_report: 0,
            traffic: Traffic::default(),
            waits: Vec::new(),
            shut_outs: Vec::new(),
            portal: Portal::default(),
        }
    }

    /// Returns for how long it has been renewing, if it still is.
    pub fn steady_for(&self, now: Instant) -> Option<Duration> {
        self.steady_since.filter(|_| now - self.renewed < SUSPECT_AFTER).map(|since| now - since)
    }

    /// Whether its first renewal of this term is still to come, and not late.
    pub fn is_expected(&self, now: Instant) -> bool {
        self.steady_since.is_none() && now - self.renewed < SUSPECT_AFTER
    }

    /// Returns the time since its last renewal, without the controller's own pauses.
    pub(super) fn silent_for(&self, now: Instant) -> Duration {
        now - self.renewed
    }
}

/// The gateways' sessions. It dereferences to their table for reading, and saves every change that must be durable.
pub struct Sessions {
    pub(super) all: BTreeMap<SessionId, Session>,
    pub(super) sightings: BTreeMap<SessionId, Sightings>,
    pub uses: Register,
}

impl Deref for Sessions {
    type Target = BTreeMap<SessionId, Session>;

    fn deref(&self) -> &Self::Target {
        &self.all
    }
}

impl Sessions {
    /// Begins a term. `leases` has what was left of the leases of the sessions that were known to be silent.
    pub fn new(
        now: Instant,
        records: BTreeMap<SessionId, SessionRecord>,
        leases: &BTreeMap<SessionId, Duration>,
        leaderless_interval: Duration,
        has_recorders: bool,
    ) -> Self {
        let lease_of =
            |id| Lease::inherited(leases.get(&id).copied(), leaderless_interval, now, has_recorders);
        Self {
            all: records
                .into_iter()
                .map(|(id, record)| (id, Session::new(record, lease_of(id), now)))
                .collect(),
            sightings: BTreeMap::new(),
            uses: Register::default(),
        }
    }

    /// Keeps a `pause` of the controller's own from counting as the gateways' silence.
    pub fn discount_pause(&mut self, pause: Duration) {
        self.all.values_mut().for_each(|session| session.renewed += pause);
    }

    pub fn note_version_shown(&mut self, cx: &mut Context, id: SessionId) {
        if let Some(session) = self.all.get_mut(&id) {
            cx.wake_if(!std::mem::replace(&mut session.has_shown_version, true));
        }
    }

    /// No lease is renewed until the rollback quorum has recorded a revision from after now.
    pub fn withhold_leases(&mut self, cx: &Context, has_recorders: bool) {
        for session in self.all.values_mut() {
            session.lease.withhold(cx.now, has_recorders);
            (session.has_shown_version, session.is_vouched_for) = (false, false);
            session.found_silent_at = session.found_silent_at.map(|_| cx.metadata_version.revision);
        }
    }

    pub fn join(
        &mut self,
        cx: &mut Context,
        cell: &mut CellInfo,
        volumes: &Volumes,
        join: Join,
    ) -> Result<SessionId, Refusal> {
        cell.admit_software(&join.software).map_err(Refusal::Invalid)?;
        cell.validate_store(cx, &join.name, join.seen)?;
        if [&join.name, &join.address, &join.client_address].iter().any(|text| text.len() > MAX_TEXT_BYTES) {
            return Err(Refusal::Invalid(format!("a name or address has at most {MAX_TEXT_BYTES} bytes")));
        }
        if self.len() >= MAX_SESSIONS {
            return Err(Refusal::Invalid(format!("the cell has {MAX_SESSIONS} sessions already")));
        }
        self.note_dead_runs(cx.now, &join.name, &join.succession.dead_runs);
        let id = cell.take_session_id(cx);
        let record = SessionRecord {
            software: join.software,
            name: join.name,
            address: join.address,
            client_address: join.client_address,
            run: join.succession.run,
            stranded: Default::default(),
        };
        cx.put(Key::Session(id), &record);
        self.all.insert(id, Session::new(record, Lease::new(cx.now), cx.now));
        self.note_reliances_checked(id);
        self.review_uses_at(cx, volumes, &self.all[&id].record.name.clone(), false);
        Ok(id)
    }

    pub fn note_reliances_checked(&mut self, id: SessionId) {
        self.all.entry(id).and_modify(|session| session.may_rely_on_lost_term = false);
    }

    /// Returns where clients reach the gateway of that name, as its newest session has it.
    pub fn client_address_of(&self, gateway: &str) -> Option<String> {
        Some(self.newest_of(gateway)?.record.client_address.clone())
    }

    pub fn renewing_gateways(&self, now: Instant) -> Vec<String> {
        let renewing = self.values().filter(|session| session.steady_for(now).is_some());
        BTreeSet::from_iter(renewing.map(|session| &session.record.name)).into_iter().cloned().collect()
    }

    /// Returns `None` while a gateway may be running under an earlier leader's lease, and has yet to find this one.
    pub fn running_gateways(&self, now: Instant) -> Option<Vec<String>> {
        let is_unheard = |it: &&Session| it.may_rely_on_lost_term && it.steady_since.is_none();
        let may_run = |it: &Session| !it.lease.has_run_out(now) && it.silent_for(now) < LEASE;
        (!self.values().filter(is_unheard).any(may_run)).then(|| self.renewing_gateways(now))
    }

    pub fn portal_of(&self, gateway: &str) -> Option<Portal> {
        Some(self.newest_of(gateway)?.portal.clone())
    }

    fn newest_of(&self, gateway: &str) -> Option<&Session> {
        self.values().rfind(|session| session.record.name == gateway)
    }

    /// `revives` says, for each number of copies, whether a lease that has lapsed may be used again.
    pub fn renew_lease(
        &mut self,
        cx: &mut Context,
        nodes: &Membership,
        renew: &Renew,
        revives: [bool; 2],
    ) -> Result<LeaseGrant, Refusal> {
        let id = renew.session;
        let is_recorded_by_quorum = self.may_lift_limit(nodes, id);
        let session = self.all.get_mut(&id).ok_or(Refusal::SessionEnded)?;
        if session.steady_for(cx.now).is_none() {
            session.steady_since = Some(cx.now);
        }
        session.renewed = session.renewed.max(cx.now);
        if is_recorded_by_quorum {
            session.lease.lift_limit();
        }
        if session.lease.renew(cx.now) {
            cx.delete(Key::Lease(id));
        }
        let is_short = renew.takes_short_lease.get() == Some(&true)
            && nodes.recording.would_extend(id)
            && !nodes.may_lack_a_lease();
        let lease = LeaseGrant { lasts: session.lease.give(cx.now, is_short), revives };
        // A gateway that has seen this term is refused by any leader that has run ahead, so it has named all its unsaved grants.
        let awaits_only_grace = nodes.may_lack_a_lease()
            && nodes.has_heard_enough_nodes()
            && renew.seen.is_some_and(|seen| nodes.is_of_this_term(cx, seen));
        session.is_vouched_for |= (revives == [true; 2] || awaits_only_grace) && !session.lease.is_limited();
        (session.found_silent_at, session.has_hung_up) = (None, false);
        session.notifications.note_renewal(lease);
        session.has_expired = false;
        session.withdraw_report_of_death(cx.now);
        if let Some(cursor) = renew.cursor.filter(|cursor| cursor.term == cx.term_identity) {
            session.notifications.confirm(cursor.notifications);
        }
        if let Some(dead_runs) = renew.dead_runs.get().filter(|runs| !runs.is_empty()) {
            let name = session.record.name.clone();
            self.note_dead_runs(cx.now, &name, dead_runs);
        }
        Ok(lease)
    }

    /// Takes in what a renewal reports, and adds it to the cell's `counters` and `latencies`.
    pub fn note_report(
        &mut self,
        now: Instant,
        counters: &mut Counters,
        latencies: &mut Latencies,
        renew: &mut Renew,
    ) {
        let Some(session) = self.all.get_mut(&renew.session) else { return };
        add_reported(counters, &mut session.counters, renew.counters);
        let timed = session.traffic.note_report(now, &renew.latencies, session.counters);
        *latencies = latencies.plus(&timed);
        session.waits = renew.waits.drain(..).take(MAX_WAITS).collect();
        session.shut_outs = renew.shut_outs.drain(..).take(ShutOuts::MAX_REPORTED).collect();
    }

    /// Returns whether the gateway serves NVMe/TCP, and has said so for the first time in this term.
    pub fn note_portal(&mut self, renew: &mut Renew) -> bool {
        let Some((session, portal)) = self.all.get_mut(&renew.session).zip(renew.portal.get_mut()) else {
            return false;
        };
        let is_served = matches!(portal, Portal::At { address, .. } if address.len() <= MAX_TEXT_BYTES);
        let portal = if is_served { std::mem::take(portal) } else { Portal::Off };
        std::mem::replace(&mut session.portal, portal) == Portal::Unreported && session.portal != Portal::Off
    }

    /// Returns whether a batch of tallies is new. It is not afterwards.
    pub fn take_in_tallies(&mut self, id: SessionId, serial: u64) -> bool {
        let Some(session) = self.all.get_mut(&id).filter(|session| session.tallied_up_to < serial) else {
            return false;
        };
        session.tallied_up_to = serial;
        true
    }

    /// Notes that the term has been confirmed since a renewal `arrived`, and returns the session's lease.
    pub fn note_confirmed(&mut self, cx: &Context, id: SessionId, arrived: Instant) -> Option<&Lease> {
        self.confirm_sightings(id, arrived);
        let lease = &mut self.all.get_mut(&id)?.lease;
        lease.note_confirmed(arrived, cx.metadata_version.revision);
        Some(lease)
    }

    pub(super) fn may_lift_limit(&self, nodes: &Membership, id: SessionId) -> bool {
        let awaited = self.get(&id).and_then(|session| session.lease.awaited_revision());
        awaited.is_some_and(|revision| nodes.recording.is_saved_or_warned_of(revision))
    }

    /// Whether no other gateway can have been given the session's volumes with this many copies. A rollback may have
    /// forgotten a successor and what it wrote, so this needs all that a grant does.
    pub fn is_surely_not_replaced(
        &self,
        now: Instant,
        cell: &CellInfo,
        nodes: &Membership,
        volumes: &Volumes,
        id: SessionId,
        copies: u8,
    ) -> bool {
        let mut owned = self.get(&id).into_iter().flat_map(|session| &session.volumes);
        let may_have_these_copies = |id: &VolumeId| {
            let record = &volumes[*id].record;
            record.info.policy.copies() == copies || record.has_new_policy
        };
        cell.stale_store(now).is_none()
            && (nodes.has_heard_enough_nodes() && !nodes.may_lack_a_lease()
                || !owned.any(may_have_these_copies))
    }

    pub fn watch_sessions(&mut self, cx: &mut Context, volumes: &mut Volumes) {
        let mut abandoned = Vec::new();
        for (&id, session) in &mut self.all {
            if session.is_surely_dead(cx.now) {
                abandoned.push(id);
                continue;
            }
            if let Some(left) = session.lease.run_down(cx.now, cx.now - session.renewed) {
                cx.put(Key::Lease(id), &left);
                session.found_silent_at.get_or_insert(cx.metadata_version.revision);
            }
            if !session.lease.has_run_out(cx.now) {
                continue;
            }
            if !std::mem::replace(&mut session.has_expired, true) {
                session.volumes.iter().for_each(|&volume| volumes.put_up_for_adoption(volume, cx.now));
            }
            if session.volumes.is_empty() || cx.now - session.lease.end() > ABANDONED_AFTER {
                abandoned.push(id);
            }
        }
        abandoned.into_iter().for_each(|id| self.end_session(cx, volumes, id));
    }

    /// From here on no renewal of it succeeds. Its lease must have run out, unless its gateway is dead.
    pub fn end_session(&mut self, cx: &mut Context, volumes: &mut Volumes, id: SessionId) {
        let Some(session) = self.all.remove(&id) else { return };
        let has_stopped = session.lease.has_run_out(cx.now) || session.is_surely_dead(cx.now);
        assert!(has_stopped, "a session ends only once its gateway has stopped serving");
        tracing::info!(gateway = session.record.name, volumes = session.volumes.len(), "a session has ended");
        self.forget_sightings(cx, id);
        self.review_uses_at(cx, volumes, &session.record.name, session.reported_dead_at.is_some());
        cx.delete(Key::Session(id));
        cx.delete(Key::Lease(id));
        session.volumes.into_iter().for_each(|volume| volumes.put_up_for_adoption(volume, cx.now));
        cx.wake();
    }

    /// Ends those of the sessions whose leases have run out.
    pub fn end_if_lapsed(&mut self, cx: &mut Context, volumes: &mut Volumes, ids: &BTreeSet<SessionId>) {
        for &id in ids {
            if self.get(&id).is_some_and(|session| session.lease.has_run_out(cx.now)) {
                self.end_session(cx, volumes, id);
            }
        }
    }

    pub fn note_path_of_session(&mut self, now: Instant, id: SessionId, is_relayed: bool) {
        if let Some(session) = self.all.get_mut(&id) {
            session.relayed_since = is_relayed.then(|| session.relayed_since.unwrap_or(now));
        }
    }
}

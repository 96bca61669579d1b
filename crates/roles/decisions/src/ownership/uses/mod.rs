//! Who uses each volume. `weir_model::uses` has these rules, and [`checks`] is how commands read the record.
//!
//! A connection is recorded before its client is let in. Its use ends with its own goodbye, an eviction, the end of its
//! attachment, or the write of a later connection. A connection that ends in any other way leaves its client **absent**, since
//! a guest that is idle or cut off looks just like one that is dead. No time ends that, no restart, and no other client's visit.

mod checks;

use std::collections::{BTreeMap, BTreeSet};

use weir_core::compat::Gate;
use weir_core::{FencingToken, SessionId, VolumeId};
use weir_host::Instant;
use weir_wire::control::{Arrival, Departure, ReportUses};
use weir_wire::types::uses::{Access, User};
use weir_wire::types::writers::{Attachment, ConnectionId, Whom};

use super::{Sessions, Volumes};
use crate::context::Context;
use crate::records::{Key, Use, UsesRecord, VolumeRecord};

const MAX_TEXT_BYTES: usize = 600;

impl Sessions {
    pub fn inherit_uses(&mut self, records: BTreeMap<VolumeId, UsesRecord>) {
        self.uses = records;
    }

    /// Returns the arrivals that must not be served.
    pub fn note_uses(
        &mut self,
        cx: &mut Context,
        volumes: &mut Volumes,
        call: ReportUses,
    ) -> Vec<FencingToken> {
        let ReportUses { gate, gateway, serial, arrivals, departures } = call;
        let mut refused = Vec::new();
        for arrival in arrivals {
            let token = arrival.user.id.fencing_token;
            // A late repeat would bring back a connection that has gone since.
            let session = self.all.get_mut(&arrival.session);
            // A client that has been served may come back, even if its session has ended or has been lost with the store.
            let has_outlived_session = arrival.is_served && session.is_none();
            let is_due = session
                .filter(|it| it.record.name == gateway && it.last_report <= serial)
                .map(|it| it.last_report = serial);
            if is_due.is_none() && !has_outlived_session
                || !self.note_arrival(cx, volumes, gate, &gateway, arrival)
            {
                refused.push(token);
            }
        }
        departures
            .into_iter()
            .for_each(|it| self.note_departure_of_client(cx, volumes, &gateway, serial, it));
        refused
    }

    /// The volume may have changed since the client's lookup, which kept nothing from happening to it.
    fn note_arrival(
        &mut self,
        cx: &mut Context,
        volumes: &mut Volumes,
        gate: Gate<11>,
        gateway: &str,
        Arrival { session, volume, mut user, is_served }: Arrival,
    ) -> bool {
        if self.uses_of(volume).iter().any(|it| {
            it.gateway == gateway && it.user.id == user.id && (is_served || it.session == Some(session))
        }) {
            return true;
        }
        let Some(record) = volumes.get(volume).map(|it| &it.record) else { return false };
        let has_lost_name = user.bare_name.as_ref().is_some_and(|it| *it != record.info.name);
        let has_lost_attachment = user.id.attachment.is_some_and(|id| !record.writers.attachments.has(id));
        let is_going = !record.is_listed || record.is_marked_for_deletion || volumes.is_being_vacated(volume);
        let is_shut_out = record.closed.get().is_some() && user.id.attachment.is_none();
        if !is_served && (is_going || has_lost_name || has_lost_attachment || is_shut_out) {
            return false;
        }
        volumes.volume_mut(volume).unused_since = None;
        if let Some(attachment) = user.id.attachment.filter(|_| user.access == Access::NvmePath) {
            volumes.note_hosts(cx, volume, |it| it.without_waiting_guest(attachment));
        }
        user.name.truncate(user.name.floor_char_boundary(MAX_TEXT_BYTES));
        self.uses.entry(volume).or_insert(UsesRecord { gate, uses: Vec::new() });
        let new = Use { gateway: gateway.into(), session: Some(session), user };
        self.change_uses(cx, volumes, volume, |uses| uses.push(new));
        true
    }

    /// Gives a volume an absent client of its bare name, and one of each attachment, for those that the store has lost.
    pub fn note_unknown_client(
        &mut self,
        cx: &mut Context,
        volumes: &mut Volumes,
        gate: Gate<11>,
        volume: VolumeId,
    ) {
        let (fencing_token, record) = (volumes.issue_fencing_token(cx), &volumes[volume].record);
        if !record.is_listed {
            return;
        }
        let absent = |attachment: Option<&Attachment>| Use {
            gateway: attachment.map_or("an unknown gateway", |it| &it.gateway).into(),
            session: None,
            user: User {
                id: ConnectionId { fencing_token, attachment: attachment.map(|it| it.id) },
                access: Access::Writable,
                bare_name: attachment.is_none().then(|| record.info.name.clone()),
                name: "a client that was lost with the metadata store".into(),
                tenant: None,
            },
        };
        let new = record.writers.attachments.all().map(Some).chain([None]).map(absent);
        self.uses.entry(volume).or_insert(UsesRecord { gate, uses: Vec::new() });
        self.change_uses(cx, volumes, volume, |uses| uses.extend(new));
    }

    fn note_departure_of_client(
        &mut self,
        cx: &mut Context,
        volumes: &Volumes,
        gateway: &str,
        serial: u64,
        Departure { volume, fencing_token, is_final, has_written }: Departure,
    ) {
        let is_it = |it: &Use| it.gateway == gateway && it.user.id.fencing_token == fencing_token;
        let Some(Use { session, user, .. }) = self.uses_of(volume).iter().find(|it| is_it(it)).cloned()
        else {
            return;
        };
        if let Some(session) = session.and_then(|id| self.all.get_mut(&id)) {
            session.last_report = session.last_report.max(serial);
        }
        // Its claim may have been made ahead, when nobody knew whether it would write.
        if has_written && volumes[volume].record.writers.is_writer(fencing_token) {
            self.note_takeover(cx, volumes, volume, user.id);
        }
        self.change_uses(cx, volumes, volume, |uses| match is_final {
            true => uses.retain(|it| !is_it(it)),
            false => uses.iter_mut().filter(|it| is_it(it)).for_each(|it| it.session = None),
        });
    }

    /// The `writer` has sent a write, and has been made the one connection that may write. Those that are still served go on reading.
    pub fn note_takeover(
        &mut self,
        cx: &mut Context,
        volumes: &Volumes,
        volume: VolumeId,
        writer: ConnectionId,
    ) {
        let is_shared = volumes[volume].record.info.shared;
        let is_overtaken = |it: &Use| {
            it.user.access != Access::ReadOnly
                && it.user.id.fencing_token < writer.fencing_token
                && (!is_shared || writer.attachment.is_some() && it.user.id.attachment == writer.attachment)
        };
        self.end_uses(cx, volumes, volume, |sessions, it| is_overtaken(it) && !sessions.serves(it));
        if !is_shared {
            self.end_unreported_uses(cx, volume, |_| true);
        }
    }

    /// Ends the uses of the clients that an eviction cannot reach. The gateways report those that they disconnect.
    ///
    /// `is_unknown` says of a connection that its gateway has answered, and does not have it.
    pub fn give_up_clients(
        &mut self,
        cx: &mut Context,
        volumes: &Volumes,
        volume: VolumeId,
        whom: &Whom,
        is_unknown: impl Fn(SessionId, FencingToken) -> bool,
    ) {
        let is_everybody = *whom == Whom::Connections(Vec::new());
        self.end_uses(cx, volumes, volume, |sessions, it @ Use { session, user, .. }| {
            let token = user.id.fencing_token;
            let is_named = matches!(whom, Whom::Connections(named) if named.contains(&token));
            (is_everybody || is_named || whom.includes_tenant(&user.tenant))
                && (!sessions.serves(it) || session.is_some_and(|id| is_unknown(id, token)))
        });
        if is_everybody {
            self.end_unreported_uses(cx, volume, |_| true);
        }
    }

    /// Call this when one of the gateway's sessions has ended, or one has begun. Its old connections are known to be gone
    /// if it `has_died`, or has joined again. Otherwise it is missing, and even its readers may be waiting for it.
    pub(super) fn review_uses_at(
        &mut self,
        cx: &mut Context,
        volumes: &Volumes,
        gateway: &str,
        has_died: bool,
    ) {
        let are_gone = has_died || self.all.values().any(|it| it.record.name == gateway);
        let is_stranded =
            |sessions: &Self, it: &Use| it.gateway == gateway && it.session.is_some() && !sessions.serves(it);
        let affected =
            self.uses.iter().filter(|(_, record)| record.uses.iter().any(|it| is_stranded(self, it)));
        for volume in Vec::from_iter(affected.map(|(&volume, _)| volume)) {
            let gone =
                Vec::from_iter(self.uses_of(volume).iter().map(|it| are_gone && is_stranded(self, it)));
            self.change_uses(cx, volumes, volume, |uses| {
                uses.iter_mut().zip(gone).filter(|it| it.1).for_each(|(it, _)| it.session = None)
            });
        }
        if are_gone {
            self.end_unreported_readers(cx, volumes, gateway);
        }
    }

    /// Call this when one of the volume's attachments has ended.
    pub fn review_uses_of(&mut self, cx: &mut Context, volumes: &Volumes, volume: VolumeId) {
        self.change_uses(cx, volumes, volume, |_| {});
    }

    /// A rollback gives a volume another identifier. Its absent readers still know it by its name.
    pub fn take_uses(&mut self, cx: &mut Context, volume: VolumeId) -> Option<UsesRecord> {
        self.uses.remove(&volume).inspect(|_| cx.delete(Key::Uses(volume)))
    }

    pub fn put_uses(&mut self, cx: &mut Context, volume: VolumeId, record: UsesRecord) {
        cx.put(Key::Uses(volume), &record);
        self.uses.insert(volume, record);
    }

    fn end_uses(
        &mut self,
        cx: &mut Context,
        volumes: &Volumes,
        volume: VolumeId,
        ends: impl Fn(&Self, &Use) -> bool,
    ) {
        let kept = Vec::from_iter(self.uses_of(volume).iter().filter(|it| !ends(self, it)).cloned());
        self.change_uses(cx, volumes, volume, |uses| *uses = kept);
    }

    fn change_uses(
        &mut self,
        cx: &mut Context,
        volumes: &Volumes,
        volume: VolumeId,
        change: impl FnOnce(&mut Vec<Use>),
    ) {
        let Some(before) = self.uses.get(&volume) else { return };
        let mut all = before.uses.clone();
        change(&mut all);
        let record = &volumes[volume].record;
        let uses = Vec::from_iter(
            all.iter().filter(|it| self.serves(it) || self.is_needed(record, &all, it)).cloned(),
        );
        if uses.is_empty() {
            self.take_uses(cx, volume);
        } else if uses != before.uses {
            self.put_uses(cx, volume, UsesRecord { gate: before.gate, uses });
        } else {
            return;
        }
        cx.wake();
    }

    /// Whether a use that has no connection must be kept. Of those that end together the latest is enough, so the record stays
    /// small however often clients are cut off.
    fn is_needed(&self, record: &VolumeRecord, all: &[Use], one @ Use { session, user, .. }: &Use) -> bool {
        let stands_for_it = |other: &Use| {
            let is_later = other.user.id.fencing_token > user.id.fencing_token;
            let is_alike =
                (other.user.access, other.user.id.attachment, &other.user.bare_name, &other.user.tenant)
                    == (user.access, user.id.attachment, &user.bare_name, &user.tenant);
            match user.access {
                // All paths are one host's, which says goodbye by shutting its last one down.
                Access::NvmePath => is_alike && (self.serves(other) || is_later),
                _ => is_alike && is_later && one.session.is_none() && other.session.is_none(),
            }
        };
        user.id.attachment.is_none_or(|id| record.writers.attachments.has(id))
            && (user.access != Access::ReadOnly || session.is_some() || user.bare_name.is_some())
            && !all.iter().any(stands_for_it)
    }

    /// A session whose lease has run out counts, since a renewal would revive it with its clients.
    fn serves(&self, one: &Use) -> bool {
        one.session.is_some_and(|id| self.all.contains_key(&id))
    }

    pub(in crate::ownership) fn uses_of(&self, volume: VolumeId) -> &[Use] {
        self.uses.get(&volume).map_or(&[], |record| &record.uses)
    }

    /// Returns the sessions that have a connection to the volume, or may be about to. Some may have ended.
    pub fn users_of(&self, volume: VolumeId) -> impl Iterator<Item = SessionId> {
        let connected = self.uses_of(volume).iter().filter_map(|it| it.session);
        BTreeSet::from_iter(connected.chain(self.sighted_by(volume))).into_iter()
    }

    /// Returns the gateways that have clients, or for which an attached guest may be waiting.
    pub fn gateways_with_clients(&self) -> BTreeSet<&String> {
        let all = self.uses.values().flat_map(|record| &record.uses);
        let there = all.filter(|it| it.session.is_some() || it.user.id.attachment.is_some());
        there.map(|it| &it.gateway).chain(self.gateways_with_sightings()).collect()
    }

    pub fn is_used_at(&self, gateway: &str, volume: VolumeId) -> bool {
        self.connected_to(volume).any(|(_, name)| name == gateway)
    }

    /// Returns the gateways that were serving the volume when they lost their leases, and have not been heard of since.
    pub fn missing_gateways_of(&self, now: Instant, volume: VolumeId) -> impl Iterator<Item = &String> {
        let is_missing = move |(id, name): &(SessionId, &String)| match self.all.get(id) {
            Some(session) => session.lease.has_run_out(now),
            None => self.all.values().all(|it| it.record.name != **name),
        };
        self.connected_to(volume).filter(is_missing).map(|(_, name)| name)
    }

    fn connected_to(&self, volume: VolumeId) -> impl Iterator<Item = (SessionId, &String)> {
        let reported = self.uses_of(volume).iter().filter_map(|it| Some((it.session?, &it.gateway)));
        reported.chain(self.unreported_uses(volume))
    }
}

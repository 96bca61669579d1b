//! Who uses each volume. `weir_model::uses` has these rules, and [`checks`] is how commands read the record.
//!
//! A connection is recorded before its client is let in. Its use ends with its own goodbye, an eviction, the end of its
//! attachment, or the write of a later connection. A connection that ends in any other way leaves its client **absent**, since
//! a guest that is idle or cut off looks just like one that is dead. No time ends that, no restart, and no other client's visit.

mod checks;
mod register;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use weir_core::compat::Added;
use weir_core::{FencingToken, SessionId, VolumeId};
use weir_host::Instant;
use weir_wire::control::{Arrival, Departure, ReportUses};
use weir_wire::types::uses::{Access, User};
use weir_wire::types::writers::{Attachment, AttachmentId, ConnectionId, Whom};

pub use self::register::Register;
use super::{Sessions, Volumes};
use crate::context::Context;
use crate::records::{Use, UseId};

const MAX_TEXT_BYTES: usize = 600;

/// Uses that agree in this are ended by the same events, and hold the same names.
fn kind_of(user: &User) -> (Access, Option<AttachmentId>, &Option<String>, &Option<String>) {
    (user.access, user.id.attachment, &user.bare_name, &user.tenant)
}

impl Sessions {
    /// Returns the arrivals that must not be served.
    pub fn note_uses(
        &mut self,
        cx: &mut Context,
        volumes: &mut Volumes,
        call: ReportUses,
    ) -> Vec<FencingToken> {
        let ReportUses { gateway, serial, arrivals, departures, .. } = call;
        let named = arrivals.iter().map(|it| it.volume).chain(departures.iter().map(|it| it.volume));
        let named = BTreeSet::from_iter(named);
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
            if is_due.is_none() && !has_outlived_session || !self.note_arrival(cx, volumes, &gateway, arrival)
            {
                refused.push(token);
            }
        }
        departures
            .into_iter()
            .for_each(|it| self.note_departure_of_client(cx, volumes, &gateway, serial, it));
        named.into_iter().for_each(|volume| self.review_uses_of(volumes, volume));
        refused
    }

    /// The volume may have changed since the client's lookup, which kept nothing from happening to it.
    fn note_arrival(
        &mut self,
        cx: &mut Context,
        volumes: &mut Volumes,
        gateway: &str,
        Arrival { session, volume, mut user, is_served }: Arrival,
    ) -> bool {
        if self.uses.with_token(volume, user.id.fencing_token).any(|(_, it)| {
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
            volumes.volume_mut(volume).path_added_at = Some(cx.now);
            volumes.note_hosts(cx, volume, |it| it.without_waiting_guest(attachment));
        }
        user.name.truncate(user.name.floor_char_boundary(MAX_TEXT_BYTES));
        let stands_for_absent = Added::default();
        self.uses
            .add(volume, Use { gateway: gateway.into(), session: Some(session), user, stands_for_absent });
        true
    }

    /// Gives a volume an absent client of its bare name, and one of each attachment, for those that the store has lost.
    pub fn note_unknown_client(&mut self, cx: &mut Context, volumes: &mut Volumes, volume: VolumeId) {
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
            stands_for_absent: Added::default(),
        };
        let new = record.writers.attachments.all().map(Some).chain([None]).map(absent);
        new.for_each(|it| self.uses.add(volume, it));
        self.review_uses_of(volumes, volume);
    }

    /// Takes over a client that the volume had in another cell, where its fencing token may have been one of this cell's.
    pub fn add_absent_use(
        &mut self,
        cx: &mut Context,
        volumes: &mut Volumes,
        volume: VolumeId,
        Use { gateway, user, .. }: Use,
    ) {
        let id = ConnectionId { fencing_token: volumes.issue_fencing_token(cx), attachment: None };
        let user = User { id, ..user };
        self.uses.add(volume, Use { gateway, session: None, user, stands_for_absent: Added::default() });
        self.review_uses_of(volumes, volume);
    }

    fn note_departure_of_client(
        &mut self,
        cx: &mut Context,
        volumes: &Volumes,
        gateway: &str,
        serial: u64,
        Departure { volume, fencing_token, is_final, has_written, was_never_let_in }: Departure,
    ) {
        let own = self.uses.with_token(volume, fencing_token).filter(|(_, it)| it.gateway == gateway);
        for (id, Use { session, user, stands_for_absent, .. }) in
            Vec::from_iter(own.map(|(id, it)| (id, it.clone())))
        {
            if let Some(session) = session.and_then(|id| self.all.get_mut(&id)) {
                session.last_report = session.last_report.max(serial);
            }
            // Its claim may have been made ahead, when nobody knew whether it would write.
            if has_written && volumes[volume].record.writers.is_writer(fencing_token) {
                self.note_takeover(cx, volumes, volume, user.id);
            }
            let is_goodbye = is_final && was_never_let_in.get().is_none();
            if is_goodbye || is_final && stands_for_absent.get().is_none() {
                self.uses.remove(volume, id);
            } else {
                self.uses.change(volume, id, |it| it.session = None);
            }
            // All paths are one host's, which says goodbye by shutting one down.
            if is_goodbye && user.access == Access::NvmePath {
                self.end_unserved_uses(volume, |it| kind_of(&it.user) == kind_of(&user));
            }
        }
    }

    /// An NVMe host's path may be made the writer at its Connect, so only its end shows whether it has written.
    pub fn note_claim(
        &mut self,
        cx: &mut Context,
        volumes: &Volumes,
        volume: VolumeId,
        writer: ConnectionId,
    ) {
        if self
            .uses
            .with_token(volume, writer.fencing_token)
            .all(|(_, it)| it.user.access != Access::NvmePath)
        {
            self.note_takeover(cx, volumes, volume, writer);
        }
    }

    /// The `writer` has sent a write, and has been made the one connection that may write. Those that are still served go on reading.
    fn note_takeover(&mut self, cx: &mut Context, volumes: &Volumes, volume: VolumeId, writer: ConnectionId) {
        let is_shared = volumes[volume].record.info.shared;
        let is_overtaken = |it: &Use| {
            it.user.access != Access::ReadOnly
                && it.user.id.fencing_token < writer.fencing_token
                && (!is_shared || writer.attachment.is_some() && it.user.id.attachment == writer.attachment)
        };
        self.end_unserved_uses(volume, is_overtaken);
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
        volume: VolumeId,
        whom: &Whom,
        is_unknown: impl Fn(SessionId, FencingToken) -> bool,
    ) {
        let is_everybody = *whom == Whom::Connections(Vec::new());
        let is_given_up = |(_, it @ Use { session, user, .. }): &(UseId, &Use)| {
            let token = user.id.fencing_token;
            let is_named = matches!(whom, Whom::Connections(named) if named.contains(&token));
            (is_everybody || is_named || whom.includes_tenant(&user.tenant))
                && (!self.serves(it) || session.is_some_and(|id| is_unknown(id, token)))
        };
        for id in Vec::from_iter(self.uses.under(volume, |_| true).filter(is_given_up).map(|(id, _)| id)) {
            self.uses.remove(volume, id);
        }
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
        for volume in Vec::from_iter(self.uses.volumes()) {
            let stranded =
                self.unserved_uses(volume).filter(|(_, it)| it.gateway == gateway && it.session.is_some());
            let stranded = Vec::from_iter(stranded.map(|(id, _)| id));
            for &id in stranded.iter().filter(|_| are_gone) {
                self.uses.change(volume, id, |it| it.session = None);
            }
            if !stranded.is_empty() {
                self.review_uses_of(volumes, volume);
            }
        }
        if are_gone {
            self.end_unreported_readers(cx, volumes, gateway);
        }
    }

    /// Ends the uses that have no connection, and need not be kept. Of those that end together the latest is enough, so the
    /// records stay few however often clients are cut off. Call this when uses have changed, or an attachment has ended.
    pub fn review_uses_of(&mut self, volumes: &Volumes, volume: VolumeId) {
        let Some(attachments) = volumes.get(volume).map(|it| &it.record.writers.attachments) else { return };
        let mut unserved = Vec::from_iter(self.unserved_uses(volume));
        unserved.sort_by_key(|&(id, _)| Reverse(id));
        let (mut latest_of_kind, mut needless, mut heirs) = (BTreeMap::new(), Vec::new(), BTreeSet::new());
        for (id, Use { session, user, .. }) in unserved {
            let is_path = user.access == Access::NvmePath;
            let latest = if is_path || session.is_none() {
                *latest_of_kind.entry(kind_of(user)).or_insert(id)
            } else {
                id
            };
            let has_lost_attachment = user.id.attachment.is_some_and(|id| !attachments.has(id));
            let has_nothing_to_lose =
                user.access == Access::ReadOnly && session.is_none() && user.bare_name.is_none();
            let mut is_needless = latest != id || has_lost_attachment || has_nothing_to_lose;
            // The host's other paths stand for this one. A Connect among them may yet break off.
            heirs.extend((is_path && latest != id).then_some(latest));
            if is_path && !is_needless {
                let served = self.uses.under(volume, |session| self.is_known(session));
                for (heir, _) in served.filter(|(_, it)| kind_of(&it.user) == kind_of(user)) {
                    heirs.insert(heir);
                    is_needless = true;
                }
            }
            needless.extend(is_needless.then_some(id));
        }
        needless.into_iter().for_each(|id| _ = self.uses.remove(volume, id));
        let mark = Added::if_switched_on(self.uses.version(), ());
        heirs.into_iter().for_each(|id| self.uses.change(volume, id, |it| it.stands_for_absent = mark));
    }

    /// A rollback gives a volume another identifier. Its absent readers still know it by its name.
    pub fn take_uses(&mut self, volume: VolumeId) -> Vec<Use> {
        let ids = Vec::from_iter(self.uses.under(volume, |_| true).map(|(id, _)| id));
        ids.into_iter().filter_map(|id| self.uses.remove(volume, id)).collect()
    }

    fn end_unserved_uses(&mut self, volume: VolumeId, ends: impl Fn(&Use) -> bool) {
        for id in Vec::from_iter(self.unserved_uses(volume).filter(|(_, it)| ends(it)).map(|(id, _)| id)) {
            self.uses.remove(volume, id);
        }
    }

    /// A session whose lease has run out counts, since a renewal would revive it with its clients.
    fn is_known(&self, session: Option<SessionId>) -> bool {
        session.is_some_and(|id| self.all.contains_key(&id))
    }

    fn serves(&self, one: &Use) -> bool {
        self.is_known(one.session)
    }

    fn unserved_uses(&self, volume: VolumeId) -> impl Iterator<Item = (UseId, &Use)> {
        self.uses.under(volume, |session| !self.is_known(session))
    }

    pub fn uses_of(&self, volume: VolumeId) -> impl Iterator<Item = &Use> {
        self.uses.under(volume, |_| true).map(|(_, it)| it)
    }

    /// Returns the sessions that have a connection to the volume, or may be about to. Some may have ended.
    pub fn users_of(&self, volume: VolumeId) -> impl Iterator<Item = SessionId> {
        BTreeSet::from_iter(self.uses.sessions(volume).chain(self.sighted_by(volume))).into_iter()
    }

    /// Returns the gateways that have clients, or for which an attached guest may be waiting.
    pub fn gateways_with_clients(&self) -> BTreeSet<&String> {
        let all = self.uses.volumes().flat_map(|volume| self.uses_of(volume));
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
        let reported = self.uses_of(volume).filter_map(|it| Some((it.session?, &it.gateway)));
        reported.chain(self.unreported_uses(volume))
    }
}

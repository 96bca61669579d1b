//! Which volumes have clients at which gateways, for when a gateway can no longer be asked.
//!
//! A gateway that has lost its lease is **missing**. It serves nobody, but its guests may be waiting for it, and to
//! their owners their volumes are in use. It may also be dead for good, and no length of silence tells which. So a use
//! is recorded before its client is served, outlives its session, and ends only on somebody's word: the gateway's own,
//! that of one which joins under its name, or an operator's. To end the attachment that led guests there is such a word,
//! unless the gateway may have clients of the plain URI too.
//!
//! A record says only that there is a use. So one that has been detached has none, and a new leader expects every attached
//! guest back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_core::compat::Gate;
use weir_core::{SessionId, VolumeId};
use weir_host::Instant;

use super::{Sessions, Volumes};
use crate::context::Context;
use crate::records::{Key, UseRecord};

/// A renewal that leaves out a newer use may have been sent before that began.
const REPORTED_WITHIN: Duration = Duration::from_secs(2);
/// QEMU waits for up to 16 s between its tries to connect again, and Linux for 10 s.
pub(super) const RECONNECTED_WITHIN: Duration = Duration::from_secs(20);

/// The uses under one session, which may have ended.
pub struct Uses {
    gateway: String,
    volumes: BTreeMap<VolumeId, Use>,
    /// When the last renewal arrived that the store has confirmed. A slow store holds up a lookup's answer too, and
    /// until that comes the gateway cannot name the volume.
    confirmed_up_to: Option<Instant>,
}

#[derive(Clone, Copy)]
enum Use {
    /// An attached guest that has no connection may come back until `expected_until`, whoever else has come and gone.
    Recorded { heard_of: Instant, expected_until: Instant, may_have_plain_clients: bool },
    /// Its attachments at this gateway have ended at that time. It lasts only while the gateway can speak for itself.
    Detached(Instant),
}

impl Uses {
    fn at(gateway: String) -> Self {
        Self { gateway, volumes: BTreeMap::new(), confirmed_up_to: None }
    }

    fn expect_attached_guests(&mut self, now: Instant, volumes: &Volumes) {
        for (&volume, one) in &mut self.volumes {
            if let Use::Recorded { expected_until, .. } = one
                && is_attached_at(volumes, volume, &self.gateway)
            {
                *expected_until = now + RECONNECTED_WITHIN;
            }
        }
    }
}

fn is_attached_at(volumes: &Volumes, volume: VolumeId, gateway: &str) -> bool {
    let mut attachments = volumes.get(volume).into_iter().flat_map(|it| it.record.writers.attachments.all());
    attachments.any(|it| it.rank_of(gateway).is_some())
}

impl Sessions {
    pub fn inherit_uses(&mut self, now: Instant, records: BTreeMap<(SessionId, VolumeId), UseRecord>) {
        for ((id, volume), UseRecord { gateway, .. }) in records {
            let uses = self.uses.entry(id).or_insert(Uses::at(gateway));
            uses.volumes.insert(
                volume,
                Use::Recorded { heard_of: now, expected_until: now, may_have_plain_clients: true },
            );
        }
    }

    /// Any gateway may have started again just before this term.
    pub fn expect_inherited_guests(&mut self, now: Instant, volumes: &Volumes) {
        self.uses.values_mut().for_each(|uses| uses.expect_attached_guests(now, volumes));
    }

    /// A lookup does not say whether its client has an attachment. The volume must exist.
    pub fn note_lookup(&mut self, cx: &mut Context, id: SessionId, volume: VolumeId) {
        self.note_use(cx, id, volume);
        self.set_may_have_plain_clients(id, volume, true);
    }

    /// The session has said so in a poll that began after the volume's last lookup.
    pub(super) fn note_only_attached_clients(&mut self, id: SessionId, volume: VolumeId) {
        self.set_may_have_plain_clients(id, volume, false);
    }

    fn set_may_have_plain_clients(&mut self, id: SessionId, volume: VolumeId, may: bool) {
        let one = self.uses.get_mut(&id).and_then(|uses| uses.volumes.get_mut(&volume));
        if let Some(Use::Recorded { may_have_plain_clients, .. }) = one {
            *may_have_plain_clients = may;
        }
    }

    pub fn may_have_plain_clients(&self, gateway: &str, volume: VolumeId) -> bool {
        let mut there = self.uses.values().filter(|uses| uses.gateway == gateway);
        there.any(|uses| {
            matches!(uses.volumes.get(&volume), Some(Use::Recorded { may_have_plain_clients: true, .. }))
        })
    }

    /// Returns volumes, each with a gateway at which it is attached and may have clients of its plain URI too.
    pub(super) fn uses_that_may_be_plain(
        &self,
        volumes: &Volumes,
    ) -> impl Iterator<Item = (VolumeId, String)> {
        self.uses.iter().filter(|(id, _)| self.all.contains_key(id)).flat_map(move |(_, uses)| {
            let doubtful = uses.volumes.iter().filter(move |&(&id, one)| {
                let may_be_plain = matches!(one, Use::Recorded { may_have_plain_clients: true, .. });
                volumes.get(id).map(|it| &it.record).is_some_and(|it| {
                    it.info.shared && may_be_plain || it.writers.has_plain_clients_at(&uses.gateway)
                }) && is_attached_at(volumes, id, &uses.gateway)
            });
            doubtful.map(|(&id, _)| (id, uses.gateway.clone()))
        })
    }

    /// The volume must exist.
    pub fn note_use(&mut self, cx: &mut Context, id: SessionId, volume: VolumeId) {
        let Some(gateway) = self.all.get(&id).map(|session| &session.record.name) else { return };
        let new = || Uses::at(gateway.clone());
        let uses = self.uses.entry(id).or_insert_with(new);
        if let Some(Use::Recorded { heard_of, .. }) = uses.volumes.get_mut(&volume) {
            *heard_of = cx.now;
        } else {
            uses.volumes.insert(
                volume,
                Use::Recorded { heard_of: cx.now, expected_until: cx.now, may_have_plain_clients: true },
            );
            cx.put(Key::Use(id, volume), &UseRecord { gate: Gate::ALWAYS, gateway: gateway.clone() });
        }
    }

    /// Notes a use that a renewal names, unless that may still mean a guest that has been detached.
    pub fn note_reported_use(&mut self, cx: &mut Context, id: SessionId, volume: VolumeId) {
        let is_outdated = self.uses.get(&id).is_some_and(|uses| match uses.volumes.get(&volume) {
            Some(&Use::Detached(at)) => uses.confirmed_up_to <= Some(at + REPORTED_WITHIN),
            _ => false,
        });
        if !is_outdated {
            self.note_use(cx, id, volume);
        }
    }

    /// Call this once the uses that a renewal names have been noted.
    pub fn end_unreported_uses(&mut self, cx: &mut Context, id: SessionId) {
        let Some(confirmed) = self.uses.get(&id).and_then(|uses| uses.confirmed_up_to) else { return };
        self.end_uses_of(cx, id, |_, one| {
            let last = match one {
                Use::Recorded { heard_of, expected_until, .. } => heard_of.max(expected_until),
                Use::Detached(at) => at,
            };
            confirmed > last + REPORTED_WITHIN
        });
    }

    pub(super) fn confirm_uses(&mut self, id: SessionId, arrived: Instant) {
        self.uses.entry(id).and_modify(|uses| uses.confirmed_up_to = Some(arrived));
    }

    /// Its gateway has left, or is known to be dead. A guest that is attached there cannot go elsewhere, and waits.
    pub(super) fn end_unattached_uses_of(&mut self, cx: &mut Context, volumes: &Volumes, id: SessionId) {
        let Some(gateway) = self.uses.get(&id).map(|uses| uses.gateway.clone()) else { return };
        self.end_uses_of(cx, id, |volume, _| !is_attached_at(volumes, volume, &gateway));
    }

    /// A gateway that joins has no clients from before, but its attached guests are expected back. If another of its name
    /// is alive, that names its own again.
    pub(super) fn pass_uses_to(&mut self, cx: &mut Context, volumes: &Volumes, heir: SessionId) {
        let gateway = &self.all[&heir].record.name;
        let earlier = self.uses.iter().filter(|(_, uses)| uses.gateway == *gateway).map(|(&id, _)| id);
        for id in Vec::from_iter(earlier) {
            self.end_unattached_uses_of(cx, volumes, id);
            let attached = self.uses.get(&id).into_iter().flat_map(|uses| uses.volumes.keys().copied());
            Vec::from_iter(attached).into_iter().for_each(|volume| self.note_use(cx, heir, volume));
            self.end_uses_of(cx, id, |_, _| true);
        }
        self.uses.entry(heir).and_modify(|uses| uses.expect_attached_guests(cx.now, volumes));
    }

    /// Returns the gateways that may have just joined again, and to which a guest of the volume may yet come back.
    pub fn gateways_expecting_clients_of(
        &self,
        now: Instant,
        volume: VolumeId,
    ) -> impl Iterator<Item = &String> {
        let expects = move |uses: &&Uses| matches!(uses.volumes.get(&volume), Some(&Use::Recorded { expected_until, .. }) if expected_until > now);
        self.uses.values().filter(expects).map(|uses| &uses.gateway)
    }

    pub(super) fn end_uses_of_volume(&mut self, cx: &mut Context, volume: VolumeId) {
        self.uses.retain(|&id, uses| {
            if let Some(Use::Recorded { .. }) = uses.volumes.remove(&volume) {
                cx.delete(Key::Use(id, volume));
            }
            !uses.volumes.is_empty()
        });
    }

    /// An operator has given up the clients that sessions which have ended had of these volumes.
    pub fn give_up_missing_clients(&mut self, cx: &mut Context, volumes: &[VolumeId]) {
        let volumes = BTreeSet::from_iter(volumes);
        for id in Vec::from_iter(self.uses.keys().copied().filter(|id| !self.all.contains_key(id))) {
            self.end_uses_of(cx, id, |volume, _| volumes.contains(&volume));
        }
    }

    /// The volume has no attachment at these gateways any more. Unless one `had_only_guests`, clients of the plain URI may be
    /// waiting for it.
    pub fn note_detached(
        &mut self,
        cx: &mut Context,
        volume: VolumeId,
        gateways: &[&String],
        had_only_guests: impl Fn(&str) -> bool,
    ) {
        for (&id, uses) in self.uses.iter_mut().filter(|(_, uses)| gateways.contains(&&uses.gateway)) {
            if let Some(one) = uses.volumes.get_mut(&volume)
                && (had_only_guests(&uses.gateway)
                    || matches!(one, Use::Recorded { may_have_plain_clients: false, .. }))
            {
                *one = Use::Detached(cx.now);
                cx.delete(Key::Use(id, volume));
            }
        }
        self.give_up_detached_clients(cx);
    }

    /// No guest waits for a missing gateway at which its attachment has ended. If it returns, it names its uses again.
    pub fn give_up_detached_clients(&mut self, cx: &mut Context) {
        for id in Vec::from_iter(self.uses.keys().copied().filter(|id| self.is_missing(cx.now, id))) {
            self.end_uses_of(cx, id, |_, one| matches!(one, Use::Detached(_)));
        }
    }

    fn is_missing(&self, now: Instant, id: &SessionId) -> bool {
        self.all.get(id).is_none_or(|session| session.lease.has_run_out(now))
    }

    fn end_uses_of(&mut self, cx: &mut Context, id: SessionId, ends: impl Fn(VolumeId, Use) -> bool) {
        let Some(uses) = self.uses.get_mut(&id) else { return };
        for (volume, one) in uses.volumes.extract_if(.., |&volume, one| ends(volume, *one)) {
            if let Use::Recorded { .. } = one {
                cx.delete(Key::Use(id, volume));
            }
        }
        if uses.volumes.is_empty() {
            self.uses.remove(&id);
        }
    }

    pub fn users_of(&self, volume: VolumeId) -> impl Iterator<Item = SessionId> {
        self.uses.iter().filter(move |(_, uses)| uses.volumes.contains_key(&volume)).map(|(&id, _)| id)
    }

    /// Returns the gateways that had clients when they were last heard from.
    pub fn gateways_with_clients(&self) -> BTreeSet<&String> {
        self.uses.values().map(|uses| &uses.gateway).collect()
    }

    pub fn is_used_at(&self, gateway: &str, volume: VolumeId) -> bool {
        self.uses.values().any(|uses| uses.gateway == gateway && uses.volumes.contains_key(&volume))
    }

    /// Returns the missing gateways that were serving the volume.
    pub fn missing_gateways_of(&self, now: Instant, volume: VolumeId) -> impl Iterator<Item = &String> {
        let users = self.uses.iter().filter(move |(_, uses)| uses.volumes.contains_key(&volume));
        users.filter(move |(id, _)| self.is_missing(now, id)).map(|(_, uses)| &uses.gateway)
    }
}

//! Which volumes have clients at which gateways, for when a gateway can no longer be asked.
//!
//! A gateway that has lost its lease is **missing**. It serves nobody, but its guests may be waiting for it, and to
//! their owners their volumes are in use. It may also be dead for good, and no length of silence tells which. So a use
//! is recorded before its client is served, outlives its session, and ends only on somebody's word: the gateway's own,
//! that of one which joins under its name, or an operator's. To end the attachment that led guests there is such a word.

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
const RECONNECTED_WITHIN: Duration = Duration::from_secs(20);

/// The uses under one session, which may have ended.
pub struct Uses {
    gateway: String,
    /// When each was last heard of, or until when its client is expected back.
    volumes: BTreeMap<VolumeId, Instant>,
    /// When the last renewal arrived that the store has confirmed. A slow store holds up a lookup's answer too, and
    /// until that comes the gateway cannot name the volume.
    confirmed_up_to: Option<Instant>,
    /// The volumes whose attachments at this gateway have ended since it last named them.
    detached: BTreeSet<VolumeId>,
}

impl Uses {
    fn at(gateway: String) -> Self {
        Self { gateway, volumes: BTreeMap::new(), confirmed_up_to: None, detached: BTreeSet::new() }
    }
}

impl Sessions {
    pub fn inherit_uses(&mut self, now: Instant, records: BTreeMap<(SessionId, VolumeId), UseRecord>) {
        for ((id, volume), UseRecord { gateway, .. }) in records {
            let uses = self.uses.entry(id).or_insert(Uses::at(gateway));
            uses.volumes.insert(volume, now);
        }
    }

    /// The volume must exist.
    pub fn note_use(&mut self, cx: &mut Context, id: SessionId, volume: VolumeId) {
        let Some(gateway) = self.all.get(&id).map(|session| &session.record.name) else { return };
        let new = || Uses::at(gateway.clone());
        let uses = self.uses.entry(id).or_insert_with(new);
        uses.detached.remove(&volume);
        if uses.volumes.insert(volume, cx.now).is_none() {
            cx.put(Key::Use(id, volume), &UseRecord { gate: Gate::ALWAYS, gateway: gateway.clone() });
        }
    }

    /// Call this once the uses that a renewal names have been noted.
    pub fn end_unreported_uses(&mut self, cx: &mut Context, id: SessionId) {
        let Some(confirmed) = self.uses.get(&id).and_then(|uses| uses.confirmed_up_to) else { return };
        self.end_uses_of(cx, id, |_, heard_of| confirmed > heard_of + REPORTED_WITHIN);
    }

    pub(super) fn confirm_uses(&mut self, id: SessionId, arrived: Instant) {
        self.uses.entry(id).and_modify(|uses| uses.confirmed_up_to = Some(arrived));
    }

    /// Its gateway has left, or is known to be dead. A guest that is attached there cannot go elsewhere, and waits.
    pub(super) fn end_unattached_uses_of(&mut self, cx: &mut Context, volumes: &Volumes, id: SessionId) {
        let Some(gateway) = self.uses.get(&id).map(|uses| uses.gateway.clone()) else { return };
        self.end_uses_of(cx, id, |volume, _| {
            let mut attachments =
                volumes.get(volume).into_iter().flat_map(|it| it.record.writers.attachments.all());
            attachments.all(|it| it.rank_of(&gateway).is_none())
        });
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
        let passed = self.uses.get_mut(&heir).into_iter().flat_map(|uses| uses.volumes.values_mut());
        passed.for_each(|heard_of| *heard_of = cx.now + RECONNECTED_WITHIN);
    }

    /// Returns the gateways that have just joined again, and to which a guest of the volume may yet come back.
    pub fn gateways_expecting_clients_of(
        &self,
        now: Instant,
        volume: VolumeId,
    ) -> impl Iterator<Item = &String> {
        let expects = move |uses: &&Uses| uses.volumes.get(&volume).is_some_and(|&until| until > now);
        self.uses.values().filter(expects).map(|uses| &uses.gateway)
    }

    pub(super) fn end_uses_of_volume(&mut self, cx: &mut Context, volume: VolumeId) {
        self.uses.retain(|&id, uses| {
            if uses.volumes.remove(&volume).is_some() {
                uses.detached.remove(&volume);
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

    /// The volume has no attachment at these gateways any more.
    pub fn note_detached(&mut self, cx: &mut Context, volume: VolumeId, gateways: &[&String]) {
        let is_meant =
            |uses: &&mut Uses| gateways.contains(&&uses.gateway) && uses.volumes.contains_key(&volume);
        self.uses.values_mut().filter(is_meant).for_each(|uses| _ = uses.detached.insert(volume));
        self.give_up_detached_clients(cx);
    }

    /// No guest waits for a missing gateway at which its attachment has ended. If it returns, it names its uses again.
    pub fn give_up_detached_clients(&mut self, cx: &mut Context) {
        let missing =
            self.uses.iter().filter(|(id, uses)| !uses.detached.is_empty() && self.is_missing(cx.now, id));
        for (id, detached) in Vec::from_iter(missing.map(|(&id, uses)| (id, uses.detached.clone()))) {
            self.end_uses_of(cx, id, |volume, _| detached.contains(&volume));
        }
    }

    fn is_missing(&self, now: Instant, id: &SessionId) -> bool {
        self.all.get(id).is_none_or(|session| session.lease.has_run_out(now))
    }

    fn end_uses_of(&mut self, cx: &mut Context, id: SessionId, ends: impl Fn(VolumeId, Instant) -> bool) {
        let Some(uses) = self.uses.get_mut(&id) else { return };
        for (volume, _) in uses.volumes.extract_if(.., |&volume, heard_of| ends(volume, *heard_of)) {
            uses.detached.remove(&volume);
            cx.delete(Key::Use(id, volume));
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

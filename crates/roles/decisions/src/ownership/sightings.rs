//! The volumes that each session has lately looked up, or has named in its renewals.
//!
//! That says whom to tell of a change, even about a client that is still in its handshake. Whether a volume is in use is the
//! matter of [`uses`](super::uses).
//!
//! Before version 11 a gateway reports no client, so its sightings are recorded, and stand for uses. One whose session has
//! ended has had no goodbye, and lasts until a takeover, an eviction or a detach.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_core::compat::Gate;
use weir_core::{SessionId, VolumeId};
use weir_host::Instant;

use super::{Sessions, Volumes};
use crate::context::Context;
use crate::records::{Key, UseRecord};

/// A renewal that leaves out a newer sighting may have been sent before that.
const REPORTED_WITHIN: Duration = Duration::from_secs(2);

/// Those of one session, which may have ended.
pub struct Sightings {
    gateway: String,
    volumes: BTreeMap<VolumeId, Sighting>,
    /// When the last renewal arrived that the store has confirmed. A slow store holds up a lookup's answer too, and
    /// until that comes the gateway cannot name the volume.
    confirmed_up_to: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Sighting {
    looked_up_at: Instant,
    stands_for_use: bool,
}

impl Sightings {
    fn at(gateway: String) -> Self {
        Self { gateway, volumes: BTreeMap::new(), confirmed_up_to: None }
    }
}

impl Sessions {
    pub fn inherit_sightings(&mut self, now: Instant, records: BTreeMap<(SessionId, VolumeId), UseRecord>) {
        for ((id, volume), UseRecord { gateway, .. }) in records {
            let sightings = self.sightings.entry(id).or_insert(Sightings::at(gateway));
            sightings.volumes.insert(volume, Sighting { looked_up_at: now, stands_for_use: true });
        }
    }

    /// The volume must exist.
    pub fn note_lookup(&mut self, cx: &mut Context, id: SessionId, volume: VolumeId, stands_for_use: bool) {
        self.sight(cx, id, volume, stands_for_use).into_iter().for_each(|it| it.looked_up_at = cx.now);
    }

    fn sight(
        &mut self,
        cx: &mut Context,
        id: SessionId,
        volume: VolumeId,
        stands_for_use: bool,
    ) -> Option<&mut Sighting> {
        let gateway = &self.all.get(&id)?.record.name;
        let sightings = self.sightings.entry(id).or_insert_with(|| Sightings::at(gateway.clone()));
        let new = Sighting { looked_up_at: cx.now, stands_for_use: false };
        let sighting = sightings.volumes.entry(volume).or_insert(new);
        if stands_for_use && !std::mem::replace(&mut sighting.stands_for_use, true) {
            cx.put(Key::Sighting(id, volume), &UseRecord { gate: Gate::ALWAYS, gateway: gateway.clone() });
        }
        Some(sighting)
    }

    /// Takes in all the volumes that a renewal names, which must exist.
    pub fn note_renewed_sightings(
        &mut self,
        cx: &mut Context,
        id: SessionId,
        mut named: Vec<VolumeId>,
        stand_for_uses: bool,
    ) {
        named.iter().for_each(|&volume| _ = self.sight(cx, id, volume, stand_for_uses));
        let Some(confirmed) = self.sightings.get(&id).and_then(|it| it.confirmed_up_to) else { return };
        named.sort_unstable();
        self.end_sightings(cx, id, |volume, it| {
            confirmed > it.looked_up_at + REPORTED_WITHIN && named.binary_search(&volume).is_err()
        });
    }

    pub(super) fn confirm_sightings(&mut self, id: SessionId, arrived: Instant) {
        self.sightings.entry(id).and_modify(|it| it.confirmed_up_to = Some(arrived));
    }

    /// Call this when the session ends.
    pub(super) fn forget_sightings(&mut self, cx: &mut Context, id: SessionId) {
        self.end_sightings(cx, id, |_, it| !it.stands_for_use);
    }

    /// The gateway is known to have no connection under the sessions that have ended. Only a snapshot's clients surely cannot write.
    pub(super) fn end_unreported_readers(&mut self, cx: &mut Context, volumes: &Volumes, gateway: &str) {
        let is_snapshot = |volume| volumes.get(volume).is_none_or(|it| it.record.info.is_snapshot);
        for id in self.ended_sessions_with_sightings(|it| it == gateway) {
            self.end_sightings(cx, id, |volume, _| is_snapshot(volume));
        }
    }

    /// Gives up the clients that the volume had at some gateways, under sessions that have ended.
    pub fn end_unreported_uses(&mut self, cx: &mut Context, volume: VolumeId, is_at: impl Fn(&str) -> bool) {
        self.ended_sessions_with_sightings(is_at)
            .into_iter()
            .for_each(|id| self.end_sighting(cx, id, volume));
    }

    pub(super) fn end_sightings_of_volume(&mut self, cx: &mut Context, volume: VolumeId) {
        Vec::from_iter(self.sighted_by(volume)).into_iter().for_each(|id| self.end_sighting(cx, id, volume));
    }

    fn ended_sessions_with_sightings(&self, is_at: impl Fn(&str) -> bool) -> Vec<SessionId> {
        let ended = self.sightings.iter().filter(|(id, it)| !self.all.contains_key(id) && is_at(&it.gateway));
        ended.map(|(&id, _)| id).collect()
    }

    fn end_sighting(&mut self, cx: &mut Context, id: SessionId, volume: VolumeId) {
        let Some(sightings) = self.sightings.get_mut(&id) else { return };
        if sightings.volumes.remove(&volume).is_some_and(|it| it.stands_for_use) {
            cx.delete(Key::Sighting(id, volume));
            cx.wake();
        }
        if sightings.volumes.is_empty() {
            self.sightings.remove(&id);
        }
    }

    fn end_sightings(&mut self, cx: &mut Context, id: SessionId, ends: impl Fn(VolumeId, Sighting) -> bool) {
        let all = self.sightings.get(&id).into_iter().flat_map(|it| &it.volumes);
        let ended = Vec::from_iter(all.filter(|&(&volume, &it)| ends(volume, it)).map(|(&volume, _)| volume));
        ended.into_iter().for_each(|volume| self.end_sighting(cx, id, volume));
    }

    pub(super) fn sighted_by(&self, volume: VolumeId) -> impl Iterator<Item = SessionId> {
        self.sightings.iter().filter(move |(_, it)| it.volumes.contains_key(&volume)).map(|(&id, _)| id)
    }

    pub(super) fn gateways_with_sightings(&self) -> impl Iterator<Item = &String> {
        self.sightings.values().map(|it| &it.gateway)
    }

    /// Returns the sessions that may have clients of the volume which no gateway has reported, each with its gateway.
    pub(super) fn unreported_uses(&self, volume: VolumeId) -> impl Iterator<Item = (SessionId, &String)> {
        let has_one = move |it: &Sightings| it.volumes.get(&volume).is_some_and(|it| it.stands_for_use);
        self.sightings.iter().filter(move |(_, it)| has_one(it)).map(|(&id, it)| (id, &it.gateway))
    }
}

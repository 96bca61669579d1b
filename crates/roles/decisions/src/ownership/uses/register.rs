//! Holds the uses of all volumes, and writes those that a step has changed.
//!
//! One use costs the same however many others its volume has. Each has a record of its own, and they are grouped by session, so
//! the few that are not being served are found without a look at the rest. Until version 12 a volume's uses share one record,
//! which is written once in a step.

use std::collections::{BTreeMap, BTreeSet};

use weir_core::compat::{ClusterVersion, Gate};
use weir_core::{FencingToken, SessionId, VolumeId};

use crate::context::Context;
use crate::records::{Key, SingleUseRecord, Use, UseId, UsesRecord};

/// The key is the uses' session, or `None` for those whose connections have ended.
type BySession = BTreeMap<Option<SessionId>, BTreeMap<UseId, Use>>;

#[derive(Default)]
pub struct Register {
    volumes: BTreeMap<VolumeId, BySession>,
    version: ClusterVersion,
    changed: BTreeMap<VolumeId, BTreeSet<UseId>>,
}

impl Register {
    pub fn new(
        version: ClusterVersion,
        shared: BTreeMap<VolumeId, UsesRecord>,
        single: BTreeMap<(VolumeId, UseId), SingleUseRecord>,
    ) -> Self {
        let mut register = Self { version, ..Self::default() };
        single.into_iter().for_each(|((volume, id), record)| register.put(volume, id, record.one));
        for (volume, record) in shared {
            record.uses.into_iter().for_each(|it| register.add(volume, it));
        }
        register.changed.clear();
        register
    }

    /// The records change their form in the batch that raises the version.
    pub fn raise_version(&mut self, cx: &mut Context, version: ClusterVersion) {
        self.version = version;
        for (&volume, groups) in &self.volumes {
            cx.delete(Key::Uses(volume));
            self.changed.insert(volume, groups.values().flat_map(BTreeMap::keys).copied().collect());
        }
    }

    pub fn version(&self) -> ClusterVersion {
        self.version
    }

    pub fn volumes(&self) -> impl Iterator<Item = VolumeId> {
        self.volumes.keys().copied()
    }

    pub fn sessions(&self, volume: VolumeId) -> impl Iterator<Item = SessionId> {
        self.groups(volume).filter_map(|(&session, _)| session)
    }

    /// Returns the volume's uses under those sessions that are wanted.
    pub fn under(
        &self,
        volume: VolumeId,
        is_wanted: impl Fn(Option<SessionId>) -> bool,
    ) -> impl Iterator<Item = (UseId, &Use)> {
        let groups = self.groups(volume).filter(move |&(&session, _)| is_wanted(session));
        groups.flat_map(|(_, uses)| uses).map(|(&id, it)| (id, it))
    }

    pub fn with_token(&self, volume: VolumeId, token: FencingToken) -> impl Iterator<Item = (UseId, &Use)> {
        let ids = UseId { token, nth: 0 }..=UseId { token, nth: u32::MAX };
        self.groups(volume).flat_map(move |(_, uses)| uses.range(ids.clone())).map(|(&id, it)| (id, it))
    }

    pub fn add(&mut self, volume: VolumeId, one: Use) {
        let token = one.user.id.fencing_token;
        let nth = self.with_token(volume, token).map(|(id, _)| id.nth.wrapping_add(1)).max();
        self.put(volume, UseId { token, nth: nth.unwrap_or_default() }, one);
    }

    pub fn change(&mut self, volume: VolumeId, id: UseId, change: impl FnOnce(&mut Use)) {
        if let Some(mut one) = self.remove(volume, id) {
            change(&mut one);
            self.put(volume, id, one);
        }
    }

    pub fn remove(&mut self, volume: VolumeId, id: UseId) -> Option<Use> {
        let groups = self.volumes.get_mut(&volume)?;
        let removed = groups.values_mut().find_map(|uses| uses.remove(&id))?;
        groups.retain(|_, uses| !uses.is_empty());
        if groups.is_empty() {
            self.volumes.remove(&volume);
        }
        self.changed.entry(volume).or_default().insert(id);
        Some(removed)
    }

    pub fn has_changes(&self) -> bool {
        !self.changed.is_empty()
    }

    /// Call this at the end of each step.
    pub fn write_changes(&mut self, cx: &mut Context) {
        cx.wake_if(self.has_changes());
        for (volume, ids) in std::mem::take(&mut self.changed) {
            if let Ok(gate) = Gate::open(self.version) {
                for id in ids {
                    match self.groups(volume).find_map(|(_, uses)| uses.get(&id)) {
                        Some(one) => {
                            cx.put(Key::Use(volume, id), &SingleUseRecord { gate, one: one.clone() })
                        }
                        None => cx.delete(Key::Use(volume, id)),
                    }
                }
            } else if let Ok(gate) = Gate::open(self.version) {
                match Vec::from_iter(self.under(volume, |_| true).map(|(_, it)| it.clone())) {
                    uses if uses.is_empty() => cx.delete(Key::Uses(volume)),
                    uses => cx.put(Key::Uses(volume), &UsesRecord { gate, uses }),
                }
            }
        }
    }

    fn put(&mut self, volume: VolumeId, id: UseId, one: Use) {
        self.volumes.entry(volume).or_default().entry(one.session).or_default().insert(id, one);
        self.changed.entry(volume).or_default().insert(id);
    }

    fn groups(&self, volume: VolumeId) -> impl Iterator<Item = (&Option<SessionId>, &BTreeMap<UseId, Use>)> {
        self.volumes.get(&volume).into_iter().flatten()
    }
}

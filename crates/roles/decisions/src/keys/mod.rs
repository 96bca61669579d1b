//! The volumes' keys, and the root key under which they are stored.
//!
//! A leader has every volume's key in memory, or does not lead. Its extents carry those keys, and their records only name
//! them. Each key's record names its own root key, so a replacement can stop anywhere, and no other record tells of one.
//!
//! The root key changes only when every running controller wants the same other one. So a key that only one of them has
//! been given never locks the others out.

mod roots;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
pub use roots::RootKeys;
use weir_core::compat::Gate;
use weir_core::{ExtentId, VolumeId};
use weir_format::protection::{KeyId, VolumeKey};
use weir_host::Instant;
use weir_wire::control::keys::RootKeyList;
use weir_wire::types::Extent;

use crate::context::Context;
use crate::records::{Key, KeyRecord, RecordError, Records};

/// A standby counts for this long after it was last heard, which outlasts a restart.
const STANDBY_COUNTS_FOR: Duration = Duration::from_secs(15);
/// A new leader has heard every standby by then.
const STANDBYS_HEARD_WITHIN: Duration = Duration::from_secs(5);
const MAX_STANDBYS: usize = 64;
const MAX_NAME_CHARS: usize = 40;
const WRAPPED_PER_STEP: usize = 256;

#[derive(Default)]
pub struct Keys {
    roots: RootKeys,
    /// Each has the root key of its record.
    of_volumes: BTreeMap<VolumeId, (VolumeKey, KeyId)>,
    /// No set is empty.
    by_root: BTreeMap<KeyId, BTreeSet<VolumeId>>,
    standbys: BTreeMap<String, (Instant, RootKeyList)>,
    /// The creators whose keys have outlived their records, after a purge or a rollback.
    pub outliving: BTreeSet<VolumeId>,
}

/// Fails if the records have a key that these root keys cannot unwrap.
pub fn check_roots(records: &Records, roots: &mut RootKeys) -> Result<(), RecordError> {
    let mut needed = records.keys.values().map(|record| record.wrapped.root);
    needed.find(|&root| !roots.find(root)).map_or(Ok(()), |root| Err(RecordError::NoRootKey(root)))
}

impl Keys {
    pub fn unwrap(records: &Records, mut roots: RootKeys) -> Result<Self, RecordError> {
        check_roots(records, &mut roots)?;
        let mut keys = Self { roots, ..Self::default() };
        for (&volume, KeyRecord { id, wrapped, .. }) in &records.keys {
            let key = keys.roots.get(wrapped.root).and_then(|root| root.unwrap(wrapped));
            let key =
                key.filter(|key| key.id() == *id).ok_or(RecordError::Malformed(Key::VolumeKey(volume)))?;
            keys.insert(volume, key, wrapped.root);
            keys.outliving.extend((!records.volumes.contains_key(&volume)).then_some(volume));
        }
        let (shipping, key_of) = (&records.shipping, |id| keys.of(id));
        let targets = shipping.targets.iter().filter(|(_, it)| it.target.open(key_of).is_none());
        let remotes = shipping.remotes.iter().filter(|(_, it)| it.remote.open(key_of).is_none());
        let mut shut = targets.map(|(&it, _)| Key::Target(it)).chain(remotes.map(|(&it, _)| Key::Remote(it)));
        match shut.next() {
            Some(key) => Err(RecordError::Malformed(key)),
            None => Ok(keys),
        }
    }

    /// Gives an extent the key that its record names. The records must have passed [`Records::check`].
    pub fn unlock(&self, id: ExtentId, extent: &mut Extent) {
        if extent.lock().is_some() {
            extent.encrypt_with(self.of(id.volume).expect("the records have been checked"));
        }
    }

    pub fn has_root(&self) -> bool {
        !self.roots.list().all.is_empty()
    }

    pub fn of(&self, creator: VolumeId) -> Option<VolumeKey> {
        Some(self.of_volumes.get(&creator)?.0)
    }

    /// Makes the key if need be. Returns `None` if the cell cannot encrypt yet.
    pub fn make_for(
        &mut self,
        cx: &mut Context,
        gate: Gate<11>,
        began: Instant,
        creator: VolumeId,
    ) -> Option<VolumeKey> {
        if self.of(creator).is_none() {
            let root = self.root_for_new_keys(cx.now, began)?;
            let key = VolumeKey(cx.secrets.as_mut()?.random());
            self.store(cx, gate, creator, key, root);
        }
        self.of(creator)
    }

    pub fn erase(&mut self, cx: &mut Context, creator: VolumeId) {
        self.outliving.remove(&creator);
        if self.remove(creator).is_some() {
            cx.delete(Key::VolumeKey(creator));
        }
    }

    /// Wraps some keys under the root key on which the controllers agree. Returns whether there were any.
    pub fn wrap_again(&mut self, cx: &mut Context, gate: Gate<11>, began: Instant) -> bool {
        let Some(root) = self.agreed_root(cx.now, began) else { return false };
        let others = self.by_root.iter().filter(|(id, _)| **id != root).flat_map(|(_, volumes)| volumes);
        let due = Vec::from_iter(others.copied().take(WRAPPED_PER_STEP));
        for &volume in &due {
            let key = self.remove(volume).expect("it is listed under its root key");
            self.store(cx, gate, volume, key, root);
        }
        !due.is_empty()
    }

    fn store(&mut self, cx: &mut Context, gate: Gate<11>, volume: VolumeId, key: VolumeKey, root: KeyId) {
        let root_key = self.roots.get(root).expect("a controller forgets no root key");
        let wrapped = root_key.wrap(&key);
        assert_eq!(root_key.unwrap(&wrapped), Some(key), "this record will be the key's only copy");
        cx.put(Key::VolumeKey(volume), &KeyRecord { gate, id: key.id(), wrapped });
        self.insert(volume, key, root);
    }

    fn insert(&mut self, volume: VolumeId, key: VolumeKey, root: KeyId) {
        assert!(self.of_volumes.insert(volume, (key, root)).is_none(), "a volume's key never changes");
        self.by_root.entry(root).or_default().insert(volume);
    }

    fn remove(&mut self, volume: VolumeId) -> Option<VolumeKey> {
        let (key, root) = self.of_volumes.remove(&volume)?;
        self.by_root.entry(root).or_default().remove(&volume);
        self.by_root.retain(|_, volumes| !volumes.is_empty());
        Some(key)
    }

    pub fn set_roots(&mut self, roots: &RootKeys) {
        self.roots.follow(roots);
    }

    pub fn note_standby(&mut self, now: Instant, name: &str, list: RootKeyList) {
        let name = String::from_iter(name.chars().take(MAX_NAME_CHARS));
        self.standbys.retain(|other, (at, _)| *other != name && now - *at < STANDBY_COUNTS_FOR);
        if self.standbys.len() < MAX_STANDBYS {
            self.standbys.insert(name, (now, list));
        }
    }

    /// Returns what each running controller has. This one comes first, and has no name.
    pub fn lists(&self, now: Instant) -> impl Iterator<Item = (Option<&str>, &RootKeyList)> {
        let running = self.standbys.iter().filter(move |(_, (at, _))| now - *at < STANDBY_COUNTS_FOR);
        [(None, self.roots.list())].into_iter().chain(running.map(|(name, (_, list))| (Some(&**name), list)))
    }

    /// Returns each root key that the records need, and for how many volumes.
    pub fn roots_in_use(&self) -> impl Iterator<Item = (KeyId, usize)> {
        self.by_root.iter().map(|(&id, volumes)| (id, volumes.len()))
    }

    pub fn wanted_by_all(&self, now: Instant) -> Option<KeyId> {
        self.roots.list().wanted.filter(|&id| self.lists(now).all(|(_, list)| list.wanted == Some(id)))
    }

    fn agreed_root(&self, now: Instant, began: Instant) -> Option<KeyId> {
        self.wanted_by_all(now).filter(|_| now - began >= STANDBYS_HEARD_WITHIN)
    }

    /// Without agreement it is one that the cell needs anyway, or else one that all controllers have.
    pub fn root_for_new_keys(&self, now: Instant, began: Instant) -> Option<KeyId> {
        let own = || self.roots.list().all.iter().copied();
        let in_use = || own().chain(self.by_root.keys().copied()).find(|id| self.by_root.contains_key(id));
        let common = || own().find(|id| self.lists(now).all(|(_, list)| list.all.contains(id)));
        self.agreed_root(now, began).or_else(in_use).or_else(common)
    }
}

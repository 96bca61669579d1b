//! The root keys that one controller has.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_core::compat::{ClusterVersion, Gate};
use weir_format::protection::{KeyId, RootKey};
use weir_wire::control::keys::RootKeyList;

/// A key that is taken off the list stays in memory, so that it can still be replaced.
#[derive(Clone, Default)]
pub struct RootKeys {
    given: RootKeyList,
    /// Those of them that the cell may use.
    list: RootKeyList,
    /// Release 0.4.0 cannot derive a dated key, so none is used until the upgrade from it is finished.
    withholds_dated: bool,
    known: BTreeMap<KeyId, RootKey>,
    earlier: Option<Arc<EarlierKeys>>,
    /// The earlier keys that the records have needed.
    found: Vec<KeyId>,
}

/// Returns the dated keys of a second that is over, with one for each authority that the controller's credentials follow from.
type EarlierKeys = dyn Fn(u64) -> Vec<RootKey> + Send + Sync;

impl RootKeys {
    /// The first key is the wanted one.
    pub fn of(keys: &[RootKey]) -> Self {
        let mut all = Self::default();
        all.set_list(keys.first(), keys);
        all
    }

    /// Takes the keys that the controller would have after a restart, with the best first.
    pub fn set_list(&mut self, wanted: Option<&RootKey>, keys: &[RootKey]) {
        assert!(wanted.is_none_or(|it| keys.contains(it)), "a controller has the key that it wants");
        self.given =
            RootKeyList { wanted: wanted.map(RootKey::id), all: keys.iter().map(RootKey::id).collect() };
        self.known.extend(self.given.all.iter().copied().zip(keys.iter().cloned()));
        self.list_usable();
    }

    pub fn note_cell_version(&mut self, version: ClusterVersion) {
        let withholds_dated = Gate::<12>::open(version).is_err();
        if std::mem::replace(&mut self.withholds_dated, withholds_dated) != withholds_dated {
            self.list_usable();
        }
    }

    fn list_usable(&mut self) {
        let is_usable = |id: &KeyId| !(self.withholds_dated && self.known[id].is_dated());
        let all = Vec::from_iter(self.given.all.iter().copied().filter(is_usable));
        let wanted = self.given.wanted.and_then(|it| Some(it).filter(is_usable).or(all.first().copied()));
        self.list = RootKeyList { wanted, all };
    }

    pub fn list(&self) -> &RootKeyList {
        &self.list
    }

    pub fn set_earlier(&mut self, earlier: impl Fn(u64) -> Vec<RootKey> + Send + Sync + 'static) {
        self.earlier = Some(Arc::new(earlier));
    }

    pub fn found(&self) -> &[KeyId] {
        &self.found
    }

    /// Takes another's list, and forgets no key for it.
    pub(super) fn follow(&mut self, other: &Self) {
        if self.list != other.list {
            self.list.clone_from(&other.list);
            self.known.extend(other.known.clone());
        }
    }

    /// Returns whether the key is at hand now.
    pub(super) fn find(&mut self, id: KeyId) -> bool {
        if !self.known.contains_key(&id)
            && let Some(earlier) = &self.earlier
            && let Some(key) = earlier(id.second_if_dated()).into_iter().find(|key| key.id() == id)
        {
            self.known.insert(id, key);
            self.found.push(id);
            // It may have replaced the wanted key after a leak, so none is wanted until the next list.
            self.given.wanted = None;
            self.list_usable();
        }
        self.known.contains_key(&id)
    }

    pub(super) fn get(&self, id: KeyId) -> Option<&RootKey> {
        self.known.get(&id)
    }
}

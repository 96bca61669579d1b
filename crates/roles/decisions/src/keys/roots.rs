//! The root keys that one controller has.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_format::protection::{KeyId, RootKey};
use weir_wire::control::keys::RootKeyList;

/// A key that is taken off the list stays in memory, so that it can still be replaced.
#[derive(Clone, Default)]
pub struct RootKeys {
    list: RootKeyList,
    known: BTreeMap<KeyId, RootKey>,
    earlier: Option<Arc<EarlierKeys>>,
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
        self.list =
            RootKeyList { wanted: wanted.map(RootKey::id), all: keys.iter().map(RootKey::id).collect() };
        self.known.extend(self.list.all.iter().copied().zip(keys.iter().cloned()));
    }

    pub fn list(&self) -> &RootKeyList {
        &self.list
    }

    pub fn set_earlier(&mut self, earlier: impl Fn(u64) -> Vec<RootKey> + Send + Sync + 'static) {
        self.earlier = Some(Arc::new(earlier));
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
        if !self.known.contains_key(&id) {
            let earlier = self.earlier.iter().flat_map(|earlier| earlier(id.second_if_dated()));
            self.known.extend(earlier.filter(|key| key.id() == id).map(|key| (id, key)));
        }
        self.known.contains_key(&id)
    }

    pub(super) fn get(&self, id: KeyId) -> Option<&RootKey> {
        self.known.get(&id)
    }
}

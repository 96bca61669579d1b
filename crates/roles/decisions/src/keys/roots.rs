//! The root keys that one controller has.

use std::collections::BTreeMap;

use weir_format::protection::{KeyId, RootKey};
use weir_wire::control::keys::RootKeyList;

/// A key that is taken off the list stays in memory, so that it can still be replaced.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RootKeys {
    list: RootKeyList,
    known: BTreeMap<KeyId, RootKey>,
}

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

    pub fn get(&self, id: KeyId) -> Option<&RootKey> {
        self.known.get(&id)
    }
}

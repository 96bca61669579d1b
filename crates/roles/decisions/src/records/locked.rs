//! A record's part that has the keys to something outside the cluster.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use weir_core::{VolumeId, compat};
use weir_format::protection::VolumeKey;

/// In a cell with a root key it has a key of its own. That is stored like a volume's, under an identifier that no volume has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Locked<T> {
    Clear(T),
    Sealed { key: VolumeId, bytes: Vec<u8> },
}

impl<T: Clone + DeserializeOwned> Locked<T> {
    pub fn key(&self) -> Option<VolumeId> {
        if let Self::Sealed { key, .. } = self { Some(*key) } else { None }
    }

    pub fn open(&self, key_of: impl FnOnce(VolumeId) -> Option<VolumeKey>) -> Option<T> {
        match self {
            Self::Clear(it) => Some(it.clone()),
            Self::Sealed { key, bytes } => compat::decode(&key_of(*key)?.open_record(bytes)?).ok(),
        }
    }
}

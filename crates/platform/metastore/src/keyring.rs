//! The secrets under which a cell's controllers seal the nodes' copy of the metadata.
//!
//! Each controller brings what it has, and they [pool](Keyring::pool) it in the store, which holds every key and token
//! anyway. The secret with the highest rank seals. The others still verify and reveal, until they are retired.

use std::collections::BTreeSet;
use std::rc::Rc;

use aws_lc_rs::hmac;
use aws_lc_rs::key_wrap::{AES_256, AesKek, KeyWrapPadded};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_host::Host;

use crate::history::codec;
use crate::store::{RetryingStore, Store, Transaction};
use crate::{Damage, ReadError, cluster_name};

/// This lies beyond the keys of the history, so no backup or copy has it, and no restore or recovery erases it.
const KEY: &str = "vault";
/// Credentials can derive a secret of such a rank from that rank, so it is the secret's public name too.
const FIRST_DATED_RANK: u64 = 1 << 63;

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keyring {
    secrets: BTreeSet<Secret>,
    /// A secret of a lower rank is not taken back, whoever still brings it.
    retired_below: u64,
    /// A controller without credentials has used the store, so the nodes' copies may have no seal yet.
    pub admits_unsealed: bool,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Secret {
    rank: u64,
    signing_key: [u8; 32],
    hiding_key: [u8; 32],
    /// This may be shown to anybody.
    edition: u64,
}

fn keyed(key: &[u8]) -> hmac::Key {
    hmac::Key::new(hmac::HMAC_SHA256, key)
}

fn derive<const BYTES: usize>(material: &[u8], purpose: &str) -> [u8; BYTES] {
    *hmac::sign(&keyed(material), purpose.as_bytes()).as_ref().first_chunk().expect("it has 32 bytes")
}

impl Secret {
    fn wrapper(&self) -> AesKek {
        AesKek::new(&AES_256, &self.hiding_key).expect("the key has 256 bits")
    }
}

impl Keyring {
    /// Adds a secret. Nothing that is kept of it leads back to the `material`, so that may be a key with other uses.
    pub fn add(&mut self, rank: u64, material: &[u8]) {
        if rank >= self.retired_below {
            self.secrets.insert(Secret {
                rank,
                signing_key: derive(material, "weir metadata: sign"),
                hiding_key: derive(material, "weir metadata: hide"),
                edition: match rank {
                    FIRST_DATED_RANK.. => rank,
                    _ => u64::from_le_bytes(derive(material, "weir metadata: edition")),
                },
            });
        }
    }

    /// Returns the public name of the secret that seals, if there is one.
    pub fn edition(&self) -> Option<u64> {
        self.secrets.last().map(|secret| secret.edition)
    }

    pub fn has_edition(&self, edition: u64) -> bool {
        self.secrets.iter().any(|secret| secret.edition == edition)
    }

    pub fn take_in(&mut self, other: &Self) {
        self.retired_below = self.retired_below.max(other.retired_below);
        self.secrets.extend(other.secrets.iter().cloned());
        self.secrets.retain(|secret| secret.rank >= self.retired_below);
    }

    /// Call this once no copy that counts is under an earlier secret, or under none.
    pub fn retire_earlier(&mut self) {
        self.retired_below = self.newest().rank;
        self.secrets.retain(|secret| secret.rank >= self.retired_below);
        self.admits_unsealed = false;
    }

    fn newest(&self) -> &Secret {
        self.secrets.last().expect("a controller with credentials has a secret")
    }

    pub fn sign(&self, bytes: &[u8]) -> Vec<u8> {
        hmac::sign(&keyed(&self.newest().signing_key), bytes).as_ref().into()
    }

    pub fn verify(&self, bytes: &[u8], signature: &[u8]) -> bool {
        self.secrets.iter().rev().any(|it| hmac::verify(&keyed(&it.signing_key), bytes, signature).is_ok())
    }

    /// Encrypts at least one byte, by RFC 5649. That needs no nonce, so a store that goes back can repeat none.
    pub fn hide(&self, bytes: &[u8]) -> Vec<u8> {
        let mut hidden = vec![0; bytes.len() + 15];
        let wrapped = self.newest().wrapper().wrap_with_padding(bytes, &mut hidden);
        wrapped.expect("there is room for the padding").into()
    }

    pub fn reveal(&self, hidden: &[u8]) -> Option<Vec<u8>> {
        let mut bytes = vec![0; hidden.len()];
        let mut secrets = self.secrets.iter().rev();
        secrets.find_map(|it| Some(it.wrapper().unwrap_with_padding(hidden, &mut bytes).ok()?.to_vec()))
    }

    /// Adds these secrets to the store's, makes a `change` to the whole, and returns that once it is durable.
    pub async fn pool(
        &self,
        host: &Host,
        store: Rc<dyn Store>,
        change: impl Fn(&mut Self),
    ) -> Result<Self, ReadError> {
        let store = RetryingStore::new(host, store);
        cluster_name::check(&store).await?;
        loop {
            let stored = store.get(KEY).await?;
            let mut all = match stored.as_deref().map(Self::from_bytes) {
                // The controllers have it all, and bring it back.
                None | Some(Err(Damage::Corrupt(_))) => Self::default(),
                Some(read) => read?,
            };
            all.take_in(self);
            change(&mut all);
            let bytes = all.to_bytes();
            if stored.as_ref() == Some(&bytes)
                || store.commit(&Transaction::default().when(KEY, stored).put(KEY, bytes)).await?
            {
                return Ok(all);
            }
        }
    }

    pub fn to_bytes(&self) -> Bytes {
        codec::seal(KEY, self)
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Damage> {
        codec::open(KEY, bytes)
    }
}

//! A volume's key, and the root key under which it is stored.

use std::fmt;

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::hkdf::{HKDF_SHA256, KeyType, Salt};
use aws_lc_rs::key_wrap::{AES_256, AesKek, KeyWrap};
use serde::{Deserialize, Serialize};

/// The keys of all extents that one volume has created follow from this. It is in no record, and no node learns it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeKey(pub [u8; 32]);

/// Only controllers have this.
#[derive(Clone, PartialEq, Eq)]
pub struct RootKey {
    secret: [u8; 32],
    id: KeyId,
    is_dated: bool,
}

/// The name of a key, which follows from it and may be shown to anybody.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyId(pub [u8; 8]);

/// The name of a dated root key has this many bits of a hash, and above them the key's second.
const HASH_BITS_OF_DATED: u32 = 31;

impl KeyId {
    /// Returns the second of the key, if that is a dated one. No name shows whether it is.
    pub fn second_if_dated(self) -> u64 {
        u64::from_be_bytes(self.0) >> HASH_BITS_OF_DATED
    }
}

/// A volume's key as it is stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrappedKey {
    pub root: KeyId,
    pub bytes: Vec<u8>,
}

/// This is HKDF-SHA256 (RFC 5869).
pub(super) fn derive<const BYTES: usize>(secret: &[u8], salt: &[u8], purpose: &str) -> [u8; BYTES] {
    struct Length(usize);
    impl KeyType for Length {
        fn len(&self) -> usize {
            self.0
        }
    }
    let (mut derived, info) = ([0; BYTES], [purpose.as_bytes()]);
    let extracted = Salt::new(HKDF_SHA256, salt).extract(secret);
    extracted.expand(&info, Length(BYTES)).and_then(|it| it.fill(&mut derived)).expect("it is short enough");
    derived
}

impl VolumeKey {
    pub fn id(&self) -> KeyId {
        KeyId(derive(&self.0, &[], "weir volume key: name"))
    }

    /// Encrypts a record for which this key has been made, so no nonce is needed.
    pub fn seal_record(&self, mut record: Vec<u8>) -> Vec<u8> {
        let (cipher, nonce) = self.cipher_of_record();
        cipher.seal_in_place_append_tag(nonce, Aad::empty(), &mut record).expect("it is short enough");
        record
    }

    pub fn open_record(&self, sealed: &[u8]) -> Option<Vec<u8>> {
        let (cipher, nonce) = self.cipher_of_record();
        Some(cipher.open_in_place(nonce, Aad::empty(), &mut sealed.to_vec()).ok()?.to_vec())
    }

    fn cipher_of_record(&self) -> (LessSafeKey, Nonce) {
        let key = UnboundKey::new(&AES_256_GCM_SIV, &derive::<32>(&self.0, &[], "weir volume key: record"));
        (LessSafeKey::new(key.expect("it has 256 bits")), Nonce::assume_unique_for_key([0; 12]))
    }
}

impl RootKey {
    /// Nothing leads back to the `material`, so that may be a secret with other uses. It must be too long to guess.
    pub fn derived_from(material: &[u8]) -> Self {
        let secret = derive(material, &[], "weir root key");
        Self { secret, id: KeyId(derive(&secret, &[], "weir root key: name")), is_dated: false }
    }

    /// Returns a key whose name tells its `second` since 1970, so that whoever has the materials of many can find the right one.
    pub fn dated(second: u64, material: &[u8]) -> Self {
        let Self { secret, id, .. } = Self::derived_from(material);
        let hash = u64::from_be_bytes(id.0) % (1 << HASH_BITS_OF_DATED);
        Self { secret, id: KeyId((second << HASH_BITS_OF_DATED | hash).to_be_bytes()), is_dated: true }
    }

    pub fn is_dated(&self) -> bool {
        self.is_dated
    }

    pub fn id(&self) -> KeyId {
        self.id
    }

    /// This is AES key wrap (RFC 3394). It needs no nonce, so a store that goes back can repeat none.
    pub fn wrap(&self, key: &VolumeKey) -> WrappedKey {
        let bytes = self.wrapper().wrap(&key.0, &mut [0; 40]).expect("there is room").to_vec();
        WrappedKey { root: self.id(), bytes }
    }

    /// Returns `None` if it has been wrapped under another root key, or changed since.
    pub fn unwrap(&self, wrapped: &WrappedKey) -> Option<VolumeKey> {
        let (bytes, mut key) = (<&[u8; 40]>::try_from(&wrapped.bytes[..]).ok()?, VolumeKey([0; 32]));
        self.wrapper().unwrap(bytes, &mut key.0).ok()?;
        Some(key)
    }

    fn wrapper(&self) -> AesKek {
        AesKek::new(&AES_256, &derive::<32>(&self.secret, &[], "weir root key: wrap"))
            .expect("it has 256 bits")
    }
}

impl fmt::Debug for VolumeKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("VolumeKey")
    }
}

impl fmt::Debug for RootKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "RootKey({})", self.id())
    }
}

impl fmt::Display for KeyId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", u64::from_be_bytes(self.0))
    }
}

//! The secret of one extent, and the signatures that are made with it.
//!
//! Since version 10 a signature is the tag of AES-128-GCM-SIV (RFC 8452), with the signed bytes as associated data and
//! nothing to encrypt. That tag is a pseudorandom function of the nonce and the bytes. So it may be cut short, and it
//! does no harm if a place is signed again with other bytes. `journal/fast-tls.md` has the argument.
//!
//! If the extent is encrypted, its secret is only a salt. Its keys then follow from that and from its volume's key,
//! and a signature is an [encrypted GMAC](super::gmac), which is such a function too.

use std::num::NonZeroU64;

use aws_lc_rs::aead::{AES_128_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::hmac;
use serde::{Deserialize, Serialize};
use weir_core::compat::{Added, Gate};

use super::gmac::EncryptedGmac;
use super::volume_key::{KeyId, VolumeKey, derive};
use super::xts::XtsKey;

/// No node may learn it. The secret is never all zeros. A key that names no method is for HMAC-SHA256.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExtentKey(pub [u8; 16], pub Added<10, SigningMethod>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SigningMethod {
    AesGcmSiv,
    /// The slots are encrypted too. This form is only in memory and in messages to gateways.
    Encrypted(Gate<11>, VolumeKey),
    /// Stands for `Encrypted` in a record, and only names the volume's key. Nothing can be done with it.
    Locked(Gate<11>, KeyId),
}

impl ExtentKey {
    /// A volume gets a key only once the gate is open.
    pub fn encrypting(self, key: VolumeKey) -> Self {
        Self(self.0, Added::always(SigningMethod::Encrypted(Gate::early(), key)))
    }

    pub fn volume_key(&self) -> Option<VolumeKey> {
        let &SigningMethod::Encrypted(_, key) = self.1.get()? else { return None };
        Some(key)
    }

    /// Returns the form that may be stored.
    pub fn locked(self) -> Self {
        let lock = |method| match method {
            SigningMethod::Encrypted(gate, key) => SigningMethod::Locked(gate, key.id()),
            other => other,
        };
        Self(self.0, self.1.map(lock))
    }

    /// Names the volume's key that it lacks, if it is [locked](Self::locked).
    pub fn lock(&self) -> Option<KeyId> {
        let &SigningMethod::Locked(_, id) = self.1.get()? else { return None };
        Some(id)
    }

    pub fn expanded(&self) -> ExpandedKey {
        self.for_signing_and_encrypting().0
    }

    pub(super) fn for_signing_and_encrypting(&self) -> (ExpandedKey, Option<XtsKey>) {
        match self.1.get() {
            None => (ExpandedKey(Expanded::Hmac(Box::new(hmac::Key::new(hmac::HMAC_SHA256, &self.0)))), None),
            Some(SigningMethod::AesGcmSiv) => {
                let key = UnboundKey::new(&AES_128_GCM_SIV, &self.0).expect("it has 16 bytes");
                (ExpandedKey(Expanded::AesGcmSiv(LessSafeKey::new(key))), None)
            }
            Some(SigningMethod::Encrypted(_, volume_key)) => {
                let keys: [u8; 96] = derive(&volume_key.0, &self.0, "weir extent keys");
                let [.., hashing, encrypting] = keys.as_chunks().0 else { unreachable!("there are six") };
                let gmac = Box::new(EncryptedGmac::new(hashing, encrypting));
                (ExpandedKey(Expanded::Gmac(gmac)), keys.first_chunk().copied())
            }
            Some(SigningMethod::Locked(..)) => panic!("a leader unlocks every key before it uses any"),
        }
    }

    /// Signs the slots that a squeeze puts first. They are whole slots, unlike what the signature of a slot is made of.
    pub fn sign_bitmap(&self, slots: &[u8]) -> NonZeroU64 {
        NonZeroU64::new(u64::from_le_bytes(self.expanded().sign(&[], slots))).unwrap_or(NonZeroU64::MIN)
    }
}

impl std::fmt::Debug for ExtentKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("ExtentKey")
    }
}

/// A key that is ready to sign with.
pub struct ExpandedKey(Expanded);

enum Expanded {
    /// It is boxed, since it has over a kibibyte.
    Hmac(Box<hmac::Key>),
    AesGcmSiv(LessSafeKey),
    Gmac(Box<EncryptedGmac>),
}

impl ExpandedKey {
    /// Signs a part of the slot with this number. Parts of different lengths never share a signature.
    pub fn sign_slot<const BYTES: usize>(&self, number: u32, bytes: &[u8]) -> [u8; BYTES] {
        self.sign(&number.to_le_bytes(), bytes)
    }

    fn sign<const BYTES: usize>(&self, place: &[u8], bytes: &[u8]) -> [u8; BYTES] {
        let start_of = |signature: &[u8]| *signature.first_chunk().expect("it has 16 bytes or more");
        let mut nonce = [0; NONCE_LEN];
        nonce[..place.len()].copy_from_slice(place);
        match &self.0 {
            Expanded::Gmac(key) => start_of(&key.sign(nonce, bytes)),
            Expanded::Hmac(key) => {
                let mut context = hmac::Context::with_key(key);
                context.update(place);
                context.update(bytes);
                start_of(context.sign().as_ref())
            }
            Expanded::AesGcmSiv(key) => {
                // The name asks for more than this cipher needs.
                let nonce = Nonce::assume_unique_for_key(nonce);
                let tag = key.seal_in_place_separate_tag(nonce, Aad::from(bytes), &mut []);
                start_of(tag.expect("there is nothing to encrypt").as_ref())
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The values are from Python's `hmac`, and from the `cryptography` package.
    #[test]
    fn signatures_are_those_that_the_format_describes() {
        let [old, new] = [Added::default(), Added::new(Gate::early(), SigningMethod::AesGcmSiv)]
            .map(|method| ExtentKey([1; 16], method));
        let slot = |key: ExtentKey| u32::from_be_bytes(key.expanded().sign_slot(9, &[7; 4104]));
        let bitmap = |key: ExtentKey| key.sign_bitmap(&[7; 4112]).get();
        assert_eq!((slot(old), bitmap(old)), (0x0880ba06, 0xc193509d2b5b6f52));
        assert_eq!((slot(new), bitmap(new)), (0x1cf40dd5, 0xb3849abdf9288508));
    }
}

//! The tag of AES-128-GCM-SIV (RFC 8452) for associated data alone, with nothing to encrypt.

use aws_lc_rs::aead::{self, AES_128_GCM_SIV, Aad, LessSafeKey, UnboundKey};

use crate::Nonce;
use crate::wide::{self, Width};

pub struct SivKey(Expanded);

#[allow(clippy::large_enum_variant, reason = "a process uses only one of them")]
enum Expanded {
    Wide(wide::Siv),
    Library(LessSafeKey),
}

/// The keys that follow from one nonce. Deriving them costs more than a short tag does.
pub struct SivNonceKey<'a>(Derived<'a>);

#[allow(clippy::large_enum_variant, reason = "a process uses only one of them")]
enum Derived<'a> {
    Wide(wide::SivForNonce),
    Library(&'a LessSafeKey, Nonce),
}

impl SivKey {
    /// Without a `width`, the library does the work.
    pub fn new(secret: &[u8; 16], width: Option<Width>) -> Self {
        Self(match width {
            Some(width) => Expanded::Wide(wide::Siv::new(width, secret)),
            None => Expanded::Library(LessSafeKey::new(
                UnboundKey::new(&AES_128_GCM_SIV, secret).expect("it has 16 bytes"),
            )),
        })
    }

    /// A nonce may be used any number of times.
    pub fn for_nonce(&self, nonce: Nonce) -> SivNonceKey<'_> {
        SivNonceKey(match &self.0 {
            Expanded::Wide(key) => Derived::Wide(key.for_nonce(nonce)),
            Expanded::Library(key) => Derived::Library(key, nonce),
        })
    }
}

impl SivNonceKey<'_> {
    pub fn tag(&self, bytes: &[u8]) -> [u8; 16] {
        match &self.0 {
            Derived::Wide(key) => key.tag(bytes),
            Derived::Library(key, nonce) => {
                // The name asks for more than this cipher needs.
                let nonce = aead::Nonce::assume_unique_for_key(*nonce);
                let tag = key.seal_in_place_separate_tag(nonce, Aad::from(bytes), &mut []);
                tag.expect("there is nothing to encrypt").as_ref().try_into().expect("it has 16 bytes")
            }
        }
    }
}

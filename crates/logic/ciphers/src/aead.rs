//! The ciphers of TLS records. They read from one place and write to another, so that a record needs no copy.

use aws_lc_rs::aead::{self, AES_128_GCM, AES_256_GCM, Aad, Algorithm, LessSafeKey, UnboundKey};
use aws_lc_rs::constant_time::verify_slices_are_equal;
use bytes::BytesMut;

use crate::Nonce;
use crate::wide::{self, Width};

pub const TAG_BYTES: usize = 16;

#[derive(Debug, PartialEq, Eq)]
pub struct Forged;

pub struct AeadKey(Expanded);

#[allow(clippy::large_enum_variant, reason = "a process mostly uses only one of them")]
enum Expanded {
    Wide(wide::Gcm),
    Library(LessSafeKey),
}

impl AeadKey {
    /// Returns `None` if the `secret` has the wrong length. The library does the work unless this is AES-GCM with a `width`.
    pub fn new(algorithm: &'static Algorithm, secret: &[u8], width: Option<Width>) -> Option<Self> {
        let is_gcm = [&AES_128_GCM, &AES_256_GCM].contains(&algorithm) && secret.len() == algorithm.key_len();
        Some(Self(match width.filter(|_| is_gcm) {
            Some(width) => Expanded::Wide(wide::Gcm::new(width, secret)),
            None => Expanded::Library(LessSafeKey::new(UnboundKey::new(algorithm, secret).ok()?)),
        }))
    }

    /// Whether bytes are copied before they are encrypted, and after they are decrypted. That is quicker if they have been prefetched.
    pub fn copies(&self) -> bool {
        matches!(self.0, Expanded::Library(_))
    }

    /// Appends the `parts`, encrypted, and then their tag. No nonce may be used twice.
    pub fn seal(&self, nonce: Nonce, associated: &[u8], parts: &[&[u8]], out: &mut BytesMut) {
        match &self.0 {
            Expanded::Wide(key) => {
                let tag = key.encrypt(nonce, associated, parts, out);
                out.extend_from_slice(&tag);
            }
            Expanded::Library(key) => {
                let (start, nonce) = (out.len(), aead::Nonce::assume_unique_for_key(nonce));
                parts.iter().for_each(|part| out.extend_from_slice(part));
                let tag = key.seal_in_place_separate_tag(nonce, Aad::from(associated), &mut out[start..]);
                out.extend_from_slice(tag.expect("only gigabytes are too much to seal").as_ref());
            }
        }
    }

    /// Decrypts a `body`, which ends with its tag. Some of its start may be appended to the spare capacity of `into`, but never its
    /// last byte. The rest is decrypted where it lies. Returns how much was appended. After an error, `body` has no meaning.
    pub fn open(
        &self,
        nonce: Nonce,
        associated: &[u8],
        body: &mut [u8],
        into: &mut BytesMut,
    ) -> Result<usize, Forged> {
        match &self.0 {
            Expanded::Wide(key) => {
                let (text, tag) = body.split_last_chunk_mut::<TAG_BYTES>().ok_or(Forged)?;
                let before = into.len();
                let expected = key.decrypt(nonce, associated, text, into);
                if verify_slices_are_equal(&expected, tag).is_err() {
                    into[before..].fill(0);
                    into.truncate(before);
                    text.fill(0);
                    return Err(Forged);
                }
                Ok(into.len() - before)
            }
            Expanded::Library(key) => {
                let nonce = aead::Nonce::assume_unique_for_key(nonce);
                key.open_in_place(nonce, Aad::from(associated), body).map(|_| 0).map_err(|_| Forged)
            }
        }
    }
}

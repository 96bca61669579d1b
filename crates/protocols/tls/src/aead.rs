//! The cipher of records, from whichever library is quicker on this processor. `journal/wide-ciphers.md` has the figures.

use aws_lc_rs::aead::{AES_128_GCM, AES_256_GCM, Aad, Algorithm, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::BytesMut;
use ring::aead as other;

pub const TAG_BYTES: usize = 16;

#[derive(Clone, Copy, Debug)]
pub enum Library {
    AwsLc,
    /// It has AES-GCM with VAES for AVX2, which AWS-LC has only for AVX-512.
    Ring,
}

impl Library {
    pub fn quickest() -> Self {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f") {
            return Self::Ring;
        }
        Self::AwsLc
    }
}

pub enum AeadKey {
    AwsLc(LessSafeKey),
    Ring(Box<other::LessSafeKey>),
}

impl AeadKey {
    /// Returns `None` if the `secret` has the wrong length. Any cipher but AES-GCM is from AWS-LC.
    pub fn new(algorithm: &'static Algorithm, secret: &[u8], library: Library) -> Option<Self> {
        let same = match library {
            Library::Ring if algorithm == &AES_128_GCM => &other::AES_128_GCM,
            Library::Ring if algorithm == &AES_256_GCM => &other::AES_256_GCM,
            _ => return Some(Self::AwsLc(LessSafeKey::new(UnboundKey::new(algorithm, secret).ok()?))),
        };
        Some(Self::Ring(other::LessSafeKey::new(other::UnboundKey::new(same, secret).ok()?).into()))
    }

    /// Encrypts the `text`, and returns its tag. No nonce may be used twice.
    pub fn seal(&self, nonce: [u8; NONCE_LEN], associated: &[u8], text: &mut [u8]) -> [u8; TAG_BYTES] {
        let tag = match self {
            Self::AwsLc(key) => {
                let tag = key.seal_in_place_separate_tag(
                    Nonce::assume_unique_for_key(nonce),
                    Aad::from(associated),
                    text,
                );
                tag.ok().and_then(|tag| tag.as_ref().try_into().ok())
            }
            Self::Ring(key) => {
                let (nonce, associated) =
                    (other::Nonce::assume_unique_for_key(nonce), other::Aad::from(associated));
                key.seal_in_place_separate_tag(nonce, associated, text)
                    .ok()
                    .and_then(|tag| tag.as_ref().try_into().ok())
            }
        };
        tag.expect("only gigabytes are too much to seal")
    }

    /// Decrypts a `body`, which ends with its tag, and returns `None` if it is forged. The text is left in place, unless it fits the
    /// spare capacity of `into` and can be appended there at no cost. Returns whether it has been.
    pub fn open(
        &self,
        nonce: [u8; NONCE_LEN],
        associated: &[u8],
        body: &mut [u8],
        into: &mut BytesMut,
    ) -> Option<bool> {
        let (text, tag) = body.split_last_chunk::<TAG_BYTES>()?;
        match self {
            Self::AwsLc(key) if text.len() <= into.capacity() - into.len() => {
                let (before, nonce) = (into.len(), Nonce::assume_unique_for_key(nonce));
                into.resize(before + text.len(), 0);
                let opened =
                    key.open_separate_gather(nonce, Aad::from(associated), text, tag, &mut into[before..]);
                opened.inspect_err(|_| into.truncate(before)).ok().map(|()| true)
            }
            Self::AwsLc(key) => key
                .open_in_place(Nonce::assume_unique_for_key(nonce), Aad::from(associated), body)
                .ok()
                .map(|_| false),
            Self::Ring(key) => {
                let (nonce, associated) =
                    (other::Nonce::assume_unique_for_key(nonce), other::Aad::from(associated));
                key.open_in_place(nonce, associated, body).ok().map(|_| false)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use aws_lc_rs::aead::CHACHA20_POLY1305;

    use super::*;

    #[test]
    fn each_library_opens_what_the_other_has_sealed_and_nothing_that_has_been_changed() {
        for algorithm in [&AES_128_GCM, &AES_256_GCM, &CHACHA20_POLY1305] {
            let keys = [Library::AwsLc, Library::Ring]
                .map(|it| AeadKey::new(algorithm, &[7; 32][..algorithm.key_len()], it).unwrap());
            for (bytes, room) in [(0, 0), (1, 1), (700, 699), (700, 700), (16385, 20000)] {
                let text = Vec::from_iter((0..bytes).map(|nth| nth as u8));
                for (sealing, opening) in keys.iter().zip(keys.iter().rev()) {
                    let mut body = text.clone();
                    let tag = sealing.seal([9; _], b"head", &mut body);
                    body.extend(tag);
                    let open = |mut body: Vec<u8>| {
                        let mut into = BytesMut::with_capacity(room);
                        let is_moved = opening.open([9; _], b"head", &mut body, &mut into);
                        assert!(is_moved == Some(true) || into.is_empty());
                        is_moved.map(|is_moved| if is_moved { into.to_vec() } else { body[..bytes].to_vec() })
                    };
                    assert_eq!(open(body.clone()).as_ref(), Some(&text));
                    assert_eq!(open(body[1..].to_vec()), None);
                    body[bytes / 2] ^= 1;
                    assert_eq!(open(body), None);
                }
            }
        }
    }
}

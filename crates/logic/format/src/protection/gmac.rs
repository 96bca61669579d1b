//! GMAC, whose tag is then encrypted under a second key. `journal/wide-ciphers.md` has the argument and the figures.
//!
//! That is how GCM-SIV makes its tag too, but the library hashes several times as fast for GCM. A bare GMAC would give its key away
//! if a nonce were repeated or the tag cut short, so none leaves this file.

use std::mem::MaybeUninit;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_sys as sys;

const KEY_BYTES: usize = 16;
const TAG_BYTES: usize = 16;

pub struct EncryptedGmac {
    hashing: LessSafeKey,
    /// `aws-lc-rs` would expand the key anew for each block.
    encrypting: sys::AES_KEY,
}

impl EncryptedGmac {
    /// The keys must be independent.
    pub fn new(hashing: &[u8; KEY_BYTES], encrypting: &[u8; KEY_BYTES]) -> Self {
        let mut expanded = MaybeUninit::<sys::AES_KEY>::zeroed();
        // SAFETY: It reads as many bits as the key has. The expanded key is only numbers, so any bytes are valid for it.
        let (outcome, encrypting) = unsafe {
            let outcome =
                sys::AES_set_encrypt_key(encrypting.as_ptr(), 8 * KEY_BYTES as u32, expanded.as_mut_ptr());
            (outcome, expanded.assume_init())
        };
        assert_eq!(outcome, 0, "AES takes a key of this length");
        let hashing = UnboundKey::new(&AES_128_GCM, hashing).expect("it has 16 bytes");
        Self { hashing: LessSafeKey::new(hashing), encrypting }
    }

    /// A nonce may be used any number of times.
    pub fn sign(&self, nonce: [u8; NONCE_LEN], bytes: &[u8]) -> [u8; TAG_BYTES] {
        let bare = self.hashing.seal_in_place_separate_tag(
            Nonce::assume_unique_for_key(nonce),
            Aad::from(bytes),
            &mut [],
        );
        let bare = bare.expect("there is nothing to encrypt");
        let (bare, mut tag): (&[u8; TAG_BYTES], _) =
            (bare.as_ref().try_into().expect("it is a block"), [0; TAG_BYTES]);
        // SAFETY: Both are whole blocks, and the key has been expanded.
        unsafe { sys::AES_encrypt(bare.as_ptr(), tag.as_mut_ptr(), &self.encrypting) };
        tag
    }
}

impl Drop for EncryptedGmac {
    fn drop(&mut self) {
        // SAFETY: It writes zeros over exactly the key, as the library does for its own.
        unsafe { sys::OPENSSL_cleanse((&raw mut self.encrypting).cast(), size_of::<sys::AES_KEY>()) }
    }
}

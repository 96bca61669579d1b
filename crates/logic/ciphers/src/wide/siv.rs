//! The tag of AES-128-GCM-SIV with no plaintext (RFC 8452, section 4).

use std::arch::x86_64::{__m128i, _mm_and_si128, _mm_unpacklo_epi64};

use super::aes::{RoundKeys, wipe};
use super::polyval::{Powers, absorb_few, dot};
use super::vector::{Vector, bytes_of, prefetch_after};
use super::{Block, CHUNK_BYTES, Width, with_width};
use crate::Nonce;

pub struct Siv {
    width: Width,
    keys: RoundKeys,
}

pub struct SivForNonce {
    width: Width,
    nonce: u128,
    hash_key: Block,
    keys: RoundKeys,
}

impl Siv {
    pub fn new(width: Width, secret: &[u8; 16]) -> Self {
        #[target_feature(enable = "aes,avx2")]
        fn expand(secret: &[u8; 16]) -> RoundKeys {
            // SAFETY: It has the instructions.
            unsafe { RoundKeys::new(secret) }
        }
        // SAFETY: There is a width.
        Self { width, keys: unsafe { expand(secret) } }
    }

    pub fn for_nonce(&self, nonce: Nonce) -> SivForNonce {
        let mut padded = [0; 16];
        padded[..12].copy_from_slice(&nonce);
        // SAFETY: There is a width.
        unsafe { self.derive(u128::from_le_bytes(padded)) }
    }

    #[target_feature(enable = "aes,avx2")]
    fn derive(&self, nonce: u128) -> SivForNonce {
        // SAFETY: It has the instructions.
        unsafe {
            let [a, b, c, d] =
                [0, 1, 2, 3].map(|nth| self.keys.encrypt(Vector::of_number(nonce << 32 | nth)));
            let (hash_key, secret) = (bytes_of(_mm_unpacklo_epi64(a, b)), bytes_of(_mm_unpacklo_epi64(c, d)));
            SivForNonce { width: self.width, nonce, hash_key, keys: RoundKeys::new(&secret) }
        }
    }
}

impl SivForNonce {
    pub fn tag(&self, bytes: &[u8]) -> Block {
        let key = self;
        // SAFETY: It is the key's width.
        unsafe { with_width!(self.width, tag(key: &SivForNonce, bytes: &[u8]) -> Block) }
    }
}

#[inline(always)]
unsafe fn tag<V: Vector, const N: usize>(key: &SivForNonce, bytes: &[u8]) -> Block {
    let (chunks, rest) = bytes.as_chunks::<CHUNK_BYTES>();
    // SAFETY: The caller answers for the instructions, and the chunks are whole.
    unsafe {
        let (hash_key, mut hash) = (__m128i::of(&key.hash_key), __m128i::of_number(0));
        if !chunks.is_empty() {
            let powers = Powers::of::<V>(hash_key);
            for chunk in chunks {
                prefetch_after(chunk.as_ptr());
                hash = powers.absorb::<V, N, false>(hash, chunk.as_ptr());
            }
        }
        let lengths = __m128i::of_number(8 * bytes.len() as u128);
        let hash = dot(absorb_few::<false>(hash, hash_key, rest).xor(lengths), hash_key);
        let block = _mm_and_si128(hash.xor(Vector::of_number(key.nonce)), Vector::of_number(u128::MAX >> 1));
        bytes_of(key.keys.encrypt(block))
    }
}

impl Drop for SivForNonce {
    fn drop(&mut self) {
        wipe(std::slice::from_mut(&mut self.hash_key));
    }
}

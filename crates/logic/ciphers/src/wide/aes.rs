//! The round keys of AES (FIPS 197). All functions here need a processor with a [`Width`](super::Width).

use std::arch::x86_64::{__m128i, _mm_aesimc_si128, _mm_set1_epi32, _mm_slli_si128};

use zeroize::Zeroize;

use super::Block;
use super::vector::{Vector, bytes_of};

/// These put a block's last word in all four places, and the first also rotates it.
const LAST_WORD_ROTATED: u128 = 0x0c0f_0e0d_0c0f_0e0d_0c0f_0e0d_0c0f_0e0d;
const LAST_WORD: u128 = 0x0f0e_0d0c_0f0e_0d0c_0f0e_0d0c_0f0e_0d0c;
const ROUND_CONSTANTS: [i32; 10] = [1, 2, 4, 8, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36];

pub struct RoundKeys {
    keys: [Block; 15],
    pub rounds: usize,
}

impl RoundKeys {
    /// The `secret` has 16 or 32 bytes.
    #[inline(always)]
    pub unsafe fn new(secret: &[u8]) -> Self {
        let (given, mut keys) = (secret.as_chunks::<16>().0, [[0; 16]; 15]);
        assert!(secret.len() == 16 || secret.len() == 32, "no key of AES has {} bytes", secret.len());
        let rounds = 6 + 4 * given.len();
        keys[..given.len()].copy_from_slice(given);
        for nth in given.len()..=rounds {
            let (indexes, constant) = match nth % given.len() {
                0 => (LAST_WORD_ROTATED, ROUND_CONSTANTS[nth / given.len() - 1]),
                _ => (LAST_WORD, 0),
            };
            // SAFETY: The caller answers for the instructions.
            unsafe {
                // Where all four columns are equal, a last round only substitutes each byte and adds its key.
                let word = __m128i::of(&keys[nth - 1]).shuffle(Vector::of_number(indexes));
                let word = word.last_encrypt_round(_mm_set1_epi32(constant));
                let sums = __m128i::of(&keys[nth - given.len()]);
                let sums = sums.xor(_mm_slli_si128::<4>(sums));
                keys[nth] = bytes_of(sums.xor(_mm_slli_si128::<8>(sums)).xor(word));
            }
        }
        Self { keys, rounds }
    }

    /// Returns the keys of the equivalent inverse cipher.
    #[inline(always)]
    pub unsafe fn inverse(&self) -> Self {
        let mut keys = self.keys;
        keys[..=self.rounds].reverse();
        for key in &mut keys[1..self.rounds] {
            // SAFETY: The caller answers for the instructions.
            *key = bytes_of(unsafe { _mm_aesimc_si128(Vector::of(key)) });
        }
        Self { keys, rounds: self.rounds }
    }

    #[inline(always)]
    pub unsafe fn key<V: Vector>(&self, round: usize) -> V {
        // SAFETY: The caller answers for the instructions.
        unsafe { V::of(&self.keys[round]) }
    }

    #[inline(always)]
    pub unsafe fn encrypt(&self, block: __m128i) -> __m128i {
        // SAFETY: The caller answers for the instructions.
        unsafe {
            let mut state = block.xor(self.key(0));
            for round in 1..self.rounds {
                state = state.encrypt_round(self.key(round));
            }
            state.last_encrypt_round(self.key(self.rounds))
        }
    }
}

impl Drop for RoundKeys {
    fn drop(&mut self) {
        wipe(&mut self.keys);
    }
}

/// This goes a word at a time, since a key is dropped for each slot.
#[inline(always)]
pub fn wipe(blocks: &mut [Block]) {
    // SAFETY: Any bytes are words, and any words are bytes.
    let (before, words, after) = unsafe { blocks.as_flattened_mut().align_to_mut::<u64>() };
    before.zeroize();
    words.zeroize();
    after.zeroize();
}

//! AES-GCM with a nonce of 12 bytes (NIST SP 800-38D). The rounds of one chunk alternate with the hashing of another, since the
//! two use different parts of the processor.

use std::arch::x86_64::__m128i;
use std::hint::black_box;

use bytes::BytesMut;

use super::aes::RoundKeys;
use super::polyval::{POLYNOMIAL, Powers, absorb_few, dot, load};
use super::vector::{Vector, bytes_of, prefetch_after};
use super::{Block, CHUNK_BYTES, Width, with_width};
use crate::Nonce;

/// The counter of blocks has 32 bits, and must not come round.
const MAX_TEXT_BYTES: usize = u32::MAX as usize;

pub struct Gcm {
    width: Width,
    keys: RoundKeys,
    powers: Powers,
}

impl Gcm {
    /// The `secret` has 16 or 32 bytes.
    pub fn new(width: Width, secret: &[u8]) -> Self {
        #[target_feature(enable = "aes,pclmulqdq,avx2")]
        fn expand(width: Width, secret: &[u8]) -> Gcm {
            // SAFETY: It has the instructions.
            unsafe {
                let keys = RoundKeys::new(secret);
                let key = u128::from_be_bytes(bytes_of(keys.encrypt(Vector::of_number(0))));
                let times_x = key << 1 ^ (key as i128 >> 127) as u128 & (POLYNOMIAL | 1);
                Gcm { width, keys, powers: Powers::of::<__m128i>(Vector::of_number(times_x)) }
            }
        }
        // SAFETY: There is a width.
        unsafe { expand(width, secret) }
    }

    /// Appends the `parts`, encrypted, and returns their tag.
    pub fn encrypt(&self, nonce: Nonce, associated: &[u8], parts: &[&[u8]], out: &mut BytesMut) -> Block {
        let bytes = parts.iter().map(|part| part.len()).sum();
        assert!(bytes <= MAX_TEXT_BYTES, "{bytes} bytes are too many for one nonce");
        out.reserve(bytes);
        let (key, to) = (self, out.spare_capacity_mut().as_mut_ptr().cast());
        // SAFETY: It is the key's width. There is room for all the parts, and all of that is written.
        unsafe {
            let tag = with_width!(self.width, encrypt(key: &Gcm, nonce: Nonce, associated: &[u8], parts: &[&[u8]], to: *mut u8) -> Block);
            out.set_len(out.len() + bytes);
            tag
        }
    }

    /// Decrypts some of the start of the `text` into the spare capacity of `into`, and the rest in place, which includes the last byte.
    /// Returns the tag that the text should have come with.
    pub fn decrypt(&self, nonce: Nonce, associated: &[u8], text: &mut [u8], into: &mut BytesMut) -> Block {
        assert!(text.len() <= MAX_TEXT_BYTES, "{} bytes are too many for one nonce", text.len());
        let room = into.spare_capacity_mut();
        let moved = room.len().min(text.len().saturating_sub(1)) / CHUNK_BYTES;
        let (key, to) = (self, room.as_mut_ptr().cast());
        // SAFETY: It is the key's width. There is room for the chunks that are moved, and all of them are written.
        unsafe {
            let tag = with_width!(
                self.width,
                decrypt(key: &Gcm, nonce: Nonce, associated: &[u8], text: &mut [u8], to: *mut u8, moved: usize) -> Block
            );
            into.set_len(into.len() + moved * CHUNK_BYTES);
            tag
        }
    }
}

/// The state of one text. All its functions need the instructions of `V`, of which `N` make a chunk.
struct Progress<'a, V, const N: usize> {
    key: &'a Gcm,
    /// The counter block that masks the tag.
    first_counter: __m128i,
    /// The next counter blocks, with their bytes reversed.
    counters: V,
    hash: __m128i,
    /// This is `N`, hidden from the compiler.
    vectors: usize,
}

impl<'a, V: Vector, const N: usize> Progress<'a, V, N> {
    #[inline(always)]
    unsafe fn begin(key: &'a Gcm, nonce: Nonce, associated: &[u8]) -> Self {
        let mut block = 1u128.to_be_bytes();
        block[..12].copy_from_slice(&nonce);
        // SAFETY: The caller answers for the instructions, and a vector has at most four blocks.
        unsafe {
            let (first_counter, steps) = (__m128i::of(&block), V::load([1u128, 2, 3, 4].as_ptr().cast()));
            let hash = absorb_few::<true>(Vector::of_number(0), key.powers.key(), associated);
            Self {
                key,
                first_counter,
                counters: V::splat(first_counter).reversed().add_words(steps),
                hash,
                vectors: black_box(N),
            }
        }
    }

    /// Adds the next chunk of the key stream to that at `from`, and writes the result at `to`. Before that is written, it hashes the
    /// chunk at `hashed` if there is one.
    #[inline(always)]
    unsafe fn step(&mut self, from: *const u8, to: *mut u8, hashed: Option<*const u8>) {
        let Gcm { keys, powers, .. } = self.key;
        // SAFETY: The caller answers for the instructions and the chunks.
        unsafe {
            let mut states = [self.counters; N];
            for state in &mut states {
                *state = self.counters.reversed().xor(keys.key(0));
                self.counters = self.counters.add_words(V::of_number(V::BYTES as u128 / 16));
            }
            let mut done = 0;
            if let Some(hashed) = hashed {
                let mut sum = powers.times(0, load::<V, true>(hashed, 0).xor(V::first(self.hash)));
                for nth in 1..self.vectors {
                    round(&mut states, keys.key(nth));
                    sum = sum.plus(powers.times(nth, load::<V, true>(hashed, nth)));
                }
                (self.hash, done) = (sum.reduced().fold(), self.vectors - 1);
            }
            for nth in done + 1..keys.rounds {
                round(&mut states, keys.key(nth));
            }
            let last = keys.key::<V>(keys.rounds);
            for (nth, state) in states.iter().enumerate() {
                state.last_encrypt_round(last.xor(load::<V, false>(from, nth))).store(to.add(nth * V::BYTES));
            }
        }
    }

    /// Does the same for the end of a text, which is less than a chunk, and hashes nothing.
    #[inline(always)]
    unsafe fn last_step(&mut self, text: &mut [u8]) {
        let mut chunk = [0; CHUNK_BYTES];
        chunk[..text.len()].copy_from_slice(text);
        let place = chunk.as_mut_ptr();
        // SAFETY: The caller answers for the instructions, and the chunk is whole.
        unsafe { self.step(place, place, None) };
        text.copy_from_slice(&chunk[..text.len()]);
    }

    #[inline(always)]
    unsafe fn hash_end(&mut self, text: &[u8]) {
        // SAFETY: The caller answers for the instructions.
        self.hash = unsafe { absorb_few::<true>(self.hash, self.key.powers.key(), text) };
    }

    #[inline(always)]
    unsafe fn tag(self, associated_bytes: usize, text_bytes: usize) -> Block {
        let lengths = (associated_bytes as u128) << 67 | (text_bytes as u128) << 3;
        // SAFETY: The caller answers for the instructions.
        unsafe {
            let hash = dot(self.hash.xor(Vector::of_number(lengths)), self.key.powers.key());
            bytes_of(hash.reversed().xor(self.key.keys.encrypt(self.first_counter)))
        }
    }
}

#[inline(always)]
unsafe fn round<V: Vector>(states: &mut [V], key: V) {
    for state in states {
        // SAFETY: The caller answers for the instructions.
        *state = unsafe { state.encrypt_round(key) };
    }
}

/// There must be room at `to` for all the parts. A chunk that lies in one part is read there, and any other is first put together in
/// its place. Each is hashed while the next is being encrypted.
#[inline(always)]
unsafe fn encrypt<V: Vector, const N: usize>(
    key: &Gcm,
    nonce: Nonce,
    associated: &[u8],
    parts: &[&[u8]],
    to: *mut u8,
) -> Block {
    // SAFETY: The caller answers for the instructions and the room. The parts so far have `done + gathered` bytes.
    unsafe {
        let (mut progress, mut done, mut gathered) = (Progress::<V, N>::begin(key, nonce, associated), 0, 0);
        for &(mut part) in parts {
            while !part.is_empty() {
                let (place, mut from) = (to.add(done), part.as_ptr());
                let taken = part.len().min(CHUNK_BYTES - gathered);
                part = &part[taken..];
                prefetch_after(from);
                if taken < CHUNK_BYTES {
                    place.add(gathered).copy_from_nonoverlapping(from, taken);
                    (from, gathered) = (place, (gathered + taken) % CHUNK_BYTES);
                    if gathered > 0 {
                        continue;
                    }
                }
                match done {
                    0 => progress.step(from, place, None),
                    _ => progress.step(from, place, Some(place.sub(CHUNK_BYTES))),
                }
                done += CHUNK_BYTES;
            }
        }
        if done > 0 {
            progress.hash = key.powers.absorb::<V, N, true>(progress.hash, to.add(done - CHUNK_BYTES));
        }
        let end = std::slice::from_raw_parts_mut(to.add(done), gathered);
        progress.last_step(end);
        progress.hash_end(end);
        progress.tag(associated.len(), done + gathered)
    }
}

/// There must be room at `to` for the chunks that are `moved`.
#[inline(always)]
unsafe fn decrypt<V: Vector, const N: usize>(
    key: &Gcm,
    nonce: Nonce,
    associated: &[u8],
    text: &mut [u8],
    to: *mut u8,
    moved: usize,
) -> Block {
    let (bytes, (chunks, end)) = (text.len(), text.as_chunks_mut::<CHUNK_BYTES>());
    // SAFETY: The caller answers for the instructions and the room, and the chunks are whole.
    unsafe {
        let mut progress = Progress::<V, N>::begin(key, nonce, associated);
        for (nth, chunk) in chunks.iter_mut().enumerate() {
            let from = chunk.as_mut_ptr();
            let to = if nth < moved { to.add(nth * CHUNK_BYTES) } else { from };
            prefetch_after(to);
            progress.step(from, to, Some(from));
        }
        progress.hash_end(end);
        progress.last_step(end);
        progress.tag(associated.len(), bytes)
    }
}

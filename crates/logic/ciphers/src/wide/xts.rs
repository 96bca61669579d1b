//! AES-256-XTS for data units of 4 KiB (IEEE 1619, section 5).

use weir_core::slot::BLOCK_BYTES;

use super::aes::RoundKeys;
use super::vector::{Vector, bytes_of, prefetch_after};
use super::{CHUNK_BYTES, Width, with_width};

/// What x^128 is in the field of the tweaks.
const OVERFLOW: u128 = 0x87;
/// From one chunk to the next, a tweak is multiplied by x^16. These give the bytes that stay in it, and the two that overflow.
const SHIFTED: u128 = 0x0d0c_0b0a_0908_0706_0504_0302_0100_8080;
const SHIFTED_OUT: u128 = 0x8080_8080_8080_8080_8080_8080_8080_0f0e;

pub struct Xts {
    width: Width,
    encrypting: RoundKeys,
    decrypting: RoundKeys,
    tweaking: RoundKeys,
}

impl Xts {
    pub fn new(width: Width, secret: &[u8; 64]) -> Self {
        #[target_feature(enable = "aes,avx2")]
        fn expand(width: Width, secret: &[u8; 64]) -> Xts {
            // SAFETY: It has the instructions.
            unsafe {
                let (encrypting, tweaking) = (RoundKeys::new(&secret[..32]), RoundKeys::new(&secret[32..]));
                Xts { width, decrypting: encrypting.inverse(), encrypting, tweaking }
            }
        }
        // SAFETY: There is a width.
        unsafe { expand(width, secret) }
    }

    /// # Safety
    ///
    /// A block must be readable at `from`, and writable at `to`. The two are the same, or do not overlap.
    pub unsafe fn run(&self, encrypts: bool, number: u32, from: *const u8, to: *mut u8) {
        let key = self;
        // SAFETY: It is the key's width, and the caller answers for the blocks.
        unsafe {
            with_width!(self.width, either_way(key: &Xts, encrypts: bool, number: u32, from: *const u8, to: *mut u8))
        }
    }
}

#[inline(always)]
unsafe fn either_way<V: Vector, const N: usize>(
    key: &Xts,
    encrypts: bool,
    number: u32,
    from: *const u8,
    to: *mut u8,
) {
    // SAFETY: The caller answers for the instructions and the blocks. The first tweaks fill a chunk.
    unsafe {
        let mut tweak = u128::from_le_bytes(bytes_of(key.tweaking.encrypt(Vector::of_number(number.into()))));
        let mut first = [0; CHUNK_BYTES / 16];
        for place in &mut first {
            *place = tweak;
            tweak = tweak << 1 ^ (tweak as i128 >> 127) as u128 & OVERFLOW;
        }
        let tweaks = first.as_ptr().cast::<[V; N]>().read_unaligned();
        match encrypts {
            true => run::<V, N, true>(&key.encrypting, tweaks, from, to),
            false => run::<V, N, false>(&key.decrypting, tweaks, from, to),
        }
    }
}

#[inline(always)]
unsafe fn run<V: Vector, const N: usize, const ENCRYPTS: bool>(
    keys: &RoundKeys,
    mut tweaks: [V; N],
    from: *const u8,
    to: *mut u8,
) {
    for start in (0..BLOCK_BYTES).step_by(CHUNK_BYTES) {
        // SAFETY: The caller answers for the instructions and the blocks, within which the chunk lies.
        unsafe {
            let (from, to, mut states) = (from.add(start), to.add(start), tweaks);
            prefetch_after(from);
            prefetch_after(to);
            for (nth, state) in states.iter_mut().enumerate() {
                *state = state.xor(V::load(from.add(nth * V::BYTES))).xor(keys.key(0));
            }
            for round in 1..keys.rounds {
                let key = keys.key(round);
                for state in &mut states {
                    *state = if ENCRYPTS { state.encrypt_round(key) } else { state.decrypt_round(key) };
                }
            }
            for (nth, (state, tweak)) in states.iter().zip(&mut tweaks).enumerate() {
                let key = tweak.xor(keys.key(keys.rounds));
                let done =
                    if ENCRYPTS { state.last_encrypt_round(key) } else { state.last_decrypt_round(key) };
                done.store(to.add(nth * V::BYTES));
                let overflow = tweak.shuffle(V::of_number(SHIFTED_OUT)).multiply::<0>(V::of_number(OVERFLOW));
                *tweak = tweak.shuffle(V::of_number(SHIFTED)).xor(overflow);
            }
        }
    }
}

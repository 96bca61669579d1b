//! POLYVAL (RFC 8452, section 3), of which GHASH is a mirror image (appendix A). All functions here need a processor with a
//! [`Width`](super::Width).

use std::arch::x86_64::__m128i;

use super::aes::wipe;
use super::vector::{Vector, bytes_of};
use super::{Block, CHUNK_BYTES};

/// The terms of the field's polynomial from x^121 to x^127, as the upper half of a block.
pub const POLYNOMIAL: u128 = 0xc2 << 120;
const SWAP_HALVES: u128 = 0x0706_0504_0302_0100_0f0e_0d0c_0b0a_0908;

/// A sum of products that has yet to be reduced.
#[derive(Clone, Copy)]
pub struct Products<V> {
    low: V,
    middle: V,
    high: V,
}

impl<V: Vector> Products<V> {
    #[inline(always)]
    pub unsafe fn of(one: V, other: V) -> Self {
        // SAFETY: The caller answers for the instructions.
        unsafe {
            let middle = one.multiply::<0x01>(other).xor(one.multiply::<0x10>(other));
            Self { low: one.multiply::<0x00>(other), middle, high: one.multiply::<0x11>(other) }
        }
    }

    #[inline(always)]
    pub unsafe fn plus(self, other: Self) -> Self {
        // SAFETY: The caller answers for the instructions.
        unsafe {
            Self {
                low: self.low.xor(other.low),
                middle: self.middle.xor(other.middle),
                high: self.high.xor(other.high),
            }
        }
    }

    /// Multiplies by x^-128, in two steps of 64 bits. This makes a product what the RFC calls `dot`.
    #[inline(always)]
    pub unsafe fn reduced(self) -> V {
        // SAFETY: The caller answers for the instructions.
        unsafe {
            let (polynomial, swap) = (V::of_number(POLYNOMIAL), V::of_number(SWAP_HALVES));
            let middle = self.middle.xor(self.low.shuffle(swap)).xor(self.low.multiply::<0x10>(polynomial));
            self.high.xor(middle.shuffle(swap)).xor(middle.multiply::<0x10>(polynomial))
        }
    }
}

#[inline(always)]
pub unsafe fn dot<V: Vector>(one: V, other: V) -> V {
    // SAFETY: The caller answers for the instructions.
    unsafe { Products::of(one, other).reduced() }
}

/// Adds `bytes` to a hash, a block at a time. The last is filled up with zeros. For GHASH, blocks are `REVERSED`.
#[inline(always)]
pub unsafe fn absorb_few<const REVERSED: bool>(mut hash: __m128i, key: __m128i, bytes: &[u8]) -> __m128i {
    let ((whole, rest), mut last) = (bytes.as_chunks::<16>(), [0; 16]);
    last[..rest.len()].copy_from_slice(rest);
    for block in whole.iter().chain((!rest.is_empty()).then_some(&last)) {
        // SAFETY: The caller answers for the instructions.
        unsafe {
            let block = __m128i::of(block);
            hash = dot(hash.xor(if REVERSED { block.reversed() } else { block }), key);
        }
    }
    hash
}

/// The powers of a key, from the 16th down to the first. With them a chunk needs only one reduction.
#[repr(align(64))]
pub struct Powers([Block; CHUNK_BYTES / 16]);

impl Powers {
    #[inline(always)]
    pub unsafe fn of<V: Vector>(key: __m128i) -> Self {
        let mut powers = Self([[0; 16]; _]);
        // SAFETY: The caller answers for the instructions. A vector has at most four blocks, and `known` is a multiple of that.
        unsafe {
            let square = dot(key, key);
            powers.0[12..]
                .copy_from_slice(&[dot(square, square), dot(square, key), square, key].map(bytes_of));
            for known in [4, 8] {
                let (higher, lower) = powers.0[16 - 2 * known..].split_at_mut(known);
                for at in (0..16 * known).step_by(V::BYTES) {
                    let product = dot(V::load(lower.as_ptr().cast::<u8>().add(at)), V::of(&lower[0]));
                    product.store(higher.as_mut_ptr().cast::<u8>().add(at));
                }
            }
        }
        powers
    }

    #[inline(always)]
    pub unsafe fn key(&self) -> __m128i {
        // SAFETY: The caller answers for the instructions.
        unsafe { Vector::of(&self.0[15]) }
    }

    /// Returns what the `nth` vector of a chunk adds to its hash. The hash so far must have been added to the first block.
    #[inline(always)]
    pub unsafe fn times<V: Vector>(&self, nth: usize, blocks: V) -> Products<V> {
        // SAFETY: The caller answers for the instructions, and the slice has a whole vector.
        unsafe { Products::of(blocks, V::load(self.0.as_flattened()[nth * V::BYTES..][..V::BYTES].as_ptr())) }
    }

    /// Adds to a hash the chunk that is readable at this place, which is `N` vectors.
    #[inline(always)]
    pub unsafe fn absorb<V: Vector, const N: usize, const REVERSED: bool>(
        &self,
        hash: __m128i,
        chunk: *const u8,
    ) -> __m128i {
        // SAFETY: The caller answers for the instructions and the chunk.
        unsafe {
            let mut sum = self.times(0, load::<V, REVERSED>(chunk, 0).xor(V::first(hash)));
            for nth in 1..N {
                sum = sum.plus(self.times(nth, load::<V, REVERSED>(chunk, nth)));
            }
            sum.reduced().fold()
        }
    }
}

/// Returns the `nth` vector of a chunk.
#[inline(always)]
pub unsafe fn load<V: Vector, const REVERSED: bool>(chunk: *const u8, nth: usize) -> V {
    // SAFETY: The caller answers for the instructions and the chunk.
    unsafe {
        let blocks = V::load(chunk.add(nth * V::BYTES));
        if REVERSED { blocks.reversed() } else { blocks }
    }
}

impl Drop for Powers {
    fn drop(&mut self) {
        wipe(&mut self.0);
    }
}

//! The instructions that the ciphers use, for vectors of one, two or four blocks. Each works on every block by itself.

use std::arch::x86_64::*;

use super::{Block, CHUNK_BYTES};

/// A loop asks for the bytes that it will need this much later. The processor's own prefetching stops at the end of each page.
const PREFETCH_AHEAD_BYTES: usize = 2048;

/// All its functions need a processor with the instructions of its width, and pointers that are good for a whole vector.
pub trait Vector: Copy {
    const BYTES: usize = size_of::<Self>();

    unsafe fn load(from: *const u8) -> Self;
    unsafe fn store(self, to: *mut u8);
    /// Has this block in every place.
    unsafe fn splat(block: __m128i) -> Self;
    /// Has this block first, and then zeros.
    unsafe fn first(block: __m128i) -> Self;
    /// Returns the XOR of its blocks.
    unsafe fn fold(self) -> __m128i;
    unsafe fn xor(self, other: Self) -> Self;
    unsafe fn add_words(self, other: Self) -> Self;
    /// An index with its top bit set gives a zero.
    unsafe fn shuffle(self, indexes: Self) -> Self;
    /// Multiplies without carries. Bits 0 and 4 of `HALVES` choose the upper half of `self` and of `other`.
    unsafe fn multiply<const HALVES: i32>(self, other: Self) -> Self;
    unsafe fn encrypt_round(self, key: Self) -> Self;
    unsafe fn last_encrypt_round(self, key: Self) -> Self;
    unsafe fn decrypt_round(self, key: Self) -> Self;
    unsafe fn last_decrypt_round(self, key: Self) -> Self;

    #[inline(always)]
    unsafe fn of(block: &Block) -> Self {
        // SAFETY: A block has 16 bytes.
        unsafe { Self::splat(__m128i::load(block.as_ptr())) }
    }

    #[inline(always)]
    unsafe fn of_number(number: u128) -> Self {
        // SAFETY: The caller answers for the instructions.
        unsafe { Self::of(&number.to_le_bytes()) }
    }

    /// Reverses the bytes of each block.
    #[inline(always)]
    unsafe fn reversed(self) -> Self {
        // SAFETY: The caller answers for the instructions.
        unsafe { self.shuffle(Self::of_number(0x0001_0203_0405_0607_0809_0a0b_0c0d_0e0f)) }
    }
}

macro_rules! implement {
    ($type:ty { $($name:ident $(<const $halves:ident>)? ($($argument:tt)*) $(-> $outcome:ty)? = $body:expr;)* }) => {
        impl Vector for $type {
            $(
                #[inline(always)]
                #[allow(unused_unsafe)]
                unsafe fn $name $(<const $halves: i32>)? ($($argument)*) $(-> $outcome)? {
                    // SAFETY: The caller answers for the instructions and the pointers.
                    unsafe { $body }
                }
            )*
        }
    };
}

implement!(__m128i {
    load(from: *const u8) -> Self = _mm_loadu_si128(from.cast());
    store(self, to: *mut u8) = _mm_storeu_si128(to.cast(), self);
    splat(block: __m128i) -> Self = block;
    first(block: __m128i) -> Self = block;
    fold(self) -> __m128i = self;
    xor(self, other: Self) -> Self = _mm_xor_si128(self, other);
    add_words(self, other: Self) -> Self = _mm_add_epi32(self, other);
    shuffle(self, indexes: Self) -> Self = _mm_shuffle_epi8(self, indexes);
    multiply<const HALVES>(self, other: Self) -> Self = _mm_clmulepi64_si128::<HALVES>(self, other);
    encrypt_round(self, key: Self) -> Self = _mm_aesenc_si128(self, key);
    last_encrypt_round(self, key: Self) -> Self = _mm_aesenclast_si128(self, key);
    decrypt_round(self, key: Self) -> Self = _mm_aesdec_si128(self, key);
    last_decrypt_round(self, key: Self) -> Self = _mm_aesdeclast_si128(self, key);
});

implement!(__m256i {
    load(from: *const u8) -> Self = _mm256_loadu_si256(from.cast());
    store(self, to: *mut u8) = _mm256_storeu_si256(to.cast(), self);
    splat(block: __m128i) -> Self = _mm256_broadcastsi128_si256(block);
    first(block: __m128i) -> Self = _mm256_zextsi128_si256(block);
    fold(self) -> __m128i = _mm256_castsi256_si128(self).xor(_mm256_extracti128_si256::<1>(self));
    xor(self, other: Self) -> Self = _mm256_xor_si256(self, other);
    add_words(self, other: Self) -> Self = _mm256_add_epi32(self, other);
    shuffle(self, indexes: Self) -> Self = _mm256_shuffle_epi8(self, indexes);
    multiply<const HALVES>(self, other: Self) -> Self = _mm256_clmulepi64_epi128::<HALVES>(self, other);
    encrypt_round(self, key: Self) -> Self = _mm256_aesenc_epi128(self, key);
    last_encrypt_round(self, key: Self) -> Self = _mm256_aesenclast_epi128(self, key);
    decrypt_round(self, key: Self) -> Self = _mm256_aesdec_epi128(self, key);
    last_decrypt_round(self, key: Self) -> Self = _mm256_aesdeclast_epi128(self, key);
});

implement!(__m512i {
    load(from: *const u8) -> Self = _mm512_loadu_si512(from.cast());
    store(self, to: *mut u8) = _mm512_storeu_si512(to.cast(), self);
    splat(block: __m128i) -> Self = _mm512_broadcast_i32x4(block);
    first(block: __m128i) -> Self = _mm512_zextsi128_si512(block);
    fold(self) -> __m128i = _mm512_castsi512_si256(self).xor(_mm512_extracti64x4_epi64::<1>(self)).fold();
    xor(self, other: Self) -> Self = _mm512_xor_si512(self, other);
    add_words(self, other: Self) -> Self = _mm512_add_epi32(self, other);
    shuffle(self, indexes: Self) -> Self = _mm512_shuffle_epi8(self, indexes);
    multiply<const HALVES>(self, other: Self) -> Self = _mm512_clmulepi64_epi128::<HALVES>(self, other);
    encrypt_round(self, key: Self) -> Self = _mm512_aesenc_epi128(self, key);
    last_encrypt_round(self, key: Self) -> Self = _mm512_aesenclast_epi128(self, key);
    decrypt_round(self, key: Self) -> Self = _mm512_aesdec_epi128(self, key);
    last_decrypt_round(self, key: Self) -> Self = _mm512_aesdeclast_epi128(self, key);
});

#[inline(always)]
pub fn bytes_of(block: __m128i) -> Block {
    // SAFETY: Both are any 16 bytes.
    unsafe { std::mem::transmute(block) }
}

/// Asks for a chunk that lies some way after this one. That need not be memory of ours.
#[inline(always)]
pub fn prefetch_after(chunk: *const u8) {
    for offset in (0..CHUNK_BYTES).step_by(64) {
        // SAFETY: Every x86-64 processor has the instruction, and it neither faults nor changes any memory.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(chunk.wrapping_add(PREFETCH_AHEAD_BYTES + offset).cast()) }
    }
}

//! The arithmetic of [`Codec::ReedSolomon8`].
//!
//! The field is GF(2^8) modulo x^8 + x^4 + x^3 + x^2 + 1. At each offset, the bytes of the k data pieces are
//! the values at 0..k of one polynomial of degree below k, and parity piece i holds its value at i. Encoding
//! and decoding are thus the same step, Lagrange interpolation, and there is no matrix to invert or cache.

use bytes::Bytes;
use rustfs_erasure_codec::galois_8::{add, div, mul, mul_slice_xor};
use smallvec::SmallVec;
use weir_core::Codec;
use weir_core::slot::{self, BODY_BYTES, SLOT_BYTES};

/// The pieces that are known, each with its position in the stripe. Even the widest stripe needs no
/// allocation.
pub(crate) type Known<'a> = SmallVec<[(usize, &'a [u8]); 16]>;

/// Returns the slots of piece `wanted`, from exactly k distinct pieces of equally many whole slots.
pub(crate) fn interpolate(codec: Codec, known: &Known, wanted: usize) -> Bytes {
    let (Codec::ReedSolomon8 | Codec::InLongUnits(_)) = codec;
    let weights: SmallVec<[u8; 16]> = known.iter().map(|&(piece, _)| weight(known, piece, wanted)).collect();
    let length = known[0].1.len();
    let mut slots = Vec::with_capacity(length);
    // This goes a slot at a time, so that the slot stays in the first-level cache from its first term to its
    // checksum.
    for start in (0..length).step_by(SLOT_BYTES) {
        slots.resize(start + SLOT_BYTES, 0);
        let sum = &mut slots[start..];
        for (&weight, (_, term)) in weights.iter().zip(known) {
            mul_slice_xor(weight, &term[start..start + BODY_BYTES], &mut sum[..BODY_BYTES]);
        }
        slot::finish(sum);
    }
    slots.into()
}

/// Like [`interpolate`], but for any equally long parts of the slots' bodies.
pub(crate) fn interpolate_bytes(codec: Codec, known: &Known, wanted: usize) -> Bytes {
    let (Codec::ReedSolomon8 | Codec::InLongUnits(_)) = codec;
    let mut sum = vec![0; known[0].1.len()];
    known.iter().for_each(|&(piece, term)| mul_slice_xor(weight(known, piece, wanted), term, &mut sum));
    sum.into()
}

/// The value at `wanted` of the polynomial that is 1 at `piece` and 0 at the other known pieces.
fn weight(known: &Known, piece: usize, wanted: usize) -> u8 {
    let others = known.iter().map(|&(other, _)| other).filter(|&other| other != piece);
    // In this field, to subtract is to add.
    let distance = |from: usize, to: usize| add(from as u8, to as u8);
    others.fold(1, |product, other| mul(product, div(distance(wanted, other), distance(piece, other))))
}

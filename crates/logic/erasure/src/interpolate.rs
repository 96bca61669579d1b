//! The arithmetic of [`Codec::ReedSolomon8`].
//!
//! The field is GF(2^8) modulo x^8 + x^4 + x^3 + x^2 + 1. At each offset, the bytes of the k data pieces are
//! the values at 0..k of one polynomial of degree below k, and parity piece i holds its value at i. Encoding
//! and decoding are thus the same step, Lagrange interpolation, and there is no matrix to invert or cache.

use std::ops::Range;

use bytes::Bytes;
use rustfs_erasure_codec::galois_8::{add, div, mul, mul_slice, mul_slice_xor};
use smallvec::SmallVec;
use weir_core::Codec;
use weir_core::slot::{self, BODY_BYTES, SLOT_BYTES};

/// The pieces that are known, each with its position in the stripe. Even the widest stripe needs no
/// allocation.
pub(crate) type Known<'a> = SmallVec<[(usize, &'a [u8]); 16]>;

/// What each known piece is multiplied by, so that their sum is another piece.
pub(crate) struct Weights(SmallVec<[u8; 16]>);

impl Weights {
    pub fn new(codec: Codec, known: &Known, wanted: usize) -> Self {
        let (Codec::ReedSolomon8 | Codec::InLongUnits(_)) = codec;
        Self(known.iter().map(|&(piece, _)| weight(known, piece, wanted)).collect())
    }

    /// Fills `sum` from the bytes of the known pieces that begin at `start`.
    pub fn apply(&self, known: &Known, start: usize, sum: &mut [u8]) {
        for (nth, (&weight, (_, term))) in self.0.iter().zip(known).enumerate() {
            let multiply = if nth == 0 { mul_slice } else { mul_slice_xor };
            multiply(weight, &term[start..start + sum.len()], sum);
        }
    }

    /// Appends the next slot. It stays in the first-level cache from its first term to its checksum.
    pub fn push_slot(&self, known: &Known, slots: &mut Vec<u8>) {
        let start = slots.len();
        slots.resize(start + SLOT_BYTES, 0);
        self.apply(known, start, &mut slots[start..start + BODY_BYTES]);
        slot::finish(&mut slots[start..]);
    }
}

/// Returns the slots of each `wanted` piece, from exactly k distinct pieces of equally many whole slots. Each known byte is
/// fetched from memory once.
pub(crate) fn interpolate(codec: Codec, known: &Known, wanted: Range<usize>) -> Vec<Bytes> {
    let length = known[0].1.len();
    let mut made =
        Vec::from_iter(wanted.map(|piece| (Weights::new(codec, known, piece), Vec::with_capacity(length))));
    for _ in 0..length / SLOT_BYTES {
        made.iter_mut().for_each(|(weights, slots)| weights.push_slot(known, slots));
    }
    made.into_iter().map(|(_, slots)| slots.into()).collect()
}

/// Like [`interpolate`], but for any equally long parts of the slots' bodies.
pub(crate) fn interpolate_bytes(codec: Codec, known: &Known, wanted: usize) -> Bytes {
    let mut sum = vec![0; known[0].1.len()];
    Weights::new(codec, known, wanted).apply(known, 0, &mut sum);
    sum.into()
}

/// The value at `wanted` of the polynomial that is 1 at `piece` and 0 at the other known pieces.
fn weight(known: &Known, piece: usize, wanted: usize) -> u8 {
    let others = known.iter().map(|&(other, _)| other).filter(|&other| other != piece);
    // In this field, to subtract is to add.
    let distance = |from: usize, to: usize| add(from as u8, to as u8);
    others.fold(1, |product, other| mul(product, div(distance(wanted, other), distance(piece, other))))
}

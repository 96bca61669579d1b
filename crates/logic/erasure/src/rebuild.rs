//! Decodes part of one piece from the others.

use bytes::Bytes;
use weir_core::slot::{self, BODY_BYTES, SLOT_BYTES, TAG_BYTES};
use weir_core::{Stripe, prefetch};

use crate::interpolate::{Known, Weights, interpolate_bytes};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RebuildError {
    #[error("the stripe has no piece {piece}")]
    NoSuchPiece { piece: usize },
    #[error("{have} distinct pieces are too few, it takes {need}")]
    TooFewPieces { have: usize, need: usize },
    #[error("piece {piece} gave {bytes} bytes, which is not whole slots or not as many as the others")]
    BadLength { piece: usize, bytes: usize },
    #[error("slot {at} of those that piece {piece} gave is damaged")]
    Damaged { piece: usize, at: usize },
    #[error("piece {piece} does not hold what the others say that it should")]
    Disagrees { piece: usize },
}

/// Given the same range of slots from at least k distinct pieces, returns that range of piece `wanted`.
///
/// The first k distinct pieces are used. Their checksums are verified here, since the result gets a fresh
/// one and would otherwise pass damage off as good data.
pub fn rebuild(stripe: Stripe, have: &[(usize, Bytes)], wanted: usize) -> Result<Bytes, RebuildError> {
    Ok(rebuild_and_compare(stripe, have, &[wanted], &[])?.remove(0))
}

/// Like [`rebuild`] for several pieces, and fails unless the `compared` ones hold what it would give for them.
///
/// All of that is done a slot at a time, so each byte is fetched from memory once.
pub fn rebuild_and_compare(
    stripe: Stripe,
    have: &[(usize, Bytes)],
    wanted: &[usize],
    compared: &[(usize, Bytes)],
) -> Result<Vec<Bytes>, RebuildError> {
    let others = wanted.iter().copied().chain(compared.iter().map(|&(piece, _)| piece));
    let known = first_distinct(stripe, have, others, SLOT_BYTES)?;
    let length = known[0].1.len();
    if let Some((piece, slots)) = compared.iter().find(|(_, slots)| slots.len() != length) {
        return Err(RebuildError::BadLength { piece: *piece, bytes: slots.len() });
    }
    let weights_of = |piece| Weights::new(stripe.codec(), &known, piece);
    let mut made =
        Vec::from_iter(wanted.iter().map(|&piece| (weights_of(piece), Vec::with_capacity(length))));
    let compared = Vec::from_iter(compared.iter().map(|(piece, slots)| (*piece, slots, weights_of(*piece))));
    let mut expected = [0; SLOT_BYTES];
    for (at, start) in (0..length).step_by(SLOT_BYTES).enumerate() {
        let end = start + SLOT_BYTES;
        for &(piece, slots) in &known {
            prefetch(slots.get(end..end + SLOT_BYTES).unwrap_or_default());
            if !slot::is_intact(&slots[start..end]) {
                return Err(RebuildError::Damaged { piece, at });
            }
        }
        made.iter_mut().for_each(|(weights, slots)| weights.push_slot(&known, slots));
        for &(piece, slots, ref weights) in &compared {
            weights.apply(&known, start, &mut expected[..BODY_BYTES]);
            slot::finish(&mut expected);
            if expected != slots[start..end] {
                return Err(RebuildError::Disagrees { piece });
            }
        }
    }
    Ok(made.into_iter().map(|(_, slots)| slots.into()).collect())
}

/// Like [`rebuild`], but for the slots' tags alone. They have no checksums, so the caller must have verified
/// them.
pub fn rebuild_tags(stripe: Stripe, have: &[(usize, Bytes)], wanted: usize) -> Result<Bytes, RebuildError> {
    Ok(interpolate_bytes(
        stripe.codec(),
        &first_distinct(stripe, have, [wanted].into_iter(), TAG_BYTES)?,
        wanted,
    ))
}

fn first_distinct(
    stripe: Stripe,
    have: &[(usize, Bytes)],
    others: impl Iterator<Item = usize>,
    bytes_per_slot: usize,
) -> Result<Known<'_>, RebuildError> {
    let mut named = have.iter().map(|&(piece, _)| piece).chain(others);
    if let Some(piece) = named.find(|&piece| piece >= stripe.width()) {
        return Err(RebuildError::NoSuchPiece { piece });
    }
    let mut known = Known::new();
    for &(piece, ref slots) in have {
        if known.len() < stripe.data() && known.iter().all(|&(other, _)| other != piece) {
            if !slots.len().is_multiple_of(bytes_per_slot) || slots.len() != have[0].1.len() {
                return Err(RebuildError::BadLength { piece, bytes: slots.len() });
            }
            known.push((piece, slots));
        }
    }
    if known.len() < stripe.data() {
        return Err(RebuildError::TooFewPieces { have: known.len(), need: stripe.data() });
    }
    Ok(known)
}

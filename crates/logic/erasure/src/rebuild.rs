//! Decodes part of one piece from the others.

use bytes::Bytes;
use weir_core::Stripe;
use weir_core::slot::{self, SLOT_BYTES, TAG_BYTES};

use crate::interpolate::{Known, interpolate, interpolate_bytes};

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
}

/// Given the same range of slots from at least k distinct pieces, returns that range of piece `wanted`.
///
/// The first k distinct pieces are used. Their checksums are verified here, since the result gets a fresh
/// one and would otherwise pass damage off as good data.
pub fn rebuild(stripe: Stripe, have: &[(usize, Bytes)], wanted: usize) -> Result<Bytes, RebuildError> {
    let known = first_distinct(stripe, have, wanted, SLOT_BYTES)?;
    for &(piece, slots) in &known {
        if let Some(at) = slot::first_damaged(slots) {
            return Err(RebuildError::Damaged { piece, at });
        }
    }
    Ok(interpolate(stripe.codec(), &known, wanted))
}

/// Like [`rebuild`], but for the slots' tags alone. They have no checksums, so the caller must have verified
/// them.
pub fn rebuild_tags(stripe: Stripe, have: &[(usize, Bytes)], wanted: usize) -> Result<Bytes, RebuildError> {
    Ok(interpolate_bytes(stripe.codec(), &first_distinct(stripe, have, wanted, TAG_BYTES)?, wanted))
}

fn first_distinct(
    stripe: Stripe,
    have: &[(usize, Bytes)],
    wanted: usize,
    bytes_per_slot: usize,
) -> Result<Known<'_>, RebuildError> {
    let mut named = have.iter().map(|&(piece, _)| piece).chain([wanted]);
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

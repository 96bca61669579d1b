//! The jobs' work on large buffers.

use bytes::Bytes;
use weir_core::{Scheme, slot};
use weir_wire::node::JobError;

/// Joins the parts into one buffer. A single part is not copied.
pub fn concat(parts: Vec<Bytes>) -> Bytes {
    if let [only] = &parts[..] { only.clone() } else { parts.concat().into() }
}

/// Returns the `wanted` pieces, given the same slots of k or more. Fewer will do if they include all that are wanted.
///
/// It fails if any slot is damaged, or if the pieces after the first k do not hold what those say that they should.
pub fn derive(scheme: Scheme, have: &[(usize, Bytes)], wanted: &[usize]) -> Result<Vec<Bytes>, JobError> {
    let (needed, compared) = have.split_at(scheme.data_pieces().min(have.len()));
    let Scheme::Stripe(stripe) = scheme else {
        let are_equal = compared.iter().all(|(_, copy)| *copy == needed[0].1);
        let copy = verified(needed)?.pop().filter(|_| are_equal).ok_or(JobError::Inconsistent)?;
        return Ok(vec![copy; wanted.len()]);
    };
    let stored = |piece: usize| Some(have.iter().find(|&&(other, _)| other == piece)?.1.clone());
    let missing = Vec::from_iter(wanted.iter().copied().filter(|&piece| stored(piece).is_none()));
    let decoded = match missing.is_empty() && compared.is_empty() {
        true => verified(needed).map(|_| Vec::new()),
        false => weir_erasure::rebuild_and_compare(stripe, needed, &missing, compared)
            .map_err(|_| JobError::Inconsistent),
    };
    let mut decoded = decoded?.into_iter();
    Ok(wanted.iter().filter_map(|&piece| stored(piece).or_else(|| decoded.next())).collect())
}

/// Returns the pieces as they are, unless a slot is damaged.
pub fn verified(have: &[(usize, Bytes)]) -> Result<Vec<Bytes>, JobError> {
    let intact = |(_, slots): &(usize, Bytes)| slot::first_damaged(slots).is_none().then(|| slots.clone());
    have.iter().map(intact).collect::<Option<_>>().ok_or(JobError::Inconsistent)
}

//! The jobs' work on large buffers.

use bytes::Bytes;
use weir_core::Scheme;
use weir_erasure::RebuildError;
use weir_wire::node::JobError;

/// Joins the parts into one buffer. A single part is not copied.
pub fn concat(parts: Vec<Bytes>) -> Bytes {
    if let [only] = &parts[..] { only.clone() } else { parts.concat().into() }
}

/// Returns the `wanted` pieces, given the same slots of k or more. Any beyond the first k must hold what those say that they
/// should. Fewer will do if they include all that are wanted.
pub fn derive(scheme: Scheme, have: &[(usize, Bytes)], wanted: &[usize]) -> Result<Vec<Bytes>, JobError> {
    let (needed, compared) = have.split_at(scheme.data_pieces().min(have.len()));
    let Scheme::Stripe(stripe) = scheme else {
        let are_equal = compared.iter().all(|(_, copy)| *copy == needed[0].1);
        return are_equal.then(|| vec![needed[0].1.clone(); wanted.len()]).ok_or(JobError::Inconsistent);
    };
    let stored = |piece: usize| Some(have.iter().find(|&&(other, _)| other == piece)?.1.clone());
    let missing = Vec::from_iter(wanted.iter().copied().filter(|&piece| stored(piece).is_none()));
    let mut decoded = Vec::new().into_iter();
    if !missing.is_empty() || !compared.is_empty() {
        let outcome = weir_erasure::rebuild_and_compare(stripe, needed, &missing, compared);
        decoded = outcome.map_err(inconsistent)?.into_iter();
    }
    Ok(wanted.iter().filter_map(|&piece| stored(piece).or_else(|| decoded.next())).collect())
}

fn inconsistent(error: RebuildError) -> JobError {
    if !matches!(error, RebuildError::Disagrees { .. }) {
        tracing::error!(%error, "slots that had been verified cannot be decoded");
    }
    JobError::Inconsistent
}

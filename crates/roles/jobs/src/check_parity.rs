//! Finds parity that is wrong, or copies that differ, although their checksums are right.

use std::collections::BTreeSet;

use weir_core::{Geometry, PieceId, Scheme};
use weir_erasure::RebuildError;
use weir_wire::node::{Class, JobError, MAX_CALL_SLOTS, Source};

use crate::shared::Shared;
use crate::source::Reader;

pub async fn run(shared: &Shared, source: &Source) -> Result<Vec<PieceId>, JobError> {
    let reader = Reader::new(shared, source, Class::Scrub);
    let all: Vec<usize> = (0..source.scheme.width()).collect();
    let Scheme::Stripe(stripe) = source.scheme else {
        for at in (0..source.slots).step_by(MAX_CALL_SLOTS as usize) {
            let copies = reader.as_stored(&all, at..source.slots.min(at + MAX_CALL_SLOTS)).await?;
            if copies.iter().any(|copy| *copy != copies[0]) {
                return Err(JobError::Inconsistent);
            }
        }
        return Ok(Vec::new());
    };
    let mut wrong = BTreeSet::new();
    // Parity belongs to its place, whatever the units. Short ones take less memory.
    for row in Geometry::new(stripe.in_usual_units(), source.slots).rows() {
        let units: Vec<_> = reader.as_stored(&all, row.piece_slots).await?.into_iter().enumerate().collect();
        let (data, parity) = units.split_at(stripe.data());
        for unit in parity {
            match weir_erasure::rebuild_and_compare(stripe, data, &[], std::slice::from_ref(unit)) {
                Ok(_) => {}
                Err(RebuildError::Disagrees { piece }) => _ = wrong.insert(piece),
                Err(_) => return Err(JobError::Inconsistent),
            }
        }
    }
    // When several parity pieces all disagree with the data, it is more likely the data that is wrong.
    // Rebuilding them from it would destroy the only means of getting it back.
    if wrong.len() == stripe.parity() && wrong.len() > 1 {
        return Err(JobError::Inconsistent);
    }
    Ok(wrong.into_iter().map(|piece| source.pieces[piece].0).collect())
}

//! Finds parity that is wrong although its checksums are right.

use std::collections::BTreeSet;

use weir_core::{Geometry, PieceId, Stripe};
use weir_wire::node::{Class, JobError, Source};

use crate::Shared;
use crate::source::Reader;

pub async fn run(shared: &Shared, stripe: Stripe, source: &Source) -> Result<Vec<PieceId>, JobError> {
    let reader = Reader::new(shared, source, Class::Scrub);
    let all: Vec<usize> = (0..stripe.width()).collect();
    let mut wrong = BTreeSet::new();
    for row in Geometry::new(stripe, source.slots).rows() {
        let units: Vec<_> = reader.as_stored(&all, row.piece_slots).await?.into_iter().enumerate().collect();
        let (data, parity) = units.split_at(stripe.data());
        for unit in parity {
            if !shared.compute.agrees(stripe, data, unit).await? {
                wrong.insert(unit.0);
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

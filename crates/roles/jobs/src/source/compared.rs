//! Reads that take no single node's word. Among k + 1 pieces, or two copies, one that is false always disagrees with
//! the rest, though its checksums be right. Nothing shows which one it is.

use std::cell::RefCell;
use std::ops::Range;

use bytes::Bytes;
use weir_core::{Geometry, Scheme, slot};
use weir_wire::node::{JobError, MAX_CALL_SLOTS};

use super::Reader;
use crate::compute::{concat, derive};

/// The same slots of k pieces, with which the others have agreed. A job asks for the units of a row one by one.
#[derive(Clone, Default)]
pub struct ComparedRow {
    piece_slots: Range<u32>,
    units: Vec<(usize, Bytes)>,
}

impl Reader<'_> {
    pub(super) async fn compared_pieces(
        &self,
        last: &RefCell<ComparedRow>,
        wanted: &[usize],
        mut range: Range<u32>,
    ) -> Result<Vec<Bytes>, JobError> {
        let mut parts = vec![Vec::new(); wanted.len()];
        while !range.is_empty() {
            let mut row = last.borrow().clone();
            if !row.piece_slots.contains(&range.start) {
                row = self.compare_row_with(range.start).await?;
                last.replace(row.clone());
            }
            let skipped = range.start - row.piece_slots.start;
            let count = range.end.min(row.piece_slots.end) - range.start;
            let cut = |(piece, unit): &(usize, Bytes)| (*piece, slot::slice(unit, skipped, count));
            let have = Vec::from_iter(row.units.iter().map(cut));
            let derived = derive(self.source.scheme, &have, wanted)?;
            parts.iter_mut().zip(derived).for_each(|(parts, slots)| parts.push(slots));
            range.start += count;
        }
        Ok(parts.into_iter().map(concat).collect())
    }

    async fn compare_row_with(&self, at: u32) -> Result<ComparedRow, JobError> {
        let scheme = self.source.scheme;
        let row_slots = match scheme {
            Scheme::Copies(_) => MAX_CALL_SLOTS,
            Scheme::Stripe(_) => Geometry::UNIT_SLOTS,
        };
        let first = at - at % row_slots;
        let piece_slots = first..scheme.piece_slots(self.source.slots).min(first + row_slots);
        let offered =
            Vec::from_iter((0..scheme.width()).filter(|&piece| self.source.pieces[piece].1.is_some()));
        if offered.len() < scheme.data_pieces() || !piece_slots.contains(&at) {
            return Err(JobError::Unreadable { at });
        }
        let slots = self.as_stored(&offered, piece_slots.clone()).await?;
        let mut units = Vec::from_iter(offered.into_iter().zip(slots));
        derive(scheme, &units, &[])?;
        units.truncate(scheme.data_pieces());
        Ok(ComparedRow { piece_slots, units })
    }
}

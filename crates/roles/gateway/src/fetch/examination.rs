//! Finds out which pieces of a signed extent are false, when the controller has learned that they disagree.
//!
//! Only a gateway can: nodes have no keys, and controllers may read no slots. It need not own the volume, since the
//! pieces of a sealed extent never change. A piece is named only for what its own node has served, and only if the
//! signatures show what it should have served instead. So no node can have another's piece named.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use weir_core::slot::{self, SLOT_BYTES};
use weir_core::{Geometry, Row, Scheme, SlotBitmap};
use weir_host::Host;
use weir_wire::control::{EXAMINED_WITHIN, Extent, ExtentState, Findings};
use weir_wire::node::{Class, NodeError, Read};

use crate::cell::{Lane, Nodes};
use crate::extents::Signer;

/// A piece that takes longer over one row is not asked again.
const READ_WITHIN: Duration = Duration::from_secs(10);

/// The same slots of several pieces, each with its place in the layout.
type Units = Vec<(usize, Bytes)>;

pub async fn examine(host: &Host, nodes: &Nodes, extent: Extent) -> Findings {
    let mut findings = Findings { false_pieces: Vec::new(), is_complete: false };
    let ExtentState::Sealed { slots } = extent.state else { return findings };
    let Some(signer) = Signer::of(&extent) else { return findings };
    let (pieces, deadline) = (extent.layout.pieces().to_vec(), host.now() + EXAMINED_WITHIN);
    let rows = rows_of(extent.layout.scheme(), slots);
    let mut judge = Judge { extent, slots, signer, numbers: Vec::new(), last_choice: None };
    let mut asked = Vec::from_iter(0..pieces.len());
    findings.is_complete = true;
    for row in rows {
        if host.now() >= deadline {
            return Findings { is_complete: false, ..findings };
        }
        let (at, count) = (row.piece_slots.start, row.piece_slots.len() as u32);
        let read = async |place: usize| {
            let (node, piece) = (nodes.get(pieces[place].node), pieces[place].id);
            let read =
                Read { piece, at, count, class: Class::Repair, flow: Default::default(), promotion: None };
            let answer = node.while_responsive(node.call_in(Lane::Bulk, &read, Bytes::new()));
            (place, host.timeout(READ_WITHIN, answer).await)
        };
        let mut units = Units::new();
        for (place, answer) in join_all(asked.iter().copied().map(read)).await {
            match answer {
                Ok(Some(Ok((Ok(_), unit)))) if slot::are_intact(&unit, count) => units.push((place, unit)),
                Ok(Some(Ok((Err(NodeError::Damaged { .. } | NodeError::Busy), _)))) => {}
                _ => asked.retain(|&other| other != place),
            }
        }
        findings.is_complete &= units.len() == pieces.len();
        let bytes = units.len() * count as usize * SLOT_BYTES;
        let false_places;
        (false_places, judge) =
            host.offload_if_large(bytes, move || (judge.false_among(&units, row.extent_slots), judge)).await;
        findings.is_complete &= false_places.is_some();
        for piece in false_places.into_iter().flatten().map(|place| pieces[place]) {
            if !findings.false_pieces.contains(&piece.id) {
                let suspects = nodes.get(piece.node).name();
                tracing::error!(suspects, piece = %piece.id, "a node has served a false slot");
                findings.false_pieces.push(piece.id);
            }
        }
    }
    findings
}

fn rows_of(scheme: Scheme, slots: u32) -> Vec<Row> {
    match scheme {
        Scheme::Stripe(stripe) => Geometry::new(stripe, slots).rows().collect(),
        Scheme::Copies(_) => {
            let starts = (0..slots).step_by(Geometry::UNIT_SLOTS as usize);
            let runs = starts.map(|at| at..slots.min(at + Geometry::UNIT_SLOTS));
            runs.map(|run| Row { extent_slots: run.clone(), piece_slots: run }).collect()
        }
    }
}

struct Judge {
    extent: Extent,
    slots: u32,
    signer: Signer,
    /// The original numbers of the slots that follow the bitmap, once that of a squeezed extent has been found true.
    numbers: Vec<u32>,
    /// The set of units from which a row was last made, with a bit for each.
    last_choice: Option<u32>,
}

impl Judge {
    /// Returns the places of the false units of a row, unless its true slots cannot be made from them.
    fn false_among(&mut self, units: &Units, places: Range<u32>) -> Option<Vec<usize>> {
        let scheme = self.extent.layout.scheme();
        let (needed, count) = (scheme.data_pieces(), units.len());
        // A wide stripe has thousands of choices. So the one that served last comes first, and then the runs of
        // neighbours, of which one leaves out any single false unit.
        let run_from =
            |first: usize| (first..first + needed).fold(0u32, |set, nth| set | 1u32 << (nth % count));
        let likely = self.last_choice.into_iter().chain((0..count).map(run_from));
        let mut choices = likely
            .chain(0..1u32 << count)
            .filter(|set| set >> count == 0 && set.count_ones() as usize == needed);
        let row = choices.find_map(|set| {
            let chosen = (0..count).filter(|nth| set >> nth & 1 == 1).map(|nth| units[nth].clone());
            let row = joined(scheme, &chosen.collect())?.slice(..places.len() * SLOT_BYTES);
            self.last_choice = Some(set);
            self.is_true(places.start, &row).then_some(row)
        })?;
        let right = match scheme {
            Scheme::Copies(count) => vec![row; count.into()],
            Scheme::Stripe(stripe) => weir_erasure::cut_row(stripe, row),
        };
        Some(units.iter().filter(|(place, unit)| right[*place] != unit).map(|&(place, _)| place).collect())
    }

    fn is_true(&mut self, first: u32, row: &[u8]) -> bool {
        let Some(original_slots) = self.extent.squeezed_from else {
            return (first..)
                .zip(row.chunks(SLOT_BYTES))
                .all(|(number, slot)| self.is_true_slot(number, slot));
        };
        // The whole of a bitmap lies in the first row.
        let bitmap_slots = SlotBitmap::slots_needed(original_slots);
        let (bitmap, rest) = row.split_at(if first == 0 { bitmap_slots as usize * SLOT_BYTES } else { 0 });
        if first == 0 {
            let signed = self.extent.key.get().zip(self.extent.bitmap_signature.get());
            let is_signed = signed.is_some_and(|(key, &signature)| key.sign_bitmap(bitmap) == signature);
            match SlotBitmap::from_slots(bitmap, original_slots, self.slots) {
                Ok(bitmap) if is_signed => self.numbers = bitmap.slots().collect(),
                _ => return false,
            }
        }
        (first.saturating_sub(bitmap_slots) as usize..)
            .zip(rest.chunks(SLOT_BYTES))
            .all(|(nth, slot)| self.numbers.get(nth).is_some_and(|&number| self.is_true_slot(number, slot)))
    }

    /// A mark has no signature, and is true only where the controller has recorded one.
    fn is_true_slot(&self, number: u32, slot: &[u8]) -> bool {
        match self.extent.losses.get().is_some_and(|losses| losses.slots.contains(number)) {
            true => slot::is_lost(slot) && slot[..slot::BLOCK_BYTES].iter().all(|&byte| byte == 0),
            false => self.signer.has_signed(number, slot),
        }
    }
}

/// Returns the slots of a row and its padding, as they are if the `chosen` units are true.
fn joined(scheme: Scheme, chosen: &Units) -> Option<Bytes> {
    let data = (0..scheme.data_pieces()).map(|place| super::signed::derive(scheme, chosen, place));
    Some(data.collect::<Option<Vec<Bytes>>>()?.concat().into())
}

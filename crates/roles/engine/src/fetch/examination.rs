//! Finds out which pieces of an extent are false, when the controller suspects that they disagree.
//!
//! Only a gateway can: nodes have no keys, and controllers may read no slots. It need not own the volume, since the
//! pieces of a sealed extent never change. A piece is named only for what its own node has served, and only if the
//! signatures show what it should have served instead. So no node can have another's piece named.
//!
//! Without signatures, the true slots are those that most pieces agree on. That outvotes one liar among three copies, or in
//! a stripe with two parity pieces.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use weir_core::compat::{Added, ClusterVersion};
use weir_core::slot::{self, SLOT_BYTES};
use weir_core::{Geometry, Piece, Row, Scheme, SlotBitmap};
use weir_format::protection::Protection;
use weir_host::Host;
use weir_wire::control::{EXAMINED_WITHIN, Findings};
use weir_wire::node::{Class, NodeError, Read};
use weir_wire::types::{Extent, ExtentState};

use crate::cell::{Lane, Nodes};

/// A piece that takes longer over one row is not asked again.
const READ_WITHIN: Duration = Duration::from_secs(10);

/// The same slots of several pieces, each with its place in the layout.
type Units = Vec<(usize, Bytes)>;

pub async fn examine(host: &Host, nodes: &Nodes, extent: Extent, version: ClusterVersion) -> Findings {
    let incomplete = |false_pieces| Findings { false_pieces, is_complete: false, unsigned: Added::default() };
    let ExtentState::Sealed { slots } = extent.state else { return incomplete(Vec::new()) };
    let (mut examination, deadline) =
        (Examination::new(host, nodes, extent, slots), host.now() + EXAMINED_WITHIN);
    while let Some(verdict) = examination.next_row().await {
        if matches!(verdict, Verdict::Disputed) {
            return incomplete(examination.pieces.iter().map(|piece| piece.id).collect());
        } else if host.now() >= deadline {
            return incomplete(examination.findings.false_pieces);
        }
    }
    let Examination { findings, unsigned, .. } = examination;
    if unsigned.is_empty() || !findings.is_complete {
        return findings;
    }
    let unsigned = Added::if_switched_on(version, unsigned.into_iter().collect());
    Findings { unsigned, ..incomplete(findings.false_pieces) }
}

pub enum Verdict {
    /// These are the row's slots. All but those that [lack their signatures](Examination::lacks_signature) are true.
    True(Bytes),
    /// The extent has no signatures. Every piece has answered, and too few agree.
    Disputed,
    Unknown,
}

/// Reads all the pieces of a sealed extent, a row at a time.
pub struct Examination<'a> {
    host: &'a Host,
    nodes: &'a Nodes,
    pieces: Vec<Piece>,
    /// The places of the pieces that are still asked.
    asked: Vec<usize>,
    rows: std::vec::IntoIter<Row>,
    /// It is away while another thread works with it.
    judge: Option<Judge>,
    findings: Findings,
    /// The slots of a signed extent that all pieces have alike, without signatures, in rising order.
    unsigned: Vec<u32>,
    class: Class,
}

impl<'a> Examination<'a> {
    pub fn new(host: &'a Host, nodes: &'a Nodes, extent: Extent, slots: u32) -> Self {
        let (pieces, protection) = (extent.layout.pieces().to_vec(), extent.protection());
        Self {
            host,
            nodes,
            // Nobody waits for an unsigned extent, of which a cell may have nothing else.
            class: if protection.is_signed() { Class::Repair } else { Class::Background },
            asked: (0..pieces.len()).collect(),
            pieces,
            rows: rows_of(extent.layout.scheme(), slots).into_iter(),
            judge: Some(Judge { extent, slots, protection, bitmap: None, last_choice: None }),
            findings: Findings { false_pieces: Vec::new(), is_complete: true, unsigned: Added::default() },
            unsigned: Vec::new(),
        }
    }

    pub fn at_leisure(self) -> Self {
        Self { class: Class::Background, ..self }
    }

    /// This is for a slot of the rows so far.
    pub fn lacks_signature(&self, number: u32) -> bool {
        self.unsigned.binary_search(&number).is_ok()
    }

    pub async fn next_row(&mut self) -> Option<Verdict> {
        let (row, mut judge) = (self.rows.next()?, self.judge.take()?);
        let is_signed = judge.protection.is_signed();
        let units = self.read(&row, self.class).await;
        let (are_all_there, bytes) =
            (units.len() == self.pieces.len(), units.len() * row.piece_slots.len() * SLOT_BYTES);
        let judged = self.host.offload_if_large(bytes, move || {
            let mut unsigned = Vec::new();
            let judgement = judge.false_among(&units, row.extent_slots.clone()).or_else(|| {
                let agreed;
                (agreed, unsigned) = judge.agreed_by_all(&units, row.extent_slots)?;
                Some((agreed, Vec::new()))
            });
            (judgement, unsigned, judge)
        });
        let (judgement, unsigned, judge) = judged.await;
        self.unsigned.extend(unsigned);
        self.judge = Some(judge);
        self.findings.is_complete &= are_all_there && judgement.is_some();
        let Some((true_slots, false_places)) = judgement else {
            return Some(if are_all_there && !is_signed { Verdict::Disputed } else { Verdict::Unknown });
        };
        for piece in false_places.into_iter().map(|place| self.pieces[place]) {
            if !self.findings.false_pieces.contains(&piece.id) {
                let suspects = self.nodes.get(piece.node).name();
                tracing::error!(suspects, piece = %piece.id, "a node has served a false slot");
                self.findings.false_pieces.push(piece.id);
            }
        }
        Some(Verdict::True(true_slots))
    }

    async fn read(&mut self, row: &Row, class: Class) -> Units {
        let (at, count) = (row.piece_slots.start, row.piece_slots.len() as u32);
        let read = async |place: usize| {
            let (node, piece) = (self.nodes.get(self.pieces[place].node), self.pieces[place].id);
            let read = Read { piece, at, count, class, flow: Default::default(), promotion: None };
            let answer = node.while_responsive(node.call_in(Lane::Bulk, &read));
            (place, self.host.timeout(READ_WITHIN, answer).await)
        };
        let (answers, mut units) = (join_all(self.asked.iter().copied().map(read)).await, Units::new());
        for (place, answer) in answers {
            match answer {
                Ok(Some(Ok((Ok(_), unit)))) if slot::are_intact(&unit, count) => units.push((place, unit)),
                Ok(Some(Ok((Err(NodeError::Damaged { .. } | NodeError::Busy), _)))) => {}
                _ => self.asked.retain(|&other| other != place),
            }
        }
        units
    }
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
    protection: Protection,
    /// The bitmap of a squeezed extent once it has been found true, with the original number of the slot in each place.
    bitmap: Option<(SlotBitmap, Vec<Option<u32>>)>,
    /// The set of units from which a row was last made, with a bit for each.
    last_choice: Option<u32>,
}

impl Judge {
    /// Returns the true slots of a row and the places of its false units, unless the former cannot be made from them.
    fn false_among(&mut self, units: &Units, places: Range<u32>) -> Option<(Bytes, Vec<usize>)> {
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
        choices.find_map(|set| {
            let chosen = (0..count).filter(|nth| set >> nth & 1 == 1).map(|nth| units[nth].clone());
            let row = joined(scheme, &chosen.collect())?.slice(..places.len() * SLOT_BYTES);
            self.last_choice = Some(set);
            if self.protection.is_signed() && !self.is_true(places.start, &row, |_| false) {
                return None;
            }
            let differing = differing_from(scheme, &row, units);
            (self.protection.is_signed() || is_majority(scheme, count - differing.len()))
                .then_some((row, differing))
        })
    }

    /// Returns the slots of a row of a signed extent if every piece has the same, and those of them that lack signatures.
    fn agreed_by_all(&mut self, units: &Units, places: Range<u32>) -> Option<(Bytes, Vec<u32>)> {
        let (scheme, mut unsigned) = (self.extent.layout.scheme(), Vec::new());
        (self.protection.is_signed() && units.len() == scheme.width()).then_some(())?;
        let row = joined(scheme, units)?.slice(..places.len() * SLOT_BYTES);
        let excuse = |number| {
            unsigned.push(number);
            true
        };
        let is_agreed =
            differing_from(scheme, &row, units).is_empty() && self.is_true(places.start, &row, excuse);
        is_agreed.then_some((row, unsigned))
    }

    /// A slot without its signature passes if there is an `excuse` for its number.
    fn is_true(&mut self, first: u32, row: &[u8], mut excuse: impl FnMut(u32) -> bool) -> bool {
        let Some(original_slots) = self.extent.squeezed_from else {
            return (first..)
                .zip(row.chunks(SLOT_BYTES))
                .all(|(number, slot)| self.is_true_slot(number, slot, &mut excuse));
        };
        // The whole of a bitmap lies in the first row.
        if first == 0 {
            let stored = &row[..SlotBitmap::slots_needed(original_slots) as usize * SLOT_BYTES];
            let signed = self.extent.key.get().zip(self.extent.bitmap_signature.get());
            let is_signed = signed.is_some_and(|(key, &signature)| key.sign_bitmap(stored) == signature);
            match SlotBitmap::from_slots(stored, original_slots, self.slots) {
                Ok(bitmap) if is_signed => {
                    let numbers = bitmap.numbers().collect();
                    self.bitmap = Some((bitmap, numbers));
                }
                _ => return false,
            }
        }
        let Some((bitmap, numbers)) = &self.bitmap else { return false };
        (first..).zip(row.chunks(SLOT_BYTES)).all(|(place, slot)| match numbers[place as usize] {
            Some(number) => self.is_true_slot(number, slot, &mut excuse),
            None => bitmap.own_slot(place).is_some_and(|own| own == slot),
        })
    }

    /// A mark has no signature, and is true only where the controller has recorded one.
    fn is_true_slot(&self, number: u32, slot: &[u8], excuse: impl FnOnce(u32) -> bool) -> bool {
        match self.extent.losses.get().is_some_and(|losses| losses.slots.contains(number)) {
            true => slot::is_lost(slot) && slot[..slot::BLOCK_BYTES].iter().all(|&byte| byte == 0),
            false => self.protection.has_signed(number, slot) || (!slot::is_lost(slot) && excuse(number)),
        }
    }
}

/// Returns the slots of a row and its padding, as they are if the `chosen` units are true.
fn joined(scheme: Scheme, chosen: &Units) -> Option<Bytes> {
    let data = (0..scheme.data_pieces()).map(|place| super::signed::derive(scheme, chosen, place));
    Some(data.collect::<Option<Vec<Bytes>>>()?.concat().into())
}

/// Returns the places of the units that are not those of this row.
fn differing_from(scheme: Scheme, row: &Bytes, units: &Units) -> Vec<usize> {
    let right = match scheme {
        Scheme::Copies(count) => vec![row.clone(); count.into()],
        Scheme::Stripe(stripe) => weir_erasure::cut_row(stripe, row.clone()),
    };
    units.iter().filter(|(place, unit)| right[*place] != unit).map(|&(place, _)| place).collect()
}

/// Whether so many pieces that agree on a row leave too few for any other. Two different rows have fewer units in common
/// than it takes to make one.
fn is_majority(scheme: Scheme, agreeing: usize) -> bool {
    2 * agreeing >= scheme.width() + scheme.data_pieces()
}

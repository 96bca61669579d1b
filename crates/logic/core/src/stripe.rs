//! Stripes, and where each slot of an extent lies in one.
//!
//! An extent is cut into rows, and each row into one unit for every data piece. All rows but the last
//! have [full units](Stripe::unit_slots), so that a stripe can be written a row at a time before its length
//! is known. The last row has the smallest unit that holds the rest, and is padded with zeros.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::compat::Gate;

/// The arithmetic that makes parity, and the length of a unit. It is part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Codec {
    /// Systematic Reed-Solomon over GF(2^8), as pinned by the golden vectors in `weir-erasure`.
    ReedSolomon8,
    /// The same in units of 4 MiB, so that a merge or a scan reads that much for each seek. Only cold extents have it.
    InLongUnits(Gate<11>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "(Codec, u8, u8)", into = "(Codec, u8, u8)")]
pub struct Stripe {
    codec: Codec,
    data: u8,
    parity: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a stripe is written like 4+2, with 2 to 16 data and 1 to 4 parity pieces, not '{0}'")]
pub struct MalformedStripe(String);

impl Stripe {
    const MAX_DATA: u8 = 16;
    pub(crate) const MAX_PARITY: u8 = 4;
    pub const MAX_WIDTH: usize = (Self::MAX_DATA + Self::MAX_PARITY) as usize;

    pub fn new(data: u8, parity: u8) -> Result<Self, MalformedStripe> {
        Self::try_from((Codec::ReedSolomon8, data, parity))
    }

    pub fn codec(self) -> Codec {
        self.codec
    }

    pub fn in_long_units(self, gate: Gate<11>) -> Self {
        Self { codec: Codec::InLongUnits(gate), ..self }
    }

    /// Returns the stripe as a policy has it.
    pub fn in_usual_units(self) -> Self {
        Self { codec: Codec::ReedSolomon8, ..self }
    }

    pub fn unit_slots(self) -> u32 {
        match self.codec {
            Codec::ReedSolomon8 => Geometry::UNIT_SLOTS,
            Codec::InLongUnits(_) => 4 * Geometry::UNIT_SLOTS,
        }
    }

    pub fn data(self) -> usize {
        self.data.into()
    }

    pub fn parity(self) -> usize {
        self.parity.into()
    }

    pub fn width(self) -> usize {
        self.data() + self.parity()
    }

    /// A slot and this many repeats of it, wherever they lie, are [never lost together](Geometry::may_lose_together).
    pub fn safe_repeats(self) -> u8 {
        2 * self.data
    }
}

impl TryFrom<(Codec, u8, u8)> for Stripe {
    type Error = MalformedStripe;

    fn try_from((codec, data, parity): (Codec, u8, u8)) -> Result<Self, MalformedStripe> {
        if (2..=Self::MAX_DATA).contains(&data) && (1..=Self::MAX_PARITY).contains(&parity) {
            Ok(Self { codec, data, parity })
        } else {
            Err(MalformedStripe(format!("{data}+{parity}")))
        }
    }
}

impl From<Stripe> for (Codec, u8, u8) {
    fn from(stripe: Stripe) -> Self {
        (stripe.codec, stripe.data, stripe.parity)
    }
}

impl FromStr for Stripe {
    type Err = MalformedStripe;

    fn from_str(text: &str) -> Result<Self, MalformedStripe> {
        let parts = text.split_once('+').and_then(|(k, m)| Some((k.parse().ok()?, m.parse().ok()?)));
        let (data, parity) = parts.ok_or_else(|| MalformedStripe(text.into()))?;
        Self::new(data, parity)
    }
}

impl fmt::Display for Stripe {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}+{}", self.data, self.parity)
    }
}

/// A stripe of a known length.
#[derive(Clone, Copy, Debug)]
pub struct Geometry {
    data: u32,
    unit_slots: u32,
    slots: u32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    /// The slots of the extent in this row, without the padding.
    pub extent_slots: Range<u32>,
    /// Where the row lies in every piece.
    pub piece_slots: Range<u32>,
}

/// Consecutive slots of an extent that are also consecutive in one piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PieceRun {
    pub piece: usize,
    pub at: u32,
    pub count: u32,
}

impl Geometry {
    /// Every full unit is a multiple of this.
    pub const UNIT_SLOTS: u32 = 256;

    pub fn new(stripe: Stripe, slots: u32) -> Self {
        Self { data: stripe.data.into(), unit_slots: stripe.unit_slots(), slots }
    }

    pub fn piece_slots(self) -> u32 {
        self.slots.div_ceil(self.data)
    }

    pub fn rows(self) -> impl Iterator<Item = Row> {
        (0..self.slots.div_ceil(self.data * self.unit_slots)).map(move |index| self.row(index))
    }

    fn row(self, index: u32) -> Row {
        let first = index * self.data * self.unit_slots;
        let count = (self.slots - first).min(self.data * self.unit_slots);
        let at = index * self.unit_slots;
        Row { extent_slots: first..first + count, piece_slots: at..at + count.div_ceil(self.data) }
    }

    /// Returns the longest run that starts at `slot`, which must be in the extent.
    pub fn run_from(self, slot: u32) -> PieceRun {
        assert!(slot < self.slots, "slot {slot} is beyond an extent of {}", self.slots);
        let row = self.row(slot / (self.data * self.unit_slots));
        let (unit, within) = (row.piece_slots.len() as u32, slot - row.extent_slots.start);
        PieceRun {
            piece: (within / unit) as usize,
            at: row.piece_slots.start + within % unit,
            count: (unit - within % unit).min(self.slots - slot),
        }
    }

    /// Whether one bad sector could cost all these slots while as many pieces are gone as the stripe survives. It takes two
    /// neighbouring places of a piece, and the same places of the missing pieces with them.
    pub fn may_lose_together(self, slots: impl IntoIterator<Item = u32>) -> bool {
        let places = Vec::from_iter(slots.into_iter().map(|slot| self.run_from(slot).at));
        places.iter().max().zip(places.iter().min()).is_some_and(|(last, first)| last - first < 2)
    }

    /// Returns the slot of the extent that lies `at` in a piece, or None for parity and padding.
    pub fn extent_slot(self, piece: usize, at: u32) -> Option<u32> {
        if piece >= self.data as usize || at >= self.piece_slots() {
            return None;
        }
        let row = self.row(at / self.unit_slots);
        let unit = row.piece_slots.len() as u32;
        let slot = row.extent_slots.start + piece as u32 * unit + (at - row.piece_slots.start);
        row.extent_slots.contains(&slot).then_some(slot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn safe_repeats_are_never_lost_together() {
        for stripe in [2, 4, 16].map(|data| Stripe::new(data, 1).unwrap()) {
            for (from, length) in (0..4200).flat_map(|from| [1, 2, 3, 255, 256].map(|length| (from, length)))
            {
                let end = from + length * u32::from(1 + stripe.safe_repeats());
                let instances = (from..end).step_by(length as usize);
                assert!(
                    !Geometry::new(stripe, end).may_lose_together(instances),
                    "{stripe}, {from}, {length}"
                );
            }
        }
    }

    #[test]
    fn every_slot_has_one_place_and_is_found_there_again() {
        let shapes = [(4, 1), (4, 5), (4, 1024), (4, 1025), (3, 2000), (16, 4097), (4, 4096), (2, 5000)];
        let stripes = |data| Stripe::new(data, 2).map(|it| [it, it.in_long_units(Gate::early())]).unwrap();
        for (stripe, slots) in
            shapes.into_iter().flat_map(|(data, slots)| stripes(data).map(|it| (it, slots)))
        {
            let geometry = Geometry::new(stripe, slots);
            assert_eq!(geometry.rows().last().unwrap().piece_slots.end, geometry.piece_slots());
            for slot in 0..slots {
                let run = geometry.run_from(slot);
                assert_eq!(geometry.extent_slot(run.piece, run.at), Some(slot));
                assert_eq!(
                    geometry.extent_slot(run.piece, run.at + run.count - 1),
                    Some(slot + run.count - 1)
                );
            }
        }
    }
}

//! Where the parts of a cold extent lie. The extent's record keeps this, so no slot has to be read to find them.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use weir_core::slot::{BLOCK_BYTES, MAX_EXTENT_SLOTS};
use weir_core::{Geometry, Scheme};

use super::directory;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "[u32; 4]", into = "[u32; 4]")]
pub struct Shape {
    /// The slots from here to the end of the directory are stored twice, since more than a few blocks depend on each.
    twinned_from: u32,
    index_from: u32,
    index_pages: u32,
    twin_from: u32,
}

impl Shape {
    /// Puts the twin as near as it is safe in this scheme.
    pub(super) fn new(twinned_from: u32, index_from: u32, index_pages: u32, scheme: Scheme) -> Self {
        let end = index_from + index_pages + directory::slots_for(index_pages);
        let with_gap = |gap| Self { twinned_from, index_from, index_pages, twin_from: end + gap };
        let widest = Self::widest_gap(scheme);
        (0..widest).map(with_gap).find(|shape| shape.is_safe_in(scheme)).unwrap_or(with_gap(widest))
    }

    /// In a short stripe, the gap must lengthen the pieces until they have places that are not neighbours.
    pub(super) fn widest_gap(scheme: Scheme) -> u32 {
        4 * scheme.data_pieces() as u32
    }

    /// Whether no slot can be lost together with its twin, by one bad sector more than the scheme survives. An extent must
    /// not be given a scheme for which this fails, except by a merge.
    pub fn is_safe_in(self, scheme: Scheme) -> bool {
        let Scheme::Stripe(stripe) = scheme else { return true };
        let geometry = Geometry::new(stripe, self.slots());
        self.twinned().all(|slot| !geometry.may_lose_together([slot, slot + self.distance()]))
    }

    /// Returns the extent's length.
    pub fn slots(self) -> u32 {
        self.twinned().end + self.distance()
    }

    /// Returns the slot that has the same block, which is to be read if this one cannot be.
    pub fn twin_of(self, slot: u32) -> Option<u32> {
        self.twinned().contains(&slot).then(|| slot + self.distance())
    }

    /// Returns how many slots have nothing but summaries, besides their twins. The first entry of those may share one with others.
    pub fn summary_slots(self) -> u32 {
        (self.index_from - self.twinned_from).saturating_sub(1)
    }

    pub fn index_slots(self) -> Range<u32> {
        self.index_from..self.index_from + self.index_pages
    }

    pub fn directory_slots(self) -> Range<u32> {
        let first = self.index_slots().end;
        first..first + directory::slots_for(self.index_pages)
    }

    /// No entry reaches beyond this offset.
    pub(super) fn entry_bytes(self) -> u32 {
        self.index_from * BLOCK_BYTES as u32
    }

    pub(super) fn gap_slots(self) -> u32 {
        self.twin_from - self.twinned().end
    }

    fn twinned(self) -> Range<u32> {
        self.twinned_from..self.directory_slots().end
    }

    /// This is at least 2, since the twin has a page and a directory. So copies never lose both to one sector.
    fn distance(self) -> u32 {
        self.twin_from - self.twinned_from
    }
}

impl TryFrom<[u32; 4]> for Shape {
    type Error = &'static str;

    fn try_from(
        numbers @ [twinned_from, index_from, index_pages, twin_from]: [u32; 4],
    ) -> Result<Self, Self::Error> {
        let shape = Self { twinned_from, index_from, index_pages, twin_from };
        let is_sound = numbers.iter().all(|&number| number < MAX_EXTENT_SLOTS)
            && twinned_from <= index_from
            && index_pages > 0
            && shape.twinned().end <= twin_from
            && shape.slots() <= MAX_EXTENT_SLOTS;
        is_sound.then_some(shape).ok_or("not the shape of a cold extent")
    }
}

impl From<Shape> for [u32; 4] {
    fn from(Shape { twinned_from, index_from, index_pages, twin_from }: Shape) -> Self {
        [twinned_from, index_from, index_pages, twin_from]
    }
}

//! A lineage says which volume created each of the extents that a version can refer to.
//!
//! A clone continues the extent numbers of its snapshot, so a number alone names an extent within one version. Siblings
//! use the same numbers for different extents.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{ExtentId, ExtentNumber, VolumeId};

/// The extents that one volume created with numbers in a range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ExtentSpan {
    pub creator: VolumeId,
    pub from: ExtentNumber,
    /// The first number that is not included.
    pub until: ExtentNumber,
}

impl ExtentSpan {
    /// These are never cold, although a head's span has no end. A cold extent belongs to the span of its anchor.
    pub fn ids(self) -> Range<ExtentId> {
        let id = |number| ExtentId { volume: self.creator, number: ExtentNumber::FIRST_COLD.min(number) };
        id(self.from)..id(self.until)
    }
}

/// A version's spans of extents, in rising order and none of them empty. There may be gaps where no extent is
/// left.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "Vec<ExtentSpan>")]
pub struct Lineage(Vec<ExtentSpan>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the spans of a lineage are empty, overlap or are out of order")]
pub struct LineageError;

impl ExtentNumber {
    /// This is above every extent's number.
    pub const END: Self = Self(u64::MAX);
}

impl Lineage {
    /// The lineage of a volume that began empty.
    pub fn of_new(volume: VolumeId) -> Self {
        Self::default().continued_by(volume, ExtentNumber(0))
    }

    /// Returns this lineage below `from`, with all other numbers belonging to `creator`.
    pub fn continued_by(&self, creator: VolumeId, from: ExtentNumber) -> Self {
        let own = ExtentSpan { creator, from, until: ExtentNumber::END };
        Self(self.spans_within(ExtentNumber(0)..from).chain([own]).collect())
    }

    pub fn limited_to(&self, numbers: Range<ExtentNumber>) -> Self {
        Self(self.spans_within(numbers).collect())
    }

    pub fn filtered(&self, mut is_wanted: impl FnMut(ExtentSpan) -> bool) -> Self {
        Self(self.spans().filter(|&span| is_wanted(span)).collect())
    }

    pub fn creator_of(&self, number: ExtentNumber) -> Option<VolumeId> {
        let span = self.0.get(self.0.partition_point(|span| span.until <= number))?;
        (span.from <= number).then_some(span.creator)
    }

    pub fn id_of(&self, number: ExtentNumber) -> Option<ExtentId> {
        self.creator_of(number).map(|volume| ExtentId { volume, number })
    }

    pub fn spans(&self) -> impl Iterator<Item = ExtentSpan> + '_ {
        self.0.iter().copied()
    }

    /// Returns the parts of the spans that lie within `numbers`.
    pub fn spans_within(&self, numbers: Range<ExtentNumber>) -> impl Iterator<Item = ExtentSpan> + '_ {
        let clip = move |span: ExtentSpan| ExtentSpan {
            from: span.from.max(numbers.start),
            until: span.until.min(numbers.end),
            ..span
        };
        self.spans().map(clip).filter(|span| span.from < span.until)
    }
}

impl TryFrom<Vec<ExtentSpan>> for Lineage {
    type Error = LineageError;

    fn try_from(spans: Vec<ExtentSpan>) -> Result<Self, LineageError> {
        let is_in_order = spans.iter().all(|span| span.from < span.until)
            && spans.windows(2).all(|pair| pair[0].until <= pair[1].from);
        is_in_order.then_some(Self(spans)).ok_or(LineageError)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_number_belongs_to_the_ancestor_that_made_it_and_a_gap_to_nobody() {
        let [a, b, c] = [1, 2, 3].map(|serial| VolumeId { serial, ..VolumeId::default() });
        let lineage = Lineage::of_new(a).continued_by(b, ExtentNumber(3)).continued_by(c, ExtentNumber(5));
        let creators =
            |lineage: &Lineage| [2, 3, 4, 5].map(|number| lineage.creator_of(ExtentNumber(number)));
        assert_eq!(creators(&lineage), [Some(a), Some(b), Some(b), Some(c)]);
        assert_eq!(creators(&lineage.filtered(|span| span.creator != b)), [Some(a), None, None, Some(c)]);
    }
}

//! Decides whether one output of a flush or a merge may replace its sources. This is the only way in which a cold extent is
//! made, and the only way in which it is deleted while it has a keeper.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use weir_core::ExtentNumber;

use super::Rectangle;

/// The version that asks, as the controller has it on record at the instant of the commit.
#[derive(Clone, Debug)]
pub struct Keeper {
    /// From its parent's cut to its own.
    pub kept: Range<ExtentNumber>,
    /// The extent in which a replay of its committed checkpoint begins.
    pub replay_from: ExtentNumber,
}

/// An owner's word that its output has every name in the rectangle that its version refers to.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Replacement {
    pub rectangle: Rectangle,
    /// The extents that it has gone through, and what it took each to answer for. It has passed over the names outside that.
    pub sources: BTreeMap<ExtentNumber, Rectangle>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum Objection {
    /// Another version may need what this one's map has dropped.
    #[error("the version does not keep all of these births")]
    NotKept,
    /// An output has neither trims nor the order of the log.
    #[error("a replay still needs some of these births")]
    NotCheckpointed,
    /// The owner's table is stale, or another merge has come first.
    #[error("the sources are not the extents that the rectangle overlaps")]
    OtherSources,
    #[error("a source has births outside the rectangle")]
    SplitsBirths,
    #[error("a source has keys before the rectangle")]
    SkipsKeys,
    /// A clone's lineage leaves out the spans that had no anchor when it was made, so it would not see the output.
    #[error("no extent ends with the rectangle's last birth")]
    Unanchored,
}

impl Replacement {
    /// Returns all that speaks against the commit. If nothing does, each source becomes what is [left](Rectangle::left_by) of it.
    ///
    /// The `extents` must include all those that the version sees and that have any of the births, of the log as well as cold.
    /// Outputs that are not committed are not among them.
    pub fn objections(
        &self,
        keeper: &Keeper,
        extents: impl Iterator<Item = (ExtentNumber, Rectangle)> + Clone,
    ) -> impl Iterator<Item = Objection> {
        let (births, keys) = (self.rectangle.births(), self.rectangle.keys());
        let is_within = |inner: Range<ExtentNumber>, outer: &Range<_>| {
            outer.start <= inner.start && inner.end <= outer.end
        };
        let overlapped = || extents.clone().filter(|&(_, it)| it.overlaps(self.rectangle));
        let checks = [
            (Objection::NotKept, is_within(births.clone(), &keeper.kept)),
            (Objection::NotCheckpointed, births.end <= keeper.replay_from),
            (Objection::OtherSources, BTreeMap::from_iter(overlapped()) == self.sources),
            (Objection::SplitsBirths, overlapped().all(|(_, it)| is_within(it.births(), &births))),
            (Objection::SkipsKeys, overlapped().all(|(_, it)| keys.start <= it.keys().start)),
            (Objection::Unanchored, extents.clone().any(|(_, it)| it.births().end == births.end)),
        ];
        checks.into_iter().filter(|&(_, holds)| !holds).map(|(objection, _)| objection)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::extent::{Key, Subject};

    #[test]
    fn an_owner_that_took_a_source_for_cut_down_may_not_replace_its_first_keys() {
        let (number, whole) = (ExtentNumber(1), Rectangle::of_log(ExtentNumber(1)));
        let keeper = Keeper { kept: number..ExtentNumber::END, replay_from: ExtentNumber(2) };
        let objection = |believed| {
            let replacement = Replacement { rectangle: whole, sources: [(number, believed)].into() };
            replacement.objections(&keeper, [(number, whole)].into_iter()).next()
        };
        let cut_down = Rectangle::new(whole.births(), Key::of(Subject::Block(9))..Key::END).unwrap();
        assert_eq!([whole, cut_down].map(objection), [None, Some(Objection::OtherSources)]);
    }
}

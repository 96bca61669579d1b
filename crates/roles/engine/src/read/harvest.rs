//! What the attempts at one read have brought in so far.
//!
//! A long read of a scattered volume touches nearly every extent, and takes longer than a round of cleaning. If it began
//! again whenever one run had moved, it would never end. So each run that has been read is kept.

use std::collections::BTreeSet;
use std::ops::Range;

use weir_core::ExtentNumber;

use super::spans::{Holds, Span};
use crate::blocks::Parts;
use crate::extents::Location;
use crate::fetch::{Failed, Failure};

#[derive(Default)]
pub(super) struct Harvest {
    read: Vec<(Range<u64>, Parts)>,
    /// Every request keeps room for a harvest, and few have a setback.
    setback: Option<Box<Setback>>,
}

/// What has gone wrong in one attempt.
pub(super) struct Setback {
    /// This is the lowest that failed, so that a slot which is really lost is reported by one attempt after another.
    pub at: Location,
    pub failure: Failure,
    pub extents: BTreeSet<ExtentNumber>,
}

/// A node does not answer. The attempt ends, since each of its other runs might wait as long.
pub(super) struct BrokenOff;

impl Harvest {
    pub fn note(&mut self, span: &Span, outcome: Result<Parts, Failed>) -> Result<(), BrokenOff> {
        match (outcome, &span.holds) {
            (Err(failed), _) => return self.fail(failed),
            (Ok(parts), Holds::Cold { blocks, .. }) if span.blocks().count() > blocks.len() => {
                let mut parts = parts.into_iter();
                for row in blocks.chunk_by(|one, next| one.0 + 1 == next.0) {
                    self.add(row[0].0..row[0].0 + row.len() as u64, parts.by_ref().take(row.len()).collect());
                }
            }
            (Ok(parts), _) => self.add(span.blocks(), parts),
        }
        Ok(())
    }

    pub fn add(&mut self, blocks: Range<u64>, parts: Parts) {
        self.read.push((blocks, parts));
    }

    pub fn fail(&mut self, Failed { at, failure }: Failed) -> Result<(), BrokenOff> {
        let setback =
            self.setback.get_or_insert_with(|| Box::new(Setback { at, failure, extents: BTreeSet::new() }));
        setback.extents.insert(at.extent());
        if at < setback.at {
            (setback.at, setback.failure) = (at, failure);
        }
        if failure >= Failure::OutOfReach { Err(BrokenOff) } else { Ok(()) }
    }

    pub fn runs_read(&self) -> usize {
        self.read.len()
    }

    /// Ends an attempt. If there is no setback, all of its runs have been read.
    pub fn take_setback(&mut self) -> Option<Box<Setback>> {
        self.setback.take()
    }

    /// Returns those of the blocks that have yet to be read.
    pub fn gaps_in(&mut self, blocks: &Range<u64>) -> Vec<Range<u64>> {
        self.sort();
        let starts = [blocks.start].into_iter().chain(self.read.iter().map(|(read, _)| read.end));
        let ends = self.read.iter().map(|(read, _)| read.start).chain([blocks.end]);
        starts.zip(ends).map(|(start, end)| start..end).filter(|gap| !gap.is_empty()).collect()
    }

    pub fn into_parts(mut self) -> Parts {
        self.sort();
        assert!(self.read.is_sorted_by(|one, next| one.0.end <= next.0.start), "a block has been read twice");
        self.read.into_iter().flat_map(|(_, parts)| parts).collect()
    }

    fn sort(&mut self) {
        self.read.sort_unstable_by_key(|(blocks, _)| blocks.start);
    }
}

//! Slots that no piece can supply any more, after damage beyond what the policy survives.
//!
//! A **salvage** gives such an extent a whole new layout, with a [mark](weir_core::slot::LOST) in the place of each lost
//! slot. It destroys nothing: while a piece that it could not read may yet return, the old layout is kept as a
//! [`Former`] one, and a later salvage takes the slots from there.
//!
//! The controller cannot read a map, so it asks the owner of each volume and snapshot that may refer to a lost slot for a
//! [`Survey`]. That names the blocks which are lost, or shows that the slots were only garbage.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use weir_core::compat::Gate;
use weir_core::{Epoch, ExtentNumber, Layout, PieceId, VolumeId};

use crate::control::VolumeInfo;
use crate::node::Source;

/// Slots of one extent, by their original numbers, as runs in rising order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostSlots(Vec<Range<u32>>);

impl LostSlots {
    /// An extent with more runs than this is not salvaged, since its record would be too large.
    pub const MAX_RUNS: usize = 4096;

    /// Adds a slot that is above all the others.
    pub fn push(&mut self, slot: u32) {
        match self.0.last_mut() {
            Some(run) if run.end == slot => run.end += 1,
            _ => self.0.push(slot..slot + 1),
        }
    }

    pub fn runs(&self) -> &[Range<u32>] {
        &self.0
    }

    pub fn contains(&self, slot: u32) -> bool {
        self.run_from(slot).is_some_and(|run| run.start <= slot)
    }

    pub fn overlaps(&self, slots: Range<u32>) -> bool {
        self.run_from(slots.start).is_some_and(|run| run.start < slots.end)
    }

    pub fn covers(&self, other: &Self) -> bool {
        let is_covered = |wanted: &Range<u32>| {
            self.run_from(wanted.start).is_some_and(|run| run.start <= wanted.start && wanted.end <= run.end)
        };
        other.0.iter().all(is_covered)
    }

    fn run_from(&self, slot: u32) -> Option<&Range<u32>> {
        self.0.get(self.0.partition_point(|run| run.end <= slot))
    }
}

/// What the record of an extent says about its lost slots.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Losses {
    /// The pieces hold marks for these slots, and for no others.
    pub slots: LostSlots,
    pub formers: Vec<Former>,
    /// No volume or snapshot refers to any of the slots, and none ever will again.
    pub are_garbage: bool,
}

/// A layout that an extent had before a salvage. Its pieces are kept, but are not repaired.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Former {
    pub layout: Layout,
    pub slots: u32,
    pub squeezed_from: Option<u32>,
    /// The last salvage had to do without these pieces.
    pub absent: Vec<PieceId>,
    /// These are not kept, because they were false or in the way of a drain.
    pub dropped: Vec<PieceId>,
}

/// Makes a [`Build`](crate::node::Build) go on past slots that are damaged wherever they could be read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Salvage {
    pub gate: Gate<10>,
    /// The job succeeds only if it has marked exactly these. Otherwise it says which it would have marked, so the
    /// controller knows them beforehand, and a job's check covers them.
    pub lost: LostSlots,
    pub present: Remnant,
    /// A slot that the job's source lacks is looked for in these.
    pub formers: Vec<(Source, Remnant)>,
}

/// What a salvage must know about a source.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Remnant {
    pub squeezed_from: Option<u32>,
    /// A slot is given up without an answer about these pieces, but not without one about any other.
    pub absent: Vec<PieceId>,
}

/// Tells a gateway to claim a version unless it owns it, and to answer with [`Surveyed`]. It is repeated until then,
/// and for as long as the answer may change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Survey {
    pub gate: Gate<10>,
    pub info: VolumeInfo,
    /// This is drawn anew whenever the harms change.
    pub stamp: u64,
    pub harms: Vec<Harm>,
}

/// What cannot be read of one extent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Harm {
    pub extent: ExtentNumber,
    pub slots: LostSlots,
    /// So many pieces are gone that the others cannot make up for them.
    pub pieces: Vec<PieceId>,
    /// Whether a node or a disk that returns could bring any of it back.
    pub has_hope: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Surveyed {
    pub gate: Gate<10>,
    pub volume: VolumeId,
    pub epoch: Epoch,
    pub stamp: u64,
    pub lost_bytes: u64,
    /// The first [`Self::MAX_RANGES`] ranges of those bytes.
    pub ranges: Vec<Range<u64>>,
    /// The extents whose lost slots the version may refer to.
    pub needed: Vec<ExtentNumber>,
}

impl Surveyed {
    pub const MAX_RANGES: usize = 16;
}

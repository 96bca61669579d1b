//! An outline says where the parts of a snapshot are stored, and not what they hold.
//!
//! A slot never changes and is never reused, so parts of two snapshots that have the same source have the same bytes.

use serde::{Deserialize, Serialize};
use weir_core::ExtentId;

/// The kind of part that an outline lists, which is a level of the block map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Level {
    Indexes,
    Leaves,
    Blocks,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    /// The part reads as zeros, and nothing is stored for it.
    Empty,
    /// Clones reuse each other's extent numbers, so the extent is named in full.
    Slot { extent: ExtentId, slot: u32 },
    /// No one slot describes all of the part, so it may differ from any other.
    Mixed,
}

impl Source {
    pub fn may_differ_from(self, other: Source) -> bool {
        self != other || self == Source::Mixed
    }
}

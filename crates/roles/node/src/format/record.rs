//! What a node records about its pieces and about itself. The journal and the tables hold the same records.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use weir_core::{Incarnation, PieceId};

use super::DeviceId;
use super::frame::counter;
use crate::metadata_versions::MetadataVersions;

/// Consecutive pages of a spindle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub start: u64,
    pub pages: u32,
}

/// The pages of a piece, in order. Most pieces have one span.
pub type Spans = SmallVec<[Span; 1]>;

/// A piece's allocation record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub piece: PieceId,
    /// Rises with every change to the piece.
    pub version: u32,
    /// For a sealed piece, this is its length.
    pub capacity_slots: u32,
    /// How many slots are durable on the spindle.
    pub destaged_slots: u32,
    pub sealed: bool,
    pub damaged: bool,
    /// The page in which the last destaged slot ends may be torn, because it is being written again. The journal
    /// holds a copy of that slot.
    pub rewriting: bool,
    pub spans: Spans,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Set(Record),
    Delete(PieceId),
}

impl Change {
    pub fn piece(&self) -> PieceId {
        match self {
            Change::Set(record) => record.piece,
            Change::Delete(piece) => *piece,
        }
    }
}

/// Wherever copies differ, the one with the highest revision counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedMetadataVersions {
    #[serde(deserialize_with = "counter")]
    pub revision: u64,
    pub metadata_versions: MetadataVersions,
}

/// Which devices make up the node. Wherever copies differ, the one with the highest revision counts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    #[serde(deserialize_with = "counter")]
    pub revision: u64,
    pub members: Vec<Member>,
    /// The flash device whose journal is in use.
    pub journal: Option<DeviceId>,
    /// The latest incarnations, as far back as no device has been given up or found to be rolled back.
    pub intact_incarnations: Vec<Incarnation>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub device: DeviceId,
    /// Where the device was last found.
    pub path: String,
    pub is_flash: bool,
    pub size_bytes: u64,
    pub draining: bool,
    /// A spindle's table has covered the journal at least up to this frame. One that covers less is an older copy.
    #[serde(deserialize_with = "counter")]
    pub covered_sequence: u64,
}

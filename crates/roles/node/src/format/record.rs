//! The records that a node stores about its pieces and about itself. The journal and the tables hold the same
//! records.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use weir_core::compat::{Added, Gate};
use weir_core::{Incarnation, PieceId};
use weir_wire::node::Provenance;
use weir_wire::types::disk::Mount;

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
    /// This rises with every change to the piece.
    pub version: u32,
    /// The slots that are allocated for the piece. For a sealed piece, this is its length.
    pub capacity_slots: u32,
    /// How many slots are durable on the spindle.
    pub destaged_slots: u32,
    pub sealed: bool,
    pub damaged: bool,
    /// Whether the page in which the last destaged slot ends is being written again, and so may be torn. The
    /// journal then holds a copy of that slot.
    pub rewriting: bool,
    pub spans: Spans,
    /// Only version 9 uses this.
    pub provenance: Added<9, Provenance>,
    /// The controller's seal has cut off no slot. In an unsealed piece's record, this alone stands for damage that has cut off
    /// none. So `damaged` is still free for an earlier release, which ignores this field, to note damage that has.
    pub uncut: Added<9, ()>,
}

impl Record {
    pub fn is_damaged(&self) -> bool {
        self.damaged || (!self.sealed && self.uncut.get().is_some())
    }

    pub fn is_uncut(&self) -> bool {
        self.uncut.get().is_some() && (self.sealed || !self.damaged)
    }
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

/// The metadata versions as a device stores them. Where devices differ, the highest revision counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedMetadataVersions {
    #[serde(deserialize_with = "counter")]
    pub revision: u64,
    pub metadata_versions: MetadataVersions,
}

impl SavedMetadataVersions {
    /// Returns the copy with the highest revision, with every metadata version that another has. A device that was away
    /// and those that went on without it have counted their revisions apart, so any of them may know most.
    pub fn merge(copies: &[Self]) -> Self {
        let latest = copies.iter().rev().max_by_key(|copy| copy.revision).copied().unwrap_or_default();
        let mut metadata_versions = latest.metadata_versions;
        metadata_versions.absorb(copies.iter().map(|copy| copy.metadata_versions).collect());
        Self {
            revision: latest.revision + u64::from(metadata_versions != latest.metadata_versions),
            metadata_versions,
        }
    }
}

/// Which devices make up the node. Wherever copies differ, the one with the highest revision counts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    #[serde(deserialize_with = "counter")]
    pub revision: u64,
    pub members: Vec<Member>,
    /// How often commands have added or removed a member. The controller turns away a list that is older than its own.
    pub list_changes: Added<10, u64>,
    /// The flash device whose journal is in use.
    pub journal: Option<DeviceId>,
    /// The latest incarnations, back to the last time that a device was given up or found to be rolled back.
    pub intact_incarnations: Vec<Incarnation>,
    /// The incarnations that open extents may name. They are the last to be dropped when that list runs over.
    pub open_incarnations: Added<10, Vec<Incarnation>>,
    /// This keeps version 8 from starting, since it would not see frames that a secret marks.
    pub has_secret: Added<9, ()>,
    /// The open pieces that were given up with a spindle, until they are sealed or deleted. No incarnation is intact for them.
    pub lost_pieces: Added<11, Vec<PieceId>>,
    /// The added paths that members have left while another was absent, which may yet come to one. Each says whether it had flash.
    pub vacated_paths: Added<12, Vec<(String, bool)>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub device: DeviceId,
    /// Where the device was last found.
    pub path: String,
    pub is_flash: bool,
    pub size_bytes: u64,
    pub draining: bool,
    /// For a spindle, the journal sequence that its table has covered at least. A table that covers less has
    /// been rolled back. From version 9 on, flash has here the sequence after which the journal moved to it.
    #[serde(deserialize_with = "counter")]
    pub covered_sequence: u64,
    /// Version 9 keeps a file's mount here. Later it is empty, or has a [mark](Member::mark) of the node's flags.
    pub mount: Added<9, Mount>,
    /// For flash, the incarnation that had read its journal and moved that away.
    pub left_by: Added<9, Incarnation>,
}

impl Member {
    /// Whether the node has had its path from flags, and not from a command alone.
    pub fn was_named(&self) -> bool {
        self.mount == self.mark_of_flags()
    }

    /// Whether the node has used it beside the flags with this checksum, which did not name it.
    pub fn was_used_beside(&self, flags: u32) -> bool {
        self.mount == Self::mark_beside(flags)
    }

    pub fn is_marked(&self) -> bool {
        self.was_named() || self.mount.get().is_some_and(|mark| self.was_used_beside(mark.place))
    }

    /// Notes that flags name its path, or else their checksum. Version 9 would take the mark for another mount.
    pub fn mark(&mut self, _: Gate<10>, is_named: bool, flags: u32) {
        self.mount = if is_named { self.mark_of_flags() } else { Self::mark_beside(flags) };
    }

    fn mark_beside(flags: u32) -> Added<9, Mount> {
        Added::always(Mount { place: flags, file_system: 1 })
    }

    fn mark_of_flags(&self) -> Added<9, Mount> {
        Added::always(Mount { place: weir_core::checksum(self.path.as_bytes()), file_system: 0 })
    }
}

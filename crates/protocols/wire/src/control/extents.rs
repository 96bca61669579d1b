//! How an owner opens, seals and deletes its volume's extents.

use serde::{Deserialize, Serialize};
use weir_core::compat::{Added, Gate};
use weir_core::{Epoch, ExtentId, ExtentNumber, MetadataVersion, NodeId, VolumeId};

use super::{Garbage, Space};
use crate::control::versions::Holding;
use crate::types::Extent;

/// Places a new extent. A repeat returns the same one. Any other number that is not above all earlier ones
/// gets [`Opened::Wait`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Open {
    pub volume: VolumeId,
    pub epoch: Epoch,
    pub number: ExtentNumber,
    pub purpose: Purpose,
    /// The size that the caller would like. The extent may be smaller when room is short.
    pub slots: u32,
    /// How many of those slots are waiting to be written already, and so would not lie idle. A cleaner frees nothing
    /// until it has written so many.
    pub waiting_slots: u32,
    /// Nodes that have failed or stalled for the caller. They are used only if there is no other way.
    pub avoid: Vec<NodeId>,
    /// Nodes that work, but are behind with their appends. They are left out only if that costs the cell no room.
    pub lagging: Vec<NodeId>,
    /// The nodes of the log's last extent. They are left out on the same terms, so that the log can leave any of them.
    pub apart_from: Added<10, Vec<NodeId>>,
    /// The most that the volume's next checkpoint can take, once it has filled the extent with trims or with blocks that
    /// it has moved. It is left out while room is ample.
    pub checkpoint_slots: Added<10, u32>,
    /// The notes that must be taken first, if the controller has yet to confirm them.
    pub notes: Added<10, Box<crate::types::credit::HandIn>>,
    pub garbage: Garbage,
}

/// Why an extent is wanted. That decides which of the cell's space it may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// The log has client writes to take.
    Writes,
    /// The log has a checkpoint or unacknowledged records to take. The extent gets the best [`Grade`] that there is
    /// room for, and at worst a small extent out of the last reserve.
    Gc,
    /// The extent is for the cleaner's output, and comes out of the reserves. If `cold`, it is a stripe where the
    /// policy and the cell allow.
    Cleaning { cold: bool },
    /// The log has client writes that the write admission rules out. It gets room for new blocks, or none.
    Growth,
    /// The log has trims to take. This is like [`Purpose::Gc`], but trims can be many, and must leave room for that
    /// purpose.
    Trims,
    /// The extent is for the cleaner's copies of cold blocks that a snapshot goes on holding. That is growth, and
    /// gets none of the reserves.
    CopyingOut,
}

/// The kinds of record that a log extent may take. Each grade includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Grade {
    Gc,
    Trims,
    Overwrites,
    NewBlocks,
}

/// The reply to [`Open`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "the large one is the usual one, and none is kept")]
pub enum Opened {
    Extent {
        extent: Extent,
        grade: Grade,
        space: Space,
        /// The volume's factor on [`Space::garbage_allowance`](super::Space::garbage_allowance). It is above 1 if the volume writes more than others.
        garbage_weight: f32,
        /// Nothing sets this any more.
        is_backed_up: Added<10, bool>,
        /// The volume's data has come to compress worse in a full cell. Until an opening says otherwise, an overwrite that is
        /// larger than what it replaces counts as new blocks.
        is_swollen: Added<11, ()>,
        /// A store that has reached this metadata version has recorded the extent.
        metadata_version: MetadataVersion,
    },
    /// There is no room just now.
    Wait { space: Space },
    /// This answers only [`Purpose::Growth`]. The writes that `space` rules out, and that were waiting already, get
    /// ENOSPC.
    Full { space: Space },
    /// No extent for this purpose could be placed for so long that the clients which wait for one get ENOSPC.
    Nowhere { gate: Gate<9>, space: Space },
    /// An earlier try has opened the extent, but too few recorders are left to save that. The owner must [`Seal`] it at zero,
    /// since only it knows that it has heard no other answer. Otherwise this is like [`Opened::Wait`].
    Withheld { gate: Gate<10>, space: Space },
    /// This answers only a merge's [`OpenOutput`](super::runs::OpenOutput), which must wait for those of other merges. If it is
    /// among the next, it should read its sources meanwhile.
    NotItsTurn { gate: Gate<11>, space: Space, is_next: bool },
}

/// Fixes the lengths of open extents. One sealed at zero is deleted. Extents that are not open are skipped.
///
/// The controller then seals the pieces on their nodes, and repairs any that turn out to be short.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Seal {
    pub volume: VolumeId,
    pub epoch: Epoch,
    pub lengths: Vec<(ExtentNumber, u32)>,
    pub garbage: Garbage,
}

/// Does what [`Seal`] does, but is answered even while too few recorders are left to save that, since reads wait for the seal of a
/// takeover.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SealPromptly {
    pub gate: Gate<10>,
    pub seal: Seal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sealed {
    ForGood,
    /// A store that is recovered may have the extents open again. The owner must repeat the call, and commit nothing meanwhile.
    InStoreOnly,
}

/// Records a checkpoint, and deletes the sealed extents that it no longer needs, in one step.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commit {
    pub volume: VolumeId,
    pub epoch: Epoch,
    /// This rises within an epoch. A commit that is not above the last one is answered and ignored.
    pub serial: u64,
    /// The root of the checkpoint. It is small, and the controller does not look inside it.
    pub checkpoint: Vec<u8>,
    pub delete: Vec<ExtentNumber>,
    /// The garbage that is left after the deletions.
    pub garbage: Garbage,
    /// The size of the blocks that the volume holds, which is shown to operators.
    pub stored_bytes: u64,
    pub holding: Holding,
}

/// Asks for the present record of an extent. There is none if the extent has been deleted.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Describe {
    pub extent: ExtentId,
}

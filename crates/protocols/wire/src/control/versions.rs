//! The calls between volumes' owners and the controller about snapshots and clones.
//!
//! A *version* is a snapshot, or a writable *head*. Versions form a tree, and each extent has one *keeper* in it:
//! the oldest version that can refer to the extent. Only the keeper decides what is live there.

use serde::{Deserialize, Serialize};
use weir_core::compat::Added;
use weir_core::{Epoch, ExtentId, ExtentNumber, SlotBitmap, VolumeId};

use crate::control::{Commit, Garbage};
use crate::types::{Extent, Keeping, VolumeInfo};

/// How many bytes a version's map refers to, as blocks or as its own pages, and in whose extents.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    /// The bounds by which the holding was measured.
    pub keeping: Keeping,
    pub kept_bytes: u64,
    /// The bytes in all extents that an ancestor keeps. Those that passed to it at a deletion count as kept.
    pub inherited_bytes: u64,
    /// The part of those in the extents that its parent keeps.
    pub parent_bytes: u64,
    /// This is set if the map itself says of some blocks that they are lost.
    pub has_lost_blocks: Added<10, ()>,
    /// About how many runs of consecutive slots the blocks lie in.
    pub runs: Added<10, u64>,
    pub in_parent: Added<12, InParent>,
}

/// What a version needs of its parent's extents, as it is stored there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InParent {
    /// The likeliest figure, for one copy and with its share of the indexes.
    pub stored_bytes: u64,
    /// It may be far off until those extents have been counted, which a review begins.
    pub is_in_doubt: bool,
    /// Some of it is log, and will shrink when that is flushed.
    pub has_log: bool,
}

impl Holding {
    /// Adds up the live bytes of each extent.
    pub fn measure(keeping: Keeping, usage: impl IntoIterator<Item = (ExtentNumber, u64)>) -> Self {
        let mut holding = Self { keeping, ..Self::default() };
        for (number, live_bytes) in usage {
            if number >= keeping.from {
                holding.kept_bytes += live_bytes;
            } else {
                holding.inherited_bytes += live_bytes;
                holding.parent_bytes += if number >= keeping.parent_from { live_bytes } else { 0 };
            }
        }
        holding
    }

    /// Returns the holding of a child that has the same map, and keeps the extents from `cut` on.
    pub fn of_new_child(self, cut: ExtentNumber) -> Self {
        Self {
            keeping: Keeping { from: cut, parent_from: self.keeping.from },
            kept_bytes: 0,
            inherited_bytes: self.inherited_bytes.saturating_add(self.kept_bytes),
            parent_bytes: self.kept_bytes,
            has_lost_blocks: self.has_lost_blocks,
            runs: self.runs,
            in_parent: Added::default(),
        }
    }
}

/// Identifies one attempt to take some snapshots. It is drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CutId(pub u64);

/// Tells a gateway to claim a volume unless it owns it, and to take a snapshot. The snapshot must hold every write
/// that was acknowledged before the order arrived. The order is repeated until [`CommitCut`] answers it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CutOrder {
    pub id: CutId,
    pub info: VolumeInfo,
    /// Other volumes are to be cut at the same instant, so their owners must [`Meet`].
    pub together: bool,
    /// How often the owners have failed to meet for this request.
    pub attempt: u32,
}

/// A barrier: it waits for the owners of all the volumes that are cut together to reach a stage.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Meet {
    pub cut: CutId,
    pub volume: VolumeId,
    pub epoch: Epoch,
    pub stage: CutStage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CutStage {
    /// The owner could fix its cut without delay.
    Ready,
    /// The owner has fixed its cut. No later write is acknowledged or visible until it hears [`Met::All`].
    Fixed,
    /// The owner could not wait any longer, and will not commit this cut.
    GaveUp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Met {
    All,
    /// The other owners have not all reached the stage. The caller should ask again.
    NotYet,
    CalledOff,
}

/// Commits a head's checkpoint, and makes a snapshot of it, in one step.
///
/// If the order has been called off, only the checkpoint is committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitCut {
    /// Its deletions and its holding go by what the head kept before the cut. Its garbage is what lies above the cut.
    pub commit: Commit,
    pub cut: CutId,
    /// The checkpoint refers only to extents below this number, and has every record that is in them.
    pub at: ExtentNumber,
    /// The space that deleting and squeezing could free in the extents that pass to the snapshot.
    pub snapshot_garbage: Garbage,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CutCommitted {
    /// The info says what the head keeps now.
    Done(VolumeInfo),
    /// Nothing was committed, because these extents lie below the cut and are not sealed.
    StillOpen(Vec<ExtentNumber>),
}

/// Deletes kept extents that neither the committed checkpoint nor its log needs, and reports on the rest. It takes no
/// space, and it is all that a snapshot's owner ever commits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Review {
    pub volume: VolumeId,
    pub epoch: Epoch,
    pub delete: Vec<ExtentNumber>,
    /// The garbage that is left after the deletions.
    pub garbage: Garbage,
    pub holding: Holding,
}

/// Detaches a head from its parent. The reply is its info, which is still flattening if it has had a snapshot taken
/// since.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FinishFlatten {
    pub volume: VolumeId,
    pub epoch: Epoch,
    /// Neither the committed checkpoint nor the map in memory refers to an extent below this number.
    pub refers_from: ExtentNumber,
}

/// Asks for an extent that a snapshot keeps to be rewritten with only its `live` slots. The request is not durable,
/// and is repeated until the reply is [`Squeezed::Settled`], or a notification brings the new layout.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Squeeze {
    pub volume: VolumeId,
    pub epoch: Epoch,
    pub extent: ExtentId,
    pub live: SlotBitmap,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a squeeze is rare, and its reply is not kept")]
pub enum Squeezed {
    NotYet,
    /// The extent is as small as this squeeze would make it, or it is gone.
    Settled(Option<Extent>),
}

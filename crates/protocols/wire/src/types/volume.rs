//! The controller's record of one volume or snapshot, as others get it.

use serde::{Deserialize, Serialize};
use weir_core::compat::Added;
use weir_core::{ExtentNumber, FlashClass, Policy, VolumeId};

use crate::types::usage::Caps;

/// What the controller records about a volume or a snapshot, apart from its owner, its extents and its checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeInfo {
    pub id: VolumeId,
    pub name: String,
    pub size_bytes: u64,
    pub policy: Policy,
    /// This is set if its blocks are not to be [compressed](Self::compresses).
    pub stays_uncompressed: Added<11, ()>,
    /// This is set unless its [class](Self::flash_class) is the usual one.
    pub flash: Added<11, FlashClass>,
    pub shared: bool,
    pub caps: Caps,
    /// A copy of its tenant's default caps, which the controller keeps up to date.
    pub default_caps: Added<10, Caps>,
    /// Room is kept for it to hold this much besides what snapshots keep. A snapshot's means nothing.
    pub reserved_bytes: Added<10, u64>,
    /// This rises with each change of any other field.
    pub revision: u64,
    /// Over TLS, only this tenant and operators can see and open it.
    pub tenant: Option<String>,
    /// A snapshot is named `VOLUME@NAME`, and is never written.
    pub is_snapshot: bool,
    pub keeping: Keeping,
    /// Its owner is to copy all that it does not keep, and then to call [`FinishFlatten`].
    pub is_flattening: bool,
    /// It has been deleted, and is only kept in case it is wanted back, or for its clones. Its owner must serve no client.
    pub is_deleted: bool,
    pub hydration: Added<11, Hydration>,
}

/// The mark of a volume that is used while a mover supplies the blocks of its source. Until that has ended, a hole stands for
/// the source's block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hydration {
    pub source_bytes: u64,
    /// No mover will come any more, so a hole gives an error.
    pub is_given_up: bool,
}

impl VolumeInfo {
    /// Whether a flush tries to compress its blocks.
    pub fn compresses(&self) -> bool {
        self.stays_uncompressed.get().is_none()
    }

    pub fn flash_class(&self) -> FlashClass {
        self.flash.get().copied().unwrap_or_default()
    }

    /// Returns the `flash` of its snapshots and their clones.
    pub fn flash_handed_down(&self) -> Added<11, FlashClass> {
        if self.flash_class().handed_down() == FlashClass::Auto { Added::default() } else { self.flash }
    }

    pub fn caps_in_force(&self) -> Caps {
        self.caps.or(self.default_caps.get().copied().unwrap_or_default())
    }

    /// Returns `volume 'NAME'` or `snapshot 'NAME'`, for messages.
    pub fn title(&self) -> String {
        format!("{} '{}'", if self.is_snapshot { "snapshot" } else { "volume" }, self.name)
    }
}

/// Which extents a version keeps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Keeping {
    /// The version keeps the extents with this number or a higher one. This rises only by the owner's own
    /// [`CommitCut`], and falls when an ancestor is deleted.
    pub from: ExtentNumber,
    /// Its parent keeps the extents from this number up to `from`. This serves only to measure a [`Holding`].
    pub parent_from: ExtentNumber,
}

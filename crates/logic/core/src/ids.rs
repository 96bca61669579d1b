//! The identifiers. None of them is ever reused.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! identifier {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

identifier! {
    /// A cell: a set of nodes with its own controllers and store.
    CellId(u16)
}
identifier! {
    /// Identifies a cell's metadata store. It is drawn at random when the store is first used, to tell it
    /// from an empty or foreign one.
    StoreId(u64)
}
identifier! {
    /// A node within its cell. Nodes are numbered from zero, without gaps.
    NodeId(u32)
}
identifier! {
    /// Identifies a node's set of disks. It is drawn at random when the node formats its first ones.
    DiskId(u64)
}
identifier! {
    /// One run of a node. It is drawn at random each time that the node starts.
    Incarnation(u64)
}
identifier! {
    /// One copy or stripe piece on one node. A rebuilt piece gets a new identifier.
    PieceId(u64)
}
identifier! {
    /// One run of one gateway, which holds a single lease for all its volumes in a cell.
    SessionId(u64)
}
identifier! {
    /// One ownership of a volume. It rises each time that the volume is given to an owner.
    Epoch(u64)
}
identifier! {
    /// One period of a controller's leadership. It rises each time that a controller becomes the active one.
    Term(u64)
}
identifier! {
    /// A number drawn at random for each term. A store that was rolled back repeats terms, but never their
    /// nonces.
    TermNonce(u64)
}
identifier! {
    /// Orders a volume's client connections by age, across gateways.
    FencingToken(u64)
}
identifier! {
    /// An extent within its volume. The log runs through its extents in rising order.
    ExtentNumber(u64)
}

impl ExtentNumber {
    /// Restoring a backup of the metadata skips this many of each volume's numbers, which is more than any log uses
    /// between two checkpoints.
    pub const SKIPPED_BY_RESTORE: u64 = 1 << 32;

    /// A cell numbers its cold extents from here on, with one counter for all its volumes. No log gets this far, and such a
    /// number still fits in a location.
    pub const FIRST_COLD: Self = Self(1 << 43);

    pub fn is_cold(self) -> bool {
        self >= Self::FIRST_COLD
    }

    /// Returns where a restored cell goes on numbering cold extents. Only the `random` number keeps two restores apart.
    pub fn after_restore(self, random: u32) -> Self {
        Self(self.0.saturating_add(Self::SKIPPED_BY_RESTORE + u64::from(random)))
    }

    /// Whether an extent of the log comes from a backup, given a number that was `next` after it was opened.
    pub fn precedes_restore(self, next: Self) -> bool {
        next.0.saturating_sub(self.0) >= Self::SKIPPED_BY_RESTORE
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VolumeId {
    pub cell: CellId,
    /// A cell never gives one twice. Those above `u32::MAX` need version 12, and the others are stored as they always were.
    #[serde(with = "crate::compat::widened")]
    pub serial: u64,
}

impl VolumeId {
    /// No volume is given this identifier.
    pub const NOBODY: Self = Self { cell: CellId(u16::MAX), serial: u32::MAX as u64 };

    /// Returns what a slot's tag has of it. That only checks a slot that has been found by other means, so volumes may share it.
    #[inline]
    pub fn in_tag(self) -> [u8; 4] {
        (self.serial as u32).to_le_bytes()
    }
}

impl fmt::Display for VolumeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.cell, self.serial)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ExtentId {
    pub volume: VolumeId,
    pub number: ExtentNumber,
}

impl fmt::Display for ExtentId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.volume, self.number)
    }
}

/// How far a cell's metadata had come. Whoever has seen a metadata version refuses a store that is behind it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MetadataVersion {
    pub store: StoreId,
    /// The number of batches committed.
    pub revision: u64,
    /// The term that committed the last of them.
    pub term_nonce: TermNonce,
}

impl MetadataVersion {
    /// Whether this is the same store as `seen`, and no older.
    ///
    /// A store that was rolled back passes once it has committed enough. Only a controller can tell, from
    /// the terms that its store records, so it asks `Leadership::follows` instead.
    pub fn follows(self, seen: MetadataVersion) -> bool {
        self.store == seen.store && self.revision >= seen.revision
    }
}

/// The last time that a store was restored from a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restoration {
    /// How far the store had come when the backup was taken.
    pub backup: MetadataVersion,
    /// Where the restored store began. No two restores share its nonce, even if they are of the same backup.
    pub first: MetadataVersion,
}

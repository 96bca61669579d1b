//! The messages about a node's disks: their state, and an operator's commands for them.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use weir_core::compat::Added;
use weir_core::{DiskId, PieceId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Tier {
    Slow,
    Flash,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DiskState {
    Active,
    /// The disk is given nothing new, and what it holds is being moved.
    Draining,
    /// The disk has failed, for the reason given.
    Failed(String),
    /// The node's other disks remember it, but it could not be opened.
    Missing,
}

/// The reason begins like this if a failed disk still serves what it holds.
pub const READ_ONLY: &str = "it can be read but not written";
/// This is the reason if a disk's path is no longer the node's, so that only a command which names it may use it.
pub const NOT_NAMED: &str = "the node's flags do not name its path";
/// In every release, a node's refusal to add a disk has these words if the disk has another node's label.
pub const OF_ANOTHER_NODE: &str = "belongs to another node";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErrorCounts {
    pub read: u64,
    /// Failed writes and syncs.
    pub write: u64,
    /// Reads that succeeded, but returned bytes that failed their checksum.
    pub checksum: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DiskReport {
    pub path: String,
    /// The identifier in the disk's label. A new disk at the same path has another. It is a secret, so status has 0.
    pub identity: u64,
    pub tier: Tier,
    pub state: DiskState,
    pub size_bytes: u64,
    /// The bytes that must be moved before the disk can be removed.
    pub used_bytes: u64,
    /// This is drawn at random when the node opens the disk, which is when its counters start from zero. It is
    /// of no meaning for a missing disk.
    pub opening: u64,
    /// In a heartbeat, these count from when the disk was opened. In status, they are all that the controllers have
    /// heard of.
    pub errors: ErrorCounts,
    pub read_bytes: u64,
    pub written_bytes: u64,
    /// The share of the last few seconds for which it had a request, from 0 to 1.
    pub busy_share: f32,
    /// The mean time at the device of its latest requests. An idle disk is read every few seconds.
    pub latency_seconds: Added<10, f32>,
}

/// The part of a heartbeat that is about disks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Disks {
    pub each: Vec<DiskReport>,
    /// Pieces on draining disks, as many as fit. The controller moves them.
    pub evacuating: Vec<PieceId>,
    /// The node has no flash in service, or no spindle.
    pub refuses_new_data: bool,
    /// This changes, within an incarnation, whenever pieces have gone or come back with a disk.
    pub inventory_version: u64,
    /// How many more pieces the node can list. It says so only while some spindle's table is fuller than its pages.
    pub free_entries: Added<9, u64>,
    /// The highest version that a controller has named to the node. An earlier release refuses its disks.
    pub cluster_version: Added<10, u8>,
    /// The node has started without its journal, and has not read it since.
    pub lacks_journal: Added<9, bool>,
    /// Only version 9 sets or reads this.
    pub mounts: Added<9, Mounts>,
    /// How often commands have changed the node's list of disks. This is empty while a change is not durable.
    pub list_changes: Added<10, u64>,
    /// The paths that no longer lead to the disks in service at them.
    pub astray: Added<9, Vec<String>>,
    /// The paths that lead to disks whose labels have another identity than the node, each with that identity.
    pub strangers: Added<10, BTreeMap<String, DiskId>>,
    pub copy_room: Added<11, CopyRoom>,
}

/// The most that one device of each tier can give to a recorder's copy of the metadata and its draft together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyRoom {
    pub flash_bytes: u64,
    pub spindle_bytes: u64,
}

/// The checksums of the two descriptions of a mount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mount {
    /// A new disk that is mounted in the same way has the same.
    pub place: u32,
    pub file_system: u32,
}

/// The mounts that a node's files lie on, by the files' paths.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Mounts {
    pub of_members: BTreeMap<String, Mount>,
    /// Each of these is at the path of a missing disk.
    pub of_blank_files: BTreeMap<String, Mount>,
}

/// A command from the controller to a node. Repeating one does no harm.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiskCommand {
    pub path: String,
    pub action: DiskAction,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskAction {
    /// Adds a disk, or takes a former one back with what it holds. It takes the place of a failed or missing disk with the same path.
    Add {
        tier: Tier,
        /// The size of the file, if one is to be created.
        file_bytes: Option<u64>,
        /// Whether to format the disk even if it holds something else.
        overwrite: bool,
    },
    Drain,
    /// Ends a drain.
    Resume,
    /// Removes a disk. This is refused unless the disk has been drained, has failed or is missing.
    Remove,
    /// Makes the disk answer every request with an I/O error, until it is replaced or the node restarts.
    InjectFailure,
}

impl DiskReport {
    /// A disk that the node's flags name and that is not one of its own is listed as failed, and with no size.
    pub fn is_member(&self) -> bool {
        self.size_bytes > 0
    }

    /// Whether the node lacks what it had on this disk.
    pub fn is_lacked(&self) -> bool {
        self.is_member() && self.state.is_lost()
    }
}

impl DiskState {
    /// Whether what was on the disk is out of reach.
    pub fn is_lost(&self) -> bool {
        matches!(self, Self::Failed(_) | Self::Missing)
    }

    pub fn is_not_named(&self) -> bool {
        matches!(self, Self::Failed(why) if why == NOT_NAMED)
    }

    pub fn name(&self) -> &'static str {
        match self {
            Self::Active => "active",
            Self::Draining => "draining",
            Self::Failed(_) => "failed",
            Self::Missing => "missing",
        }
    }
}

impl Tier {
    pub fn name(self) -> &'static str {
        match self {
            Self::Slow => "slow",
            Self::Flash => "flash",
        }
    }
}

impl ErrorCounts {
    pub fn by_kind(self) -> [(&'static str, u64); 3] {
        [("read", self.read), ("write", self.write), ("checksum", self.checksum)]
    }

    pub fn sum(self) -> u64 {
        self.read.saturating_add(self.write).saturating_add(self.checksum)
    }

    /// Counts come from other processes, so the arithmetic must not overflow whatever they say.
    pub fn combine(self, other: Self, with: fn(u64, u64) -> u64) -> Self {
        Self {
            read: with(self.read, other.read),
            write: with(self.write, other.write),
            checksum: with(self.checksum, other.checksum),
        }
    }
}

/// Formats the counts like "2 read, 46 checksum".
impl fmt::Display for ErrorCounts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seen = self.by_kind().into_iter().filter(|&(_, count)| count > 0);
        f.write_str(&seen.map(|(kind, count)| format!("{count} {kind}")).collect::<Vec<_>>().join(", "))
    }
}

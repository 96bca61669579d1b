//! What a node tells the controllers, and what it hears from them.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_core::compat::{Added, Software};
use weir_core::{DiskId, Incarnation, Labels, MetadataVersion, PieceId, Restoration};

use super::Settings;
use crate::types::disk::Disks;
use crate::types::{Counters, NodeLoad};

/// A node sends this to every controller, active or not, once in each [`HEARTBEAT_INTERVAL`](super::HEARTBEAT_INTERVAL), and never through a
/// relay. From it the controllers learn which of them the nodes can reach.
///
/// One with a payload does not count. It only tries whether replies come back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    pub name: String,
}

impl Hello {
    pub const TRIAL: &[u8] = &[0];
}

/// A node sends this to the active controller once in each [`HEARTBEAT_INTERVAL`](super::HEARTBEAT_INTERVAL). The first one registers the node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub profile: NodeProfile,
    pub disk: DiskId,
    pub incarnation: Incarnation,
    /// The newest metadata version that the node has recorded, or `None` on a fresh disk.
    pub seen: Option<MetadataVersion>,
    /// The metadata versions that have come with calls, and that no controller has confirmed yet.
    pub relayed: Vec<MetadataVersion>,
    /// The version in the last reply, if that was provisional. It shows that this heartbeat was sent after that reply.
    pub echo: Added<9, MetadataVersion>,
    /// How long ago a controller first answered this incarnation.
    pub answered_for: Duration,
    /// The totals since this incarnation started.
    pub counters: Counters,
    pub load: NodeLoad,
    /// The pieces that are known to be damaged, as many as fit. Each is listed until it is deleted.
    pub damaged: Vec<PieceId>,
    /// This says why the node can store nothing, if so: a sync has failed, or the real disk is full.
    pub trouble: Option<String>,
    pub disks: Disks,
    pub cached_pieces: Added<11, CachedPieces>,
}

/// How many slots of each piece are in a node's cache. Its heartbeats go through all such pieces, again and again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CachedPieces {
    /// These are all the pieces from this one on, which is zero at the start of a round.
    pub from: PieceId,
    /// Where the next heartbeat goes on, unless the round ends here.
    pub until: Option<PieceId>,
    pub slots: Vec<(PieceId, u32)>,
    /// Those among them that may have slots which are kept from eviction.
    pub kept: Vec<PieceId>,
}

impl CachedPieces {
    pub const MAX_PIECES: usize = 256;
}

/// What a node says about itself: its name, where it is, and how large it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeProfile {
    pub software: Software,
    pub name: String,
    pub address: String,
    pub labels: Labels,
    /// The capacity of the slow tier.
    pub capacity_bytes: u64,
    /// The part of the capacity that pieces may fill.
    pub usable_bytes: u64,
    pub flash_bytes: u64,
    pub spindles: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeartbeatReply {
    pub metadata_version: MetadataVersion,
    pub settings: Settings,
    /// This incarnation's inventory has been compared with the store, so it may now say what it lacks.
    pub reconciled: bool,
    /// The store has not been validated, and may be the wrong one. The node keeps nothing of this reply, but sends its
    /// version back as the next heartbeat's [`echo`](Heartbeat::echo).
    pub is_provisional: Added<9, ()>,
    /// Only version 9 uses this.
    pub restoration: Added<9, Restoration>,
    /// Only version 9 sets or reads this.
    pub confirms_blank_files: Added<9, ()>,
    /// Pieces that it has said it [keeps](CachedPieces::kept), and that no volume which is always on flash can read.
    pub released: Added<11, Vec<PieceId>>,
}

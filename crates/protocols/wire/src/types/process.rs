//! What is said about a process: its role, a node's state and load, and where a gateway serves NVMe/TCP.

use serde::{Deserialize, Serialize, Serializer};
use weir_core::compat::{Added, Gate};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ProcessRole {
    Controller,
    Directory,
    Node,
    Gateway,
    Mover(Gate<12>),
    Api(Gate<12>),
    Etcd(Gate<12>),
}

impl ProcessRole {
    pub fn name(self) -> &'static str {
        match self {
            Self::Controller => "controller",
            Self::Directory => "directory",
            Self::Node => "node",
            Self::Gateway => "gateway",
            Self::Mover(_) => "mover",
            Self::Api(_) => "api",
            Self::Etcd(_) => "etcd",
        }
    }

    /// In JSON a role is its name, also if it has a gate.
    pub fn serialize_by_name<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.serialize_str(self.name()) } else { self.serialize(to) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    Up,
    Suspect,
    Lost,
}

/// A node's load over the last few seconds. Shares are from 0 to 1.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct NodeLoad {
    pub reads_per_second: f32,
    pub flash_hit_ratio: f32,
    pub promoted_bytes_per_second: f32,
    pub flash_busy_share: f32,
    pub spindle_busy_share: f32,
    /// Promoted data on flash now.
    pub cached_bytes: u64,
    /// Data in the journal that has not reached the slow tier.
    pub undestaged_bytes: u64,
    /// How many times a day all of the node's flash would be written at the present rate.
    pub flash_writes_per_day: Added<10, f32>,
    /// The share of the journal that is in use. Logs are flushed as it rises.
    #[serde(default)]
    pub journal_fill: Added<11, f32>,
    /// How much log the journal can keep. It is 0 if no flush could come before the log has been destaged.
    #[serde(default)]
    pub journal_room_bytes: Added<11, u64>,
    /// These add up to the `spindle_busy_share`.
    #[serde(default)]
    pub spindle_shares: Added<11, ByCause<f32>>,
}

/// A figure for each thing that keeps spindles busy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ByCause<T> {
    /// Clients' reads that flash could not serve, and the node's own tables.
    pub clients: T,
    pub destaging: T,
    pub repair: T,
    pub warming: T,
    /// Flushes, merges and moves of pieces.
    pub rewriting: T,
    pub scrub: T,
}

impl<T: Copy> ByCause<T> {
    pub fn by_name(self) -> [(&'static str, T); 6] {
        let Self { clients, destaging, repair, warming, rewriting, scrub } = self;
        [
            ("clients", clients),
            ("destaging", destaging),
            ("repair", repair),
            ("warming", warming),
            ("rewriting", rewriting),
            ("scrub", scrub),
        ]
    }

    pub fn combined<U, V>(self, other: ByCause<U>, combine: impl Fn(T, U) -> V) -> ByCause<V> {
        ByCause {
            clients: combine(self.clients, other.clients),
            destaging: combine(self.destaging, other.destaging),
            repair: combine(self.repair, other.repair),
            warming: combine(self.warming, other.warming),
            rewriting: combine(self.rewriting, other.rewriting),
            scrub: combine(self.scrub, other.scrub),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Portal {
    /// Its next renewal will say.
    #[default]
    Unreported,
    Off,
    At {
        address: String,
        /// The gateway trusts no network, so it serves only attachments that have a key.
        needs_tls: bool,
    },
}

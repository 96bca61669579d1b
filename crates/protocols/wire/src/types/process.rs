//! What is said about a process: its role, a node's state and load, and where a gateway serves NVMe/TCP.

use serde::{Deserialize, Serialize};
use weir_core::compat::Added;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ProcessRole {
    Controller,
    Directory,
    Node,
    Gateway,
}

impl ProcessRole {
    pub fn name(self) -> &'static str {
        match self {
            Self::Controller => "controller",
            Self::Directory => "directory",
            Self::Node => "node",
            Self::Gateway => "gateway",
        }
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

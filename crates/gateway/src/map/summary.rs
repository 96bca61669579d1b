//! The top of a checkpoint.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use weir_core::ExtentNumber;

use super::{Location, Malformed};

/// How many bytes of each extent the map refers to, as blocks or as its own pages.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage(BTreeMap<ExtentNumber, u64>);

impl Usage {
    pub fn live_bytes(&self, extent: ExtentNumber) -> u64 {
        self.0.get(&extent).copied().unwrap_or(0)
    }

    pub(super) fn gain(&mut self, location: Location, bytes: u32) {
        let live = self.0.entry(location.extent()).or_default();
        *live = live.saturating_add(bytes.into());
    }

    pub(super) fn lose(&mut self, location: Location, bytes: u32) {
        match self.0.get_mut(&location.extent()) {
            Some(live) if *live > bytes.into() => *live -= u64::from(bytes),
            _ => drop(self.0.remove(&location.extent())),
        }
    }
}

/// The part of the map that is always in memory. It is stored whole, in slots of the log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// Where each index page is: one entry for each 256 MiB that holds anything.
    pub(super) directory: BTreeMap<u64, Location>,
    pub usage: Usage,
    pub stored_blocks: u64,
}

impl Summary {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("plain data")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        postcard::from_bytes(bytes).map_err(|_| Malformed)
    }
}

/// What the controller keeps for a volume. The variant is the version of all the formats that it leads to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Root {
    V1 {
        /// The map holds the effect of every record before this.
        replay_from: Location,
        /// The slots of the summary, in order. They lie after `replay_from`, which keeps them from deletion.
        summary: Vec<Location>,
    },
}

impl Root {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("plain data")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        if bytes.is_empty() {
            return Ok(Root::V1 { replay_from: Location::ORIGIN, summary: Vec::new() });
        }
        postcard::from_bytes(bytes).map_err(|_| Malformed)
    }
}

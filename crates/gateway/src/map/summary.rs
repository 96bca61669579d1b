//! The top of a checkpoint.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use weir_core::ExtentNumber;

use super::{Location, Malformed};

/// How many bytes of each extent the map refers to, as blocks or as its own pages.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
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
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Summary {
    /// Where each index page is: one entry for each 256 MiB that holds anything.
    pub(super) directory: BTreeMap<u64, Location>,
    pub usage: Usage,
    /// A deferred block is counted once it is merged.
    pub stored_blocks: u64,
    /// Newer than what their leaves say.
    pub(super) deferred: BTreeMap<u64, Location>,
}

impl Summary {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("plain data")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let ((directory, usage, stored_blocks), rest): ((Vec<_>, Vec<_>, u64), _) =
            postcard::take_from_bytes(bytes).map_err(|_| Malformed)?;
        // The first version ends here, but for the zeros that fill its slot.
        let deferred: Vec<_> =
            if rest.is_empty() { Vec::new() } else { postcard::from_bytes(rest).map_err(|_| Malformed)? };
        // Trees that are built in one go take half the memory of those that grow in order.
        let (directory, deferred) = (BTreeMap::from_iter(directory), BTreeMap::from_iter(deferred));
        Ok(Self { directory, usage: Usage(BTreeMap::from_iter(usage)), stored_blocks, deferred })
    }
}

/// What the controller keeps for a volume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Root {
    /// The map holds the effect of every record before this.
    pub replay_from: Location,
    /// The slots of the summary, in order. They lie after `replay_from`, which keeps them from deletion.
    pub summary: Vec<Location>,
}

/// Of a root, and of all the formats that it leads to.
#[derive(Serialize, Deserialize)]
enum Version {
    First,
    WithDeferredBlocks,
}

impl Root {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(Version::WithDeferredBlocks, self)).expect("plain data")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        if bytes.is_empty() {
            return Ok(Root { replay_from: Location::ORIGIN, summary: Vec::new() });
        }
        postcard::from_bytes(bytes).map(|(_, root): (Version, Root)| root).map_err(|_| Malformed)
    }
}

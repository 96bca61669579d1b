//! The top of a checkpoint: the summary, which is stored in the log. The [root](super::Root) says where.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize, Serializer};
use weir_core::ExtentNumber;
use weir_core::compat::{self, Added};
use weir_core::slot::BLOCK_BYTES;
use weir_wire::control::versions::Holding;
use weir_wire::types::Keeping;

use super::lost_pages::MapLosses;
use super::numbers::Numbers;
use super::page::FANOUT;
use super::usage::{Folds, Usage};
use super::{BrokenInvariant, Location, Malformed, PartialBlocks};

/// Where each index page is: one entry for each 256 MiB that holds anything.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Directory(Numbers);

impl Directory {
    pub fn get(&self, index: u64) -> Option<Location> {
        Location::from_bits(self.0.get(index))
    }

    pub fn pages(&self) -> impl Iterator<Item = (u64, Location)> {
        let Directory(Numbers(table)) = self;
        table.rows().map(|row| (row.get(0), Location::from_bits(row.get(1)).expect("checked when decoded")))
    }

    pub fn set(&mut self, index: u64, location: Option<Location>) {
        self.0.set(index, location.map_or(0, Location::to_bits));
    }
}

/// The part of the map that is always in memory. It is stored whole, in slots of the log.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Summary {
    pub(super) directory: Directory,
    pub usage: Usage,
    /// A deferred block is counted once it is merged.
    pub stored_blocks: u64,
    /// These locations are newer than what their leaves say.
    pub(super) deferred: BTreeMap<u64, Location>,
    pub(super) partial: PartialBlocks,
    /// The first block and the end of each trim that its leaf does not show yet. Each lies within one leaf.
    pub(super) deferred_trims: Added<9, BTreeSet<(u64, u64)>>,
    /// The map has this for as long as any of its entries may be [lost](Location::lost).
    pub(super) losses: Added<10, MapLosses>,
}

impl Serialize for Summary {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self {
            directory,
            usage: Usage { rows, folds },
            stored_blocks,
            deferred,
            partial,
            deferred_trims,
            losses,
        } = self;
        (directory, rows, stored_blocks, deferred, partial, deferred_trims, losses, folds)
            .serialize(serializer)
    }
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename = "Usage")]
struct StoredRows(Numbers);

/// A [`Summary`] as it is decoded, before it has been checked.
#[derive(Serialize, Deserialize)]
pub(super) struct StoredSummary<'a> {
    directory: Directory,
    usage: StoredRows,
    stored_blocks: u64,
    deferred: Vec<(u64, Location)>,
    #[serde(borrow)]
    partial: Vec<(u64, &'a [u8])>,
    deferred_trims: Added<9, Vec<(u64, u64)>>,
    losses: Added<10, MapLosses>,
    folds: Folds,
}

impl Summary {
    pub fn encode(&self) -> Vec<u8> {
        compat::encode(self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let StoredSummary {
            directory,
            usage,
            stored_blocks,
            deferred,
            partial,
            deferred_trims,
            losses,
            folds,
        } = compat::decode(bytes).map_err(|_| Malformed)?;
        // An entry that is not a location would otherwise read as 256 MiB of zeros.
        let Directory(Numbers(indexes)) = &directory;
        if indexes.rows().any(|row| Location::from_bits(row.get(1)).is_none()) {
            return Err(Malformed);
        }
        let is_in_one_leaf = |&(first, end): &(u64, u64)| first < end && first / FANOUT == (end - 1) / FANOUT;
        if !deferred_trims.get().into_iter().flatten().all(is_in_one_leaf) {
            return Err(Malformed);
        }
        // A tree that is built in one go takes half the memory of one that grows in order.
        Ok(Self {
            directory,
            usage: Usage::restore(usage.0, folds)?,
            stored_blocks,
            deferred: BTreeMap::from_iter(deferred),
            partial: PartialBlocks::restore(partial)?,
            deferred_trims: deferred_trims.map(BTreeSet::from_iter),
            losses,
        })
    }

    /// Checks that the extents have at least as many live bytes between them as there are in the blocks.
    pub(super) fn check_totals(&self) -> Result<(), BrokenInvariant> {
        let Numbers(usage) = &self.usage.rows;
        let live_bytes: u128 = usage.rows().map(|row| u128::from(row.get(1))).sum();
        let blocks = u128::from(self.stored_blocks) + self.deferred.len() as u128;
        match live_bytes {
            _ if live_bytes > u64::MAX.into() => Err(BrokenInvariant::Overflow),
            _ if live_bytes < blocks * BLOCK_BYTES as u128 => Err(BrokenInvariant::BlocksUndercounted),
            _ => Ok(()),
        }
    }

    /// Whether the counts may include what a lost page referred to.
    pub fn is_overcounted(&self) -> bool {
        self.losses.get().is_some_and(|losses| losses.is_overcounted)
    }

    pub fn stored_bytes(&self) -> u64 {
        self.stored_blocks * BLOCK_BYTES as u64
    }

    /// Returns the size of the stored pages.
    pub fn page_bytes(&self) -> u64 {
        let blocks = self.stored_blocks + self.deferred.len() as u64;
        self.holding(Keeping::default()).kept_bytes.saturating_sub(blocks * BLOCK_BYTES as u64)
    }

    pub fn holding(&self, keeping: Keeping) -> Holding {
        let Numbers(usage) = &self.usage.rows;
        let holding =
            Holding::measure(keeping, usage.rows().map(|row| (ExtentNumber(row.get(0)), row.get(1))));
        Holding { has_lost_blocks: self.losses.clone().map(drop), ..holding }
    }

    /// Returns a size that its encoding is very unlikely to exceed, after so many `more` blocks have been written.
    pub(super) fn expected_bytes(&self, more: u64) -> u64 {
        const PAIR_BYTES: u64 = 14;
        let (Directory(Numbers(directory)), Numbers(usage)) = (&self.directory, &self.usage.rows);
        let trims = self.deferred_trims.get().map_or(0, BTreeSet::len);
        let lost_pages = self.losses.get().map_or(0, |losses| losses.pages.len());
        let pairs = (directory.len()
            + usage.len()
            + self.usage.folds().len()
            + self.deferred.len()
            + trims
            + lost_pages) as u64
            + more;
        pairs * PAIR_BYTES + self.partial.memory_bytes()
    }

    /// Returns the memory that is taken by the parts that grow with the volume.
    pub fn memory_bytes(&self) -> usize {
        let (Directory(Numbers(directory)), Numbers(usage)) = (&self.directory, &self.usage.rows);
        directory.memory_bytes() + usage.memory_bytes()
    }
}

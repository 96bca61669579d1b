//! A table names every pack that a backup needs, so no backup depends on another.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use weir_commands::identities::SnapshotIdentity;
use weir_commands::shipments::Place;

use super::path_of_pack;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    /// The name of the backup that has written it.
    pub backup: String,
    /// The snapshot that it describes. In a pin that is the base.
    pub identity: SnapshotIdentity,
    /// This is one more than the base's.
    pub generation: u64,
    /// It describes the sections below this one.
    pub end: u64,
    /// A section that is not listed is all zeros, and so is a block that is in none of its section's layers.
    pub sections: BTreeMap<u64, Vec<Layer>>,
}

/// One pack of a section.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layer {
    /// The backup that has written it.
    pub creator: SnapshotIdentity,
    /// This is random, so two movers never write one path.
    pub serial: u64,
    pub bytes: u32,
    pub index_bytes: u32,
    /// How many blocks it has, those of zeros too.
    pub blocks: u16,
}

impl Table {
    pub(super) fn layers_of(&self, section: u64) -> &[Layer] {
        self.sections.get(&section).map_or(&[], Vec::as_slice)
    }

    pub(super) fn packs(&self, place: Place) -> impl Iterator<Item = String> {
        self.sections
            .iter()
            .flat_map(move |(&section, layers)| layers.iter().map(move |it| path_of_pack(place, section, it)))
    }
}

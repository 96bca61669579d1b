//! Which metadata store each cell has. Its addresses and its number prove nothing, since another cluster may have the same.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use weir_core::compat::{self, Gate};
use weir_core::{CellId, StoreId};

use super::VolumeIndex;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CellStore {
    pub gate: Gate<9>,
    pub store: StoreId,
}

impl VolumeIndex {
    pub fn store_of(&self, cell: CellId) -> Option<CellStore> {
        self.cell_stores.get(&cell).copied()
    }

    pub fn has_names_in(&self, cell: CellId) -> bool {
        self.entries.values().any(|entry| entry.cell == cell)
    }

    pub fn stores(&self) -> BTreeMap<CellId, StoreId> {
        self.cell_stores.iter().map(|(&cell, known)| (cell, known.store)).collect()
    }

    pub fn set_store(&mut self, cell: CellId, store: CellStore) {
        self.cell_stores.insert(cell, store);
        self.changes.push((format!("s/{cell}"), Some(compat::encode(&store))));
    }
}

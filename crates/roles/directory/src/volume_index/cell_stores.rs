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

    pub fn stores(&self) -> BTreeMap<CellId, StoreId> {
        self.cell_stores.iter().map(|(&cell, known)| (cell, known.store)).collect()
    }

    pub fn set_store(&mut self, cell: CellId, cells: usize, store: CellStore) {
        self.cell_stores.insert(cell, store);
        self.unsaved_stores.insert(cell);
        self.save_stores(cells);
    }

    pub fn is_store_saved(&self, cell: CellId) -> bool {
        !self.unsaved_stores.contains(&cell)
    }

    /// Records the stores once all `cells` have version 9. Until then, a process that cannot read them may be standing by.
    pub fn save_stores(&mut self, cells: usize) {
        if (0..cells).all(|cell| self.has_switched_on(CellId(cell as u16), 9)) {
            for cell in std::mem::take(&mut self.unsaved_stores) {
                self.changes.push((format!("s/{cell}"), Some(compat::encode(&self.cell_stores[&cell]))));
            }
        }
    }
}

//! Lets a term trust its store although one cell is silent.
//!
//! Before a cell is changed, another one records the store's version. So if the store lacks a change in the silent cell,
//! one of the others exposes it. A cell gives up that evidence once the directory has acted on it, so the store records
//! whether it is complete: not from then on, until some term has heard every cell.

use serde::{Deserialize, Serialize};
use weir_core::CellId;
use weir_core::compat::{self, Gate};

use super::VolumeIndex;

/// With fewer, no volume could be created while a cell is down.
pub const MIN_CELLS_FOR_COSIGNERS: usize = 3;
const KEY: &str = "complete/names";

/// Says that the records had all names and quotas of so many cells, and that no cell has cast doubt on them since.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Complete {
    gate: Gate<9>,
    cells: u16,
}

impl VolumeIndex {
    /// Whether every change in a cluster of so many `cells` needs a cosigner.
    pub fn needs_cosigner(&self, cells: usize) -> bool {
        cells >= MIN_CELLS_FOR_COSIGNERS
            && (0..cells).all(|cell| self.listed_cells.contains_key(&CellId(cell as u16)))
    }

    /// Whether the records have every name and quota, by the word of all cells but one. A restored cell has lost its evidence.
    pub fn is_vouched_for(&self, cells: usize) -> bool {
        let is_cosigner = |cell: &&CellId| self.unsettled.get(cell).is_some_and(|it| !it.is_restored);
        self.is_complete(cells) && self.heard.iter().filter(is_cosigner).count() + 1 >= cells
    }

    fn is_complete(&self, cells: usize) -> bool {
        self.complete.is_some_and(|complete| usize::from(complete.cells) == cells)
    }

    /// Call this after each volume list. The records do not hold the second bearer of a name.
    pub fn update_completeness(&mut self, cells: usize) {
        let has_rivals = self.rivals.values().any(|names| !names.is_empty());
        if has_rivals || !self.needs_cosigner(cells) {
            self.doubt_completeness();
        } else if self.heard.len() == cells && !self.is_complete(cells) {
            let complete = self.complete.insert(Complete { gate: Gate::ALWAYS, cells: cells as u16 });
            self.changes.push((KEY.into(), Some(compat::encode(complete))));
        }
    }

    pub fn doubt_completeness(&mut self) {
        self.changes.extend(self.complete.take().map(|_| (KEY.into(), None)));
    }
}

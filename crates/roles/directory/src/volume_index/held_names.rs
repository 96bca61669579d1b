//! The names that the cells hold, since they were freed under a client. No other cell may be given one either.
//!
//! A name is free only once a list has found its cell without it, and that list says whether it is held.

use weir_commands::directory::VolumeList;
use weir_core::compat::{self, Gate};
use weir_core::{CellId, VolumeId};
use weir_wire::AdminError;
use weir_wire::types::uses::HeldNames;

use super::VolumeIndex;

#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct HeldInCell {
    gate: Gate<11>,
    names: HeldNames,
}

impl VolumeIndex {
    pub fn take_in_held_names(&mut self, cell: CellId, list: &VolumeList) {
        let names = list.held.get().filter(|names| !names.0.is_empty()).cloned();
        let held =
            Gate::open(list.cluster_version).ok().zip(names).map(|(gate, names)| HeldInCell { gate, names });
        if self.held.get(&cell) != held.as_ref() {
            self.changes.push((format!("h/{cell}"), held.as_ref().map(compat::encode)));
            self.apply_held_names(cell, held);
        }
    }

    pub(super) fn apply_held_names(&mut self, cell: CellId, held: Option<HeldInCell>) {
        self.held.remove(&cell);
        self.held.extend(held.map(|held| (cell, held)));
    }

    /// Fails if one of the names is held, other than for the volume that is `returning`.
    pub fn check_not_held(&self, names: &[String], returning: Option<VolumeId>) -> Result<(), AdminError> {
        self.held.values().try_for_each(|held| held.names.check_free(names, returning))
    }
}

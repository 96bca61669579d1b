//! Names that two cells have.
//!
//! A cell that has been restored may bring back a name that has gone to another cell since. The other volume is the newer
//! one and keeps the name, and the restored one is renamed. In any other case nobody can tell which volume is meant, so
//! neither is served until an operator has renamed or deleted one.

use std::collections::{BTreeMap, BTreeSet};

use weir_core::CellId;
use weir_core::compat::Added;
use weir_wire::directory::{ChangeVolumes, Unsettled, VolumeList};
use weir_wire::names::RenameVolume;
use weir_wire::seen::Seen;

use super::{Entry, Stage, VolumeIndex};

/// This much of a name leaves room for a suffix.
const MAX_STEM_CHARS: usize = 100;

impl VolumeIndex {
    /// Adds to the changes that [`Self::reconcile`] has just returned. The cluster has so many `cells`.
    pub fn settle_names(
        &mut self,
        cell: CellId,
        cells: usize,
        list: &VolumeList,
        changes: &mut ChangeVolumes,
    ) {
        let Some(recorded) = list.unsettled.get() else {
            self.unsettled.remove(&cell);
            return;
        };
        self.unsettled.insert(cell, recorded.clone());
        let Some(due) = self.unsettled_due(cell, cells) else { return };
        if recorded.is_restored && !due.is_restored {
            let leaving = self.leaving_names();
            for from in due.shared.iter().filter(|&name| !leaving.contains(&(cell, name.clone()))) {
                changes.rename.push(self.rename_restored(cell, from, list.permit.0.into()));
            }
        }
        changes.unsettled = Added::if_switched_on(list.cluster_version, due);
    }

    /// Returns what the cell should have on record, if it has something else.
    pub fn unsettled_due(&self, cell: CellId, cells: usize) -> Option<Unsettled> {
        let recorded = self.unsettled.get(&cell).filter(|_| self.heard.contains(&cell))?;
        let mut due = Unsettled {
            is_restored: false,
            shared: self.names_shared_by(cell),
            cells_compared: cells as u16,
        };
        // A cell that has not been heard may have any name.
        if self.heard.len() < cells {
            (due.is_restored, due.cells_compared) = (recorded.is_restored, recorded.cells_compared);
            due.shared.extend(recorded.shared.iter().cloned());
        }
        (due != *recorded).then_some(due)
    }

    /// Leaves out the names that all other cells are about to give up, unless this one is too.
    fn names_shared_by(&self, cell: CellId) -> BTreeSet<String> {
        let mut holders = BTreeMap::<&String, BTreeSet<CellId>>::new();
        for (&rival, names) in &self.rivals {
            for name in names.keys() {
                let cells = [rival].into_iter().chain(self.cell_of(name));
                holders.entry(name).or_default().extend(cells.filter(|cell| self.heard.contains(cell)));
            }
        }
        let leaving = if holders.is_empty() { BTreeSet::new() } else { self.leaving_names() };
        let yields = |cell, name: &String| {
            self.unsettled.get(&cell).is_some_and(|it| it.is_restored)
                || leaving.contains(&(cell, name.clone()))
        };
        holders.retain(|name, cells| {
            cells.remove(&cell) && cells.iter().any(|&other| yields(cell, name) || !yields(other, name))
        });
        holders.into_keys().cloned().collect()
    }

    /// Returns the old names of the volumes that are being renamed.
    fn leaving_names(&self) -> BTreeSet<(CellId, String)> {
        let old_name = |entry: &Entry| match &entry.stage {
            Stage::Renaming { from } => Some((entry.cell, from.clone())),
            _ => None,
        };
        self.entries.values().filter_map(old_name).collect()
    }

    fn rename_restored(&mut self, cell: CellId, from: &str, request: u64) -> RenameVolume {
        let stem: String = from.chars().take(MAX_STEM_CHARS).collect();
        let mut names = (1u64..).map(|nth| format!("{stem}.restored-{nth}"));
        let to = names.find(|name| !self.entries.contains_key(name)).expect("some name is free");
        tracing::warn!(from, to, %cell, "a restored volume is renamed, since another cell has its name");
        let stage = Stage::Renaming { from: from.into() };
        self.set(&to, Some(Entry { cell, request: Some(request), stage }));
        RenameVolume { request, from: from.into(), to, seen: Seen::default() }
    }
}

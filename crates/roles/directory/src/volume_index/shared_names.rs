//! Names that two cells have.
//!
//! A cell that has been restored may bring back a name that has gone to another cell since. The other volume is the newer
//! one and keeps the name, and the restored one is renamed. If both are restored, or in any other case, nobody can tell which volume is meant, so
//! neither is served until an operator has renamed or deleted one.

use std::collections::{BTreeMap, BTreeSet};

use weir_commands::directory::{ChangeVolumes, Unsettled, VolumeList};
use weir_commands::moves::Stage as MoveStage;
use weir_commands::names::RenameVolume;
use weir_commands::seen::Seen;
use weir_commands::snapshots::volume_name_of;
use weir_core::CellId;
use weir_core::compat::Added;
use weir_wire::{AdminError, refusal};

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
            let holders = self.holders();
            let has_moved_on = |name: &&String| {
                let is_firm = |&other: &CellId| !self.is_restored(other) && !self.is_disputed(other, name);
                holders[*name].iter().any(is_firm) && !leaving.contains(&(cell, (*name).clone()))
            };
            for from in Vec::from_iter(due.shared.iter().filter(has_moved_on)) {
                changes.rename.push(self.rename_restored(cell, from, list.permit.0));
            }
        }
        changes.unsettled = Added::always(due);
    }

    /// Returns what the cell should have on record, if it has something else.
    pub fn unsettled_due(&self, cell: CellId, cells: usize) -> Option<Unsettled> {
        let recorded = self.unsettled.get(&cell).filter(|_| self.heard.contains(&cell))?;
        // A move may yet give a name to one of its cells, and take it from the other.
        let is_in_move = || self.arrivals().any(|(to, it)| to == cell || it.from == cell);
        let mut due = Unsettled {
            is_restored: recorded.is_restored && is_in_move(),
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

    /// Whether the cell's last list has shown why it keeps asking for another.
    pub fn is_known_to_be_unchecked(&self, cell: CellId) -> bool {
        self.unsettled.get(&cell).is_some_and(|it| it.is_restored || it.cells_compared == 0)
    }

    /// A volume that has arrived in another cell is recorded in the old one until that has deleted it.
    pub fn cell_that_serves(&self, name: &str) -> Option<CellId> {
        let (recorded, name) = (self.cell_of(name)?, volume_name_of(name));
        let has_it = |to: &CellId| !self.is_restored(*to) && self.listings[to].names.contains_key(name);
        let arrived = self
            .arrivals()
            .filter(|(_, it)| it.from == recorded && it.name == name && it.stage == MoveStage::Arrived);
        Some(arrived.map(|(to, _)| to).find(has_it).unwrap_or(recorded))
    }

    /// A deletion or a rename that was recorded for the old cell would find the name gone there, and never reach the volume.
    pub(super) fn check_is_not_changing_cells(&self, name: &str) -> Result<(), AdminError> {
        let is_near_its_end = |stage| matches!(stage, MoveStage::Whole(_) | MoveStage::Arrived);
        let mut own =
            self.arrivals().filter(|(_, it)| it.name == name && self.cell_of(name) == Some(it.from));
        own.find(|(_, it)| is_near_its_end(it.stage)).map_or(Ok(()), |(to, _)| {
            Err(refusal!(Busy, "volume '{name}' is just changing to cell {to}").volume(name))
        })
    }

    /// Whether nothing has been recorded for the name that the cell has yet to carry out.
    pub fn is_at_rest_in(&self, cell: CellId, name: &str) -> bool {
        self.entries.get(name).is_some_and(|it| it.cell == cell && it.stage == Stage::There)
            && self.check_not_being_renamed(&[name.into()]).is_ok()
    }

    fn is_restored(&self, cell: CellId) -> bool {
        self.unsettled.get(&cell).is_some_and(|it| it.is_restored)
    }

    /// Whether the cell has on record that the name is shared. Of two restored cells, the one that is settled first has
    /// only this to show that it has no better right to the name.
    fn is_disputed(&self, cell: CellId, name: &str) -> bool {
        self.unsettled.get(&cell).is_some_and(|it| it.shared.contains(name))
    }

    /// Returns the names that may be in several cells, each with those of its cells that have been heard.
    fn holders(&self) -> BTreeMap<&String, BTreeSet<CellId>> {
        let mut holders = BTreeMap::<&String, BTreeSet<CellId>>::new();
        for (&rival, names) in &self.rivals {
            for name in names.keys() {
                let cells = [rival].into_iter().chain(self.cell_of(name));
                holders.entry(name).or_default().extend(cells.filter(|cell| self.heard.contains(cell)));
            }
        }
        holders
    }

    /// Leaves out the names that all other cells are about to give up, unless this one is too.
    fn names_shared_by(&self, cell: CellId) -> BTreeSet<String> {
        let mut holders = self.holders();
        let leaving = if holders.is_empty() { BTreeSet::new() } else { self.leaving_names() };
        holders.retain(|&name, cells| {
            let is_leaving = |cell| leaving.contains(&(cell, name.clone()));
            let may_keep = !self.is_restored(cell) && !is_leaving(cell);
            let yields =
                |other| is_leaving(other) || self.is_restored(other) && !self.is_disputed(cell, name);
            cells.remove(&cell) && cells.iter().any(|&other| !(may_keep && yields(other)))
        });
        holders.into_keys().cloned().collect()
    }

    /// Returns the old names of the volumes that are being renamed, or have arrived in another cell.
    fn leaving_names(&self) -> BTreeSet<(CellId, String)> {
        let old_name = |entry: &Entry| match &entry.stage {
            Stage::Renaming { from } => Some((entry.cell, from.clone())),
            _ => None,
        };
        let arrived =
            self.arrivals().filter(|(to, it)| it.stage == MoveStage::Arrived && !self.is_restored(*to));
        let moved = arrived.map(|(_, it)| (it.from, it.name.clone()));
        self.entries.values().filter_map(old_name).chain(moved).collect()
    }

    fn rename_restored(&mut self, cell: CellId, from: &str, request: u64) -> RenameVolume {
        let stem: String = from.chars().take(MAX_STEM_CHARS).collect();
        let mut names = (1u64..).map(|nth| format!("{stem}.restored-{nth}"));
        let to = names.find(|name| !self.entries.contains_key(name)).expect("some name is free");
        tracing::warn!(from, to, %cell, "a restored volume is renamed, since another cell has its name");
        let stage = Stage::Renaming { from: from.into() };
        self.set(&to, Some(Entry { cell, request: Some(request), stage }));
        RenameVolume { request, from: from.into(), to, seen: Seen::default(), force: Default::default() }
    }
}

//! Requests that have outlived their commands, in a cell that has no record of its directory.
//!
//! A cell of version 8 cannot expose an old store or a second one, and its volumes are known only by name. But its permit
//! rises whenever anybody lists it. While this term sees every permit, no other directory has been there, and the names
//! mean what they did. After a gap, which each term begins with, they may not.

use std::collections::BTreeSet;

use weir_core::CellId;
use weir_wire::directory::{Permit, VolumeList};

use super::{Entry, Stage, VolumeIndex};

impl VolumeIndex {
    /// Notes that no command waits any more for what is pending for these names.
    pub fn note_overdue(&mut self, names: &[String]) {
        let is_pending = |name: &&String| self.entries.get(*name).is_some_and(|it| it.stage != Stage::There);
        self.overdue.extend(names.iter().filter(is_pending).cloned());
    }

    /// Takes note of a list's permit, and returns the names whose requests must be given up for it.
    pub fn stale_requests(&mut self, cell: CellId, list: &VolumeList) -> Vec<String> {
        let last = self.permits.insert(cell, list.permit);
        let is_next = last.is_some_and(|Permit(last)| last.checked_add(1) == Some(list.permit.0));
        if is_next || list.directory.get().is_some_and(Option::is_some) {
            return Vec::new();
        }
        let listed = BTreeSet::from_iter(&list.names);
        let is_left_to_do = |name: &&String| {
            let entry = &self.entries[*name];
            entry.cell == cell && (entry.stage == Stage::Going) == listed.contains(*name)
        };
        self.overdue.iter().filter(is_left_to_do).cloned().collect()
    }

    /// Gives up what is pending for the names. A volume that was to be deleted stays.
    pub fn give_up(&mut self, names: &[String]) {
        for name in names {
            let entry = self.entries.get(name).filter(|entry| entry.stage == Stage::Going);
            let kept = entry.map(|entry| Entry { stage: Stage::There, ..*entry });
            tracing::warn!(name, "a request is given up, since the name may have passed to another volume");
            self.called_off.extend(kept.is_some().then(|| name.clone()));
            self.set(name, kept);
        }
    }

    /// Gives up a name that was reserved for a volume in `cell`, because another directory has given it out in `other`.
    pub fn cede(&mut self, name: &str, cell: CellId, other: CellId) {
        if self.entries.get(name).is_some_and(|entry| entry.cell == cell && entry.stage != Stage::There) {
            self.rivals.entry(other).and_modify(|names| _ = names.remove(name));
            self.set(name, Some(Entry { cell: other, request: None, stage: Stage::There }));
        }
    }

    /// Whether the cell has a name to get, and some cell cannot turn a second directory away.
    pub fn must_compare_names_for(&self, cell: CellId) -> bool {
        let is_coming =
            |entry: &Entry| entry.cell == cell && !matches!(entry.stage, Stage::There | Stage::Going);
        self.cluster_version().is_none_or(|version| version.get() < 9) && self.entries.values().any(is_coming)
    }
}

//! What a cell's volume list changes in the records, and what the cell has left to do.

use std::collections::{BTreeMap, BTreeSet};

use weir_commands::directory::{ChangeVolumes, Declined, VolumeList};
use weir_commands::names::{RenameVolume, UndeleteVolume};
use weir_commands::seen::Seen;
use weir_commands::snapshots::CloneSnapshot;
use weir_commands::volumes::CreateVolumes;
use weir_core::compat::{self};
use weir_core::{CellId, VolumeId};

use super::{Entry, Stage, VolumeIndex};

impl VolumeIndex {
    /// Updates the records from a cell's volume list, and returns what the cell has left to do. The cell must have been
    /// sent no change since it made the list.
    pub fn reconcile(&mut self, cell: CellId, volume_list: &VolumeList) -> Option<ChangeVolumes> {
        let in_question = self.take_in(cell, volume_list);
        self.take_in_held_names(cell, volume_list);
        let request_of = |name| Some((name, self.listings[&cell].names.get(name)?.request));
        let listed: BTreeMap<&String, Option<u64>> = in_question.iter().filter_map(request_of).collect();
        self.rivals.remove(&cell);
        self.adopt_other_bearers(cell, &listed);
        let mut unclaimed = listed;
        let (mut updates, mut change_volumes) = (Vec::new(), ChangeVolumes::empty(volume_list.permit));
        let mut create = BTreeMap::<u64, CreateVolumes>::new();
        let mut clone = BTreeMap::<u64, (VolumeId, CloneSnapshot)>::new();
        let entries = in_question.iter().filter_map(|name| self.entries.get_key_value(name));
        for (name, entry) in entries.filter(|(_, entry)| entry.cell == cell) {
            let request = entry.request.unwrap_or_default();
            match (&entry.stage, unclaimed.remove(name).is_some()) {
                (
                    &Stage::Coming {
                        size_bytes,
                        policy,
                        shared,
                        ref tenant,
                        stays_uncompressed,
                        flash,
                        filled_by,
                    },
                    false,
                ) => {
                    let call = || CreateVolumes {
                        request,
                        names: Vec::new(),
                        size_bytes,
                        policy,
                        shared,
                        tenant: tenant.clone(),
                        cell: Some(cell),
                        stays_uncompressed,
                        flash,
                        filled_by,
                    };
                    create.entry(request).or_insert_with(call).names.push(name.clone());
                }
                (Stage::Cloning { snapshot, snapshot_name, shared, tenant, .. }, false) => {
                    let call = || CloneSnapshot {
                        request,
                        snapshot: snapshot_name.clone(),
                        names: Vec::new(),
                        shared: *shared,
                        tenant: tenant.clone(),
                        seen: Seen::default(),
                        are_idle: Default::default(),
                    };
                    clone.entry(request).or_insert_with(|| (*snapshot, call())).1.names.push(name.clone());
                }
                (Stage::Renaming { from }, false) if self.listings[&cell].names.contains_key(from) => {
                    change_volumes.rename.push(RenameVolume {
                        request,
                        from: from.clone(),
                        to: name.clone(),
                        seen: Seen::default(),
                        force: Default::default(),
                    });
                }
                (&Stage::Undeleting { volume, .. }, false) => {
                    // A second name for one volume waits for the next round. Its refusal names only the volume, and
                    // would otherwise be taken for a refusal of the first too.
                    if change_volumes.undelete.iter().all(|call| call.volume != volume) {
                        change_volumes.undelete.push(UndeleteVolume { request, volume, name: name.clone() });
                    }
                }
                (Stage::Going, true) => change_volumes.delete.push(name.clone()),
                (Stage::There, true) => {}
                (_, true) => updates.push((name.clone(), Some(Entry { stage: Stage::There, ..*entry }))),
                (Stage::There | Stage::Going | Stage::Renaming { .. }, false) => {
                    updates.push((name.clone(), None))
                }
            }
        }
        updates.into_iter().for_each(|(name, entry)| self.set(&name, entry));
        for (name, request) in unclaimed {
            match self.cell_of(name) {
                None => self.set(name, Some(Entry { cell, request, stage: Stage::There })),
                // One of the stores is an old one, or the cell joined with volumes of its own. Nothing is deleted.
                Some(other) => {
                    tracing::warn!(name, %cell, %other, "a volume's name is taken in another cell");
                    self.rivals.entry(cell).or_default().insert(name.clone(), request);
                }
            }
        }
        self.heard.insert(cell);
        if self.listed_cells.insert(cell, volume_list.cluster_version) != Some(volume_list.cluster_version) {
            self.changes.push((format!("c/{cell}"), Some(compat::encode(&volume_list.cluster_version))));
        }
        (change_volumes.create, change_volumes.clone) =
            (create.into_values().collect(), clone.into_values().collect());
        let is_called_off = |name: &&String| {
            let is_going = self.entries.get(*name).is_some_and(|entry| entry.stage == Stage::Going);
            !is_going && !self.undecided.contains_key(*name)
        };
        change_volumes.unmark = volume_list.marked.iter().filter(is_called_off).cloned().collect();
        Some(change_volumes).filter(|change_volumes| !change_volumes.is_empty())
    }

    /// Finds the names that the cell has for other volumes than the records mean. Those volumes are `There`, and what was
    /// pending for their names is given up, since it was never meant for them.
    fn adopt_other_bearers(&mut self, cell: CellId, listed: &BTreeMap<&String, Option<u64>>) {
        let mut replaced = BTreeSet::new();
        for (&name, &request) in listed.iter().filter(|(_, request)| request.is_some()) {
            let Some(entry) = self.entries.get(name).filter(|it| it.cell == cell && it.request != request)
            else {
                continue;
            };
            // A record from version 8 may not know its volume's call, and then has only the name to go by.
            let stage = if entry.request.is_none() { entry.stage.clone() } else { Stage::There };
            if entry.stage == Stage::Going && stage == Stage::There {
                self.called_off.insert(name.clone());
            }
            replaced.extend(entry.request.map(|_| name));
            self.set(name, Some(Entry { cell, request, stage }));
        }
        let is_misdirected = |entry: &Entry| {
            entry.cell == cell && matches!(&entry.stage, Stage::Renaming { from } if replaced.contains(from))
        };
        let renames =
            self.entries.iter().filter(|&(to, entry)| is_misdirected(entry) && !listed.contains_key(to));
        Vec::from_iter(renames.map(|(to, _)| to.clone())).iter().for_each(|to| self.set(to, None));
    }

    /// Gives up what a cell has declined to do.
    pub fn withdraw(&mut self, Declined { missing, spared, unawaited }: &Declined) {
        let spared = BTreeSet::from_iter(spared);
        let withdrawn = |(name, entry): (&String, &Entry)| {
            let stage = match entry.stage {
                Stage::Cloning { snapshot: id, .. } | Stage::Undeleting { volume: id, .. }
                    if missing.contains(&id) =>
                {
                    Stage::Going
                }
                Stage::Coming { .. } if unawaited.get()?.contains(&entry.request?) => Stage::Going,
                Stage::Going if spared.contains(name) => Stage::There,
                _ => return None,
            };
            Some((name.clone(), Entry { stage, ..*entry }))
        };
        let changed: Vec<_> = self.entries.iter().filter_map(withdrawn).collect();
        changed.into_iter().for_each(|(name, entry)| self.set(&name, Some(entry)));
    }
}

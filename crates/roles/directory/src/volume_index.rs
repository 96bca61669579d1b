//! The directory's records, and what a cell must do to match them.
//!
//! A name is recorded before any cell hears of it, and is given up only after a volume list has found its cell
//! without it. So no two cells ever hold the same name.
//!
//! ```text
//!   create -> Coming -- in a volume list --> There -- delete --> Going -- not in a volume list --> free
//! ```
//!
//! A name that is given to a clone, in a rename or to a volume that is brought back has a first stage of its own, and
//! is free again if what it was meant for has gone. A volume that is found to have a snapshot goes back from `Going` to
//! `There`. Snapshots' own names are not recorded.
//!
//! The cells have the last word on what is `There`, so a directory that has lost its store learns it all again.
//! Its store may also be an old one, so each term hears from every cell before it gives out a name, or from all but one
//! if those [vouch](completeness) for the store.
//! `docs/reference/formats/metadata.md` has the layout.

mod cell_stores;
mod completeness;
mod quotas;
mod shared_names;
mod tenants;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use weir_core::compat::{self, ClusterVersion, DecodeError, Mismatch, UnknownFormat, VERSION};
use weir_core::{CellId, Policy, VolumeId};
use weir_metastore::Follower;
use weir_wire::admin::CreateVolumes;
use weir_wire::control::VolumeInfo;
use weir_wire::directory::{ChangeVolumes, Declined, QuotaCopy, Unsettled, VolumeList};
use weir_wire::names::{RenameVolume, UndeleteVolume};
use weir_wire::seen::{Bearer, Seen, check_seen};
use weir_wire::snapshots::CloneSnapshot;
use weir_wire::tenants::{Allocation, Quotas};
use weir_wire::{AdminError, refusal};

pub use self::cell_stores::CellStore;
use self::completeness::{Complete, MIN_CELLS_FOR_WITNESSES};
use self::tenants::CellTenants;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Entry {
    cell: CellId,
    /// The number of the call that gave the volume this name, which identifies it. This is None if the directory found
    /// the volume in a cell of version 8.
    request: Option<u64>,
    stage: Stage,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Stage {
    Coming {
        size_bytes: u64,
        policy: Policy,
        shared: bool,
        tenant: Option<String>,
    },
    There,
    Going,
    Cloning {
        snapshot: VolumeId,
        snapshot_name: String,
        size_bytes: u64,
        shared: bool,
        tenant: Option<String>,
    },
    /// During this stage, the old name cannot be deleted or renamed.
    Renaming {
        from: String,
    },
    Undeleting {
        volume: VolumeId,
        size_bytes: u64,
        tenant: Option<String>,
    },
}

impl Stage {
    /// Returns the size and the tenant of a volume that its cell may not count yet.
    fn addition(&self) -> Option<(u64, Option<&str>)> {
        match self {
            Self::Coming { size_bytes, tenant, .. }
            | Self::Cloning { size_bytes, tenant, .. }
            | Self::Undeleting { size_bytes, tenant, .. } => Some((*size_bytes, tenant.as_deref())),
            Self::There | Self::Going | Self::Renaming { .. } => None,
        }
    }
}

/// A record's key with its new value, or with None if the record is to be deleted.
pub type Change = (String, Option<Vec<u8>>);

#[derive(Default)]
pub struct VolumeIndex {
    entries: BTreeMap<String, Entry>,
    /// The cells that have ever been listed, each with its version as of its last volume list.
    listed_cells: BTreeMap<CellId, ClusterVersion>,
    cell_stores: BTreeMap<CellId, CellStore>,
    /// The cells whose names are all known. A new term has none, since its store may have gone back in time.
    heard: BTreeSet<CellId>,
    complete: Option<Complete>,
    /// How often this term has found its store behind. A list that was asked for before then proves nothing.
    pub doubts: u64,
    /// For each cell, the names that it has although `entries` has them in another, each with the call that gave it.
    rivals: BTreeMap<CellId, BTreeMap<String, Option<u64>>>,
    /// What each cell had on record at its last volume list.
    unsettled: BTreeMap<CellId, Unsettled>,
    /// How many deletions have begun for each name, and not ended. A new term has none.
    undecided: BTreeMap<String, usize>,
    /// The names whose last deletion this term has given up, because the cell may have another volume by that name.
    called_off: BTreeSet<String>,
    tenants: BTreeMap<CellId, CellTenants>,
    quotas: Quotas,
    /// A term learns this from the cells.
    quota_revision: u64,
    /// What each cell had at its last volume list.
    quota_copies: BTreeMap<CellId, QuotaCopy>,
    pub changes: Vec<Change>,
}

/// The volumes of a deletion that is not decided yet, as they were when it began.
pub struct Deletion(BTreeMap<String, Entry>);

/// Some names, each with the call that created the volume which had it at one time.
pub struct Identities(Vec<(String, Option<u64>)>);

impl VolumeIndex {
    pub fn cell_of(&self, name: &str) -> Option<CellId> {
        self.entries.get(name).map(|entry| entry.cell)
    }

    pub fn bearer_of(&self, name: &str) -> Option<Bearer> {
        self.entries.get(name).map(|&Entry { cell, request, .. }| Bearer::Entry { cell, request })
    }

    /// Fails if one of the names has passed to another volume since the caller saw it.
    pub fn check_seen(&self, seen: &Seen, names: &[String]) -> Result<(), AdminError> {
        check_seen(seen, names.iter().map(String::as_str), |name| self.bearer_of(name))
    }

    /// Lists a name once for each cell that has it.
    pub fn names(&self) -> Vec<String> {
        let rivals = self.rivals.values().flat_map(BTreeMap::keys);
        let mut names = Vec::from_iter(self.entries.keys().chain(rivals).cloned());
        names.sort();
        names
    }

    /// Groups the names by cell, and leaves out those that do not exist.
    pub fn by_cell(&self, names: &[String]) -> BTreeMap<CellId, Vec<String>> {
        let mut by_cell = BTreeMap::<CellId, Vec<String>>::new();
        for (name, entry) in names.iter().filter_map(|name| self.entries.get_key_value(name)) {
            by_cell.entry(entry.cell).or_default().push(name.clone());
        }
        by_cell
    }

    pub fn identify(&self, names: &[String]) -> Identities {
        Identities(
            names.iter().filter_map(|name| Some((name.clone(), self.entries.get(name)?.request))).collect(),
        )
    }

    /// Returns one of the volumes that is still there, and is not being deleted.
    pub fn first_not_deleted(&self, Identities(volumes): &Identities) -> Option<String> {
        let remains = |(name, request): &&(String, Option<u64>)| {
            self.entries
                .get(name)
                .is_some_and(|entry| entry.request == *request && entry.stage == Stage::There)
        };
        volumes.iter().find(remains).map(|(name, _)| name.clone())
    }

    pub fn check_not_called_off(&self, names: &[String]) -> Result<(), AdminError> {
        names.iter().find(|&name| self.called_off.contains(name)).map_or(Ok(()), |name| {
            Err(refusal!(
                VolumeChanged,
                "volume '{name}' was not deleted: it has been rolled back, or may be another volume now"
            )
            .volume(name))
        })
    }

    /// Returns the version that every cell is known to have switched on. There is none until a cell has been heard.
    pub fn cluster_version(&self) -> Option<ClusterVersion> {
        self.listed_cells.values().min().copied()
    }

    pub fn has_switched_on(&self, cell: CellId, version: u8) -> bool {
        self.listed_cells.get(&cell).is_some_and(|known| known.get() >= version)
    }

    /// How many cells the cluster is known to have.
    pub fn cells(&self) -> usize {
        self.listed_cells.last_key_value().map_or(0, |(cell, _)| usize::from(cell.0) + 1)
    }

    pub fn has_listed(&self, cell: CellId) -> bool {
        self.heard.contains(&cell)
    }

    /// Takes note that a cell has obeyed another store, or a later state of this one. What is pending there may have been
    /// done or called off long ago, so it is given up. And any cell may have names that are not known here.
    ///
    /// With witnesses, the other directory may have passed a cell over, and have given out the names that are coming there.
    pub fn fall_behind(&mut self, cell: CellId) {
        let has_witnesses = self.cells() >= MIN_CELLS_FOR_WITNESSES;
        let is_in_doubt = |entry: &Entry| entry.cell == cell || has_witnesses && entry.stage != Stage::Going;
        let pending = self.entries.iter().filter(|(_, it)| is_in_doubt(it) && it.stage != Stage::There);
        self.give_up(&Vec::from_iter(pending.map(|(name, _)| name.clone())));
        self.heard.clear();
        self.doubt_completeness();
        self.doubts += 1;
    }

    /// Gives up what is pending for the names. A volume that was to be deleted stays.
    fn give_up(&mut self, names: &[String]) {
        for name in names {
            let entry = self.entries.get(name).filter(|entry| entry.stage == Stage::Going);
            let kept = entry.map(|entry| Entry { stage: Stage::There, ..*entry });
            tracing::warn!(name, "a request is given up, since the name may have passed to another volume");
            self.called_off.extend(kept.is_some().then(|| name.clone()));
            self.set(name, kept);
        }
    }

    /// Fails unless the call has given every one of the names. The error for a name that nobody has is `missing`.
    pub fn check_given(
        &self,
        request: u64,
        names: &[String],
        missing: &AdminError,
    ) -> Result<(), AdminError> {
        names.iter().try_for_each(|name| match self.has_recorded(request, std::slice::from_ref(name)) {
            Ok(true) => Ok(()),
            Ok(false) => Err(missing.clone()),
            Err(taken) if names.len() == 1 => Err(taken),
            Err(taken) => {
                Err(taken.reworded(|taken| format!("{taken}, and the others may have been made")).in_part())
            }
        })
    }

    /// Returns whether the call has been recorded already. It fails if another call has taken one of the names.
    pub fn has_recorded(&self, request: u64, names: &[String]) -> Result<bool, AdminError> {
        match names.iter().find_map(|name| self.entries.get_key_value(name)) {
            None => Ok(false),
            Some((_, entry)) if entry.request == Some(request) => Ok(true),
            Some((name, Entry { stage: Stage::Going, cell, .. })) => {
                Err(refusal!(Busy, "volume '{name}' is still being deleted from cell {cell}")
                    .volume(name)
                    .cell(cell))
            }
            Some((name, _)) => Err(refusal!(NameTaken, "volume '{name}' exists").volume(name)),
        }
    }

    /// Returns the total size of the volumes that `cell` may not have heard of yet.
    pub fn pending_bytes(&self, cell: CellId) -> u64 {
        let additions = self
            .entries
            .values()
            .filter(|entry| entry.cell == cell)
            .filter_map(|entry| entry.stage.addition());
        additions.map(|(size_bytes, _)| size_bytes).fold(0, u64::saturating_add)
    }

    /// Returns what a tenant has been given that the cells may not have heard of yet.
    pub fn pending_allocation(&self, tenant: &str) -> Allocation {
        let additions = self.entries.values().filter_map(|entry| entry.stage.addition());
        let own = additions.filter(|&(_, owner)| owner == Some(tenant));
        own.map(|(size_bytes, _)| Allocation::of(1, size_bytes)).fold(Allocation::default(), Allocation::plus)
    }

    /// Records new volumes. The names must be free, and `cells` must have one cell for each name.
    pub fn create(&mut self, call: &CreateVolumes, cells: &[CellId]) {
        let CreateVolumes { size_bytes, policy, shared, .. } = *call;
        for (name, &cell) in call.names.iter().zip(cells) {
            assert!(!self.entries.contains_key(name), "a name is in one cell at a time");
            let stage = Stage::Coming { size_bytes, policy, shared, tenant: call.tenant.clone() };
            self.set(name, Some(Entry { cell, request: Some(call.request), stage }));
        }
    }

    /// Records new clones, in their snapshot's cell. The names must be free.
    pub fn create_clones(&mut self, call: &CloneSnapshot, snapshot: &VolumeInfo) {
        let stage = Stage::Cloning {
            snapshot: snapshot.id,
            snapshot_name: call.snapshot.clone(),
            size_bytes: snapshot.size_bytes,
            shared: call.shared,
            tenant: call.tenant.clone().or_else(|| snapshot.tenant.clone()),
        };
        for name in &call.names {
            assert!(!self.entries.contains_key(name), "a name is in one cell at a time");
            self.set(
                name,
                Some(Entry { cell: snapshot.id.cell, request: Some(call.request), stage: stage.clone() }),
            );
        }
    }

    /// Records a rename. The new name must be free. The old one becomes free once the cell no longer lists it.
    pub fn rename(
        &mut self,
        RenameVolume { request, from, to, seen }: &RenameVolume,
    ) -> Result<(), AdminError> {
        self.check_seen(seen, std::slice::from_ref(from))?;
        self.check_not_being_renamed(std::slice::from_ref(from))?;
        let Entry { cell, stage, .. } = self
            .entries
            .get(from)
            .ok_or_else(|| refusal!(NoSuchVolume, "there is no volume '{from}'").volume(from))?;
        if *stage != Stage::There || self.undecided.contains_key(from) {
            return Err(refusal!(Busy, "volume '{from}' is being created or deleted").volume(from));
        }
        self.set(
            to,
            Some(Entry {
                cell: *cell,
                request: Some(*request),
                stage: Stage::Renaming { from: from.clone() },
            }),
        );
        Ok(())
    }

    /// Fails if one of the names is the old or the new name of a volume that is being renamed.
    fn check_not_being_renamed(&self, names: &[String]) -> Result<(), AdminError> {
        self.entries.iter().try_for_each(|(to, entry)| match &entry.stage {
            Stage::Renaming { from } if names.contains(from) || names.contains(to) => {
                Err(refusal!(Busy, "volume '{from}' is still being renamed in cell {}", entry.cell)
                    .volume(from)
                    .cell(entry.cell))
            }
            _ => Ok(()),
        })
    }

    /// Records that a deleted volume is to be brought back. The name must be free.
    pub fn undelete(&mut self, call: &UndeleteVolume, info: &VolumeInfo) {
        let stage =
            Stage::Undeleting { volume: info.id, size_bytes: info.size_bytes, tenant: info.tenant.clone() };
        self.set(&call.name, Some(Entry { cell: info.id.cell, request: Some(call.request), stage }));
    }

    /// Begins a deletion that needs the consent of the volumes' cells. It must be given to [`Self::end_deletion`].
    pub fn begin_deletion(&mut self, names: &[String]) -> Result<Deletion, AdminError> {
        self.check_not_being_renamed(names)?;
        let with_entry = |name: &String| match self.entries.get(name) {
            None => Err(refusal!(NoSuchVolume, "there is no volume '{name}'").volume(name)),
            Some(Entry { stage, cell, .. }) if stage.addition().is_some() => {
                Err(refusal!(Busy, "volume '{name}' is still being created in cell {cell}")
                    .volume(name)
                    .cell(cell))
            }
            Some(entry) => Ok((name.clone(), entry.clone())),
        };
        let entries: BTreeMap<String, Entry> = names.iter().map(with_entry).collect::<Result<_, _>>()?;
        entries.keys().for_each(|name| *self.undecided.entry(name.clone()).or_default() += 1);
        Ok(Deletion(entries))
    }

    /// Records the deletion if every cell has `marked` its volumes, and the names still mean those volumes.
    pub fn end_deletion(
        &mut self,
        Deletion(entries): Deletion,
        marked: Result<(), AdminError>,
    ) -> Result<(), AdminError> {
        entries.keys().for_each(|name| *self.undecided.get_mut(name).expect("it was counted") -= 1);
        self.undecided.retain(|_, deletions| *deletions > 0);
        marked?;
        if let Some((name, _)) = entries.iter().find(|&(name, entry)| self.entries.get(name) != Some(entry)) {
            return Err(refusal!(VolumeChanged, "volume '{name}' has just been deleted by somebody else")
                .volume(name));
        }
        self.delete(&Vec::from_iter(entries.into_keys()))
    }

    /// Records the deletion of all of these volumes, or of none.
    pub fn delete(&mut self, names: &[String]) -> Result<(), AdminError> {
        self.check_not_being_renamed(names)?;
        if let Some(name) = names.iter().find(|&name| !self.entries.contains_key(name)) {
            return Err(refusal!(NoSuchVolume, "there is no volume '{name}'").volume(name));
        }
        for name in names {
            self.called_off.remove(name);
            self.set(name, Some(Entry { stage: Stage::Going, ..self.entries[name] }));
        }
        Ok(())
    }

    /// Returns the cells that have yet to create or delete one of these volumes.
    pub fn lagging_cells(&self, names: &[String]) -> BTreeSet<CellId> {
        let entries = names.iter().filter_map(|name| self.entries.get(name));
        entries.filter(|entry| entry.stage != Stage::There).map(|entry| entry.cell).collect()
    }

    /// Updates the records from a cell's volume list, and returns what the cell has left to do. The cell must have been
    /// sent no change since it made the list.
    pub fn reconcile(&mut self, cell: CellId, volume_list: &VolumeList) -> Option<ChangeVolumes> {
        let request_at = |index| volume_list.requests.get().and_then(|all| all.get(index)).copied();
        let listed: BTreeMap<&String, Option<u64>> =
            volume_list.names.iter().enumerate().map(|(index, name)| (name, request_at(index))).collect();
        self.rivals.remove(&cell);
        self.adopt_other_bearers(cell, &listed);
        let mut unclaimed = listed;
        let (mut updates, mut change_volumes) = (Vec::new(), ChangeVolumes::empty(volume_list.permit));
        let mut create = BTreeMap::<u64, CreateVolumes>::new();
        let mut clone = BTreeMap::<u64, (VolumeId, CloneSnapshot)>::new();
        for (name, entry) in self.entries.iter().filter(|(_, entry)| entry.cell == cell) {
            let request = entry.request.unwrap_or_default();
            match (&entry.stage, unclaimed.remove(name).is_some()) {
                (&Stage::Coming { size_bytes, policy, shared, ref tenant }, false) => {
                    let call = || CreateVolumes {
                        request,
                        names: Vec::new(),
                        size_bytes,
                        policy,
                        shared,
                        tenant: tenant.clone(),
                        cell: Some(cell),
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
                    };
                    clone.entry(request).or_insert_with(|| (*snapshot, call())).1.names.push(name.clone());
                }
                (Stage::Renaming { from }, false) if volume_list.names.contains(from) => {
                    change_volumes.rename.push(RenameVolume {
                        request,
                        from: from.clone(),
                        to: name.clone(),
                        seen: Seen::default(),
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
        self.learn_tenants(cell, volume_list);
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
    pub fn withdraw(&mut self, Declined { missing, spared }: &Declined) {
        let spared = BTreeSet::from_iter(spared);
        let withdrawn = |(name, entry): (&String, &Entry)| {
            let stage = match entry.stage {
                Stage::Cloning { snapshot: id, .. } | Stage::Undeleting { volume: id, .. }
                    if missing.contains(&id) =>
                {
                    Stage::Going
                }
                Stage::Going if spared.contains(name) => Stage::There,
                _ => return None,
            };
            Some((name.clone(), Entry { stage, ..*entry }))
        };
        let changed: Vec<_> = self.entries.iter().filter_map(withdrawn).collect();
        changed.into_iter().for_each(|(name, entry)| self.set(&name, Some(entry)));
    }

    /// A name that is given up does not become free if another cell has it too.
    fn set(&mut self, name: &str, entry: Option<Entry>) {
        let entry = entry.or_else(|| {
            self.rivals.iter_mut().find_map(|(&cell, names)| {
                names.remove(name).map(|request| Entry { cell, request, stage: Stage::There })
            })
        });
        self.changes.push((format!("n/{name}"), entry.as_ref().map(compat::encode)));
        match entry {
            Some(entry) => self.entries.insert(name.into(), entry),
            None => self.entries.remove(name),
        };
    }

    fn apply(&mut self, key: &str, value: Option<&[u8]>) -> Result<(), Unreadable> {
        let foreign = || Unreadable::Foreign(key.into());
        let unreadable = |error| match error {
            DecodeError::Format(why) => Unreadable::Format(key.into(), why),
            DecodeError::Malformed(_) => foreign(),
        };
        match (key.split_once('/').ok_or_else(foreign)?, value) {
            (("c", cell), Some(value)) => {
                let cell = CellId(cell.parse().map_err(|_| foreign())?);
                self.listed_cells.insert(cell, compat::decode(value).map_err(unreadable)?);
            }
            (("s", cell), Some(value)) => {
                let cell = CellId(cell.parse().map_err(|_| foreign())?);
                self.cell_stores.insert(cell, compat::decode(value).map_err(unreadable)?);
            }
            (("n", name), Some(value)) => {
                self.entries.insert(name.into(), compat::decode(value).map_err(unreadable)?);
            }
            (("n", name), None) => _ = self.entries.remove(name),
            (("q", tenant), Some(value)) => {
                self.quotas.insert(tenant.into(), compat::decode(value).map_err(unreadable)?);
            }
            (("q", tenant), None) => _ = self.quotas.remove(tenant),
            (("complete", "names"), value) => {
                self.complete = value.map(compat::decode).transpose().map_err(unreadable)?;
            }
            _ => return Err(foreign()),
        }
        Ok(())
    }
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum Unreadable {
    #[error("cannot read record '{0}': the store is not a directory's, or is from another version of Weir")]
    Foreign(String),
    #[error("cannot read record '{0}': {1}")]
    Format(String, UnknownFormat),
    #[error("this directory's release is refused: {0}")]
    Release(Mismatch),
}

/// A standby's copy of the records. It decodes each change as it is committed.
#[derive(Default)]
pub struct Standby {
    volume_index: VolumeIndex,
    last_error: Option<Unreadable>,
}

impl Standby {
    pub fn check_readable(&self) -> Result<(), Unreadable> {
        self.last_error.clone().map_or(Ok(()), Err)?;
        self.volume_index
            .cluster_version()
            .map_or(Ok(()), |cluster| cluster.admit(VERSION).map_err(Unreadable::Release))
    }

    pub fn into_volume_index(self) -> Result<VolumeIndex, Unreadable> {
        self.check_readable().map(|()| self.volume_index)
    }
}

impl Follower for Standby {
    fn reset(&mut self) {
        *self = Self::default();
    }

    fn apply(&mut self, key: &[u8], value: Option<&[u8]>) {
        let key = String::from_utf8_lossy(key);
        if let Err(last_error) = self.volume_index.apply(&key, value) {
            self.last_error.get_or_insert(last_error);
        }
    }
}

#[cfg(test)]
mod tests {
    use weir_wire::directory::Permit;
    use weir_wire::tenants::TenantQuota;

    use super::*;

    const CELL: CellId = CellId(1);

    fn call(request: u64) -> CreateVolumes {
        let policy = Policy::new(3, None).unwrap();
        CreateVolumes {
            request,
            names: vec!["a".into()],
            size_bytes: 4096,
            policy,
            shared: false,
            tenant: None,
            cell: None,
        }
    }

    fn volume_list(names: &[&str]) -> VolumeList {
        VolumeList {
            cluster_version: ClusterVersion::default(),
            permit: Permit(7),
            names: names.iter().map(|&name| name.into()).collect(),
            marked: Vec::new(),
            requests: Default::default(),
            tenants: Default::default(),
            directory: Default::default(),
            unsettled: Default::default(),
            quotas: Default::default(),
        }
    }

    fn after_a_crash(volume_index: VolumeIndex) -> VolumeIndex {
        let mut standby = Standby::default();
        volume_index.changes.iter().for_each(|(key, value)| standby.apply(key.as_bytes(), value.as_deref()));
        VolumeIndex { changes: volume_index.changes, ..standby.into_volume_index().unwrap() }
    }

    #[test]
    fn formats_match_their_samples() {
        weir_samples::check("directory", |samples| {
            samples.of::<ClusterVersion>("c/CELL");
            samples.of::<Entry>("n/NAME");
            samples.of::<TenantQuota>("q/TENANT");
            samples.of::<CellStore>("s/CELL");
            samples.of::<Complete>("complete/names");
        });
    }

    #[test]
    fn a_creation_that_was_recorded_is_finished_after_a_crash() {
        let mut volume_index = VolumeIndex::default();
        volume_index.create(&call(1), &[CELL]);
        let mut volume_index = after_a_crash(volume_index);
        assert_eq!(volume_index.has_recorded(1, &["a".into()]), Ok(true));
        assert!(volume_index.has_recorded(2, &["a".into()]).is_err());
        assert!(volume_index.reconcile(CellId(0), &volume_list(&[])).is_none());
        assert_eq!(volume_index.reconcile(CELL, &volume_list(&[])).unwrap().create[0].names, ["a"]);
        assert!(volume_index.reconcile(CELL, &volume_list(&["a"])).is_none());
        assert!(after_a_crash(volume_index).lagging_cells(&call(1).names).is_empty());
    }

    #[test]
    fn a_name_is_free_only_once_its_cell_is_found_without_it() {
        let mut volume_index = VolumeIndex::default();
        volume_index.create(&call(1), &[CELL]);
        volume_index.delete(&call(1).names).unwrap();
        let mut volume_index = after_a_crash(volume_index);
        assert_eq!(volume_index.reconcile(CELL, &volume_list(&["a"])).unwrap().delete, ["a"]);
        assert!(volume_index.has_recorded(2, &["a".into()]).is_err());
        assert!(volume_index.reconcile(CELL, &volume_list(&[])).is_none());
        assert_eq!(after_a_crash(volume_index).has_recorded(2, &["a".into()]), Ok(false));
    }

    #[test]
    fn a_clone_is_made_after_a_crash_unless_its_snapshot_has_been_deleted() {
        let (mut volume_index, snapshot) = (VolumeIndex::default(), VolumeId { cell: CELL, serial: 3 });
        let stage = Stage::Cloning {
            snapshot,
            snapshot_name: "t@s".into(),
            size_bytes: 1,
            shared: false,
            tenant: None,
        };
        volume_index.set("a", Some(Entry { cell: CELL, request: Some(1), stage }));
        let mut volume_index = after_a_crash(volume_index);
        let change_volumes = volume_index.reconcile(CELL, &volume_list(&[])).unwrap();
        assert_eq!((change_volumes.clone[0].0, change_volumes.clone[0].1.names.len()), (snapshot, 1));
        volume_index.withdraw(&Declined { missing: vec![snapshot], spared: Vec::new() });
        assert!(volume_index.reconcile(CELL, &volume_list(&[])).is_none());
        assert_eq!(after_a_crash(volume_index).cell_of("a"), None);
    }

    #[test]
    fn a_volume_that_turns_out_to_have_a_snapshot_is_spared() {
        let (mut volume_index, names) = (VolumeIndex::default(), call(1).names);
        volume_index.create(&call(1), &[CELL]);
        let targets = volume_index.identify(&names);
        volume_index.delete(&names).unwrap();
        volume_index.withdraw(&Declined { missing: Vec::new(), spared: names });
        assert!(volume_index.reconcile(CELL, &volume_list(&["a"])).is_none());
        assert_eq!(after_a_crash(volume_index).first_not_deleted(&targets).as_deref(), Some("a"));
    }

    #[test]
    fn both_names_of_a_renamed_volume_are_held_until_its_cell_is_seen_with_the_new_one() {
        let mut volume_index = VolumeIndex::default();
        volume_index.reconcile(CELL, &volume_list(&["a"]));
        volume_index
            .rename(&RenameVolume { request: 2, from: "a".into(), to: "b".into(), seen: Default::default() })
            .unwrap();
        let mut volume_index = after_a_crash(volume_index);
        assert!(
            volume_index
                .rename(&RenameVolume {
                    request: 3,
                    from: "a".into(),
                    to: "c".into(),
                    seen: Default::default()
                })
                .is_err()
        );
        assert!(["a", "b"].iter().all(|&name| volume_index.delete(&[name.into()]).is_err()));
        assert_eq!(volume_index.reconcile(CELL, &volume_list(&["a"])).unwrap().rename[0].to, "b");
        assert!(volume_index.reconcile(CELL, &volume_list(&["b"])).is_none());
        assert_eq!(after_a_crash(volume_index).names(), ["b"]);
    }

    #[test]
    fn an_empty_directory_learns_the_names_from_the_cells_and_deletes_nothing() {
        let mut volume_index = VolumeIndex::default();
        assert!(volume_index.reconcile(CELL, &volume_list(&["a"])).is_none());
        assert!(volume_index.reconcile(CellId(0), &volume_list(&["a"])).is_none());
        assert_eq!(after_a_crash(volume_index).cell_of("a"), Some(CELL));
    }

    #[test]
    fn records_of_version_8_are_read_once_every_cell_has_version_9() {
        let mut standby = Standby::default();
        standby.apply(b"c/2", Some(&[8, 8]));
        standby.apply(b"n/a", Some(&[8, 2, 1, 9, 1]));
        assert!(matches!(
            standby.check_readable(),
            Err(Unreadable::Release(Mismatch::TooNew { cluster: 8, .. }))
        ));
        standby.apply(b"c/2", Some(&[9, 9]));
        let volume_index = standby.into_volume_index().unwrap();
        assert_eq!((volume_index.cells(), volume_index.cell_of("a")), (3, Some(CellId(2))));
        assert_eq!(volume_index.has_recorded(9, &["a".into()]), Ok(true));
    }

    #[test]
    fn only_one_of_two_names_for_a_deleted_volume_is_sent_at_a_time_and_it_survives_the_other_s_refusal() {
        let (mut volume_index, volume) = (VolumeIndex::default(), VolumeId { cell: CELL, serial: 1 });
        for (request, name) in [(1, "a"), (2, "b")] {
            let stage = Stage::Undeleting { volume, size_bytes: 4096, tenant: None };
            volume_index.set(name, Some(Entry { cell: CELL, request: Some(request), stage }));
        }
        assert_eq!(volume_index.reconcile(CELL, &volume_list(&[])).unwrap().undelete.len(), 1);
        assert_eq!(volume_index.reconcile(CELL, &volume_list(&["a"])).unwrap().undelete.len(), 1);
        volume_index.withdraw(&Declined { missing: vec![volume], spared: Vec::new() });
        assert!(volume_index.reconcile(CELL, &volume_list(&["a"])).is_none());
        assert_eq!((volume_index.cell_of("a"), volume_index.cell_of("b")), (Some(CELL), None));
    }
}

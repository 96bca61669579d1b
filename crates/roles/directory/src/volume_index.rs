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
mod held_names;
mod listing;
mod purges;
mod quotas;
mod reconciling;
mod shared_names;
mod tenants;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use weir_commands::directory::{QuotaCopy, Unsettled};
use weir_commands::names::{RenameVolume, UndeleteVolume};
use weir_commands::seen::{Bearer, Seen, check_seen, no_longer_the_same};
use weir_commands::snapshots::CloneSnapshot;
use weir_commands::spent::SpentRequests;
use weir_commands::tenants::{Allocation, Quotas};
use weir_commands::volumes::CreateVolumes;
use weir_core::compat::{self, ClusterVersion, DecodeError, Mismatch, UnknownFormat, VERSION};
use weir_core::compat::{Added, Gate};
use weir_core::{CellId, Policy, VolumeId};
use weir_metastore::Follower;
use weir_wire::types::VolumeInfo;
use weir_wire::{AdminError, refusal};

pub use self::cell_stores::CellStore;
use self::completeness::{Complete, MIN_CELLS_FOR_COSIGNERS};
use self::listing::Listing;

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
        stays_uncompressed: Added<11, ()>,
        flash: Added<11, weir_core::FlashClass>,
        filled_by: Added<12, weir_commands::volumes::Filler>,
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
    /// During this stage, the old name cannot be deleted or renamed. If that is empty, the new one is only held: no cell
    /// lists such a volume, so no leader asks for the rename.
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
    /// The old name for each new one that this term holds. A later term lists the cell before it deletes anything there.
    held_for: BTreeMap<String, String>,
    /// The names that are `Going`, and whose volumes are to be [purged](purges) too.
    purges: BTreeSet<String>,
    held: BTreeMap<CellId, held_names::HeldInCell>,
    pub spent: SpentRequests,
    listings: BTreeMap<CellId, Listing>,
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

    /// Fails if one of the names has passed to another volume since the caller saw it, or is passing to another cell.
    pub fn check_seen(&self, seen: &Seen, names: &[String]) -> Result<(), AdminError> {
        names.iter().try_for_each(|name| self.check_is_not_changing_cells(name))?;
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
    /// With cosigners, the other directory may have passed a cell over, and have given out the names that are coming there.
    pub fn fall_behind(&mut self, cell: CellId) {
        let has_cosigners = self.cells() >= MIN_CELLS_FOR_COSIGNERS;
        let is_in_doubt = |entry: &Entry| entry.cell == cell || has_cosigners && entry.stage != Stage::Going;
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
        let CreateVolumes { size_bytes, policy, shared, stays_uncompressed, flash, filled_by, .. } = *call;
        for (name, &cell) in call.names.iter().zip(cells) {
            assert!(!self.entries.contains_key(name), "a name is in one cell at a time");
            let stage = Stage::Coming {
                size_bytes,
                policy,
                shared,
                tenant: call.tenant.clone(),
                stays_uncompressed,
                flash,
                filled_by,
            };
            self.set(name, Some(Entry { cell, request: Some(call.request), stage }));
        }
    }

    /// Returns the sizes of the volumes that the cell has yet to create, and is to keep always on flash.
    pub fn pending_flash_bytes(&self, cell: CellId) -> u64 {
        let sizes = self.entries.values().filter(|it| it.cell == cell).map(|it| match it.stage {
            Stage::Coming { size_bytes, flash, .. }
                if flash.get() == Some(&weir_core::FlashClass::Always) =>
            {
                size_bytes
            }
            _ => 0,
        });
        sizes.fold(0, u64::saturating_add)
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
    pub fn rename(&mut self, call: &RenameVolume) -> Result<(), AdminError> {
        self.record_rename(call, Stage::Renaming { from: call.from.clone() })
    }

    /// Holds the new name until the `cell`'s next volume list, for a rename that the caller asks for itself.
    pub fn hold_for_rename(&mut self, cell: CellId, call: &RenameVolume) -> Result<(), AdminError> {
        if self.cell_of(&call.from) != Some(cell) {
            return Err(no_longer_the_same(&call.from));
        }
        self.record_rename(call, Stage::Renaming { from: String::new() })?;
        self.held_for.insert(call.to.clone(), call.from.clone());
        Ok(())
    }

    /// Returns the name of the volume that is being renamed `to`.
    fn old_name<'a>(&'a self, to: &str, entry: &'a Entry) -> Option<&'a String> {
        let Stage::Renaming { from } = &entry.stage else { return None };
        Some(self.held_for.get(to).unwrap_or(from))
    }

    fn record_rename(
        &mut self,
        RenameVolume { request, from, to, seen, .. }: &RenameVolume,
        first_stage: Stage,
    ) -> Result<(), AdminError> {
        self.check_seen(seen, std::slice::from_ref(from))?;
        self.spent.check_is_new(*request, std::slice::from_ref(to))?;
        self.check_not_being_renamed(std::slice::from_ref(from))?;
        self.check_not_held(std::slice::from_ref(to), None)?;
        let Entry { cell, stage, .. } = self
            .entries
            .get(from)
            .ok_or_else(|| refusal!(NoSuchVolume, "there is no volume '{from}'").volume(from))?;
        if *stage != Stage::There || self.undecided.contains_key(from) {
            return Err(refusal!(Busy, "volume '{from}' is being created or deleted").volume(from));
        }
        self.set(to, Some(Entry { cell: *cell, request: Some(*request), stage: first_stage }));
        Ok(())
    }

    /// Fails if one of the names is the old or the new name of a volume that is being renamed.
    fn check_not_being_renamed(&self, names: &[String]) -> Result<(), AdminError> {
        self.entries.iter().try_for_each(|(to, entry)| match self.old_name(to, entry) {
            Some(from) if names.contains(from) || names.contains(to) => {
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

    pub fn check_is_staying(&self, name: &str) -> Result<(), AdminError> {
        match self.entries.get(name) {
            Some(Entry { stage: Stage::Going, .. }) => {
                Err(refusal!(Busy, "volume '{name}' is being deleted").volume(name))
            }
            _ => Ok(()),
        }
    }

    pub fn check_have_arrived(&self, names: &[String]) -> Result<(), AdminError> {
        names.iter().try_for_each(|name| match self.entries.get(name) {
            None | Some(Entry { stage: Stage::There | Stage::Going, .. }) => Ok(()),
            Some(Entry { cell, .. }) => {
                Err(refusal!(Busy, "the directory has yet to find volume '{name}' in cell {cell}")
                    .volume(name)
                    .cell(cell))
            }
        })
    }

    /// Returns the cells that have yet to create or delete one of these volumes.
    pub fn lagging_cells(&self, names: &[String]) -> BTreeSet<CellId> {
        let entries = names.iter().filter_map(|name| self.entries.get(name));
        entries.filter(|entry| entry.stage != Stage::There).map(|entry| entry.cell).collect()
    }

    /// A name that is given up does not become free if another cell has it too.
    fn set(&mut self, name: &str, entry: Option<Entry>) {
        self.held_for.remove(name);
        if self.entries.get(name) != entry.as_ref() {
            self.forget_purge(name);
        }
        let entry = entry.or_else(|| {
            self.rivals.iter_mut().find_map(|(&cell, names)| {
                names.remove(name).map(|request| Entry { cell, request, stage: Stage::There })
            })
        });
        self.changes.push((format!("n/{name}"), entry.as_ref().map(compat::encode)));
        match entry {
            Some(entry) => _ = self.entries.insert(name.into(), entry),
            None => self.entries.remove(name).into_iter().for_each(|former| self.spend_request_of(&former)),
        }
    }

    /// A call that was only pending may be tried again.
    fn spend_request_of(&mut self, former: &Entry) {
        let request = former.request.filter(|_| matches!(former.stage, Stage::There | Stage::Going));
        let gate = self.cluster_version().and_then(|it| Gate::open(it).ok());
        for (request, record) in
            gate.zip(request).into_iter().flat_map(|(gate, it)| self.spent.spend(gate, it))
        {
            self.changes.push((format!("spent/{request}"), record.as_ref().map(compat::encode)));
        }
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
            (("h", cell), value) => {
                let cell = CellId(cell.parse().map_err(|_| foreign())?);
                self.apply_held_names(cell, value.map(compat::decode).transpose().map_err(unreadable)?)
            }
            (("n", name), value) => {
                self.apply_entry(name, value.map(compat::decode).transpose().map_err(unreadable)?)
            }
            (("q", tenant), Some(value)) => {
                self.quotas.insert(tenant.into(), compat::decode(value).map_err(unreadable)?);
            }
            (("q", tenant), None) => _ = self.quotas.remove(tenant),
            (("spent", request), value) => {
                let request = request.parse().map_err(|_| foreign())?;
                self.spent.apply(request, value.map(compat::decode).transpose().map_err(unreadable)?);
            }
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

//! The directory's records, and what a cell must do to match them.
//!
//! A name is recorded before any cell hears of it, and is given up only after a census has found its cell
//! without it. So no two cells ever hold the same name.
//!
//! ```text
//!   create -> Coming -- in a census --> There -- delete --> Going -- not in a census --> free
//! ```
//!
//! The cells have the last word on what is `There`, so a directory that has lost its store learns it all again.
//! `docs/formats/metadata.md` has the layout.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use weir_core::{CellId, Policy};
use weir_metastore::Follower;
use weir_wire::admin::CreateVolumes;
use weir_wire::directory::{Amend, Census};

const VERSION: u8 = 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Entry {
    cell: CellId,
    /// Of the call that created it. None if it was found in its cell.
    request: Option<u64>,
    stage: Stage,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Stage {
    Coming { size_bytes: u64, policy: Policy, shared: bool, tenant: Option<String> },
    There,
    Going,
}

/// A record to write, or with no value, to delete.
pub type Change = (String, Option<Vec<u8>>);

#[derive(Default)]
pub struct Ledger {
    entries: BTreeMap<String, Entry>,
    /// The cells whose names are all in `entries`.
    enrolled: BTreeSet<CellId>,
    /// How many deletions have begun for each name, and not ended. A new term has none.
    undecided: BTreeMap<String, usize>,
    pub changes: Vec<Change>,
}

/// The volumes of a deletion that is not decided yet, as they were when it began.
pub struct Deletion(BTreeMap<String, Entry>);

impl Deletion {
    pub fn names_by_cell(&self) -> BTreeMap<CellId, Vec<String>> {
        let mut by_cell = BTreeMap::<CellId, Vec<String>>::new();
        self.0.iter().for_each(|(name, entry)| by_cell.entry(entry.cell).or_default().push(name.clone()));
        by_cell
    }
}

impl Ledger {
    pub fn cell_of(&self, name: &str) -> Option<CellId> {
        self.entries.get(name).map(|entry| entry.cell)
    }

    pub fn names(&self) -> Vec<String> {
        self.entries.keys().cloned().collect()
    }

    /// How many cells the cluster is known to have.
    pub fn cells(&self) -> usize {
        self.enrolled.last().map_or(0, |cell| usize::from(cell.0) + 1)
    }

    pub fn is_enrolled(&self, cell: CellId) -> bool {
        self.enrolled.contains(&cell)
    }

    /// Whether the call has been recorded already. It is refused if one of its names is another call's.
    pub fn has_recorded(&self, call: &CreateVolumes) -> Result<bool, String> {
        match call.names.iter().find_map(|name| self.entries.get_key_value(name)) {
            None => Ok(false),
            Some((_, entry)) if entry.request == Some(call.request) => Ok(true),
            Some((name, Entry { stage: Stage::Going, cell, .. })) => {
                Err(format!("volume '{name}' is still being deleted from cell {cell}"))
            }
            Some((name, _)) => Err(format!("volume '{name}' exists")),
        }
    }

    /// The sizes of the volumes that `cell` may not have heard of yet.
    pub fn coming_bytes(&self, cell: CellId) -> u64 {
        let size = |entry: &Entry| match entry.stage {
            Stage::Coming { size_bytes, .. } if entry.cell == cell => size_bytes,
            _ => 0,
        };
        self.entries.values().map(size).fold(0, u64::saturating_add)
    }

    /// The names must be free. `cells` has one for each.
    pub fn create(&mut self, call: &CreateVolumes, cells: &[CellId]) {
        let CreateVolumes { size_bytes, policy, shared, .. } = *call;
        for (name, &cell) in call.names.iter().zip(cells) {
            assert!(!self.entries.contains_key(name), "a name is in one cell at a time");
            let stage = Stage::Coming { size_bytes, policy, shared, tenant: call.tenant.clone() };
            self.set(name, Some(Entry { cell, request: Some(call.request), stage }));
        }
    }

    /// Begins a deletion that needs the consent of the volumes' cells. It must be given to [`Self::end_deletion`].
    pub fn begin_deletion(&mut self, names: &[String]) -> Result<Deletion, String> {
        let with_entry = |name: &String| match self.entries.get(name) {
            None => Err(format!("there is no volume '{name}'")),
            Some(Entry { stage: Stage::Coming { .. }, cell, .. }) => {
                Err(format!("volume '{name}' is still being created in cell {cell}"))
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
        marked: Result<(), String>,
    ) -> Result<(), String> {
        entries.keys().for_each(|name| *self.undecided.get_mut(name).expect("it was counted") -= 1);
        self.undecided.retain(|_, deletions| *deletions > 0);
        marked?;
        if let Some((name, _)) = entries.iter().find(|&(name, entry)| self.entries.get(name) != Some(entry)) {
            return Err(format!("volume '{name}' has just been deleted by somebody else"));
        }
        self.delete(&Vec::from_iter(entries.into_keys()))
    }

    /// All of them, or none.
    pub fn delete(&mut self, names: &[String]) -> Result<(), String> {
        if let Some(name) = names.iter().find(|&name| !self.entries.contains_key(name)) {
            return Err(format!("there is no volume '{name}'"));
        }
        for name in names {
            self.set(name, Some(Entry { stage: Stage::Going, ..self.entries[name] }));
        }
        Ok(())
    }

    /// The cells that have yet to create or delete one of these.
    pub fn lagging(&self, names: &[String]) -> BTreeSet<CellId> {
        let entries = names.iter().filter_map(|name| self.entries.get(name));
        entries.filter(|entry| entry.stage != Stage::There).map(|entry| entry.cell).collect()
    }

    /// Takes in what a cell holds, and returns what it has left to do. It must have been sent nothing since.
    pub fn reconcile(&mut self, cell: CellId, census: &Census) -> Option<Amend> {
        let mut unclaimed: BTreeSet<&String> = census.names.iter().collect();
        let (mut settled, mut delete) = (Vec::new(), Vec::new());
        let mut create = BTreeMap::<u64, CreateVolumes>::new();
        for (name, entry) in self.entries.iter().filter(|(_, entry)| entry.cell == cell) {
            match (&entry.stage, unclaimed.remove(name)) {
                (&Stage::Coming { size_bytes, policy, shared, ref tenant }, false) => {
                    let request = entry.request.unwrap_or_default();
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
                (Stage::Coming { .. }, true) => {
                    settled.push((name.clone(), Some(Entry { stage: Stage::There, ..*entry })));
                }
                (Stage::There, true) => {}
                (Stage::Going, true) => delete.push(name.clone()),
                (Stage::There | Stage::Going, false) => settled.push((name.clone(), None)),
            }
        }
        settled.into_iter().for_each(|(name, entry)| self.set(&name, entry));
        for name in unclaimed {
            match self.cell_of(name) {
                None => self.set(name, Some(Entry { cell, request: None, stage: Stage::There })),
                // A cell that was restored from a backup, or joined with volumes of its own. Nothing is deleted.
                Some(other) => {
                    tracing::warn!(name, %cell, %other, "a volume's name is taken in another cell")
                }
            }
        }
        if self.enrolled.insert(cell) {
            self.changes.push((format!("c/{cell}"), Some(vec![VERSION])));
        }
        let create: Vec<_> = create.into_values().collect();
        let is_called_off = |name: &&String| {
            let is_going = self.entries.get(*name).is_some_and(|entry| entry.stage == Stage::Going);
            !is_going && !self.undecided.contains_key(*name)
        };
        let unmark: Vec<_> = census.marked.iter().filter(is_called_off).cloned().collect();
        let has_work = !(create.is_empty() && delete.is_empty() && unmark.is_empty());
        has_work.then_some(Amend { permit: census.permit, create, delete, unmark })
    }

    fn set(&mut self, name: &str, entry: Option<Entry>) {
        let encode = |entry| postcard::to_extend(entry, vec![VERSION]).expect("records are plain data");
        self.changes.push((format!("n/{name}"), entry.as_ref().map(encode)));
        match entry {
            Some(entry) => self.entries.insert(name.into(), entry),
            None => self.entries.remove(name),
        };
    }

    fn apply(&mut self, key: &str, value: Option<&[u8]>) -> Option<()> {
        match (key.split_once('/')?, value) {
            (("c", cell), Some([VERSION])) => _ = self.enrolled.insert(CellId(cell.parse().ok()?)),
            (("n", name), Some([VERSION, body @ ..])) => {
                self.entries.insert(name.into(), postcard::from_bytes(body).ok()?);
            }
            (("n", name), None) => _ = self.entries.remove(name),
            _ => return None,
        }
        Some(())
    }
}

#[derive(Debug, thiserror::Error)]
#[error("cannot read record '{0}': the store is not a directory's, or is from another version of Weir")]
pub struct Unreadable(String);

/// Decodes changes as they are committed.
#[derive(Default)]
pub struct Standby {
    ledger: Ledger,
    trouble: Option<Unreadable>,
}

impl Standby {
    pub fn into_ledger(self) -> Result<Ledger, Unreadable> {
        self.trouble.map_or(Ok(self.ledger), Err)
    }
}

impl Follower for Standby {
    fn reset(&mut self) {
        *self = Self::default();
    }

    fn apply(&mut self, key: &[u8], value: Option<&[u8]>) {
        let key = String::from_utf8_lossy(key);
        if self.ledger.apply(&key, value).is_none() {
            self.trouble.get_or_insert(Unreadable(key.into()));
        }
    }
}

#[cfg(test)]
mod tests {
    use weir_wire::directory::Permit;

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

    fn census(names: &[&str]) -> Census {
        Census {
            permit: Permit(7),
            names: names.iter().map(|&name| name.into()).collect(),
            marked: Vec::new(),
        }
    }

    fn after_a_crash(ledger: Ledger) -> Ledger {
        let mut standby = Standby::default();
        ledger.changes.iter().for_each(|(key, value)| standby.apply(key.as_bytes(), value.as_deref()));
        Ledger { changes: ledger.changes, ..standby.into_ledger().unwrap() }
    }

    #[test]
    fn a_creation_that_was_recorded_is_finished_after_a_crash() {
        let mut ledger = Ledger::default();
        ledger.create(&call(1), &[CELL]);
        let mut ledger = after_a_crash(ledger);
        assert_eq!(ledger.has_recorded(&call(1)), Ok(true));
        assert!(ledger.has_recorded(&call(2)).is_err());
        assert!(ledger.reconcile(CellId(0), &census(&[])).is_none());
        assert_eq!(ledger.reconcile(CELL, &census(&[])).unwrap().create[0].names, ["a"]);
        assert!(ledger.reconcile(CELL, &census(&["a"])).is_none());
        assert!(after_a_crash(ledger).lagging(&call(1).names).is_empty());
    }

    #[test]
    fn a_name_is_free_only_once_its_cell_is_found_without_it() {
        let mut ledger = Ledger::default();
        ledger.create(&call(1), &[CELL]);
        ledger.delete(&call(1).names).unwrap();
        let mut ledger = after_a_crash(ledger);
        assert_eq!(ledger.reconcile(CELL, &census(&["a"])).unwrap().delete, ["a"]);
        assert!(ledger.has_recorded(&call(2)).is_err());
        assert!(ledger.reconcile(CELL, &census(&[])).is_none());
        assert_eq!(after_a_crash(ledger).has_recorded(&call(2)), Ok(false));
    }

    #[test]
    fn an_empty_directory_learns_the_names_from_the_cells_and_deletes_nothing() {
        let mut ledger = Ledger::default();
        assert!(ledger.reconcile(CELL, &census(&["a"])).is_none());
        assert!(ledger.reconcile(CellId(0), &census(&["a"])).is_none());
        assert_eq!(after_a_crash(ledger).cell_of("a"), Some(CELL));
    }

    #[test]
    fn records_of_format_1_are_read() {
        let mut standby = Standby::default();
        standby.apply(b"c/2", Some(&[1]));
        standby.apply(b"n/a", Some(&[1, 2, 1, 9, 1]));
        let ledger = standby.into_ledger().unwrap();
        assert_eq!((ledger.cells(), ledger.cell_of("a")), (3, Some(CellId(2))));
        assert_eq!(ledger.has_recorded(&call(9)), Ok(true));
    }
}

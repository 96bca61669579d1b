//! The entries that give backups their names. A backup exists from when its entry does, and until its tombstone does.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use weir_commands::shipments::{Backup, Finding, PER_PAGE, Place, Selection, Setback, check_backup_name};
use weir_core::compat::{Added, Gate};

use super::{Presence, REQUESTS_AT_ONCE, Vault, unless_damaged};
use crate::mover::Result;

pub(super) const ENTRIES: &str = "backups";
/// An empty object here keeps a deleted backup's name for good, since a mover that is paused may create its entry at any later
/// time. The folder is never listed, so its size slows nothing.
const TOMBSTONES: &str = "deleted";
/// A bucket whose writes hang must still be listed.
const ADOPTED_WITHIN: Duration = Duration::from_secs(5);

pub(super) enum Entry {
    Absent,
    Live(Backup),
    Deleted,
}

pub(super) fn path_of_entry(name: &str) -> String {
    format!("{ENTRIES}/{}", name.replace('@', "/"))
}

pub(super) fn path_of_tombstone(name: &str) -> String {
    format!("{TOMBSTONES}/{}", name.replace('@', "/"))
}

impl Vault {
    pub(super) async fn is_deleted(&self, name: &str, presence: Presence) -> Result<bool> {
        Ok(self.get_bytes(&path_of_tombstone(name), presence).await?.is_some())
    }

    pub(super) async fn entry(&self, name: &str, presence: Presence) -> Result<Entry> {
        let path = path_of_entry(name);
        // A deletion writes the tombstone before it removes the entry, so this order misses neither.
        let backup = match self.get(&path, presence).await {
            Err(passing @ Setback::Passing(_)) => return Err(passing),
            outcome => outcome,
        };
        let presence = if matches!(backup, Ok(None)) { presence } else { Presence::Possible };
        Ok(match self.is_deleted(name, presence).await? {
            true => Entry::Deleted,
            false => backup?.map_or(Entry::Absent, Entry::Live),
        })
    }

    pub(super) async fn has(&self, backup: &Backup) -> Result<bool> {
        Ok(matches!(self.entry(&backup.name, Presence::Expected).await?, Entry::Live(it) if it == *backup))
    }

    /// Returns the names that a list of all entries shows, or of one volume's.
    pub(super) async fn names(&self, volume: Option<String>) -> Result<Vec<String>> {
        let paths = self.list(volume.map_or(ENTRIES.into(), |it| format!("{ENTRIES}/{it}"))).await?;
        let names = paths.filter_map(|path| Some(path.split_once('/')?.1.replace('/', "@")));
        Ok(names.filter(|name| check_backup_name(name).is_ok()).collect())
    }

    pub async fn find(&self, selection: Selection) -> Result<Finding> {
        self.check_label().await?;
        let mut deleted = Added::default();
        let mut names = match selection {
            Selection::Unfinished { gate, after } => return self.find_unfinished(gate, after).await,
            Selection::One(name) => vec![name],
            Selection::These(gate, names) => {
                deleted = Added::new(gate, Vec::new());
                names
            }
            Selection::Page { volume, after } => {
                self.names(volume).await?.into_iter().filter(|name| Some(name) > after.as_ref()).collect()
            }
        };
        names.sort_unstable();
        let mut finding = Finding {
            next: names.get(PER_PAGE).map(|_| names[PER_PAGE - 1].clone()),
            deleted,
            ..Finding::default()
        };
        let read =
            async |name: String| Ok((unless_damaged(self.entry(&name, Presence::Expected).await)?, name));
        let mut entries = stream::iter(names).take(PER_PAGE).map(&read).buffered(REQUESTS_AT_ONCE);
        while let Some((entry, name)) = entries.try_next().await? {
            match entry {
                Some(Entry::Live(backup)) => finding.backups.push(backup),
                Some(Entry::Deleted) => {
                    finding.deleted.get_mut().into_iter().for_each(|all| all.push(name.clone()))
                }
                Some(Entry::Absent) => {}
                None => finding.damaged.push(name),
            }
        }
        let _until_the_next_time = self.host.timeout(ADOPTED_WITHIN, self.adopt(&finding.backups)).await;
        Ok(finding)
    }

    async fn find_unfinished(&self, gate: Gate<12>, after: Option<String>) -> Result<Finding> {
        let look = async |(name, place): (String, Place)| {
            let is_absent = async |presence| {
                Ok(matches!(unless_damaged(self.entry(&name, presence).await)?, Some(Entry::Absent)))
            };
            let is_unfinished = is_absent(Presence::Possible).await? && is_absent(Presence::Expected).await?;
            Ok(is_unfinished.then_some((name, place)))
        };
        let members = self.all_members().await?.into_iter().filter(|it| Some(&it.0) > after.as_ref());
        let found = stream::iter(members).map(&look).buffered(REQUESTS_AT_ONCE);
        let page: Vec<_> = found.try_filter_map(async |it| Ok(it)).take(PER_PAGE).try_collect().await?;
        let next = page.get(PER_PAGE - 1).map(|it| it.0.clone());
        Ok(Finding { unfinished: Added::new(gate, page), next, ..Finding::default() })
    }
}

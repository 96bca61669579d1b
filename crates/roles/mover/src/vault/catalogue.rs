//! The bucket's label, and the entries that give backups their names. A backup exists from when its entry does, and until its
//! tombstone does.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use weir_commands::shipments::{Backup, Finding, PER_PAGE, Selection, Setback, check_backup_name};
use weir_wire::refusal;

use super::{REQUESTS_AT_ONCE, Vault, ask, unless_damaged};
use crate::mover::Result;

const LABEL: &str = "weir";
const GREETING: &[u8] = b"Weir backups, format 1\n";
const ENTRIES: &str = "backups";
/// An empty object here keeps a deleted backup's name for good, since a mover that is paused may create its entry at any later
/// time. The folder is never listed, so its size slows nothing.
const TOMBSTONES: &str = "deleted";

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
    /// Labels a bucket that has no backups, and checks the label of any other.
    pub async fn prepare(&self) -> Result<()> {
        let label = Bytes::from([GREETING, &self.sealed(LABEL, &())].concat());
        if ask(self.bucket.get(LABEL.into())).await?.is_none() {
            if !ask(self.bucket.list(ENTRIES.into())).await?.is_empty() {
                let why = refusal!(
                    WrongBucket,
                    "it has a folder '{ENTRIES}' and no object '{LABEL}': choose another prefix"
                );
                return Err(Setback::Final(why));
            }
            ask(self.bucket.create(LABEL.into(), label.clone())).await?;
            if ask(self.bucket.create(LABEL.into(), label)).await? {
                ask(self.bucket.delete(LABEL.into())).await?;
                let why = refusal!(
                    WrongBucket,
                    "the server ignores If-None-Match, without which backups are not safe"
                );
                return Err(Setback::Final(why));
            }
        }
        self.check_label().await
    }

    /// A folder whose disk is not mounted looks empty, and must not be taken for a bucket without backups.
    pub async fn check_label(&self) -> Result<()> {
        let unlabelled = || {
            Setback::Passing(format!(
                "the bucket has no object '{LABEL}': it is not mounted, or has been emptied"
            ))
        };
        let label = ask(self.bucket.get(LABEL.into())).await?.ok_or_else(unlabelled)?;
        let why = match label.strip_prefix(GREETING).map(|sealed| self.opened(LABEL, sealed)) {
            Some(Ok(())) => return Ok(()),
            Some(Err(_)) => "its backups have another key",
            None => "it is not Weir's, or is of a later release",
        };
        Err(Setback::Final(refusal!(
            WrongBucket,
            "the bucket's label does not open: {why}, or the object '{LABEL}' is damaged"
        )))
    }

    pub(super) async fn entry(&self, name: &str) -> Result<Entry> {
        let path = path_of_entry(name);
        // A deletion writes the tombstone before it removes the entry, so this order misses neither.
        let object = ask(self.bucket.get(path.clone())).await?;
        let is_deleted = ask(self.bucket.get(path_of_tombstone(name))).await?.is_some();
        Ok(match object {
            _ if is_deleted => Entry::Deleted,
            None => Entry::Absent,
            Some(object) => Entry::Live(self.opened(&path, &object)?),
        })
    }

    pub(super) async fn has(&self, backup: &Backup) -> Result<bool> {
        Ok(matches!(self.entry(&backup.name).await?, Entry::Live(it) if it == *backup))
    }

    pub async fn find(&self, selection: Selection) -> Result<Finding> {
        self.check_label().await?;
        let mut names = match selection {
            Selection::One(name) => vec![name],
            Selection::Page { volume, after } => {
                let objects =
                    ask(self.bucket.list(volume.map_or(ENTRIES.into(), |it| format!("{ENTRIES}/{it}"))))
                        .await?;
                let names =
                    objects.iter().filter_map(|it| Some(it.path.split_once('/')?.1.replace('/', "@")));
                names.filter(|name| check_backup_name(name).is_ok() && Some(name) > after.as_ref()).collect()
            }
        };
        names.sort_unstable();
        let mut finding =
            Finding { next: names.get(PER_PAGE).map(|_| names[PER_PAGE - 1].clone()), ..Finding::default() };
        let read = async |name: String| Ok((unless_damaged(self.entry(&name).await)?, name));
        let mut entries = stream::iter(names).take(PER_PAGE).map(&read).buffered(REQUESTS_AT_ONCE);
        while let Some((entry, name)) = entries.try_next().await? {
            match entry {
                Some(Entry::Live(backup)) => finding.backups.push(backup),
                Some(Entry::Absent | Entry::Deleted) => {}
                None => finding.damaged.push(name),
            }
        }
        Ok(finding)
    }
}

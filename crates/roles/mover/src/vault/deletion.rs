//! Deletes a backup, and then the packs of its family that nobody needs. `weir_model::vault` checks the order of the steps.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use weir_commands::shipments::hydration::pinned_by;
use weir_commands::shipments::{Place, Setback};

use super::catalogue::{Entry, path_of_entry, path_of_tombstone};
use super::{
    PACKS, PINS, PROGRESS, REQUESTS_AT_ONCE, TABLES, Table, Vault, ask, in_family, path_of, unless_damaged,
};
use crate::mover::Result;

/// It changes before any table is removed.
const STAMP: &str = "stamp";

impl Vault {
    /// Without a `place`, its entry is damaged, and only that is removed.
    pub async fn delete(&self, name: &str, place: Option<Place>) -> Result<()> {
        let is_another = matches!(unless_damaged(self.entry(name).await)?, Some(Entry::Live(it)) if Some(it.place) != place);
        if !is_another {
            ask(self.bucket.put(path_of_tombstone(name), Bytes::new())).await?;
            self.remove([path_of_entry(name)]).await?;
        }
        // A restore must remove no pack of a backup that nobody has deleted. A deletion that comes after this look sees no pin.
        if let Some((backup, place)) = pinned_by(name).zip(place) {
            self.unpin(place).await?;
            if ask(self.bucket.get(path_of_tombstone(backup))).await?.is_none() {
                return Ok(());
            }
        }
        match place {
            Some(place) => self.erase(place).await.map_err(|setback| match setback {
                Setback::Final(why) => {
                    Setback::Final(why.context("the backup is deleted, but its room is not freed"))
                }
                passing => passing,
            }),
            None => Ok(()),
        }
    }

    async fn remove(&self, paths: impl IntoIterator<Item = String>) -> Result<()> {
        stream::iter(paths)
            .map(|path| ask(self.bucket.delete(path)))
            .buffer_unordered(REQUESTS_AT_ONCE)
            .try_collect()
            .await
    }

    pub(super) async fn unpin(&self, place: Place) -> Result<()> {
        self.remove([path_of(place, PROGRESS)]).await?;
        self.remove([path_of(place, PINS)]).await
    }

    /// Removes all that a backup has for itself. Its name must lead elsewhere for good.
    pub(super) async fn erase(&self, place: Place) -> Result<()> {
        let stamp = format!("{:016x}{:016x}\n", self.host.random(), self.host.random());
        ask(self.bucket.put(in_family(place, STAMP), stamp.into())).await?;
        self.remove([path_of(place, TABLES)]).await?;
        self.unpin(place).await?;
        self.sweep(place).await
    }

    /// A list is not taken at one instant. A new backup can hide from it behind a base that is deleted meanwhile, but then the
    /// stamp has changed.
    async fn sweep(&self, place: Place) -> Result<()> {
        let list = async |folder| {
            Ok(ask(self.bucket.list(in_family(place, folder))).await?.into_iter().map(|it| it.path))
        };
        let stamp = || ask(self.bucket.get(in_family(place, STAMP)));
        let (mut garbage, mut seen) = (BTreeSet::from_iter(list(PACKS).await?), BTreeSet::new());
        while !garbage.is_empty() {
            let before = stamp().await?;
            // A backup that ends meanwhile writes its table before it removes its pin.
            for folder in [PINS, TABLES] {
                let paths = Vec::from_iter(list(folder).await?.filter(|path| !seen.contains(path)));
                let read = async |path: String| Ok((self.needs_of(&path, folder == PINS).await?, path));
                let mut needs = stream::iter(paths).map(&read).buffer_unordered(REQUESTS_AT_ONCE);
                while let Some((table, path)) = needs.try_next().await? {
                    let Some(table) = table else { continue };
                    table.packs(place).for_each(|pack| _ = garbage.remove(&pack));
                    if folder == PINS {
                        let own = path.replace(PINS, PACKS) + "/";
                        garbage.retain(|pack| !pack.starts_with(&own));
                    }
                    seen.insert(path);
                }
            }
            if stamp().await? == before {
                return self.remove(garbage).await;
            }
        }
        Ok(())
    }

    /// Removes a pin whose backup has ended, which a mover that died or came late has left.
    async fn needs_of(&self, path: &str, is_pin: bool) -> Result<Option<Table>> {
        let Some(table) = self.get::<Table>(path).await? else { return Ok(None) };
        if is_pin && !matches!(unless_damaged(self.entry(&table.backup).await)?, Some(Entry::Absent)) {
            return self.remove([path.replace(PINS, PROGRESS), path.into()]).await.map(|()| None);
        }
        Ok(Some(table))
    }
}

//! Deletes a backup, or releases a reader's pin. `weir_model::vault` checks the order of the steps.

use bytes::Bytes;
use weir_commands::shipments::hydration::pinned_by;
use weir_commands::shipments::{Place, Setback};
use weir_host::bucket::BucketError;

use super::catalogue::{Entry, path_of_entry, path_of_tombstone};
use super::{PINS, PROGRESS, Presence, TABLES, Vault, ask, in_family, passing, path_of, unless_damaged};
use crate::mover::Result;

/// It changes before any table is removed.
pub(super) const STAMP: &str = "stamp";
/// A deletion must write a little before it frees anything, and on a full disk it uses this object's room for that.
const RESERVE: &str = "reserve";
const RESERVE_BYTES: usize = 64 << 10;

impl Vault {
    /// Without a `place`, its entry is damaged, and the rolls are searched for its name.
    pub async fn delete(&self, name: &str, place: Option<Place>) -> Result<()> {
        if let Some((backup, place)) = pinned_by(name).zip(place) {
            return self.release(name, backup, place).await;
        }
        let entry = unless_damaged(self.entry(name, Presence::Possible).await)?;
        self.remove([RESERVE.into()]).await?;
        // An entry that could not be read when the deletion was asked for may be readable by now.
        let listed = if let Some(Entry::Live(it)) = entry { Some(it.place) } else { None };
        let place = place.or(listed);
        let is_spared = listed.is_some() && listed != place;
        if !is_spared {
            ask(self.bucket.put(path_of_tombstone(name), Bytes::new())).await?;
            self.remove([path_of_entry(name)]).await?;
        }
        let place = match place {
            None => self.all_members().await?.remove(name),
            given => given,
        };
        let Some(place) = place else { return Ok(()) };
        self.erase(place).await?;
        self.free_room(place).await
    }

    /// It takes the name with an empty entry, since only that proves that the backup has none.
    pub async fn delete_unless_whole(&self, name: &str, place: Option<Place>) -> Result<()> {
        let path = path_of_entry(name);
        if !self.is_deleted(name, Presence::Possible).await?
            && !ask(self.bucket.create(path.clone(), Bytes::new())).await?
        {
            let unseen = || Setback::Passing("the bucket does not show the backup's entry".into());
            if !self.get_bytes(&path, Presence::Expected).await?.ok_or_else(unseen)?.is_empty() {
                return Ok(());
            }
        }
        self.delete(name, place).await
    }

    async fn release(&self, name: &str, backup: &str, place: Place) -> Result<()> {
        match self.bucket.put(path_of_tombstone(name), Bytes::new()).await {
            Err(why @ BucketError::Refused(_)) => {
                // A bucket that takes no writes has most likely taken no pin either.
                if self.get_bytes(&path_of(place, PINS), Presence::Expected).await?.is_none() {
                    return Ok(());
                }
                return self.remove([RESERVE.into()]).await.and(Err(passing(why)));
            }
            outcome => outcome.map_err(passing)?,
        }
        self.unpin(place).await?;
        // A restore must remove no pack of a backup that nobody has deleted. A deletion that comes after this look sees no pin.
        match self.is_deleted(backup, Presence::Possible).await? {
            true => self.free_room(place).await,
            false => Ok(()),
        }
    }

    async fn free_room(&self, place: Place) -> Result<()> {
        self.sweep(place).await.map_err(|setback| match setback {
            Setback::Final(why) => {
                Setback::Final(why.context("the backup is deleted, but its room is not freed"))
            }
            passing => passing,
        })?;
        self.keep_reserve().await;
        Ok(())
    }

    pub(super) async fn keep_reserve(&self) {
        // A file system that compresses would keep no room for zeros.
        let noise = (0..RESERVE_BYTES / 8).flat_map(|_| self.host.random().to_le_bytes()).collect();
        let _until_the_next_time = self.bucket.create(RESERVE.into(), noise).await;
    }

    pub(super) async fn unpin(&self, place: Place) -> Result<()> {
        self.remove([path_of(place, PROGRESS)]).await?;
        self.remove([path_of(place, PINS)]).await
    }

    /// Removes all that a backup has for itself, but for its packs. Its name must lead elsewhere for good.
    pub(super) async fn erase(&self, place: Place) -> Result<()> {
        let stamp = format!("{:016x}{:016x}\n", self.host.random(), self.host.random());
        ask(self.bucket.put(in_family(place, STAMP), stamp.into())).await?;
        self.remove([path_of(place, TABLES)]).await?;
        self.unpin(place).await
    }
}

//! Brings a copy of the state up to the head, even while the leader commits, takes snapshots and trims the log.

use weir_core::Term;

use super::log::Cursor;
use super::snapshot::Manifest;
use super::{COMPACTION_LOCK, Damage, HEAD, Head, ReadError};
use crate::Fitness;
use crate::store::RetryingStore;

const CHUNKS_IN_FLIGHT: usize = 8;

/// A copy of the state. It is given only what has been committed, in order.
pub trait Follower {
    /// Forgets everything. The whole state follows: a snapshot in key order, and then the changes since.
    fn reset(&mut self);

    /// Sets a key, or deletes it. A key that is deleted may never have been set.
    fn apply(&mut self, key: &[u8], value: Option<&[u8]>);

    /// Says whose whole state it has been given.
    fn has_caught_up(&self, _store: weir_core::StoreId) {}

    /// Returns how well this standby would do in place of the leader of `term`.
    fn fitness(&self, _term: Term) -> Fitness {
        Fitness::Equal
    }
}

/// Feeds one follower, and knows how far it has come.
pub struct Reader {
    store: RetryingStore,
    cursor: Option<Cursor>,
    /// The snapshot that the cursor set out from.
    origin: Option<Manifest>,
}

impl Reader {
    pub fn new(store: &RetryingStore) -> Self {
        Self { store: store.clone(), cursor: None, origin: None }
    }

    /// Returns the head that `follower` now matches, or none if the store has never been used.
    pub async fn catch_up(&mut self, follower: &mut impl Follower) -> Result<Option<Head>, ReadError> {
        loop {
            let from_scratch = self.cursor.is_none();
            let outcome = self.advance(follower).await;
            if !matches!(outcome, Err(ReadError::Damaged(_))) {
                return outcome;
            }
            // Trimming and rollbacks look like damage to a reader that began before them. It is real only
            // if it is found afresh, under a snapshot that is still in force.
            self.cursor = None;
            if from_scratch
                && (self.origin.is_none() || Some(Manifest::read(&self.store).await?) == self.origin)
            {
                return outcome;
            }
        }
    }

    /// Returns the weight of the log since `snapshot`, as nearly as the reader knows it.
    pub fn log_weight(&self, snapshot: &Manifest) -> u64 {
        let (Some(cursor), Some(origin)) = (self.cursor, self.origin) else { return 0 };
        let since = |snapshot: &Manifest| {
            cursor.metadata_version.revision.saturating_sub(snapshot.metadata_version.revision)
        };
        cursor.weight / since(&origin).max(1) * since(snapshot)
    }

    /// Returns whether the store is completely empty. Whatever is left of a history, however little, must not be
    /// written over by a new one.
    async fn store_is_unused(&self) -> Result<bool, ReadError> {
        Ok(self.store.get(COMPACTION_LOCK).await?.is_none()
            && self.store.range(&(String::new()..COMPACTION_LOCK.into()), 1).await?.is_empty())
    }

    async fn advance(&mut self, follower: &mut impl Follower) -> Result<Option<Head>, ReadError> {
        let cursor = match &mut self.cursor {
            Some(cursor) => cursor,
            None => {
                follower.reset();
                self.origin = None;
                if self.store_is_unused().await? {
                    return Ok(None);
                }
                self.store.get(HEAD).await?.ok_or(Damage::Headless)?;
                let snapshot = *self.origin.insert(Manifest::read(&self.store).await?);
                load(&self.store, &snapshot, follower).await?;
                self.cursor.insert(Cursor { metadata_version: snapshot.metadata_version, weight: 0 })
            }
        };
        let head: Head = super::read(&self.store, HEAD).await?.ok_or(Damage::Headless)?;
        cursor.replay(&self.store, head.metadata_version, |(key, value)| follower.apply(key, value)).await?;
        Ok(Some(head))
    }
}

async fn load(
    store: &RetryingStore,
    snapshot: &Manifest,
    follower: &mut impl Follower,
) -> Result<(), ReadError> {
    let take = async |records: &[(&[u8], &[u8])]| {
        records.iter().for_each(|(key, value)| follower.apply(key, Some(value)));
        Ok(())
    };
    snapshot.scan(store, CHUNKS_IN_FLIGHT, take).await
}

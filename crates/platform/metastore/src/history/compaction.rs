//! Compaction: folds the log into a new snapshot, and deletes what that replaces.
//!
//! The old snapshot and the log are read back from the store and merged, a chunk at a time. The controller's
//! own state is not involved, so nothing has to stand still, and only the log's changes are held in memory.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_core::MetadataVersion;

use super::log::{self, Cursor};
use super::snapshot::{self, Manifest, Writer};
use super::{CompactionLock, WriteError};
use crate::store::{RetryingStore, Transaction};

const MIN_LOG_WEIGHT: u64 = 4 << 20;
/// The log is compacted when it reaches a quarter of the snapshot's size. So a cold start reads up to a quarter more
/// than the snapshot, and each change is written about five times.
const SNAPSHOT_TO_LOG: u64 = 4;
/// Old entries are deleted only after this long, so that standbys which are a moment behind need not start over.
const LINGER: Duration = Duration::from_secs(1);
/// etcd commits nothing else while it deletes a range.
const ENTRIES_PER_DELETE: u64 = 500;

pub fn is_due(snapshot: &Manifest, log_weight: u64) -> bool {
    log_weight >= MIN_LOG_WEIGHT.max(snapshot.size_bytes() / SNAPSHOT_TO_LOG)
}

/// Replaces the snapshot `old` by one at `target`, which is later and has been committed.
pub async fn compact(
    store: &RetryingStore,
    compaction_lock: &mut CompactionLock,
    old: Manifest,
    target: MetadataVersion,
) -> Result<Manifest, WriteError> {
    let base = old.metadata_version.revision;
    assert!(base < target.revision, "the snapshot that is deleted is not the one that is written");
    // This clears what an interrupted run left. And since this step comes after `target`, a store that was rolled back
    // either still has `target` or fails the next step.
    let strays = Transaction::default().delete(snapshot::keys(0..base));
    compaction_lock.commit(strays.delete(snapshot::keys(base + 1..u64::MAX))).await?;

    let new = merge(store, compaction_lock, old, target).await?;

    store.host.sleep(LINGER).await;
    compaction_lock.commit(Transaction::default().delete(snapshot::keys(0..target.revision))).await?;
    let (mut start, mut end) = (0, base);
    while end <= target.revision {
        end = (end + ENTRIES_PER_DELETE).min(target.revision + 1);
        compaction_lock.commit(Transaction::default().delete(log::keys(start..end))).await?;
        start = end;
    }
    Ok(new)
}

async fn merge(
    store: &RetryingStore,
    compaction_lock: &mut CompactionLock,
    old: Manifest,
    target: MetadataVersion,
) -> Result<Manifest, WriteError> {
    let mut changes = BTreeMap::<Box<[u8]>, Option<Box<[u8]>>>::new();
    let mut cursor = Cursor { metadata_version: old.metadata_version, weight: 0 };
    cursor
        .replay(store, target, |(key, value)| drop(changes.insert(key.into(), value.map(Box::from))))
        .await?;

    let mut changes = changes.into_iter().peekable();
    let mut writer = Writer::new(compaction_lock, target);
    old.scan(store, 1, async |records| {
        for &(key, value) in records {
            let mut kept = true;
            while let Some((changed, value)) = changes.next_if(|(changed, _)| **changed <= *key) {
                kept = *changed != *key;
                if let Some(value) = value {
                    writer.push(&changed, &value).await?;
                }
            }
            if kept {
                writer.push(key, value).await?;
            }
        }
        Ok::<_, WriteError>(())
    })
    .await?;
    for (key, value) in changes {
        if let Some(value) = value {
            writer.push(&key, &value).await?;
        }
    }
    writer.finish(Transaction::default()).await
}

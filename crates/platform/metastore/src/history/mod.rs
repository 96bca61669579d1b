//! What the store holds, and how it is read and kept short.
//!
//! | Key | Value | Changed |
//! |---|---|---|
//! | `head` | [`Head`]: the last batch, and who leads | by every commit, heartbeat and takeover |
//! | `log/REVISION/PART` | [`log::Part`]: a batch of changes, nearly always whole | with the head |
//! | `lineage` | [`TermHistory`]: where each term began | by a takeover |
//! | `snapshot` | [`snapshot::Manifest`]: the snapshot in force | with the compaction lock |
//! | `chunk/REVISION/INDEX` | [`snapshot::Chunk`]: a slice of its sorted records | with the compaction lock |
//! | `turn` | who may write snapshots, and how far they have come | by each such step, and a takeover |
//!
//! Beyond these lies the key of the cluster's name. Numbers in keys are in fixed-width hexadecimal. Values are described in [`codec`].

pub mod codec;
pub mod compaction;
mod compaction_lock;
pub mod log;
mod reader;
#[cfg(test)]
mod samples;
pub mod snapshot;
mod term_history;

pub use compaction_lock::{CompactionLock, WriteError};
use futures::future::try_join_all;
pub use reader::{Follower, Reader};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
pub use term_history::TermHistory;
use weir_core::{MetadataVersion, Term};

use crate::store::{RetryingStore, StoreError};

pub const HEAD: &str = "head";
pub const TERM_HISTORY: &str = "lineage";
pub const SNAPSHOT: &str = "snapshot";
/// This key sorts after every other of the history.
pub const COMPACTION_LOCK: &str = "turn";
/// This lies beyond the keys of the history.
pub const CLUSTER_NAME: &str = "which-cluster";

/// Returns a key that sorts among those of a history, and is none of them.
pub async fn find_foreign_key(store: &RetryingStore) -> Result<Option<String>, StoreError> {
    let mut from = String::new();
    let gaps = ["chunk/", HEAD, TERM_HISTORY, "log/", SNAPSHOT, COMPACTION_LOCK].map(|own| {
        let next = own.strip_suffix('/').map_or(format!("{own}\0"), |folder| format!("{folder}0"));
        std::mem::replace(&mut from, next)..own.into()
    });
    let found = try_join_all(gaps.iter().map(|gap| store.range(gap, 1))).await?;
    Ok(found.into_iter().flatten().next().map(|(key, _)| key))
}

/// The most that one value carries. etcd takes 1.5 MiB, but small commits queue behind large ones. It is
/// just under a power of two, to which redb rounds values up.
const SLICE_BYTES: usize = 255 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The metadata version of the last batch. A takeover commits an empty batch, so this names the present term.
    pub metadata_version: MetadataVersion,
    pub term: Term,
    /// The leader's address, which is None after a restore.
    pub leader: Option<String>,
    /// This rises with every change of the head within a term.
    pub heartbeat: u64,
    /// This rises while the leader is asked to confirm its term, which shows that somebody can reach it.
    pub served: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Damage {
    #[error("`{0}` is missing")]
    Missing(String),
    #[error("`{0}` is corrupt")]
    Corrupt(String),
    #[error("`{0}` does not belong with what comes before it")]
    Misplaced(String),
    #[error("`{key}` is in format {version}, which this release cannot read")]
    UnknownFormat { key: String, version: u8 },
    #[error("it has no head: a restore is under way, or was interrupted and must be run again")]
    Headless,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("the metadata cannot be used: {0}")]
    Damaged(#[from] Damage),
    #[error(
        "the metadata store belongs to cluster '{found}'. If that is the one that you mean, give it as --cluster-name. \
         If the cluster has been renamed, delete the key `{}` below the store's prefix",
        CLUSTER_NAME
    )]
    OtherCluster { found: String },
}

pub async fn read<T: DeserializeOwned>(store: &RetryingStore, key: &str) -> Result<Option<T>, ReadError> {
    Ok(store.get(key).await?.map(|bytes| codec::open(key, &bytes)).transpose()?)
}

//! What the store holds, and how it is read and kept short.
//!
//! | Key | Value | Changed |
//! |---|---|---|
//! | `head` | [`Head`]: the last batch, and who leads | by every commit, pulse and takeover |
//! | `log/REVISION/PART` | [`log::Part`]: a batch of changes, nearly always whole | with the head |
//! | `lineage` | [`Lineage`]: where each reign began | by a takeover |
//! | `snapshot` | [`snapshot::Manifest`]: the snapshot in force | with the turn |
//! | `chunk/REVISION/INDEX` | [`snapshot::Chunk`]: a slice of its sorted records | with the turn |
//! | `turn` | who may write snapshots, and how far they have come | by each such step, and a takeover |
//!
//! Numbers in keys are in fixed-width hexadecimal. Values are described in [`codec`].

pub mod codec;
pub mod compaction;
mod lineage;
pub mod log;
mod reader;
pub mod snapshot;
mod turn;

pub use lineage::Lineage;
pub use reader::{Follower, Reader};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
pub use turn::{Turn, TurnError};
use weir_core::{Stamp, Term};

use crate::store::{Patient, StoreError};

pub const HEAD: &str = "head";
pub const LINEAGE: &str = "lineage";
pub const SNAPSHOT: &str = "snapshot";
/// Sorts after every other key.
pub const TURN: &str = "turn";

/// The most that one value carries. etcd takes 1.5 MiB, but small commits queue behind large ones. It is
/// just under a power of two, to which redb rounds values up.
const SLICE_BYTES: usize = 255 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// Of the last batch. A takeover commits an empty one, so this names the present reign.
    pub stamp: Stamp,
    pub term: Term,
    /// The leader's address. None after a restore.
    pub leader: Option<String>,
    /// Rises with every change of the head within a reign.
    pub pulse: u64,
    /// Rises while the leader is asked to confirm its reign, which shows that somebody can reach it.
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
}

pub async fn read<T: DeserializeOwned>(store: &Patient, key: &str) -> Result<Option<T>, ReadError> {
    Ok(store.get(key).await?.map(|bytes| codec::open(key, &bytes)).transpose()?)
}

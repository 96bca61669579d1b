//! Answers reads.

use bytes::Bytes;
use futures::future::try_join_all;
use weir_wire::node::{MAX_CALL_SLOTS, NodeError, Read};

use crate::store::Store;

pub async fn read(store: &Store, read: Read) -> Result<Bytes, NodeError> {
    let end = read.at.checked_add(read.count).ok_or(NodeError::Invalid)?;
    store.read(read.piece, read.at..end, read.class).await
}

/// Returns the slots of each read.
pub async fn gather(store: &Store, reads: &[Read]) -> Result<Vec<Bytes>, NodeError> {
    let class = reads.first().ok_or(NodeError::Invalid)?.class;
    let slots = reads.iter().map(|read| read.count).fold(0, u32::saturating_add);
    if slots > MAX_CALL_SLOTS || reads.iter().any(|read| read.count == 0 || read.class != class) {
        return Err(NodeError::Invalid);
    }
    try_join_all(reads.iter().map(|&one| read(store, one))).await
}

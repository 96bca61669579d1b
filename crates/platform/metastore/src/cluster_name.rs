//! Which cluster a shared store belongs to. Its address proves nothing, since another cluster may have taken that.
//!
//! The first leader that has a name writes it, as plain text. The key lies beyond those of the history, so no backup has
//! it, no restore erases it, and a release that knows no names never meets it.

use bytes::Bytes;

use crate::history::{CLUSTER_NAME, ReadError};
use crate::store::{RetryingStore, Transaction};

/// Fails if the store has a name, and this process has another or none. Returns whether only the process has one.
pub async fn check(store: &RetryingStore) -> Result<bool, ReadError> {
    if !store.is_shared() {
        return Ok(false);
    }
    let own = store.host.cluster_name();
    match store.get(CLUSTER_NAME).await? {
        Some(found) if Some(&*found) != own.map(str::as_bytes) => {
            Err(ReadError::OtherCluster { found: String::from_utf8_lossy(&found).into() })
        }
        found => Ok(found.is_none() && own.is_some()),
    }
}

/// Makes a takeover give its name to a store that has none.
pub async fn claim(store: &RetryingStore, takeover: Transaction) -> Result<Transaction, ReadError> {
    Ok(match (check(store).await?, store.host.cluster_name()) {
        (true, Some(own)) => {
            takeover.when(CLUSTER_NAME, None).put(CLUSTER_NAME, Bytes::copy_from_slice(own.as_bytes()))
        }
        _ => takeover,
    })
}

//! Which cluster a shared store belongs to. Its address proves nothing, since another cluster may have taken that.
//!
//! The first leader that has a name writes it, as plain text. The key lies beyond those of the history, so no backup has
//! it, no restore erases it, and a release that knows no names never meets it.

use bytes::Bytes;

use crate::history::ReadError;
use crate::store::{RetryingStore, Transaction};

pub const KEY: &str = "which-cluster";

/// Fails if both this process and the store have a name, and the two differ. Returns whether only the process has one.
pub async fn check(store: &RetryingStore) -> Result<bool, ReadError> {
    let Some(own) = store.host.cluster_name().filter(|_| store.is_shared()) else { return Ok(false) };
    match store.get(KEY).await? {
        Some(found) if found != own.as_bytes() => {
            Err(ReadError::OtherCluster { own: own.into(), found: String::from_utf8_lossy(&found).into() })
        }
        found => Ok(found.is_none()),
    }
}

/// Makes a takeover give its name to a store that has none.
pub async fn claim(store: &RetryingStore, takeover: Transaction) -> Result<Transaction, ReadError> {
    Ok(match (check(store).await?, store.host.cluster_name()) {
        (true, Some(own)) => takeover.when(KEY, None).put(KEY, Bytes::copy_from_slice(own.as_bytes())),
        _ => takeover,
    })
}

//! Asks a store again until it answers, and finds out what became of a transaction whose reply was lost.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use weir_host::{Backoff, Host};

use super::{Reply, Store, StoreError, Transaction};

/// This is the time of several etcd elections. Every lease has run out by then, so a leader that gives up loses little.
const GIVE_UP_AFTER: Duration = Duration::from_secs(15);
const BACKOFF: Backoff = Backoff { first: Duration::from_millis(2), longest: Duration::from_millis(100) };

#[derive(Clone)]
pub struct RetryingStore {
    pub host: Host,
    store: Rc<dyn Store>,
}

impl RetryingStore {
    pub fn new(host: &Host, store: Rc<dyn Store>) -> Self {
        Self { host: host.clone(), store }
    }

    pub fn is_shared(&self) -> bool {
        self.store.is_shared()
    }

    pub fn last_error(&self) -> Option<String> {
        self.store.last_error()
    }

    pub async fn get(&self, key: &str) -> Result<Option<Bytes>, StoreError> {
        self.retry(|| self.store.get(key)).await
    }

    /// Reads a range of keys. After a failure it asks for less, in case the reply was too large to arrive in time.
    pub async fn range(
        &self,
        keys: &Range<String>,
        limit: usize,
    ) -> Result<Vec<(String, Bytes)>, StoreError> {
        let mut limits = std::iter::successors(Some(limit), |limit| Some(limit.div_ceil(4)));
        self.retry(|| self.store.range(keys, limits.next().unwrap_or(1))).await
    }

    /// Commits a transaction. A result of false does not rule out that an earlier attempt took effect.
    pub async fn commit(&self, transaction: &Transaction) -> Result<bool, StoreError> {
        self.retry(|| self.store.commit(transaction)).await
    }

    pub async fn commit_once(&self, transaction: &Transaction) -> Result<bool, StoreError> {
        self.store.commit(transaction).await
    }

    /// Changes `key` from one value to another, along with `rest`. Returns false if someone else has changed it, in
    /// which case our change may or may not have come before theirs.
    ///
    /// The key must never hold the same value twice. A repeat or a straggler then does nothing, and finding
    /// `to` there proves that one of our attempts took effect.
    pub async fn swap(
        &self,
        key: &str,
        from: Option<Bytes>,
        to: Bytes,
        rest: Transaction,
    ) -> Result<bool, StoreError> {
        let transaction = rest.when(key, from).put(key, to.clone());
        Ok(self.commit(&transaction).await? || self.get(key).await? == Some(to))
    }

    async fn retry<'a, T>(&self, mut attempt: impl FnMut() -> Reply<'a, T>) -> Result<T, StoreError> {
        let give_up_at = self.host.now() + GIVE_UP_AFTER;
        let mut pauses = 0;
        loop {
            match attempt().await {
                // It never gives up on the first failure, since it may be this process that was held up.
                Err(error) if pauses == 0 || self.host.now() < give_up_at => {
                    tracing::debug!(%error, "asking again");
                }
                outcome => return outcome,
            }
            self.host.sleep(BACKOFF.after(pauses)).await;
            pauses += 1;
        }
    }
}

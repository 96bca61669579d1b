//! The small interface that Weir needs from a store. `weir-stores` has the real stores, and [`MemoryStore`] is
//! simulated.

mod memory;
mod retrying;

use std::ops::Range;

use bytes::Bytes;
use futures::future::LocalBoxFuture;
pub use memory::{Faults, Image, MemoryStore};
pub(crate) use retrying::RetryingStore;
use weir_core::compat::Software;

/// The store did not answer. A transaction may have taken effect, or may yet.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the metadata store did not answer: {0}")]
pub struct StoreError(pub String);

pub type Reply<'a, T> = LocalBoxFuture<'a, Result<T, StoreError>>;

/// A member's address, and then its name and the release that has started it, or why those are not known.
pub type MemberRelease = (String, Result<(String, Software), String>);

/// An ordered map whose every operation is linearizable. No value is empty.
pub trait Store {
    fn get<'a>(&'a self, key: &'a str) -> Reply<'a, Option<Bytes>>;

    /// Returns the first `limit` entries in `keys`, in order. The limit is not zero.
    fn range<'a>(&'a self, keys: &'a Range<String>, limit: usize) -> Reply<'a, Vec<(String, Bytes)>>;

    /// Commits a transaction, and returns whether its conditions held. If they did, it is durable.
    fn commit<'a>(&'a self, transaction: &'a Transaction) -> Reply<'a, bool>;

    /// Whether several controllers can use the store at once.
    fn is_shared(&self) -> bool;

    /// Returns why reads fail or else why writes do, if the last one has.
    fn last_error(&self) -> Option<String> {
        None
    }

    /// Asks each of the store's members beside which a part of Weir runs.
    fn releases(&self) -> LocalBoxFuture<'_, Vec<MemberRelease>> {
        Box::pin(async { Vec::new() })
    }
}

/// A transaction takes effect whole or not at all. No key is put twice, or both put and deleted: etcd refuses that.
#[derive(Clone, Debug, Default)]
pub struct Transaction {
    /// What each key must hold. `None` means that it must be absent.
    pub conditions: Vec<(String, Option<Bytes>)>,
    pub deletes: Vec<Range<String>>,
    pub puts: Vec<(String, Bytes)>,
}

impl Transaction {
    pub fn when(mut self, key: impl Into<String>, holds: Option<Bytes>) -> Self {
        self.conditions.push((key.into(), holds));
        self
    }

    pub fn delete(mut self, keys: Range<String>) -> Self {
        self.deletes.push(keys);
        self
    }

    pub fn put(mut self, key: impl Into<String>, value: Bytes) -> Self {
        self.puts.push((key.into(), value));
        self
    }
}

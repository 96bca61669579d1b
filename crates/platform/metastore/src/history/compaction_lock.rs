//! The right to write snapshots and to delete what they replace.
//!
//! The head changes too often to guard slow work. This lock does that instead: each step swaps it for the next
//! value, so a step fails after a takeover, a restore or a rollback, and a straggler deletes nothing.

use bytes::Bytes;
use weir_core::TermNonce;

use super::{COMPACTION_LOCK, ReadError, codec};
use crate::store::{RetryingStore, Transaction};

#[derive(Debug, thiserror::Error)]
pub enum WriteError {
    #[error("someone else has changed the store")]
    Lost,
    #[error(transparent)]
    Failed(#[from] ReadError),
}

pub struct CompactionLock {
    store: RetryingStore,
    term_nonce: TermNonce,
    step: u64,
}

impl CompactionLock {
    /// The caller must put [`Self::value`] in the store before the first step.
    pub fn new(store: &RetryingStore, term_nonce: TermNonce) -> Self {
        Self { store: store.clone(), term_nonce, step: 0 }
    }

    pub fn value(&self) -> Bytes {
        codec::seal(COMPACTION_LOCK, &(self.term_nonce, self.step))
    }

    pub async fn commit(&mut self, step: Transaction) -> Result<(), WriteError> {
        let from = self.value();
        self.step += 1;
        let swapped = self
            .store
            .swap(COMPACTION_LOCK, Some(from), self.value(), step)
            .await
            .map_err(ReadError::from)?;
        if swapped { Ok(()) } else { Err(WriteError::Lost) }
    }
}

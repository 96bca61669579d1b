//! The right to write snapshots and to delete what they replace.
//!
//! The head changes too often to guard slow work. The turn does that instead: each step swaps it for the next
//! value, so a step fails after a takeover, a restore or a rollback, and a straggler deletes nothing.

use bytes::Bytes;
use weir_core::ReignId;

use super::{ReadError, TURN, codec};
use crate::store::{Patient, Transaction};

#[derive(Debug, thiserror::Error)]
pub enum TurnError {
    #[error("someone else has changed the store")]
    Lost,
    #[error(transparent)]
    Failed(#[from] ReadError),
}

pub struct Turn {
    store: Patient,
    reign: ReignId,
    step: u64,
}

impl Turn {
    /// The caller must put [`Self::value`] in the store before the first step.
    pub fn new(store: &Patient, reign: ReignId) -> Self {
        Self { store: store.clone(), reign, step: 0 }
    }

    pub fn value(&self) -> Bytes {
        codec::seal(TURN, &(self.reign, self.step))
    }

    pub async fn commit(&mut self, step: Transaction) -> Result<(), TurnError> {
        let from = self.value();
        self.step += 1;
        let swapped = self.store.swap(TURN, Some(from), self.value(), step).await.map_err(ReadError::from)?;
        if swapped { Ok(()) } else { Err(TurnError::Lost) }
    }
}

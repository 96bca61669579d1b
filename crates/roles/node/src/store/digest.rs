//! Reads a new piece back, so that the controller need not believe the node that says it has written it.

use std::time::Duration;

use bytes::Bytes;
use weir_host::Backoff;
use weir_jobs::Hasher;
use weir_wire::node::{Digest, DigestPiece, MAX_CALL_SLOTS, NodeError};

use super::Store;
use crate::catalog::State;

const BACKOFF: Backoff = Backoff { first: Duration::from_millis(20), longest: Duration::from_secs(3) };
const MAX_REFUSALS: u32 = 8;

impl Store {
    /// This goes past the flash cache, which may have the slots of a piece that was never finished.
    pub async fn digest(&self, call: DigestPiece) -> Result<Digest, NodeError> {
        self.check_recovered()?;
        self.check_finished(&call)?;
        let mut hasher = Hasher::default();
        for at in (0..call.slots).step_by(MAX_CALL_SLOTS as usize) {
            let slots = self.read_patiently(&call, at).await?;
            hasher = self.host.offload_if_large(slots.len(), move || hasher.adding(&slots)).await;
        }
        // The writer need not have waited for the piece's record to be durable.
        self.commit().await?;
        self.check_finished(&call)?;
        Ok(hasher.finish())
    }

    fn check_finished(&self, call: &DigestPiece) -> Result<(), NodeError> {
        match self.catalog.borrow().piece(call.piece).filter(|piece| piece.state == State::Sealed) {
            Some(piece) if piece.length == call.slots => Ok(()),
            Some(piece) => Err(NodeError::Short { slots: piece.length }),
            None => Err(NodeError::Absent),
        }
    }

    async fn read_patiently(&self, call: &DigestPiece, at: u32) -> Result<Bytes, NodeError> {
        let mut refusals = 0;
        loop {
            match self.read(call.piece, at..call.slots.min(at + MAX_CALL_SLOTS), call.class).await {
                Err(NodeError::Busy) if refusals < MAX_REFUSALS => {
                    self.host.sleep(BACKOFF.after(refusals)).await
                }
                outcome => return outcome,
            }
            refusals += 1;
        }
    }
}

//! Tells the controller where extents ended.
//!
//! The log does not wait for this. Whatever an unsealed extent holds beyond its acknowledged length is also the
//! first thing in the next one, so a replay of both gives the same map.

use weir_core::ExtentNumber;

use super::Log;
use super::open_extent::{Copies, OpenExtent};
use crate::error::IoError;
use crate::extents::Extents;

impl Log {
    /// Queues an extent to be sealed at its acknowledged length.
    pub(super) fn seal(&self, extent: &OpenExtent<impl Copies>) {
        self.seal_at(extent.number, extent.acknowledged());
    }

    pub(super) fn seal_at(&self, number: ExtentNumber, slots: u32) {
        self.to_seal.borrow_mut().push((number, slots));
        self.for_sealer.raise();
    }

    /// Returns the length of the last extent that has been written and is yet to be sealed.
    pub(super) fn last_unsealed_slots(&self) -> u32 {
        self.to_seal.borrow().iter().map(|&(_, slots)| slots).rfind(|&slots| slots > 0).unwrap_or(0)
    }

    /// Waits until the writer has finished some extents, and seals them.
    pub async fn seal_next(&self, extents: &Extents) -> Result<(), IoError> {
        self.for_sealer.until(|| !self.to_seal.borrow().is_empty()).await;
        let lengths = self.to_seal.borrow().clone();
        extents.seal(&lengths).await?;
        lengths.iter().for_each(|&(number, _)| extents.mark_sealed(number));
        self.to_seal.borrow_mut().drain(..lengths.len());
        self.sealed.raise();
        Ok(())
    }
}

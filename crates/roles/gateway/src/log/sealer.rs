//! Tells the controller where extents ended.
//!
//! The log does not wait for this. Whatever an unsealed extent holds beyond its acknowledged length is also the
//! first thing in the next one, so a replay of both gives the same map.

use super::Log;
use super::open_extent::{Copies, OpenExtent};
use crate::error::IoError;
use crate::extents::Extents;

impl Log {
    /// Queues an extent to be sealed at its acknowledged length.
    pub(super) fn seal(&self, extent: &OpenExtent<impl Copies>) {
        self.to_seal.borrow_mut().push((extent.number, extent.acknowledged()));
        self.for_sealer.raise();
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

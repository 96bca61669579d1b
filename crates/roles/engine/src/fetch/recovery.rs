//! Reads slots of the log and the map, without which a volume cannot serve at all.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, select};

use super::{ExtentReader, Failure, ReadOptions, Retry};
use crate::error::IoError;
use crate::extents::Location;

/// A recovery is late after this long without progress. A replay that is merely long gets some slice sooner, and so
/// reads nothing twice.
const RECOVERY_LATE_AFTER: Duration = Duration::from_millis(300);

impl ExtentReader {
    /// Fetches slots that a volume cannot serve without. While it is starting, they do not wait long behind other reads.
    ///
    /// After an outage, the volumes that are back first fill the disks' queues as they catch up, and each step of
    /// a recovery would wait seconds behind them. So it asks again as a repair, which has a share of its own.
    pub async fn fetch_metadata(
        &self,
        first: Location,
        count: u32,
        options: ReadOptions,
    ) -> Result<Bytes, Failure> {
        let mut ordinary = pin!(self.fetch(first, count, options));
        if self.ownership.is_starting() {
            let as_repair = Box::pin(async {
                self.host().sleep(RECOVERY_LATE_AFTER).await;
                self.ownership.no_progress_for(RECOVERY_LATE_AFTER).await;
                self.fetch(first, count, options.as_repair()).await
            });
            match select(&mut ordinary, as_repair).await {
                Either::Left((outcome, _)) | Either::Right((outcome @ Ok(_), _)) => outcome,
                Either::Right((Err(_), _)) => ordinary.await,
            }
        } else {
            ordinary.await
        }
    }

    /// Keeps trying until the slots are read or known to be lost. They must not be moved meanwhile.
    pub async fn fetch_with_retries(
        &self,
        first: Location,
        count: u32,
        options: ReadOptions,
    ) -> Result<Bytes, IoError> {
        let mut retry = Retry::default();
        loop {
            match self.fetch_metadata(first, count, options).await {
                Ok(slots) => {
                    self.ownership.note_progress();
                    return Ok(slots);
                }
                Err(failure) => retry.after(self, first, failure).await?,
            }
        }
    }
}

//! Reads slots of the log and the map, without which a volume cannot serve at all.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use weir_core::slot::Tag;
use weir_format::protection::{Plain, Revealed};

use super::{ExtentReader, Failed, Failure, ReadOptions, Retry};
use crate::error::IoError;
use crate::extents::Location;

/// A recovery is late after this long without progress. A replay that is merely long gets some slice sooner, and so
/// reads nothing twice.
const RECOVERY_LATE_AFTER: Duration = Duration::from_millis(300);

impl ExtentReader {
    /// Fetches slots that a volume cannot serve without. While it is starting, they do not wait long behind other reads.
    pub async fn fetch_metadata(
        &self,
        first: Location,
        count: u32,
        options: ReadOptions,
    ) -> Result<Revealed, Failure> {
        self.as_metadata(options, async |options| self.fetch(first, count, options).await).await
    }

    /// After an outage, the volumes that are back first fill the disks' queues as they catch up, and each step of
    /// a recovery would wait seconds behind them. So it asks again as a repair, which has a share of its own.
    pub(super) async fn as_metadata<T>(
        &self,
        options: ReadOptions,
        attempt: impl AsyncFn(ReadOptions) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let mut ordinary = pin!(attempt(options));
        if self.ownership.is_starting() {
            let as_repair = Box::pin(async {
                self.host().sleep(RECOVERY_LATE_AFTER).await;
                self.ownership.no_progress_for(RECOVERY_LATE_AFTER).await;
                attempt(options.as_repair()).await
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
    ) -> Result<Revealed, IoError> {
        self.with_retries(first, options, async |options| self.fetch(first, count, options).await).await
    }

    pub async fn fetch_tags_with_retries(
        &self,
        first: Location,
        count: u32,
        options: ReadOptions,
    ) -> Result<Vec<Tag>, IoError> {
        self.with_retries(first, options, async |options| self.fetch_tags(first, count, options).await).await
    }

    /// Keeps trying to read the part of a summary that was born `at` a slot, wherever it is moved meanwhile.
    pub async fn fetch_summary_with_retries(
        &self,
        at: Location,
        options: ReadOptions,
    ) -> Result<Vec<Plain>, IoError> {
        let mut retry = Retry::default();
        loop {
            match self.fetch_summary(at, 1, options).await {
                Ok(part) => return Ok(part),
                Err(Failed { at, failure }) => retry.after(self, at, failure).await?,
            }
        }
    }

    async fn with_retries<T>(
        &self,
        first: Location,
        options: ReadOptions,
        attempt: impl AsyncFn(ReadOptions) -> Result<T, Failure>,
    ) -> Result<T, IoError> {
        let mut retry = Retry::default();
        loop {
            match self.as_metadata(options, &attempt).await {
                Ok(slots) => {
                    self.ownership.note_progress();
                    return Ok(slots);
                }
                Err(failure) => retry.after(self, first, failure).await?,
            }
        }
    }
}

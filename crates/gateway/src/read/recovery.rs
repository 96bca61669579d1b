//! Reading the log and the map, which a volume cannot do without.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, select};

use super::{Failure, ReadOptions, Retry};
use crate::map::Location;
use crate::volume::{IoError, Volume};

/// A replay that is merely long gets some slice this often, and so reads nothing twice.
const RECOVERY_LATE_AFTER: Duration = Duration::from_millis(300);

impl Volume {
    /// As `fetch`, but a volume that is starting does not wait its turn for long.
    ///
    /// After an outage, the volumes that are back first fill the disks' queues as they catch up, and each step of
    /// a recovery would wait seconds behind them. So it asks again as a repair, which has a share of its own.
    pub async fn fetch_needed(
        &self,
        first: Location,
        count: u32,
        want: ReadOptions,
    ) -> Result<Bytes, Failure> {
        let mut in_turn = pin!(self.fetch(first, count, want));
        if self.is_starting() {
            let as_repair = Box::pin(async {
                self.host().sleep(RECOVERY_LATE_AFTER).await;
                self.no_progress_for(RECOVERY_LATE_AFTER).await;
                self.fetch(first, count, want.as_repair()).await
            });
            match select(&mut in_turn, as_repair).await {
                Either::Left((outcome, _)) | Either::Right((outcome @ Ok(_), _)) => outcome,
                Either::Right((Err(_), _)) => in_turn.await,
            }
        } else {
            in_turn.await
        }
    }

    /// For slots that stay where they are, such as those being replayed.
    pub async fn fetch_surely(
        &self,
        first: Location,
        count: u32,
        want: ReadOptions,
    ) -> Result<Bytes, IoError> {
        let mut retry = Retry::default();
        loop {
            match self.fetch_needed(first, count, want).await {
                Ok(slots) => {
                    self.note_progress();
                    return Ok(slots);
                }
                Err(failure) => retry.after(self, first, failure).await?,
            }
        }
    }
}

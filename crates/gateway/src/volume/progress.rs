//! Whether a volume that is starting or leaving is getting anywhere. Waits on it are bounded by that, not by time.

use std::pin::pin;
use std::time::Duration;

use futures::future::select;

use super::{Phase, Volume};

impl Volume {
    /// Whether it has yet to answer the requests that it was attached for.
    pub fn is_starting(&self) -> bool {
        self.is_recovering() || self.early_requests.try_write().is_err()
    }

    /// A step has been taken that will not be taken again under this epoch.
    pub fn note_progress(&self) {
        if self.phase.get() != Phase::Serving {
            self.progressed_at.set(self.host().now());
        }
    }

    pub async fn no_progress_for(&self, period: Duration) {
        while self.host().now() < self.progressed_at.get() + period {
            self.host().sleep_until(self.progressed_at.get() + period).await;
        }
    }

    pub(super) async fn while_progressing(&self, stuck_after: Duration, work: impl Future) {
        select(pin!(work), pin!(self.no_progress_for(stuck_after))).await;
    }
}

//! Tracks whether a volume that is starting or leaving is making progress. Waits for it are bounded by that, and not
//! by a fixed time.

use std::pin::pin;
use std::time::Duration;

use futures::future::select;
use weir_host::Instant;

use super::{Ownership, Phase};

impl Ownership {
    /// Whether the volume has yet to answer the requests that it was claimed for.
    pub fn is_starting(&self) -> bool {
        self.is_recovering() || self.early_requests.try_write().is_err()
    }

    /// Notes a step that will not be taken again under this epoch.
    pub fn note_progress(&self) {
        if self.phase() != Phase::Serving {
            self.progressed_at.set(self.host.now());
        }
    }

    /// Returns when the volume entered its phase, or took the last step towards the next.
    pub fn progressed_at(&self) -> Instant {
        self.progressed_at.get()
    }

    pub async fn no_progress_for(&self, period: Duration) {
        while self.host.now() < self.progressed_at() + period {
            self.host.sleep_until(self.progressed_at() + period).await;
        }
    }

    /// Waits for `work`, but gives up once there has been no progress for `stuck_after`.
    pub async fn while_progressing(&self, stuck_after: Duration, work: impl Future) {
        select(pin!(work), pin!(self.no_progress_for(stuck_after))).await;
    }
}

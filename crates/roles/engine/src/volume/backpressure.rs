//! Holds a volume to the pace of its own heavy work.
//!
//! While it makes garbage faster than a crowded cell can clean it, its writes keep to a [pace](crate::gc::WritePace), which
//! is one of the rules of its [admission](super::admission).
//!
//! Requests that go through many leaves of the map take turns, so that the thread's other volumes come in between.

use tokio::sync::{Semaphore, SemaphorePermit};
use weir_host::Instant;

use super::Volume;
use crate::blocks::BLOCK;
use crate::wait_queue::WaitQueue;

/// The trims that are under way span no more leaves than this, which is 1 GiB. Their leaves are pinned, and the log may
/// have them all applied in one step.
const MAX_LEAVES_BEING_TRIMMED: usize = 1024;

pub(super) struct Backpressure {
    behind_long_steps: WaitQueue,
    leaves_being_trimmed: Semaphore,
}

impl Default for Backpressure {
    fn default() -> Self {
        Self {
            behind_long_steps: WaitQueue::default(),
            leaves_being_trimmed: Semaphore::new(MAX_LEAVES_BEING_TRIMMED),
        }
    }
}

impl Volume {
    pub(super) fn outruns_cleaner(&self) -> bool {
        self.keeper.write_pace.is_needed(self.ownership.cell.space().crowding())
    }

    /// Returns when a write may begin. Trims cost nothing, since they are what makes room.
    pub(super) fn take_cleaners_turn(&self, written_bytes: u64, now: Instant) -> Instant {
        let crowding = self.ownership.cell.space().crowding();
        self.keeper.write_pace.take_turn(written_bytes.div_ceil(BLOCK), crowding, now)
    }

    /// Lets one request of this volume through for each turn of the thread's loop.
    pub(super) async fn wait_for_long_step(&self) {
        self.backpressure.behind_long_steps.go_through(self.ownership.host.yield_now()).await;
    }

    /// Waits for a permit, which a trim of so many `leaves` keeps until it has been applied.
    pub(super) async fn wait_for_long_trim(&self, leaves: u32) -> SemaphorePermit<'_> {
        let permit = self.backpressure.leaves_being_trimmed.acquire_many(leaves).await;
        self.wait_for_long_step().await;
        permit.expect("the semaphore is never closed")
    }
}

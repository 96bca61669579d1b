//! Slows a volume's requests for work that [outranks](crate::scheduler::Scheduler::outranks_clients) them.
//!
//! While other volumes are being recovered, one that has only just been recovered runs a few requests at a time.
//! Among many volumes that still keeps the network busy. A volume's first writes count as a part of its recovery,
//! since they need a new extent, and each of their round trips would wait behind the others' backlogs.
//!
//! While the maps' pages change faster than checkpoints store them, writes wait. A changed page cannot be evicted,
//! so nothing else would bound their memory. A volume waits only for its own checkpoint to begin, so one that is
//! stuck stops no other.
//!
//! While a volume makes garbage faster than a crowded cell can clean it, its writes keep to a [pace](crate::gc::WritePace).
//!
//! While a volume [floods](crate::floods) the gateway at the expense of quiet ones, its requests are spaced out.
//!
//! Requests that go through many leaves of the map take turns, so that the thread's other volumes come in between.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use tokio::sync::{Semaphore, SemaphorePermit};
use weir_host::Instant;

use super::Volume;
use crate::blocks::BLOCK;
use crate::gc::FREE_CHANGED_PAGES;
use crate::scheduler::Class;
use crate::wait_queue::WaitQueue;

/// A volume yields to recoveries for this long after it has begun to serve.
const CATCHING_UP_FOR: Duration = Duration::from_secs(5);
const REQUESTS_AT_ONCE: usize = 8;
/// The requests ahead may be stuck, and the wait for recoveries must not make a client give up.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// A large request puts off the next for seconds, and by then the limit may have been lifted.
const LOOK_FOR_LIFTED_LIMIT_EVERY: Duration = Duration::from_millis(250);
/// The trims that are under way span no more leaves than this, which is 1 GiB. Their leaves are pinned, and the log may
/// have them all applied in one step.
const MAX_LEAVES_BEING_TRIMMED: usize = 1024;

pub(super) struct Backpressure {
    behind_recoveries: WaitQueue,
    running_beside_recoveries: Semaphore,
    behind_checkpoint: WaitQueue,
    behind_cleaner: WaitQueue,
    behind_flood_limit: WaitQueue,
    behind_long_steps: WaitQueue,
    /// The volume has been taken over after a failure, and no write has been carried out since.
    pub awaits_first_write: Cell<bool>,
    leaves_being_trimmed: Semaphore,
}

impl Default for Backpressure {
    fn default() -> Self {
        Self {
            behind_recoveries: WaitQueue::default(),
            running_beside_recoveries: Semaphore::new(REQUESTS_AT_ONCE),
            behind_checkpoint: WaitQueue::default(),
            behind_cleaner: WaitQueue::default(),
            behind_flood_limit: WaitQueue::default(),
            behind_long_steps: WaitQueue::default(),
            awaits_first_write: Cell::new(false),
            leaves_being_trimmed: Semaphore::new(MAX_LEAVES_BEING_TRIMMED),
        }
    }
}

impl Volume {
    /// Whether a request must [wait](Self::yield_to_recoveries), if only not to overtake those that do.
    pub(super) fn is_yielding(&self) -> bool {
        self.competes_with_recoveries() || !self.backpressure.behind_recoveries.is_empty()
    }

    fn competes_with_recoveries(&self) -> bool {
        self.scheduler.outranks_clients(Class::Recovery)
            && self.ownership.host.now() < self.ownership.progressed_at() + CATCHING_UP_FOR
    }

    /// Waits for a permit, which the request keeps until it has been carried out.
    pub(super) async fn yield_to_recoveries(&self) -> Option<SemaphorePermit<'_>> {
        let (host, backpressure) = (&self.ownership.host, &self.backpressure);
        let deadline = host.now() + LONGEST_WAIT;
        let wait = async {
            let permit = pin!(backpressure.running_beside_recoveries.acquire());
            let is_clear = pin!(self.scheduler.eased.until(|| !self.competes_with_recoveries()));
            match host.timeout(deadline - host.now(), select(permit, is_clear)).await {
                Ok(Either::Left((permit, _))) => permit.ok(),
                Ok(Either::Right(_)) | Err(_) => None,
            }
        };
        backpressure.behind_recoveries.go_through(wait).await
    }

    /// Whether a request must [wait](Self::keep_to_flood_limit), if only not to overtake those that do.
    pub(super) fn is_flood_limited(&self) -> bool {
        self.meter.is_limited() || !self.backpressure.behind_flood_limit.is_empty()
    }

    pub(super) async fn keep_to_flood_limit(&self, network_bytes: u64) {
        let turn = async {
            let start = self.meter.take_turn(network_bytes, self.ownership.host.now());
            self.sleep_while_limited(start, || self.meter.is_limited()).await;
        };
        self.backpressure.behind_flood_limit.go_through(turn).await;
    }

    async fn sleep_while_limited(&self, until: Instant, is_limited: impl Fn() -> bool) {
        let host = &self.ownership.host;
        while host.now() < until && is_limited() {
            host.sleep_until(until.min(host.now() + LOOK_FOR_LIFTED_LIMIT_EVERY)).await;
        }
    }

    /// Whether a write must [wait](Self::keep_to_cleaners_pace), if only not to overtake those that do.
    pub(super) fn is_paced_by_cleaner(&self) -> bool {
        self.outruns_cleaner() || !self.backpressure.behind_cleaner.is_empty()
    }

    fn outruns_cleaner(&self) -> bool {
        self.keeper.write_pace.is_needed(self.ownership.cell.space().crowding())
            && self.ownership.takes_requests()
    }

    /// Trims cost nothing, since they are what makes room.
    pub(super) async fn keep_to_cleaners_pace(&self, written_bytes: u64) {
        let turn = async {
            let (crowding, now) = (self.ownership.cell.space().crowding(), self.ownership.host.now());
            let start = self.keeper.write_pace.take_turn(written_bytes.div_ceil(BLOCK), crowding, now);
            self.sleep_while_limited(start, || self.outruns_cleaner()).await;
        };
        self.backpressure.behind_cleaner.go_through(turn).await;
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

    /// Whether a write must [wait](Self::let_checkpoints_catch_up), if only not to overtake those that do.
    pub(super) fn holds_writes_back(&self) -> bool {
        self.is_ahead_of_checkpoints() || !self.backpressure.behind_checkpoint.is_empty()
    }

    /// A write that the log would refuse changes no page, and must not wait for a checkpoint that cannot be stored.
    fn is_ahead_of_checkpoints(&self) -> bool {
        self.scheduler.outranks_clients(Class::Metadata)
            && !self.log.has_nowhere_to_go()
            && self.map.borrow().changed_pages() >= FREE_CHANGED_PAGES
    }

    pub(super) async fn let_checkpoints_catch_up(&self) {
        let may_go_on = || {
            let must_wait = self.ownership.takes_requests() && self.is_ahead_of_checkpoints();
            if must_wait {
                self.checkpointer.request();
            }
            !must_wait
        };
        self.backpressure.behind_checkpoint.go_through(self.scheduler.eased.until(may_go_on)).await;
    }
}

//! Volumes that are being recovered go before those that have just been.
//!
//! When a gateway dies, its volumes arrive together, each with seconds of requests to catch up on. The first to be
//! recovered would fill this gateway's network with them, and each of the others' dozen round trips would wait in that
//! queue. So meanwhile they run a few requests at a time, which among many volumes still keeps the network busy.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use tokio::sync::{Semaphore, SemaphorePermit};
use weir_host::{Host, Signal};

use super::Volume;
use super::wait_queue::WaitQueue;

/// A recovery that takes longer is waiting for something else.
const HELD_AT_MOST: Duration = Duration::from_secs(3);
/// After a volume has begun to serve. From then on it yields to nobody.
const CATCHING_UP_FOR: Duration = Duration::from_secs(5);
const REQUESTS_AT_ONCE: usize = 8;
/// The requests ahead may be stuck, and this wait must not make a client give up.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

/// Of a gateway.
#[derive(Default)]
pub struct RightOfWay {
    holders: Cell<usize>,
    is_free: Signal,
}

impl RightOfWay {
    pub(super) async fn hold_during<T>(&self, host: &Host, recovery: impl Future<Output = T>) -> T {
        let (held, mut recovery) = (Held::new(self), pin!(recovery));
        let in_time = host.timeout(HELD_AT_MOST, &mut recovery).await;
        drop(held);
        match in_time {
            Ok(outcome) => outcome,
            Err(_) => recovery.await,
        }
    }

    fn is_held(&self) -> bool {
        self.holders.get() > 0
    }
}

/// Gives it up, however the recovery ends.
struct Held<'a>(&'a RightOfWay);

impl<'a> Held<'a> {
    fn new(right_of_way: &'a RightOfWay) -> Self {
        right_of_way.holders.update(|holders| holders + 1);
        Self(right_of_way)
    }
}

impl Drop for Held<'_> {
    fn drop(&mut self) {
        self.0.holders.update(|holders| holders - 1);
        if !self.0.is_held() {
            self.0.is_free.raise();
        }
    }
}

/// Of a volume.
pub(super) struct Yielding {
    line: WaitQueue,
    lanes: Semaphore,
}

impl Default for Yielding {
    fn default() -> Self {
        Self { line: WaitQueue::default(), lanes: Semaphore::new(REQUESTS_AT_ONCE) }
    }
}

impl Volume {
    /// Whether requests must go through [`Self::yield_to_recoveries`].
    pub(super) fn is_yielding(&self) -> bool {
        self.is_in_the_way() || !self.yielding.line.is_empty()
    }

    fn is_in_the_way(&self) -> bool {
        self.shared.right_of_way.is_held() && self.host().now() < self.progressed_at.get() + CATCHING_UP_FOR
    }

    /// The request keeps the result until it has been carried out.
    pub(super) async fn yield_to_recoveries(&self) -> Option<SemaphorePermit<'_>> {
        let (host, Yielding { line, lanes }) = (self.host(), &self.yielding);
        let deadline = host.now() + LONGEST_WAIT;
        line.go_through(async {
            let is_clear = pin!(self.shared.right_of_way.is_free.until(|| !self.is_in_the_way()));
            match host.timeout(deadline - host.now(), select(pin!(lanes.acquire()), is_clear)).await {
                Ok(Either::Left((lane, _))) => lane.ok(),
                Ok(Either::Right(_)) | Err(_) => None,
            }
        })
        .await
    }
}

//! What may change about a volume while it is in use: its size, its caps, its policy, and which extents it keeps.
//!
//! Lookups, grants and notifications all bring them, in any order, so the highest revision wins.

use std::cell::Cell;
use std::time::Duration;

use weir_core::Policy;
use weir_host::{Host, Instant, Signal};
use weir_wire::control::VolumeInfo;
use weir_wire::usage::Caps;
use weir_wire::versions::Keeping;

use super::bucket::Bucket;
use crate::wait_queue::WaitQueue;

/// A request that waits for a cap looks this often whether it is still wanted.
const LOOK_AGAIN: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct VolumeLimits {
    revision: Cell<u64>,
    size_bytes: Cell<u64>,
    caps: Cell<Caps>,
    keeping: Cell<Keeping>,
    is_flattening: Cell<bool>,
    is_deleted: Cell<bool>,
    policy: Cell<Option<Policy>>,
    changed: Signal,
    /// The first bucket is for requests, and the second for bytes.
    buckets: Cell<[Bucket; 2]>,
    queue: WaitQueue,
}

impl VolumeLimits {
    pub fn learn(&self, info: &VolumeInfo) {
        if info.revision >= self.revision.get() {
            self.revision.set(info.revision);
            self.size_bytes.set(info.size_bytes);
            self.keeping.set(info.keeping);
            self.policy.set(Some(info.policy));
            self.is_flattening.set(info.is_flattening);
            self.is_deleted.set(info.is_deleted);
            if self.caps.replace(info.caps) != info.caps {
                self.buckets.take();
                self.changed.raise();
            }
        }
    }

    pub fn revision(&self) -> u64 {
        self.revision.get()
    }

    pub fn size_bytes(&self) -> u64 {
        self.size_bytes.get()
    }

    pub fn keeping(&self) -> Keeping {
        self.keeping.get()
    }

    pub fn policy(&self) -> Policy {
        self.policy.get().expect("a volume's limits are learnt before it is used")
    }

    pub fn is_flattening(&self) -> bool {
        self.is_flattening.get()
    }

    pub fn is_deleted(&self) -> bool {
        self.is_deleted.get()
    }

    /// Whether requests must go through [`Self::admit`]. After a cap is lifted they do until the queue is empty.
    pub fn is_capped(&self) -> bool {
        self.caps.get() != Caps::default() || !self.queue.is_empty()
    }

    /// Waits until the caps allow one request of `bytes`, or it is no longer wanted. Returns whether it waited.
    pub async fn admit(&self, host: &Host, bytes: u64, is_wanted: impl Fn() -> bool) -> bool {
        let is_behind_others = !self.queue.is_empty();
        self.queue.go_through(self.wait_for_buckets(host, bytes, is_wanted)).await || is_behind_others
    }

    async fn wait_for_buckets(&self, host: &Host, bytes: u64, is_wanted: impl Fn() -> bool) -> bool {
        let mut has_waited = false;
        while is_wanted() {
            let (caps, pause) = (self.caps.get(), self.try_take(host.now(), bytes));
            if pause.is_zero() {
                break;
            }
            has_waited = true;
            let _ = host.timeout(pause.min(LOOK_AGAIN), self.changed.until(|| self.caps.get() != caps)).await;
        }
        has_waited
    }

    /// Takes from both buckets, or else says how long until it can.
    fn try_take(&self, now: Instant, bytes: u64) -> Duration {
        let (caps, [for_ops, for_bytes]) = (self.caps.get(), self.buckets.get());
        let pause = for_ops.pause(now).max(for_bytes.pause(now));
        if pause.is_zero() {
            self.buckets.set([
                for_ops.drawn(now, 1, caps.ops_per_second),
                for_bytes.drawn(now, bytes, caps.bytes_per_second),
            ]);
        }
        pause
    }
}

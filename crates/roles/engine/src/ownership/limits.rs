//! What may change about a volume while it is in use: its size, its caps, its policy, and which extents it keeps.
//!
//! Lookups, grants and notifications all bring them, in any order, so the highest revision wins. But a revision may
//! have been lost with the store, so a record that is known to be the later word wins whatever its revision.

use std::cell::{Cell, Ref, RefCell};
use std::time::Duration;

use weir_core::Policy;
use weir_host::{Instant, Signal};
use weir_wire::types::usage::Caps;
use weir_wire::types::{Keeping, VolumeInfo};

use super::bucket::Bucket;

#[derive(Default)]
pub struct VolumeLimits {
    newest: RefCell<Option<VolumeInfo>>,
    learnt_at: Cell<Instant>,
    may_have_been_lost: Cell<bool>,
    caps: Cell<Caps>,
    pub(crate) changed: Signal,
    /// The first bucket is for requests, and the second for bytes.
    buckets: Cell<[Bucket; 2]>,
}

impl VolumeLimits {
    pub fn learn(&self, now: Instant, info: &VolumeInfo) {
        if self.newest.borrow().as_ref().is_none_or(|newest| info.revision >= newest.revision) {
            return self.replace(now, info);
        }
        // A client may have been told this size, and nothing is ever written past the one that is kept here.
        if info.size_bytes > self.size_bytes() {
            let grown = VolumeInfo { size_bytes: info.size_bytes, ..self.info().clone() };
            self.replace(now, &grown);
        }
        self.may_have_been_lost.set(true);
    }

    /// Whether a record with a lower revision has come since the newest, which may then have been lost with the store.
    pub fn may_have_been_lost(&self) -> bool {
        self.may_have_been_lost.get()
    }

    /// Takes in a record that a leader has read no earlier than `since`.
    pub fn learn_as_of(&self, now: Instant, info: &VolumeInfo, since: Instant) {
        if self.learnt_at.get() <= since { self.replace(now, info) } else { self.learn(now, info) }
    }

    fn replace(&self, now: Instant, info: &VolumeInfo) {
        self.may_have_been_lost.set(false);
        if self.newest.borrow().as_ref() != Some(info) {
            self.learnt_at.set(now);
        }
        if self.newest.replace(Some(info.clone())).is_some_and(|old| old.size_bytes < info.size_bytes) {
            self.changed.raise();
        }
        let burst = self.burst();
        if self.caps.replace(info.caps_in_force()) != info.caps_in_force() {
            self.buckets.update(|all| all.map(|bucket| bucket.without_debt(now, burst.min(self.burst()))));
            self.changed.raise();
        }
    }

    /// Returns the newest record that has been learnt.
    pub fn info(&self) -> Ref<'_, VolumeInfo> {
        Ref::map(self.newest.borrow(), |newest| {
            newest.as_ref().expect("a volume's limits are learnt before it is used")
        })
    }

    pub fn revision(&self) -> u64 {
        self.info().revision
    }

    pub fn size_bytes(&self) -> u64 {
        self.info().size_bytes
    }

    /// Returns the size, once that is larger.
    pub async fn until_larger_than(&self, bytes: u64) -> u64 {
        self.changed.until_some(|| Some(self.size_bytes()).filter(|&size| size > bytes)).await
    }

    pub fn keeping(&self) -> Keeping {
        self.info().keeping
    }

    pub fn policy(&self) -> Policy {
        self.info().policy
    }

    /// All of a volume that is always on flash might not fit on the node beside its gateway. First copies are spread by flash.
    pub fn prefers_nearest_copy(&self) -> bool {
        self.flash_class() != weir_core::FlashClass::Always
    }

    pub fn flash_class(&self) -> weir_core::FlashClass {
        self.info().flash_class()
    }

    pub fn is_flattening(&self) -> bool {
        self.info().is_flattening
    }

    pub fn is_deleted(&self) -> bool {
        self.info().is_deleted
    }

    pub fn is_capped(&self) -> bool {
        self.caps.get().limit_anything()
    }

    /// Returns when the caps allow so many requests and bytes, which have been next in line `since` then. They are charged
    /// only if that is `now`. So a request that is given up costs nothing, and no debt stays behind when the volume moves.
    pub fn try_to_pay(&self, (ops, bytes): (u64, u64), since: Instant, now: Instant) -> Instant {
        let (caps, [for_ops, for_bytes]) = (self.caps.get(), self.buckets.get());
        let drawn = [
            for_ops.drawn(since, ops, caps.ops_per_second),
            for_bytes.drawn(since, bytes, caps.bytes_per_second),
        ];
        let pause = drawn[0].pause(now, self.burst()).max(drawn[1].pause(now, self.burst()));
        if pause.is_zero() {
            self.buckets.set(drawn);
        }
        now + pause
    }

    /// Call this when the volume is granted, since its last owner may have used all but the time for which it has `rested`.
    pub fn empty_buckets(&self, now: Instant, rested: Duration) {
        self.buckets.set([Bucket::holding(now, self.burst(), rested); 2]);
    }

    fn burst(&self) -> Duration {
        Duration::from_secs(self.caps.get().burst_seconds.get().map_or(0, |seconds| seconds.get().into()))
    }
}

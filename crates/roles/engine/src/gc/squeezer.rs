//! A snapshot's garbage collection. Its map is never rewritten, so nothing can be cleaned.
//!
//! Its owner deletes the extents that it keeps and does not use, which takes no room and waits for nothing. For those that
//! are sparse it scans the map, and has the controller squeeze them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use weir_core::compat::Gate;
use weir_core::size::MIB;
use weir_core::{ExtentNumber, SlotBitmap};
use weir_host::{Backoff, Signal};
use weir_wire::control::Garbage;
use weir_wire::control::versions::{Review, Squeeze, Squeezed};

use super::squeeze_plan::{Plan, SnapshotExtent};
use crate::blocks::BLOCK;
use crate::error::IoError;
use crate::extents::{Extents, Location};
use crate::fetch::ExtentReader;
use crate::map::{Scan, SnapshotMap};
use crate::ownership::Ownership;
use crate::scheduler::{Class, Scheduler, Urgency};

/// One scan serves extents of up to this many slots in all. That is 512 GiB, and their bitmaps take 16 MiB.
const MAX_SLOTS_PER_SCAN: u64 = 1 << 27;
/// However small its bitmaps are, a round counts as this many mebibytes, which bounds how many snapshots have one.
const LEAST_ROUND_COST: u32 = 4;
const SQUEEZES_AT_ONCE: usize = 8;
/// A request is repeated after this long, since the controller may have dropped it.
const ASK_AGAIN: Backoff = Backoff { first: Duration::from_millis(500), longest: Duration::from_secs(10) };
/// After about ten minutes the round ends, so that an extent which cannot be squeezed does not hold up other snapshots.
const MAX_REQUESTS: u32 = 64;
const AFTER_A_FAILURE: Backoff = Backoff { first: Duration::from_secs(1), longest: Duration::from_secs(300) };
/// While there is garbage, it is measured this often, and less often if there are very many extents.
const BETWEEN_LOOKS: (Duration, Duration) = (Duration::from_millis(200), Duration::from_micros(100));

pub struct Squeezer {
    ownership: Rc<Ownership>,
    extents: Rc<Extents>,
    extent_reader: Rc<ExtentReader>,
    scheduler: Rc<Scheduler>,
    /// The exact number of live slots in each extent that a scan has covered.
    scanned: RefCell<BTreeMap<ExtentNumber, u32>>,
    is_review_wanted: Cell<bool>,
    /// Whether the controller has been told that there is nothing left to do.
    is_finished: Cell<bool>,
    changed: Signal,
}

impl Squeezer {
    pub fn new(
        ownership: Rc<Ownership>,
        extents: Rc<Extents>,
        extent_reader: Rc<ExtentReader>,
        scheduler: Rc<Scheduler>,
    ) -> Self {
        let (scanned, is_finished, changed) = Default::default();
        let is_review_wanted = Cell::new(true);
        Self { ownership, extents, extent_reader, scheduler, scanned, is_review_wanted, is_finished, changed }
    }

    /// Makes the task look at the extents that the snapshot has inherited, and report to the controller.
    pub fn request_review(&self) {
        self.is_review_wanted.set(true);
        self.changed.raise();
    }

    pub fn has_nothing_due(&self) -> bool {
        self.is_finished.get() && !self.is_review_wanted.get()
    }

    /// Runs the task. It returns only once the volume has closed.
    pub async fn run(&self, map: SnapshotMap) -> Result<(), IoError> {
        try_join(self.keep_reviewing(&map), self.keep_squeezing(&map)).await.map(drop)
    }

    async fn keep_reviewing(&self, map: &SnapshotMap) -> Result<(), IoError> {
        let Ownership { host, info, epoch, limits, .. } = &*self.ownership;
        loop {
            let is_wanted = self.is_review_wanted.take();
            self.is_finished.set(false);
            let (Plan { dead, garbage_bytes, .. }, keeping) = (self.plan(map), limits.keeping());
            let garbage = Garbage(garbage_bytes);
            self.extents.set_garbage(garbage);
            // While there is garbage, renewals report it. When none is left, a review must record that, or the
            // snapshot would be adopted again.
            if is_wanted || !dead.is_empty() || garbage_bytes == 0 {
                self.extents.remove(&dead);
                let holding = map.summary.holding(keeping);
                let review = Review { volume: info.id, epoch: *epoch, delete: dead, garbage, holding };
                self.ownership.change(&review).await?;
            }
            self.is_finished.set(garbage_bytes == 0);
            self.changed.raise();
            let wanted = self.changed.until(|| self.is_review_wanted.get());
            if garbage_bytes == 0 {
                wanted.await;
            } else {
                let pause = BETWEEN_LOOKS.0 + BETWEEN_LOOKS.1 * self.extents.all().len() as u32;
                let _ = host.timeout(pause, wanted).await;
            }
        }
    }

    async fn keep_squeezing(&self, map: &SnapshotMap) -> Result<(), IoError> {
        let (host, mut failures) = (&self.ownership.host, 0);
        loop {
            self.changed.until(|| self.extents.garbage().0 > 0).await;
            failures = match Box::pin(self.squeeze_some(map)).await {
                Ok(()) => 0,
                Err(IoError::Closed) => return Err(IoError::Closed),
                Err(_) => failures + 1,
            };
            host.sleep(if failures == 0 { BETWEEN_LOOKS.0 } else { AFTER_A_FAILURE.after(failures - 1) })
                .await;
        }
    }

    fn summary_slots(&self, map: &SnapshotMap) -> Vec<Location> {
        self.extents.with_repeats(map.summary_slots.iter().copied())
    }

    fn plan(&self, map: &SnapshotMap) -> Plan {
        let (extents, scanned) = (self.extents.all(), self.scanned.borrow());
        let (mut live_bytes, mut summary_slots) = (map.summary.usage.in_order(), BTreeMap::<_, u64>::new());
        self.summary_slots(map).iter().for_each(|at| *summary_slots.entry(at.extent()).or_default() += 1);
        let kept = extents.entries_from(self.extents.kept_from()).map(|entry| {
            let bytes = match scanned.get(&entry.number) {
                Some(&slots) => u64::from(slots) * BLOCK,
                None => live_bytes(entry.number) + summary_slots.get(&entry.number).unwrap_or(&0) * BLOCK,
            };
            SnapshotExtent::of(entry, bytes)
        });
        // Once the map has been scanned the cost is paid, so even a little garbage is worth squeezing.
        Plan::of(kept, if scanned.is_empty() { map.summary.page_bytes() } else { 0 })
    }

    /// Scans the map once, and squeezes as many extents as one scan serves.
    async fn squeeze_some(&self, map: &SnapshotMap) -> Result<(), IoError> {
        let (mut sparse, mut slots) = (self.plan(map).sparse, 0);
        sparse.retain(|extent| {
            slots += u64::from(extent.original_slots);
            slots <= MAX_SLOTS_PER_SCAN
        });
        if sparse.is_empty() {
            return Ok(());
        }
        // This must be of the same instant as the extents' lengths, since a refit changes both.
        let summary_slots = self.summary_slots(map);
        let cost = (slots.min(MAX_SLOTS_PER_SCAN) / 8 / MIB) as u32;
        let _permit =
            self.scheduler.admit(Class::Squeezing, cost.max(LEAST_ROUND_COST), Urgency::CanWait).await;
        let Self { ownership, extent_reader, scheduler, .. } = self;
        let lengths = sparse.iter().map(|extent| (extent.number, extent.original_slots));
        let whole = SnapshotMap { summary: map.summary.clone(), summary_slots };
        let found = Scan { ownership, extent_reader, scheduler }.find_live_slots(&whole, lengths).await?;
        self.scanned.borrow_mut().extend(found.iter().map(|(number, live)| (*number, live.live_slots())));

        let mut found = BTreeMap::from_iter(found);
        let still_sparse = self.plan(map).sparse.into_iter();
        let requests = still_sparse.filter_map(|extent| found.remove_entry(&extent.number));
        let requests =
            stream::iter(Vec::from_iter(requests)).map(|(number, live)| self.squeeze(number, live));
        requests.buffer_unordered(SQUEEZES_AT_ONCE).try_collect().await
    }

    async fn squeeze(&self, number: ExtentNumber, live: SlotBitmap) -> Result<(), IoError> {
        let Ownership { host, info, epoch, .. } = &*self.ownership;
        let gate = Gate::open(self.ownership.cell.settings().cluster_version);
        let live = if let Ok(gate) = gate { live.with_twin(gate) } else { live };
        let call = Squeeze { volume: info.id, epoch: *epoch, extent: self.extents.id_of(number), live };
        let unsqueezed =
            || self.extents.all().entry(number).filter(|entry| entry.slots > call.live.stored_slots());
        for requests in 0..MAX_REQUESTS {
            let Some(before) = unsqueezed() else { return Ok(()) };
            if let Squeezed::Settled(extent) = self.ownership.change(&call).await? {
                match extent {
                    Some(extent) => self.extents.update(&extent),
                    None => self.extents.remove(&[number]),
                }
                return Ok(());
            }
            // A request is dropped while another job has the extent, so it is repeated as soon as that has ended.
            let moved =
                self.extents.moved.until(|| unsqueezed().is_none_or(|now| now.version > before.version));
            let _ = host.timeout(ASK_AGAIN.after(requests), moved).await;
        }
        Err(IoError::Unreadable)
    }
}

//! Has extents [counted](crate::gc::counting) while too much of a version's garbage is in doubt. That goes on beside the merges,
//! which a busy volume never runs out of.

use std::cell::{Cell, RefCell};
use std::pin::pin;

use futures::future::select;
use weir_core::ExtentNumber;
use weir_host::Signal;

use super::workers::{LONGEST_STEP, PAUSE_PER_OPTIONAL_STEP};
use super::{AFTER_A_FAILURE, Keeper};
use crate::error::IoError;
use crate::gc::accounting::{Kept, Totals};
use crate::gc::replacing::Stop;

/// While the cell has room, this share of the allowance may be in doubt.
const DOUBT_PER_ALLOWANCE: f64 = 0.25;
/// The keeper chooses again after so many extents, since merges count their sources too.
const MOST_EXTENTS: usize = 16;

/// Has the extents that are being counted.
#[derive(Default)]
pub(super) struct Counts {
    extents: RefCell<Vec<ExtentNumber>>,
    given: Signal,
    /// A review has asked what the version needs of its parent.
    pub is_parent_wanted: Cell<bool>,
}

impl Counts {
    pub fn is_idle(&self) -> bool {
        self.extents.borrow().is_empty()
    }
}

impl Keeper {
    /// No doubt is left where a write may be refused for it, nor in a snapshot, which will soon have no owner.
    pub(super) fn give_out_counts(&self, kept: &[Kept], totals: Totals, allowance: f64) {
        let may_doubt = self.ownership.has_ample_room() && !self.ownership.info.is_snapshot;
        let allowed = if may_doubt { DOUBT_PER_ALLOWANCE * allowance * totals.live } else { 0.0 };
        let mut excess = totals.in_doubt - allowed - totals.floor_of_runs;
        if !self.counts.is_idle() {
            return;
        }
        let of_parent;
        let kept = match excess > 0.0 {
            true => kept,
            false if self.counts.is_parent_wanted.get() => {
                (of_parent, excess) = (self.accounting.doubtful_of_parent(), f64::MAX);
                &of_parent
            }
            false => return,
        };
        let (held, jobs) = (self.replacer.held(), Vec::from_iter(self.jobs()));
        let is_merged = |it: &Kept| jobs.iter().any(|job| job.order.rectangle.overlaps(it.source.rectangle));
        let mut doubtful = Vec::from_iter(kept.iter().filter(|it| it.raw_doubt() > 0.0));
        doubtful.retain(|it| !held.contains(&it.number) && !is_merged(it));
        let worth = |it: &Kept| {
            it.raw_doubt() / self.extents.cold(it.number).map_or(1, |it| it.contents.plain_bytes + 1) as f64
        };
        doubtful.sort_by(|one, other| worth(other).total_cmp(&worth(one)));
        let is_needed = |it: &&Kept| {
            let is_needed = excess > 0.0;
            excess -= it.raw_doubt();
            is_needed
        };
        let chosen = doubtful.into_iter().take_while(is_needed).take(MOST_EXTENTS);
        self.counts.extents.replace(chosen.map(|it| it.number).collect());
        self.counts.is_parent_wanted.update(|it| it && !self.counts.is_idle());
        self.counts.given.raise();
        self.is_putting_off.update(|it| it || !held.is_empty());
    }

    pub(super) async fn keep_counting(&self) -> Result<(), IoError> {
        let (host, Counts { extents, given, .. }) = (&self.ownership.host, &self.counts);
        loop {
            let numbers =
                given.until_some(|| Some(extents.borrow().clone()).filter(|it| !it.is_empty())).await;
            let began = host.now();
            match Box::pin(self.replacer.count(&numbers)).await {
                Err(Stop::Closed) => return Err(IoError::Closed),
                Err(_) => host.sleep(AFTER_A_FAILURE.first).await,
                Ok(()) => {}
            }
            self.wake();
            let pause = host.sleep((host.now() - began).min(LONGEST_STEP) * PAUSE_PER_OPTIONAL_STEP);
            Box::pin(async { _ = select(pin!(pause), pin!(self.until_writers_wait())).await }).await;
            extents.take();
            self.has_nothing_due.set(false);
            self.wake();
        }
    }
}

//! The one loop of a head or a snapshot. It sleeps until it is woken, takes the checkpoints, and gives jobs to its
//! [`workers`] and extents to its [`counts`].

mod counts;
mod workers;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures::future::{try_join_all, try_join3};
use weir_core::compat::Gate;
use weir_core::slot::BLOCK_BYTES;
use weir_host::{Backoff, Instant};
use weir_wire::control::{Garbage, Space};
use weir_wire::types::Worker;

use self::counts::Counts;
use self::workers::Desk;
use super::accounting::{Kept, Totals};
use super::due::Asked;
use super::sweeper::{Sweeper, Swept};
use super::tidying::{self, Tidying};
use super::{Accounting, Checkpointer, Replacer, WritePace};
use crate::error::IoError;
use crate::extents::Extents;
use crate::log::Log;
use crate::ownership::Ownership;

/// Dead extents wait this long for others to be deleted with, unless their room is needed.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(5);
/// A volume is at rest once it has gone unwritten for `encode_after`, or for this long.
const REST_AFTER: Duration = Duration::from_secs(10);
const REST_AFTER_UNDER_PRESSURE: Duration = Duration::from_millis(500);
const ALLOWANCE_AT_REST: f64 = 0.08;
/// However much room there is, a volume keeps no more garbage than its live data and what it writes in this long.
/// More would save little merging, and leave more for a repair to copy.
const KEEP_WRITES_FOR: Duration = Duration::from_secs(10);
/// In a crowded cell, a log's open extents may take this part of the room that its volume has for garbage.
const SHARE_FOR_OPEN_EXTENTS: f64 = 0.2;
const BETWEEN_LOOKS: Duration = Duration::from_millis(10);
/// Measuring goes through all of a volume's extents, so one with very many is measured less often, unless room is
/// short.
const BETWEEN_LOOKS_PER_EXTENT: Duration = Duration::from_micros(100);
/// Most volumes rest, or are written so seldom that a look would find what the last one did.
const BETWEEN_LOOKS_WITHOUT_CHANGE: Duration = Duration::from_secs(2);
const AFTER_A_FAILURE: Backoff =
    Backoff { first: Duration::from_millis(50), longest: Duration::from_secs(1) };
const SEALED_WITHIN: Duration = Duration::from_secs(1);

pub struct Keeper {
    ownership: Rc<Ownership>,
    extents: Rc<Extents>,
    log: Rc<Log>,
    accounting: Rc<Accounting>,
    checkpointer: Rc<Checkpointer>,
    pub replacer: Replacer,
    sweeper: Sweeper,
    desks: [Desk; Worker::COUNT],
    counts: Counts,
    next_helper_at: Cell<Instant>,
    pub write_pace: WritePace,
    asked: RefCell<Asked>,
    has_nothing_due: Cell<bool>,
    /// The last flush or merge has ended for that reason.
    has_found_no_room: Cell<bool>,
    is_review_wanted: Cell<bool>,
    reviewed_garbage: Cell<Garbage>,
    was_at_rest: Cell<bool>,
    were_entries_scarce: Cell<bool>,
    /// When the volume was last tidied, unless entries have become scarce since.
    tidied_at: Cell<Option<Instant>>,
    log_ended_at: Cell<Option<Instant>>,
    /// Whether some work is waiting only for time to pass.
    is_putting_off: Cell<bool>,
    next_look_at: Cell<Instant>,
}

enum Step {
    Done,
    /// There was no room, or a node did not do its part.
    Failed,
    NothingDue,
}

impl Keeper {
    pub fn new(log: Rc<Log>, replacer: Replacer) -> Self {
        let Replacer { ownership, extents, extent_reader, map, checkpointer, accounting, .. } = &replacer;
        Self {
            ownership: ownership.clone(),
            extents: extents.clone(),
            log,
            accounting: accounting.clone(),
            checkpointer: checkpointer.clone(),
            sweeper: Sweeper {
                ownership: ownership.clone(),
                extents: extents.clone(),
                extent_reader: extent_reader.clone(),
                map: map.clone(),
                checkpointer: checkpointer.clone(),
                setbacks: Default::default(),
            },
            desks: Default::default(),
            counts: Counts::default(),
            next_helper_at: Cell::default(),
            write_pace: WritePace::default(),
            asked: RefCell::default(),
            has_nothing_due: Cell::new(false),
            has_found_no_room: Cell::new(false),
            is_review_wanted: Cell::new(ownership.info.is_snapshot),
            reviewed_garbage: Cell::default(),
            was_at_rest: Cell::new(false),
            were_entries_scarce: Cell::new(false),
            tidied_at: Cell::new(None),
            log_ended_at: Cell::new(None),
            is_putting_off: Cell::new(false),
            next_look_at: Cell::default(),
            replacer,
        }
    }

    /// Wakes the loop, because there may be more garbage or less room.
    pub fn wake(&self) {
        self.checkpointer.wakeup.wake();
    }

    /// Makes the loop look at extents that the version has inherited, and report to the controller.
    pub fn request_review(&self) {
        self.is_review_wanted.set(true);
        self.counts.is_parent_wanted.set(true);
        self.wake();
    }

    pub fn request_flush(&self, asked: Asked) {
        self.asked.replace(asked);
        self.has_nothing_due.set(false);
        self.wake();
    }

    pub fn has_nothing_due(&self) -> bool {
        self.has_nothing_due.get() && !self.is_review_wanted.get() && self.is_idle()
    }

    /// Returns only once the volume has closed.
    pub async fn run(&self) -> Result<(), IoError> {
        try_join3(
            self.keep_looking(),
            self.keep_counting(),
            try_join_all(self.desks.iter().map(|desk| self.keep_working(desk))),
        )
        .await
        .map(drop)
    }

    async fn keep_looking(&self) -> Result<(), IoError> {
        let (host, wakeup) = (&self.ownership.host, &self.checkpointer.wakeup);
        loop {
            wakeup.reset();
            self.has_nothing_due.set(false);
            match Box::pin(self.take_a_step()).await? {
                Step::Done => {}
                Step::Failed => host.sleep(2 * AFTER_A_FAILURE.first).await,
                Step::NothingDue => {
                    let next_look_at = host.now() + BETWEEN_LOOKS;
                    self.has_nothing_due.set(true);
                    wakeup.woken().await;
                    host.sleep_until(next_look_at).await;
                }
            }
        }
    }

    /// Wakes the loop if the passing of time has given it something to do.
    pub fn tick(&self) {
        let (host, is_under_pressure, at_rest) =
            (&self.ownership.host, self.is_under_pressure(), self.is_at_rest());
        if at_rest && self.log.has_open_extents() && !self.ownership.lives_on_credit() {
            self.log.quiesce();
        }
        let has_garbage = self.extents.garbage().most_bytes() > 0;
        let is_unchanged = match at_rest {
            true => !self.is_putting_off.get(),
            false => !self.accounting.is_outdated() && self.ownership.cell.space().crowding() == 0.0,
        };
        let pause = if is_unchanged { BETWEEN_LOOKS_WITHOUT_CHANGE } else { Duration::ZERO };
        let is_time_to_look = host.now() >= self.next_look_at.get() + pause || is_under_pressure;
        let are_entries_scarce = self.ownership.cell.space().short_extent_slots.get().is_some();
        if !self.were_entries_scarce.replace(are_entries_scarce) && are_entries_scarce {
            self.tidied_at.set(None);
            self.wake();
        }
        if self.was_at_rest.replace(at_rest) != at_rest
            || (is_time_to_look && (self.is_putting_off.get() || has_garbage))
            || host.buggify()
        {
            self.wake();
        }
    }

    fn is_under_pressure(&self) -> bool {
        self.ownership.cell.space().under_pressure
    }

    fn is_at_rest(&self) -> bool {
        let unwritten_for = self.log.unwritten_for();
        // While many nodes are late, clients may only be held up. A short `encode_after` must not pass that off as rest.
        let is_believed = || {
            unwritten_for >= REST_AFTER
                || self.is_under_pressure()
                || (self.ownership.cell.nodes.most_keep_up() && !self.ownership.cell.nodes.are_overloaded())
        };
        self.ownership.info.is_snapshot || (unwritten_for >= self.rest_after() && is_believed())
    }

    fn rest_after(&self) -> Duration {
        let after = if self.is_under_pressure() { REST_AFTER_UNDER_PRESSURE } else { REST_AFTER };
        after.min(self.ownership.cell.settings().encode_after)
    }

    fn is_in_this_rest(&self, at: Option<Instant>) -> bool {
        at.is_some_and(|at| self.ownership.host.now() - at <= self.log.unwritten_for())
    }

    fn due_tidying(&self, kept: &[Kept]) -> Tidying {
        if self.is_in_this_rest(self.tidied_at.get()) || !self.is_at_rest() {
            return Tidying::Nothing;
        }
        let movable = kept.iter().filter(|it| !it.source.is_pinned);
        let live_slots = movable.map(|it| if it.is_dead { 0 } else { it.live_slots().max(1) });
        tidying::choose(live_slots, self.ownership.cell.space().short_extent_slots.get().copied())
    }

    /// Returns the garbage for each live byte that the cell has room for in this version.
    fn share_of_allowance(&self) -> f64 {
        f64::from(self.ownership.cell.space().garbage_allowance * self.extents.garbage_weight())
    }

    /// Works out how much garbage may stay for each of the raw bytes that are `live`.
    fn allowance(&self, live: f64) -> f64 {
        let Ownership { host, limits, info, .. } = &*self.ownership;
        if host.buggify() {
            0.0
        } else if self.is_at_rest() {
            let most =
                if info.is_snapshot { Space::MOST_ALLOWANCE_OF_SNAPSHOTS.into() } else { ALLOWANCE_AT_REST };
            self.share_of_allowance().min(most)
        } else {
            let recent_bytes = f64::from(self.log.slots_in(KEEP_WRITES_FOR)) * BLOCK_BYTES as f64;
            let most = 1.0 + recent_bytes * f64::from(limits.policy().copies()) / live.max(1.0);
            self.share_of_allowance().min(most)
        }
    }

    fn raw_bytes_of_a_slot_in_the_log(&self) -> f64 {
        BLOCK_BYTES as f64 * f64::from(self.ownership.limits.policy().copies())
    }

    /// An open extent takes its full size in copies, and garbage cannot have that room.
    fn affordable_open_slots(&self, totals: Totals) -> Option<u32> {
        let raw_bytes = SHARE_FOR_OPEN_EXTENTS * self.share_of_allowance() * totals.live;
        (self.ownership.cell.space().crowding() > 0.0)
            .then_some((raw_bytes / self.raw_bytes_of_a_slot_in_the_log()) as u32)
    }

    async fn take_a_step(&self) -> Result<Step, IoError> {
        let Ownership { host, cell, info, .. } = &*self.ownership;
        self.checkpointer.check_sound()?;
        let (now, (kept, totals)) = (host.now(), self.accounting.measure());
        self.next_look_at.set(now + BETWEEN_LOOKS_PER_EXTENT * kept.len() as u32);
        if self.is_review_wanted.take() || (info.is_snapshot && kept.iter().any(|it| it.is_dead)) {
            return self.review().await;
        }
        let (allowance, tidying) = (self.allowance(totals.live), self.due_tidying(&kept));
        self.log.set_affordable_slots(self.affordable_open_slots(totals));
        self.is_putting_off.set(totals.dead > totals.floor);
        let must_end_log = match Gate::open(cell.settings().cluster_version) {
            Ok(gate) if self.ownership.takes_requests() => {
                self.give_out_counts(&kept, totals, allowance);
                self.give_out_jobs(gate, kept.clone(), totals, allowance, tidying)
            }
            _ => false,
        };
        self.set_pace(&kept, totals);
        drop(kept);
        let is_idle = self.is_idle();
        if tidying == Tidying::Merge && is_idle && !must_end_log {
            self.tidied_at.set(Some(now));
        }
        if info.is_snapshot {
            // The controller would go on having it adopted for the garbage that is on record.
            let is_outdated = is_idle && self.reviewed_garbage.get() != self.extents.garbage();
            return if is_outdated { self.review().await } else { Ok(Step::NothingDue) };
        }
        if must_end_log || tidying == Tidying::Checkpoint || self.is_checkpoint_due(totals, allowance) {
            if !must_end_log || !self.checkpointer.is_up_to_date() {
                self.checkpointer.checkpoint().await?;
            }
            let dead_slots = (totals.dead - totals.floor).max(0.0) / self.raw_bytes_of_a_slot_in_the_log();
            self.write_pace.note_checkpoint(host.now() - now, dead_slots);
            if tidying == Tidying::Checkpoint && !must_end_log {
                self.tidied_at.set(Some(now));
            }
            self.end_log_if_at_rest(must_end_log).await;
            return Ok(Step::Done);
        }
        if self.sweeper.is_needed() { self.sweep(allowance).await } else { Ok(Step::NothingDue) }
    }

    async fn review(&self) -> Result<Step, IoError> {
        let reviewed = self.checkpointer.keep_up_during(self.accounting.review()).await?;
        self.reviewed_garbage.set(reviewed);
        Ok(Step::Done)
    }

    fn is_checkpoint_due(&self, totals: Totals, allowance: f64) -> bool {
        let (checkpointer, host) = (&self.checkpointer, &self.ownership.host);
        let room_is_needed =
            self.is_at_rest() || self.is_under_pressure() || totals.dead + totals.excess(allowance) > 0.0;
        let has_waited = checkpointer.time_since_last() >= CHECKPOINT_INTERVAL;
        let was_requested =
            (checkpointer.take_request() || host.buggify()) && self.replacer.map.borrow().changed_pages() > 0;
        (totals.dead > totals.floor && (room_is_needed || has_waited))
            || was_requested
            || checkpointer.would_be_long()
    }

    async fn end_log_if_at_rest(&self, is_for_a_flush: bool) {
        if self.is_at_rest() {
            self.log.quiesce();
            if is_for_a_flush {
                let _ = self.ownership.host.timeout(SEALED_WITHIN, self.log.all_sealed()).await;
            }
        }
    }

    fn set_pace(&self, kept: &[Kept], totals: Totals) {
        let under_way = Vec::from_iter(self.jobs().map(|job| job.order.rectangle));
        let is_left = |it: &&Kept| !under_way.iter().any(|order| order.overlaps(it.source.rectangle));
        let left = Totals { live: totals.live, ..self.accounting.totals(kept.iter().filter(is_left)) };
        // Writers would wait in vain for garbage that nothing is about to free.
        let is_at_work = !under_way.is_empty() || self.sweeper.is_needed();
        let overrun =
            |totals: Totals| if is_at_work { totals.overrun(self.share_of_allowance()) } else { 0.0 };
        self.write_pace.set_overrun(overrun(totals), overrun(left));
        let expansion = self.accounting.cold_scheme().expansion();
        let shrinks = |it: &&Kept| it.is_log() && !it.source.is_pinned && it.scheme.expansion() > expansion;
        let bytes_of = |it: &Kept| (it.source.live_bytes + it.source.garbage_bytes) as f64;
        let (waiting, under_way): (Vec<_>, Vec<_>) = kept.iter().filter(shrinks).partition(is_left);
        let [waiting, under_way] = [waiting, under_way].map(|it| it.into_iter().map(bytes_of).sum::<f64>());
        // A steady writer fills the next flush while the last is under way.
        self.write_pace.set_backlog(if under_way > 0.0 { waiting / under_way - 1.0 } else { 0.0 });
    }

    async fn sweep(&self, allowance: f64) -> Result<Step, IoError> {
        let (host, _lock) = (&self.ownership.host, self.checkpointer.cut_priority.lock_for_cleaning().await);
        let (began, step) = (host.now(), Box::pin(self.sweeper.step(allowance, self.is_at_rest())));
        Ok(match self.checkpointer.keep_up_during(step).await? {
            Swept::Nothing => {
                self.write_pace.set_overrun(0.0, 0.0);
                Step::NothingDue
            }
            Swept::Failed => Step::Failed,
            Swept::Freed(slots) => {
                self.write_pace.note_round(host.now() - began, slots.into());
                self.end_log_if_at_rest(false).await;
                Step::Done
            }
        })
    }
}

//! The one loop of a head or a snapshot. It sleeps until it is woken, takes the checkpoints, and gives jobs to its
//! [workers](Worker). One flushes and one merges, and the others help with merges while that one falls behind.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures::future::{try_join, try_join_all};
use weir_core::ExtentNumber;
use weir_core::compat::Gate;
use weir_core::slot::BLOCK_BYTES;
use weir_format::extent::Packer;
use weir_format::runs::{Cause, Order};
use weir_host::{Backoff, Instant, Outage, Signal};
use weir_wire::control::{Garbage, Space};
use weir_wire::types::Worker;

use super::accounting::{Kept, Totals};
use super::due::{Asked, FAN_IN, MOST_RUNS, Outlook};
use super::replacing::{Gain, Job, Stop};
use super::sweeper::{Sweeper, Swept};
use super::tidying::{self, Tidying};
use super::{Accounting, Checkpointer, Replacer, WritePace};
use crate::error::IoError;
use crate::extents::Extents;
use crate::log::Log;
use crate::ownership::Ownership;
use crate::scheduler::{Class, Urgency};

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
const BETWEEN_LOOKS_AT_WRITERS: Duration = Duration::from_millis(50);
const BETWEEN_LOOKS_AT_REST: Duration = Duration::from_secs(2);
/// After work that nobody is waiting for, a volume pauses for this many times as long as it took. Volumes that come to
/// rest together would otherwise take the disks and the gateway from those in use.
const PAUSE_PER_OPTIONAL_STEP: u32 = 4;
const LONGEST_STEP: Duration = Duration::from_millis(500);
const AFTER_A_FAILURE: Backoff =
    Backoff { first: Duration::from_millis(50), longest: Duration::from_secs(1) };
/// After the controller has had no room or no spindles for a helper, none is tried for this long.
const BETWEEN_HELPERS: Duration = Duration::from_millis(300);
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

/// Has the job that one worker is carrying out.
#[derive(Default)]
struct Desk {
    job: RefCell<Option<Box<Job>>>,
    given: Signal,
}

impl Desk {
    fn job(&self) -> Option<Job> {
        self.job.borrow().as_deref().copied()
    }

    fn is_idle(&self) -> bool {
        self.job.borrow().is_none()
    }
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

    fn is_idle(&self) -> bool {
        self.desks.iter().all(Desk::is_idle)
    }

    fn desk_of(&self, worker: Worker) -> &Desk {
        &self.desks[usize::from(worker.0)]
    }

    fn jobs(&self) -> impl Iterator<Item = Job> {
        self.desks.iter().filter_map(Desk::job)
    }

    /// Returns only once the volume has closed.
    pub async fn run(&self) -> Result<(), IoError> {
        try_join(self.keep_looking(), try_join_all(self.desks.iter().map(|desk| self.keep_working(desk))))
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

    async fn keep_working(&self, desk: &Desk) -> Result<(), IoError> {
        let mut setbacks = (Outage::default(), 0);
        loop {
            let job = desk.given.until_some(|| desk.job()).await;
            Box::pin(self.work(job, &mut setbacks)).await?;
            desk.job.take();
            self.replacer.has_begun[usize::from(job.worker.0)].set(false);
            self.has_nothing_due.set(false);
            self.wake();
        }
    }

    /// Carries out a job, and takes the pause that is due after it.
    async fn work(&self, job: Job, (outage, failures): &mut (Outage, u32)) -> Result<(), IoError> {
        if !job.is_flush() {
            self.replacer.admit_ahead(job, self.until_writers_wait()).await;
        }
        let (host, began) = (&self.ownership.host, self.ownership.host.now());
        let outcome = self.carry_out(job).await;
        if job.is_flush() {
            self.accounting.being_flushed.take();
        }
        if !job.worker.is_helper() {
            self.has_found_no_room.set(matches!(outcome, Err(Stop::NoRoom)));
        }
        let took = host.now() - began;
        *failures = if outcome.is_ok() { 0 } else { *failures + 1 };
        let pause = match outcome {
            Ok(Gain { log_slots, dead_slots }) => {
                outage.note_success(host.now());
                if job.is_flush() {
                    self.write_pace.note_flush(took, log_slots);
                } else {
                    let merges = self.jobs().filter(|job| !job.is_flush()).count() as u32;
                    self.write_pace.note_round(took / merges, dead_slots);
                }
                // Most flushes are not for the sake of garbage, and would only make freeing it seem slower.
                if job.is_flush() && self.write_pace.is_over_its_share() {
                    self.write_pace.note_round(took, dead_slots);
                }
                // No later checkpoint will tell the controller how the blocks lie now.
                self.is_review_wanted.update(|it| it || (job.is_flush() && self.is_at_rest()));
                let is_optional = job.urgency == Urgency::CanWait && self.is_at_rest();
                took.min(LONGEST_STEP) * if is_optional { PAUSE_PER_OPTIONAL_STEP } else { 0 }
            }
            Err(Stop::Closed) => return Err(IoError::Closed),
            // The merger can have its sources at once.
            Err(_) if job.worker.is_helper() => {
                self.next_helper_at.set(host.now() + BETWEEN_HELPERS);
                Duration::ZERO
            }
            Err(Stop::NotItsTurn) => Duration::ZERO,
            Err(stop) => {
                let verb = if job.is_flush() { "flush" } else { "merge" };
                outage.note_failure(
                    host.now(),
                    format_args!("cannot {verb} {}", self.ownership.info.name),
                    stop,
                );
                AFTER_A_FAILURE.after(*failures - 1)
            }
        };
        self.accounting.measure();
        host.sleep(pause).await;
        Ok(())
    }

    async fn until_writers_wait(&self) {
        while !self.is_under_pressure() && !self.write_pace.is_needed(self.ownership.cell.space().crowding())
        {
            self.ownership.host.sleep(BETWEEN_LOOKS_AT_WRITERS).await;
        }
    }

    async fn carry_out(&self, job: Job) -> Result<Gain, Stop> {
        let scheduler = &self.replacer.scheduler;
        let _turn = match job.is_compaction {
            // Another volume has just taken the turn.
            true if !scheduler.is_ready(Class::Compaction) => return Ok(Gain::default()),
            true => Some(scheduler.admit(Class::Compaction, 1, Urgency::CanWait).await),
            false => None,
        };
        match job.is_flush() {
            true => Box::pin(self.replacer.flush(job)).await,
            false => Box::pin(self.replacer.merge(job)).await,
        }
    }

    /// Wakes the loop if the passing of time has given it something to do.
    pub fn tick(&self) {
        let (host, is_under_pressure, at_rest) =
            (&self.ownership.host, self.is_under_pressure(), self.is_at_rest());
        if at_rest && self.log.has_open_extents() && !self.ownership.lives_on_credit() {
            self.log.quiesce();
        }
        let has_garbage = self.extents.garbage().0 > 0;
        let pause =
            if at_rest && !self.is_putting_off.get() { BETWEEN_LOOKS_AT_REST } else { Duration::ZERO };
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

    /// Gives each idle worker what is due. Returns true if a flush waits for a resting log to be checkpointed and ended, after
    /// which all of it can go into one run.
    fn give_out_jobs(
        &self,
        gate: Gate<11>,
        mut kept: Vec<Kept>,
        totals: Totals,
        allowance: f64,
        tidying: Tidying,
    ) -> bool {
        let Ownership { host, cell, info, .. } = &*self.ownership;
        let (space, held, settled_below) =
            (cell.space(), self.replacer.held(), self.checkpointer.settled_below());
        let is_overfilled = space.is_overfilled.get() == Some(&true);
        let merges = Vec::from_iter(self.jobs().filter(|job| !job.is_flush()));
        for extent in &mut kept {
            extent.source.is_taken =
                merges.iter().any(|job| job.order.rectangle.overlaps(extent.source.rectangle));
            extent.source.is_pinned |= held.contains(&extent.number)
                || (extent.is_log() && extent.number >= settled_below)
                || (is_overfilled && !self.accounting.pays_for_its_copies(extent));
        }
        // The simulator's volumes are too small ever to have many runs or to fill a journal.
        let (is_eager, asked, applied) =
            (host.buggify(), self.asked.borrow().clone(), self.log.applied().extent());
        let outlook = Outlook {
            kept: &kept,
            totals,
            allowance,
            is_room_short: space.under_pressure,
            is_cramped: space.under_pressure || self.has_found_no_room.get(),
            index_bytes: Packer::capacity_for(self.accounting.cold_scheme(), 1, 0) * BLOCK_BYTES as u64,
            is_crowded: space.crowding() > 0.0,
            room_bytes: space.merge_room_bytes.get().copied().unwrap_or(0),
            output_bytes: self.replacer.output_bytes(),
            cold_scheme: self.accounting.cold_scheme(),
            asked: if is_eager {
                Asked { young: ExtentNumber(0)..applied, pressed_below: applied, ..asked }
            } else {
                asked
            },
            is_at_rest: self.is_at_rest(),
            is_snapshot: info.is_snapshot,
            short_below: space.short_extent_slots.get().copied().filter(|_| tidying == Tidying::Merge),
            fan_in: if is_eager { 3 } else { FAN_IN },
            most_runs: if is_eager { 2 } else { MOST_RUNS },
        };
        let (scheduler, is_at_rest) = (&self.replacer.scheduler, self.is_at_rest());
        let is_compaction = |&(order, urgency): &(Order, Urgency)| {
            urgency == Urgency::CanWait
                && !is_at_rest
                && order.cause != Cause::Garbage
                && outlook.is_brief(order)
        };
        // In an overload a volume may seem to be at rest only because its clients are held up.
        let must_wait = |due @ &(_, urgency): &(Order, Urgency)| {
            let is_optional = urgency == Urgency::CanWait && (is_at_rest || is_compaction(due));
            cell.are_controllers_away()
                || (is_optional && cell.nodes.are_overloaded())
                || (is_compaction(due) && !scheduler.is_ready(Class::Compaction))
        };
        let unless_put_off = |due: Option<(Order, Urgency)>| {
            self.is_putting_off.update(|it| it || !held.is_empty() || due.as_ref().is_some_and(must_wait));
            due.filter(|due| !must_wait(due))
        };
        let give = |worker: Worker, due @ (order, urgency)| {
            tracing::debug!(
                volume = info.name,
                ?order,
                worker = worker.0,
                allowance,
                ?totals,
                "giving out a job"
            );
            let desk = self.desk_of(worker);
            desk.job.replace(Some(
                Job {
                    gate,
                    order,
                    worker,
                    urgency,
                    worth: outlook.worth_of(order),
                    live_slots: outlook.live_slots_of(order),
                    is_compaction: is_compaction(&due),
                }
                .into(),
            ));
            desk.given.raise();
        };
        if self.desk_of(Worker::MERGER).is_idle() {
            unless_put_off(outlook.next_merge()).into_iter().for_each(|due| give(Worker::MERGER, due));
        } else if let Some(helper) = self.idle_helper().filter(|_| !is_at_rest) {
            unless_put_off(outlook.further_merge()).into_iter().for_each(|due| give(helper, due));
        }
        let Some(due) =
            unless_put_off(self.desk_of(Worker::FLUSHER).is_idle().then(|| outlook.next_flush()).flatten())
        else {
            return false;
        };
        let is_ended = self.checkpointer.is_up_to_date() && !self.log.has_open_extents();
        // Clients that wait for the rest of a flush only seem to rest.
        let is_new = due.0.cause != Cause::Unfinished;
        if !info.is_snapshot
            && is_new
            && is_at_rest
            && !is_ended
            && !self.is_in_this_rest(self.log_ended_at.get())
        {
            self.log_ended_at.set(Some(host.now()));
            return true;
        }
        self.accounting.being_flushed.replace(Some(due.0.rectangle.births()));
        give(Worker::FLUSHER, due);
        false
    }

    /// A further merge is of no use while one is still waiting far back for its turn.
    fn idle_helper(&self) -> Option<Worker> {
        let may_help = self.ownership.host.now() >= self.next_helper_at.get()
            && !self.has_found_no_room.get()
            && self
                .jobs()
                .all(|job| job.is_flush() || self.replacer.has_begun[usize::from(job.worker.0)].get());
        (0..Worker::COUNT as u8)
            .map(Worker)
            .find(|&it| may_help && it.is_helper() && self.desk_of(it).is_idle())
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

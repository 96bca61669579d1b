//! Gives out the flushes and merges that are due, and carries them out. One [worker](Worker) flushes and one merges, and the
//! others help with merges while that one falls behind.

use std::cell::RefCell;
use std::time::Duration;

use weir_core::ExtentNumber;
use weir_core::compat::Gate;
use weir_core::slot::BLOCK_BYTES;
use weir_format::extent::Packer;
use weir_format::runs::{Cause, Order};
use weir_host::{Outage, Signal};
use weir_wire::types::Worker;

use super::{AFTER_A_FAILURE, Keeper};
use crate::error::IoError;
use crate::gc::accounting::{Kept, Totals};
use crate::gc::due::{Asked, FAN_IN, MOST_RUNS, Outlook, worthwhile_bytes};
use crate::gc::replacing::{Gain, Job, Stop};
use crate::gc::tidying::Tidying;
use crate::ownership::Ownership;
use crate::scheduler::{Class, Urgency};

const BETWEEN_LOOKS_AT_WRITERS: Duration = Duration::from_millis(50);
/// After work that nobody is waiting for, a volume pauses for this many times as long as it took. Volumes that come to
/// rest together would otherwise take the disks and the gateway from those in use.
pub(super) const PAUSE_PER_OPTIONAL_STEP: u32 = 4;
pub(super) const LONGEST_STEP: Duration = Duration::from_millis(500);
/// After the controller has had no room or no spindles for a helper, none is tried for this long.
const BETWEEN_HELPERS: Duration = Duration::from_millis(300);

/// Has the job that one worker is carrying out.
#[derive(Default)]
pub(super) struct Desk {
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

impl Keeper {
    pub(super) fn is_idle(&self) -> bool {
        self.desks.iter().all(Desk::is_idle) && self.counts.is_idle()
    }

    fn desk_of(&self, worker: Worker) -> &Desk {
        &self.desks[usize::from(worker.0)]
    }

    pub(super) fn jobs(&self) -> impl Iterator<Item = Job> {
        self.desks.iter().filter_map(Desk::job)
    }

    /// Gives each idle worker what is due. Returns true if a flush waits for a resting log to be checkpointed and ended, after
    /// which all of it can go into one run.
    pub(super) fn give_out_jobs(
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
            worthwhile_bytes: if is_eager { 0 } else { worthwhile_bytes(space.crowding()) },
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
        // Clients that wait for room, or for the rest of a flush, only seem to rest. Their log would not end.
        let may_end = self.log.is_quiet() && due.0.cause != Cause::Unfinished;
        if !info.is_snapshot
            && may_end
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

    pub(super) async fn keep_working(&self, desk: &Desk) -> Result<(), IoError> {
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

    pub(super) async fn until_writers_wait(&self) {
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
}

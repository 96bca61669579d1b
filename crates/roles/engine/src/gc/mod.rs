//! Garbage collection, which keeps a volume's garbage bounded and its log short.
//!
//! Each volume has one task for it, which sleeps until it is woken. It [measures](accounting) the garbage, chooses
//! [`victims`], has the [`cleaner`] move what is live in them, and deletes them with a [`checkpoint`]. It does so
//! only with the extents that the volume keeps. The [`cutter`] passes those to a snapshot, and [goes before
//! cleaning](cut_priority). A snapshot has a [`squeezer`] instead, and a cell of version 10 a
//! [`sweeper`]. A volume that makes garbage faster than it is cleaned is held to a [`pace`].
//! The same task puts blocks that overwrites have [scattered](scatter) back in order, which is [`arranging`].
//! For the sake of backups it also does some [`sorting`], and for that of the nodes' tables some [`tidying`].

mod accounting;
mod arranging;
mod barrier;
mod checkpoint;
mod cleaner;
mod cut_priority;
mod cutter;
mod merging;
mod output;
mod pace;
mod page_victims;
mod refit;
mod round;
mod scatter;
mod sorting;
mod squeeze_plan;
mod squeezer;
mod sweeper;
mod tidying;
mod victims;
mod zones;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

pub use accounting::Accounting;
pub use checkpoint::{Checkpointer, FREE_CHANGED_PAGES};
pub use cleaner::Cleaner;
pub use cutter::Cutter;
pub use pace::WritePace;
pub use refit::refit;
pub use squeezer::Squeezer;
use sweeper::{Sweeper, Swept};
use tidying::Tidying;
use victims::{Candidate, GcParams, GcStats};
use weir_core::Scheme;
use weir_core::slot::BLOCK_BYTES;
use weir_host::Instant;
use zones::Zones;

use crate::error::IoError;
use crate::extents::Extents;
use crate::log::Log;
use crate::map::PagedMap;
use crate::ownership::Ownership;
use crate::scheduler::{Class, Scheduler, Urgency};

/// Dead extents wait this long for others to be deleted with, unless their room is needed.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(5);
/// A volume is at rest once it has gone unwritten for `encode_after`, or for this long.
const REST_AFTER: Duration = Duration::from_secs(10);
const REST_AFTER_UNDER_PRESSURE: Duration = Duration::from_millis(500);
const ALLOWANCE_AT_REST: f64 = 0.08;
/// However much room there is, a volume keeps no more garbage than its live data and what it writes in this long.
/// More would save little cleaning, and leave more for a repair to copy.
const KEEP_WRITES_FOR: Duration = Duration::from_secs(10);
/// In a crowded cell, a log's open extents may take this part of the room that its volume has for garbage.
const SHARE_FOR_OPEN_EXTENTS: f64 = 0.2;
/// A round's outputs may always take this part of that room. They take more only as far as writers can spare it.
const SHARE_FOR_OUTPUTS: f64 = 0.15;
const BETWEEN_LOOKS: Duration = Duration::from_millis(10);
/// Measuring goes through all of a volume's extents, so one with very many is measured less often, unless room is
/// short.
const BETWEEN_LOOKS_PER_EXTENT: Duration = Duration::from_micros(100);
/// After work that nobody is waiting for, a volume pauses for this many times as long as it took. Volumes that come to
/// rest together would otherwise take the disks and the gateway from those in use.
const PAUSE_PER_OPTIONAL_STEP: u32 = 4;
const LONGEST_STEP: Duration = Duration::from_millis(500);
const AFTER_A_FAILURE: Duration = Duration::from_millis(100);

/// Decides when to clean and when to take a checkpoint.
pub struct Collector {
    ownership: Rc<Ownership>,
    extents: Rc<Extents>,
    log: Rc<Log>,
    map: Rc<PagedMap>,
    accounting: Rc<Accounting>,
    checkpointer: Rc<Checkpointer>,
    cleaner: Cleaner,
    sweeper: Sweeper,
    scheduler: Rc<Scheduler>,
    pub write_pace: WritePace,
    has_nothing_due: Cell<bool>,
    is_review_wanted: Cell<bool>,
    was_at_rest: Cell<bool>,
    were_entries_scarce: Cell<bool>,
    /// When the volume was last tidied, unless entries have become scarce since.
    tidied_at: Cell<Option<Instant>>,
    /// Whether some garbage or some small extents are waiting only for time to pass.
    is_putting_off: Cell<bool>,
    next_look_at: Cell<Instant>,
    next_arranging_at: Cell<Instant>,
    zones: RefCell<Zones>,
}

enum Step {
    Done,
    /// Work was done that nobody is waiting for.
    DoneOptional,
    /// There was no room, or a node did not do its part.
    Failed,
    NothingDue,
}

impl Collector {
    pub fn new(log: Rc<Log>, accounting: Rc<Accounting>, cleaner: Cleaner) -> Self {
        Self {
            ownership: cleaner.ownership.clone(),
            extents: cleaner.extents.clone(),
            log,
            map: cleaner.map.clone(),
            accounting,
            checkpointer: cleaner.checkpointer.clone(),
            scheduler: cleaner.scheduler.clone(),
            sweeper: Sweeper {
                ownership: cleaner.ownership.clone(),
                extents: cleaner.extents.clone(),
                extent_reader: cleaner.extent_reader.clone(),
                map: cleaner.map.clone(),
                checkpointer: cleaner.checkpointer.clone(),
                setbacks: Default::default(),
            },
            cleaner,
            write_pace: WritePace::default(),
            has_nothing_due: Cell::new(false),
            is_review_wanted: Cell::new(false),
            was_at_rest: Cell::new(false),
            were_entries_scarce: Cell::new(false),
            tidied_at: Cell::new(None),
            is_putting_off: Cell::new(false),
            next_look_at: Cell::default(),
            next_arranging_at: Cell::default(),
            zones: RefCell::default(),
        }
    }

    /// Wakes the task, because there may be more garbage or less room.
    pub fn wake(&self) {
        self.checkpointer.wakeup.wake();
    }

    /// Makes the task look at extents that the volume has inherited, and report to the controller.
    pub fn request_review(&self) {
        self.is_review_wanted.set(true);
        self.wake();
    }

    pub fn has_nothing_due(&self) -> bool {
        self.has_nothing_due.get()
    }

    /// Runs the task. It returns only once the volume has closed.
    pub async fn run(&self) -> Result<(), IoError> {
        let (host, wakeup) = (&self.ownership.host, &self.checkpointer.wakeup);
        let outage = weir_host::Outage::default();
        loop {
            wakeup.reset();
            self.has_nothing_due.set(false);
            let began = host.now();
            let step = Box::pin(self.take_a_step()).await?;
            let problem = format_args!("cannot clean {}", self.ownership.info.name);
            match step {
                Step::Failed => {
                    outage.note_failure(host.now(), problem, "there is no room, or a node has failed")
                }
                _ => outage.note_success(host.now()),
            };
            let pause = match step {
                Step::Done => continue,
                Step::DoneOptional => (host.now() - began).min(LONGEST_STEP) * PAUSE_PER_OPTIONAL_STEP,
                Step::Failed => AFTER_A_FAILURE,
                Step::NothingDue => {
                    self.has_nothing_due.set(true);
                    self.write_pace.set_overrun(0.0, 0.0);
                    wakeup.woken().await;
                    BETWEEN_LOOKS
                }
            };
            host.sleep(pause).await;
        }
    }

    /// Wakes the task if the passing of time has given it something to do.
    pub fn tick(&self) {
        let (host, is_under_pressure, at_rest) =
            (&self.ownership.host, self.is_under_pressure(), self.is_at_rest());
        if at_rest && self.log.has_open_extents() && !self.ownership.lives_on_credit() {
            self.log.quiesce();
        }
        let is_over_allowance = self.extents.garbage().0 > 0 && (!at_rest || is_under_pressure);
        let is_time_to_look = host.now() >= self.next_look_at.get() || is_under_pressure;
        let are_entries_scarce = self.ownership.cell.space().short_extent_slots.get().is_some();
        if !self.were_entries_scarce.replace(are_entries_scarce) && are_entries_scarce {
            self.tidied_at.set(None);
            self.wake();
        }
        if self.was_at_rest.replace(at_rest) != at_rest
            || (is_time_to_look && (self.is_putting_off.get() || is_over_allowance))
            || self.is_sorting_due()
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
                || self.ownership.cell.nodes.most_keep_up()
        };
        unwritten_for >= self.rest_after() && is_believed()
    }

    fn rest_after(&self) -> Duration {
        let after = if self.is_under_pressure() { REST_AFTER_UNDER_PRESSURE } else { REST_AFTER };
        after.min(self.ownership.cell.settings().encode_after)
    }

    fn due_tidying(&self, candidates: &[Candidate]) -> Tidying {
        let now = self.ownership.host.now();
        let is_tidy = self.tidied_at.get().is_some_and(|at| now - at <= self.log.unwritten_for());
        if is_tidy || !self.is_at_rest() {
            return Tidying::Nothing;
        }
        let extents = candidates.iter().map(|extent| (extent.number, extent.live_slots()));
        tidying::choose(extents, self.ownership.cell.space().short_extent_slots.get().copied())
    }

    /// Returns the garbage for each live byte that the cell has room for in this volume.
    fn share_of_allowance(&self) -> f64 {
        f64::from(self.ownership.cell.space().garbage_allowance * self.extents.garbage_weight())
    }

    /// Works out how much garbage may stay, given the raw bytes that are `live`.
    fn params(&self, live: f64) -> GcParams {
        let Ownership { host, cell, limits, .. } = &*self.ownership;
        let (space, at_rest) = (cell.space(), self.is_at_rest());
        let allowance = if host.buggify() {
            0.0
        } else if at_rest {
            f64::from(space.garbage_allowance).min(ALLOWANCE_AT_REST)
        } else {
            let recent_bytes = f64::from(self.log.slots_in(KEEP_WRITES_FOR)) * BLOCK_BYTES as f64;
            let most = 1.0 + recent_bytes * f64::from(limits.policy().copies()) / live.max(1.0);
            self.share_of_allowance().min(most)
        };
        GcParams {
            allowance,
            at_rest,
            cold_after: self.rest_after(),
            small_slots: space.small_extent_slots,
            most_slots: self.most_slots(),
            is_room_short: space.under_pressure,
            startable_groups: self.startable_groups(live),
            takes_log_along: !at_rest
                && cell.settings().has_long_extents()
                && self.accounting.stripe_for_copies().is_some(),
        }
    }

    fn most_slots(&self) -> u32 {
        let settings = self.ownership.cell.settings();
        if self.accounting.stripe_for_copies().is_some() {
            settings.max_cleaned_slots()
        } else {
            settings.max_extent_slots
        }
    }

    fn startable_groups(&self, live: f64) -> usize {
        let (cell, policy) = (&self.ownership.cell, self.ownership.limits.policy());
        let slots = self.most_slots();
        let by_memory =
            self.scheduler.free_capacity(Class::Cleaning) / cleaner::cost_of_output(slots) as usize;
        let crowding = cell.space().crowding();
        if crowding == 0.0 {
            return by_memory;
        }
        let scheme = policy.stripe().map_or(Scheme::Copies(policy.copies()), Scheme::Stripe);
        let output_bytes = f64::from(slots) * BLOCK_BYTES as f64 * scheme.expansion();
        let in_own_room = (SHARE_FOR_OUTPUTS * self.share_of_allowance() * live / output_bytes) as usize;
        let in_common_room = (victims::MAX_GROUPS as f32 * (1.0 - crowding).powi(2)).ceil() as usize;
        by_memory.min(in_own_room.max(in_common_room))
    }

    /// An open extent takes its full size in copies, and garbage cannot have that room.
    fn affordable_open_slots(&self, stats: GcStats) -> Option<u32> {
        let raw_slot_bytes = BLOCK_BYTES as f64 * f64::from(self.ownership.limits.policy().copies());
        let raw_bytes = SHARE_FOR_OPEN_EXTENTS * self.share_of_allowance() * stats.live;
        (self.ownership.cell.space().crowding() > 0.0).then_some((raw_bytes / raw_slot_bytes) as u32)
    }

    async fn take_a_step(&self) -> Result<Step, IoError> {
        let _lock = self.checkpointer.cut_priority.lock_for_cleaning().await;
        self.map.check_sound()?;
        self.accounting.note_rest(self.is_at_rest());
        if self.is_review_wanted.take() {
            self.accounting.review().await?;
        }
        self.checkpointer.keep_up_during(Box::pin(self.do_what_is_due())).await
    }

    async fn sweep(&self, allowance: f64) -> Result<Step, IoError> {
        if !self.sweeper.is_needed() {
            return Ok(Step::NothingDue);
        }
        let began = self.ownership.host.now();
        Ok(match Box::pin(self.sweeper.step(allowance, self.is_at_rest())).await? {
            Swept::Nothing => Step::NothingDue,
            Swept::Failed => Step::Failed,
            Swept::Freed(slots) => {
                self.write_pace.note_round(self.ownership.host.now() - began, slots.into());
                if self.is_at_rest() {
                    self.log.quiesce();
                }
                Step::Done
            }
        })
    }

    /// The caller holds the lock for cleaning.
    async fn do_what_is_due(&self) -> Result<Step, IoError> {
        let (host, space) = (&self.ownership.host, self.ownership.cell.space());
        let (now, (mut candidates, stats)) = (host.now(), self.accounting.measure());
        self.next_look_at.set(now + BETWEEN_LOOKS_PER_EXTENT * candidates.len() as u32);
        let (params, overrun) = (self.params(stats.live), stats.overrun(self.share_of_allowance()));
        self.log.set_affordable_slots(self.affordable_open_slots(stats));

        candidates.retain(|extent| !self.cleaner.is_put_off(extent));
        if space.is_overfilled.get() == Some(&true) {
            candidates.retain(|extent| self.accounting.pays_for_its_copies(extent));
        }
        let mut victims =
            if self.sweeper.is_needed() { Vec::new() } else { victims::choose(&candidates, stats, params) };
        let tidying = if victims.is_empty() { self.due_tidying(&candidates) } else { Tidying::Nothing };
        if let Tidying::Merge(short) = &tidying {
            candidates.retain(|extent| short.binary_search(&extent.number).is_ok());
            victims.push(candidates.iter().copied().take(victims::MAX_VICTIMS).collect());
        }
        drop(candidates);
        self.write_pace
            .set_overrun(overrun, stats.after_cleaning(&victims).overrun(self.share_of_allowance()));
        if victims.is_empty() && self.cleaner.forget_failures() {
            return Ok(Step::Done);
        }
        let is_optional = !space.under_pressure
            && tidying == Tidying::Nothing
            && victims::is_optional(&victims, stats, params);
        // In an overload a volume may seem to be at rest only because its clients are held up.
        let is_overloaded = is_optional && self.ownership.cell.nodes.are_overloaded();
        let can_wait = is_optional && !params.at_rest;
        let must_wait = is_overloaded || (can_wait && !self.scheduler.is_ready(Class::Compaction));
        if must_wait {
            victims.clear();
        }

        let has_dead = stats.dead > stats.floor;
        let room_is_needed = params.at_rest
            || space.under_pressure
            || stats.dead + stats.scattered > params.allowance * stats.live + stats.floor;
        let has_waited = self.checkpointer.time_since_last() >= CHECKPOINT_INTERVAL;
        self.is_putting_off.set(has_dead || must_wait);
        // With little room, what is dead is given back before the cleaner asks for more.
        let dead_goes_first =
            has_dead && (space.under_pressure || (victims.is_empty() && (room_is_needed || has_waited)));
        let was_requested =
            (self.checkpointer.take_request() || host.buggify()) && self.map.borrow().changed_pages() > 0;
        // At rest arranging goes first, since it would move most of the cleaner's survivors again.
        let is_checkpoint_due = dead_goes_first
            || tidying == Tidying::Checkpoint
            || was_requested
            || self.checkpointer.replay_would_be_long()
            || (!self.sweeper.is_needed()
                && ((overrun < 1.0 && self.sort().await?)
                    || ((params.at_rest || victims.is_empty())
                        && self.arrange(stats, params.at_rest).await?)));
        if !is_checkpoint_due {
            if victims.is_empty() {
                return self.sweep(params.allowance).await;
            }
            let _compacting = match can_wait {
                true => Some(self.scheduler.admit(Class::Compaction, 1, Urgency::CanWait).await),
                false => None,
            };
            let began = host.now();
            if params.takes_log_along {
                self.log.note_taken_along();
            }
            if !self.cleaner.clean(&victims, params.most_slots, overrun >= 1.0).await? {
                return Ok(Step::Failed);
            }
            let freed_slots = victims.iter().flatten().map(Candidate::dead_slots).sum();
            self.write_pace.note_round(host.now() - began, freed_slots);
        }
        let began = host.now();
        self.checkpointer.checkpoint().await?;
        if tidying != Tidying::Nothing {
            self.tidied_at.set(Some(now));
        }
        let raw_slot_bytes = BLOCK_BYTES as f64 * f64::from(self.ownership.limits.policy().copies());
        self.write_pace
            .note_checkpoint(host.now() - began, (stats.dead - stats.floor).max(0.0) / raw_slot_bytes);
        if !self.is_at_rest() {
            return Ok(Step::Done);
        }
        self.log.quiesce();
        let is_urgent = self.is_under_pressure()
            || stats.scattered > f64::from(space.garbage_allowance.min(1.0)) * stats.live;
        Ok(if is_urgent { Step::Done } else { Step::DoneOptional })
    }
}

//! Keeping a log short and its garbage bounded: one task for each volume, asleep unless it is stirred.

mod brake;
mod checkpoint;
mod cleaner;
mod joining;
mod output;
mod pressure;
mod victims;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

pub use brake::Brake;
pub use joining::Joining;
pub use pressure::MapPressure;
use victims::{Candidate, GcParams, GcStats};
use weir_core::slot::BLOCK_BYTES;
use weir_core::{ExtentId, ExtentNumber, Scheme, VolumeId};
use weir_host::{Instant, Signal};
use weir_wire::control::{Garbage, Renew};

use crate::volume::{IoError, Stage, Volume};

/// Bounds what the next owner has to replay: 64 MiB.
const MAX_UNSAVED_RECORDS: u32 = 16384;
/// Dead extents wait this long for company, unless the room is needed.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(5);
/// A volume is at rest once it has gone unwritten for `encode_after`, or for this long.
const REST_AFTER: Duration = Duration::from_secs(10);
const REST_AFTER_WHEN_PRESSED: Duration = Duration::from_millis(500);
const ALLOWANCE_AT_REST: f64 = 0.08;
const BETWEEN_LOOKS: Duration = Duration::from_millis(10);
/// A look goes through all of a volume's extents, so one with very many is looked at less often, unless it must be.
const BETWEEN_LOOKS_PER_EXTENT: Duration = Duration::from_micros(100);
/// Volumes that come to rest together would otherwise take the disks and the gateway from those in use.
const REST_PER_TIDYING: u32 = 4;
const LONGEST_STEP: Duration = Duration::from_millis(500);
const AFTER_A_SETBACK: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Upkeep {
    stirred: Cell<bool>,
    signal: Signal,
    has_nothing_due: Cell<bool>,
    was_at_rest: Cell<bool>,
    /// Garbage or slivers are waiting only for time to pass.
    is_putting_off: Cell<bool>,
    next_look_at: Cell<Instant>,

    checkpointing: tokio::sync::Mutex<()>,
    /// The queue of writes that wait for one.
    held_back: tokio::sync::Mutex<()>,
    checkpoints: Cell<u64>,
    checkpointed_at: Cell<Instant>,
    wants_checkpoint: Cell<bool>,
    unsaved_records: Cell<u32>,
    summary_slots: Cell<u32>,
    has_reported_short_extent: Cell<bool>,

    garbage: Cell<Garbage>,
    reported_garbage: Cell<Garbage>,
    dying: RefCell<BTreeSet<ExtentNumber>>,
    unreported_dying: RefCell<Vec<ExtentNumber>>,
    /// Extents that could not be read. The rest are cleaned first.
    troublesome: RefCell<BTreeSet<ExtentNumber>>,
}

impl Upkeep {
    pub fn stir(&self) {
        self.stirred.set(true);
        self.signal.raise();
    }

    pub fn ask_for_checkpoint(&self) {
        self.wants_checkpoint.set(true);
        self.stir();
    }

    pub fn note_record(&self) {
        self.unsaved_records.set(self.unsaved_records.get() + 1);
        if self.unsaved_records.get() == MAX_UNSAVED_RECORDS {
            self.stir();
        }
    }

    pub fn has_nothing_due(&self) -> bool {
        self.has_nothing_due.get()
    }

    pub fn has_unsaved_records(&self) -> bool {
        self.unsaved_records.get() > 0
    }

    fn tail_is_long(&self) -> bool {
        self.unsaved_records.get() >= MAX_UNSAVED_RECORDS
    }

    pub fn garbage(&self) -> Garbage {
        self.garbage.get()
    }

    pub fn report(&self, volume: VolumeId, renew: &mut Renew, everything: bool) {
        if self.reported_garbage.replace(self.garbage()) != self.garbage() || everything {
            renew.garbage.push((volume, self.garbage()));
        }
        let mut dying = self.unreported_dying.take();
        if everything {
            dying = self.dying.borrow().iter().copied().collect();
        }
        renew.dying.extend(dying.into_iter().map(|number| ExtentId { volume, number }));
    }
}

pub async fn keep_up(volume: Rc<Volume>) -> Result<(), IoError> {
    let upkeep = &volume.upkeep;
    upkeep.checkpointed_at.set(volume.host().now());
    loop {
        upkeep.stirred.set(false);
        upkeep.has_nothing_due.set(false);
        let began = volume.host().now();
        let pause = match Box::pin(volume.take_a_step()).await? {
            Step::Done => continue,
            Step::Tidied => (volume.host().now() - began).min(LONGEST_STEP) * REST_PER_TIDYING,
            Step::Setback => AFTER_A_SETBACK,
            Step::NothingDue => {
                upkeep.has_nothing_due.set(true);
                upkeep.signal.until(|| upkeep.stirred.get()).await;
                BETWEEN_LOOKS
            }
        };
        volume.host().sleep(pause).await;
    }
}

enum Step {
    Done,
    /// Work was done that nobody is waiting for.
    Tidied,
    Setback,
    NothingDue,
}

impl Volume {
    pub fn tick_upkeep(&self) {
        let (upkeep, at_rest) = (&self.upkeep, self.is_at_rest());
        if at_rest && self.log.has_open_extents() {
            self.log.rest();
        }
        let is_over_allowance = upkeep.garbage().0 > 0 && (!at_rest || self.cell.space().pressed);
        let is_time_to_look = self.host().now() >= upkeep.next_look_at.get() || self.cell.space().pressed;
        if upkeep.was_at_rest.replace(at_rest) != at_rest
            || (is_time_to_look && (upkeep.is_putting_off.get() || is_over_allowance))
            || self.host().nudge()
        {
            upkeep.stir();
        }
    }

    fn is_at_rest(&self) -> bool {
        self.unwritten_for() >= self.rest_after()
    }

    fn rest_after(&self) -> Duration {
        let after = if self.cell.space().pressed { REST_AFTER_WHEN_PRESSED } else { REST_AFTER };
        after.min(self.cell.settings().encode_after)
    }

    async fn take_a_step(self: &Rc<Self>) -> Result<Step, IoError> {
        self.check_open()?;
        let (upkeep, space, at_rest) = (&self.upkeep, self.cell.space(), self.is_at_rest());
        let (mut candidates, census) = self.take_census();
        upkeep.next_look_at.set(self.host().now() + BETWEEN_LOOKS_PER_EXTENT * candidates.len() as u32);
        let recent_bytes =
            f64::from(self.log.slots_in(self.host().now(), space.garbage_grace)) * BLOCK_BYTES as f64;
        let grace = recent_bytes * f64::from(self.info.policy.copies()) / census.live.max(1.0);
        let allowance = f64::from(space.garbage_allowance);
        let allowance = if at_rest { allowance.min(ALLOWANCE_AT_REST) } else { allowance + grace };
        let allowance = if self.host().nudge() { 0.0 } else { allowance };

        candidates.retain(|extent| !upkeep.troublesome.borrow().contains(&extent.number));
        let (cold_after, most_slots) = (self.rest_after(), self.cell.settings().max_extent_slots);
        let terms = GcParams { allowance, at_rest, cold_after, most_slots };
        let mut victims = victims::choose(&candidates, census, terms);
        drop(candidates);
        if victims.is_empty() {
            upkeep.troublesome.take();
        }
        let (joining, now) = (&self.shared.joining, self.host().now());
        let can_wait = !space.pressed && victims::can_wait(&victims, census, terms);
        let must_wait = can_wait && !joining.may_begin(now);
        if must_wait {
            victims.clear();
        }

        let has_dead = census.dead > census.floor;
        let room_is_needed = at_rest
            || space.pressed
            || census.dead + census.scattered > allowance * census.live + census.floor;
        let has_waited = now - upkeep.checkpointed_at.get() >= CHECKPOINT_INTERVAL;
        upkeep.is_putting_off.set(has_dead || must_wait);
        // With little room, what is dead is given back before the cleaner asks for more.
        let dead_goes_first =
            has_dead && (space.pressed || (victims.is_empty() && (room_is_needed || has_waited)));
        let was_asked =
            (upkeep.wants_checkpoint.take() || self.host().nudge()) && self.map.borrow().changed_pages() > 0;
        if !(dead_goes_first || was_asked || upkeep.tail_is_long()) {
            if victims.is_empty() {
                return Ok(Step::NothingDue);
            }
            if can_wait {
                joining.begin(now);
            }
            let cleaned = cleaner::clean(self, &victims, terms.most_slots).await;
            if can_wait {
                joining.end(now, self.host().now());
            }
            if !cleaned? {
                return Ok(Step::Setback);
            }
        }
        self.checkpoint().await?;
        if !self.is_at_rest() {
            return Ok(Step::Done);
        }
        self.log.rest();
        let is_urgent =
            self.cell.space().pressed || census.scattered > f64::from(space.garbage_allowance) * census.live;
        Ok(if is_urgent { Step::Done } else { Step::Tidied })
    }

    /// On a large volume, each block that the cleaner moves changes another page, so their number counts too.
    fn checkpoint_is_due(&self) -> bool {
        let changed = self.map.borrow().changed_pages();
        let was_asked = self.upkeep.wants_checkpoint.get() && changed > 0;
        was_asked || self.upkeep.tail_is_long() || changed >= MAX_UNSAVED_RECORDS as usize
    }

    /// A round of cleaning may take minutes, and the tail and the changed pages must stay bounded meanwhile.
    async fn checkpoint_if_due(&self) -> Result<(), IoError> {
        if self.checkpoint_is_due() {
            self.checkpoint().await?;
        }
        Ok(())
    }

    /// Also brings up to date what the controller is told.
    fn take_census(&self) -> (Vec<Candidate>, GcStats) {
        let (now, map, upkeep) = (self.host().now(), self.map.borrow(), &self.upkeep);
        let (extents, mut live_bytes) = (self.extents.all(), map.summary().usage.in_order());
        let mut candidates = Vec::with_capacity(extents.len());
        let settled = extents.entries().filter(|entry| entry.stage == Stage::Settled);
        candidates.extend(settled.map(|entry| Candidate {
            number: entry.number,
            slots: entry.slots,
            live_bytes: live_bytes(entry.number),
            expansion: entry.scheme.expansion(),
            age: now - entry.written_at,
            awaits_encoding: self.info.policy.stripe().is_some() && matches!(entry.scheme, Scheme::Copies(_)),
        }));
        // Such an extent has lost its end with more copies than the policy survives, or else the map is wrong about
        // it. It is neither cleaned nor deleted.
        candidates.retain(|extent| {
            let is_too_short = extent.live_bytes > u64::from(extent.slots) * BLOCK_BYTES as u64;
            if is_too_short && !upkeep.has_reported_short_extent.replace(true) {
                self.host().report_bug(&format!(
                    "the map of volume {} refers to more of extent {} than there is",
                    self.info.name, extent.number
                ));
            }
            !is_too_short
        });
        let census = GcStats::of(&candidates, self.info.policy.copies(), upkeep.summary_slots.get());
        upkeep.garbage.set(Garbage(census.reclaimable()));
        let dying: BTreeSet<_> =
            candidates.iter().filter(|extent| extent.is_dying()).map(|extent| extent.number).collect();
        upkeep.unreported_dying.borrow_mut().extend(dying.difference(&upkeep.dying.borrow()));
        upkeep.dying.replace(dying);
        (candidates, census)
    }
}

//! Sees to it that a volume is on flash as its [class](FlashClass) says.
//!
//! Its reads, writes and merges carry the class with them, so there is seldom anything to do. But a node may lose its cache in many
//! ways, and say nothing. So the owner of a volume that is always on flash goes **round** its map for ever, a step at a time, and
//! asks the nodes to keep what is live. Once a step finds something missing, it hurries until a whole round has not.
//!
//! An overwrite frees a slot only if no other block shares it, and never a template's. A snapshot then keeps its piece. So after
//! many overwrites a hurried round is made a [sweep](weir_wire::node::Sweep), which releases what it has not asked for.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use weir_core::compat::Gate;
use weir_core::slot::BLOCK_BYTES;
use weir_core::{ExtentNumber, FlashClass, Heat, Promotion};
use weir_format::extent::Name;
use weir_host::{Instant, Signal};
use weir_wire::control::FlashProgress;
use weir_wire::node::{Class, SweepStep};

use super::Reader;
use crate::extents::Location;
use crate::fetch::ReadOptions;
use crate::map::page::FANOUT;
use crate::map::{Missing, PageKey};

/// A step is 4 MiB, and takes the thread about 0.2 ms.
const STEP_BLOCKS: u64 = 4 * FANOUT;
const STEP_BYTES: u64 = STEP_BLOCKS * BLOCK_BYTES as u64;
const HURRIED_STEPS_AT_ONCE: u64 = 16;
const HURRIED_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// What is missing again and again is out of reach, or has no room.
const PAUSE_FOR_EACH_VAIN_TRY: Duration = Duration::from_millis(100);
const BETWEEN_RELEASES: Duration = Duration::from_secs(1);
/// A release looks at every piece, so a large volume makes fewer.
const RELEASE_PAUSE_PER_STEP: Duration = Duration::from_micros(100);
/// Reads and merges that began under the old class may bring more to flash for this long.
const BETWEEN_CLEARINGS: Duration = Duration::from_millis(500);
/// A sweep is due once one in so many of the volume's blocks has died.
const BLOCKS_PER_DEAD_ONE: u64 = 8;

#[derive(Default)]
pub(super) struct ClassState {
    /// The class that is being seen to, and how much is left to do for it.
    followed: Cell<(FlashClass, u64)>,
    is_running: Cell<bool>,
    is_hurried: Cell<bool>,
    woken: Signal,
    seen_layouts: Cell<u64>,
    /// How many blocks have died since the last sweep began.
    dead_blocks: Cell<u64>,
}

impl ClassState {
    pub(super) fn note_dead_block(&self) {
        self.dead_blocks.update(|count| count.saturating_add(1));
    }
}

/// Decides which steps are next.
#[derive(Default)]
struct Round {
    steps: u64,
    next: u64,
    /// So many steps from the next on have not been seen since there was cause for doubt.
    doubted: u64,
    /// These have found something missing, and are visited again once no other is in doubt.
    lacking: BTreeSet<u64>,
    /// How often in a row all of those have been lacking still.
    vain_tries: u32,
    next_release: Instant,
    /// So many steps from the next on have not been seen since a sweep began.
    unswept: u64,
}

impl Round {
    fn doubt_all(&mut self) {
        (self.doubted, self.vain_tries) = (self.steps, 0);
    }

    fn steps_left(&self) -> u64 {
        self.doubted + self.lacking.len() as u64
    }

    /// The round goes on whatever is lacking, since what it does not renew would lapse.
    fn next_steps(&mut self) -> BTreeSet<u64> {
        let count =
            if self.steps_left() + self.unswept == 0 { 1 } else { HURRIED_STEPS_AT_ONCE.min(self.steps) };
        self.unswept = self.unswept.saturating_sub(count);
        let again = self.lacking.range(self.next..).chain(&self.lacking).copied();
        let again = again.take(if self.doubted == 0 { HURRIED_STEPS_AT_ONCE as usize } else { 0 });
        let due = (self.next..self.next + count).map(|step| step % self.steps).chain(again).collect();
        (self.next, self.doubted) = ((self.next + count) % self.steps, self.doubted.saturating_sub(count));
        due
    }

    /// Each step comes with whether all of it was on flash. Returns how long to pause.
    fn note_visits(&mut self, visits: &[(u64, bool)]) -> Duration {
        let (was_whole, lacked) = (self.steps_left() == 0, self.lacking.len());
        for &(step, is_whole) in visits {
            _ = if is_whole { self.lacking.remove(&step) } else { self.lacking.insert(step) };
        }
        if was_whole && !self.lacking.is_empty() {
            self.doubted = self.steps.saturating_sub(visits.len() as u64);
        }
        let is_vain = self.doubted == 0 && lacked > 0 && self.lacking.len() >= lacked;
        self.vain_tries = if is_vain { self.vain_tries.saturating_add(1) } else { 0 };
        let usual = FlashClass::RENEWED_WITHIN.div_f64(self.steps as f64).min(LONGEST_PAUSE);
        match self.steps_left() {
            _ if self.unswept > 0 => HURRIED_PAUSE,
            0 => usual,
            _ => (HURRIED_PAUSE + PAUSE_FOR_EACH_VAIN_TRY * self.vain_tries)
                .min(usual * HURRIED_STEPS_AT_ONCE as u32)
                .min(LONGEST_PAUSE),
        }
    }
}

impl Reader {
    /// Call this a few times a second, once the volume is served.
    pub fn follow_flash_class(self: &Rc<Self>) {
        let (state, layouts) = (&self.class, self.extents.new_layouts.get());
        let has_changed = self.flash_class() != state.followed.get().0;
        if state.seen_layouts.replace(layouts) != layouts || has_changed {
            self.hurry_keeping();
        }
        if has_changed && !state.is_running.replace(true) {
            let reader = self.clone();
            self.ownership.spawn(async move {
                reader.follow_changes_of_class().await;
                reader.class.is_running.set(false);
                Ok::<_, Infallible>(())
            });
        }
    }

    /// Call this when blocks are read from other nodes than before.
    pub(super) fn hurry_keeping(&self) {
        self.class.is_hurried.set(true);
        self.class.woken.raise();
    }

    pub fn flash_progress(&self) -> Option<FlashProgress> {
        let (limits, (followed, left_bytes)) = (&self.ownership.limits, self.class.followed.get());
        (self.flash_class() != FlashClass::Auto).then(|| FlashProgress {
            volume: self.ownership.info.id,
            revision: limits.revision(),
            left_bytes: if followed == self.flash_class() { left_bytes } else { limits.size_bytes() },
        })
    }

    /// A snapshot leaves its extents to its volume's owner.
    fn flash_class(&self) -> FlashClass {
        if self.ownership.info.is_snapshot { FlashClass::Auto } else { self.ownership.limits.flash_class() }
    }

    async fn follow_changes_of_class(&self) {
        while self.flash_class() != self.class.followed.get().0 {
            let class = self.flash_class();
            self.class.followed.set((class, self.ownership.limits.size_bytes()));
            match class {
                FlashClass::Always => self.go_round().await,
                // The controller has the nodes release what was kept.
                FlashClass::Auto => {}
                FlashClass::Never => {
                    while self.flash_class() == class && self.extent_reader.clear_flash().await {
                        self.ownership.host.sleep(BETWEEN_CLEARINGS).await;
                    }
                    self.class.followed.set((class, 0));
                }
            }
        }
    }

    async fn go_round(&self) {
        let (state, host, mut round) = (&self.class, &self.ownership.host, Round::default());
        let mut sweep = None;
        state.is_hurried.set(true);
        // Nothing says what an earlier owner has left.
        state.dead_blocks.set(u64::MAX);
        while self.flash_class() == FlashClass::Always {
            let size_bytes = self.ownership.limits.size_bytes();
            round.steps = size_bytes.div_ceil(STEP_BYTES);
            if sweep.is_none() {
                sweep = self.begin_sweep_if_due().await;
                round.unswept = sweep.map_or(0, |_| round.steps);
            }
            if state.is_hurried.take() {
                round.doubt_all();
            }
            if host.now() >= round.next_release {
                round.next_release =
                    host.now() + BETWEEN_RELEASES.max(RELEASE_PAUSE_PER_STEP * round.steps as u32);
                self.extent_reader.release_former_keepers();
            }
            let visits = round.next_steps().into_iter().map(async |step| (step, self.keep_step(step).await));
            let pause = round.note_visits(&join_all(visits).await);
            if let Some(gate) = sweep.take_if(|_| round.unswept == 0) {
                self.extent_reader.sweep(gate, SweepStep::Release).await;
            }
            state.followed.set((FlashClass::Always, size_bytes.min(round.steps_left() * STEP_BYTES)));
            host.sleep(pause.min(HURRIED_PAUSE)).await;
            let _ = host
                .timeout(pause.saturating_sub(HURRIED_PAUSE), state.woken.until(|| state.is_hurried.get()))
                .await;
        }
    }

    /// Without snapshots, merges free the pieces of dead blocks, and their flash with them.
    async fn begin_sweep_if_due(&self) -> Option<Gate<12>> {
        let shares_extents = self.ownership.limits.keeping().from > ExtentNumber::default();
        let is_due =
            shares_extents && self.class.dead_blocks.get() > self.ownership.blocks() / BLOCKS_PER_DEAD_ONE;
        let gate = Gate::open(self.ownership.cell.settings().cluster_version).ok().filter(|_| is_due)?;
        self.class.dead_blocks.set(0);
        self.extent_reader.sweep(gate, SweepStep::Doubt).await;
        Some(gate)
    }

    /// Returns whether all of a step was on flash.
    async fn keep_step(&self, step: u64) -> bool {
        let end = self.ownership.limits.size_bytes().div_ceil(BLOCK_BYTES as u64);
        match self.live_slots(step * STEP_BLOCKS..end.min((step + 1) * STEP_BLOCKS)).await {
            Some(slots) => self.extent_reader.keep(slots).await,
            None => false,
        }
    }

    /// Lists the slots that a read of these blocks may need: their own, and those of the map and the indexes.
    async fn live_slots(&self, blocks: Range<u64>) -> Option<Vec<Location>> {
        let mut names = Vec::new();
        for run in self.runs_of(blocks.clone()).await.ok()? {
            names.extend(run.births().map(|(block, born)| Name::block(block, born)));
        }
        let leaves = (blocks.start / FANOUT..blocks.end.div_ceil(FANOUT)).map(PageKey::Leaf);
        for key in leaves.chain([PageKey::Index(blocks.start / FANOUT / FANOUT)]) {
            let stored = self.map.borrow().stored_at(key).ok().flatten();
            names.extend(stored.map(|location| Missing { key, location }.name()));
        }
        let options = ReadOptions::promoting(Promotion::alone(Heat::KEPT)).in_class(Class::Client);
        let (reader, mut slots, mut indexes) = (&self.extent_reader, Vec::new(), Vec::new());
        for name in names.into_iter().filter(|name| !name.born.is_lost()) {
            let Some(extent) = reader.cold_home_of(name) else {
                slots.push(name.born);
                continue;
            };
            let (_, place) = reader.look_up(extent, name, options).await.ok()?;
            slots.extend(place.slots().map(|slot| Location::new(extent.id.number, slot)));
            match indexes.iter_mut().find(|(it, _, _)| *it == extent) {
                Some((_, first, last)) => (*first, *last) = (name.min(*first), name.max(*last)),
                None => indexes.push((extent, name, name)),
            }
        }
        for (extent, first, last) in indexes {
            let directory = reader.directory_of(extent, Class::Client).await.ok()?;
            let pages = [first, last].map(|name| directory.page_of(name).ok());
            let index = pages.into_iter().flatten().chain(extent.shape.directory_slots());
            slots.extend(index.map(|slot| Location::new(extent.id.number, slot)));
        }
        slots.retain(|&at| !self.extents.has_lost(at, 1));
        Some(slots)
    }
}

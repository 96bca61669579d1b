//! The cleaner: what lasts from one [round](super::round) to the next, and the paced steps that rounds are made of.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use futures::{Stream, StreamExt, stream};
use weir_core::ExtentNumber;
use weir_core::slot::BLOCK_BYTES;
use weir_format::protection::Revealed;
use weir_host::Instant;
use weir_wire::node::Class;

use super::Checkpointer;
use super::output::{Output, RUN_SLOTS};
use super::round::Filled;
use super::victims::{Candidate, Group, next_run};
use crate::error::IoError;
use crate::extents::{Extents, Location, OpenError};
use crate::fetch::{ExtentReader, Failure, ReadOptions, SLICE_SLOTS};
use crate::map::{Move, PagedMap};
use crate::ownership::Ownership;
use crate::read::Reader;
use crate::scheduler::{self, Permit, Scheduler, Urgency};

const SLICES_AT_ONCE: usize = (RUN_SLOTS / SLICE_SLOTS) as usize;
/// One more call costs about as much as reading this many slots more.
const SLOTS_PER_CALL: u32 = 8;
const ADOPTIONS_AT_ONCE: usize = 512;
/// Clients' requests go first after this many slots have been looked at or copied, which takes about 50 µs.
pub(super) const SLOTS_PER_STEP: u32 = 64;

/// Copies the live blocks out of *victims*, which are the extents that have been chosen for cleaning.
pub struct Cleaner {
    pub(super) ownership: Rc<Ownership>,
    pub(super) extents: Rc<Extents>,
    pub(super) extent_reader: Rc<ExtentReader>,
    pub(super) map: Rc<PagedMap>,
    pub(super) reader: Rc<Reader>,
    /// A round may take minutes, and the log's tail and the changed pages must stay bounded meanwhile.
    pub(super) checkpointer: Rc<Checkpointer>,
    pub(super) scheduler: Rc<Scheduler>,
    /// These extents, or pages that may refer to them, could not be read, so the others are cleaned first.
    pub(super) failed_reads: RefCell<BTreeSet<ExtentNumber>>,
    /// Whether the garbage was well over its allowance when this round began.
    is_behind: Cell<bool>,
    /// The live slots of a victim for which the last round found no room. The next tries smaller ones.
    pub(super) too_many_slots: Cell<Option<u32>>,
    /// Whether the last round was refused an extent. One also fails for want of a node or a readable victim.
    pub(super) was_refused: Cell<bool>,
    /// Whether a round has met a slot that a lost page may refer to. From then on, victims are read before they are copied.
    pub(super) has_met_lost_page: Cell<bool>,
}

/// A victim, and what was read of one of its slices.
type Slice = (ExtentNumber, Result<Vec<(Location, Revealed)>, Failure>);

/// Why a round ended early.
pub(super) enum Stop {
    /// There was no room, or a node did not do its part, or a cut is waiting. It is worth trying again later.
    Failed,
    Closed,
}

impl From<IoError> for Stop {
    fn from(error: IoError) -> Self {
        if error == IoError::Closed { Stop::Closed } else { Stop::Failed }
    }
}

impl From<OpenError> for Stop {
    fn from(error: OpenError) -> Self {
        if let OpenError::Closed = error { Stop::Closed } else { Stop::Failed }
    }
}

impl Cleaner {
    pub fn new(
        ownership: Rc<Ownership>,
        extents: Rc<Extents>,
        extent_reader: Rc<ExtentReader>,
        map: Rc<PagedMap>,
        reader: Rc<Reader>,
        checkpointer: Rc<Checkpointer>,
        scheduler: Rc<Scheduler>,
    ) -> Self {
        let (failed_reads, is_behind, too_many_slots) = Default::default();
        Self {
            ownership,
            extents,
            extent_reader,
            map,
            reader,
            checkpointer,
            scheduler,
            failed_reads,
            is_behind,
            too_many_slots,
            was_refused: Cell::new(false),
            has_met_lost_page: Cell::new(false),
        }
    }

    /// Whether other extents are to be tried first, since this one could not be read or is unlikely to find room.
    pub(super) fn is_put_off(&self, extent: &Candidate) -> bool {
        self.failed_reads.borrow().contains(&extent.number)
            || self.too_many_slots.get().is_some_and(|slots| extent.live_slots() > slots / 2)
    }

    /// Returns whether any extent had been put off for lack of room.
    pub(super) fn forget_failures(&self) -> bool {
        self.failed_reads.take();
        self.too_many_slots.take().is_some()
    }

    /// Cleans the victims, and returns whether a checkpoint should follow. One should even after a failure, if
    /// anything was done before it: the room that the rest lacks may be what the checkpoint gives back.
    pub(super) async fn clean(
        &self,
        groups: &[Group],
        most_slots: u32,
        is_behind: bool,
    ) -> Result<bool, IoError> {
        self.is_behind.set(is_behind);
        self.was_refused.set(false);
        self.too_many_slots.take();
        let has_begun = all_at_once(groups.iter().map(|group| self.clean_group(group, most_slots))).await?;
        self.too_many_slots.update(|slots| slots.filter(|_| !has_begun));
        Ok(has_begun)
    }

    async fn clean_group(&self, mut victims: &[Candidate], most_slots: u32) -> Result<bool, IoError> {
        let mut has_begun = false;
        while !victims.is_empty() {
            let run = next_run(victims, most_slots, |victim| self.live_slots(victim));
            match self.fill_extent(run, most_slots).await? {
                Filled::UpTo(done) => victims = &victims[done..],
                Filled::Nothing => break,
            }
            has_begun = true;
        }
        Ok(has_begun)
    }

    /// Seals an output that has a slot for each of the `moves`, and points the map at them. Without any, it is deleted.
    pub(super) async fn conclude(
        &self,
        output: &Output,
        moves: &[(Move, bool)],
        age: Duration,
    ) -> Result<(), IoError> {
        self.extents.seal(&[(output.number, moves.len() as u32)]).await?;
        if moves.is_empty() {
            return Ok(());
        }
        assert_eq!(output.slots() as usize, moves.len(), "each slot of an output is a moved block");
        let adopted = self.adopt(moves).await;
        let written_at = Instant(self.ownership.host.now().0.saturating_sub(age.as_nanos() as u64));
        self.extents.set_written_at(output.number, written_at);
        // Only now may a checkpoint take its lack of usage to mean that it is dead.
        self.extents.mark_sealed(output.number);
        if let Err(Stop::Closed) = adopted { Err(IoError::Closed) } else { Ok(()) }
    }

    async fn adopt(&self, moves: &[(Move, bool)]) -> Result<(), Stop> {
        let at_once = if self.ownership.host.buggify() { moves.len() / 2 + 1 } else { ADOPTIONS_AT_ONCE };
        for (nth, moves) in moves.chunks(at_once).enumerate() {
            if nth > 0 {
                self.checkpointer.checkpoint_if_due().await?;
            }
            // The summary says where a deferred block is, even if it has been written again since it was copied.
            let blocks = moves.iter().map(|(moved, _)| moved.block..moved.block + 1);
            let blocks = Vec::from_iter(blocks.filter(|it| !self.map.borrow().is_deferred(it.start)));
            let _pins = self.unless_cut(self.map.pin_each(blocks.into_iter())).await??;
            for &(moved, may_be_on_flash) in moves {
                let adopted = self.map.borrow_mut().adopt(moved);
                if adopted && self.map.borrow().is_deferred(moved.block) {
                    // No page has changed, and yet the last checkpoint is out of date.
                    self.checkpointer.note_records(1);
                }
                if may_be_on_flash {
                    self.extent_reader.invalidate(if adopted { moved.from } else { moved.to }, None);
                }
            }
        }
        self.ownership.cell.counters.borrow_mut().cleaned_bytes += (moves.len() * BLOCK_BYTES) as u64;
        Ok(())
    }

    /// Reads the slices, and yields them in order. Those of one run are asked for together, so that each spindle serves
    /// its part with one seek.
    pub(super) fn read<'a>(
        &'a self,
        slices: &'a [(Location, u32)],
    ) -> impl Stream<Item = Slice> + Unpin + 'a {
        let of_victims = slices.chunk_by(|one, next| one.0.extent() == next.0.extent());
        let mut runs = Vec::<Vec<(Location, u32)>>::new();
        for together in of_victims.flat_map(|slices| slices.chunks(SLICES_AT_ONCE)) {
            match runs.last_mut().filter(|run| run.len() + together.len() <= SLICES_AT_ONCE) {
                Some(run) => run.extend(together),
                None => runs.push(together.to_vec()),
            }
        }
        Box::pin(stream::iter(runs).then(|run| self.read_run(run)).flat_map(stream::iter))
    }

    async fn read_run(&self, mut slices: Vec<(Location, u32)>) -> Vec<Slice> {
        slices.retain(|(first, _)| self.live_slots(first.extent()) > 0);
        let cost = slices.iter().map(|&(_, count)| count.min(SLICE_SLOTS)).sum();
        let _permit = self.scheduler.admit(scheduler::Class::CleaningRead, cost, self.urgency()).await;
        let read = async |(first, count): (Location, u32)| {
            let options = ReadOptions::plain(Class::Background);
            (first.extent(), self.extent_reader.fetch_remaining(first, count, options).await)
        };
        let of_victims = slices.chunk_by(|one, next| one.0.extent() == next.0.extent());
        let mut fetched = join_all(of_victims.flat_map(|slices| self.parts_to_read(slices)).map(read)).await;
        // Another group's checkpoint may have deleted a victim whose last block has been overwritten.
        fetched.retain(|&(victim, _)| self.live_slots(victim) > 0);
        fetched
    }

    /// Returns what to read of one victim's slices. That is all of them, unless their live slots are few and known.
    fn parts_to_read(&self, slices: &[(Location, u32)]) -> Vec<(Location, u32)> {
        let (victim, slots) = (slices[0].0.extent(), slices.iter().map(|&(_, count)| count).sum::<u32>());
        let is_sparse = self.live_slots(victim) <= slots / SLOTS_PER_CALL;
        // To search a page costs far less than to read a slot.
        let known =
            is_sparse.then(|| self.map.borrow().known_live_slots(victim, slots.min(RUN_SLOTS) as usize));
        let Some(live) = known.flatten() else { return slices.to_vec() };
        let live_in = |&(first, count): &(Location, u32)| {
            let [from, to] = [0, count].map(|nth| live.partition_point(|&slot| slot < first.slot() + nth));
            live[from..to].chunk_by(|one, next| next - one <= SLOTS_PER_CALL)
        };
        let covering = |run: &[u32]| (Location::new(victim, run[0]), run[run.len() - 1] - run[0] + 1);
        slices.iter().flat_map(live_in).map(covering).collect()
    }

    pub(super) fn live_slots(&self, extent: ExtentNumber) -> u32 {
        self.map.borrow().summary().usage.live_bytes(extent).div_ceil(BLOCK_BYTES as u64) as u32
    }

    /// Every long wait of a round goes through this, except for a checkpoint and for calls to the controller.
    pub(super) async fn unless_cut<T>(&self, work: impl Future<Output = T>) -> Result<T, Stop> {
        self.checkpointer.cut_priority.unless_cut(work).await.ok_or(Stop::Failed)
    }

    /// Waits for the scheduler's permit to move so many slots.
    pub(super) async fn wait_for_permit(&self, slots: u32) -> Result<Permit<'_>, Stop> {
        let cost = cost_of_output(slots);
        self.unless_cut(self.scheduler.admit(scheduler::Class::Cleaning, cost, self.urgency())).await
    }

    pub(super) async fn give_up_reading(&self, victim: ExtentNumber) -> Stop {
        self.failed_reads.borrow_mut().insert(victim);
        self.extents.refresh(victim).await.map_or_else(Stop::from, |()| Stop::Failed)
    }

    /// Takes blocks with their slots. It leaves out those that are deferred to that very slot, which are moved without
    /// their leaves, since those may be lost. An older slot of a deferred block counts as live until its leaf is read.
    pub(super) fn needing_leaves(&self, blocks: impl Iterator<Item = (u64, Location)>) -> Vec<Range<u64>> {
        let map = self.map.borrow();
        let is_deferred_to = |block, at| map.is_deferred(block) && map.locate_for_read(block) == Ok(Some(at));
        blocks.filter(|&(block, at)| !is_deferred_to(block, at)).map(|(block, _)| block..block + 1).collect()
    }

    pub(super) async fn make_way_after(&self, nth_slot: u32) {
        if (nth_slot + 1).is_multiple_of(SLOTS_PER_STEP) {
            self.ownership.host.yield_now().await;
        }
    }

    /// When room is short, it is the cleaners that clients are waiting for. One that is behind, or in a crowded cell, is
    /// not paced either, because they would be waiting for it as soon as a node was lost.
    fn urgency(&self) -> Urgency {
        if self.ownership.cell.space().under_pressure {
            Urgency::ClientsAreWaiting
        } else if self.is_behind.get() || self.ownership.cell.space().crowding() > 0.0 {
            Urgency::IsBehind
        } else {
            Urgency::CanWait
        }
    }
}

/// Returns how many of the scheduler's units it takes to fill an extent with so many slots.
pub(super) fn cost_of_output(slots: u32) -> u32 {
    if slots >= RUN_SLOTS / 4 * 3 { 2 } else { 1 }
}

/// Returns whether any part of the work has done something. No part is dropped when another fails, since it may be in
/// the middle of a checkpoint.
pub(super) async fn all_at_once(
    parts: impl Iterator<Item = impl Future<Output = Result<bool, IoError>>>,
) -> Result<bool, IoError> {
    join_all(parts).await.into_iter().try_fold(false, |any, done| Ok(done? || any))
}

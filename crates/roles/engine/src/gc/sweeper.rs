//! Frees a head's garbage while its cell is still at version 10, and so can have no cold extents. This file goes with that
//! version.
//!
//! A round copies the live blocks of the sparsest extents, its *victims*, into new extents, and points the map at those.
//! The moves are in no log. Until a checkpoint commits them, a crash leaves the victims as they were, and the new extents as
//! garbage. `journal/cleaning-at-version-10.md` says why the blocks do not go through the log.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use weir_core::compat::{Added, Gate};
use weir_core::slot::{BLOCK_BYTES, MAX_STORED_SLOTS};
use weir_core::{ExtentNumber, Heat};
use weir_format::protection::Revealed;
use weir_format::record::Record;
use weir_wire::control::{Grade, Purpose};
use weir_wire::node::Class;
use weir_wire::types::ExtentState;

use super::Checkpointer;
use super::output::Output;
use crate::error::IoError;
use crate::extents::{Extents, Location, OpenError, Stage};
use crate::fetch::{ExtentReader, ReadOptions};
use crate::map::page::PageKey;
use crate::map::{Move, OutOfReach, PagedMap, PassedOver, leaves_of, page};
use crate::ownership::Ownership;

/// A round costs a checkpoint of a few slots, so less garbage than this is left alone.
const FLOOR_SLOTS: u32 = 16;
/// A round goes on beyond need until it has this much to write, since each piece of its output costs two seeks.
const WORTHWHILE_SLOTS: u32 = 768;
/// This is the least share of garbage that is ever worth moving the rest for.
const LEAST_SHARE: f64 = 0.015;
/// The headers and the padding of one more stripe of 16 data pieces can take this much.
const THIN_ROUND_SLOTS: u32 = 32;
const MOST_OUTPUTS: u32 = 8;
const MOST_VICTIMS: usize = 256;
/// Fewer small extents than this are left as they are.
const FEWEST_MERGED: usize = 16;
const READS_AT_ONCE: usize = 8;
const ADOPTIONS_AT_ONCE: usize = 512;
const PAGES_AT_ONCE: usize = 64;
const MOST_PAGES_SORTED: usize = 1 << 16;

pub struct Sweeper {
    pub(super) ownership: Rc<Ownership>,
    pub(super) extents: Rc<Extents>,
    pub(super) extent_reader: Rc<ExtentReader>,
    pub(super) map: Rc<PagedMap>,
    pub(super) checkpointer: Rc<Checkpointer>,
    pub(super) setbacks: Setbacks,
}

/// What the next rounds avoid, for as long as they have other victims.
#[derive(Default)]
pub(super) struct Setbacks {
    /// These extents could not be read, or not be emptied.
    extents: RefCell<BTreeSet<ExtentNumber>>,
    /// The live slots of a victim for which there was no room.
    too_many_slots: Cell<Option<u32>>,
    /// While the volume is at rest, the first extent that its own rounds have made.
    first_in_rest: Cell<Option<ExtentNumber>>,
}

pub enum Swept {
    /// The garbage is within its allowance, or cannot be freed.
    Nothing,
    /// There was no room, or a node did not do its part, or a cut is waiting.
    Failed,
    /// A checkpoint has deleted extents with so many dead slots.
    Freed(u32),
}

#[derive(Clone, Copy)]
struct Victim {
    number: ExtentNumber,
    live_slots: u32,
    dead_slots: u32,
    expansion: f64,
    /// What its live slots take once they have been moved. It is more for a stripe that would become copies.
    moved_expansion: f64,
}

impl Victim {
    fn raw_garbage(&self) -> f64 {
        let growth = f64::from(self.live_slots) * (self.moved_expansion - self.expansion);
        (f64::from(self.dead_slots) * self.expansion - growth).max(0.0)
    }

    fn gain_per_slot(&self) -> f64 {
        self.raw_garbage() / f64::from(self.live_slots)
    }
}

struct Round<'a> {
    sweeper: &'a Sweeper,
    /// It begins with the one that is being read.
    victims: &'a [Victim],
    output: Option<Output>,
    /// The output takes a part of a victim rather than stay short, since no cleaning gets back the headers and the padding of
    /// more and shorter ones.
    is_to_be_filled: bool,
    moves: Vec<Move>,
    pages: &'a Pages,
}

/// The pages of the map that the victims have. They are stored again in the order of their keys, since each checkpoint also stores
/// the index page of every leaf in it. In a thin volume those would otherwise take as much room as the victims give back.
#[derive(Default)]
struct Pages {
    found: RefCell<Vec<(PageKey, Location)>>,
    are_any_moved: Cell<bool>,
    lost: PassedOver,
}

impl Sweeper {
    pub fn is_needed(&self) -> bool {
        Gate::<11>::open(self.ownership.cell.settings().cluster_version).is_err()
    }

    /// Runs one round and its checkpoint, if the garbage for each live byte is over the `allowance`. The caller holds the
    /// lock for cleaning.
    pub async fn step(&self, allowance: f64, is_at_rest: bool) -> Result<Swept, IoError> {
        self.setbacks.first_in_rest.update(|it| is_at_rest.then(|| it.unwrap_or(self.extents.next_number())));
        let victims = self.choose(allowance);
        if victims.is_empty() {
            let had_setbacks =
                !self.setbacks.extents.take().is_empty() | self.setbacks.too_many_slots.take().is_some();
            return Ok(if had_setbacks { Swept::Failed } else { Swept::Nothing });
        }
        let (mut read, mut has_moved, pages) = (0, false, &Pages::default());
        while read < victims.len() {
            let (victims, (output, moves, is_to_be_filled)) = (&victims[read..], Default::default());
            let mut round = Round { sweeper: self, victims, output, moves, pages, is_to_be_filled };
            let copied = round.copy().await;
            if let Some(output) = &round.output {
                self.conclude(output, if copied.is_some() { &round.moves } else { &[] }).await?;
            }
            self.map.check_sound()?;
            // The room that the rest lacks may be what the checkpoint gives back.
            let Some(done) = copied else { break };
            has_moved |= !round.moves.is_empty();
            read += done;
        }
        self.evacuate(pages).await;
        self.map.check_sound()?;
        if has_moved || pages.are_any_moved.get() {
            self.checkpointer.checkpoint().await?;
        } else if read == 0 {
            return Ok(Swept::Failed);
        }
        let (left, gone): (Vec<&Victim>, _) =
            victims[..read].iter().partition(|it| self.live_slots(it.number) > 0);
        self.setbacks.extents.borrow_mut().extend(left.iter().map(|it| it.number));
        self.setbacks.too_many_slots.take();
        Ok(Swept::Freed(gone.iter().map(|it| it.dead_slots).sum()))
    }

    fn live_slots(&self, extent: ExtentNumber) -> u32 {
        self.map.borrow().summary().usage.live_bytes(extent).div_ceil(BLOCK_BYTES as u64) as u32
    }

    fn most_slots(&self) -> u32 {
        self.ownership.cell.settings().max_extent_slots
    }

    /// Returns the victims of one round, the best first.
    fn choose(&self, allowance: f64) -> Vec<Victim> {
        let (extents, map, space) = (self.extents.all(), self.map.borrow(), self.ownership.cell.space());
        let policy = self.ownership.limits.policy();
        let writes_only_copies = space.useless_stripes.get().is_some_and(|it| it.contains(policy));
        let sealed = extents.entries_from(self.extents.kept_from()).filter(|it| it.stage == Stage::Sealed);
        let measured = sealed.filter_map(|entry| {
            let (number, live_slots) = (entry.number, self.live_slots(entry.number));
            let dead_slots = entry.record_slots().checked_sub(live_slots).filter(|_| live_slots > 0)?;
            let expansion = entry.scheme.expansion();
            let moved_expansion = if writes_only_copies { policy.copies().into() } else { expansion };
            Some(Victim { number, live_slots, dead_slots, expansion, moved_expansion })
        });
        let mut victims = Vec::from_iter(measured);
        let live: f64 = victims.iter().map(|it| f64::from(it.live_slots) * it.expansion).sum();
        // The last summary looks dead, and cleaning would only write it again.
        let summary_slots = self.checkpointer.last_root().summary.len() as u32;
        let floor = f64::from(FLOOR_SLOTS + summary_slots) * f64::from(policy.copies());
        let mut excess = victims.iter().map(Victim::raw_garbage).sum::<f64>() - allowance * live - floor;

        // The room between a checkpoint's pages looks dead too, and is up to two thirds of their slots.
        let is_as_written = |it: &Victim| {
            self.setbacks.first_in_rest.get().is_some_and(|first| it.number >= first)
                && it.dead_slots <= 2 * (it.live_slots + summary_slots)
        };
        victims.retain(|it| !is_as_written(it));
        // Copies out of an extent that something lost keeps alive would take room and free none.
        victims.retain(|&Victim { number, live_slots, .. }| {
            !map.uncleanable.contains(&number)
                && !self.extents.has_lost(Location::new(number, 0), MAX_STORED_SLOTS)
                && !self.setbacks.extents.borrow().contains(&number)
                && self.setbacks.too_many_slots.get().is_none_or(|slots| live_slots <= slots / 2)
        });
        let is_merging = excess <= 0.0;
        if is_merging {
            victims.retain(|it| {
                it.live_slots + it.dead_slots <= space.small_extent_slots
                    && it.moved_expansion == it.expansion
            });
            victims.sort_by_key(|it| it.live_slots);
            excess = f64::MAX;
        } else {
            let least = (allowance / 2.0).max(LEAST_SHARE);
            victims.retain(|it| it.gain_per_slot() >= least * it.expansion);
            victims.sort_by(|one, other| other.gain_per_slot().total_cmp(&one.gain_per_slot()));
        }
        // The sparsest victims of a thin volume are its last checkpoints. A round of those alone stores as much again.
        let thin_slots = THIN_ROUND_SLOTS + 2 * self.checkpointer.last_slots.get();
        let (mut slots, mut freed_slots) = (0, 0);
        let is_needed = |victim: &&Victim| {
            // Garbage that is spread thinly takes several outputs to pay for one checkpoint.
            let is_thin = !is_merging && freed_slots < thin_slots;
            let fits =
                slots + victim.live_slots <= self.most_slots() * if is_thin { MOST_OUTPUTS } else { 1 };
            let is_needed = slots == 0 || (fits && (is_thin || excess > 0.0 || slots < WORTHWHILE_SLOTS));
            (slots, freed_slots) = (slots + victim.live_slots, freed_slots + victim.dead_slots);
            excess -= victim.raw_garbage();
            is_needed
        };
        let count = victims.iter().take(MOST_VICTIMS).take_while(is_needed).count();
        victims.truncate(if is_merging && count < FEWEST_MERGED { 0 } else { count });
        victims
    }

    /// Seals an output that has a slot for each of the `moves`, and points the map at them. Without any, it is deleted.
    async fn conclude(&self, output: &Output, moves: &[Move]) -> Result<(), IoError> {
        self.extents.seal(&[(output.number, moves.len() as u32)]).await?;
        if !moves.is_empty() {
            self.adopt(moves).await;
            // Only now may a checkpoint take its lack of usage to mean that it is dead.
            self.extents.mark_sealed(output.number);
        }
        Ok(())
    }

    async fn adopt(&self, moves: &[Move]) -> Option<()> {
        for moves in moves.chunks(ADOPTIONS_AT_ONCE) {
            // The summary says where a deferred block is, even if it has been written again since it was copied.
            let blocks =
                moves.iter().map(|moved| moved.block).filter(|&it| !self.map.borrow().is_deferred(it));
            let blocks = Vec::from_iter(blocks.map(|block| block..block + 1));
            let _pins = self.unless_cut(self.map.pin_each(blocks.into_iter())).await?.ok()?;
            for &moved in moves {
                let is_adopted = self.map.borrow_mut().adopt(moved);
                if is_adopted && self.map.borrow().is_deferred(moved.block) {
                    // No page has changed, and yet the last checkpoint is out of date.
                    self.checkpointer.note_records(1);
                }
            }
            self.ownership.cell.counters.borrow_mut().cleaned_bytes += (moves.len() * BLOCK_BYTES) as u64;
            self.checkpointer.checkpoint_if_due().await.ok()?;
        }
        Some(())
    }

    /// Has the next checkpoints store those of the pages again that are live.
    async fn evacuate(&self, pages: &Pages) -> Option<()> {
        let mut found = pages.found.take();
        found.sort_by_key(|(key, _)| key.blocks().start);
        for some in found.chunks(PAGES_AT_ONCE) {
            let moves = try_join_all(some.iter().map(|&(key, at)| self.evacuate_one(pages, key, at)));
            self.unless_cut(moves).await?.ok()?;
            self.checkpointer.checkpoint_if_due().await.ok()?;
        }
        Some(())
    }

    async fn evacuate_one(&self, pages: &Pages, key: PageKey, at: Location) -> Result<(), IoError> {
        // The index page alone says whether a leaf is the current one.
        let _pin = self.map.borrow().pin(leaves_of(&(key.blocks().start..key.blocks().start + 1)));
        loop {
            let evacuated = self.map.borrow_mut().evacuate(key, at);
            match evacuated {
                Err(missing) if !pages.lost.contains(missing) => {
                    self.map.load_unless_lost(missing, &pages.lost, OutOfReach::PassOver).await?;
                }
                _ => break,
            }
        }
        pages.are_any_moved.update(|are| are || self.map.borrow().stored_at(key) == Ok(Some(at)));
        Ok(())
    }

    /// Every long wait of a round goes through this, except for a checkpoint and for calls to the controller.
    async fn unless_cut<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.checkpointer.cut_priority.unless_cut(work).await
    }
}

impl Round<'_> {
    /// Returns how many of the victims it has gone through to their ends.
    async fn copy(&mut self) -> Option<usize> {
        let (sweeper, mut done) = (self.sweeper, 0);
        while let [victim, rest @ ..] = self.victims {
            // The copies of a victim that does not fit whole would take room and free none.
            let is_too_short = |output: &Output| {
                let is_padding = (1..output.scheme.data_pieces() as u32).contains(&output.room());
                output.room() < sweeper.live_slots(victim.number) && !self.is_to_be_filled && !is_padding
            };
            if self.output.as_ref().is_some_and(is_too_short) {
                break;
            }
            if !self.copy_victim(victim.number).await? {
                break;
            }
            (self.victims, done) = (rest, done + 1);
        }
        if let Some(output) = &mut self.output {
            sweeper.unless_cut(output.finish()).await?.ok()?;
        }
        Some(done)
    }

    /// Returns false if the output has filled up.
    async fn copy_victim(&mut self, victim: ExtentNumber) -> Option<bool> {
        let (sweeper, reader) = (self.sweeper, &self.sweeper.extent_reader);
        let Ok(slices) = sweeper.unless_cut(reader.slices_of(victim)).await? else {
            return self.give_up_reading(victim).await;
        };
        let heat = sweeper.unless_cut(reader.heat_of_extent(victim)).await?;
        let read =
            |(first, count)| reader.fetch_remaining(first, count, ReadOptions::plain(Class::Background));
        let mut reads = stream::iter(slices).map(read).buffered(READS_AT_ONCE);
        while let Some(read) = sweeper.unless_cut(reads.next()).await? {
            let Ok(slots) = read else { return self.give_up_reading(victim).await };
            for (block, from, slot) in sweeper.unless_cut(self.find_survivors(victim, &slots)).await?? {
                if self.output.is_none() {
                    self.output = Some(self.open_output().await?);
                }
                let Some(output) = self.output.as_mut().filter(|it| it.room() > 0) else {
                    return Some(false);
                };
                let heat = heat.get(from.slot() as usize).copied().unwrap_or(Heat::COLD);
                let to = sweeper.unless_cut(output.push(slot, heat)).await?.ok()?;
                self.moves.push(Move { block, from, to });
            }
            if self.pages.found.borrow().len() >= MOST_PAGES_SORTED {
                sweeper.evacuate(self.pages).await?;
            }
            sweeper.ownership.host.yield_now().await;
            sweeper.checkpointer.checkpoint_if_due().await.ok()?;
        }
        Some(true)
    }

    /// The round goes on with the next victim.
    async fn give_up_reading(&self, victim: ExtentNumber) -> Option<bool> {
        self.sweeper.extents.refresh(victim).await.ok().map(|()| true)
    }

    /// Returns the live blocks among the slots. Their pages are only noted.
    async fn find_survivors(
        &self,
        victim: ExtentNumber,
        slots: &[(Location, Revealed)],
    ) -> Option<Vec<(u64, Location, Bytes)>> {
        let Sweeper { ownership, extents, map, .. } = self.sweeper;
        let mut blocks = Vec::new();
        for (at, slot) in slots {
            match slot.record(0, extents.creator_of(victim)) {
                Some(Record::Block(block)) => blocks.push((block, *at, slot)),
                Some(Record::Pages) => self
                    .pages
                    .found
                    .borrow_mut()
                    .extend(page::unpack(&slot.block(0)).ok()?.iter().map(|it| (it.key, *at))),
                _ => {}
            }
        }
        // A block that is deferred to this very slot is moved without its leaf, which may be lost.
        let needing_leaves =
            blocks.iter().filter(|&&(block, at, _)| map.borrow().deferred_at(block) != Some(at));
        let ranges = Vec::from_iter(needing_leaves.map(|&(block, ..)| block..block + 1));
        let _pins =
            map.pin_what_is_left(ranges.into_iter(), &self.pages.lost, OutOfReach::PassOver).await.ok()?;
        blocks.retain(|&(block, at, _)| map.borrow().locate_for_read(block) == Ok(Some(at)));
        Some(
            blocks
                .into_iter()
                .map(|(block, at, slot)| (block, at, slot.copy_for(0, ownership.info.id)))
                .collect(),
        )
    }

    async fn open_output(&mut self) -> Option<Output> {
        let Sweeper { ownership, extents, setbacks, .. } = self.sweeper;
        let live_slots =
            Vec::from_iter(self.victims.iter().map(|it| self.sweeper.live_slots(it.number).max(1)));
        let slots = live_slots.iter().sum::<u32>().min(self.sweeper.most_slots());
        match extents
            .open(Purpose::Cleaning { cold: true }, slots, live_slots[0], Vec::new(), Vec::new())
            .await
        {
            Ok(placed) => {
                let (extent, nodes) = (&placed.extent, &ownership.cell.nodes);
                let ExtentState::Open { capacity_slots, .. } = extent.state else { return None };
                let mut output =
                    Output::new(extent.number, &extent.layout, capacity_slots, extent.protection(), nodes);
                // Only copies in the last reserve cannot afford it.
                let is_in_last_reserve = placed.grade == Grade::Gc && ownership.cell.space().under_pressure;
                self.is_to_be_filled = capacity_slots >= self.sweeper.most_slots()
                    && (output.scheme.data_pieces() > 1 || !is_in_last_reserve);
                if ownership.cell.space().crowding() > 0.0 {
                    output.pieces.is_urgent = Added::always(());
                }
                Some(output)
            }
            Err(OpenError::Closed) => None,
            Err(_) => {
                setbacks.too_many_slots.set(Some(live_slots[0]));
                None
            }
        }
    }
}

//! One round of cleaning: copy the live blocks of some victims into a new extent, and point the map at it.
//!
//! The moves are in no log. Until a checkpoint commits them, a crash leaves the victims as they were, and the
//! new extent as garbage.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use weir_core::compat::Added;
use weir_core::slot::MAX_STORED_SLOTS;
use weir_core::{ExtentNumber, Heat};
use weir_format::protection::{Plain, Revealed};
use weir_format::record::Record;
use weir_wire::control::{Grade, Purpose};

use super::cleaner::{Cleaner, Stop};
use super::output::{Output, RUN_SLOTS};
use super::victims::Candidate;
use crate::error::IoError;
use crate::extents::Location;
use crate::map::page::{self, StoredPage};
use crate::map::{Move, OutOfReach, PassedOver};

struct Survivor {
    block: u64,
    from: Location,
    slot: Bytes,
    heat: Heat,
}

struct Round<'a> {
    cleaner: &'a Cleaner,
    /// An upper bound on the survivors that have not been written.
    slots_to_come: u32,
    most_slots: u32,
    /// The victims that have anything live, in the order in which they are moved, and how many slots that is at most.
    victims: Vec<(ExtentNumber, u32)>,
    /// How many of those the output is for.
    taken_victims: usize,
    /// The mean age of the survivors.
    age: Duration,
    /// The victims are kept by snapshots, so the round frees nothing.
    is_copying_out: bool,
    /// Survivors are the live blocks of the victims. A run of them is gathered, and sorted by address.
    batch: Vec<Survivor>,
    /// The victims' slots that hold pages of the map. A run of these is gathered too.
    page_slots: Vec<(Location, Plain)>,
    output: Option<Output>,
    /// The blocks that have been copied, each with whether it may be on flash.
    moves: Vec<(Move, bool)>,
    /// The victim that is being read, and the heat of its slots.
    heat: Option<(ExtentNumber, Vec<Heat>)>,
    /// The slots with pages of the map that have turned out to be lost or out of reach.
    lost_pages: PassedOver,
    /// These victims have slots that are lost, or that a lost page may refer to. Those stay, and keep their extent if live.
    in_doubt: BTreeSet<ExtentNumber>,
}

pub(super) enum Filled {
    /// So many of the victims have no blocks left to move. If that is not all, some have been moved.
    UpTo(usize),
    Nothing,
}

impl Cleaner {
    pub(super) async fn fill_extent(
        &self,
        victims: &[Candidate],
        most_slots: u32,
    ) -> Result<Filled, IoError> {
        let slots_to_come: u32 = victims.iter().map(Candidate::live_slots).sum();
        let Ok(_permit) = self.wait_for_permit(slots_to_come).await else { return Ok(Filled::Nothing) };
        let age = victims
            .iter()
            .map(|victim| victim.age.mul_f64(f64::from(victim.live_slots()) / f64::from(slots_to_come)))
            .sum();
        let mut round = Round {
            cleaner: self,
            slots_to_come,
            most_slots,
            victims: Vec::new(),
            taken_victims: victims.len(),
            age,
            is_copying_out: victims.iter().any(|victim| !self.extents.keeps(victim.number)),
            batch: Vec::new(),
            page_slots: Vec::new(),
            output: None,
            moves: Vec::new(),
            heat: None,
            lost_pages: PassedOver::default(),
            in_doubt: BTreeSet::new(),
        };
        let copied = round.copy(victims).await;
        if let Some(output) = &round.output {
            self.conclude(output, if copied.is_ok() { &round.moves } else { &[] }, age).await?;
        }
        if !round.in_doubt.is_empty() {
            self.has_met_lost_page.update(|has_met| has_met || !round.lost_pages.is_empty());
            let mut failed_reads = self.failed_reads.borrow_mut();
            failed_reads.retain(|&number| self.extents.all().entry(number).is_some());
            failed_reads.extend(&round.in_doubt);
            if copied.is_ok() && round.output.is_none() && self.map.borrow().changed_pages() == 0 {
                return Ok(Filled::Nothing);
            }
        }
        let is_too_small = |output: &Output| {
            round.taken_victims < round.victims.len()
                || (output.room() == 0 && output.slots() < round.slots_to_come)
        };
        match copied {
            // The victims that the output took had no blocks to move. Until a checkpoint, every try would end the same.
            Ok(()) if round.moves.is_empty() => Ok(Filled::UpTo(victims.len())),
            Ok(()) if round.output.as_ref().is_some_and(is_too_small) => {
                let reached = BTreeSet::from_iter(round.moves.iter().map(|(moved, _)| moved.from.extent()));
                let last = victims
                    .iter()
                    .rposition(|it| reached.contains(&it.number))
                    .expect("the moves are of these victims");
                Ok(Filled::UpTo(last + usize::from(self.live_slots(victims[last].number) == 0)))
            }
            Ok(()) => Ok(Filled::UpTo(victims.len())),
            Err(Stop::Failed) => Ok(Filled::Nothing),
            Err(Stop::Closed) => Err(IoError::Closed),
        }
    }
}

impl Round<'_> {
    async fn copy(&mut self, victims: &[Candidate]) -> Result<(), Stop> {
        let cleaner = self.cleaner;
        let live_slots = |extent| cleaner.live_slots(extent);
        let mut slices = Vec::new();
        for victim in victims {
            match cleaner.unless_cut(cleaner.extent_reader.slices_of(victim.number)).await? {
                Ok(of_victim) => slices.extend(of_victim),
                Err(_) => return Err(cleaner.give_up_reading(victim.number).await),
            }
        }
        let mut victims = Vec::from_iter(victims.iter().map(|victim| victim.number));
        let is_overcounted = cleaner.map.borrow().summary().is_overcounted();
        let has_lost_slot = |victim| cleaner.extents.has_lost(Location::new(victim, 0), MAX_STORED_SLOTS);
        self.in_doubt.extend(victims.iter().filter(|&&victim| is_overcounted || has_lost_slot(victim)));
        if cleaner.has_met_lost_page.get() || !self.in_doubt.is_empty() {
            // Copies out of a victim that a lost page keeps alive would take room and free none.
            let mut survivors = BTreeMap::<ExtentNumber, u32>::new();
            let mut read = cleaner.read(&slices);
            while let Some((victim, fetched)) = cleaner.unless_cut(read.next()).await? {
                let Ok(slots) = fetched else { return Err(cleaner.give_up_reading(victim).await) };
                cleaner.unless_cut(self.find_survivors(victim, slots)).await??;
                self.evacuate_pages().await?;
                *survivors.entry(victim).or_default() += std::mem::take(&mut self.batch).len() as u32;
                cleaner.map.check_sound()?;
                cleaner.checkpointer.checkpoint_if_due().await?;
            }
            drop(read);
            victims.retain(|it| !self.in_doubt.contains(it) || survivors.get(it) >= Some(&live_slots(*it)));
            slices.retain(|(first, _)| victims.contains(&first.extent()));
        }
        let with_live_slots = victims.into_iter().map(|victim| (victim, live_slots(victim)));
        self.victims = with_live_slots.filter(|&(_, slots)| slots > 0).collect();
        self.slots_to_come = self.victims.iter().map(|&(_, slots)| slots).sum();
        let mut slices = cleaner.read(&slices);
        while let Some((victim, fetched)) = cleaner.unless_cut(slices.next()).await? {
            if !self.takes(victim) {
                break;
            }
            let Ok(slots) = fetched else { return Err(cleaner.give_up_reading(victim).await) };
            cleaner.unless_cut(self.find_survivors(victim, slots)).await??;
            if self.batch.len().max(self.page_slots.len()) >= RUN_SLOTS as usize
                || cleaner.ownership.host.buggify()
            {
                self.write_batch().await?;
            }
            cleaner.map.check_sound()?;
            cleaner.checkpointer.checkpoint_if_due().await?;
            if self.output.as_ref().is_some_and(|output| output.room() == 0) {
                break;
            }
        }
        if self.output.is_none() {
            // Every survivor is known by now.
            for (victim, slots) in &mut self.victims {
                *slots =
                    self.batch.iter().filter(|survivor| survivor.from.extent() == *victim).count() as u32;
            }
            self.victims.retain(|&(_, slots)| slots > 0);
            self.slots_to_come = self.batch.len() as u32;
        }
        self.write_batch().await?;
        match &mut self.output {
            Some(output) => cleaner.unless_cut(output.finish()).await?.map_err(|_| Stop::Failed),
            None => Ok(()),
        }
    }

    async fn find_survivors(
        &mut self,
        victim: ExtentNumber,
        slots: Vec<(Location, Revealed)>,
    ) -> Result<(), IoError> {
        let cleaner = self.cleaner;
        let (creator, own) = (cleaner.extents.creator_of(victim), cleaner.ownership.info.id);
        let records: Vec<_> = slots.iter().map(|(_, slot)| slot.record(0, creator)).collect();
        let blocks = slots.iter().zip(&records).filter_map(|(&(at, _), record)| match record {
            Some(Record::Block(block)) => Some((*block, at)),
            _ => None,
        });
        if self.heat.as_ref().is_none_or(|(extent, _)| *extent != victim) {
            self.heat = Some((victim, cleaner.extent_reader.heat_of_extent(victim).await));
        }
        let blocks = cleaner.needing_leaves(blocks);
        let _pins =
            cleaner.map.pin_what_is_left(blocks.into_iter(), &self.lost_pages, OutOfReach::PassOver).await?;
        for (nth, (&(from, ref slot), record)) in (0..).zip(slots.iter().zip(records)) {
            match record {
                Some(Record::Block(block))
                    if cleaner.map.borrow().locate_for_read(block) == Ok(Some(from)) =>
                {
                    let heat = self.heat_of(block, from);
                    // The slot is copied, so that a few survivors do not keep whole slices in memory.
                    self.batch.push(Survivor { block, from, slot: slot.copy_for(0, own), heat });
                }
                Some(Record::Block(block)) if self.is_under_lost_page(block) => {
                    self.in_doubt.insert(victim);
                }
                Some(Record::Pages) => self.page_slots.push((from, slot.block(0).detached())),
                _ => {}
            }
            cleaner.make_way_after(nth).await;
        }
        Ok(())
    }

    fn is_under_lost_page(&self, block: u64) -> bool {
        let found = self.cleaner.map.borrow().locate(block);
        found.is_err_and(|missing| self.lost_pages.contains(missing))
    }

    /// Returns the heat with which to write a block. A block keeps its place on flash, and gets one if the rest of
    /// its granule is being read.
    fn heat_of(&self, block: u64, at: Location) -> Heat {
        let on_flash = self.heat.as_ref().and_then(|(_, heat)| heat.get(at.slot() as usize).copied());
        let read = Some(self.cleaner.reader.heat_of(block)).filter(|&heat| heat > Heat::UNREAD);
        on_flash.max(read).unwrap_or(Heat::COLD)
    }

    /// Map pages are not moved. The next checkpoint stores them again. They go in order of address, so that each index page
    /// is stored once even if it takes several checkpoints.
    async fn evacuate_pages(&mut self) -> Result<(), Stop> {
        let (cleaner, mut pages) = (self.cleaner, Vec::new());
        for (nth, (at, block)) in (0..).zip(std::mem::take(&mut self.page_slots)) {
            pages.extend(page::unpack(&block).map_err(|_| Stop::Failed)?.into_iter().map(|page| (at, page)));
            cleaner.make_way_after(nth).await;
        }
        pages.sort_by_key(|(_, page)| (page.key.blocks().start, page.key.leaf()));
        for (nth, (at, page)) in (0..).zip(pages) {
            cleaner.unless_cut(self.evacuate(at, &page)).await??;
            if cleaner.checkpointer.would_be_long() {
                cleaner.checkpointer.checkpoint().await?;
            }
            cleaner.make_way_after(nth).await;
        }
        Ok(())
    }

    async fn evacuate(&mut self, at: Location, page: &StoredPage) -> Result<(), IoError> {
        let map = &self.cleaner.map;
        loop {
            let Err(missing) = map.borrow_mut().evacuate(page.key, at) else { return Ok(()) };
            if missing.key == page.key {
                map.borrow_mut().install(page, at).map_err(|_| IoError::Unreadable)?;
            } else if self.lost_pages.contains(missing) {
                self.in_doubt.insert(at.extent());
                return Ok(());
            } else {
                map.load_unless_lost(missing, &self.lost_pages, OutOfReach::PassOver).await?;
            }
        }
    }

    fn takes(&self, victim: ExtentNumber) -> bool {
        !self.victims.iter().skip(self.taken_victims).any(|&(left_out, _)| left_out == victim)
    }

    /// Opens the output, and decides which victims it is for. Where room is short, one that does not fit whole is not
    /// begun, since its copies would take room and free none.
    async fn open_output(&mut self) -> Result<(), Stop> {
        let (cleaner, cell) = (self.cleaner, &self.cleaner.ownership.cell);
        let cold = self.age >= cell.settings().encode_after
            || cell.space().under_pressure
            || cell.space().crowding() > 0.0;
        let purpose = if self.is_copying_out { Purpose::CopyingOut } else { Purpose::Cleaning { cold } };
        let first_slots = self.victims.first().map_or(0, |&(_, slots)| slots);
        let slots = self.slots_to_come.min(self.most_slots);
        let placed = cleaner.extents.open(purpose, slots, first_slots, Vec::new(), Vec::new()).await;
        let placed = placed.inspect_err(|_| {
            cleaner.was_refused.set(true);
            cleaner.too_many_slots.set(Some(first_slots).filter(|_| !self.is_copying_out))
        })?;
        let output = self.output.insert(Output::new(&placed.extent, &cell.nodes));
        if !self.is_copying_out && cell.space().crowding() > 0.0 {
            output.is_urgent = Added::always(());
        }
        // An output that has the full size is filled, since no cleaning gets back the headers and the padding of more
        // and shorter ones. Only copies in the last reserve cannot afford that.
        let data_pieces = placed.extent.layout.scheme().data_pieces() as u32;
        let is_filled = output.room() >= self.most_slots
            && (data_pieces > 1 || !cell.space().under_pressure || placed.grade > Grade::Gc);
        if !is_filled {
            let mut room = Some(output.room());
            let fits = |&&(_, slots): &&(ExtentNumber, u32)| {
                room = room.and_then(|room| room.checked_sub(slots));
                room.is_some()
            };
            self.taken_victims = self.victims.iter().take_while(fits).count().max(1);
            // A shorter stripe takes as much of the next victim as would be padding.
            let taken: u32 = self.victims.iter().take(self.taken_victims).map(|&(_, slots)| slots).sum();
            self.taken_victims +=
                usize::from((1..data_pieces).contains(&output.room().saturating_sub(taken)));
        }
        Ok(())
    }

    async fn write_batch(&mut self) -> Result<(), Stop> {
        self.evacuate_pages().await?;
        let (cleaner, mut batch) = (self.cleaner, std::mem::take(&mut self.batch));
        if batch.is_empty() {
            return Ok(());
        }
        if self.output.is_none() {
            self.open_output().await?;
        }
        batch.retain(|survivor| self.takes(survivor.from.extent()));
        let output = self.output.as_mut().expect("it has been opened");
        // If the extent is too small, it is the last victim that is left unfinished.
        batch.truncate(output.room() as usize);
        batch.sort_unstable_by_key(|survivor| survivor.block);
        for Survivor { block, from, slot, heat } in batch {
            let to = cleaner.unless_cut(output.push(slot, heat)).await?.map_err(|_| Stop::Failed)?;
            self.moves.push((Move { block, from, to }, heat > Heat::COLD));
            cleaner.make_way_after(to.slot()).await;
        }
        Ok(())
    }
}

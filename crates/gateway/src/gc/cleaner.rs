//! One round of cleaning: copy the victims' live blocks into one new extent, and point the map at it.
//!
//! The moves are in no log. Until a checkpoint commits them, a crash leaves the victims as they were, and the
//! new extent as garbage.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, select};
use futures::{StreamExt, stream};
use tokio::sync::SemaphorePermit;
use weir_core::Heat;
use weir_core::slot::{BLOCK_BYTES, SLOT_BYTES};
use weir_host::Instant;
use weir_wire::control::Purpose;
use weir_wire::node::Class;

use super::output::Output;
use super::victims::{Candidate, by_output};
use crate::log::Record;
use crate::map::{Location, Move, page};
use crate::read::{ReadOptions, slices_of};
use crate::volume::{IoError, Volume};

const READS_AT_ONCE: usize = 4;
/// Survivors are gathered to about this many, and sorted by address, before they are written.
const BATCH_SLOTS: usize = 1024;
const ADOPTIONS_AT_ONCE: usize = 512;

struct Survivor {
    block: u64,
    from: Location,
    slot: Bytes,
}

/// Why a round ended early.
enum Stop {
    /// No room, or a node did not do its part. It is worth trying again later.
    Setback,
    Closed,
}

impl From<IoError> for Stop {
    fn from(error: IoError) -> Self {
        if error == IoError::Closed { Stop::Closed } else { Stop::Setback }
    }
}

struct Round<'a> {
    volume: &'a Rc<Volume>,
    /// An upper bound on the survivors that have not been written.
    slots_to_come: u32,
    /// What the output was asked to hold.
    wished_slots: u32,
    /// The mean of the survivors'.
    age: Duration,
    batch: Vec<Survivor>,
    output: Option<Output>,
    moves: Vec<Move>,
}

enum Filled {
    AsWished,
    /// Room is short, and the extent was too small for all that it was meant for.
    Partly,
    Nothing,
}

/// Returns whether a checkpoint should follow. It should even after a setback, if anything was done before it: the
/// room that the rest lacks may be what the checkpoint gives back.
pub async fn clean(volume: &Rc<Volume>, victims: &[Candidate], most_slots: u32) -> Result<bool, IoError> {
    let (mut runs, mut has_begun) = (by_output(victims, most_slots).into_iter().peekable(), false);
    while let Some(run) = runs.peek() {
        match fill_extent(volume, run, most_slots).await? {
            Filled::AsWished => drop(runs.next()),
            Filled::Partly => {}
            Filled::Nothing => break,
        }
        has_begun = true;
    }
    Ok(has_begun)
}

async fn fill_extent(volume: &Rc<Volume>, victims: &[Candidate], most_slots: u32) -> Result<Filled, IoError> {
    let _turn = wait_for_turn(volume).await?;
    let slots_to_come: u32 = victims.iter().map(Candidate::live_slots).sum();
    let age = victims
        .iter()
        .map(|victim| victim.age.mul_f64(f64::from(victim.live_slots()) / f64::from(slots_to_come)))
        .sum();
    let mut round = Round {
        volume,
        slots_to_come,
        wished_slots: 0,
        age,
        batch: Vec::new(),
        output: None,
        moves: Vec::new(),
    };
    let copied = round.copy(victims).await;
    if let Some(output) = &round.output {
        let slots = if copied.is_ok() { output.slots() } else { 0 };
        volume.seal(&[(output.number, slots)]).await?;
        if slots > 0 {
            let adopted = round.adopt().await;
            let written_at = Instant(volume.host().now().0.saturating_sub(age.as_nanos() as u64));
            volume.extents.set_written_at(output.number, written_at);
            // Only now may a checkpoint take its lack of usage to mean that it is dead.
            volume.extents.settle(output.number);
            if adopted == Err(IoError::Closed) {
                return Err(IoError::Closed);
            }
        }
    }
    let is_too_small =
        |output: Output| output.room() == 0 && output.slots() < round.wished_slots.min(most_slots);
    match copied {
        Ok(()) if round.output.is_some_and(is_too_small) => Ok(Filled::Partly),
        Ok(()) => Ok(Filled::AsWished),
        Err(Stop::Setback) => Ok(Filled::Nothing),
        Err(Stop::Closed) => Err(IoError::Closed),
    }
}

async fn wait_for_turn(volume: &Volume) -> Result<SemaphorePermit<'_>, IoError> {
    let mut turn = pin!(volume.shared.cleaners.acquire());
    loop {
        match select(&mut turn, pin!(volume.upkeep.signal.until(|| volume.checkpoint_is_due()))).await {
            Either::Left((turn, _)) => return turn.map_err(|_| IoError::Closed),
            Either::Right(_) => volume.checkpoint_if_due().await?,
        }
    }
}

/// Unless room is short: then it is the cleaners that clients are waiting for.
async fn make_way_for_clients(volume: &Volume, slots: u32) {
    let host = volume.host();
    if host.is_stretched() && !volume.cell.space().pressed {
        host.sleep_until(volume.shared.cleaning_brake.book(host.now(), slots)).await;
    }
}

impl Round<'_> {
    async fn copy(&mut self, victims: &[Candidate]) -> Result<(), Stop> {
        let volume = self.volume;
        let holds_anything =
            |(first, _): &(Location, u32)| volume.map.borrow().summary().usage.live_bytes(first.extent()) > 0;
        let slices = victims
            .iter()
            .flat_map(|victim| slices_of(victim.number, 0..victim.slots))
            .filter(holds_anything);
        let read = async |(first, count)| {
            make_way_for_clients(volume, count).await;
            (first, volume.fetch(first, count, ReadOptions::plain(Class::Upkeep)).await)
        };
        let mut slices = stream::iter(slices).map(read).buffered(READS_AT_ONCE);
        while let Some((first, fetched)) = slices.next().await {
            let Ok(slots) = fetched else {
                volume.upkeep.troublesome.borrow_mut().insert(first.extent());
                volume.refresh(first.extent()).await?;
                return Err(Stop::Setback);
            };
            self.sift(first, slots).await?;
            if self.batch.len() >= BATCH_SLOTS {
                self.write_batch().await?;
            }
            volume.check_open()?;
            volume.checkpoint_if_due().await?;
            if self.output.as_ref().is_some_and(|output| output.room() == 0) {
                break;
            }
        }
        self.slots_to_come = self.batch.len() as u32;
        self.write_batch().await?;
        match &mut self.output {
            Some(output) => output.finish().await.map_err(|_| Stop::Setback),
            None => Ok(()),
        }
    }

    async fn sift(&mut self, first: Location, slots: Bytes) -> Result<(), IoError> {
        let volume = self.volume;
        let records: Vec<_> =
            slots.chunks(SLOT_BYTES).map(|slot| (Record::of(slot, volume.info.id), slot)).collect();
        let blocks = records
            .iter()
            .filter_map(|(record, _)| record.as_ref().filter(|r| matches!(r, Record::Block(_))));
        let _holds = volume.hold_each(blocks.map(Record::blocks)).await?;
        for (from, (record, slot)) in (0..).map(|index| first.plus(index)).zip(records) {
            match record {
                Some(Record::Block(block)) if volume.map.borrow().locate(block) == Ok(Some(from)) => {
                    // Copied, so that a few survivors do not keep whole slices in memory.
                    self.batch.push(Survivor { block, from, slot: Bytes::copy_from_slice(slot) });
                }
                Some(Record::Pages) => self.evacuate_pages(from, &slot[..BLOCK_BYTES]).await?,
                _ => {}
            }
        }
        Ok(())
    }

    /// Map pages are not moved. The next checkpoint stores them again.
    async fn evacuate_pages(&self, at: Location, block: &[u8]) -> Result<(), IoError> {
        for page in page::unpack(block).map_err(|_| IoError::Unreadable)? {
            loop {
                let Err(missing) = self.volume.map.borrow_mut().evacuate(page.key, at) else { break };
                if missing.key == page.key {
                    self.volume.map.borrow_mut().install(&page, at).map_err(|_| IoError::Unreadable)?;
                } else {
                    self.volume.load(missing).await?;
                }
            }
        }
        Ok(())
    }

    async fn write_batch(&mut self) -> Result<(), Stop> {
        let (volume, mut batch) = (self.volume, std::mem::take(&mut self.batch));
        if batch.is_empty() {
            return Ok(());
        }
        let output = match &mut self.output {
            Some(output) => output,
            none => {
                let cold = self.age >= volume.cell.settings().encode_after || volume.cell.space().pressed;
                self.wished_slots = self.slots_to_come;
                let placed =
                    volume.open(Purpose::Cleaning { cold }, self.slots_to_come, 0, Vec::new()).await?.ok();
                none.insert(Output::new(&placed.ok_or(Stop::Setback)?.extent, &volume.cell.nodes))
            }
        };
        // If the extent is smaller than we wished, it is the last victims that are left unfinished.
        batch.truncate(output.room() as usize);
        batch.sort_unstable_by_key(|survivor| survivor.block);
        for Survivor { block, from, slot } in batch {
            let heat = volume.shared.heat.borrow().of(volume.info.id, block);
            let to = output.push(&slot, heat).await.map_err(|_| Stop::Setback)?;
            self.moves.push(Move { block, from, to });
        }
        Ok(())
    }

    async fn adopt(&self) -> Result<(), IoError> {
        let volume = self.volume;
        let at_once = if volume.host().nudge() { self.moves.len() / 2 + 1 } else { ADOPTIONS_AT_ONCE };
        for (nth, moves) in self.moves.chunks(at_once).enumerate() {
            if nth > 0 {
                volume.checkpoint_if_due().await?;
            }
            let _holds = volume.hold_each(moves.iter().map(|moved| moved.block..moved.block + 1)).await?;
            for &moved in moves {
                let adopted = volume.map.borrow_mut().adopt(moved);
                if volume.shared.heat.borrow().of(volume.info.id, moved.block) > Heat::COLD {
                    volume.cool(if adopted { moved.from } else { moved.to });
                }
            }
        }
        volume.cell.counters.borrow_mut().cleaned_bytes += (self.moves.len() * BLOCK_BYTES) as u64;
        Ok(())
    }
}

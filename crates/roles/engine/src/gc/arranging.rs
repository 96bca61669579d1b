//! Arranging rewrites [scattered](super::scatter) leaves in order of address, so that each can be read with one seek.
//!
//! It is the cleaner's work, but it finds its blocks in the map and not in a victim. It frees nothing itself: the old
//! slots become garbage. So it runs only while the cell has room, and gives way to everything else.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use weir_core::Heat;
use weir_format::record::Record;
use weir_wire::control::Purpose;
use weir_wire::node::Class;

use super::cleaner::{Stop, all_at_once};
use super::output::{Output, RUN_SLOTS};
use super::scatter::{Spread, Terms, are_read_together};
use super::victims::GcStats;
use super::{Cleaner, Collector};
use crate::error::IoError;
use crate::extents::Location;
use crate::fetch::ReadOptions;
use crate::map::page::FANOUT;
use crate::map::{Move, OutOfReach, PageKey};
use crate::scheduler::{self, Urgency};

/// This many leaves are read and written together. Fewer are not worth an extent.
const LEAVES_PER_RUN: usize = (RUN_SLOTS as u64 / FANOUT) as usize;
const LEAVES_PER_OUTPUT: usize = 4 * LEAVES_PER_RUN;
/// A volume at rest fills this many extents at once, and one in use only one.
const OUTPUTS_AT_REST: usize = 6;
const READS_AT_ONCE: usize = 64;
/// In a cell that has room for less garbage than this, cleaning up afterwards would cost too much.
const LEAST_ALLOWANCE: f32 = 0.25;
/// A leaf of a volume in use must have gone unchanged for `encode_after`, and for this long.
const COLD_AFTER: Duration = Duration::from_secs(60);
/// Looking goes through all the scattered leaves, so a volume in use does it seldom.
const BETWEEN_LOOKS: Duration = Duration::from_secs(5);
/// A read of this many blocks is taken to be part of a scan.
const LONG_READ_BLOCKS: u64 = 16;

impl Collector {
    /// Judges the leaves that a scan has just passed the end of.
    pub fn note_read(&self, blocks: Range<u64>) {
        if blocks.end - blocks.start < LONG_READ_BLOCKS || self.ownership.info.is_snapshot {
            return;
        }
        for leaf in blocks.start / FANOUT..blocks.end / FANOUT {
            if let Some(spread) = spread_of(&self.cleaner.movable_blocks(leaf))
                && self
                    .checkpointer
                    .scatter
                    .borrow_mut()
                    .note_read(leaf, spread)
                    .is_multiple_of(LEAVES_PER_RUN)
            {
                self.wake();
            }
        }
    }

    /// Runs one round if one is due, and returns whether a checkpoint must follow. The caller holds the lock for cleaning.
    pub(super) async fn arrange(&self, stats: GcStats, at_rest: bool) -> Result<bool, IoError> {
        let (host, cell) = (&self.ownership.host, &self.ownership.cell);
        let allowance = f64::from(cell.space().garbage_allowance);
        let is_eager = host.buggify();
        let is_unpaced = at_rest || is_eager;
        let is_its_turn = || {
            host.now() >= self.next_arranging_at.get()
                && self.scheduler.is_ready(scheduler::Class::Compaction)
        };
        if !(is_unpaced || is_its_turn())
            || stats.dead + stats.scattered > allowance * stats.live + stats.floor
        {
            return Ok(false);
        }
        self.next_arranging_at.set(host.now() + BETWEEN_LOOKS);
        // In extents that are smaller than a leaf, every leaf stays scattered.
        let fitting_leaves = cell.settings().max_extent_slots as usize / FANOUT as usize;
        if !self.cleaner.may_arrange() || (fitting_leaves == 0 && !is_eager) {
            return Ok(false);
        }
        let per_output = fitting_leaves.clamp(1, LEAVES_PER_OUTPUT);
        let terms = Terms {
            unchanged_for: if is_unpaced {
                Duration::ZERO
            } else {
                COLD_AFTER.max(cell.settings().encode_after)
            },
            // This includes about what the cleaner will move in order to free the old slot.
            price: 1.0 + 0.5 / allowance,
            fewest_leaves: if is_eager { 1 } else { LEAVES_PER_RUN },
            most_leaves: (per_output * if is_unpaced { OUTPUTS_AT_REST } else { 1 }).max(LEAVES_PER_RUN),
        };
        let leaves = self.checkpointer.scatter.borrow_mut().take(terms, host.now());
        if leaves.is_empty() {
            return Ok(false);
        }
        tracing::debug!(volume = self.ownership.info.name, leaves = leaves.len(), "arranging");
        let _compacting = match is_unpaced {
            true => None,
            false => Some(self.scheduler.admit(scheduler::Class::Compaction, 1, Urgency::CanWait).await),
        };
        let in_turn = async |share: &[(u64, Spread)]| {
            let mut has_moved = false;
            for leaves in share.chunks(per_output) {
                match self.cleaner.arrange(leaves).await {
                    Ok(()) => has_moved = true,
                    Err(Stop::Failed) => self.checkpointer.scatter.borrow_mut().put_back(leaves),
                    Err(Stop::Closed) => return Err(IoError::Closed),
                }
            }
            Ok(has_moved)
        };
        let share = leaves.len().div_ceil(if is_unpaced { OUTPUTS_AT_REST } else { 1 });
        all_at_once(leaves.chunks(share.next_multiple_of(per_output)).map(in_turn)).await
    }
}

impl Cleaner {
    fn may_arrange(&self) -> bool {
        let (nodes, space) = (&self.ownership.cell.nodes, self.ownership.cell.space());
        self.ownership.has_ample_room()
            && space.crowding() == 0.0
            && space.garbage_allowance >= LEAST_ALLOWANCE
            && !nodes.are_overloaded()
    }

    /// Returns the blocks of a leaf that is in memory, without those that a snapshot keeps, whose copies would take new room.
    fn movable_blocks(&self, leaf: u64) -> Vec<(u64, Location)> {
        let map = self.map.borrow();
        let mapped = PageKey::Leaf(leaf).blocks().filter_map(|block| Some((block, map.locate(block).ok()??)));
        mapped.filter(|(_, at)| !at.is_lost() && self.extents.keeps(at.extent())).collect()
    }

    async fn arrange(&self, leaves: &[(u64, Spread)]) -> Result<(), Stop> {
        let _permit = self.wait_for_permit(RUN_SLOTS).await?;
        let leaves = Vec::from_iter(leaves.iter().map(|&(leaf, _)| leaf));
        let mut movable = self.unless_cut(self.movable_blocks_of(&leaves)).await??;
        movable.retain(|blocks| spread_of(blocks).is_some());
        self.move_in_order(&movable.concat(), Self::may_arrange).await
    }

    /// Moves the blocks into a new extent, or into several if the controller grants only small ones.
    pub(super) async fn move_in_order(
        &self,
        mut rest: &[(u64, Location)],
        may_go_on: fn(&Self) -> bool,
    ) -> Result<(), Stop> {
        while !rest.is_empty() {
            let placed =
                self.extents.open(Purpose::CopyingOut, rest.len() as u32, 0, Vec::new(), Vec::new()).await?;
            let mut output = Output::new(&placed.extent, &self.ownership.cell.nodes);
            let blocks;
            (blocks, rest) = rest.split_at(rest.len().min(output.room() as usize));
            let (age, moves) =
                (self.mean_age(blocks), self.copy_in_order(blocks, &mut output, may_go_on).await);
            self.conclude(&output, moves.as_deref().unwrap_or_default(), age).await?;
            moves?;
        }
        Ok(())
    }

    /// Reads the leaves, and returns the movable blocks of each.
    pub(super) async fn movable_blocks_of(
        &self,
        leaves: &[u64],
    ) -> Result<Vec<Vec<(u64, Location)>>, IoError> {
        let ranges = leaves.iter().map(|&leaf| PageKey::Leaf(leaf).blocks());
        let _pins = self.map.pin_what_is_left(ranges, &Default::default(), OutOfReach::PassOver).await?;
        Ok(leaves.iter().map(|&leaf| self.movable_blocks(leaf)).collect())
    }

    fn mean_age(&self, blocks: &[(u64, Location)]) -> Duration {
        let (now, extents) = (self.ownership.host.now(), self.extents.all());
        let sample = blocks.iter().step_by(blocks.len() / 64 + 1);
        let ages =
            Vec::from_iter(sample.filter_map(|(_, at)| Some(now - extents.entry(at.extent())?.written_at)));
        ages.iter().sum::<Duration>() / ages.len().max(1) as u32
    }

    async fn copy_in_order(
        &self,
        blocks: &[(u64, Location)],
        output: &mut Output,
        may_go_on: fn(&Self) -> bool,
    ) -> Result<Vec<(Move, bool)>, Stop> {
        let mut moves = Vec::new();
        for run in blocks.chunks(RUN_SLOTS as usize) {
            if !may_go_on(self) {
                return Err(Stop::Failed);
            }
            let slots = self.unless_cut(self.read_scattered(run)).await?;
            for (&(block, from), slot) in run.iter().zip(slots) {
                let Some(slot) = slot else { continue };
                let heat = Some(self.reader.heat_of(block)).filter(|&heat| heat > Heat::UNREAD);
                let to = self
                    .unless_cut(output.push(slot, heat.unwrap_or(Heat::COLD)))
                    .await?
                    .map_err(|_| Stop::Failed)?;
                moves.push((Move { block, from, to }, heat.is_some()));
                self.make_way_after(to.slot()).await;
            }
            self.map.check_sound()?;
            self.checkpointer.checkpoint_if_due().await?;
        }
        if moves.is_empty() {
            return Err(Stop::Failed);
        }
        self.unless_cut(output.finish()).await?.map_err(|_| Stop::Failed)?;
        Ok(moves)
    }

    /// Returns a copy of each block's slot. A block that cannot be read just now has none, and stays where it is.
    async fn read_scattered(&self, blocks: &[(u64, Location)]) -> Vec<Option<Bytes>> {
        let _permit =
            self.scheduler.admit(scheduler::Class::CleaningRead, blocks.len() as u32, Urgency::CanWait).await;
        let mut wanted = Vec::from_iter(blocks.iter().map(|&(_, at)| at).zip(0..));
        wanted.sort_unstable();
        let mut reads = Vec::from_iter(wanted.chunk_by(|one, next| are_read_together(one.0, next.0)));
        // In order of address, the reads that are under way together go to many spindles.
        reads.sort_unstable_by_key(|together| together[0].1);
        let read = async |together: &[(Location, usize)]| {
            let (first, last) = (together[0].0, together[together.len() - 1].0);
            let options = ReadOptions::plain(Class::Background);
            let fetched = self
                .extent_reader
                .fetch_remaining(first, last.slot() - first.slot() + 1, options)
                .await
                .unwrap_or_default();
            let (creator, own) = (self.extents.creator_of(first.extent()), self.ownership.info.id);
            let copy = |&(at, nth): &(Location, usize)| {
                let slot = &fetched[fetched.binary_search_by_key(&at, |&(at, _)| at).ok()?].1;
                (slot.record(0, creator) == Some(Record::Block(blocks[nth].0)))
                    .then(|| (nth, slot.copy_for(0, own)))
            };
            Vec::from_iter(together.iter().filter_map(copy))
        };
        let (mut copies, mut slots) =
            (stream::iter(reads).map(read).buffer_unordered(READS_AT_ONCE), vec![None; blocks.len()]);
        while let Some(copies) = copies.next().await {
            copies.into_iter().for_each(|(nth, slot)| slots[nth] = Some(slot));
        }
        slots
    }
}

fn spread_of(blocks: &[(u64, Location)]) -> Option<Spread> {
    Spread::of(blocks.iter().map(|&(_, at)| at))
}

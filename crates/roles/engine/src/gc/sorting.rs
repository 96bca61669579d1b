//! Sorting keeps the blocks that a volume has written since its last snapshot together, [zone](super::zones) by zone.
//!
//! What a snapshot keeps cannot be moved without taking new room. But if each day's blocks were in order when they were
//! frozen, a backup reads a zone with one seek for each day, and not one for each write. That costs a seek for each write
//! that lasts, so it is done only for volumes that get full backups. `journal/sorting-for-backups.md` has the figures.

use std::time::Duration;

use super::cleaner::Stop;
use super::output::RUN_SLOTS;
use super::scatter::seeks_of;
use super::zones::seeks_worth_sorting;
use super::{Cleaner, Collector};
use crate::error::IoError;
use crate::extents::Location;
use crate::map::page::FANOUT;
use crate::scheduler::{Class, Urgency};

/// From this crowding on writers may be slowed, and more garbage would slow them further.
const MOST_CROWDING: f32 = 0.5;
/// A round ends once it has found this many blocks to move, or has judged this many zones.
const BLOCKS_PER_ROUND: usize = 4 * RUN_SLOTS as usize;
const ZONES_PER_ROUND: usize = 256;

impl Collector {
    pub fn note_written(&self, block: u64) {
        if self.extents.is_backed_up() {
            self.zones.borrow_mut().note_written(block, self.ownership.cell.latency.last_reading());
        }
    }

    /// Blocks that are younger may well be written again.
    fn sort_after(&self) -> Duration {
        self.ownership.cell.settings().encode_after.max(Duration::from_secs(1))
    }

    /// A round costs a checkpoint, so the first zone that is due waits a little for others.
    pub(super) fn is_sorting_due(&self) -> bool {
        self.zones.borrow().next_due(self.sort_after().mul_f32(1.25), self.ownership.host.now()).is_some()
            && self.cleaner.may_sort()
            && self.scheduler.is_ready(Class::Compaction)
    }

    /// Runs one round if one is due, and returns whether a checkpoint must follow. The caller holds the lock for cleaning.
    pub(super) async fn sort(&self) -> Result<bool, IoError> {
        if !self.is_sorting_due() {
            return Ok(false);
        }
        let _compacting = self.scheduler.admit(Class::Compaction, 1, Urgency::CanWait).await;
        let round = async {
            let blocks = self.cleaner.unless_cut(self.blocks_to_sort()).await??;
            if !blocks.is_empty() {
                tracing::debug!(volume = self.ownership.info.name, blocks = blocks.len(), "sorting");
                let _permit = self.cleaner.wait_for_permit(RUN_SLOTS).await?;
                self.cleaner.move_in_order(&blocks, Cleaner::may_sort).await?;
            }
            Ok(!blocks.is_empty())
        };
        match round.await {
            Ok(has_moved) => Ok(has_moved),
            Err(Stop::Failed) => Ok(false),
            Err(Stop::Closed) => Err(IoError::Closed),
        }
    }

    /// Judges the zones that are due, and returns in order the blocks of those that are worth sorting.
    async fn blocks_to_sort(&self) -> Result<Vec<(u64, Location)>, IoError> {
        let (now, sort_after, mut chosen) = (self.ownership.host.now(), self.sort_after(), Vec::new());
        for _ in 0..ZONES_PER_ROUND {
            let due = self.zones.borrow().next_due(sort_after, now);
            let Some(zone) = due.filter(|_| chosen.len() < BLOCKS_PER_ROUND) else { break };
            let end = zone.blocks().end.min(self.ownership.blocks());
            let leaves = Vec::from_iter(zone.blocks().start / FANOUT..end.div_ceil(FANOUT));
            let blocks = self.cleaner.movable_blocks_of(&leaves).await?.into_iter().flatten();
            let (cold, young): (Vec<_>, Vec<_>) = blocks.partition(|(_, at)| {
                self.extents
                    .all()
                    .entry(at.extent())
                    .is_some_and(|entry| now - entry.written_at >= sort_after)
            });
            let [cold_seeks, young_seeks] = [&cold, &young].map(|it| seeks_of(it.iter().map(|&(_, at)| at)));
            let worthwhile_seeks = seeks_worth_sorting(cold.len());
            let seeks_left = young_seeks + if cold_seeks < worthwhile_seeks { cold_seeks } else { 1 };
            self.zones.borrow_mut().note_judged(worthwhile_seeks.saturating_sub(seeks_left), now);
            if cold_seeks >= worthwhile_seeks {
                chosen.extend(cold);
            }
            self.ownership.host.yield_now().await;
        }
        chosen.sort_unstable();
        Ok(chosen)
    }
}

impl Cleaner {
    fn may_sort(&self) -> bool {
        let cell = &self.ownership.cell;
        self.ownership.has_ample_room()
            && cell.space().crowding() < MOST_CROWDING
            && !cell.nodes.are_overloaded()
    }
}

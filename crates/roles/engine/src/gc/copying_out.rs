//! Copies a head's blocks out of extents that snapshots keep. It is the cleaner's work, but it takes room and frees
//! none.
//!
//! A head that is being flattened copies them all. Any other copies out of its own old extents once it hardly uses
//! them. Otherwise each would be squeezed again and again, and would stay for good as a small extent.

use std::time::Duration;

use weir_wire::control::versions::FinishFlatten;
use weir_wire::warning;

use super::victims::{Candidate, MAX_VICTIMS};
use super::{Collector, Step};
use crate::error::IoError;
use crate::extents::Entry;
use crate::scheduler::{Class, Urgency};

/// A head copies out of an extent once it uses less than one in this many of its original slots.
const COPY_OUT_UNDER_ONE_IN: u32 = 16;
/// A round makes a new extent, so it must release at least this many old ones.
const FEWEST_VICTIMS: usize = 4;
/// A round of flattening fills about this many extents. Its checkpoint saves the progress.
const OUTPUTS_PER_ROUND: u32 = 2;
/// A round reads its victims before it learns whether there is room for them.
const AFTER_A_REFUSAL: Duration = Duration::from_secs(2);

impl Collector {
    /// Runs one round, if one is due. The caller holds the lock for cleaning.
    pub(super) async fn copy_out(&self, most_slots: u32) -> Result<Step, IoError> {
        let (ownership, is_flattening) = (&self.ownership, self.ownership.limits.is_flattening());
        // An ancestor's extent may be shared by a thousand clones, none of which would let it go.
        let is_own = |entry: &Entry| self.extents.creator_of(entry.number) == ownership.info.id;
        let shared = self.accounting.shared_in_use(|entry, candidate| {
            is_flattening || (is_hardly_used(candidate.live_slots(), entry.original_slots()) && is_own(entry))
        });
        if is_flattening && shared.is_empty() {
            return self.finish_flattening().await;
        } else if !is_flattening && shared.len() < FEWEST_VICTIMS {
            return Ok(Step::NothingDue);
        }

        // The controller keeps room for a flattening, so it is asked even in a cell that takes no new blocks.
        let has_room = ownership.has_ample_room()
            || (is_flattening
                && !self.is_under_pressure()
                && ownership.host.now() >= self.next_flattening_at.get());
        if !has_room {
            self.report_any_lack_of_room();
        }
        // An overload may last as long as the guests like, and a volume takes no snapshot until it is flat.
        let is_its_turn = is_flattening
            || (self.scheduler.is_ready(Class::Compaction) && !ownership.cell.nodes.are_overloaded());
        if !has_room || !is_its_turn {
            self.is_putting_off.set(true);
            return Ok(Step::NothingDue);
        }
        let _compacting = match is_flattening {
            true => None,
            false => Some(self.scheduler.admit(Class::Compaction, 1, Urgency::CanWait).await),
        };
        let victims = first_round(shared, OUTPUTS_PER_ROUND * most_slots);
        if !self.cleaner.clean(&[victims], most_slots, false).await? {
            self.report_any_lack_of_room();
            self.next_flattening_at.set(ownership.host.now() + AFTER_A_REFUSAL);
            return Ok(Step::Failed);
        }
        self.checkpointer.checkpoint().await?;
        Ok(Step::Done)
    }

    fn report_any_lack_of_room(&self) {
        let lacks_room = self.is_under_pressure() || self.cleaner.was_refused.get();
        if lacks_room && self.ownership.limits.is_flattening() {
            self.ownership.report_wait(warning!(
                FlatteningAwaitsSpace,
                "cannot be flattened until there is more free space"
            ));
        }
    }

    async fn finish_flattening(&self) -> Result<Step, IoError> {
        let (ownership, keeping) = (&self.ownership, self.ownership.limits.keeping());
        if self.map.borrow().summary().holding(keeping).inherited_bytes > 0 {
            // The map refers to an extent that is not in the table, or to lost blocks that may yet come back.
            return Ok(Step::NothingDue);
        }
        // The last checkpoint's summary may still be the snapshot's own.
        self.checkpointer.checkpoint().await?;
        let call =
            FinishFlatten { volume: ownership.info.id, epoch: ownership.epoch, refers_from: keeping.from };
        let info = ownership.change(&call).await?;
        ownership.limits.learn(ownership.host.now(), &info);
        Ok(Step::DoneOptional)
    }
}

fn is_hardly_used(live_slots: u32, original_slots: u32) -> bool {
    live_slots * COPY_OUT_UNDER_ONE_IN < original_slots
}

/// Returns the first extents, as many as have no more than `most_slots` live between them, and at least one.
fn first_round(mut extents: Vec<Candidate>, most_slots: u32) -> Vec<Candidate> {
    let totals = extents.iter().scan(0, |total, extent| {
        *total += extent.live_slots();
        Some(*total)
    });
    extents.truncate(totals.take(MAX_VICTIMS).take_while(|&total| total <= most_slots).count().max(1));
    extents
}

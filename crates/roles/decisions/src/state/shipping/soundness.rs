//! Says whether a snapshot may be built on, and whether it is good enough to take the place of its original.
//!
//! A copy reads only what differs from the snapshot that it begins with. So it has whatever that one has lost, and it is
//! protected no better than that one's extents are.

use std::time::Duration;

use weir_core::size::Size;
use weir_core::{ExtentId, VolumeId};
use weir_wire::{AdminError, refusal};

use super::ControllerState;

/// A move whose copy has waited for room for this long fails.
pub(super) const ROOM_FOUND_WITHIN: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Wholeness {
    Whole,
    /// Too many of its nodes are away, or no gateway has yet said whether it needs what has been lost. Neither lasts long.
    Unknown,
    /// It has lost blocks, or cannot be shown to have them all.
    Damaged,
}

impl ControllerState {
    /// Says whether a snapshot has all its blocks. One that has been deleted has none.
    pub(super) fn wholeness_of(&self, snapshot: VolumeId) -> Wholeness {
        let Some(record) = self.volumes.listed_snapshot(snapshot).map(|it| &it.record) else {
            return Wholeness::Damaged;
        };
        let lineage = self.versions.tree()[snapshot].lineage();
        let may_refer_to = |id: &ExtentId| self.extents.id_in(lineage, id.number) == Some(*id);
        let mut harmed = self.jobs.salvages.harmed_or_in_doubt();
        harmed.retain(|id| {
            may_refer_to(id) && self.extents[id].losses.get().is_none_or(|losses| !losses.are_garbage)
        });
        let mut verdict = Wholeness::Whole;
        for id in self.repairs.critical_in(lineage) {
            // Even if the snapshot needs nothing of this extent, all that is built on it would count as degraded for good.
            if self.nodes.has_too_few_left(&self.extents[&id].layout) {
                return Wholeness::Damaged;
            }
            verdict = Wholeness::Unknown;
        }
        if harmed.is_empty() && record.holding.has_lost_blocks.get().is_none() {
            return verdict;
        }
        let harmed = harmed.iter().map(|id| &self.extents[id]);
        match self.surveys.has_lost_blocks(self.cx.now, snapshot, harmed) {
            Some(true) => Wholeness::Damaged,
            Some(false) => verdict,
            None => Wholeness::Unknown,
        }
    }

    /// Whether a volume that is being copied into has lost a part of itself, or of the snapshot that it has begun with.
    /// If that is its map or its log, no gateway can open it, and its mover would wait for good.
    pub(super) fn has_lost_footing(&self, head: VolumeId) -> bool {
        let tree = self.versions.tree();
        let mut ancestors = std::iter::successors(tree[head].parent(), |&it| tree[it].parent());
        let base = ancestors.find(|&it| self.volumes.listed_snapshot(it).is_some());
        let is_lost = |id: ExtentId| self.nodes.has_too_few_left(&self.extents[&id].layout);
        self.volumes.awaits_acceptance(self.cx.now, head)
            || self.repairs.critical_in(tree[head].lineage()).any(is_lost)
            || base.is_some_and(|it| self.wholeness_of(it) == Wholeness::Damaged)
    }

    /// Fails if a copy has lost blocks, or may have. Only the second is worth waiting for.
    pub(super) fn check_is_whole(&self, copy: VolumeId) -> Result<(), AdminError> {
        match self.wholeness_of(copy) {
            Wholeness::Whole => Ok(()),
            Wholeness::Unknown => Err(refusal!(Busy, "the copy may have lost blocks: see `weir status`")),
            Wholeness::Damaged => Err(refusal!(Failed, "the copy has lost blocks: see `weir status`")),
        }
    }

    /// Fails unless a copy is whole, and all that it refers to survives as many failures as its policy says.
    pub(super) fn check_is_sound(&self, copy: VolumeId) -> Result<(), AdminError> {
        self.check_is_whole(copy)?;
        let lineage = &self.versions.tree().spans_of([copy]);
        if self.repairs.has_rechecks_left() || self.repairs.has_degraded_in(lineage) {
            return Err(refusal!(Busy, "the copy is degraded, and waits for its repair"));
        }
        match self.rewrites.converting_bytes(Some(lineage)) {
            0 => Ok(()),
            _ if self.rewrites.conversions().time_without_room(self.cx.now) > ROOM_FOUND_WITHIN => {
                Err(refusal!(NoSpace, "there is no room to give the copy's template the copy's policy"))
            }
            bytes => Err(refusal!(
                Busy,
                "{} that the copy shares with its template have yet to get the copy's policy",
                Size(bytes)
            )),
        }
    }
}

//! Says whether a snapshot may be built on, and whether it is good enough to take the place of its original.
//!
//! A copy reads only what differs from the snapshot that it begins with. So it has whatever that one has lost, and it is
//! protected no better than that one's extents are.

use std::time::Duration;

use weir_core::size::Size;
use weir_core::{ExtentId, Location, Root, VolumeId};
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
        let (tree, base) = (self.versions.tree(), self.base_of(head));
        let is_lost = |id: ExtentId| self.nodes.has_too_few_left(&self.extents[&id].layout);
        self.volumes.awaits_acceptance(self.cx.now, head)
            || self.repairs.critical_in(tree[head].lineage()).any(is_lost)
            || base.is_some_and(|it| self.wholeness_of(it) == Wholeness::Damaged)
    }

    /// The snapshot that commits a copy is not listed until that has ended.
    fn base_of(&self, head: VolumeId) -> Option<VolumeId> {
        let tree = self.versions.tree();
        let mut ancestors = std::iter::successors(tree[head].parent(), |&it| tree[it].parent());
        ancestors.find(|&it| self.volumes.listed_snapshot(it).is_some())
    }

    /// Whether no gateway will ever open a version, since an operator has given up the nodes of its checkpoint.
    pub(super) fn has_lost_its_map(&self, id: VolumeId) -> bool {
        let (lineage, root) =
            (self.versions.tree()[id].lineage(), Root::decode(&self.volumes[id].record.checkpoint));
        let is_lost = |at: Location| {
            let extent = self.extents.id_in(lineage, at.extent()).and_then(|it| self.extents.get(&it));
            extent.is_some_and(|it| {
                let left = it.layout.nodes().filter(|&node| !self.nodes[node].record.forgotten);
                left.count() < it.layout.scheme().data_pieces()
            })
        };
        root.is_some_and(|root| (0..root.summary_slots()).any(|nth| root.places_of(nth).all(is_lost)))
    }

    /// Whether a snapshot that has lost blocks can be mended only by writing those again, for lack of room for a second copy.
    pub(super) fn must_be_mended_in_place(&self, snapshot: VolumeId) -> bool {
        let Some(record) = self.volumes.listed_snapshot(snapshot).map(|it| &it.record) else { return false };
        let held_bytes = record.stored_bytes.max(record.holding.kept_bytes + record.holding.inherited_bytes);
        held_bytes > self.writable_bytes(record.info.policy.copies()) && !self.has_lost_its_map(snapshot)
    }

    /// Does as [`Self::has_lost_footing`] for a volume that is expected to lack some of the snapshot that it has begun with.
    pub(super) fn can_no_longer_be_mended(&self, head: VolumeId) -> bool {
        let version = &self.versions.tree()[head];
        let is_own = |id: &ExtentId| self.versions.keeper_of(&self.extents, *id) == head;
        let is_lost = |id: ExtentId| self.nodes.has_too_few_left(&self.extents[&id].layout);
        self.volumes.awaits_acceptance(self.cx.now, head)
            || self.repairs.critical_in(version.lineage()).filter(is_own).any(is_lost)
            || !self.base_of(head).is_some_and(|it| self.must_be_mended_in_place(it))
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

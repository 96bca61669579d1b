//! Having a version look at the extents that it has inherited.
//!
//! Only an owner can read a version's map, and so tell which of them it still needs. A review is due for as long as
//! the recorded holding was measured by other bounds than the version has now. That is durable, so neither lost news
//! nor a second deletion can leave an extent that nobody looks at.

use std::time::Duration;

use weir_core::VolumeId;
use weir_host::Instant;
use weir_wire::control::{Notification, Refusal};
use weir_wire::versions::{Holding, Review};

use crate::records::VolumeRecord;
use crate::state::ControllerState;

const ASK_AGAIN_AFTER: Duration = Duration::from_secs(2);
/// Each gateway in turn is asked to adopt a version for this long.
const ADOPTER_TURN: Duration = Duration::from_secs(30);
const MAX_ASKED_AT_ONCE: usize = 64;

impl ControllerState {
    pub fn review(
        &mut self,
        Review { volume, epoch, delete, garbage, holding }: Review,
    ) -> Result<(), Refusal> {
        self.check_owner(volume, epoch)?;
        self.delete_kept_extents(volume, &delete)?;
        self.note_holding(volume, holding);
        self.set_garbage(volume, garbage);
        self.save_volume(volume);
        self.dispatch();
        Ok(())
    }

    /// A holding that was measured before the latest inheritance or cut is ignored. The caller saves the volume.
    pub fn note_holding(&mut self, id: VolumeId, holding: Holding) {
        let record = &mut self.volumes[id].record;
        if holding.keeping.from == record.info.keeping.from {
            self.wake |= std::mem::replace(&mut record.holding, holding).keeping != holding.keeping;
            self.consider_for_review(id);
        }
    }

    /// Whether the version's holding is current, as far as anything depends on it.
    pub(super) fn is_measured(&self, id: VolumeId) -> bool {
        let (tree, measured) = (&self.versions.tree, self.volumes[id].record.holding.keeping);
        let could_inherit = || tree[id].parent().is_some_and(|parent| tree.children(parent).nth(2).is_none());
        let keeping = tree.keeping(id);
        measured == keeping || (measured.from == keeping.from && !could_inherit())
    }

    fn needs_review(&self, id: VolumeId) -> bool {
        self.volumes
            .all
            .get(&id)
            .is_some_and(|volume| volume.record.info.is_flattening || !self.is_measured(id))
    }

    pub fn are_all_measured(&self) -> bool {
        self.versions.reviews.keys().all(|id| !self.volumes.all.contains_key(id) || self.is_measured(*id))
    }

    pub(super) fn consider_for_review(&mut self, id: VolumeId) {
        if self.needs_review(id) {
            self.versions.reviews.entry(id).or_default();
        }
    }

    /// Brings the bounds that the version's owner is told into line with the tree.
    pub(super) fn update_keeping(&mut self, id: VolumeId) {
        let (keeping, VolumeRecord { info, .. }) =
            (self.versions.tree.keeping(id), &mut self.volumes[id].record);
        if info.keeping != keeping {
            info.keeping = keeping;
            info.revision += 1;
            self.save_volume(id);
            self.versions.reviews.insert(id, Instant::default());
        }
        self.consider_for_review(id);
    }

    /// What a child uses of its parent's extents matters only if one deletion could make it the heir. The thousand
    /// clones of a template are left alone.
    pub(super) fn update_keeping_below(&mut self, parent: VolumeId) {
        let children: Vec<VolumeId> = self.versions.tree.children(parent).take(3).collect();
        if children.len() < 3 {
            children.into_iter().for_each(|child| self.update_keeping(child));
        }
    }

    pub(super) fn ask_for_reviews(&mut self) {
        let mut reviews = std::mem::take(&mut self.versions.reviews);
        reviews.retain(|&id, _| self.needs_review(id));
        let now = self.now;
        let mut due: Vec<_> = reviews.iter_mut().filter(|(_, at)| **at <= now).collect();
        due.sort_by_key(|(_, at)| **at);
        for (&id, at) in due.into_iter().take(MAX_ASKED_AT_ONCE) {
            *at = now + ASK_AGAIN_AFTER;
            let notification = Notification::Review(self.volumes[id].record.info.clone());
            self.tell_owner_or_adopter(id, now.0 / ADOPTER_TURN.as_nanos() as u64, notification);
        }
        self.versions.reviews = reviews;
    }
}

//! Having a version look at the extents that it has inherited.
//!
//! Only the version's owner can read its map, and so tell which of them it still needs. The owner reports a
//! *holding*: how many bytes the map refers to, and which extents the version kept when that was measured. A review
//! is due for as long as the version keeps other extents than those. The holding is durable, so neither a lost
//! notification nor a second deletion can leave an extent that nobody looks at.

use std::time::Duration;

use weir_core::VolumeId;
use weir_host::Instant;
use weir_wire::control::Notification;
use weir_wire::control::versions::Holding;

use super::Versions;
use crate::context::Context;
use crate::ownership::{Sessions, Volumes};

const ASK_AGAIN_AFTER: Duration = Duration::from_secs(2);
/// Each gateway in turn is asked to adopt a version for this long.
const ADOPTER_TURN: Duration = Duration::from_secs(30);
const MAX_ASKED_AT_ONCE: usize = 64;

impl Versions {
    /// A holding that was measured before the latest inheritance or cut is ignored. The caller saves the volume.
    pub fn note_holding(&mut self, cx: &mut Context, volumes: &mut Volumes, id: VolumeId, holding: Holding) {
        if holding.keeping.from == volumes[id].record.info.keeping.from {
            let before = volumes.set_holding(id, holding);
            cx.wake_if(before.keeping != holding.keeping);
            self.consider_for_review(volumes, id);
        }
    }

    /// Whether the version's holding is current, as far as anything depends on it.
    pub(super) fn is_measured(&self, volumes: &Volumes, id: VolumeId) -> bool {
        let (measured, keeping) = (volumes[id].record.holding.keeping, self.tree.keeping(id));
        measured == keeping || (measured.from == keeping.from && self.parent_to_inherit(id).is_none())
    }

    /// Returns the version's parent, if one deletion could make it that one's heir.
    fn parent_to_inherit(&self, id: VolumeId) -> Option<VolumeId> {
        self.tree[id].parent().filter(|&parent| self.tree.children(parent).nth(2).is_none())
    }

    /// Whether what it needs of its parent's compressed extents may be far from what it has said.
    pub(super) fn is_need_in_doubt(&self, volumes: &Volumes, id: VolumeId) -> bool {
        let said = volumes[id].record.holding.in_parent.get();
        let Some((said, parent)) = said.zip(self.parent_to_inherit(id)) else { return false };
        let kept = volumes[parent].kept;
        kept.plain_slots() > kept.slots
            && if said.has_log { kept.sealed_log_slots() == 0 } else { said.is_in_doubt }
    }

    /// Call this when a snapshot's log has been flushed.
    pub fn consider_heirs_for_review(&mut self, volumes: &Volumes, parent: VolumeId) {
        let children: Vec<VolumeId> = self.tree.children(parent).take(2).collect();
        children.into_iter().for_each(|child| self.consider_for_review(volumes, child));
    }

    fn needs_review(&self, volumes: &Volumes, id: VolumeId) -> bool {
        volumes.get(id).is_some_and(|volume| {
            volume.record.info.is_flattening
                || !self.is_measured(volumes, id)
                || self.is_need_in_doubt(volumes, id)
        })
    }

    pub fn are_all_measured(&self, volumes: &Volumes) -> bool {
        self.reviews.keys().all(|id| volumes.get(*id).is_none() || self.is_measured(volumes, *id))
    }

    pub fn consider_for_review(&mut self, volumes: &Volumes, id: VolumeId) {
        if self.needs_review(volumes, id) {
            self.reviews.entry(id).or_default();
        }
    }

    /// Brings the bounds that the version's owner is told into line with the tree.
    pub(super) fn update_keeping(&mut self, cx: &mut Context, volumes: &mut Volumes, id: VolumeId) {
        let keeping = self.tree.keeping(id);
        if volumes[id].record.info.keeping != keeping {
            volumes.set_keeping(id, keeping);
            volumes.save_volume(cx, id);
            self.reviews.insert(id, Instant::default());
        }
        self.consider_for_review(volumes, id);
    }

    /// What a child uses of its parent's extents matters only if one deletion could make it the heir. The thousand
    /// clones of a template are left alone.
    pub(super) fn update_keeping_below(&mut self, cx: &mut Context, volumes: &mut Volumes, parent: VolumeId) {
        let children: Vec<VolumeId> = self.tree.children(parent).take(3).collect();
        if children.len() < 3 {
            children.into_iter().for_each(|child| self.update_keeping(cx, volumes, child));
        }
    }

    pub fn ask_for_reviews(&mut self, cx: &mut Context, sessions: &mut Sessions, volumes: &mut Volumes) {
        let mut reviews = std::mem::take(&mut self.reviews);
        reviews.retain(|&id, _| self.needs_review(volumes, id));
        let now = cx.now;
        let mut due: Vec<_> = reviews.iter_mut().filter(|(_, at)| **at <= now).collect();
        due.sort_by_key(|(_, at)| **at);
        for (&id, at) in due.into_iter().take(MAX_ASKED_AT_ONCE) {
            *at = now + ASK_AGAIN_AFTER;
            let notification = Notification::Review(volumes[id].record.info.clone());
            volumes.tell_owner_or_adopter(
                cx,
                sessions,
                id,
                now.0 / ADOPTER_TURN.as_nanos() as u64,
                notification,
            );
        }
        self.reviews = reviews;
    }
}

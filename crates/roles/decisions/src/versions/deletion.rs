//! What deleting a volume or a snapshot does to the tree and to the heir's record. It only changes records, so it
//! needs no space and no gateway. `state::volumes` begins the deletion, and deletes the extents that it frees.

use std::time::Duration;

use weir_core::VolumeId;
use weir_wire::control::Garbage;
use weir_wire::types::{Keeping, VolumeInfo};

use super::Versions;
use crate::context::Context;
use crate::ownership::{Sessions, Volumes};
use crate::records::{Inheritance, Key, VolumeRecord};

impl Versions {
    /// Does what follows when a version has left its `parent`.
    pub(super) fn follow_departure(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        volumes: &mut Volumes,
        parent: Option<VolumeId>,
        inheritance: Option<Inheritance>,
    ) -> Option<VolumeId> {
        let mut heir_with_other_policy = None;
        if let Some(Inheritance { from, heir }) = inheritance {
            let garbage = volumes[from].record.garbage.plus(volumes[heir].record.garbage);
            volumes.pass_totals(volumes[from].kept, from, heir);
            volumes.set_garbage(heir, garbage);
            let has_other_policy =
                self.policy_of_keeper(volumes, from) != self.policy_of_keeper(volumes, heir);
            heir_with_other_policy = has_other_policy.then_some(heir);
            remove_version(cx, sessions, volumes, from);
            self.update_keeping(cx, volumes, heir);
            self.save_version(cx, volumes, heir);
            self.update_keeping_below(cx, volumes, heir);
            volumes.put_up_for_adoption(heir, cx.now);
        }
        self.note_departure_for_policies();
        parent.into_iter().for_each(|parent| self.update_keeping_below(cx, volumes, parent));
        heir_with_other_policy
    }

    /// The extents that this frees must be gone already. Returns a version that has inherited extents of another policy.
    #[must_use]
    pub fn delete_from_tree(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        volumes: &mut Volumes,
        id: VolumeId,
    ) -> Option<VolumeId> {
        assert_eq!(volumes.check_unheld(&[id]), Ok(()), "a held snapshot is deleted");
        volumes.set_listed(id, false);
        volumes.take_from_owner(cx, sessions, id);
        let (parent, outcome) = (self.tree[id].parent(), self.tree.delete(id));
        if outcome.freed.is_some() {
            remove_version(cx, sessions, volumes, id);
        } else if self.tree.get(id).is_some() {
            volumes.bar_clients(cx, id);
            self.save_version(cx, volumes, id);
            volumes.put_up_for_adoption(id, cx.now);
            self.update_keeping_below(cx, volumes, id);
        }
        self.follow_departure(cx, sessions, volumes, parent, outcome.inheritance)
    }

    /// Undoes the deletion of a snapshot that is hidden, under a name that is free and whose volume exists.
    pub fn reveal(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        volumes: &mut Volumes,
        id: VolumeId,
        name: String,
    ) {
        // While it was hidden, only its children have asked for a policy.
        volumes.set_policy(id, self.policy_of_keeper(volumes, id));
        self.tree.reveal(id);
        self.note_departure_for_policies();
        volumes.forget_eviction(id);
        volumes.revise(cx, sessions, id, |info| (info.name, info.is_deleted) = (name, false));
        volumes.set_listed(id, true);
        self.save_version(cx, volumes, id);
    }

    /// Deletes a version without children whose extents are still there. They pass to the new `remains`.
    #[must_use]
    pub fn delete_leaving_remains(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        volumes: &mut Volumes,
        id: VolumeId,
        remains: VolumeId,
    ) -> Option<VolumeId> {
        let info = VolumeInfo {
            id: remains,
            policy: self.policy_of_keeper(volumes, id),
            tenant: None,
            is_snapshot: false,
            keeping: Keeping::default(),
            is_flattening: false,
            hydration: Default::default(),
            is_deleted: true,
            ..volumes[id].record.info.clone()
        };
        let record =
            VolumeRecord { is_listed: false, purged_at: Some(Duration::ZERO), ..VolumeRecord::new(info, 0) };
        volumes.add_volume(cx.now, sessions, record);
        volumes.pass_totals(volumes[id].kept, id, remains);
        // Writes that need the room wait for it, as they do for other garbage.
        volumes.set_garbage(remains, Garbage::exactly(u64::MAX));
        let version = self.tree[id].clone();
        let heir = self.delete_from_tree(cx, sessions, volumes, id);
        self.tree.add_remains(remains, &version);
        self.save_version(cx, volumes, remains);
        heir
    }
}

fn remove_version(cx: &mut Context, sessions: &mut Sessions, volumes: &mut Volumes, id: VolumeId) {
    volumes.remove_volume(cx, sessions, id);
    cx.delete(Key::Version(id));
}

//! Bringing a new policy into force for writes.
//!
//! Every extent is opened under the policy of that moment, and an owner appends only to extents that it has opened
//! itself. So the policy is in force once those from before it are sealed, or once their owner's epoch has ended. All of
//! that is in the records, and a new controller simply goes on.

use std::time::Duration;

use weir_core::{ExtentId, VolumeId};
use weir_wire::control::Notification;

use super::ControllerState;

/// An owner that has not sealed an outdated extent by now must give the volume up. That also ends a round of cleaning.
const SEALED_WITHIN: Duration = Duration::from_secs(2);

impl ControllerState {
    /// Whether no gateway that this store knows of can add to the volume under an earlier policy.
    pub fn is_policy_in_force(&self, id: VolumeId) -> bool {
        !self.may_go_by_old_policy(id)
            || !self.rewrites.conversions().has_open_extents_of(id) && !self.has_credit_for_old_policy(id)
    }

    fn may_go_by_old_policy(&self, id: VolumeId) -> bool {
        self.volumes.owner_of(&self.sessions, id).is_some() && self.volumes[id].record.has_new_policy
    }

    /// Has the extents that these versions keep encoded or converted, as their policies now say. What is being written
    /// under an old policy cannot wait for its slice.
    pub(super) fn apply_policies_of(&mut self, keepers: impl IntoIterator<Item = VolumeId>) {
        let keepers = Vec::from_iter(keepers);
        for &keeper in &keepers {
            if let Some(owner) =
                self.volumes[keeper].record.owner.filter(|_| self.has_credit_for_old_policy(keeper))
            {
                self.bring_credit_to_new_policy(owner);
            }
            self.rewrites.unsorted.add(self.versions.tree()[keeper].kept_spans());
        }
        self.sort_a_slice();
        if !keepers.is_empty() && !self.rewrites.unsorted.is_empty() {
            let open = keepers.into_iter().flat_map(|keeper| self.open_extents_of(keeper));
            self.sort_again(&Vec::from_iter(open));
            self.jobs.busy_extents().into_iter().for_each(|id| self.abandon_outdated_rewrite(id));
        }
    }

    pub(super) fn sort_a_slice(&mut self) {
        let ids = self.rewrites.unsorted.take_slice(&self.extents);
        self.sort_again(&ids);
    }

    fn sort_again(&mut self, ids: &[ExtentId]) {
        ids.iter().for_each(|&id| self.abandon_outdated_rewrite(id));
        let (rewrites, _, repairs, env) = self.background();
        rewrites.sort_again(&env, ids);
        ids.iter().for_each(|&id| repairs.consider_for_narrowing(&env, id));
    }

    /// This waits for neither repairs nor the pace of conversions, since new writes are at stake.
    pub(super) fn close_outdated_extents(&mut self) {
        for (id, waited) in self.rewrites.take_due_closings(self.cx.now) {
            self.sessions.tell_owner(&mut self.cx, &self.volumes, id.volume, Notification::Close(id));
            let owner = self.volumes.owner_of(&self.sessions, id.volume);
            if waited >= SEALED_WITHIN
                && self.may_go_by_old_policy(id.volume)
                && !owner.is_some_and(|it| self.is_held_up_by_store(it))
            {
                self.volumes.demand_release(&mut self.cx, &self.sessions, id.volume);
            }
        }
    }
}

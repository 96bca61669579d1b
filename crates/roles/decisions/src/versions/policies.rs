//! Changing a volume's policy, and which policy holds for an extent that several versions share.
//!
//! An extent is protected as well as any version that can refer to it asks. So a clone that is given more copies has
//! its template converted too, and one that is given fewer takes nothing from its relatives.

use std::collections::BTreeMap;

use weir_core::{ExtentId, Policy, VolumeId};
use weir_wire::AdminError;
use weir_wire::control::Notification;

use super::Versions;
use crate::context::Context;
use crate::extents::Extents;
use crate::ownership::{Sessions, Volumes};
use crate::records::{VersionKind, VersionTree};

/// The policy for the extents that each version keeps, where that is not its own.
#[derive(Default)]
pub struct SharedPolicies {
    by_keeper: BTreeMap<VolumeId, Policy>,
    /// A version has left the tree, so some may be stronger than they need be.
    may_be_stale: bool,
}

/// What giving a volume a new policy would change.
pub struct PolicyChange {
    policy: Policy,
    /// The volume and its snapshots, as far as they do not have the policy yet.
    changed: Vec<VolumeId>,
    shared: SharedPolicies,
    /// The versions whose extents come under another policy, each with that policy.
    pub affected: Vec<(VolumeId, Policy)>,
}

impl SharedPolicies {
    fn of(tree: &VersionTree, own_policy: impl Fn(VolumeId) -> Policy) -> Self {
        let mut by_keeper = BTreeMap::new();
        let roots = tree.iter().filter(|(_, version)| version.parent().is_none());
        let parents_first = Vec::from_iter(roots.flat_map(|(root, _)| tree.subtree(root)));
        for id in parents_first.into_iter().rev() {
            let own = own_policy(id);
            let of_children = tree
                .children(id)
                .map(|child| by_keeper.get(&child).copied().unwrap_or_else(|| own_policy(child)));
            let mut wanted: Vec<Policy> = of_children.collect();
            wanted.extend((tree[id].kind() != VersionKind::Hidden).then_some(own));
            // Among equally strong stripes, the one that the extents have already is preferred.
            wanted.sort_by_key(|&policy| policy != own);
            let policy = wanted.into_iter().reduce(Policy::strengthened_by).unwrap_or(own);
            by_keeper.extend((policy != own).then_some((id, policy)));
        }
        Self { by_keeper, may_be_stale: false }
    }

    pub fn all(&self) -> impl Iterator<Item = Policy> {
        self.by_keeper.values().copied()
    }
}

impl Versions {
    pub fn policy_of(&self, volumes: &Volumes, extents: &Extents, id: ExtentId) -> Policy {
        self.policy_of_keeper(volumes, self.keeper_of(extents, id))
    }

    pub fn policy_of_keeper(&self, volumes: &Volumes, keeper: VolumeId) -> Policy {
        let shared = self.policies.by_keeper.get(&keeper).copied();
        shared.unwrap_or(volumes[keeper].record.info.policy)
    }

    /// Returns None if nothing would change.
    pub fn plan_policy_change(
        &self,
        volumes: &Volumes,
        name: &str,
        policy: Policy,
    ) -> Result<Option<PolicyChange>, AdminError> {
        let head = volumes.find(name)?;
        let is_new = |id: &VolumeId| volumes[*id].record.info.policy != policy;
        let changed = Vec::from_iter(volumes.snapshots_of(name).chain([head]).filter(is_new));
        if changed.is_empty() {
            return Ok(None);
        }
        let mut own = BTreeMap::from_iter(volumes.iter().map(|(id, volume)| (id, volume.record.info.policy)));
        own.extend(changed.iter().map(|&id| (id, policy)));
        let shared = SharedPolicies::of(&self.tree, |id| own[&id]);
        let new_policy = |id| shared.by_keeper.get(&id).copied().unwrap_or(own[&id]);
        let affected = own
            .keys()
            .map(|&id| (id, new_policy(id)))
            .filter(|&(id, new)| new != self.policy_of_keeper(volumes, id));
        let affected = Vec::from_iter(affected);
        Ok(Some(PolicyChange { policy, changed, shared, affected }))
    }

    /// Returns the versions whose extents have come under another policy.
    pub fn apply_policy_change(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        volumes: &mut Volumes,
        change: PolicyChange,
    ) -> Vec<VolumeId> {
        let PolicyChange { policy, changed, shared, affected } = change;
        for id in changed {
            volumes.set_policy(id, policy);
            volumes.save_volume(cx, id);
            sessions.tell_owner(cx, volumes, id, Notification::Altered(volumes[id].record.info.clone()));
        }
        self.policies = shared;
        affected.into_iter().map(|(keeper, _)| keeper).collect()
    }

    /// Begins a term, before the extents are looked at.
    pub fn work_out_shared_policies(&mut self, volumes: &Volumes) {
        self.policies = SharedPolicies::of(&self.tree, |id| volumes[id].record.info.policy);
    }

    pub(super) fn note_departure_for_policies(&mut self) {
        self.policies.may_be_stale = true;
    }

    /// Works the shared policies out anew if a version has left. If it does, it returns the keepers whose policy changed.
    pub fn refresh_shared_policies(&mut self, volumes: &Volumes) -> Option<Vec<VolumeId>> {
        let policies = &mut self.policies;
        let are_all_alike = policies.by_keeper.is_empty() && volumes.policies().nth(1).is_none();
        if !std::mem::take(&mut policies.may_be_stale) || are_all_alike {
            return None;
        }
        let before = std::mem::take(&mut policies.by_keeper);
        self.work_out_shared_policies(volumes);
        let after = &self.policies.by_keeper;
        let has_changed = |id: &&VolumeId| before.get(id) != after.get(id) && volumes.get(**id).is_some();
        Some(before.keys().chain(after.keys()).filter(has_changed).copied().collect())
    }
}

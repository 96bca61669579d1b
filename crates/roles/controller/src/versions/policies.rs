//! Changing a volume's policy, and which policy holds for an extent that several versions share.
//!
//! An extent is protected as well as any version that can refer to it asks. So a clone that is given more copies has
//! its template converted too, and one that is given fewer takes nothing from its relatives.

use std::collections::BTreeMap;

use weir_core::size::Size;
use weir_core::{ExtentId, Policy, VolumeId};
use weir_wire::admin::ChangePolicy;
use weir_wire::control::Notification;

use super::{VersionKind, VersionTree};
use crate::state::ControllerState;

/// The policy for the extents that each version keeps, where that is not its own.
#[derive(Default)]
pub struct SharedPolicies {
    by_keeper: BTreeMap<VolumeId, Policy>,
    /// A version has left the tree, so some may be stronger than they need be.
    may_be_stale: bool,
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

impl ControllerState {
    pub fn policy_of(&self, extent: ExtentId) -> Policy {
        self.policy_of_keeper(self.keeper_of(extent))
    }

    pub fn policy_of_keeper(&self, keeper: VolumeId) -> Policy {
        let shared = self.versions.policies.by_keeper.get(&keeper).copied();
        shared.unwrap_or(self.volumes[keeper].record.info.policy)
    }

    /// The volume's snapshots change with it, and clones that have been made of them do not.
    pub fn change_policy(&mut self, ChangePolicy { name, policy }: ChangePolicy) -> Result<(), String> {
        self.stale_store().map_or(Ok(()), Err)?;
        let head = self.volumes.find(&name)?;
        let is_new = |id: &VolumeId| self.volumes[*id].record.info.policy != policy;
        let changed = Vec::from_iter(self.volumes.snapshots_of(&name).chain([head]).filter(is_new));
        if changed.is_empty() {
            return Ok(());
        }
        self.check_has_domains_for(policy)?;
        let mut own =
            BTreeMap::from_iter(self.volumes.all.iter().map(|(&id, volume)| (id, volume.record.info.policy)));
        own.extend(changed.iter().map(|&id| (id, policy)));
        let shared = SharedPolicies::of(&self.versions.tree, |id| own[&id]);
        let new_policy = |id| shared.by_keeper.get(&id).copied().unwrap_or(own[&id]);
        let affected =
            own.keys().map(|&id| (id, new_policy(id))).filter(|&(id, new)| new != self.policy_of_keeper(id));
        let affected = Vec::from_iter(affected);
        self.check_has_room_to_convert(&name, policy, &affected)?;

        for id in changed {
            self.volumes.set_policy(id, policy);
            self.save_volume(id);
            self.tell_owner(id, Notification::Altered(self.volumes[id].record.info.clone()));
        }
        self.versions.policies = shared;
        self.measure_members();
        affected.into_iter().for_each(|(keeper, _)| self.apply_policy_of(keeper));
        self.dispatch();
        Ok(())
    }

    fn check_has_room_to_convert(
        &self,
        name: &str,
        policy: Policy,
        affected: &[(VolumeId, Policy)],
    ) -> Result<(), String> {
        let growth_of = |&(keeper, policy): &(VolumeId, Policy)| {
            let kept = self.versions.tree[keeper].kept_spans().flat_map(|span| self.extents.within(span));
            kept.map(|(&id, extent)| self.further_growth_bytes(id, extent, policy)).sum::<i64>()
        };
        let copies = policy.copies();
        let needed =
            u64::try_from(affected.iter().map(growth_of).sum::<i64>()).unwrap_or(0) / u64::from(copies);
        let free = self.writable_bytes(copies);
        // A volume that could not be overwritten in its new number of copies would be worse off than it is.
        let has_more_copies = copies > self.volumes[self.volumes.find(name)?].record.info.policy.copies();
        if needed > free || (has_more_copies && free == 0) {
            return Err(format!(
                "giving '{name}' {policy} takes {} of the space that is free with {copies} copies, and there is {}",
                Size(needed),
                Size(free)
            ));
        }
        Ok(())
    }

    /// Begins a term, before the extents are looked at.
    pub fn work_out_shared_policies(&mut self) {
        self.versions.policies =
            SharedPolicies::of(&self.versions.tree, |id| self.volumes[id].record.info.policy);
    }

    pub(super) fn note_departure_for_policies(&mut self) {
        self.versions.policies.may_be_stale = true;
    }

    pub(super) fn watch_shared_policies(&mut self) {
        let policies = &mut self.versions.policies;
        let are_all_alike = policies.by_keeper.is_empty() && self.volumes.policies().nth(1).is_none();
        if !std::mem::take(&mut policies.may_be_stale) || are_all_alike {
            return;
        }
        let before = std::mem::take(&mut policies.by_keeper);
        self.work_out_shared_policies();
        let after = &self.versions.policies.by_keeper;
        let has_changed =
            |id: &&VolumeId| before.get(id) != after.get(id) && self.volumes.all.contains_key(id);
        let changed = Vec::from_iter(before.keys().chain(after.keys()).filter(has_changed).copied());
        self.evaluate_stripes();
        changed.into_iter().for_each(|keeper| self.apply_policy_of(keeper));
    }

    /// Has the extents that a version keeps encoded or converted, as its policy now says.
    pub(super) fn apply_policy_of(&mut self, keeper: VolumeId) {
        let kept = self.versions.tree[keeper].kept_spans().flat_map(|span| self.extents.within(span));
        for id in Vec::from_iter(kept.map(|(&id, _)| id)) {
            self.abandon_outdated_rewrite(id);
            self.withdraw_from_encoding(id);
            self.consider_for_encoding(id, self.now);
            self.consider_for_conversion(id);
        }
    }
}

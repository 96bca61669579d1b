//! Heads that start from a snapshot: clones and rollbacks. Neither copies any data, or needs a gateway.

use std::collections::BTreeSet;

use weir_core::VolumeId;
use weir_core::size::Size;
use weir_wire::control::{Refusal, VolumeInfo};
use weir_wire::snapshots::{CloneSnapshot, RollBack, RollbackTarget, volume_name_of};
use weir_wire::tenants::Allocation;
use weir_wire::usage::Caps;
use weir_wire::versions::FinishFlatten;

use crate::records::VolumeRecord;
use crate::state::ControllerState;

impl ControllerState {
    /// Describes the snapshot, if it could be cloned now.
    pub fn check_clone(&self, name: &str) -> Result<VolumeInfo, String> {
        self.stale_store().map_or(Ok(()), Err)?;
        let snapshot = self.volumes.find_snapshot(name)?;
        self.check_has_room_to_share(snapshot).map(|()| self.volumes[snapshot].record.info.clone())
    }

    pub fn clone_snapshot(&mut self, call: CloneSnapshot) -> Result<(), String> {
        match self.check_clone(&call.snapshot) {
            Ok(snapshot) => self.add_clones(snapshot.id, call),
            Err(_) if self.volumes.were_made_by(call.request, &call.names) == Ok(true) => Ok(()),
            Err(refusal) => call.check().and(Err(refusal)),
        }
    }

    /// The caller has decided that there is room.
    pub fn add_clones(&mut self, snapshot: VolumeId, call: CloneSnapshot) -> Result<(), String> {
        call.check()?;
        if self.volumes.were_made_by(call.request, &call.names)? {
            return Ok(());
        }
        let CloneSnapshot { request, snapshot: origin, names, shared, tenant } = call;
        let model = self.volumes[snapshot].record.info.clone();
        let model = VolumeInfo { shared, caps: Caps::default(), tenant: tenant.or(model.tenant), ..model };
        self.check_quota(model.tenant.as_deref(), Allocation::of(names.len(), model.size_bytes))?;
        for (id, name) in self.take_volume_ids(names.len())?.zip(names) {
            self.add_branch(
                snapshot,
                VolumeInfo { id, name, ..model.clone() },
                request,
                Some(origin.clone()),
            );
        }
        Ok(())
    }

    /// The volumes must have been found unused just now. Each is replaced by a head with a new identifier, so that no
    /// connection to the old one, and no gateway that owned it, can touch the new one.
    pub fn roll_back(&mut self, RollBack { request, targets }: &RollBack) -> Result<(), String> {
        self.stale_store().map_or(Ok(()), Err)?;
        let mut seen = BTreeSet::new();
        for &RollbackTarget { volume, snapshot } in targets {
            let snapshot =
                self.volumes.listed_snapshot(snapshot).ok_or("a snapshot has just been deleted")?;
            let name = volume_name_of(&snapshot.record.info.name);
            let head = &self.volumes[self.volumes.find(name)?];
            if head.record.info.id != volume {
                let is_repeat = head.record.request == *request;
                return is_repeat
                    .then_some(())
                    .ok_or_else(|| format!("volume '{name}' has just been rolled back by somebody else"));
            }
            if !seen.insert(volume) {
                return Err(format!("volume '{name}' can be rolled back to only one snapshot"));
            }
        }
        for (id, &RollbackTarget { volume, snapshot }) in self.take_volume_ids(targets.len())?.zip(targets) {
            let (settings, then) = (self.volumes[volume].record.info.clone(), &self.volumes[snapshot].record);
            let (size_bytes, origin) = (then.info.size_bytes, then.origin.clone());
            self.delete_version(volume);
            self.add_branch(snapshot, VolumeInfo { id, size_bytes, ..settings }, *request, origin);
        }
        self.tidy_after_deletions();
        Ok(())
    }

    fn add_branch(&mut self, snapshot: VolumeId, info: VolumeInfo, request: u64, origin: Option<String>) {
        let (id, tree) = (info.id, &mut self.versions.tree);
        tree.branch(snapshot, id, |span| self.extents.within(span).next().is_some());
        let (keeping, parent) = (tree.keeping(id), &self.volumes[snapshot].record);
        let info = VolumeInfo { revision: 0, is_snapshot: false, keeping, is_flattening: false, ..info };
        let record = parent.copied_as(info, request);
        let (holding, next_extent) =
            (parent.holding.of_new_child(keeping.from), record.next_extent.max(keeping.from));
        self.add_volume(VolumeRecord { holding, next_extent, origin, ..record });
        self.save_version(id);
        self.consider_for_review(id);
    }

    pub fn flatten_volume(&mut self, name: &str) -> Result<(), String> {
        let id = self.volumes.find(name)?;
        let VolumeRecord { info, holding, .. } = &self.volumes[id].record;
        if info.is_flattening || self.versions.tree[id].parent().is_none() {
            return Ok(());
        }
        let (needed, free) = (holding.inherited_bytes, self.writable_bytes(info.policy.copies()));
        if needed > free {
            return Err(format!(
                "flattening '{name}' needs {}, and the cell has {} free",
                Size(needed),
                Size(free)
            ));
        }
        self.alter_volume(name, |info| {
            info.is_flattening = true;
            Ok(())
        })?;
        self.consider_for_review(id);
        self.ask_for_reviews();
        Ok(())
    }

    pub fn stop_flattening(&mut self, name: &str) -> Result<(), String> {
        self.alter_volume(name, |info| {
            info.is_flattening = false;
            Ok(())
        })
    }

    pub fn finish_flatten(&mut self, call: FinishFlatten) -> Result<VolumeInfo, Refusal> {
        let id = call.volume;
        self.check_writer(id, call.epoch)?;
        let record = &mut self.volumes[id].record;
        if record.info.is_flattening && call.refers_from >= record.info.keeping.from {
            record.origin = None;
            (record.holding.inherited_bytes, record.holding.parent_bytes) = (0, 0);
            record.info.is_flattening = false;
            record.info.revision += 1;
            let (parent, outcome) = (self.versions.tree[id].parent(), self.versions.tree.detach(id));
            self.update_keeping(id);
            self.save_version(id);
            self.follow_departure(parent, outcome.inheritance);
        }
        Ok(self.volumes[id].record.info.clone())
    }
}

//! The steps of snapshots, clones and policies that delete extents, commit checkpoints or queue rewrites.

use weir_commands::holds::{ChangeHold, HoldAction, HoldOwner};
use weir_commands::identities::CloneSource;
use weir_commands::snapshots::{CloneSnapshot, RollBack, RollbackTarget, volume_name_of};
use weir_commands::tenants::Allocation;
use weir_commands::volumes::ChangePolicy;
use weir_core::compat::{Added, Gate};
use weir_core::size::Size;
use weir_core::{ExtentNumber, VolumeId};
use weir_wire::control::Refusal;
use weir_wire::control::versions::{CommitCut, CutCommitted, FinishFlatten, Review};
use weir_wire::types::VolumeInfo;
use weir_wire::types::usage::Caps;
use weir_wire::{AdminError, refusal};

use super::ControllerState;
use crate::ownership::Action;
use crate::records::VolumeRecord;
use crate::versions::{Branch, TakenCut};

impl ControllerState {
    /// Describes the snapshot, if it could be cloned now.
    pub fn check_clones(&self, name: &str, count: usize, are_idle: bool) -> Result<VolumeInfo, AdminError> {
        self.cell.check_store(self.cx.now)?;
        let snapshot = self.volumes.find_snapshot(name)?;
        self.check_allows(snapshot, Action::Clone)?;
        if !are_idle {
            self.check_takes_volumes()?;
        }
        self.space.check_has_room_to_share(&self.volumes, snapshot)?;
        self.space.check_has_room_for_clones(&self.volumes, snapshot, count)?;
        self.check_can_record(count)?;
        Ok(self.volumes[snapshot].record.info.clone())
    }

    pub fn change_hold(&mut self, call: &ChangeHold, by: HoldOwner) -> Result<(), AdminError> {
        let gate = Gate::open(self.cell.cluster_version())?;
        self.cell.check_store(self.cx.now)?;
        if call.action == HoldAction::Place {
            self.check_can_record(call.snapshots.len())?;
        }
        self.volumes.change_hold(&mut self.cx, gate, call, by)
    }

    pub(super) fn watch_versions(&mut self) {
        self.versions.watch_snapshot_requests(
            &mut self.cx,
            &mut self.cell,
            &mut self.sessions,
            &mut self.volumes,
        );
        if self.takes_commands() {
            if let Ok(gate) = Gate::open(self.cell.cluster_version()) {
                self.versions.identities.give_to_older_snapshots(&mut self.cx, gate, &mut self.volumes);
            }
            for id in self.versions.leftovers.take_due(self.cx.now, &self.sessions, &self.volumes) {
                self.delete_if_free(id);
            }
        }
        self.delete_unwanted_snapshots();
        self.versions.ask_for_reviews(&mut self.cx, &mut self.sessions, &mut self.volumes);
        if let Some(changed) = self.versions.refresh_shared_policies(&self.volumes) {
            self.space.evaluate_stripes(&self.volumes, &self.versions);
            self.apply_policies_of(changed);
        }
    }

    pub fn commit_cut(&mut self, call: CommitCut) -> Result<CutCommitted, Refusal> {
        let CommitCut { mut commit, cut, at, snapshot_garbage } = call;
        let (head, epoch, head_garbage) = (commit.volume, commit.epoch, commit.garbage);
        self.volumes.check_writer(&self.sessions, head, epoch)?;
        if Some(commit.serial) > self.volumes[head].record.committed {
            if !(self.versions.tree().lowest_cut(head).0..=ExtentNumber::FIRST_COLD.0).contains(&at.0) {
                return Err(Refusal::Invalid(format!("volume {head} cannot be cut at extent {at}")));
            }
            let still_open = self.versions.open_extents_below(&self.extents, head, at);
            if !still_open.is_empty() {
                return Ok(CutCommitted::StillOpen(still_open));
            }
            // No extent may appear below the cut any more, whether or not it becomes a snapshot's.
            self.volumes.skip_extents_below(head, at);
            // The snapshot's own figure leaves out what is too thin to squeeze.
            let reported_bytes = self.volumes[head].record.garbage.0;
            let mut garbage = head_garbage.plus(snapshot_garbage);
            garbage.0 = garbage.0.max(reported_bytes);
            commit.garbage = garbage;
            self.commit(commit)?;
            let has_room = self
                .check_can_record(1)
                .and_then(|()| self.space.check_can_spare_garbage_at_cut(&self.volumes, garbage))
                .and_then(|()| self.space.keep_room_for_trims_after_cut(&self.volumes, &self.extents, head));
            if let Some(reason) = has_room.err().filter(|_| !self.volumes[head].record.is_final()) {
                self.versions.refuse_cut(&mut self.cx, cut, reason);
            }

            // Their births lie below the cut.
            self.drop_outputs_of(head);
            let gate = Gate::open(self.cell.cluster_version()).ok();
            let taken = TakenCut { cut, head, epoch, at, head_garbage, snapshot_garbage, gate };
            let passed = self.versions.record_cut(
                &mut self.cx,
                &mut self.sessions,
                &mut self.volumes,
                &self.extents,
                taken,
            );
            // The head may have held some of these back from encoding, because it meant to clean them.
            passed.into_iter().for_each(|id| self.consider_for_encoding(id, self.cx.now));
        }
        Ok(CutCommitted::Done(self.volumes[head].record.info.clone()))
    }

    pub fn review(
        &mut self,
        Review { volume, epoch, delete, garbage, holding }: Review,
    ) -> Result<(), Refusal> {
        self.check_owner(volume, epoch)?;
        self.delete_kept_extents(volume, &delete)?;
        self.versions.note_holding(&mut self.cx, &mut self.volumes, volume, holding);
        self.volumes.set_garbage(volume, garbage);
        self.volumes.save_volume(&mut self.cx, volume);
        self.dispatch();
        Ok(())
    }

    pub fn clone_snapshot(&mut self, call: CloneSnapshot) -> Result<(), AdminError> {
        let is_same = self.volumes.check_seen(&call.seen, [&*call.snapshot]);
        match is_same.and_then(|()| self.check_clones(&call.snapshot, call.names.len(), false)) {
            Ok(snapshot) => self.add_clones(snapshot.id, call),
            Err(_) if self.volumes.were_made_by(call.request, &call.names) == Ok(true) => Ok(()),
            Err(refusal) => call.check().and(Err(refusal)),
        }
    }

    /// The caller has decided that there is room.
    pub(super) fn add_clones(&mut self, snapshot: VolumeId, call: CloneSnapshot) -> Result<(), AdminError> {
        call.check()?;
        if self.volumes.were_made_by(call.request, &call.names)? {
            return Ok(());
        }
        self.volumes.spent.check_is_new(call.request, &call.names)?;
        let CloneSnapshot { request, snapshot: origin, names, shared, tenant, .. } = call;
        let model = self.volumes[snapshot].record.info.clone();
        let model = VolumeInfo {
            revision: 0,
            shared,
            caps: Caps::default(),
            reserved_bytes: Added::default(),
            tenant: tenant.or(model.tenant),
            ..model
        };
        self.tenants.check_quota(
            &self.volumes,
            model.tenant.as_deref(),
            Allocation::of(names.len(), model.size_bytes),
        )?;
        for (id, name) in self.cell.take_volume_ids(&mut self.cx, names.len())?.zip(names) {
            let info = VolumeInfo { id, name, ..model.clone() };
            self.add_branch(Branch {
                snapshot,
                info,
                request,
                attachments_revision: 0,
                is_in_doubt: self.volumes.is_in_doubt(snapshot),
                named_by: Added::default(),
                first_id: Added::default(),
                origin: Some(origin.clone()),
                cloned_from: self.source_for_clones(snapshot),
            });
        }
        self.space.keep_room_for_shared_trims(&self.volumes);
        Ok(())
    }

    fn source_for_clones(&self, snapshot: VolumeId) -> Added<12, CloneSource> {
        let record = &self.volumes[snapshot].record;
        let volume =
            self.volumes.named(volume_name_of(&record.info.name)).map(|it| it.record.volume_identity());
        let source =
            volume.zip(record.identity.get()).map(|(volume, &snapshot)| CloneSource { volume, snapshot });
        source.map(|it| Added::if_switched_on(self.cell.cluster_version(), it)).unwrap_or_default()
    }

    /// Checks all but the volumes' uses. Returns whether the rollback has yet to be carried out.
    pub fn check_roll_back(&self, RollBack { request, targets }: &RollBack) -> Result<bool, AdminError> {
        self.cell.check_store(self.cx.now)?;
        if self.volumes.is_repeated_rollback(*request, targets)? {
            return Ok(false);
        }
        let info_of = |id| &self.volumes[id].record.info;
        let kept =
            targets.iter().filter(|it| info_of(it.volume).flash_class() == weir_core::FlashClass::Always);
        let growth =
            kept.map(|it| info_of(it.snapshot).size_bytes.saturating_sub(info_of(it.volume).size_bytes));
        if let more_bytes @ 1.. = growth.fold(0, u64::saturating_add) {
            self.check_flash_for(more_bytes)?;
        }
        Ok(true)
    }

    /// The volumes must have been found unused just now. Each is replaced by a head with a new identifier, so that no
    /// connection to the old one, and no gateway that owned it, can touch the new one.
    pub fn roll_back(
        &mut self,
        call @ RollBack { request, targets }: &RollBack,
        keeps_size: bool,
    ) -> Result<(), AdminError> {
        if !self.check_roll_back(call)? {
            return Ok(());
        }
        for (id, &RollbackTarget { volume, snapshot }) in
            self.cell.take_volume_ids(&mut self.cx, targets.len())?.zip(targets)
        {
            let readers = self.sessions.take_uses(volume);
            self.replace_head(volume, id, Some(snapshot), *request, keeps_size);
            readers.into_iter().for_each(|it| self.sessions.uses.add(id, it));
        }
        self.tidy_after_deletions();
        Ok(())
    }

    /// Gives the volume a head with that new `id`, which holds what the `snapshot` does, or nothing. One that `keeps_size` does not shrink.
    pub(super) fn replace_head(
        &mut self,
        volume: VolumeId,
        id: VolumeId,
        snapshot: Option<VolumeId>,
        request: u64,
        keeps_size: bool,
    ) {
        let old = self.volumes[volume].record.clone();
        let (named_by, first_id) = (Added::always(old.naming_request()), Added::always(old.lasting_id()));
        let attachments_revision = old.writers.attachments.revision;
        let is_in_doubt = snapshot.is_some_and(|it| self.volumes.is_in_doubt(it));
        self.delete_version(volume);
        // The lasting identifier stays, so a revision that came round again would fit late requests.
        let mut info = VolumeInfo { id, revision: old.info.revision + 1, ..old.info };
        if let Some(snapshot) = snapshot {
            let then = &self.volumes[snapshot].record;
            if !keeps_size || then.info.size_bytes > info.size_bytes {
                crate::ownership::resize(&mut info, then.info.size_bytes);
            }
            let origin = then.origin.clone();
            self.add_branch(Branch {
                snapshot,
                info,
                request,
                named_by,
                first_id,
                origin,
                cloned_from: old.cloned_from,
                attachments_revision,
                is_in_doubt,
            });
        } else {
            let info = VolumeInfo { keeping: Default::default(), is_flattening: false, ..info };
            let mut record = VolumeRecord { named_by, first_id, ..VolumeRecord::new(info, request) };
            record.writers.attachments.revision = attachments_revision;
            self.versions.add_empty_volume(&mut self.cx, &mut self.sessions, &mut self.volumes, record);
        }
        if let (Some(schedules), Ok(gate)) = (old.schedules.get(), Gate::open(self.cell.cluster_version())) {
            self.volumes.set_schedules(&mut self.cx, gate, id, schedules.clone());
        }
        if old.former_ids.get().is_some() {
            self.volumes.set_former_ids(&mut self.cx, id, old.former_ids);
        }
    }

    fn add_branch(&mut self, branch: Branch) {
        self.versions.add_branch(&mut self.cx, &mut self.sessions, &mut self.volumes, &self.extents, branch);
    }

    pub fn flatten_volume(&mut self, name: &str) -> Result<(), AdminError> {
        let id = self.volumes.find(name)?;
        let VolumeRecord { info, holding, .. } = &self.volumes[id].record;
        self.check_allows(id, Action::Flatten)?;
        if info.is_flattening || self.versions.tree()[id].parent().is_none() && !self.keeps_anothers_key(id) {
            return Ok(());
        }
        let (needed, copies) = (holding.inherited_bytes, info.policy.copies());
        let free = match self.takes_no_data(copies) {
            true => 0,
            false => self.space.flattenable_bytes(self.backlog(), &self.volumes, copies),
        };
        if needed > free {
            return Err(refusal!(
                NoSpace,
                "flattening '{name}' needs {}, and the cell has {} free",
                Size(needed),
                Size(free)
            )
            .volume(name));
        }
        self.volumes.alter_volume(&mut self.cx, &self.cell, &mut self.sessions, name, |info| {
            info.is_flattening = true;
            Ok(())
        })?;
        self.space.count_promises(&self.volumes);
        self.versions.consider_for_review(&self.volumes, id);
        self.versions.ask_for_reviews(&mut self.cx, &mut self.sessions, &mut self.volumes);
        Ok(())
    }

    pub fn finish_flatten(&mut self, call: FinishFlatten) -> Result<VolumeInfo, Refusal> {
        let id = call.volume;
        self.volumes.check_writer(&self.sessions, id, call.epoch)?;
        let info = &self.volumes[id].record.info;
        if info.is_flattening && call.refers_from >= info.keeping.from && !self.keeps_anothers_key(id) {
            let heir = self.versions.detach(&mut self.cx, &mut self.sessions, &mut self.volumes, id);
            self.apply_policies_of(heir);
        }
        Ok(self.volumes[id].record.info.clone())
    }

    /// The volume's snapshots change with it, and clones that have been made of them do not.
    pub fn change_policy(
        &mut self,
        ChangePolicy { name, policy, seen }: ChangePolicy,
    ) -> Result<(), AdminError> {
        self.cell.check_store(self.cx.now)?;
        self.volumes.check_seen(&seen, [&*name])?;
        let Some(change) = self.versions.plan_policy_change(&self.volumes, &name, policy)? else {
            return self.reaffirm_settings(&name);
        };
        self.check_allows(self.volumes.find(&name)?, Action::Alter)?;
        self.space.check_has_domains_for(policy)?;
        self.space
            .check_can_change_stripe(self.volumes[self.volumes.find(&name)?].record.info.policy, policy)?;
        change.affected.iter().for_each(|&(_, policy)| self.space.evaluate_stripe_of(policy));
        let growth_bytes = self.check_has_room_to_convert(&name, policy, &change.affected)?;
        // A snapshot that has been taken and is not listed yet would keep the old policy.
        let id = self.volumes.find(&name)?;
        self.versions.cancel_snapshots_of(&mut self.cx, id);
        // A store that lacks the change would not wait for the few nodes of a new extent.
        if policy.copies() < self.volumes[id].record.info.policy.copies() {
            self.hide_until_saved([id]);
        }
        let affected =
            self.versions.apply_policy_change(&mut self.cx, &mut self.sessions, &mut self.volumes, change);
        self.measure_members();
        self.rewrites.unsorted.keep_room(growth_bytes);
        self.apply_policies_of(affected);
        self.close_outdated_extents();
        self.dispatch();
        Ok(())
    }
}

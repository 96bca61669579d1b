//! Creating volumes, and deleting volumes and snapshots. That touches their records, the tree of versions and their
//! extents.

use std::slice;

use weir_commands::names::RenameVolume;
use weir_commands::tenants::Allocation;
use weir_commands::volumes::{CreateVolumes, SetCompression};
use weir_core::compat::{Added, Gate};
use weir_core::{ExtentId, FlashClass, VolumeId};
use weir_wire::control::Garbage;
use weir_wire::types::usage::Caps;
use weir_wire::types::{Keeping, VolumeInfo};
use weir_wire::{AdminError, refusal};

use super::ControllerState;
use crate::extents::is_open;
use crate::ownership::Action;
use crate::records::VolumeRecord;

impl ControllerState {
    pub fn create_volumes(&mut self, call: CreateVolumes) -> Result<(), AdminError> {
        call.check()?;
        let is_awaited = self.check_is_awaited(&call);
        let CreateVolumes {
            request,
            names,
            size_bytes,
            policy,
            shared,
            tenant,
            cell,
            stays_uncompressed,
            flash,
            filled_by,
        } = call;
        if let Some(other) = cell.filter(|&cell| cell != self.cell.id()) {
            return Err(refusal!(
                NoSuchCell,
                "there is no cell {other}: this cluster is only cell {}",
                self.cell.id()
            )
            .cell(other));
        }
        if self.volumes.were_made_by(request, &names)? {
            return Ok(());
        }
        self.cell.check_store(self.cx.now)?;
        is_awaited?;
        // A shipment's or a mirror's own record says whether it is wanted, and its number may be used again.
        if filled_by.get().is_none() {
            self.volumes.spent.check_is_new(request, &names)?;
        }
        if stays_uncompressed.get().is_some() || flash.get().is_some() {
            Gate::<11>::open(self.cell.cluster_version())?;
        }
        self.space.check_has_domains_for(policy)?;
        if flash.get() == Some(&FlashClass::Always) {
            self.check_flash_for(size_bytes.saturating_mul(names.len() as u64))?;
        }
        self.check_can_record(names.len())?;
        self.tenants.check_quota(
            &self.volumes,
            tenant.as_deref(),
            Allocation::of(names.len(), size_bytes),
        )?;
        for (id, name) in self.cell.take_volume_ids(&mut self.cx, names.len())?.zip(names) {
            let info = VolumeInfo {
                id,
                name,
                size_bytes,
                policy,
                shared,
                caps: Caps::default(),
                default_caps: Default::default(),
                stays_uncompressed,
                flash,
                reserved_bytes: Default::default(),
                revision: 0,
                tenant: tenant.clone(),
                is_snapshot: false,
                keeping: Keeping::default(),
                is_flattening: false,
                hydration: Default::default(),
                is_deleted: false,
            };
            let mut record = VolumeRecord::new(info, request);
            self.note_new_volume(&mut record);
            self.versions.add_empty_volume(&mut self.cx, &mut self.sessions, &mut self.volumes, record);
        }
        self.measure_members();
        self.dispatch();
        Ok(())
    }

    pub fn set_compression(
        &mut self,
        SetCompression { gate, name, is_on }: SetCompression,
    ) -> Result<(), AdminError> {
        Gate::<11>::open(self.cell.cluster_version())?;
        let setting = if is_on { Added::default() } else { Added::new(gate, ()) };
        let change = |info: &mut VolumeInfo| info.stays_uncompressed = setting;
        self.volumes.alter_volume(&mut self.cx, &self.cell, &mut self.sessions, &name, |info| {
            change(info);
            Ok(())
        })?;
        // A snapshot flushes the log that it has frozen, and one that is not listed yet would keep the old setting.
        self.versions.cancel_snapshots_of(&mut self.cx, self.volumes.find(&name)?);
        for id in Vec::from_iter(self.volumes.snapshots_of(&name)) {
            self.volumes.revise(&mut self.cx, &mut self.sessions, id, change);
        }
        Ok(())
    }

    pub(super) fn delete_volumes(&mut self, names: &[String]) -> Result<(), AdminError> {
        self.delete_remaining(&self.volumes.find_volumes(names)?)
    }

    /// Deletes a volume that has no snapshots, and keeps its data if the cell is set to.
    fn discard_volume(&mut self, id: VolumeId) {
        self.hold_name_if_used(id);
        self.volumes.spend_naming_request(&mut self.cx, self.cell.cluster_version(), id);
        if self.cx.config.keep_deleted.is_zero() {
            return self.delete_version(id);
        }
        self.versions.cancel_snapshots_of(&mut self.cx, id);
        self.volumes.set_listed(id, false);
        let purged_at = self.trash.keep(&mut self.cx, id);
        self.volumes.mark_deleted(&mut self.cx, &mut self.sessions, id, purged_at);
        self.enforce_fence(id);
    }

    pub fn purge_volumes(&mut self, ids: &[VolumeId]) -> Result<(), AdminError> {
        self.cell.check_store(self.cx.now)?;
        let mut records = ids.iter().filter_map(|id| self.volumes.get(*id)).map(|volume| &volume.record);
        if let Some(record) = records.find(|record| record.purged_at.is_none()) {
            return Err(refusal!(
                VolumeNotDeleted,
                "{} is not deleted, so nothing was purged",
                record.info.title()
            )
            .volume(&record.info.name));
        }
        for &id in ids {
            if self.volumes.is_kept_as_deleted(id) {
                self.trash.take_out_of_trash(&mut self.volumes, id);
                self.delete_version(id);
            }
        }
        self.tidy_after_deletions();
        Ok(())
    }

    pub(super) fn watch_trash(&mut self) {
        // Nobody could undelete a volume now.
        if !self.takes_commands() {
            return self.trash.stand_still(self.cx.now);
        }
        self.volumes.watch_begun_deletions(&mut self.cx);
        // Nor could they now, but what has been purged by hand must still give its room back.
        if self.cell.awaits_directory_to_undelete(&self.cx) {
            self.trash.stand_still(self.cx.now);
        }
        let allowance = self.trash.allowance();
        while let Some(id) = self.trash.first_remains().filter(|_| self.trash.allowance() > 0) {
            self.delete_some_of(id);
        }
        for id in self.trash.expired(&mut self.cx) {
            if self.trash.allowance() > 0 {
                self.trash.take_out_of_trash(&mut self.volumes, id);
                self.delete_version(id);
            }
        }
        if self.trash.allowance() < allowance {
            self.tidy_after_deletions();
        }
    }

    fn delete_some_of(&mut self, remains: VolumeId) {
        self.delete_freed_extents(remains, self.trash.allowance());
        self.volumes.set_garbage(remains, Garbage::exactly(u64::MAX));
        if self.volumes[remains].kept.extents == 0 {
            self.trash.forget_remains(remains);
            self.delete_version(remains);
        }
    }

    pub fn has_renamed(&self, call: &RenameVolume) -> Result<bool, AdminError> {
        self.volumes.were_made_by(call.request, slice::from_ref(&call.to))
    }

    pub fn rename_volume(&mut self, call: &RenameVolume) -> Result<(), AdminError> {
        call.check()?;
        let RenameVolume { from, seen, .. } = call;
        if self.has_renamed(call)? {
            return Ok(());
        }
        self.cell.check_store(self.cx.now)?;
        self.volumes.check_seen(seen, [&**from])?;
        self.volumes.spent.check_is_new(call.request, slice::from_ref(&call.to))?;
        let id = self.volumes.find(from)?;
        match call.may_be_refused_for_use() {
            true => self.check_name_unused(id)?,
            false => self.check_allows(id, Action::ForceRename)?,
        }
        self.versions.cancel_snapshots_of(&mut self.cx, id);
        self.renamed_with(id).into_iter().for_each(|id| self.hold_name_if_used(id));
        self.volumes.spend_naming_request(&mut self.cx, self.cell.cluster_version(), id);
        self.volumes.rename(&mut self.cx, &mut self.sessions, id, call);
        Ok(())
    }

    /// Deletes those of the volumes that have not been deleted already.
    pub fn delete_remaining(&mut self, ids: &[VolumeId]) -> Result<(), AdminError> {
        self.cell.check_store(self.cx.now)?;
        self.volumes.check_have_no_snapshots(ids)?;
        for &id in ids {
            if self.volumes.get(id).is_some_and(|volume| volume.record.is_listed) {
                self.discard_volume(id);
            }
        }
        self.tidy_after_deletions();
        Ok(())
    }

    /// Deletes those of the snapshots that have not been deleted already.
    pub fn delete_snapshots(&mut self, snapshots: &[VolumeId]) -> Result<(), AdminError> {
        self.cell.check_store(self.cx.now)?;
        self.volumes.check_unheld(snapshots)?;
        for &id in snapshots {
            if self.volumes.listed_snapshot(id).is_some() {
                self.hold_name_if_used(id);
            }
            // A client of one that is in use must be stopped now.
            let must_wait =
                self.trash.allowance() == 0 && self.volumes.owner_of(&self.sessions, id).is_none();
            match self.volumes.listed_snapshot(id) {
                Some(_) if must_wait => self.versions.give_up_snapshot(&mut self.cx, &mut self.volumes, id),
                Some(_) => self.delete_version(id),
                None => {}
            }
        }
        self.tidy_after_deletions();
        Ok(())
    }

    pub(super) fn delete_unwanted_snapshots(&mut self) {
        let allowance = self.trash.allowance();
        while self.trash.allowance() > 0
            && self.cell.stale_store(self.cx.now).is_none()
            && let Some(id) = self.versions.take_unwanted()
        {
            self.delete_version(id);
        }
        if self.trash.allowance() < allowance {
            self.tidy_after_deletions();
        }
    }

    pub(super) fn tidy_after_deletions(&mut self) {
        self.versions.ask_for_reviews(&mut self.cx, &mut self.sessions, &mut self.volumes);
        self.dispatch();
    }

    pub(super) fn delete_version(&mut self, id: VolumeId) {
        self.versions.cancel_snapshots_of(&mut self.cx, id);
        self.note_former_tenant(id);
        self.drop_outputs_of(id);
        let is_leaf = self.versions.tree().children(id).next().is_none();
        let is_too_large = is_leaf && self.volumes[id].kept.extents > self.trash.allowance();
        let remains = is_too_large.then(|| self.cell.take_volume_ids(&mut self.cx, 1).ok()?.next()).flatten();
        match remains {
            Some(_) => self.delete_open_extents(id),
            None => self.delete_freed_extents(id, u64::MAX),
        }
        let Self { cx, sessions, volumes, versions, trash, .. } = self;
        trash.note_deleted(1, 0);
        let heir = match remains.inspect(|&remains| trash.add_remains(remains)) {
            Some(remains) => versions.delete_leaving_remains(cx, sessions, volumes, id, remains),
            None => versions.delete_from_tree(cx, sessions, volumes, id),
        };
        self.apply_policies_of(heir);
    }

    /// They are among its newest.
    pub(super) fn open_extents_of(&self, id: VolumeId) -> Vec<ExtentId> {
        let open = self.extents.of(id).rev().filter(|(_, extent)| is_open(extent)).map(|(&id, _)| id);
        open.take(self.volumes[id].kept.open_extents as usize).collect()
    }

    /// Open extents never outlive their creator, whose record says who may seal them.
    fn delete_open_extents(&mut self, id: VolumeId) {
        self.open_extents_of(id).into_iter().for_each(|extent| self.delete_extent(extent));
    }

    /// An extent must still have its keeper when it leaves the accounts.
    fn delete_freed_extents(&mut self, keeper: VolumeId, most: u64) {
        let freed = self.versions.tree().freed_by_deleting(keeper).flat_map(|span| self.extents.within(span));
        let extents: Vec<ExtentId> = freed.map(|(&id, _)| id).take(most as usize).collect();
        self.trash.note_deleted(0, extents.len() as u64);
        extents.into_iter().for_each(|extent| self.delete_extent(extent));
    }
}

//! The steps of [the calls that check and change at once](weir_commands::guarded). Each checks all before it changes anything.

use weir_commands::guarded::{DetachOthers, RemoveVolumes, Revisions};
use weir_commands::snapshots::RollBack;
use weir_commands::tenants::{AdjustQuota, Allocation, TenantQuota};
use weir_commands::volumes::{AttachmentChange, ChangeAttachments, GrowVolume};
use weir_core::VolumeId;
use weir_core::compat::Gate;
use weir_wire::{AdminError, refusal};

use super::ControllerState;
use crate::records::VolumeRecord;

impl ControllerState {
    fn listed_record(&self, id: VolumeId) -> Result<&VolumeRecord, AdminError> {
        let record = self.volumes.get(id).map(|volume| &volume.record).filter(|record| record.is_listed);
        record.ok_or_else(|| refusal!(VolumeChanged, "the volume has been deleted or rolled back"))
    }

    pub fn check_unchanged(&self, id: VolumeId, revisions: Revisions) -> Result<(), AdminError> {
        let record = self.listed_record(id)?;
        revisions.check(&record.info, &record.writers.attachments)
    }

    /// A repeat finds its own work done, which has raised the revision of the settings.
    pub fn check_guards_of_growth(&self, call: &GrowVolume, revisions: Revisions) -> Result<(), AdminError> {
        let id = self.volumes.find(&call.name)?;
        let is_done = self.volumes[id].record.info.size_bytes == call.size_bytes;
        self.check_unchanged(id, Revisions { settings: revisions.settings.filter(|_| !is_done), ..revisions })
    }

    /// A command that finds its setting there already may have overtaken a change. The new revision calls that off.
    pub(super) fn reaffirm_settings(&mut self, name: &str) -> Result<(), AdminError> {
        self.volumes.alter_volume(&mut self.cx, &self.cell, &mut self.sessions, name, |_| Ok(()))
    }

    /// Returns the volumes that the call would delete, and then their snapshots.
    pub fn find_to_remove(&self, call: &RemoveVolumes) -> Result<Vec<VolumeId>, AdminError> {
        let names = &call.deletion.names;
        self.volumes.check_seen(&call.deletion.seen, names.iter().map(String::as_str))?;
        let mut ids = self.volumes.find_volumes(names)?;
        ids.sort_unstable();
        ids.dedup();
        // A forced deletion that is refused must not have disconnected anybody.
        if call.deletion.force && !call.with_snapshots {
            self.volumes.check_have_no_snapshots(&ids)?;
        }
        for id in ids.clone() {
            self.check_unchanged(id, call.revisions)?;
            if call.with_snapshots {
                ids.extend(self.volumes.snapshots_of(&self.volumes[id].record.info.name));
            }
        }
        self.volumes.check_unheld(&ids).map(|()| ids)
    }

    /// Returns those of the call's volumes and snapshots that exist, whether or not it may remove them.
    pub fn named_by(&self, call: &RemoveVolumes) -> Vec<VolumeId> {
        let names = &call.deletion.names;
        let mut ids = self.volumes.existing(names);
        if call.with_snapshots {
            ids.extend(names.iter().flat_map(|name| self.volumes.snapshots_of(name)));
        }
        ids
    }

    pub fn remove_volumes(&mut self, call: &RemoveVolumes) -> Result<(), AdminError> {
        let (snapshots, heads): (Vec<_>, Vec<_>) =
            self.find_to_remove(call)?.into_iter().partition(|&id| self.volumes[id].record.info.is_snapshot);
        self.cell.check_store(self.cx.now)?;
        if self.cx.config.has_directory {
            self.cell.outdate_volume_list(&mut self.cx)?;
        }
        if !snapshots.is_empty() {
            self.delete_snapshots(&snapshots)?;
        }
        self.delete_remaining(&heads)?;
        if call.purge { self.purge_volumes(&heads) } else { Ok(()) }
    }

    /// A tenant's admin could otherwise pass its quota without end, by way of a small snapshot and a large one.
    pub fn check_quota_for_rollback(&self, tenant: &str, call: &RollBack) -> Result<(), AdminError> {
        let size_of = |id| Some(self.volumes.get(id)?.record.info.size_bytes);
        let growth =
            call.targets.iter().filter_map(|it| size_of(it.snapshot)?.checked_sub(size_of(it.volume)?));
        let more = Allocation::of_growth(0, growth.fold(0, u64::saturating_add));
        let is_limited = self.tenants.quotas().get(tenant).is_some_and(|quota| quota.size_bytes.is_some());
        match more.size_bytes > 0 && is_limited {
            true if self.cx.config.has_directory => Err(refusal!(
                Forbidden,
                "the snapshot is larger than its volume, and tenant '{tenant}' has a quota: grow the volume to that size first"
            )
            .tenant(tenant)),
            true => self.tenants.check_quota(&self.volumes, Some(tenant), more),
            false => Ok(()),
        }
    }

    pub fn adjust_quota(&mut self, call: &AdjustQuota) -> Result<TenantQuota, AdminError> {
        self.check_stands_alone()?;
        let merged = call.merged(self.tenants.quotas())?;
        self.set_quota(merged.clone()).map(|()| merged.quota)
    }

    pub fn check_may_detach(&self, call: &ChangeAttachments) -> Result<(), AdminError> {
        self.listed_record(call.volume).and_then(|record| {
            let shown = record.attachments_to_show();
            let ended = call.change.ends(&shown);
            if !ended.is_empty() {
                self.check_unchanged(
                    call.volume,
                    Revisions { attachments: Some(call.revision), settings: None },
                )?;
            }
            ended.into_iter().try_for_each(|it| {
                self.volumes.check_attachment_unused(self.cx.now, &self.sessions, &record.info, it)
            })
        })
    }

    pub fn detach_others(&mut self, call: &DetachOthers) -> Result<(), AdminError> {
        let &DetachOthers { gate, volume, revision, kept } = call;
        let record = self.listed_record(volume)?;
        let (name, all) = (&record.info.name, record.attachments_to_show());
        if !all.has(kept) {
            return Err(refusal!(AttachmentsChanged, "that attachment of '{name}' has ended").volume(name));
        }
        let is_target = all.successors.iter().any(|it| it.id == kept);
        let later = all.successors.iter().rev().take_while(|it| it.id != kept);
        let mut changes = Vec::from_iter(later.map(|it| AttachmentChange::DetachOne(Gate::ALWAYS, it.id)));
        changes.extend(is_target.then_some(AttachmentChange::CompleteMigration(gate, kept)));
        // Only the first of these can be refused.
        changes.into_iter().enumerate().try_for_each(|(nth, change)| {
            self.change_attachments(&ChangeAttachments { volume, revision: revision + nth as u64, change })
        })
    }
}

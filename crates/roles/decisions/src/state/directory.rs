//! The directory's calls. In a cell that is one of several, only the directory creates and deletes volumes.
//!
//! The number of the next volume doubles as the directory's permit. It is durable, and never falls.

use std::collections::BTreeSet;

use weir_commands::directory::{
    CellIdentity, ChangeVolumes, Checked, CosignDirectory, Declined, GetRoom, GetVolumeList, GrowAdmitted,
    Marking, Permit, QuotaCopy, VolumeList, WatchCell,
};
use weir_commands::names::RenameVolume;
use weir_commands::seen::Bearer;
use weir_commands::spread::Room;
use weir_commands::tenants::SetTenant;
use weir_commands::volumes::GrowVolume;
use weir_core::compat::{Added, Gate};
use weir_core::{CellId, MetadataVersion, Policy, VolumeId};
use weir_wire::types::{Answer, NotActive};
use weir_wire::{AdminError, refusal};

use super::ControllerState;
use crate::ownership::Action;
use crate::space::Sum;

impl ControllerState {
    /// An erased store looks like a new cell's until its nodes call. The directory would deny its names, and give them out again.
    /// Its first list also takes a volume's number, after which the store counts as one that has had volumes.
    fn check_answers_as(&self, cell: CellId) -> Result<(), AdminError> {
        self.cell.check_answers_as(&self.cx, cell)?;
        let may_be_erased = !self.has_nodes() || !self.knows_all_names();
        if may_be_erased && !self.cell.is_known_to_be_new() {
            return Err(refusal!(
                StoreRefused,
                "it has not been begun, so its metadata store may have been erased. Start its nodes. If it is new, then run \
                 `weir metadata begin --cell {cell}`. If its nodes are gone for good, run `weir metadata dismiss {}`",
                self.cell.name_of_former_self()
            )
            .cell(cell));
        }
        Ok(())
    }

    pub fn room_for_volumes(&mut self, GetRoom { cell, copies }: GetRoom) -> Result<Room, AdminError> {
        self.check_answers_as(cell)?;
        self.check_takes_volumes()?;
        self.space.check_has_domains_for(
            Policy::new(copies, None).map_err(|why| refusal!(InvalidRequest, "{why}"))?,
        )?;
        self.check_can_record(1)?;
        self.space.read_levels();
        self.update_admission();
        Ok(Room {
            free_bytes: self.writable_bytes(copies),
            promised_bytes: self.space.sums(&self.volumes).get(Sum::UnwrittenBytes),
            flash_bytes: Added::if_switched_on(self.cell.cluster_version(), self.flash_left_to_promise()),
        })
    }

    /// To its directory, a cell that takes no commands is as good as down. But a new term answers lists before its nodes
    /// have called, and the directory must not deny a name that is in one.
    pub fn answer_watch(&mut self, call: WatchCell) -> Answer<bool> {
        let wants_list = self.cell.note_directory(self.cx.now, call);
        let may_list = self.speaks_for_cell() && self.recording().progress().can_save;
        (self.takes_commands() || wants_list && may_list).then_some(wants_list).ok_or(NotActive)
    }

    pub fn check_deletion(&self, names: &[String]) -> Result<(), AdminError> {
        self.volumes.check_have_no_snapshots(&self.volumes.existing(names))
    }

    pub fn identify_as(&self, cell: CellId) -> Result<CellIdentity, AdminError> {
        self.check_answers_as(cell)?;
        Ok(CellIdentity {
            store: self.cx.metadata_version.store,
            directory: self.cell.directory_store(),
            has_volumes: self.volumes.iter().next().is_some(),
        })
    }

    pub fn cosign_directory(&mut self, call: CosignDirectory) -> Result<Option<MetadataVersion>, AdminError> {
        self.check_answers_as(call.cell)?;
        self.cell.admit_directory(&mut self.cx, Some(call.directory))
    }

    pub fn get_volume_list(&mut self, call: GetVolumeList) -> Result<VolumeList, AdminError> {
        self.check_answers_as(call.cell)?;
        let directory = self.cell.admit_directory(&mut self.cx, call.directory.get().copied())?;
        let cluster_version = self.cell.cluster_version();
        self.cell.void_permit(&mut self.cx)?;
        self.cell.note_volume_list();
        let mark = self.volumes.list_mark(&mut self.cx, Gate::ALWAYS);
        let changed = call.since.get().and_then(|since| self.volumes.names_changed_since(since));
        let is_partial = changed.is_some();
        let (mut names, mut requests, mut tenants, mut gone) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for name in changed.map_or_else(|| self.volumes.names(), Vec::from_iter) {
            match self.volumes.listed(&name) {
                Some((request, its_tenants)) => {
                    names.push(name);
                    requests.push(request);
                    tenants.push(its_tenants);
                }
                None => gone.push(name),
            }
        }
        let records = self.volumes.iter().map(|(_, volume)| &volume.record);
        let marked =
            records.filter(|record| record.is_marked_for_deletion).map(|record| record.info.name.clone());
        Ok(VolumeList {
            cluster_version,
            permit: self.cell.permit(),
            names,
            marked: marked.collect(),
            requests: Added::always(requests),
            tenants: Added::always(tenants),
            directory: Added::always(directory),
            unsettled: Added::always(self.cell.unsettled(&self.cx).cloned().unwrap_or_default()),
            quotas: Added::always(QuotaCopy {
                revision: self.cell.quota_revision(),
                quotas: self.tenants.quotas().clone(),
            }),
            mark: Added::always(mark),
            held: Added::if_switched_on(self.cell.cluster_version(), self.volumes.held_names().clone()),
            moves: self
                .moves_for_directory()
                .map_or_else(Added::default, |it| Added::if_switched_on(cluster_version, it)),
            gone: if is_partial { call.since.map(|_| gone) } else { Added::default() },
        })
    }

    pub fn check_permit(&self, permit: Permit) -> Result<(), AdminError> {
        if !self.cx.config.has_directory || permit != self.cell.permit() {
            return Err(refusal!(Busy, "there has been another volume list"));
        }
        Ok(())
    }

    /// Vacates those of the volumes that are to be deleted by force, and fences all. Returns the ones that cannot be deleted yet.
    pub fn prepare_for_directory(&mut self, names: &[String]) -> BTreeSet<VolumeId> {
        let mut ids = self.volumes.existing(names);
        ids.retain(|&id| self.volumes.check_have_no_snapshots(&[id]).is_ok());
        let forced =
            Vec::from_iter(ids.iter().copied().filter(|&id| !self.volumes[id].record.is_marked_for_deletion));
        self.volumes.vacate(&mut self.cx, &mut self.sessions, &forced);
        let mut is_ready = |id| self.is_left_to_directory(id) && self.fence_for_deletion(&[id]) == Ok(true);
        ids.into_iter().filter(|&id| !is_ready(id)).collect()
    }

    /// Whether the volume has no client, and can get none.
    pub fn is_left_to_directory(&self, id: VolumeId) -> bool {
        self.volumes.is_vacated(id) || self.volumes.get(id).is_some_and(|it| it.record.is_marked_for_deletion)
    }

    pub fn change_volumes(&mut self, call: ChangeVolumes) -> Result<Declined, AdminError> {
        let ChangeVolumes { permit, create, clone, rename, undelete, delete, unmark, unsettled, quotas } =
            call;
        self.check_permit(permit)?;
        self.cell.void_permit(&mut self.cx)?;
        if let Some(unsettled) = unsettled.get() {
            self.cell.set_unsettled(&mut self.cx, unsettled.clone());
        }
        if let Some(copy) = quotas.get() {
            self.cell.set_quota_revision(&mut self.cx, copy.revision);
            self.tenants.replace_quotas(&mut self.cx, copy.quotas.clone());
        }
        self.volumes
            .find_volumes(&unmark)?
            .into_iter()
            .for_each(|id| self.volumes.set_marked(&mut self.cx, id, false));
        let unready = self.prepare_for_directory(&delete);
        let (mut delete, spared): (Vec<_>, _) =
            delete.into_iter().partition(|name| self.volumes.snapshots_of(name).next().is_none());
        // The directory will find these names still there, and ask again.
        delete.retain(|name| !self.volumes.find(name).is_ok_and(|id| unready.contains(&id)));
        self.delete_volumes(&delete)?;
        // The cell may have lost a failure domain since it offered room. That must not hold up the rest.
        let (mut created, mut unawaited) = (Ok(()), Added::<12, Vec<u64>>::default());
        for call in create {
            if call.filled_by.get().is_some() && self.check_is_awaited(&call).is_err() {
                let earlier = unawaited.get().into_iter().flatten().copied();
                unawaited = call.filled_by.map(|_| earlier.chain([call.request]).collect());
            } else {
                created = created.and(self.create_volumes(call));
            }
        }
        for call in rename {
            self.make_way_for_rename(&call.from);
            // Otherwise the directory will find the old name gone, or ask again.
            if !self.must_wait_to_rename(&call) {
                self.rename_volume(&call)?;
            }
        }
        let mut missing = Vec::new();
        for call in undelete {
            match self.volumes.is_kept_as_deleted(call.volume) {
                // The directory will find the name missing, and ask again.
                true if self.must_wait_to_undelete(call.volume) => {}
                true => self.undelete_volume(&call)?,
                false => missing.push(call.volume),
            }
        }
        for (snapshot, call) in clone {
            match self.volumes.listed_snapshot(snapshot) {
                Some(_) => self.add_clones(snapshot, call)?,
                None => missing.push(snapshot),
            }
        }
        // The directory asks again for the creations, and is then told why.
        let declined = Declined { missing, spared, unawaited };
        if declined == Declined::default() {
            created?;
        }
        Ok(declined)
    }

    /// A rename would call off a forced deletion that has disconnected the volume's clients.
    pub fn must_wait_to_rename(&self, call: &RenameVolume) -> bool {
        self.volumes.find(&call.from).is_ok_and(|id| self.check_allows(id, Action::ForceRename).is_err())
    }

    /// Purges those of the named volumes that the call deletes.
    pub fn change_and_purge(
        &mut self,
        call: ChangeVolumes,
        purge: &[String],
    ) -> Result<Declined, AdminError> {
        let mut ids = self.volumes.existing(purge);
        let outcome = self.change_volumes(call);
        ids.retain(|&id| self.volumes.is_kept_as_deleted(id));
        if ids.is_empty() { outcome } else { self.purge_volumes(&ids).and(outcome) }
    }

    /// Serves the marked volumes again if the directory has been silent for long. It may have recorded their deletion, so
    /// each is listed from now on as another volume than the one which was found unused.
    pub(super) fn watch_marks(&mut self) {
        if !self.is_validated() || !self.cell.take_lapse_of_marks(self.cx.now) {
            return;
        }
        let marked = self.volumes.iter().filter(|(_, volume)| volume.record.is_marked_for_deletion);
        let marked = Vec::from_iter(marked.filter(|(_, volume)| volume.record.is_listed).map(|(id, _)| id));
        if !marked.is_empty() && self.cell.void_permit(&mut self.cx).is_ok() {
            marked.iter().for_each(|&id| self.volumes.outlast_deletion(&mut self.cx, id));
            self.hide_until_saved(marked);
        }
    }

    /// Whether the directory can know of a change of tenant, without which it would deny the volume to its new tenant.
    /// A call that only repeats a change needs no permit.
    pub fn permits_change_of_tenant(&self, call: &SetTenant, permit: Option<Permit>) -> bool {
        !self.cx.config.has_directory || self.has_or_awaits_tenant(call) || permit == Some(self.cell.permit())
    }

    pub fn has_or_awaits_tenant(&self, call: &SetTenant) -> bool {
        self.volumes.named(&call.name).map(|volume| &volume.record.info).is_some_and(|info| {
            call.tenant == *self.volumes.next_tenant_of(info.id).map_or(&info.tenant, |next| &next.tenant)
        })
    }

    pub fn rename_admitted(
        &mut self,
        permit: Permit,
        volume: VolumeId,
        call: RenameVolume,
    ) -> Result<Marking, AdminError> {
        if permit != self.cell.permit() {
            return Ok(Marking::TryAgain);
        }
        let seen = Added::always(vec![Bearer::Volume(volume)]);
        self.rename_volume(&RenameVolume { seen, ..call }).map(|()| Marking::Done)
    }

    /// Fails if the volume has grown or changed hands since the directory checked the new tenant's quota.
    pub fn check_admitted_tenant(&self, call: &SetTenant, checked: &Checked) -> Result<(), AdminError> {
        let Some(info) = self.volumes.named(&call.name).map(|volume| &volume.record.info) else {
            return Ok(());
        };
        let is_covered = info.tenant == checked.tenant && info.size_bytes <= checked.size_bytes;
        match is_covered || call.tenant.is_none() || info.tenant == call.tenant {
            true => Ok(()),
            false => Err(changed_meanwhile(&call.name)),
        }
    }

    pub fn grow_admitted(
        &mut self,
        GrowAdmitted { permit, call, checked, .. }: GrowAdmitted,
    ) -> Result<Marking, AdminError> {
        if checked.tenant.is_some() && permit != Some(self.cell.permit()) {
            return Ok(Marking::TryAgain);
        }
        self.check_admitted_growth(&call, Some(&checked))?;
        self.grow_volume(call).map(|()| Marking::Done)
    }

    /// Fails if the growth would give a tenant more than the directory has `checked` against its quota.
    pub fn check_admitted_growth(
        &self,
        call: &GrowVolume,
        checked: Option<&Checked>,
    ) -> Result<(), AdminError> {
        let info = self.volumes.named(&call.name).map(|volume| &volume.record.info);
        let Some(info) = info.filter(|info| info.tenant.is_some() && call.size_bytes > info.size_bytes)
        else {
            return Ok(());
        };
        match checked {
            Some(checked) if info.tenant == checked.tenant && info.size_bytes >= checked.size_bytes => Ok(()),
            Some(_) => Err(changed_meanwhile(&call.name)),
            None => self.check_stands_alone(),
        }
    }

    /// The volumes have just been found unused.
    pub fn mark_for_deletion(&mut self, volumes: &[VolumeId], permit: Permit) -> Result<Marking, AdminError> {
        self.check_answers_as(self.cell.id())?;
        if permit != self.cell.permit() {
            return Ok(Marking::TryAgain);
        }
        self.volumes.check_have_no_snapshots(volumes)?;
        self.cell.void_permit(&mut self.cx)?;
        volumes.iter().for_each(|&id| self.versions.cancel_snapshots_of(&mut self.cx, id));
        volumes.iter().for_each(|&id| self.volumes.set_marked(&mut self.cx, id, true));
        Ok(Marking::Done)
    }
}

fn changed_meanwhile(name: &str) -> AdminError {
    refusal!(
        Busy,
        "another command has changed the size or the tenant of volume '{name}' meanwhile: repeat this one"
    )
    .volume(name)
}

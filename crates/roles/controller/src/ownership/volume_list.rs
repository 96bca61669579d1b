//! A cell among several: volumes come and go only at the directory's word.
//!
//! The number of the next volume doubles as the directory's permit. It is durable, and never falls.

use weir_core::{CellId, Policy, VolumeId};
use weir_wire::directory::{ChangeVolumes, Declined, GetRoom, Marking, Permit, Room, VolumeList};

use crate::state::ControllerState;

impl ControllerState {
    /// Names are unique only if nobody goes round the directory.
    pub fn check_stands_alone(&self) -> Result<(), String> {
        match self.config.has_directory {
            true => Err(format!("this is only cell {}: ask the cluster's directory", self.record.id)),
            false => Ok(()),
        }
    }

    pub fn check_answers_as(&self, cell: CellId) -> Result<(), String> {
        if !self.config.has_directory || cell != self.record.id {
            return Err(format!("{} was not started with --cell {cell}", self.config.name));
        }
        self.stale_store().map_or(Ok(()), Err)
    }

    pub fn room_for_volumes(&mut self, GetRoom { cell, copies }: GetRoom) -> Result<Room, String> {
        self.check_answers_as(cell)?;
        self.check_has_domains_for(Policy::new(copies, None).map_err(|error| error.to_string())?)?;
        self.read_levels();
        self.update_admission();
        let unwritten = self.volumes.listed_heads().map(|volume| &volume.record).map(|record| {
            let own_bytes = record.stored_bytes.saturating_sub(record.holding.inherited_bytes);
            record.info.size_bytes.saturating_sub(own_bytes)
        });
        Ok(Room {
            free_bytes: self.writable_bytes(copies),
            promised_bytes: unwritten.fold(0, u64::saturating_add),
        })
    }

    pub fn get_volume_list(&mut self, cell: CellId) -> Result<VolumeList, String> {
        self.check_answers_as(cell)?;
        self.void_permit()?;
        let records = self.volumes.all.values().map(|volume| &volume.record);
        let marked =
            records.filter(|record| record.is_marked_for_deletion).map(|record| record.info.name.clone());
        Ok(VolumeList {
            cluster_version: self.record.cluster_version,
            permit: self.permit(),
            names: self.volumes.names(),
            marked: marked.collect(),
        })
    }

    fn permit(&self) -> Permit {
        Permit(self.record.next_volume)
    }

    fn void_permit(&mut self) -> Result<(), String> {
        self.take_volume_ids(1).map(drop)
    }

    pub fn change_volumes(
        &mut self,
        ChangeVolumes { permit, create, clone, rename, undelete, delete, unmark }: ChangeVolumes,
    ) -> Result<Declined, String> {
        if !self.config.has_directory || permit != self.permit() {
            return Err("there has been another volume list".into());
        }
        self.void_permit()?;
        self.find_volumes(&unmark)?.into_iter().for_each(|id| self.set_marked(id, false));
        let (delete, spared): (Vec<_>, _) =
            delete.into_iter().partition(|name| self.volumes.snapshots_of(name).next().is_none());
        self.delete_volumes(&delete)?;
        create.into_iter().try_for_each(|call| self.create_volumes(call))?;
        rename.iter().try_for_each(|call| self.rename_volume(call))?;
        let mut missing = Vec::new();
        for call in undelete {
            match self.is_kept_as_deleted(call.volume) {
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
        Ok(Declined { missing, spared })
    }

    /// The volumes have just been found unused.
    pub fn mark_for_deletion(&mut self, volumes: &[VolumeId], permit: Permit) -> Result<Marking, String> {
        self.check_answers_as(self.record.id)?;
        if permit != self.permit() {
            return Ok(Marking::TryAgain);
        }
        self.check_have_no_snapshots(volumes)?;
        self.void_permit()?;
        volumes.iter().for_each(|&id| self.cancel_snapshots_of(id));
        volumes.iter().for_each(|&id| self.set_marked(id, true));
        Ok(Marking::Done)
    }

    fn set_marked(&mut self, id: VolumeId, is_marked: bool) {
        self.volumes[id].record.is_marked_for_deletion = is_marked;
        self.save_volume(id);
    }
}

//! The snapshots of backups. Each is held until its backup has ended. It then stays as the base of the next, but anybody may
//! delete it, which costs only a longer read.

use std::time::Duration;

use rand::Rng;
use weir_commands::holds::BACKUP_HOLD;
use weir_commands::shipments::{Place, ShipmentId};
use weir_core::VolumeId;
use weir_core::compat::Gate;
use weir_wire::{AdminError, refusal};

use super::ControllerState;
use crate::records::{BackupJob, Cut, Job};

impl ControllerState {
    pub(super) fn present_head(&self, lasting_id: VolumeId) -> Result<VolumeId, AdminError> {
        let head = self.volumes.lasting(lasting_id).filter(|it| !it.info.is_snapshot);
        head.map(|it| it.info.id).ok_or_else(|| refusal!(VolumeChanged, "the volume has been deleted"))
    }

    pub(super) fn backup_job(&self, id: ShipmentId) -> &BackupJob {
        self.shipping.records[&id].backup_job().expect("it is a backup")
    }

    pub(super) fn backup_job_mut(&mut self, id: ShipmentId) -> &mut BackupJob {
        let Job::BackUp(job) = &mut self.shipping.record_mut(id).job else { panic!("{id} is no backup") };
        job
    }

    pub(super) fn end_backup(&mut self, id: ShipmentId, began: Duration, outcome: Result<(), AdminError>) {
        let record = &self.shipping.records[&id];
        let (gate, target, job) = (record.gate, record.target.clone(), self.backup_job(id).clone());
        if let Some(Cut { snapshot, backup }) = &job.cut {
            self.volumes.hold_for_shipment(&mut self.cx, gate, *snapshot, BACKUP_HOLD, false);
            if outcome.is_ok() {
                self.give_up_bases(&target, |other| other.volume == job.volume);
                self.backup_job_mut(id).is_base = true;
            } else if job.is_begun {
                // This also stops a mover that is still at it from finishing it.
                let clearing = self.delete_backup(gate, &target, job.name.clone(), backup.place);
                self.shipping.record_mut(clearing).may_be_whole = self.shipping.records[&id].may_be_whole;
                self.save_shipment(clearing);
            }
        }
        if job.is_scheduled {
            self.note_scheduled_backup(id, &job, began, outcome);
        }
    }

    pub(super) fn delete_backup(
        &mut self,
        gate: Gate<11>,
        target: &str,
        name: String,
        place: Place,
    ) -> ShipmentId {
        let id = ShipmentId(self.cx.rng.random());
        self.add_shipment(gate, id, target.into(), Job::Delete { name, place: Some(place) });
        id
    }

    pub(super) fn give_up_bases(&mut self, target: &str, which: impl Fn(&BackupJob) -> bool) {
        let bases = self.shipping.records.iter().filter(|(_, it)| {
            it.backup_job().is_some_and(|job| job.is_base && which(job)) && it.target == target
        });
        for id in Vec::from_iter(bases.map(|(&id, _)| id)) {
            self.backup_job_mut(id).is_base = false;
            self.save_shipment(id);
        }
    }

    /// Returns whether a shipment that has ended has no snapshot any more. One that is held or in use stays until it is not.
    pub(super) fn drop_needless_snapshot(&mut self, id: ShipmentId) -> bool {
        let Some(BackupJob { cut: Some(Cut { snapshot, .. }), is_base, .. }) =
            self.shipping.records[&id].backup_job()
        else {
            return true;
        };
        let snapshot = *snapshot;
        if self.volumes.listed_snapshot(snapshot).is_none() {
            return true;
        }
        !is_base && self.trash.allowance() > 0 && self.delete_if_free(snapshot)
    }

    /// A snapshot turns overwrites into new blocks, so a backup that gets nowhere must not keep one while room runs out.
    pub(super) fn check_can_back_up(&self, id: ShipmentId) -> Result<(), AdminError> {
        let Some(job) = self.shipping.records[&id].backup_job() else { return Ok(()) };
        if job.cut.is_none() {
            return Err(refusal!(Failed, "the controller that was to take its snapshot has been replaced"));
        }
        match self.long_stall_of(id).filter(|_| self.space.is_about_to_refuse(&self.volumes)) {
            Some(why) => Err(refusal!(
                NoSpace,
                "it has been given up, because the cell needs the room of its snapshot: {why}"
            )),
            None => Ok(()),
        }
    }
}

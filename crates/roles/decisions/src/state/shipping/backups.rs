//! The snapshots of backups. Each is held until its backup has ended. It then stays as the base of the next, but anybody may
//! delete it, which costs only a longer read.

use std::time::Duration;

use rand::Rng;
use weir_commands::holds::BACKUP_HOLD;
use weir_commands::shipments::{Place, ShipmentId};
use weir_commands::snapshots::volume_name_of;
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

    fn backup_job(&self, id: ShipmentId) -> &BackupJob {
        self.shipping.records[&id].backup_job().expect("it is a backup")
    }

    fn backup_job_mut(&mut self, id: ShipmentId) -> &mut BackupJob {
        let Job::BackUp(job) = &mut self.shipping.record_mut(id).job else { panic!("{id} is no backup") };
        job
    }

    /// Chooses its base, unless that has been done. Returns false if a better one is on its way.
    pub(super) fn begin_backup(&mut self, id: ShipmentId) -> bool {
        let (job, target) = (self.backup_job(id), &self.shipping.records[&id].target);
        if job.is_begun {
            return true;
        }
        let others = self.shipping.records.values().filter(|it| it.target == *target);
        let (mut best, mut is_kin_begun) = (None, false);
        for (record, other) in others.filter_map(|it| Some((it, it.backup_job()?))) {
            let (is_own, Some(cut)) = (other.volume == job.volume, &other.cut) else { continue };
            if !is_own && other.kin != job.kin {
                continue;
            }
            let is_running = other.is_begun && record.end.is_none();
            if is_own && is_running {
                return false;
            }
            is_kin_begun |= is_running;
            // A template's own backup has the least that its clone lacks.
            let rank = (is_own, volume_name_of(&other.name) == job.kin);
            if other.is_base
                && self.volumes.listed_snapshot(cut.snapshot).is_some()
                && best.is_none_or(|(it, _)| rank > it)
            {
                best = Some((rank, cut));
            }
        }
        if best.is_none() && is_kin_begun {
            return false;
        }
        let (base, job) = (best.map(|(_, cut)| cut.clone()), self.backup_job_mut(id));
        if let Some((base, own)) = base.as_ref().zip(job.cut.as_mut()) {
            own.backup.place.family = base.backup.place.family;
        }
        (job.base, job.is_begun) = (base, true);
        self.save_shipment(id);
        true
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
                self.delete_backup(gate, &target, job.name.clone(), backup.place);
            }
        }
        if job.is_scheduled {
            self.note_scheduled_backup(id, &job, began, outcome);
        }
    }

    pub(super) fn delete_backup(&mut self, gate: Gate<11>, target: &str, name: String, place: Place) {
        let id = ShipmentId(self.cx.rng.random());
        self.add_shipment(gate, id, target.into(), Job::Delete { name, place: Some(place) });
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
        match self.stall_of(id).filter(|_| self.space.is_about_to_refuse(&self.volumes)) {
            Some(why) => Err(refusal!(
                NoSpace,
                "it has been given up, because the cell needs the room of its snapshot: {why}"
            )),
            None => Ok(()),
        }
    }
}

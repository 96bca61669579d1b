//! The volumes that restores fill. Each is [closed](super::closed) from the step that creates it until the mover has written all
//! of it, and can write no more.

use std::time::Duration;

use weir_commands::shipments::ShipmentId;
use weir_commands::volumes::{ClosedFor, CreateVolumes, Filler};
use weir_core::VolumeId;
use weir_core::compat::Added;
use weir_wire::{AdminError, refusal};

use super::ControllerState;
use crate::records::{Closed, Contents, Job, ShipmentRecord, VolumeRecord};

/// The command creates the volume right after it has started the shipment.
pub(super) const CREATED_WITHIN: Duration = Duration::from_secs(120);

impl ControllerState {
    /// A directory repeats a creation for as long as it takes, so one may come when its job has been forgotten.
    pub(in crate::state) fn check_is_awaited(&self, call: &CreateVolumes) -> Result<(), AdminError> {
        let is_awaited = match call.filled_by.get() {
            None => true,
            Some(Filler::Mirror) => self.awaits_standby(call.request),
            Some(Filler::Shipment) => {
                self.shipping.records.get(&ShipmentId(call.request)).is_some_and(|it| {
                    it.end.is_none() && matches!(it.job, Job::Restore { .. } | Job::Hydrate(_))
                })
            }
        };
        match call.names.first().filter(|_| !is_awaited) {
            Some(name) => Err(refusal!(
                VolumeChanged,
                "volume '{name}' is not created, since the job that was to fill it is over"
            )
            .volume(name)),
            None => self.check_can_create_for(call.request),
        }
    }

    /// An existing volume may have the shipment's own number, so that its creation would pass for done, and nothing be filled.
    pub(super) fn check_can_name(&self, volume: &String) -> Result<(), AdminError> {
        weir_commands::checks::check_names(std::slice::from_ref(volume))?;
        match self.volumes.named(volume) {
            Some(_) => Err(refusal!(NameTaken, "volume '{volume}' exists").volume(volume)),
            None => Ok(()),
        }
    }

    /// Closes a new volume if a restore has asked for it, even one that has been given up.
    pub(super) fn note_restored_volume(&mut self, volume: &mut VolumeRecord) {
        let shipment = ShipmentId(volume.request);
        if let Some(ShipmentRecord { job: Job::Restore { id, .. }, gate, .. }) =
            self.shipping.records.get_mut(&shipment)
        {
            volume.closed = Added::new(
                *gate,
                Closed { purpose: ClosedFor::Restore, contents: Contents::PartOf(shipment) },
            );
            // The cursor belongs to the first one.
            id.get_or_insert(volume.info.id);
            self.save_shipment(shipment);
            self.tell_movers();
        }
    }

    pub(super) fn check_can_restore(&self, record: &ShipmentRecord, age: Duration) -> Result<(), AdminError> {
        let Job::Restore { volume, id, backup, .. } = &record.job else { return Ok(()) };
        let why = match id.map(|id| self.volumes.get(id).map(|it| &it.record).filter(|it| it.is_listed)) {
            None if age > CREATED_WITHIN => "has not been created",
            Some(None) => "has been deleted",
            Some(Some(it)) if it.accepted_loss.get().is_some() => {
                "may have lost some of what was written to it"
            }
            Some(Some(it)) if it.info.size_bytes < backup.size_bytes => "is too small",
            Some(Some(it)) if self.has_lost_footing(it.info.id) => "has lost data: see `weir status`",
            _ => return Ok(()),
        };
        Err(refusal!(VolumeChanged, "volume '{volume}' {why}").volume(volume))
    }

    pub(super) fn end_restore(&mut self, volume: VolumeId, is_whole: bool) {
        let is_fenced = self.detach_mover(volume);
        if is_whole {
            assert!(is_fenced, "a mover could still write to the restored volume {volume}");
            if !self.volumes[volume].record.is_closed_for(ClosedFor::Template) {
                self.open_volume(volume);
            }
        }
    }
}

//! The volumes that restores fill. Each is unfinished from the step that creates it until the mover has written all of it, and
//! can write no more. Until then only the mover's attachment opens it, and it takes no other and no snapshot.

use std::time::Duration;

use rand::Rng;
use weir_commands::shipments::{ClaimShipments, ShipmentId};
use weir_commands::volumes::{AttachMode, AttachmentChange, ChangeAttachments};
use weir_core::VolumeId;
use weir_core::compat::Added;
use weir_wire::types::writers::{Attachment, AttachmentId, MadeFor};
use weir_wire::{AdminError, refusal};

use super::ControllerState;
use crate::records::{Job, ShipmentRecord, VolumeRecord};

/// The command creates the volume right after it has started the shipment.
const CREATED_WITHIN: Duration = Duration::from_secs(120);

impl ControllerState {
    /// Marks a new volume as unfinished if a restore has asked for it, even one that has been given up.
    pub(in crate::state) fn note_new_volume(&mut self, volume: &mut VolumeRecord) {
        let shipment = ShipmentId(volume.request);
        if let Some(ShipmentRecord { job: Job::Restore { id, .. }, gate, .. }) =
            self.shipping.records.get_mut(&shipment)
        {
            volume.is_unfinished = Added::new(*gate, ());
            // The cursor belongs to the first one.
            id.get_or_insert(volume.info.id);
            self.save_shipment(shipment);
            self.tell_movers();
        }
    }

    pub(super) fn check_can_restore(&self, record: &ShipmentRecord, age: Duration) -> Result<(), AdminError> {
        let Job::Restore { volume, id, backup } = &record.job else { return Ok(()) };
        let why = match id.map(|id| self.volumes.get(id).map(|it| &it.record).filter(|it| it.is_listed)) {
            None if age > CREATED_WITHIN => "has not been created",
            Some(None) => "has been deleted",
            Some(Some(it)) if it.accepted_loss.get().is_some() => {
                "may have lost some of what was written to it"
            }
            Some(Some(it)) if it.info.size_bytes < backup.size_bytes => "is too small",
            _ => return Ok(()),
        };
        Err(refusal!(VolumeChanged, "volume '{volume}' {why}").volume(volume))
    }

    /// Ends any earlier mover's attachment, and returns the new one's export.
    pub(super) fn attach_mover(
        &mut self,
        volume: VolumeId,
        mover: &ClaimShipments,
    ) -> Result<String, AdminError> {
        let token = AttachmentId(self.cx.rng.random::<u64>().max(1));
        // Every mover writes the same bytes to each block, so a late write changes nothing.
        let mut attachment = Attachment::at(token, mover.gateway.clone(), String::new(), true);
        attachment.made_for = Added::always(MadeFor { key: None, hypervisor: Some(mover.name.clone()) });
        let export = attachment.export_name(&self.volumes[volume].record.info.name);
        self.change_for_restore(volume, AttachmentChange::Attach(attachment, AttachMode::Force))
            .map(|()| export)
    }

    /// Returns whether no mover can write to the volume any more.
    pub(super) fn detach_mover(&mut self, volume: VolumeId) -> bool {
        let is_attached = |it: &Self| {
            it.volumes.get(volume).is_some_and(|it| it.record.writers.attachments.all().next().is_some())
        };
        if is_attached(self) {
            let _unless_it_is_being_deleted = self.change_for_restore(volume, AttachmentChange::Detach);
        }
        !is_attached(self) && self.is_fenced(volume)
    }

    fn change_for_restore(&mut self, volume: VolumeId, change: AttachmentChange) -> Result<(), AdminError> {
        let change = match change {
            AttachmentChange::Attach(new, _) if self.volumes[volume].record.info.shared => {
                self.change_for_restore(volume, AttachmentChange::Detach)?;
                AttachmentChange::Attach(new, AttachMode::Exclusive)
            }
            change => change,
        };
        let revision = self.volumes[volume].record.writers.attachments.revision;
        self.apply_attachment_change(&ChangeAttachments { volume, revision, change })
    }

    pub(super) fn end_restore(&mut self, volume: VolumeId, is_whole: bool) {
        let is_fenced = self.detach_mover(volume);
        if is_whole {
            assert!(is_fenced, "a mover could still write to the restored volume {volume}");
            self.volumes.mark_finished(&mut self.cx, volume);
            // A store that lacked this would have a mover write over what a guest has written since.
            self.hide_until_saved([volume]);
        }
    }
}

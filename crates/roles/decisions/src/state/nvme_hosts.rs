//! The steps that judge an NVMe host.

use weir_core::VolumeId;
use weir_wire::control::PollId;
use weir_wire::types::nvme_hosts::{OtherHost, Sighting};
use weir_wire::types::writers::{AttachmentId, ClientList};

use super::ControllerState;

impl ControllerState {
    /// Ends the `poll` of the volume's clients, and returns them unless the attachment's host may be missing among them.
    pub fn bind_unseen_host(
        &mut self,
        attachment: (VolumeId, AttachmentId),
        poll: PollId,
    ) -> Option<ClientList> {
        let (list, version) = (self.end_client_poll(poll), self.cluster_version());
        self.volumes
            .bind_unseen_host(&mut self.cx, version, &self.sessions, attachment, &list)
            .then_some(list)
    }

    /// A gateway lets a host in unasked if a lookup shows it, so none may before the change is saved.
    pub fn admit_host(
        &mut self,
        attachment: (VolumeId, AttachmentId),
        seen: &Sighting,
    ) -> Result<(), OtherHost> {
        let version = self.cluster_version();
        if self.volumes.admit_host(&mut self.cx, version, attachment, seen)? {
            self.hide_until_saved([attachment.0]);
        }
        Ok(())
    }
}

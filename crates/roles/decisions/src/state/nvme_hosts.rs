//! The steps that judge an NVMe host.

use weir_core::VolumeId;
use weir_wire::control::PollId;
use weir_wire::types::nvme_hosts::{OtherHost, Sighting};
use weir_wire::types::uses::Access;
use weir_wire::types::writers::{AttachmentId, ClientList, Whom};

use super::ControllerState;
use crate::records::Use;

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

    /// An NBD client's address is checked in its handshake, which may have come before the attachment had a host. So those must
    /// connect again. Returns the poll that ends them, if there are any.
    pub fn evict_nbd_clients(&mut self, (volume, id): (VolumeId, AttachmentId)) -> Option<PollId> {
        if self.volumes.has_no_host_address((volume, id)) {
            return None;
        }
        let is_early = |it: &&Use| {
            it.session.is_some() && it.user.id.attachment == Some(id) && it.user.access != Access::NvmePath
        };
        let tokens =
            Vec::from_iter(self.sessions.uses_of(volume).filter(is_early).map(|it| it.user.id.fencing_token));
        (!tokens.is_empty()).then(|| self.begin_eviction(vec![volume], Whom::Connections(tokens)))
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

//! Renaming a volume. Gateways know a volume by its identifier once a client has opened it, so they need do nothing.

use std::slice;

use weir_core::VolumeId;
use weir_wire::names::RenameVolume;
use weir_wire::writers::AttachmentId;

use crate::state::ControllerState;

impl ControllerState {
    pub fn rename_volume(&mut self, call: &RenameVolume) -> Result<(), String> {
        call.check()?;
        let RenameVolume { request, from, to } = call;
        if self.volumes.were_made_by(*request, slice::from_ref(to))? {
            return Ok(());
        }
        self.stale_store().map_or(Ok(()), Err)?;
        let id = self.volumes.find(from)?;
        self.cancel_snapshots_of(id);
        self.volumes[id].record.request = *request;

        // Hidden snapshots and clones' origins are renamed too, since they say which volume a version came from.
        let prefix = format!("{from}@");
        let renamed = |name: &str| name.strip_prefix(&prefix).map(|own| format!("{to}@{own}"));
        let mut names = vec![(id, to.clone())];
        let mut origins = Vec::new();
        for (&id, volume) in &self.volumes.all {
            names.extend(renamed(&volume.record.info.name).map(|name| (id, name)));
            origins.extend(volume.record.origin.as_deref().and_then(renamed).map(|origin| (id, origin)));
        }
        for (id, origin) in origins {
            self.volumes[id].record.origin = Some(origin);
            self.save_volume(id);
        }
        names.into_iter().for_each(|(id, name)| self.give_name(id, name));
        Ok(())
    }

    fn give_name(&mut self, id: VolumeId, name: String) {
        let is_listed = self.volumes[id].record.is_listed;
        self.volumes.set_listed(id, false);
        self.volumes[id].record.info.name = name;
        self.volumes.set_listed(id, is_listed);
        self.revise(id, |_| {});
    }

    /// Returns the present name of the volume that has an attachment. A VM that reconnects still gives the old one.
    pub fn name_of_attached(&self, attachment: AttachmentId) -> Option<String> {
        let mut records = self.volumes.listed_heads().map(|volume| &volume.record);
        let attached = records.find(|record| record.writers.attachments.has(attachment));
        attached.map(|record| record.info.name.clone())
    }
}

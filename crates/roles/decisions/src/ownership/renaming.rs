//! Renaming a volume. Gateways know a volume by its identifier once a client has opened it, so they need do nothing.

use rand::Rng;
use weir_commands::names::RenameVolume;
use weir_core::VolumeId;
use weir_core::compat::Added;
use weir_wire::types::writers::AttachmentId;

use super::{Sessions, Volumes};
use crate::context::Context;

impl Volumes {
    pub fn rename(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        id: VolumeId,
        RenameVolume { request, from, to, .. }: &RenameVolume,
    ) {
        let record = &mut self.volume_mut(id).record;
        (record.request, record.named_by) = (*request, Default::default());

        if from != to {
            self.disown_clones(cx, to, |_, _| false);
        }

        // Hidden snapshots and clones' origins are renamed too, since they say which volume a version came from.
        let prefix = format!("{from}@");
        let renamed = |name: &str| name.strip_prefix(&prefix).map(|own| format!("{to}@{own}"));
        let mut names = vec![(id, to.clone())];
        let mut origins = Vec::new();
        for (&id, volume) in &self.all {
            names.extend(renamed(&volume.record.info.name).map(|name| (id, name)));
            let origin = volume.record.origin.as_deref().and_then(renamed);
            origins.extend(origin.map(|origin| (id, origin)));
        }
        for (id, origin) in origins {
            self.volume_mut(id).record.origin = Some(origin);
            self.save_volume(cx, id);
        }
        names.into_iter().for_each(|(id, name)| self.give_name(cx, sessions, id, name));
    }

    /// The clones of a volume that once had the `name` must not seem to come from the one that gets it now.
    pub fn disown_clones(&mut self, cx: &mut Context, name: &str, is_own: impl Fn(&Self, VolumeId) -> bool) {
        let prefix = format!("{name}@");
        let origins = self.iter().filter_map(|(id, volume)| Some((id, volume.record.origin.as_ref()?)));
        let foreign = origins.filter(|&(id, origin)| origin.starts_with(&prefix) && !is_own(self, id));
        for (id, origin) in Vec::from_iter(foreign.map(|(id, origin)| (id, format!("former {origin}")))) {
            self.volume_mut(id).record.origin = Some(origin);
            self.save_volume(cx, id);
        }
    }

    /// Takes off a deletion's mark, and gives the name a number for which no deletion has been recorded.
    pub fn outlast_deletion(&mut self, cx: &mut Context, id: VolumeId) {
        let record = &mut self.volume_mut(id).record;
        tracing::warn!(volume = record.info.name, "a deletion is called off, since the directory is silent");
        record.named_by = Added::always(cx.rng.random());
        self.note_change_of_name(id);
        self.set_marked(cx, id, false);
    }

    fn give_name(&mut self, cx: &mut Context, sessions: &mut Sessions, id: VolumeId, name: String) {
        let is_listed = self[id].record.is_listed;
        self.set_listed(id, false);
        self.volume_mut(id).record.info.name = name;
        self.set_listed(id, is_listed);
        self.revise(cx, sessions, id, |_| {});
    }

    /// Returns the present name of the volume that has an attachment. A VM that reconnects still gives the old one.
    pub fn name_of_attached(&self, attachment: AttachmentId) -> Option<String> {
        let mut records = self.listed_heads().map(|volume| &volume.record);
        let attached = records.find(|record| record.writers.attachments.has(attachment));
        attached.map(|record| record.info.name.clone())
    }
}

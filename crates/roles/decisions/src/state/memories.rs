//! Holds the store against what the controllers and the directory remember.

use weir_core::MetadataVersion;
use weir_wire::recorder::{Remembered, Remind, Reminded};

use super::ControllerState;

pub(super) const MAX_CONTROLLERS: usize = 64;
const MAX_NAME_CHARS: usize = 40;

impl ControllerState {
    pub fn remind(&mut self, Remind { name, cell, remembered, .. }: Remind) -> Option<Reminded> {
        (cell == self.cell.id()).then_some(())?;
        self.note_memory(&name, remembered);
        self.review_validation();
        let may_forget = remembered.unwritten_uses.get().is_none() || self.has_saved_all_uses();
        self.is_validated()
            .then_some(Reminded { saved: self.recording().saved_version().filter(|_| may_forget) })
    }

    pub(super) fn note_memory(
        &mut self,
        name: &str,
        Remembered { store, saved, unwritten_uses }: Remembered,
    ) {
        let name = String::from_iter(name.chars().take(MAX_NAME_CHARS));
        store.into_iter().for_each(|store| self.cell.note_former_store(&self.cx, store, &name));
        saved.into_iter().for_each(|saved| self.cell.note_revision_shown(saved));
        unwritten_uses.get().into_iter().for_each(|&version| self.note_unwritten_uses(&name, version));
        let is_lacking =
            |&it: &MetadataVersion| it.store == self.cx.metadata_version.store && !self.cell.follows(it);
        if let Some(saved) = saved.filter(is_lacking).filter(|_| self.lacked_versions.len() < MAX_CONTROLLERS)
        {
            self.lacked_versions.insert(name, saved);
        }
    }

    /// The objections wait until the recorders would validate the store, since a recovery needs no operator before that.
    /// Each is named for its revision, so that to dismiss it excuses no later loss.
    pub(super) fn raise_objections_of_controllers(&mut self) {
        let would_be_validated = || {
            self.recording().has_ballot()
                || self.roll_of_store().is_none_or(|roll| self.has_heard_enough(&roll))
        };
        if self.lacked_versions.is_empty() || !would_be_validated() {
            return;
        }
        for (name, saved) in std::mem::take(&mut self.lacked_versions) {
            let objector = format!("{name}-at-{}", saved.revision);
            if !self.cell.is_dismissed(&objector) {
                self.cell.record_objection(&mut self.cx, objector);
            }
        }
    }
}

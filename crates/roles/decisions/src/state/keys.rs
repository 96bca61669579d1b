//! Gives extents their keys, erases a volume's key with the last that needs it, and replaces the root key.

use weir_core::VolumeId;
use weir_core::compat::{Added, Gate};
use weir_format::protection::{ExtentKey, VolumeKey};
use weir_wire::control::keys::ShowRootKeys;

use super::ControllerState;
use crate::keys::RootKeys;

impl ControllerState {
    /// Every extent that the controller opens gets its key here. Nothing may be written to it before it has been saved.
    pub(super) fn key_for_new_extent(&mut self, creator: VolumeId) -> Added<9, ExtentKey> {
        let Some(key) = self.cx.new_extent_key(self.cell.version_of_slots(&self.cx)) else {
            return Added::default();
        };
        Added::always(self.volume_key(creator).map_or(key, |volume_key| key.encrypting(volume_key)))
    }

    /// An owner needs its volume's key for the extents that it opens on credit.
    pub(super) fn key_for_owner(&mut self, id: VolumeId) -> Added<11, VolumeKey> {
        let key = (!self.volumes[id].record.info.is_snapshot).then(|| self.volume_key(id)).flatten();
        key.map(|key| Added::if_switched_on(self.cell.cluster_version(), key)).unwrap_or_default()
    }

    fn volume_key(&mut self, creator: VolumeId) -> Option<VolumeKey> {
        let gate = Gate::open(self.cell.cluster_version()).ok()?;
        self.keys.make_for(&mut self.cx, gate, self.began, creator)
    }

    /// This ends each step, so a key goes in the same batch as the last record that needed it.
    pub(super) fn erase_unneeded_keys(&mut self) {
        for creator in self.cx.take_creators_with_deletions() {
            if self.volumes.get(creator).is_none() && !self.extents.has_any_by(creator) {
                self.keys.erase(&mut self.cx, creator);
            }
        }
    }

    pub fn note_own_root_keys(&mut self, roots: &RootKeys) {
        self.keys.set_roots(roots);
    }

    pub fn note_root_keys(&mut self, ShowRootKeys { name, cell, list, .. }: ShowRootKeys) {
        if cell == self.cell.id() {
            self.keys.note_standby(self.cx.now, &name, list);
        }
    }

    /// One batch is saved before the next is made, so that other changes do not wait behind many.
    pub(super) fn replace_root_key(&mut self) {
        let Ok(gate) = Gate::open(self.cell.cluster_version()) else { return };
        if self.takes_commands()
            && self.are_keys_saved()
            && self.keys.wrap_again(&mut self.cx, gate, self.began)
        {
            self.keys_ticket = Some(self.ask_to_save());
        }
    }

    /// Whether the recorders have the keys as the store has them, so that a former root key is not needed if that is lost.
    pub(super) fn are_keys_saved(&self) -> bool {
        self.nodes.is_term_saved() && self.keys_ticket.is_none_or(|ticket| self.nodes.is_saved(ticket))
    }
}
